package verdict

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/curiocloud/hoptrace/internal/verdict/fact"
	"github.com/curiocloud/hoptrace/internal/verdict/proof"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

type nodeKey struct {
	hopIndex uint32
	switchID string
}

type edgeKey struct{ from, to uint32 }

// delaySum gives a mean.
type delaySum struct{ sum, count int64 }

func (s delaySum) add(delay int64, packetCount int) delaySum {
	return delaySum{s.sum + delay*int64(packetCount), s.count + int64(packetCount)}
}

// pathBuilder draws the step groups of one direction as a graph.
type pathBuilder struct {
	*proof.Analysis
	result      *pb.DirectionResult
	nodeIndexes map[nodeKey]uint32
	edges       map[edgeKey]*pb.PathEdge
	// residences has an element for each node.
	residences []delaySum
	transits   map[*pb.PathEdge]delaySum
	// counted holds the counters that the current group was added to. Fragments and copies count once.
	counted map[*uint32]bool
}

// buildPath sets the nodes, edges and loop of result. It returns, for each group, the nodes that logged it.
func buildPath(analysis *proof.Analysis, result *pb.DirectionResult, sample *proof.Sample) [][]uint32 {
	builder := pathBuilder{
		Analysis: analysis, result: result,
		nodeIndexes: map[nodeKey]uint32{}, edges: map[edgeKey]*pb.PathEdge{}, counted: map[*uint32]bool{}, transits: map[*pb.PathEdge]delaySum{},
	}
	builder.createNodes(sample)
	groupNodes := make([][]uint32, len(sample.Groups))
	for index := range sample.Groups {
		groupNodes[index] = builder.addGroup(&sample.Groups[index])
	}
	builder.addFlowCounts()
	for edge, transit := range builder.transits {
		edge.MeanTransit = durationpb.New(time.Duration(transit.sum / transit.count))
	}
	for index, node := range result.Nodes {
		sortExits(node)
		if residence := builder.residences[index]; residence.count > 0 {
			node.MeanResidence = durationpb.New(time.Duration(residence.sum / residence.count))
		}
	}
	slices.SortFunc(result.Edges, func(left, right *pb.PathEdge) int {
		return cmp.Or(cmp.Compare(left.FromNodeIndex, right.FromNodeIndex), cmp.Compare(left.ToNodeIndex, right.ToNodeIndex))
	})
	return groupNodes
}

// locate returns the node of step, and the node at the other end of its tunnel if it has one.
func (b *pathBuilder) locate(step *pb.Step) (own, peer nodeKey, hasPeer bool) {
	event := b.GetEvent(step)
	own = nodeKey{event.GetHopIndex(), b.GetEpoch(step).GetSwitchId()}
	switch {
	case event.GetKind() == pb.EventKind_error || !proof.IsTunnel(event.GetLink()):
		return own, nodeKey{}, false
	case event.GetKind() == pb.EventKind_leave:
		return own, nodeKey{own.hopIndex + 1, event.GetPeer()}, true
	}
	return own, nodeKey{own.hopIndex - 1, event.GetPeer()}, own.hopIndex > 0
}

func (b *pathBuilder) createNodes(sample *proof.Sample) {
	var keys []nodeKey
	for _, group := range sample.Groups {
		for _, step := range group.Steps {
			own, peer, hasPeer := b.locate(step)
			if keys = append(keys, own); hasPeer {
				keys = append(keys, peer)
			}
		}
	}
	if len(keys) == 0 {
		for _, origin := range sample.Origins {
			keys = append(keys, nodeKey{0, origin.GetSwitchId()})
		}
	}
	slices.SortFunc(keys, func(left, right nodeKey) int {
		return cmp.Or(cmp.Compare(left.hopIndex, right.hopIndex), cmp.Compare(left.switchID, right.switchID))
	})
	for index, key := range slices.Compact(keys) {
		target := b.GetHop(key.switchID)
		node := &pb.PathNode{SwitchId: key.switchID, HopIndex: key.hopIndex, State: target.GetState(), Restarted: target.FindCause(fact.Always, fact.Restarted) != nil}
		for _, candidate := range target.Epochs {
			for _, gap := range candidate.GetGaps() {
				node.GapRecordCount += gap.GetRecordCount()
			}
		}
		b.nodeIndexes[key] = uint32(index)
		b.result.Nodes = append(b.result.Nodes, node)
	}
	b.residences = make([]delaySum, len(b.result.Nodes))
}

func (b *pathBuilder) addGroup(group *proof.Group) []uint32 {
	clear(b.counted)
	var nodeIndexes []uint32
	var lossCounter *uint32
	site := group.Site
	for _, step := range group.Steps {
		own, peer, hasPeer := b.locate(step)
		event, nodeIndex := b.GetEvent(step), b.nodeIndexes[own]
		if !slices.Contains(nodeIndexes, nodeIndex) {
			nodeIndexes = append(nodeIndexes, nodeIndex)
		}
		b.addStep(nodeIndex, step, group)
		if site.Kind == pb.SiteKind_at_hop && own == (nodeKey{group.HopIndex, site.SwitchID}) {
			lossCounter = &b.result.Nodes[nodeIndex].LostCount
		}
		if hasPeer && event.GetKind() == pb.EventKind_arrive {
			b.addArrival(b.findEdge(peer, own, event.GetLink()), step, group)
		} else if hasPeer {
			edge := b.findEdge(own, peer, event.GetLink())
			b.count(&edge.SentCount, group)
			if site.Kind == pb.SiteKind_before_hop && own == (nodeKey{group.HopIndex, site.PreviousSwitchID}) && site.SwitchID == peer.switchID {
				lossCounter = &edge.LostCount
			}
		}
	}
	if group.State == pb.Fate_lost {
		b.count(lossCounter, group)
		if site.Drop.GetReason() == pb.DropReason_ttl_expired && b.result.LoopSwitchIds == nil {
			b.result.LoopSwitchIds = b.findLoop(nodeIndexes)
		}
	}
	return nodeIndexes
}

func (b *pathBuilder) addStep(nodeIndex uint32, step *pb.Step, group *proof.Group) {
	node, event := b.result.Nodes[nodeIndex], b.GetEvent(step)
	tuple := b.Evidence.Flows[step.GetFlowIndex()].GetFlow()
	if event.GetKind() == pb.EventKind_arrive {
		b.count(&node.ArrivedCount, group)
		if node.FlowOut == nil && event.GetFragmentOffset() == 0 {
			node.FlowIn = tuple
		}
		if !proof.IsTunnel(event.GetLink()) {
			node.EntryPort = event.GetPeer()
		}
		return
	}
	// A packet that is dropped may wait for seconds, as for a neighbor entry, and delays no other.
	if step.GetMaxResidence() > 0 && (event.GetKind() == pb.EventKind_leave || !b.Applies(fact.ObservedCauses)) {
		b.residences[nodeIndex] = b.residences[nodeIndex].add(step.GetMeanResidence(), group.Count)
		node.MaxResidence = durationpb.New(max(node.GetMaxResidence().AsDuration(), time.Duration(step.GetMaxResidence())))
	}
	if event.GetKind() != pb.EventKind_leave {
		return
	}
	b.count(&node.LeftCount, group)
	if node.FlowOut == nil && event.GetFragmentOffset() == 0 {
		node.FlowOut = tuple
	}
	// A bystander's port is the exit only if the packets are unproven for it.
	if proof.IsDelivery(event) && (!step.GetIsAtOtherPort() || group.State == pb.Fate_unproven || !slices.ContainsFunc(group.Steps, (*pb.Step).GetIsCopy)) {
		node.ExitPort, node.ExitLink = event.GetPeer(), event.GetLink()
		if group.Missing.Premise == "" && group.State != pb.Fate_lost {
			b.count(&node.DeliveredCount, group)
			b.countExit(node, event, group)
		}
	}
}

func (b *pathBuilder) addArrival(edge *pb.PathEdge, arrive *pb.Step, group *proof.Group) {
	b.count(&edge.ArrivedCount, group)
	if arrive.GetMaxTransit() > 0 {
		b.transits[edge] = b.transits[edge].add(arrive.GetMeanTransit(), group.Count)
		edge.MaxTransit = durationpb.New(max(edge.GetMaxTransit().AsDuration(), time.Duration(arrive.GetMaxTransit())))
		edge.TransitUncertainty = durationpb.New(max(edge.GetTransitUncertainty().AsDuration(), time.Duration(arrive.GetTransitUncertainty())))
	}
}

// addFlowCounts adds the balances of the hops and links.
func (b *pathBuilder) addFlowCounts() {
	for _, balance := range b.Evidence.GetBalances() {
		fromIndex, hasNode := b.nodeIndexes[nodeKey{balance.GetHopIndex(), b.Epochs[balance.GetFromEpochIndex()].GetSwitchId()}]
		toIndex, hasReceiver := b.nodeIndexes[nodeKey{balance.GetHopIndex() + 1, b.Epochs[balance.GetToEpochIndex()].GetSwitchId()}]
		if balance.GetDirection() != b.result.GetDirection() || !hasNode {
			continue
		}
		var counts **pb.FlowCounts
		if edge := b.edges[edgeKey{fromIndex, toIndex}]; balance.GetScope() == pb.CountScope_link_scope && hasReceiver && edge != nil {
			counts = &edge.FlowCounts
		} else if balance.GetScope() == pb.CountScope_hop_scope {
			counts = &b.result.Nodes[fromIndex].FlowCounts
		} else {
			continue
		}
		*counts = cmp.Or(*counts, &pb.FlowCounts{})
		proof.AddBalance(*counts, balance)
	}
}

func (b *pathBuilder) count(counter *uint32, group *proof.Group) {
	if !b.counted[counter] {
		b.counted[counter] = true
		*counter += uint32(group.Count)
	}
}

func (b *pathBuilder) findEdge(from, to nodeKey, link pb.Link) *pb.PathEdge {
	key := edgeKey{b.nodeIndexes[from], b.nodeIndexes[to]}
	if b.edges[key] == nil {
		b.edges[key] = &pb.PathEdge{FromNodeIndex: key.from, ToNodeIndex: key.to, Link: link}
		b.result.Edges = append(b.result.Edges, b.edges[key])
	}
	return b.edges[key]
}

// findLoop returns the cycle that a path ends in, starting at the switch where the packets entered it. A switch that
// is visited twice is no loop: the cycle must have been run at least twice.
func (b *pathBuilder) findLoop(nodeIndexes []uint32) []string {
	path := make([]string, len(nodeIndexes))
	for index, nodeIndex := range nodeIndexes {
		path[index] = b.result.Nodes[nodeIndex].GetSwitchId()
	}
	for length := 1; 2*length <= len(path); length++ {
		start := len(path) - length
		for start > 0 && path[start-1] == path[start-1+length] {
			start--
		}
		if len(path)-start >= 2*length {
			return path[start : start+length]
		}
	}
	return nil
}
