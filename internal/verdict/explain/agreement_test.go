package explain

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/curiocloud/hoptrace/internal/testutil/apitest"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestLossIsDrawnAtEachHopIndexOfItsSwitch(t *testing.T) {
	for _, kind := range []pb.SiteKind{pb.SiteKind_at_hop, pb.SiteKind_before_hop} {
		site := &pb.LossSite{Kind: kind, SwitchId: "b", PacketCount: 5, PacketIds: []byte{0x1f}}
		if kind == pb.SiteKind_before_hop {
			site.PreviousSwitchId, site.SwitchId = "b", "c"
		}
		result := &pb.DirectionResult{
			Direction: pb.Direction_forward, Outcome: pb.Outcome_dropped, MarkedCount: 5, LostCount: 5, LossSites: []*pb.LossSite{site},
			Nodes: []*pb.PathNode{
				{SwitchId: "a"}, {SwitchId: "b", HopIndex: 1, LostCount: 2}, {SwitchId: "b", HopIndex: 2, LostCount: 3}, {SwitchId: "c", HopIndex: 2}, {SwitchId: "c", HopIndex: 3},
			},
			Edges: []*pb.PathEdge{{FromNodeIndex: 1, ToNodeIndex: 3, LostCount: 2}, {FromNodeIndex: 2, ToNodeIndex: 4, LostCount: 3}},
			PacketGroups: []*pb.PacketGroup{
				{Fate: pb.Fate_lost, PacketIds: []byte{0x03}, NodeIndexes: []uint32{0, 1}}, {Fate: pb.Fate_lost, PacketIds: []byte{0x1c}, NodeIndexes: []uint32{0, 2}},
			},
		}
		var actual []string
		for _, hop := range (wording{}).describePath(result, false).Hops {
			remarks := hop.Remarks
			for _, link := range hop.Links {
				remarks = append(remarks, link.Remarks...)
			}
			for _, remark := range remarks {
				actual = append(actual, fmt.Sprint(hop.Node.GetHopIndex(), ": ", strings.Fields(remark.Label)[0]))
			}
		}
		if expected := []string{"1: 2", "2: 3"}; !slices.Equal(actual, expected) {
			t.Errorf("%s: hop indexes and loss counts = %q, expected %q", kind, actual, expected)
		}
	}
}

func TestTimelineSpanCountsItsCleanPeriodsAndGivesOneFigure(t *testing.T) {
	result := &pb.DirectionResult{FlowCounts: &pb.FlowCounts{Coverage: pb.CountCoverage_counts_partial}}
	for index, lostCount := range []uint32{4, 0, 5} {
		start := time.Duration(index) * 600 * time.Millisecond
		result.Timeline = append(result.Timeline, &pb.TimelinePeriod{
			Period:    &pb.Period{Start: durationpb.New(start), End: durationpb.New(start + 600*time.Millisecond)},
			PacketIds: []*pb.Range{{First: uint32(10 * index), Count: 10}}, LostCount: lostCount, FlowEnteredCount: 100,
		})
	}
	losses := wording{}.describeTimeline(result).Losses
	if expected := ": 9 of 30 marked packets lost"; len(losses) != 1 || !strings.HasSuffix(losses[0].Text, expected) {
		t.Errorf("losses = %v, expected one that ends with %q", losses, expected)
	}
}

func TestSanitizeKeepsJoinersOnlyWithinScriptsThatUseThem(t *testing.T) {
	for text, expected := range map[string]string{
		"می\u200cخواهم": "می\u200cخواهم", "👩\u200d💻": "👩\u200d💻", "ac\u200cme": `ac\u200cme`, "é\u200d": `é\u200d`, "é\u200d\u202eé": `é\u200d\u202eé`,
	} {
		if actual := Sanitize(text); actual != expected {
			t.Errorf("Sanitize(%q) = %q, expected %q", text, actual, expected)
		}
	}
}

func TestCancellationIsDescribedByTheEndCause(t *testing.T) {
	for expected, trace := range map[string]*pb.Trace{
		"is stored": {}, "had no effect": apitest.GetExample("denied"), "was cancelled": {Verdict: &pb.Verdict{EndCause: pb.EndCause_cancel_requested}},
	} {
		if actual := DescribeCancellation(trace); !strings.Contains(actual, expected) {
			t.Errorf("DescribeCancellation = %q, expected %q in it", actual, expected)
		}
	}
}
