package engine

import (
	"cmp"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// assembleDirectory returns the directory that message completes, or nil.
func (s *Session) assembleDirectory(message *pb.ControllerMessage) *pb.AgentDirectory {
	if part := message.GetDirectoryPart(); part != nil {
		s.directoryParts = cmp.Or(s.directoryParts, &pb.AgentDirectory{})
		proto.Merge(s.directoryParts, part)
	}
	directory := message.GetDirectory()
	if directory != nil && s.directoryParts != nil {
		proto.Merge(s.directoryParts, directory)
		directory, s.directoryParts = s.directoryParts, nil
	}
	return directory
}

// mergeDirectory returns the directory after received, which may be nil. A partial one modifies held.
func mergeDirectory(held, received *pb.AgentDirectory) *pb.AgentDirectory {
	if !received.GetIsPartial() {
		return cmp.Or(received, held)
	}
	merged := &pb.AgentDirectory{Id: received.GetId(), Addresses: ensureMap(held.GetAddresses()), Zones: ensureMap(held.GetZones()), FailoverGroups: ensureMap(held.GetFailoverGroups())}
	for _, switchID := range received.GetRemovedSwitchIds() {
		delete(merged.Addresses, switchID)
		delete(merged.Zones, switchID)
		delete(merged.FailoverGroups, switchID)
	}
	for switchID, address := range received.GetAddresses() {
		merged.Addresses[switchID] = address
		delete(merged.Zones, switchID)
		delete(merged.FailoverGroups, switchID)
	}
	maps.Copy(merged.Zones, received.GetZones())
	maps.Copy(merged.FailoverGroups, received.GetFailoverGroups())
	return merged
}

// groupIndex has the sorted members of each failover group in the directory. revision rises with each directory.
type groupIndex struct {
	revision  int
	memberIDs map[string][]string
}

// updateDirectory takes a directory, which may be partial or nil.
func (e *Engine) updateDirectory(received *pb.AgentDirectory) {
	if received == nil {
		return
	}
	e.directory, e.groups = mergeDirectory(e.directory, received), groupIndex{e.groups.revision + 1, map[string][]string{}}
	for memberID, group := range e.directory.GetFailoverGroups() {
		e.groups.memberIDs[group] = append(e.groups.memberIDs[group], memberID)
	}
	for _, memberIDs := range e.groups.memberIDs {
		slices.Sort(memberIDs)
	}
}

// listFailoverGroup is tracer.Config.ListFailoverGroup. Tracers call it in parallel.
func (e *Engine) listFailoverGroup(switchID string) []string {
	if name := e.directory.GetFailoverGroups()[switchID]; name != "" {
		return e.groups.memberIDs[name]
	}
	return nil
}

func (e *Engine) getGroupRevision() int { return e.groups.revision }

func ensureMap(values map[string]string) map[string]string {
	if values == nil {
		return map[string]string{}
	}
	return values
}
