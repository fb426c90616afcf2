package explain

import (
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/internal/util/packetset"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// LocateLoss returns the site of group and the index, in its node_indexes, of the hop that lost it or last sent it.
// The index is -1 unless the group is lost, or vanished on a link where it may only have lost its marks.
func LocateLoss(result *pb.DirectionResult, group *pb.PacketGroup) (*pb.LossSite, int) {
	var site *pb.LossSite
	switch causes, index := result.GetUncertainties(), int(group.GetCauseIndex()); {
	case group.GetFate() == pb.Fate_lost && index < len(result.GetLossSites()):
		site = result.GetLossSites()[index]
	case group.GetFate() == pb.Fate_unproven && index < len(causes) && causes[index].GetReason() == pb.InconclusiveReason_mark_unverified:
		site = &pb.LossSite{Kind: pb.SiteKind_before_hop, PreviousSwitchId: causes[index].GetLastSeenSwitchId(), SwitchId: causes[index].GetSwitchId()}
	default:
		return nil, -1
	}
	switchID := site.GetSwitchId()
	if site.GetKind() == pb.SiteKind_before_hop {
		switchID = site.GetPreviousSwitchId()
	}
	for position, nodeIndex := range slices.Backward(group.GetNodeIndexes()) {
		if int(nodeIndex) < len(result.GetNodes()) && result.GetNodes()[nodeIndex].GetSwitchId() == switchID {
			return site, position
		}
	}
	return site, -1
}

// sitePart is the packets of a loss site that one node lost or last sent. A switch has a node for each of its hop indexes.
type sitePart struct {
	site *pb.LossSite
	// nodeIndex is -1 if site is not split.
	nodeIndex int
}

// splitSite returns the parts of site in the order of their nodes.
func splitSite(result *pb.DirectionResult, site *pb.LossSite) (parts []sitePart) {
	packetIDsByNodeIndex := map[int]packetset.Set{}
	for _, group := range result.GetPacketGroups() {
		if located, position := LocateLoss(result, group); located == site && position >= 0 {
			nodeIndex := int(group.GetNodeIndexes()[position])
			packetIDsByNodeIndex[nodeIndex] = packetIDsByNodeIndex[nodeIndex].Union(group.GetPacketIds())
		}
	}
	var packetCount uint32
	for _, nodeIndex := range slices.Sorted(maps.Keys(packetIDsByNodeIndex)) {
		part := proto.CloneOf(site)
		part.PacketIds, part.PacketCount = packetIDsByNodeIndex[nodeIndex], uint32(packetIDsByNodeIndex[nodeIndex].Count())
		parts, packetCount = append(parts, sitePart{part, nodeIndex}), packetCount+part.GetPacketCount()
	}
	if packetCount != site.GetPacketCount() || len(parts) == 0 {
		return []sitePart{{site, -1}}
	}
	return parts
}

// hasLossOf reports whether a node or an edge with lostCount and counts has lost the kind of packets that site has.
func hasLossOf(site *pb.LossSite, lostCount uint32, counts *pb.FlowCounts) bool {
	return lostCount > 0 || (site.GetUnmarkedPacketCount() > 0 && counts.GetMissingCount() > 0)
}

// attachSite adds remark to the hop or link of part. Without a node index, that is the last one of its site that lost packets.
func attachSite(hops []Hop, part sitePart, remark Remark) bool {
	site := part.site
	for index := range slices.Backward(hops) {
		if part.nodeIndex >= 0 && index != part.nodeIndex {
			continue
		}
		hop := &hops[index]
		if site.GetKind() != pb.SiteKind_before_hop {
			if hop.Node.GetSwitchId() == site.GetSwitchId() && hasLossOf(site, hop.Node.GetLostCount(), hop.Node.GetFlowCounts()) {
				hop.Remarks = append(hop.Remarks, remark)
				return true
			}
			continue
		}
		for linkIndex, link := range hop.Links {
			if hop.Node.GetSwitchId() == site.GetPreviousSwitchId() && hasLossOf(site, link.Edge.GetLostCount(), link.Edge.GetFlowCounts()) &&
				hops[link.Edge.GetToNodeIndex()].Node.GetSwitchId() == site.GetSwitchId() {
				hop.Links[linkIndex].Remarks = append(hop.Links[linkIndex].Remarks, remark)
				return true
			}
		}
	}
	return false
}
