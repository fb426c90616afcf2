package proof

import (
	"slices"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// ListBypassedSwitchIDs returns the switches that have logged marked packets, but not the latest delivered one of either direction.
// It returns nil if such a packet lacks the records of a hop.
func (a *Analysis) ListBypassedSwitchIDs() (switchIDs []string) {
	var route []*pb.Step
	for _, sample := range a.Samples {
		var latest *Group
		for index := range sample.Groups {
			if group := &sample.Groups[index]; group.State == pb.Fate_delivered && (latest == nil || findLastID(group.PacketIDs) > findLastID(latest.PacketIDs)) {
				latest = group
			}
		}
		switch {
		case latest == nil && sample.MarkedCount == 0:
		case latest == nil || a.mayHaveMetUnarmedHop(latest):
			return nil
		default:
			route = append(route, latest.Steps...)
		}
	}
	for _, records := range a.Evidence.GetTrails() {
		for _, step := range records.GetSteps() {
			hop := a.GetEpoch(step).Hop
			isOnRoute := slices.ContainsFunc(route, func(other *pb.Step) bool { return a.GetEpoch(other).Hop == hop })
			if !isOnRoute && !slices.Contains(switchIDs, hop.GetSwitchId()) {
				switchIDs = append(switchIDs, hop.GetSwitchId())
			}
		}
	}
	return switchIDs
}
