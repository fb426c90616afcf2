package drawing

import (
	"fmt"
	"slices"
	"testing"

	"github.com/curiocloud/hoptrace/internal/testutil/apitest"
	"github.com/curiocloud/hoptrace/internal/util/packetset"
	"github.com/curiocloud/hoptrace/internal/verdict/explain"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestGraphsShowEveryLossInsideTheirBounds(t *testing.T) {
	for _, trace := range apitest.NewExamples() {
		for _, path := range explain.DescribePaths(trace) {
			graph := NewGraph(path)
			siteCount := 0
			for index, node := range graph.Nodes {
				bottom := node.bottom
				if node.Left < 0 || node.Y < 0 || node.Left+graph.NodeWidth > graph.Width || bottom > graph.Height {
					t.Errorf("%s: node %+v is outside %d x %d", trace.GetId(), node, graph.Width, graph.Height)
				}
				if slices.ContainsFunc(graph.Nodes[index+1:], func(other *Node) bool { return other.X == node.X && other.Y < bottom && node.Y < other.bottom }) {
					t.Errorf("%s: node %v overlaps another", trace.GetId(), node.Label)
				}
				if node.Tone == explain.ToneLoss {
					siteCount++
				}
			}
			for _, edge := range graph.Edges {
				if edge.lostCount > 0 {
					siteCount++
				}
			}
			if expectedCount := len(path.Result.GetLossSites()); siteCount != expectedCount {
				t.Errorf("%s: %d loss sites are drawn, expected %d", trace.GetId(), siteCount, expectedCount)
			}
		}
	}
}

func TestGridPutsLinkLossInItsOwnRow(t *testing.T) {
	var actual []string
	for _, row := range NewGrid(explain.DescribePaths(apitest.GetExample("branches"))[0]).Rows {
		for _, layer := range row.Layers {
			actual = append(actual, row.Label+": "+layer.Tooltip)
		}
	}
	expected := []string{
		"1  host-1: 300 logged: 0-299", "2  router-4: 140 logged: 0-139", "2  router-4: 12 lost: 288-299", "2  router-5: 148 logged: 140-287",
		"router-5 → host-2: 88 lost: 200-287", "3  host-2: 200 logged: 0-199", "Fate: 200 delivered: 0-199", "Fate: 100 lost: 200-299",
	}
	if !slices.Equal(actual, expected) {
		t.Errorf("layers = %q, expected %q", actual, expected)
	}
}

func TestGridShowsUnverifiedPacketsOnTheirLink(t *testing.T) {
	result := &pb.DirectionResult{
		Nodes: []*pb.PathNode{{SwitchId: "a"}, {SwitchId: "b", HopIndex: 1}}, Edges: []*pb.PathEdge{{ToNodeIndex: 1, LostCount: 2}},
		LossSites: []*pb.LossSite{{Kind: pb.SiteKind_before_hop, PreviousSwitchId: "a", SwitchId: "b"}},
		Uncertainties: []*pb.Uncertainty{
			{Reason: pb.InconclusiveReason_mark_unverified, LastSeenSwitchId: "a", SwitchId: "b"},
			{Reason: pb.InconclusiveReason_hop_restarted, LastSeenSwitchId: "a", SwitchId: "b"},
		},
		PacketGroups: []*pb.PacketGroup{
			{PacketIds: []byte{0b0001}, Fate: pb.Fate_unproven, NodeIndexes: []uint32{0}},
			{PacketIds: []byte{0b0110}, Fate: pb.Fate_lost, NodeIndexes: []uint32{0}},
			{PacketIds: []byte{0b1000}, Fate: pb.Fate_unproven, NodeIndexes: []uint32{0}, CauseIndex: 1},
		},
	}
	row := NewGrid(explain.DescribePaths(&pb.Trace{Verdict: &pb.Verdict{Directions: []*pb.DirectionResult{result}}})[0]).Rows[1]
	if row.Label != "a → b" || len(row.Layers) != 2 || row.Layers[0].Tooltip != "1 unproven: 0" || row.Layers[1].Tooltip != "2 lost: 1-2" {
		t.Errorf("row = %+v, expected the link with packet 0 unproven and packets 1-2 lost", row)
	}
}

func TestDrawCellsMergesRunsOnlyInLargeGrids(t *testing.T) {
	packetIDs := make([]int, maxSeparateCellCount+1)
	for index := range packetIDs {
		packetIDs[index] = index + 1
	}
	set := packetset.Set{0b1_0110}
	if path := drawCells(set, packetIDs); path != "M0 0H2v1H0zM3 0H4v1H3z" {
		t.Errorf("large grid: path = %q", path)
	}
	if path := drawCells(set, packetIDs[:3]); path != "M0 0h.8v1h-.8zM1 0h.8v1h-.8z" {
		t.Errorf("small grid: path = %q", path)
	}
}

func TestLabelsOfAFullMeshDoNotOverlap(t *testing.T) {
	for _, branchCount := range []int{2, 3, 8} {
		result := &pb.DirectionResult{}
		for index := range 2 * branchCount {
			result.Nodes = append(result.Nodes, &pb.PathNode{SwitchId: fmt.Sprint("router-", index), HopIndex: uint32(index / branchCount)})
		}
		for index := range branchCount * branchCount {
			result.Edges = append(result.Edges, &pb.PathEdge{
				FromNodeIndex: uint32(index / branchCount), ToNodeIndex: uint32(branchCount + index%branchCount), SentCount: 100, LostCount: uint32(index % 3 * index),
			})
		}
		graph := NewGraph(explain.DescribePaths(&pb.Trace{Verdict: &pb.Verdict{Directions: []*pb.DirectionResult{result}}})[0])
		for index, edge := range graph.Edges {
			if edge.lostCount > 0 && edge.Label[len(edge.Label)-1].Text != fmt.Sprint(edge.lostCount, " lost") || edge.IsFocus && edge.Top > graph.NodeHeight {
				t.Errorf("%d branches: edge %+v, expected its own count, and the focus in the first row", branchCount, edge)
			}
			for _, other := range graph.Edges[:index] {
				if edge.Top <= other.Top+other.LabelHeight && other.Top <= edge.Top+edge.LabelHeight || edge.Top+edge.LabelHeight > graph.Height {
					t.Errorf("%d branches: the labels of %q and %q overlap, or one is outside the graph", branchCount, edge.Tooltip, other.Tooltip)
				}
			}
		}
	}
}
