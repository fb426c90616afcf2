package explain

import (
	"slices"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// causeParts is how the packets of a cause relate to its switch. That may also be the hop before the last that saw them.
type causeParts struct {
	// sentCount packets were last seen leaving senderIDs for the switch.
	sentCount uint32
	senderIDs []string
	// bound precedes a count that includes granted IDs, which may be unused.
	bound string
}

// splitCause takes a cause of result, or one that listAllGroups has merged. result may be nil.
func splitCause(result *pb.DirectionResult, cause *pb.Uncertainty) (parts causeParts) {
	members, memberCount := listMembers(result, cause)
	if memberCount != cause.GetPacketCount() {
		members = []*pb.Uncertainty{cause}
	}
	for _, member := range members {
		switch lastID, switchID := member.GetLastSeenSwitchId(), member.GetSwitchId(); {
		case lastID == "":
			parts.bound = "up to "
		case isOnLink(member) && (hasEdge(result, lastID, switchID) || !hasEdge(result, switchID, lastID)):
			parts.sentCount, parts.senderIDs = parts.sentCount+member.GetPacketCount(), append(parts.senderIDs, lastID)
		}
	}
	return parts
}

// listMembers returns the uncertainties of result that have the reason and the switch of cause, and their packets.
func listMembers(result *pb.DirectionResult, cause *pb.Uncertainty) (members []*pb.Uncertainty, packetCount uint32) {
	for _, member := range result.GetUncertainties() {
		if member.GetPacketCount() > 0 && (packetGroup{cause: cause}).includes(member) {
			members, packetCount = append(members, member), packetCount+member.GetPacketCount()
		}
	}
	return members, packetCount
}

// findCauseDirection returns the first of results that has packets with cause, or nil.
func findCauseDirection(results []*pb.DirectionResult, cause *pb.Uncertainty) *pb.DirectionResult {
	for _, result := range results {
		members, _ := listMembers(result, cause)
		if slices.ContainsFunc(members, func(member *pb.Uncertainty) bool { return member.GetLastSeenSwitchId() == cause.GetLastSeenSwitchId() }) {
			return result
		}
	}
	return nil
}

func hasEdge(result *pb.DirectionResult, fromID, toID string) bool {
	return findEdge(result, fromID, toID) != nil
}

func findEdge(result *pb.DirectionResult, fromID, toID string) *pb.PathEdge {
	nodes := result.GetNodes()
	for _, edge := range result.GetEdges() {
		if from, to := int(edge.GetFromNodeIndex()), int(edge.GetToNodeIndex()); from < len(nodes) && to < len(nodes) && nodes[from].GetSwitchId() == fromID && nodes[to].GetSwitchId() == toID {
			return edge
		}
	}
	return nil
}
