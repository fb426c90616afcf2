package simulation

import "testing"

func TestRecordsOfAnUnsubscribedSwitchOutliveAnOutage(t *testing.T) {
	countDeliveries := func(outageStart string) uint32 {
		result, _ := runScript(t, "settings seed=1 arm_ahead\nflow packets_per_second=10 end=12s\n"+twoHosts+" stage switch_ids=c\n"+forwardTraceLine+
			"node-fault kind=crash_collector node=collector-0 end=30m start="+outageStart)
		return result.GetDirections()[0].GetDeliveredCount()
	}
	if countDeliveries("13s") == 0 {
		t.Fatal("an outage after the subscription leaves no delivery, expected some")
	}
	deliveredCount := countDeliveries("8.05s")
	if deliveredCount == 0 {
		t.Error("the verdict has no delivery, expected those that c logged")
	}
}

func TestDenialIsNamedAfterAnOutageThatOutlastsTheLease(t *testing.T) {
	script := "\nflow packets_per_second=10 end=12s\n" + twoHosts + " stage switch_ids=c deny_rule=7\n" + forwardTraceLine +
		"node-fault kind=crash_collector node=collector-0 start=13s end=3m\nnode-fault kind=crash_collector node=collector-0 start=3m end=30m\n"
	if matchCount := countVerdicts(t, script, "forward_site=c", 3); matchCount != 3 {
		t.Errorf("%d of 3 verdicts name c, expected all", matchCount)
	}
}
