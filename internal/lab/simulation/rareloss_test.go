package simulation

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/internal/verdict"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	// The flow has 100 packets for each mark, and the trace marks it from 1 s to about 7 s.
	busyFlow      = "flow protocol=udp packets_per_second=500"
	busyFlowRoute = "\n stage switch_ids=a\n stage switch_ids=m\n stage switch_ids=b\n"
	standbyRoute  = "\n stage switch_ids=a\n stage switch_ids=m standby_id=m2\n stage switch_ids=b\n"
	sparseTrace   = "trace tag=1 submit_time=1s packet_cap=30 marks_per_second=5 window=30s deadline=1m\n"
	// rareFault takes 7 packets in that time, none of which is marked.
	rareFault    = "network-fault id=rare packet_interval=401 "
	rareLinkLoss = rareFault + "kind=drop switch_id=a on_link\n"
)

// describeUnmarkedSites returns the sites of unmarked packets in the forward direction, or else the outcome or its reason.
func describeUnmarkedSites(result *pb.Verdict) string {
	var sites []string
	for _, site := range result.GetDirections()[0].GetLossSites() {
		if site.GetUnmarkedPacketCount() > 0 {
			sites = append(sites, fmt.Sprintf("%s>%s %s %s", site.GetPreviousSwitchId(), site.GetSwitchId(), site.GetKind(), site.GetDrop().GetReason()))
		}
	}
	switch {
	case len(sites) > 0:
		return result.GetOutcome().String() + " " + strings.Join(sites, ", ")
	case result.GetOutcome() == pb.Outcome_inconclusive:
		return result.GetReason().String()
	}
	return result.GetOutcome().String()
}

// The checker compares the count and the reason of each site with the ledger.
func TestRareLossIsNamedOnlyWithProof(t *testing.T) {
	const namedLink, withheld, late = "dropped a>m before_hop unknown", "unsampled_loss", "sample_incomplete"
	compactRoute := strings.ReplaceAll(busyFlowRoute, "switch_ids=a", "switch_ids=a link=vxlan")
	natRoute := " to_outside" + strings.ReplaceAll(busyFlowRoute, "switch_ids=m", "switch_ids=m has_source_nat")
	for name, test := range map[string]struct{ route, faults, expected string }{
		"link":                        {busyFlowRoute, rareLinkLoss, namedLink},
		"link with the compact mark":  {compactRoute, rareLinkLoss, namedLink},
		"link with a standby":         {standbyRoute, rareLinkLoss, namedLink},
		"link behind a NAT":           {natRoute, rareFault + "kind=drop switch_id=m on_link\n", "dropped m>b before_hop unknown"},
		"link with equal packets":     {busyFlowRoute, rareLinkLoss + "network-fault id=equal kind=retransmit switch_id=a delay=50ms\n", namedLink},
		"first hop":                   {busyFlowRoute, rareFault + "kind=drop switch_id=a reason=rate_limit\n", "dropped >a at_hop rate_limit"},
		"NAT":                         {natRoute, rareFault + "kind=drop switch_id=m reason=no_neighbor next_hop=b\n", "dropped a>m at_hop no_neighbor"},
		"rule":                        {busyFlowRoute, rareFault + "kind=drop switch_id=b reason=acl_deny rule_id=7\n", "denied m>b at_hop acl_deny"},
		"hop without a logged reason": {busyFlowRoute, rareFault + "kind=drop switch_id=m\n", withheld},
		"reason for a small part": {
			busyFlowRoute, rareFault + "kind=drop switch_id=m\nnetwork-fault id=minor packet_interval=1703 kind=drop switch_id=m reason=rate_limit\n", withheld,
		},
		"larger unproven loss": {busyFlowRoute, rareFault + "kind=drop switch_id=m\nnetwork-fault id=minor packet_interval=1703 kind=drop switch_id=a on_link\n", withheld},
		"packets that arrive after the last mark": {
			busyFlowRoute, "network-fault id=late packet_interval=101 kind=delay switch_id=a on_link delay=4.5s start=3s end=4s\n", late,
		},
		"late packets with false compact marks": {
			compactRoute, "network-fault id=late packet_interval=101 kind=delay switch_id=a on_link delay=4.5s start=3s end=4s\n" +
				"network-fault id=false packet_interval=7 kind=false_mark switch_id=a on_link\n", late,
		},
		"standby that takes and drops packets": {
			standbyRoute, rareFault + "kind=takeover switch_id=a on_link next_hop=m receiver=m2 start=2.5s\nnetwork-fault id=behind kind=drop switch_id=m2\n", withheld,
		},
		"restart of the receiver": {busyFlowRoute, rareLinkLoss + "tracer-fault kind=restart_agent switches=m id=restart start=9s keeps_records\n", withheld},
		"rings in the datapath":   {busyFlowRoute, "network-fault id=rare packet_interval=397 kind=drop switch_id=a on_link\ntracer-fault kind=use_offload switches=a,m id=offload\n", namedLink},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			result, _ := runScript(t, "settings seed=1 arm_ahead\n"+busyFlow+test.route+sparseTrace+test.faults)
			if actual := describeUnmarkedSites(result); actual != test.expected {
				t.Errorf("verdict = %q, expected %q", actual, test.expected)
			}
		})
	}
}

// The flow has more packets than one listing holds.
func TestLossOfOnePacketInTenThousandIsNamed(t *testing.T) {
	const script = "settings seed=1 arm_ahead\nflow packets_per_second=10000\n" + twoHosts + sparseTrace + "network-fault id=rare kind=drop packet_interval=10007 switch_id=a "
	for fault, expected := range map[string]string{"on_link": "dropped a>b before_hop unknown", "reason=rate_limit": "dropped >a at_hop rate_limit"} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			result, delay := runScript(t, script+fault+"\n")
			if actual := describeUnmarkedSites(result); actual != expected || delay > 13*time.Second {
				t.Errorf("verdict = %q after %s, expected %q within 13s", actual, delay, expected)
			}
		})
	}
}

func TestUnmarkedSiteNeedsEachPremiseInItsEvidence(t *testing.T) {
	getEpoch := func(evidence *pb.Evidence, switchID string) *pb.EpochEvidence {
		return evidence.Epochs[slices.IndexFunc(evidence.GetEpochs(), func(epoch *pb.EpochEvidence) bool { return epoch.GetSwitchId() == switchID })]
	}
	unconfirm := func(switchID string) func(*pb.Evidence) {
		return func(evidence *pb.Evidence) { getEpoch(evidence, switchID).Confirmed = false }
	}
	removeBalances := func(scope pb.CountScope) func(*pb.Evidence) {
		return func(evidence *pb.Evidence) {
			for _, balance := range evidence.GetBalances() {
				if balance.GetScope() == scope {
					balance.Direction = pb.Direction_reply
				}
			}
		}
	}
	for fault, changes := range map[string]map[string]func(*pb.Evidence){
		rareLinkLoss: {
			"unconfirmed sender": unconfirm("a"), "unconfirmed receiver": unconfirm("m"), "unconfirmed standby": unconfirm("m2"),
			"early watermark":      func(e *pb.Evidence) { getEpoch(e, "m").Watermark.Time -= int64(time.Second) },
			"no match of standby":  func(e *pb.Evidence) { e.UnmarkedLosses[0].Matches = e.UnmarkedLosses[0].Matches[:1] },
			"match of other epoch": func(e *pb.Evidence) { e.UnmarkedLosses[0].Matches[0].Epoch++ },
			"arrivals at standby":  func(e *pb.Evidence) { e.UnmarkedLosses[0].Matches[1].PacketCount = 7 },
			"slow link": func(e *pb.Evidence) {
				e.SlowLinks = []*pb.SlowLink{{FromSwitchId: "a", ToSwitchId: "m", TransitTime: 2e9}}
			},
			"no counts of path": removeBalances(pb.CountScope_path_scope),
			"format 4":          func(e *pb.Evidence) { e.FormatVersion = 4 },
		},
		rareFault + "kind=drop switch_id=m reason=rate_limit\n": {
			"unconfirmed hop":     unconfirm("m"),
			"no watermark":        func(e *pb.Evidence) { getEpoch(e, "m").Watermark = nil },
			"no counts of sender": removeBalances(pb.CountScope_link_scope),
			"no reason":           func(e *pb.Evidence) { e.UnmarkedLosses[0].Drop = nil },
		},
	} {
		trace := runScriptText(t, busyFlow+standbyRoute+sparseTrace+fault).History.Traces[0].Final
		if err := verdict.Verify(trace.GetVerdict(), trace.GetEvidence()); err != nil || trace.GetVerdict().GetOutcome() != pb.Outcome_dropped {
			t.Fatalf("outcome = %s, error = %v, expected dropped and nil", trace.GetVerdict().GetOutcome(), err)
		}
		for name, change := range changes {
			evidence := proto.CloneOf(trace.GetEvidence())
			if change(evidence); verdict.Decide(evidence).GetOutcome() != pb.Outcome_inconclusive {
				t.Errorf("%s: the outcome is not inconclusive", name)
			}
		}
		trace.Evidence.UnmarkedLosses[0].BalanceIndex = uint32(len(trace.GetEvidence().GetBalances()))
		if err := verdict.Verify(trace.GetVerdict(), trace.GetEvidence()); !errors.Is(err, verdict.ErrMalformedEvidence) {
			t.Errorf("error = %v for an unknown balance, expected %v", err, verdict.ErrMalformedEvidence)
		}
	}
}

// An offload's ring holds the last 16 to 33 s of this flow, and the link loses most in the first 20 s of 100.
func TestRareLossIsSoughtWhereTheRingsAreNotOverwritten(t *testing.T) {
	t.Parallel()
	result, _ := runScript(t, "settings seed=1 arm_ahead\nflow protocol=udp packets_per_second=2000\n"+twoHosts+
		"trace tag=1 submit_time=1s packet_cap=100 marks_per_second=1 window=100s deadline=3m\ntracer-fault kind=use_offload switches=a,b id=offload\n"+
		"network-fault id=rare kind=drop packet_interval=3001 switch_id=a on_link\nnetwork-fault id=early kind=drop packet_interval=1999 switch_id=a on_link end=20s\n")
	if actual, expected := describeUnmarkedSites(result), "dropped a>b before_hop unknown"; actual != expected {
		t.Errorf("verdict = %q, expected %q", actual, expected)
	}
}
