package engine

import (
	"cmp"
	"maps"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// mergeDirectory returns the directory after received, which may be nil. A partial one modifies held.
func mergeDirectory(held, received *pb.AgentDirectory) *pb.AgentDirectory {
	if !received.GetIsPartial() {
		return cmp.Or(received, held)
	}
	merged := &pb.AgentDirectory{Id: received.GetId(), Addresses: ensureMap(held.GetAddresses()), Zones: ensureMap(held.GetZones())}
	for _, switchID := range received.GetRemovedSwitchIds() {
		delete(merged.Addresses, switchID)
		delete(merged.Zones, switchID)
	}
	for switchID, address := range received.GetAddresses() {
		merged.Addresses[switchID] = address
		delete(merged.Zones, switchID)
	}
	maps.Copy(merged.Zones, received.GetZones())
	return merged
}

func ensureMap(values map[string]string) map[string]string {
	if values == nil {
		return map[string]string{}
	}
	return values
}
