package simulation

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/curiocloud/hoptrace/internal/lab/traffic"
	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
	"github.com/curiocloud/hoptrace/internal/verdict/explain"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// runOnLink traces a flow from a to b that meets faults, and reports whether the verdict names the link.
func runOnLink(t *testing.T, seed uint64, flow, limits, faults string) bool {
	t.Helper()
	text := fmt.Sprintf("settings seed=%d arm_ahead\nflow pattern=poisson %s\n  stage switch_ids=a\n  stage switch_ids=b\n"+
		"trace tag=1 submit_time=6s window=30s deadline=1m30s %s\n%s", seed, flow, limits, faults)
	outcome := Run(parseSchedule(t, text))
	if len(outcome.Failures) > 0 {
		t.Fatalf("%v with\n%s", outcome.Failures, text)
	}
	return slices.ContainsFunc(outcome.History.Traces[0].Final.GetVerdict().GetDirections()[0].GetLossSites(), func(site *pb.LossSite) bool {
		return site.GetKind() == pb.SiteKind_before_hop
	})
}

func formatLinkFault(kind, fields string) string {
	return fmt.Sprintf("network-fault kind=%s switch_id=a id=%s on_link flows=1 %s\n", kind, kind, fields)
}

const uncountedReceiver = "tracer-fault kind=omit_capabilities id=old switches=b\n"

func TestLosslessLinkThatStripsAndDelaysIsNeverNamed(t *testing.T) {
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		draw := func(values ...string) string { return values[random.IntN(len(values))] }
		faults := formatLinkFault("strip_mark", "probability="+draw("0.03", "0.1", "0.3", "0.8")+draw("", "", " start=7s")) +
			formatLinkFault("delay", "probability="+draw("0.02", "0.2", "0.2", "1")+draw(" delay=700ms", " delay=1ms jitter=900ms", " delay=1ms jitter=90ms")+draw("", "", " start=7s")) +
			draw("", "", "", uncountedReceiver, formatLinkFault("duplicate", "probability=0.1"))
		flow := "packets_per_second=" + draw("10", "20", "40", "100") + " source_port_count=" + draw("1", "1", "6", "100")
		if runOnLink(t, seed, flow, "marks_per_second=30 packet_cap="+draw("8", "8", "20", "40", "80"), faults) {
			t.Fatalf("seed %d names the link with %s and\n%s", seed, flow, faults)
		}
	}
}

// formatDetour returns the faults of a link that strips marks and delays all packets, from startTime for duration.
func formatDetour(startTime, duration, delay time.Duration) string {
	period := fmt.Sprintf("start=%s end=%s", startTime, startTime+duration)
	return strings.ReplaceAll(formatLinkFault("strip_mark", period)+formatLinkFault("delay", "delay="+delay.String()+" "+period), " on_link", "-"+startTime.String()+" on_link")
}

func TestLosslessLinkWithSlowStrippingDetoursIsNeverNamed(t *testing.T) {
	t.Parallel()
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		draw := func(values ...string) string { return values[random.IntN(len(values))] }
		drawDuration := func() time.Duration { return time.Duration(100+random.IntN(4400)) * time.Millisecond }
		startTime, duration, delay := 5500*time.Millisecond+drawDuration(), drawDuration(), drawDuration()
		faults := formatDetour(startTime, duration, delay) + draw("", formatDetour(startTime+duration+drawDuration(), duration, delay)) + draw("", "", uncountedReceiver)
		flow := "packets_per_second=" + draw("30", "100") + " source_port_count=" + draw("1", "8", "1000")
		if runOnLink(t, seed, flow, "marks_per_second=30 packet_cap=150", faults) {
			t.Fatalf("seed %d names the link with %s and\n%s", seed, flow, faults)
		}
	}
}

func TestVerdictOnAVerySlowLinkStatesOnlyWhatWasObserved(t *testing.T) {
	trace := runScriptText(t, "flow packets_per_second=10\n"+twoHosts+forwardTraceLine+formatLinkFault("delay", "delay=30s")).History.Traces[0].Final
	text := explain.FormatSummary(trace) + " " + explain.FormatNextStep(trace)
	for _, expected := range []string{"not seen by b within 5 s", "loss or a long delay", "b still has its tunnel address"} {
		if !strings.Contains(text, expected) {
			t.Errorf("summary and next step = %q, expected %q in them", text, expected)
		}
	}
}

func TestLossyLinkIsNamed(t *testing.T) {
	jitter := formatLinkFault("delay", "delay=1ms jitter=100ms")
	for name, faults := range map[string]string{
		"3% loss":                            formatLinkFault("drop", "probability=0.03"),
		"10% loss with jitter":               formatLinkFault("drop", "probability=0.1") + jitter,
		"3% loss with long jitter":           formatLinkFault("drop", "probability=0.03") + formatLinkFault("delay", "delay=1ms jitter=500ms"),
		"10% loss with long jitter":          formatLinkFault("drop", "probability=0.1") + formatLinkFault("delay", "delay=1ms jitter=900ms"),
		"95% loss":                           formatLinkFault("drop", "probability=0.95"),
		"99.8% loss":                         formatLinkFault("drop", "probability=0.998"),
		"50% loss beside stripped marks":     formatLinkFault("drop", "probability=0.5") + formatLinkFault("strip_mark", "probability=0.05"),
		"failure after jitter":               formatLinkFault("drop", "start=8s") + jitter,
		"failure after long jitter":          formatLinkFault("drop", "start=8s") + formatLinkFault("delay", "delay=1ms jitter=450ms"),
		"late failure without flow counters": formatLinkFault("drop", "start=8s") + uncountedReceiver,
	} {
		for seed := range uint64(8) {
			if !runOnLink(t, seed+1, "packets_per_second=100", "marks_per_second=30 packet_cap=300", faults) {
				t.Errorf("%s, seed %d: the link is not named", name, seed+1)
			}
		}
	}
}

// runBehindUncountedSender traces a flow over u, a and b, of which a has no flow counters, and reports whether the verdict
// names the link from a to b.
func runBehindUncountedSender(t *testing.T, seed uint64, faults string) bool {
	t.Helper()
	text := fmt.Sprintf("settings seed=%d arm_ahead\nflow pattern=poisson packets_per_second=60\n  stage switch_ids=u\n  stage switch_ids=a\n  stage switch_ids=b\n"+
		"trace tag=1 submit_time=6s window=10s deadline=1m marks_per_second=20 packet_cap=80\ntracer-fault kind=omit_capabilities id=old switches=a\n%s", seed, faults)
	outcome := Run(parseSchedule(t, text))
	if len(outcome.Failures) > 0 {
		t.Fatalf("%v with\n%s", outcome.Failures, text)
	}
	return slices.ContainsFunc(outcome.History.Traces[0].Final.GetVerdict().GetDirections()[0].GetLossSites(), func(site *pb.LossSite) bool {
		return site.GetKind() == pb.SiteKind_before_hop && site.GetSwitchId() == "b"
	})
}

// Without fingerprints, a lost packet and a late one that lost its mark leave the same counts.
func TestLossyLinkWithoutFingerprintsIsNotNamed(t *testing.T) {
	for seed := range uint64(8) {
		if runBehindUncountedSender(t, seed+1, formatLinkFault("drop", "probability=0.3")) {
			t.Errorf("seed %d: the link from a sender without fingerprints is named", seed+1)
		}
		if runOnLink(t, seed+1, "packets_per_second=100", "marks_per_second=30 packet_cap=300", formatLinkFault("drop", "probability=0.1")+uncountedReceiver) {
			t.Errorf("seed %d: the link to a receiver without fingerprints is named", seed+1)
		}
	}
}

func TestBriefOutageIsNamed(t *testing.T) {
	for name, faults := range map[string]string{
		"from the last second of the sample": formatLinkFault("drop", "start=17.3s end=20.3s"),
		"just before its sender restarts":    formatLinkFault("drop", "start=12s end=13s") + "tracer-fault kind=restart_agent switches=a id=restart start=13s keeps_records\n",
	} {
		script := "flow packets_per_second=50\n" + twoHosts + forwardTraceLine + faults + expectationSeparator + "\ntrace-1 forward_site=a>b"
		if failures := runScriptText(t, script).Failures; len(failures) > 0 {
			t.Errorf("outage %s: failures = %v, expected none", name, failures)
		}
	}
}

func TestEarlierLossDoesNotNameAStrippingLink(t *testing.T) {
	for seed := range uint64(400) {
		random := rand.New(rand.NewPCG(seed, 0))
		draw := func(values ...string) string { return values[random.IntN(len(values))] }
		faults := formatLinkFault("strip_mark", "probability="+draw("0.03", "0.1", "0.3")) +
			formatLinkFault("delay", "probability="+draw("0.02", "0.2", "1")+draw(" delay=700ms", " delay=1ms jitter=90ms", " delay=1ms")) +
			"network-fault kind=drop switch_id=u id=earlier on_link flows=1 probability=" + draw("0.001", "0.01", "0.05", "0.3") + "\n"
		if runBehindUncountedSender(t, seed, faults) {
			t.Fatalf("seed %d names the link with\n%s", seed, faults)
		}
	}
}

func TestStrippingLinkBeforeASlowReceiverWithoutCountersIsNeverNamed(t *testing.T) {
	for seed := range uint64(300) {
		faults := formatLinkFault("strip_mark", "probability=0.3") + uncountedReceiver +
			"network-fault kind=delay switch_id=b id=slow flows=1 delay=" + []string{"156ms", "600ms", "2s"}[seed%3] + "\n"
		if runOnLink(t, seed, "packets_per_second=100", "marks_per_second=10 packet_cap=50", faults) {
			t.Fatalf("seed %d names the link with\n%s", seed, faults)
		}
	}
}

func TestStrippingLinkBetweenAgentsWithoutCountersIsNeverNamed(t *testing.T) {
	t.Parallel()
	script, err := os.ReadFile("testdata/stripping-link-between-agents-without-counters.txt")
	testrequire.NoError(t, err)
	const firstSeed, seedCount, batchSize = 63, 1000, 100
	for seed := uint64(firstSeed); seed < firstSeed+seedCount; seed += batchSize {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			expectNoFailures(t, string(script), seed, batchSize)
		})
	}
}

func TestLossyLinkIsNamedByFewMarks(t *testing.T) {
	for name, test := range map[string]struct{ flow, packetCap, lossShare string }{
		"small cap":        {"packets_per_second=200", "20", "0.3"},
		"many connections": {"packets_per_second=200 source_port_count=1000", "300", "0.05"},
	} {
		for seed := range uint64(8) {
			if !runOnLink(t, seed+1, test.flow, "marks_per_second=30 packet_cap="+test.packetCap, formatLinkFault("drop", "probability="+test.lossShare)) {
				t.Errorf("%s, seed %d: the link is not named", name, seed+1)
			}
		}
	}
}

func TestOutageOfManyConnectionsIsNamed(t *testing.T) {
	for _, limits := range []string{"marks_per_second=30 packet_cap=300 wait_for_loss", "marks_per_second=5 packet_cap=150"} {
		for seed, end := range []string{"16s", "18s", "20s"} {
			if !runOnLink(t, uint64(seed), "packets_per_second=50 source_port_count=1000", limits, formatLinkFault("drop", "start=14s end="+end)) {
				t.Errorf("%s: the link that is dead until %s is not named", limits, end)
			}
		}
	}
}

func TestFailedLinkOfManyConnectionsIsNamed(t *testing.T) {
	for seed := 1; seed <= 8; seed++ {
		script := fmt.Sprintf("settings seed=%d\nflow packets_per_second=100 source_port_count=900 reply to_outside\n", seed) +
			" stage switch_ids=host\n stage switch_ids=a,r1,r2,r3\n stage switch_ids=b has_source_nat\n" +
			"trace tag=1 submit_time=6s window=1m deadline=5m packet_cap=300 marks_per_second=30 wait_for_loss trace_replies\n" +
			formatLinkFault("drop", "start=14s") + expectationSeparator + "\ntrace-1 outcome=dropped forward_site=a>b"
		if failures := runScriptText(t, script).Failures; len(failures) > 0 {
			t.Errorf("seed %d: failures = %v, expected none", seed, failures)
		}
	}
}

func TestOutageThatOutlastsTheSampleIsNamed(t *testing.T) {
	for _, end := range []string{"11.5s", "12s", "13s", "13.8s", "14.3s"} {
		script := "flow packets_per_second=100\n" + twoHosts + "trace tag=1 submit_time=6s packet_cap=150 marks_per_second=30 window=1m deadline=5m\n" +
			formatLinkFault("drop", "start=9s end="+end) + expectationSeparator + "\ntrace-1 outcome=dropped forward_site=a>b"
		if failures := runScriptText(t, script).Failures; len(failures) > 0 {
			t.Errorf("outage until %s: failures = %v, expected none", end, failures)
		}
	}
}

func TestMarksRemovedForLackOfHeadroomDoNotHideALossyLink(t *testing.T) {
	for seed := 1; seed <= 20; seed++ {
		script := fmt.Sprintf("settings seed=%d\nflow pattern=poisson packets_per_second=60\n size minimum=%d maximum=%d\n", seed, traffic.DefaultSize/2, traffic.DefaultSize-12) +
			" stage switch_ids=u\n stage switch_ids=a has_no_headroom\n stage switch_ids=b\n" +
			"trace tag=1 submit_time=6s window=10s deadline=1m marks_per_second=20 packet_cap=80\n" +
			"tracer-fault kind=restart_agent id=restart switches=a start=12s\n" +
			formatLinkFault("drop", "probability=0.3") + expectationSeparator + "\ntrace-1 outcome=dropped forward_site=a>b"
		if failures := runScriptText(t, script).Failures; len(failures) > 0 {
			t.Errorf("seed %d: failures = %v, expected none", seed, failures)
		}
	}
}
