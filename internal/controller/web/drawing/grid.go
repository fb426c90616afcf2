package drawing

import (
	"fmt"
	"slices"
	"strings"

	"github.com/curiocloud/hoptrace/internal/util/packetset"
	"github.com/curiocloud/hoptrace/internal/verdict/explain"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// maxSeparateCellCount is the most columns that are drawn with a gap between them. Above it, runs of cells merge.
const maxSeparateCellCount = 400

// Grid has one column for each packet, in the order of marking, and one row for each hop and each lossy link.
type Grid struct {
	ColumnCount int
	Rows        []Row
	// Ticks label columns at equal distances: with the period in which the packet was marked, or with its ID if that is unknown.
	Ticks []string
}

// Row is a hop, a link or the packets' fates.
type Row struct {
	Label  string
	Layers []Layer
}

// Layer is the cells of one row that have one tone. Path is in units of one column by one row.
type Layer struct {
	Tone          explain.Tone
	Path, Tooltip string
}

var (
	layerOrder = []explain.Tone{explain.ToneNeutral, explain.ToneDelivered, explain.ToneMuted, explain.ToneUnproven, explain.ToneLoss}
	fateTones  = map[pb.Fate]explain.Tone{
		pb.Fate_delivered: explain.ToneDelivered, pb.Fate_lost: explain.ToneLoss,
		pb.Fate_unproven: explain.ToneUnproven, pb.Fate_discovery: explain.ToneMuted,
	}
	layerNames = map[explain.Tone]string{
		explain.ToneNeutral: "logged", explain.ToneDelivered: "delivered", explain.ToneLoss: "lost",
		explain.ToneUnproven: "unproven", explain.ToneMuted: "discovery",
	}
)

// cells holds the packets of one row, by tone.
type cells map[explain.Tone]packetset.Set

func (c cells) add(tone explain.Tone, group *pb.PacketGroup) {
	c[tone] = c[tone].Union(group.GetPacketIds())
}

// linkKey is a link that lost packets after the node at nodeIndex.
type linkKey struct {
	nodeIndex  uint32
	toSwitchID string
}

// NewGrid lays out the packets of path. It returns nil if there are none.
func NewGrid(path explain.Path) *Grid {
	result := path.Result
	var allPackets packetset.Set
	fates, hops, links := cells{}, make([]cells, len(result.GetNodes())), map[linkKey]cells{}
	for index := range hops {
		hops[index] = cells{}
	}
	for _, group := range result.GetPacketGroups() {
		allPackets = allPackets.Union(group.GetPacketIds())
		fates.add(fateTones[group.GetFate()], group)
		site, lossIndex := explain.LocateLoss(result, group)
		for position, nodeIndex := range group.GetNodeIndexes() {
			tone := explain.ToneNeutral
			if position == lossIndex && site.GetKind() == pb.SiteKind_before_hop {
				key := linkKey{nodeIndex, site.GetSwitchId()}
				if links[key] == nil {
					links[key] = cells{}
				}
				links[key].add(fateTones[group.GetFate()], group)
			} else if position == lossIndex {
				tone = explain.ToneLoss
			}
			hops[nodeIndex].add(tone, group)
		}
	}
	packetIDs := slices.Collect(allPackets.All())
	if len(packetIDs) == 0 {
		return nil
	}
	grid := &Grid{ColumnCount: len(packetIDs), Ticks: sortByTime(packetIDs, path.Timeline)}
	for _, hop := range path.Hops {
		grid.addRow(fmt.Sprintf("%d  %s", hop.Node.GetHopIndex()+1, hop.SwitchID), hops[hop.NodeIndex], packetIDs)
		for _, link := range hop.Links {
			toSwitchID := result.GetNodes()[link.Edge.GetToNodeIndex()].GetSwitchId()
			if lost := links[linkKey{uint32(hop.NodeIndex), toSwitchID}]; lost != nil {
				grid.addRow(hop.SwitchID+" → "+explain.Sanitize(toSwitchID), lost, packetIDs)
			}
		}
	}
	grid.addRow("Fate", fates, packetIDs)
	return grid
}

// sortByTime orders packetIDs, which are ascending, by their periods of timeline. It returns the ticks of their axis.
func sortByTime(packetIDs []int, timeline *explain.Timeline) (ticks []string) {
	firstID, lastID := packetIDs[0], packetIDs[len(packetIDs)-1]
	if timeline == nil {
		return []string{fmt.Sprint("packet ", firstID), fmt.Sprint("packet ", lastID)}
	}
	periodIndexes := slices.Repeat([]int{-1}, lastID+1)
	for periodIndex, period := range timeline.Periods {
		for _, ids := range period.PacketIDs {
			for packetID := int(ids.GetFirst()); packetID < min(lastID+1, int(ids.GetFirst()+ids.GetCount())); packetID++ {
				periodIndexes[packetID] = periodIndex
			}
		}
	}
	// A packet without a time stays next to the one with the previous ID.
	previousIndex := 0
	for _, packetID := range packetIDs {
		if periodIndexes[packetID] < 0 {
			periodIndexes[packetID] = previousIndex
		}
		previousIndex = periodIndexes[packetID]
	}
	slices.SortStableFunc(packetIDs, func(left, right int) int { return periodIndexes[left] - periodIndexes[right] })
	for index := range axisTickCount {
		period := timeline.Periods[periodIndexes[packetIDs[min(len(packetIDs)-1, index*len(packetIDs)/(axisTickCount-1))]]]
		ticks = append(ticks, strings.Join(slices.Compact([]string{explain.FormatClock(period.Start), explain.FormatClock(period.End)}), "–"))
	}
	return ticks
}

func (g *Grid) addRow(label string, packets cells, packetIDs []int) {
	row := Row{Label: label}
	for _, tone := range layerOrder {
		if set := packets[tone]; set != nil {
			tooltip := fmt.Sprintf("%d %s: %s", set.Count(), layerNames[tone], explain.FormatPacketIDs(set))
			row.Layers = append(row.Layers, Layer{tone, drawCells(set, packetIDs), tooltip})
		}
	}
	g.Rows = append(g.Rows, row)
}

func drawCells(set packetset.Set, packetIDs []int) string {
	var path strings.Builder
	for column := 0; column < len(packetIDs); column++ {
		if !set.Contains(packetIDs[column]) {
			continue
		}
		if len(packetIDs) <= maxSeparateCellCount {
			fmt.Fprintf(&path, "M%d 0h.8v1h-.8z", column)
			continue
		}
		first := column
		for column+1 < len(packetIDs) && set.Contains(packetIDs[column+1]) {
			column++
		}
		fmt.Fprintf(&path, "M%d 0H%dv1H%dz", first, column+1, first)
	}
	return path.String()
}
