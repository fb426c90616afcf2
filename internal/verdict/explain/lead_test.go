package explain

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/curiocloud/hoptrace/internal/verdict"
	"github.com/curiocloud/hoptrace/internal/verdict/fact"
	"github.com/curiocloud/hoptrace/internal/verdict/proof"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// verdictGenerator combines outcomes, causes and caveats freely, also in ways that the simulation rarely gives.
type verdictGenerator struct{ *rand.Rand }

func pick[T any](g verdictGenerator, values ...T) T { return values[g.IntN(len(values))] }

func (g verdictGenerator) isOneIn(count int) bool { return g.IntN(count) == 0 }

func (g verdictGenerator) pickSwitch() string { return fmt.Sprint("sw-", g.IntN(6)) }

func (g verdictGenerator) pickNumber(names map[int32]string) int32 {
	return pick(g, slices.Sorted(maps.Keys(names))[1:]...)
}

func (g verdictGenerator) generateSite(packetCount uint32) *pb.LossSite {
	site := &pb.LossSite{
		Kind: pb.SiteKind_at_hop, SwitchId: g.pickSwitch(), PreviousSwitchId: g.pickSwitch(), PacketCount: packetCount, ArrivalTimeout: durationpb.New(5 * time.Second),
		Sizes: &pb.SizeRange{MinBytes: pick[uint32](g, 60, 1400), MaxBytes: 1400}, ReceiverNicDropped: g.isOneIn(3),
		Drop: &pb.Drop{Reason: pb.DropReason(g.pickNumber(pb.DropReason_name)), Detail: pick(g, "", "tbf at 10 Mbit/s on the port of tenant-2")},
	}
	switch g.IntN(6) {
	case 0:
		site.Kind, site.Drop = pb.SiteKind_before_hop, &pb.Drop{Reason: pb.DropReason_unknown}
		site.Underlay = pick(g, nil, &pb.UnderlayReport{
			FollowsInterface: g.isOneIn(3), FollowsSourcePort: g.isOneIn(3), FollowsSize: g.isOneIn(3),
			Paths: []*pb.UnderlayPath{{Header: &pb.OuterHeader{InterfaceName: "eth1"}, LostCount: 1}, {Header: &pb.OuterHeader{InterfaceName: "eth2"}, LostCount: g.Uint32N(2)}},
		})
	case 1:
		site.Drop = &pb.Drop{
			Reason: pb.DropReason_acl_deny, RuleId: pick(g, "", "7", verdict.HiddenName), RuleGroup: pick(g, "", "group-2", strings.Repeat("long name ", 20)),
			RuleName: pick(g, "", "iptables rule 1 of chain FORWARD in table filter, for tenant-2"), IsRuleUnknown: g.isOneIn(4), IsDefaultDeny: g.isOneIn(4),
			AllowGroups: pick(g, "", "security group web-1, security group web-2, security group web-3, security group web-4"),
		}
	case 2:
		site.Drop = pick(g, &pb.Drop{Reason: pb.DropReason_queue_full, Queue: pb.Queue_vm_nic}, &pb.Drop{Reason: pb.DropReason_mtu_exceeded, Mtu: 1400})
	}
	return site
}

func (g verdictGenerator) generateCause(packetCount uint32) *pb.Uncertainty {
	cause := &pb.Uncertainty{
		Reason: pb.InconclusiveReason(g.pickNumber(pb.InconclusiveReason_name)), SwitchId: g.pickSwitch(), LastSeenSwitchId: g.pickSwitch(), PacketCount: packetCount,
		Detail: pick(g, "", "", "", "some were lost or late", proof.UnverifiedPortDetail, proof.UnsupportedProbesDetail, proof.UnreadCompactMarkDetail, proof.UncountedConnectionsDetail,
			proof.ResumedMarkingDetail, proof.BypassedOriginDetail, proof.StaleSourceDetail, proof.ProbeCongestionDetail, proof.UnwatchedRepliesPrefix, proof.UnreportedMatchesPrefix,
			proof.DivergedCopiesDetail, proof.UnreportedFloodDetail, proof.UnknownOutcomeDetail, proof.UnobservedPathDetail, proof.DiscardedRecordsDetail, fact.UnknownSwitchDetail),
	}
	switch cause.GetReason() {
	case pb.InconclusiveReason_no_traffic, pb.InconclusiveReason_unsampled_loss:
		cause.PacketCount = 0
	case pb.InconclusiveReason_mark_lost:
		cause.IsCausedByTracing = g.isOneIn(2)
	case pb.InconclusiveReason_hop_not_armed, pb.InconclusiveReason_hop_unreachable:
		cause.IsUnsupported, cause.AddressedSwitchId = g.isOneIn(4), pick(g, "", "", "sw-9")
	}
	return cause
}

func (g verdictGenerator) generateDirection(direction pb.Direction, hasLoss bool) *pb.DirectionResult {
	result := &pb.DirectionResult{
		Direction: direction, Outcome: pb.Outcome_no_loss, DeliveredCount: pick[uint32](g, 1, 100), ExcludedLossRate: 0.03, DeliveredSizes: &pb.SizeRange{MinBytes: 60, MaxBytes: 60},
		SamplePeriod: &pb.Period{End: durationpb.New(time.Minute)}, MatchedCount: 1000, UnmarkableCount: pick[uint64](g, 0, 0, 900), SampleLimit: pb.SampleLimit(g.IntN(5)),
		IsFromOutside: g.isOneIn(2), CoversOnlyMarkedConnections: g.isOneIn(2), IsLossRateUnknown: g.isOneIn(2),
		SampleEnd: pick(g, nil, &pb.Interruption{}), SampleRestart: pick(g, nil, &pb.Interruption{}),
	}
	for range g.IntN(4) {
		result.Interruptions = append(result.Interruptions, &pb.Interruption{SwitchId: g.pickSwitch()})
	}
	counts := &pb.FlowCounts{Coverage: pb.CountCoverage(g.IntN(3)), EnteredCount: 100000, MissingCount: pick[uint64](g, 0, 0, 2), LostOrLateCount: pick[uint64](g, 0, 0, 1)}
	result.FlowCounts, result.Edges = counts, []*pb.PathEdge{{ToNodeIndex: 1, FlowCounts: counts, MeanTransit: durationpb.New(pick(g, 0, 0, time.Second))}}
	result.Nodes = []*pb.PathNode{{SwitchId: "sw-0"}, {SwitchId: "sw-1", HopIndex: 1, DeliveredCount: 1, ExitPort: "vm-2/eth0", ExitLink: pick(g, pb.Link_vm_port, pb.Link_external_port)}}
	if hasLoss {
		counts.MissingCount = pick[uint64](g, 0, 0, 50, 90000)
		for range g.IntN(4) {
			site := g.generateSite(1 + g.Uint32N(60))
			result.Outcome, result.LossSites, result.LostCount = pb.Outcome_dropped, append(result.LossSites, site), result.GetLostCount()+site.GetPacketCount()
		}
		for range g.IntN(3) {
			cause := g.generateCause(1 + g.Uint32N(60))
			result.Uncertainties, result.UnprovenCount = append(result.Uncertainties, cause), result.GetUnprovenCount()+cause.GetPacketCount()
		}
		if len(result.GetLossSites()) == 0 {
			result.Outcome, result.Cause = pb.Outcome_inconclusive, g.generateCause(0)
		}
	}
	result.MarkedCount = result.GetDeliveredCount() + result.GetLostCount() + result.GetUnprovenCount()
	return result
}

func (g verdictGenerator) generateTrace() *pb.Trace {
	forward := g.generateDirection(pb.Direction_forward, !g.isOneIn(3))
	generated := &pb.Verdict{
		Outcome: forward.GetOutcome(), Reason: forward.GetCause().GetReason(), Directions: []*pb.DirectionResult{forward},
		FormatVersion: pick[uint32](g, 0, fact.FormatVersion), EndCause: pb.EndCause(g.pickNumber(pb.EndCause_name)), Probe: g.isOneIn(5),
	}
	if !generated.GetProbe() && !g.isOneIn(3) {
		reply := g.generateDirection(pb.Direction_reply, g.isOneIn(2))
		if g.isOneIn(4) {
			reply = &pb.DirectionResult{Direction: pb.Direction_reply, Outcome: pb.Outcome_inconclusive, Cause: &pb.Uncertainty{Reason: pb.InconclusiveReason_no_traffic}}
		} else if forward.GetOutcome() == pb.Outcome_no_loss {
			generated.Outcome, generated.Reason, generated.Direction = reply.GetOutcome(), reply.GetCause().GetReason(), pb.Direction_reply
		}
		generated.Directions = append(generated.Directions, reply)
	}
	return &pb.Trace{Verdict: generated, Request: &pb.TraceRequest{
		Probe: generated.GetProbe(), Filter: pick(g, nil, &pb.PacketFilter{MinSize: 9}), Directions: pb.Directions(g.IntN(3)), Flow: pick(g, nil, &pb.Flow{SourcePort: new(uint32)}),
	}}
}

func TestEveryLeadIsShortAndNamesNothingToTheCustomer(t *testing.T) {
	plainText, figure := regexp.MustCompile(`^[A-Za-z ,.']+$`), regexp.MustCompile(`\d%|\d of \d|All \d`)
	for seed := range uint64(20000) {
		trace := verdictGenerator{rand.New(rand.NewPCG(seed, 0))}.generateTrace()
		lead := FormatLead(trace)
		for _, line := range []string{lead.GetWhat(), lead.GetWhere(), lead.GetAction(), lead.GetCustomer()} {
			if len(strings.Fields(line)) > 25 || !strings.HasSuffix(line, ".") || strings.Contains(line, "--") || strings.Contains(line, "%s") || strings.Contains(line, "  ") {
				t.Fatalf("seed %d: line %q, expected whole sentences of at most 25 words without a flag", seed, line)
			}
		}
		// Every generated name has a digit.
		if !plainText.MatchString(lead.GetCustomer()) || len(figure.FindAllString(lead.GetWhat(), -1)) > 1 || strings.HasPrefix(lead.GetAction(), ":") {
			t.Fatalf("seed %d: lead = %v, expected at most one figure, an owner, and no name for the customer", seed, lead)
		}
		isAllClear := strings.HasPrefix(lead.GetWhat(), "No loss") || strings.Contains(lead.GetCustomer(), "found no") || strings.Contains(lead.GetCustomer(), "crossed our network")
		if isAllClear != (trace.GetVerdict().GetOutcome() == pb.Outcome_no_loss) {
			t.Fatalf("seed %d: lead = %v for the outcome %s", seed, lead, trace.GetVerdict().GetOutcome())
		}
	}
}

func TestLeadKeepsTheCaveatsOfAnAllClear(t *testing.T) {
	trace := buildTrace(&pb.DirectionResult{
		Outcome: pb.Outcome_no_loss, DeliveredCount: 150, ExcludedLossRate: 0.02, IsFromOutside: true, SampleEnd: &pb.Interruption{}, Interruptions: []*pb.Interruption{{SwitchId: "gateway-1"}},
	})
	trace.Request = &pb.TraceRequest{Filter: &pb.PacketFilter{MinSize: 1400}}
	lead := FormatLead(trace)
	assertInOrder(t, lead.GetWhat(), "No loss in 150 sampled packets matching the filter", "Loss under 2% could be missed")
	assertInOrder(t, lead.GetWhere(), "Not covered: replies, internal clients, unlisted gateways, interruptions of gateway-1, the migration.")
	assertInOrder(t, lead.GetCustomer(), "others may not have")
}

func TestLeadBeginsWhereCountsMissMostPackets(t *testing.T) {
	cause := &pb.Uncertainty{Reason: pb.InconclusiveReason_records_incomplete, SwitchId: "ov1", LastSeenSwitchId: "ov2", PacketCount: 1}
	lead := FormatLead(buildTrace(&pb.DirectionResult{
		Outcome: pb.Outcome_inconclusive, Cause: cause, Uncertainties: []*pb.Uncertainty{cause}, MarkedCount: 100, DeliveredCount: 99,
		Nodes: []*pb.PathNode{{SwitchId: "ov2", FlowCounts: &pb.FlowCounts{MissingCount: 376}}},
	}))
	assertInOrder(t, lead.GetWhat(), "Counters miss 376 packets", "no proof")
	assertInOrder(t, lead.GetAction(), "look first at ov2", "ov1")
}

func TestDeadBranchHasOneFigureForItsLoss(t *testing.T) {
	counts := &pb.FlowCounts{Coverage: pb.CountCoverage_counts_partial, EnteredCount: 129}
	text := FormatVerdictText(buildTrace(&pb.DirectionResult{
		Outcome: pb.Outcome_dropped, MarkedCount: 176, DeliveredCount: 96, LostCount: 80, FlowCounts: counts, IsLossRateUnknown: true,
		LossSites: []*pb.LossSite{{Kind: pb.SiteKind_before_hop, PreviousSwitchId: "a", SwitchId: "b", PacketCount: 80}},
		Nodes:     []*pb.PathNode{{SwitchId: "a"}, {SwitchId: "b", HopIndex: 1}}, Edges: []*pb.PathEdge{{ToNodeIndex: 1, LostCount: 80, FlowCounts: counts}},
		Timeline: []*pb.TimelinePeriod{{PacketIds: []*pb.Range{{Count: 176}}, LostCount: 80, FlowEnteredCount: 129}},
	}), Style{})
	if assertInOrder(t, text, "80 of 176 sampled packets were lost", "loss rate may differ"); strings.Contains(text, "129") {
		t.Errorf("the text has counts that omit the lost packets:\n%s", text)
	}
}
