package explain

import (
	"slices"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// describeProbeEntries says which first hops the lost probes came from if those of another lost none, and otherwise returns "".
func describeProbeEntries(forward *pb.DirectionResult) string {
	firstHopIDs := map[pb.Fate][]string{}
	for _, group := range forward.GetPacketGroups() {
		for _, index := range group.GetNodeIndexes() {
			if nodes := forward.GetNodes(); int(index) < len(nodes) && nodes[index].GetHopIndex() == 0 {
				firstHopIDs[group.GetFate()] = append(firstHopIDs[group.GetFate()], nodes[index].GetSwitchId())
			}
		}
	}
	lossyIDs := firstHopIDs[pb.Fate_lost]
	losslessIDs := slices.DeleteFunc(firstHopIDs[pb.Fate_delivered], func(switchID string) bool {
		return slices.Contains(lossyIDs, switchID) || slices.Contains(firstHopIDs[pb.Fate_unproven], switchID)
	})
	if len(lossyIDs) == 0 || len(losslessIDs) == 0 {
		return ""
	}
	return "Those from " + listNames(losslessIDs, "switch") + " were delivered, so the loss is shown only for traffic that enters at " + listNames(lossyIDs, "switch") + "."
}
