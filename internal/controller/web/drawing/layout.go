package drawing

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/curiocloud/hoptrace/internal/verdict/explain"
)

// Sizes in SVG units.
const (
	minNodeWidth = 108
	lineHeight   = 16
	nodePadding  = 9
	rowGap       = 22
	margin       = 12
	loopHeight   = 56
	arrowLength  = 7
	labelGap     = 6
	// The widths of a character of a node's label, and of smaller text, in a wide font.
	labelCharacterWidth, smallCharacterWidth = 7.8, 6.8
	// An edge has a straight or a curved run on each side of its label.
	straightRunLength, curvedRunLength, maxRunLength = 7, 26, 40
	// phoneWidth and desktopWidth are the pixels that a graph has in windows of 390 and 1280.
	phoneWidth, desktopWidth = 360, 1170
	minScale                 = 0.82
	// maxLabelledEdgeCount is the most edges between two columns for which the healthy ones have labels.
	maxLabelledEdgeCount = 12
)

func measure(lines []Line, characterWidth float64) (width int) {
	for _, line := range lines {
		width = max(width, int(characterWidth*float64(utf8.RuneCountInString(line.Text))))
	}
	return width
}

// layOut positions the nodes in columns, and the edges' labels in columns of their own between those. Edges cross only
// beside the labels. The nodes of focus come first in their columns, so that they are in view however tall the graph is.
func (g *Graph) layOut(focus []*Node, hasLoop bool) {
	columns := make([][]*Node, g.Nodes[len(g.Nodes)-1].column+1)
	g.NodeWidth = minNodeWidth
	for _, node := range g.Nodes {
		if slices.Contains(focus, node) {
			columns[node.column] = slices.Insert(columns[node.column], 0, node)
		} else {
			columns[node.column] = append(columns[node.column], node)
		}
		g.NodeWidth = max(g.NodeWidth, measure(node.Label, labelCharacterWidth)+margin, measure([]Line{node.Counts}, smallCharacterWidth))
		g.NodeHeight = max(g.NodeHeight, (len(node.Label)+1)*lineHeight+2*nodePadding)
	}
	edgesByColumn := make([][]*Edge, len(columns))
	for _, edge := range g.Edges {
		if !edge.closesLoop() {
			edgesByColumn[edge.from.column] = append(edgesByColumn[edge.from.column], edge)
		}
	}
	// The encapsulation is also in the tooltip and the table, so it yields to the width.
	gaps := g.sizeGaps(columns, edgesByColumn, true)
	if g.Width > desktopWidth {
		gaps = g.sizeGaps(columns, edgesByColumn, false)
	}
	top := margin + lineHeight/2
	if hasLoop {
		top += loopHeight
	}
	left := margin
	for index, column := range columns {
		g.positionColumn(column, left, top)
		left += g.NodeWidth + gaps[index]
	}
	for index, edges := range edgesByColumn {
		g.routeEdges(edges, gaps[index])
	}
	for _, edge := range g.Edges {
		if edge.closesLoop() {
			edge.routeLoop(top)
		}
	}
	scale := min(1, max(minScale, desktopWidth/float64(g.Width)))
	g.DisplayWidth, g.DisplayHeight = int(scale*float64(g.Width)), int(scale*float64(g.Height))
}

// sizeGaps writes the labels of the edges, sets g.Width, and returns the space after each column.
func (g *Graph) sizeGaps(columns [][]*Node, edgesByColumn [][]*Edge, isSpacious bool) []int {
	gaps := make([]int, len(columns))
	g.Width = 2*margin + len(columns)*g.NodeWidth
	for index := range len(columns) - 1 {
		labelWidth, runLength := 0, straightRunLength
		for _, edge := range edgesByColumn[index] {
			edge.writeLabel(isSpacious, len(edgesByColumn[index]) <= maxLabelledEdgeCount)
			labelWidth = max(labelWidth, edge.LabelWidth)
		}
		if len(columns[index]) > 1 || len(columns[index+1]) > 1 {
			runLength = curvedRunLength
		}
		if isSpacious { // Both ends of an edge fit on a phone.
			runLength = max(runLength, min(maxRunLength, (phoneWidth-2*g.NodeWidth-labelWidth-arrowLength)/2-margin))
		}
		for _, edge := range edgesByColumn[index] {
			edge.LabelWidth = labelWidth
		}
		gaps[index] = labelWidth + 2*runLength + arrowLength
		g.Width += gaps[index]
	}
	return gaps
}

func (e *Edge) writeLabel(includesEncapsulation, includesHealthy bool) {
	e.Label, e.LabelWidth = nil, 0
	if e.Tone == explain.ToneNeutral && !includesHealthy {
		return
	}
	e.Label = []Line{{Tone: explain.ToneNeutral, Text: fmt.Sprint(e.sentCount)}}
	if includesEncapsulation && includesHealthy {
		e.Label = append(e.Label, Line{Tone: explain.ToneMuted, Text: e.encapsulation})
	}
	if e.lostCount > 0 {
		e.Label = append(e.Label, Line{Tone: explain.ToneLoss, Text: fmt.Sprintf("%d lost", e.lostCount)})
	}
	for _, anomaly := range e.anomalies {
		split := strings.LastIndex(anomaly, " ")
		e.Label = append(e.Label, Line{Tone: explain.ToneUnproven, Text: anomaly[:split]}, Line{Tone: explain.ToneUnproven, Text: anomaly[split+1:]})
	}
	e.LabelWidth, e.LabelHeight = measure(e.Label, smallCharacterWidth)+nodePadding, len(e.Label)*(lineHeight-2)+labelGap
}

// positionLabel centers the label of e on x and y.
func (e *Edge) positionLabel(x, y int) {
	e.X, e.Left, e.Top = x, x-e.LabelWidth/2, y-e.LabelHeight/2
	for index := range e.Label {
		e.Label[index].Y = e.Top + (index+1)*(lineHeight-2)
	}
}

func (g *Graph) positionColumn(column []*Node, left, top int) {
	for _, node := range column {
		node.Left, node.X, node.Y = left, left+g.NodeWidth/2, top
		baseline := top + (g.NodeHeight-(len(node.Label)+1)*lineHeight)/2 - 4
		for index := range node.Label {
			baseline += lineHeight
			node.Label[index].Y = baseline
		}
		node.Counts.Y, node.bottom = baseline+lineHeight+1, top+g.NodeHeight
		for _, remark := range node.remarks {
			for _, line := range wrapText(remark.Label, int(float64(g.NodeWidth+margin)/smallCharacterWidth), remark.Tone) {
				node.bottom += lineHeight
				node.Captions = append(node.Captions, Line{node.bottom, line.Tone, line.Text})
			}
		}
		top, g.Height = node.bottom+rowGap, max(g.Height, node.bottom+margin)
	}
}

// routeEdges stacks the labels of the edges that leave one column, each as near as it can be to the middle of its ends
// or, where all edges share one end, to its other end.
func (g *Graph) routeEdges(edges []*Edge, gap int) {
	slices.SortStableFunc(edges, func(left, right *Edge) int {
		return cmp.Or(cmp.Compare(left.from.Y+left.to.Y, right.from.Y+right.to.Y), cmp.Compare(left.from.Y, right.from.Y))
	})
	freeTop := 0
	sharesStart := !slices.ContainsFunc(edges, func(edge *Edge) bool { return edge.from != edges[0].from })
	sharesEnd := !slices.ContainsFunc(edges, func(edge *Edge) bool { return edge.to != edges[0].to })
	for _, edge := range edges {
		startX, startY, endX, endY := edge.from.Left+g.NodeWidth, edge.from.Y+g.NodeHeight/2, edge.to.Left-arrowLength, edge.to.Y+g.NodeHeight/2
		y := (startY + endY) / 2
		if sharesStart {
			y = endY
		} else if sharesEnd {
			y = startY
		}
		y = max(y, freeTop+edge.LabelHeight/2)
		edge.positionLabel(startX+(gap-arrowLength)/2, y)
		freeTop = edge.Top + edge.LabelHeight + labelGap
		g.Height = max(g.Height, freeTop+margin)
		right := edge.Left + edge.LabelWidth
		edge.Path = fmt.Sprintf("M%d %d%sH%d%s", startX, startY, drawCurve(startX, startY, edge.Left, y), right, drawCurve(right, y, endX, endY))
		edge.Arrow = fmt.Sprintf("M%d %dl-%d -4v8z", edge.to.Left, endY, arrowLength)
	}
}

func drawCurve(startX, startY, endX, endY int) string {
	middleX := (startX + endX) / 2
	return fmt.Sprintf("C%d %d %d %d %d %d", middleX, startY, middleX, endY, endX, endY)
}

// routeLoop draws e as an arc over the nodes, which start at top.
func (e *Edge) routeLoop(top int) {
	startX, endX, apex := e.from.X+margin, e.to.X-margin, top-loopHeight
	e.Path = fmt.Sprintf("M%d %dC%d %d %d %d %d %d", startX, e.from.Y, startX, apex, endX, apex, endX, e.to.Y-2)
	e.Arrow = fmt.Sprintf("M%d %dl-4 -8h8z", endX, e.to.Y)
	e.writeLabel(true, true)
	e.positionLabel((startX+endX)/2, (e.from.Y+e.to.Y+6*apex)/8)
}
