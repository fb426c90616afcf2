package tracer

import (
	"slices"

	"github.com/curiocloud/hoptrace/flow"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// A standby that takes over an address logs nothing if the marks are stripped on the way to it. Its counters start only after a
// loss, which is too late for the first lost marks. So the standbys of a small group keep fingerprints from the first mark on.

// maxWatchedGroupSize bounds that cost. An inventory without failover groups has all routers of a network in one.
const maxWatchedGroupSize = 4

// standbyRings follows the departures to switches that have a standby.
type standbyRings struct {
	// isNeeded is set if the plan has a group whose standbys are watched.
	isNeeded bool
	// followedCounts has the number of each epoch's departures that have been acted on.
	followedCounts map[uint64]int
}

func isWatchedGroup(group *pb.FailoverGroup) bool {
	return len(group.GetSwitchIds()) > 1 && len(group.GetSwitchIds()) <= maxWatchedGroupSize
}

func newStandbyRings(plan *pb.TracePlan) standbyRings {
	return standbyRings{isNeeded: slices.ContainsFunc(plan.GetFailoverGroups(), isWatchedGroup)}
}

// watchStandbys starts a ring at each standby of a switch that status, one of sender, has a new departure to.
func (k *linkWatcher) watchStandbys(sender *session, status *pb.HopStatus) {
	w, departures := &k.standbyRings, status.GetDepartures()
	followedCount := w.followedCounts[status.GetEpoch()]
	if !w.isNeeded || k.phase != marking || !status.GetHasFingerprints() || len(departures) <= followedCount {
		return
	}
	if w.followedCounts == nil {
		w.followedCounts = map[uint64]int{}
	}
	w.followedCounts[status.GetEpoch()] = len(departures)
	for _, departure := range departures[followedCount:] {
		for _, group := range k.plan.GetFailoverGroups() {
			if !isWatchedGroup(group) || !slices.Contains(group.GetSwitchIds(), departure.GetPeer()) {
				continue
			}
			for _, memberID := range group.GetSwitchIds() {
				if memberID != departure.GetPeer() && memberID != sender.switchID {
					k.addRingScope(k.openSession(memberID), departure.GetFlow())
				}
			}
		}
	}
}

// addRingScope makes standby keep the fingerprints of sent. A second pair of addresses widens the ring to its network,
// because the next mark of such a flow may have a third.
func (k *linkWatcher) addRingScope(standby *session, sent *pb.NetworkFlow) {
	tuple, err := flow.TupleFromProto(sent)
	if err != nil {
		return
	}
	scope := sent
	for _, known := range standby.ringScopes {
		if known.GetNetwork() != tuple.Network {
			continue
		}
		other, _ := flow.TupleFromProto(known)
		hasSameAddresses := (other.Source == tuple.Source && other.Destination == tuple.Destination) || (other.Source == tuple.Destination && other.Destination == tuple.Source)
		if known.GetFlow() == nil || hasSameAddresses {
			return
		}
		scope = &pb.NetworkFlow{Network: tuple.Network}
	}
	if standby.ringScopes == nil {
		k.log.WatchedStandbyIDs = append(k.log.WatchedStandbyIDs, standby.switchID)
	}
	standby.ringScopes = append(standby.ringScopes, scope)
}

func (s *session) keepsStandbyRing() bool {
	return len(s.ringScopes) > 0 && s.status.GetHasFingerprints()
}
