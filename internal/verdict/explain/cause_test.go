package explain

import (
	"strings"
	"testing"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func newTraceWithSite(site *pb.LossSite, deliveredCount uint32) *pb.Trace {
	site.SwitchId, site.PreviousSwitchId = "hv2", "hv1"
	return &pb.Trace{Verdict: &pb.Verdict{Outcome: pb.Outcome_dropped, FormatVersion: 5, Directions: []*pb.DirectionResult{{
		Direction: pb.Direction_forward, Outcome: pb.Outcome_dropped, LossSites: []*pb.LossSite{site}, MarkedCount: site.GetPacketCount() + deliveredCount,
		LostCount: site.GetPacketCount(), DeliveredCount: deliveredCount, DeliveredSizes: &pb.SizeRange{MinBytes: 52, MaxBytes: 1300},
	}}}}
}

func TestEveryDropReasonHasItsOwnWording(t *testing.T) {
	reasonsByStep := map[string]pb.DropReason{}
	for number := range pb.DropReason_name {
		reason := pb.DropReason(number)
		if reason == pb.DropReason_drop_reason_unspecified {
			continue
		}
		trace := newTraceWithSite(&pb.LossSite{Kind: pb.SiteKind_at_hop, PacketCount: 5, Drop: &pb.Drop{Reason: reason}}, 0)
		step := FormatNextStep(trace)
		if other, isRepeated := reasonsByStep[step]; isRepeated || !strings.Contains(step, "hv2") || strings.Contains(step, "%!") {
			t.Errorf("%s has the next step %q, expected one that names hv2 and is not that of %s", reason, step, other)
		}
		reasonsByStep[step] = reason
	}
}

func TestWordingHasTheDetailOfADrop(t *testing.T) {
	for expected, drop := range map[string]*pb.Drop{
		"the shaper tbf at 10 Mbit/s overflowed the transmit queue (queue_full). The traffic exceeds": {Reason: pb.DropReason_queue_full, Queue: pb.Queue_transmit, Detail: "tbf at 10 Mbit/s"},
		"(reverse_path: kernel reason IP_RPFILTER). On hv2 the route back":                            {Reason: pb.DropReason_reverse_path, Detail: "kernel reason IP_RPFILTER"},
		`at hv2: kernel reason\nNOMEM (unknown). Inspect`:                                             {Reason: pb.DropReason_unknown, Detail: "kernel reason\nNOMEM"},
	} {
		trace := newTraceWithSite(&pb.LossSite{Kind: pb.SiteKind_at_hop, PacketCount: 5, Drop: drop}, 0)
		if actual := FormatSummary(trace) + " " + FormatNextStep(trace); !strings.Contains(actual, expected) {
			t.Errorf("the wording is %q, expected %q in it", actual, expected)
		}
	}
}

func TestLossOfOnlyLargePacketsIsCalledAnMTUBlackHole(t *testing.T) {
	for _, test := range []struct {
		lostCount, deliveredCount, minLostBytes uint32
		isBlackHole                             bool
	}{{10, 10, 1400, true}, {10, 10, 1300, false}, {1, 200, 1400, false}, {2, 200, 1400, true}, {3, 3, 1400, false}, {50, 0, 1400, false}} {
		site := &pb.LossSite{Kind: pb.SiteKind_before_hop, PacketCount: test.lostCount, Sizes: &pb.SizeRange{MinBytes: test.minLostBytes, MaxBytes: 1450}}
		trace := newTraceWithSite(site, test.deliveredCount)
		hasSizes := strings.Contains(FormatSummary(trace), "lost packets had")
		hasStep := strings.HasPrefix(FormatNextStep(trace), "Check the MTU between hv1 and hv2: packets of up to 1300 bytes passed, and those of 1400 bytes or more did not")
		if hasSizes != test.isBlackHole || hasStep != test.isBlackHole {
			t.Errorf("%+v is worded as %q and %q", test, FormatSummary(trace), FormatNextStep(trace))
		}
	}
}
