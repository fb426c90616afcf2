package store

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/internal/storage/store/layout"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// A controller of 0.4.0 returns the unknown fields of a verdict without redaction. The later fields that can name another tenant's
// port or address are therefore stored apart, as the verdict's supplement. See journal/bugs/downgrade-shows-other-tenants-vm.md.

// splitVerdict returns a copy of verdict without the fields of a supplement, and a message with only those. Both are nil if it has none.
func splitVerdict(verdict *pb.Verdict) (reduced, supplement *pb.Verdict) {
	if !slices.ContainsFunc(verdict.GetDirections(), needsSupplement) {
		return nil, nil
	}
	reduced, supplement = proto.CloneOf(verdict), &pb.Verdict{}
	swapSupplementFields(reduced, supplement)
	return reduced, supplement
}

func needsSupplement(result *pb.DirectionResult) bool {
	return result.GetDestination() != nil || len(result.GetWatchedEntries()) > 0 || result.GetCause().GetExitPort() != "" ||
		slices.ContainsFunc(result.GetUncertainties(), func(group *pb.Uncertainty) bool { return group.GetExitPort() != "" }) ||
		slices.ContainsFunc(result.GetNodes(), func(node *pb.PathNode) bool { return len(node.GetExits()) > 0 })
}

// mergeSupplement reverses splitVerdict.
func mergeSupplement(reduced *pb.Verdict, encodedSupplement []byte) error {
	supplement := &pb.Verdict{}
	err := layout.DecodeMessage(encodedSupplement, supplement)
	swapSupplementFields(reduced, supplement)
	return err
}

// swapSupplementFields extends supplement to the structure of verdict, and exchanges the fields of a supplement between them.
func swapSupplementFields(verdict, supplement *pb.Verdict) {
	for directionIndex, result := range verdict.GetDirections() {
		other := getOrAppendElement(&supplement.Directions, directionIndex)
		result.Destination, other.Destination = other.Destination, result.Destination
		result.WatchedEntries, other.WatchedEntries = other.WatchedEntries, result.WatchedEntries
		if result.Cause != nil {
			result.Cause.ExitPort, other.Cause = other.GetCause().GetExitPort(), &pb.Uncertainty{ExitPort: result.Cause.ExitPort}
		}
		for index, group := range result.GetUncertainties() {
			otherGroup := getOrAppendElement(&other.Uncertainties, index)
			group.ExitPort, otherGroup.ExitPort = otherGroup.ExitPort, group.ExitPort
		}
		for index, node := range result.GetNodes() {
			otherNode := getOrAppendElement(&other.Nodes, index)
			node.Exits, otherNode.Exits = otherNode.Exits, node.Exits
		}
	}
}

func getOrAppendElement[T any](list *[]*T, index int) *T {
	for len(*list) <= index {
		*list = append(*list, new(T))
	}
	return (*list)[index]
}
