package commoncause

import (
	"cmp"
	"maps"
	"slices"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	// minSharedLinkCount is the fewest lossy links that implicate the switch at their common end. Two often meet by chance at a router.
	minSharedLinkCount = 3
	// maxPeerShare is the largest share of a rack's lossy links that may have one far end. With more, that end explains them.
	maxPeerShare = 0.75
)

// link has no senderID if it stands for all links into a NIC that discarded packets.
type link struct{ senderID, receiverID string }

// linkEnd is a switch as the receiver, or as the sender, of links.
type linkEnd struct {
	scope    pb.CauseScope
	switchID string
}

func (l link) listEnds() []linkEnd {
	ends := []linkEnd{{pb.CauseScope_scope_receiver, l.receiverID}}
	if l.senderID != "" {
		ends = append(ends, linkEnd{pb.CauseScope_scope_sender, l.senderID})
	}
	return ends
}

func (l link) getPeerID(switchID string) string {
	if switchID == l.receiverID {
		return l.senderID
	}
	return l.receiverID
}

// linkGraph has the lossy links that are in no cluster yet.
type linkGraph struct {
	indexesByLink map[link][]int
	// linksByEnd keeps the links that indexesByLink no longer has.
	linksByEnd map[linkEnd][]link
}

// clusterLinks explains links by the uplink of a rack, then by the end that most of them share, and then by the location of such
// ends or of single links. It empties indexesByLink.
func clusterLinks(indexesByLink map[link][]int, locations *fleet) []cluster {
	graph := &linkGraph{indexesByLink, map[linkEnd][]link{}}
	for lossy := range indexesByLink {
		for _, end := range lossy.listEnds() {
			graph.linksByEnd[end] = append(graph.linksByEnd[end], lossy)
		}
	}
	clusters := append(graph.takeRacks(locations), graph.takeSharedEnds()...)
	for lossy := range indexesByLink {
		clusters = append(clusters, graph.take(&pb.CommonCause{Scope: pb.CauseScope_scope_link, SwitchId: lossy.receiverID}, lossy.receiverID, lossy))
	}
	return locations.mergeByLocation(clusters)
}

// take returns the cluster of those of links that are still in g, and removes them.
func (g *linkGraph) take(cause *pb.CommonCause, switchID string, links ...link) cluster {
	cause.Symptom = pb.CauseSymptom_symptom_link_loss
	taken := cluster{cause: cause, switchIDs: []string{switchID}}
	for _, lossy := range links {
		taken.indexes = append(taken.indexes, g.indexesByLink[lossy]...)
		delete(g.indexesByLink, lossy)
	}
	return taken
}

func (g *linkGraph) listLinks(end linkEnd) []link {
	return slices.DeleteFunc(slices.Clone(g.linksByEnd[end]), func(lossy link) bool { return g.indexesByLink[lossy] == nil })
}

// takeRacks takes the links of each rack in which the ends of lossy links are concentrated, and whose links have several far ends.
func (g *linkGraph) takeRacks(locations *fleet) (clusters []cluster) {
	var switchIDs []string
	endsByRack := map[location][]linkEnd{}
	for end := range g.linksByEnd {
		at := locations.locations[end.switchID]
		switchIDs, endsByRack[at] = append(switchIDs, end.switchID), append(endsByRack[at], end)
	}
	racks := locations.findAffectedRacks(switchIDs, pb.CauseSymptom_symptom_link_loss)
	// A link between two such racks goes to the one with more ends.
	for _, at := range slices.SortedFunc(maps.Keys(racks), func(a, b location) int {
		return cmp.Or(cmp.Compare(len(endsByRack[b]), len(endsByRack[a])), cmp.Compare(a.zone, b.zone), cmp.Compare(a.rack, b.rack))
	}) {
		if !racks[at] || !g.hasSeveralPeers(endsByRack[at]) {
			continue
		}
		rack := cluster{cause: &pb.CommonCause{Scope: pb.CauseScope_scope_rack, Zone: at.zone, Rack: at.rack}}
		for _, end := range endsByRack[at] {
			taken := g.take(rack.cause, end.switchID, g.linksByEnd[end]...)
			rack.indexes, rack.switchIDs = append(rack.indexes, taken.indexes...), append(rack.switchIDs, end.switchID)
		}
		clusters = append(clusters, rack)
	}
	return clusters
}

// hasSeveralPeers reports whether ends have links, and no single switch, among ends or at the far end, is in most of them.
func (g *linkGraph) hasSeveralPeers(ends []linkEnd) bool {
	linkCount, largestCount, countsBySwitch := 0, 0, map[string]int{}
	for _, end := range ends {
		for _, lossy := range g.listLinks(end) {
			linkCount++
			for _, switchID := range []string{end.switchID, lossy.getPeerID(end.switchID)} {
				if countsBySwitch[switchID]++; switchID != "" {
					largestCount = max(largestCount, countsBySwitch[switchID])
				}
			}
		}
	}
	return linkCount > 0 && float64(largestCount) <= maxPeerShare*float64(linkCount)
}

// weighEnd returns the number of remaining links of end. A NIC that discarded packets implicates its switch by itself.
func (g *linkGraph) weighEnd(end linkEnd) (weight int) {
	for _, lossy := range g.listLinks(end) {
		if weight++; lossy.senderID == "" {
			weight += minSharedLinkCount
		}
	}
	return weight
}

// takeSharedEnds takes the links of each end that still has enough of them, beginning with the end that had the most.
func (g *linkGraph) takeSharedEnds() (clusters []cluster) {
	weights := map[linkEnd]int{}
	for end := range g.linksByEnd {
		if weight := g.weighEnd(end); weight >= minSharedLinkCount {
			weights[end] = weight
		}
	}
	for _, end := range slices.SortedFunc(maps.Keys(weights), func(a, b linkEnd) int {
		return cmp.Or(cmp.Compare(weights[b], weights[a]), cmp.Compare(a.scope, b.scope), cmp.Compare(a.switchID, b.switchID))
	}) {
		if g.weighEnd(end) >= minSharedLinkCount {
			clusters = append(clusters, g.take(&pb.CommonCause{Scope: end.scope, SwitchId: end.switchID}, end.switchID, g.linksByEnd[end]...))
		}
	}
	return clusters
}
