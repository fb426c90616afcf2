// Package drawing lays out the path graph, the timeline and the packet grid. The page's templates turn the results into SVG.
package drawing

import (
	"fmt"
	"slices"
	"strings"

	"github.com/curiocloud/hoptrace/internal/verdict/explain"
)

const (
	maxLabelLength    = 24
	maxLabelLineCount = 3
)

// Graph is a path in columns, one for each hop index. Sizes are in SVG units.
type Graph struct {
	Width, Height, NodeWidth, NodeHeight int
	// DisplayWidth and DisplayHeight are in pixels. A graph is scaled down to fit only while its text stays legible.
	DisplayWidth, DisplayHeight int
	Nodes                       []*Node
	Edges                       []*Edge
}

// Node is a switch. X is its center and Y its top.
type Node struct {
	X, Y, Left int
	Tooltip    string
	Tone       explain.Tone
	// IsFocus is set on the one node or edge that the page scrolls into view.
	IsFocus bool
	// Label has the switch's ID and Counts its packets, both inside the node. Captions stand below it.
	Label    []Line
	Counts   Line
	Captions []Line

	switchID       string
	column, bottom int
	hopIndex       uint32
	lostCount      uint32
	remarks        []explain.Remark
}

// Line is a line of text whose baseline is at Y.
type Line struct {
	Y    int
	Tone explain.Tone
	Text string
}

// Edge is a tunnel between two switches. Its path runs through its own label, which no other path or label touches.
type Edge struct {
	// X is the center of the label, Left and Top its corner.
	X, Left, Top, LabelWidth, LabelHeight int
	Path, Arrow, Tooltip                  string
	Tone                                  explain.Tone
	IsFocus                               bool
	// Label is empty for a healthy edge among very many.
	Label []Line

	from, to             *Node
	encapsulation        string
	sentCount, lostCount uint32
	anomalies            []string
}

// NewGraph lays out path. All visits to a switch of a forwarding loop share one node, so the loop is drawn as a cycle.
func NewGraph(path explain.Path) Graph {
	var graph Graph
	result := path.Result
	nodes := make([]*Node, len(result.GetNodes()))
	loopNodes := map[string]*Node{}
	for _, hop := range path.Hops {
		node := loopNodes[hop.Node.GetSwitchId()]
		if node == nil {
			node = graph.addNode(hop)
		}
		if slices.Contains(result.GetLoopSwitchIds(), hop.Node.GetSwitchId()) {
			loopNodes[hop.Node.GetSwitchId()] = node
			node.Counts.Text = "in the loop"
		}
		node.describe(hop)
		nodes[hop.NodeIndex] = node
	}
	edgesByEnds := map[[2]*Node]*Edge{}
	for _, hop := range path.Hops {
		for _, link := range hop.Links {
			ends := [2]*Node{nodes[hop.NodeIndex], nodes[link.Edge.GetToNodeIndex()]}
			if ends[1] == nil {
				ends[1] = loopNodes[result.GetNodes()[link.Edge.GetToNodeIndex()].GetSwitchId()]
			}
			if edgesByEnds[ends] == nil {
				edgesByEnds[ends] = graph.addEdge(ends[0], ends[1], link)
			}
			edgesByEnds[ends].describe(link)
		}
	}
	graph.layOut(graph.chooseFocus(path), len(loopNodes) > 0)
	return graph
}

// wrapText splits text into lines of at most maxLength characters, after a space or a separator where it can.
func wrapText(text string, maxLength int, tone explain.Tone) []Line {
	var lines []Line
	for rest := []rune(text); len(rest) > 0; {
		end := min(len(rest), maxLength)
		if end < len(rest) && len(lines) == maxLabelLineCount-1 {
			return append(lines, Line{Tone: tone, Text: string(rest[:end-1]) + "…"})
		}
		for index := end; end < len(rest) && index > maxLength/2; index-- {
			if strings.ContainsRune(" -./", rest[index-1]) {
				end = index
				break
			}
		}
		lines, rest = append(lines, Line{Tone: tone, Text: string(rest[:end])}), rest[end:]
	}
	return lines
}

func (g *Graph) addNode(hop explain.Hop) *Node {
	node := &Node{
		Label: wrapText(hop.SwitchID, maxLabelLength, explain.ToneNeutral), Tooltip: hop.SwitchID, switchID: hop.SwitchID, Tone: explain.ToneNeutral, hopIndex: hop.Node.GetHopIndex(),
		Counts: Line{Text: fmt.Sprintf("%d in · %d out", hop.Node.GetArrivedCount(), hop.Node.GetLeftCount())},
	}
	if len(g.Nodes) > 0 {
		previous := g.Nodes[len(g.Nodes)-1]
		if node.column = previous.column; node.hopIndex != previous.hopIndex {
			node.column++
		}
	}
	g.Nodes = append(g.Nodes, node)
	return node
}

func raiseTone(current, other explain.Tone) explain.Tone {
	if other == explain.ToneLoss || other == explain.ToneUnproven && current != explain.ToneLoss {
		return other
	}
	return current
}

func (n *Node) describe(hop explain.Hop) {
	n.remarks, n.lostCount = append(n.remarks, hop.Remarks...), n.lostCount+hop.Node.GetLostCount()
	for _, remark := range hop.Remarks {
		n.Tooltip, n.Tone = n.Tooltip+"\n"+remark.Text, raiseTone(n.Tone, remark.Tone)
	}
}

func (g *Graph) addEdge(from, to *Node, link explain.Link) *Edge {
	edge := &Edge{
		from: from, to: to, Tone: explain.ToneNeutral, Tooltip: from.switchID + ", " + link.Text,
		encapsulation: explain.GetLinkName(link.Edge.GetLink()), sentCount: link.Edge.GetSentCount(),
	}
	if edge.closesLoop() {
		edge.Tone, edge.encapsulation = explain.ToneLoss, "loop"
	}
	g.Edges = append(g.Edges, edge)
	return edge
}

func (e *Edge) closesLoop() bool { return e.to.column <= e.from.column }

func (e *Edge) describe(link explain.Link) {
	if e.lostCount += link.Edge.GetLostCount(); e.lostCount > 0 {
		e.Tone = explain.ToneLoss
	}
	for _, remark := range link.Remarks {
		e.Tooltip, e.Tone = e.Tooltip+"\n"+remark.Text, raiseTone(e.Tone, remark.Tone)
		if remark.Tone == explain.ToneUnproven {
			e.anomalies = append(e.anomalies, remark.Label)
		}
	}
}

// chooseFocus marks the node or edge of the largest group of packets that were not shown delivered, or else the first
// with a remark of concern. It returns that node, or the ends of that edge.
func (g *Graph) chooseFocus(path explain.Path) []*Node {
	var focus []*Node
	var isFocus *bool
	var bestScore uint32
	consider := func(tone explain.Tone, packetCount uint32, flag *bool, nodes ...*Node) {
		if tone != explain.ToneNeutral {
			packetCount++
		}
		if packetCount > bestScore {
			bestScore, isFocus, focus = packetCount, flag, nodes
		}
	}
	unprovenCounts := map[string]uint32{}
	for _, cause := range path.Result.GetUncertainties() {
		unprovenCounts[explain.Sanitize(cause.GetSwitchId())] += cause.GetPacketCount()
	}
	for _, edge := range g.Edges {
		consider(edge.Tone, edge.lostCount, &edge.IsFocus, edge.from, edge.to)
	}
	for _, node := range g.Nodes {
		consider(node.Tone, max(node.lostCount, unprovenCounts[node.switchID]), &node.IsFocus, node)
	}
	if isFocus != nil {
		*isFocus = true
	}
	return focus
}
