package tracer

import (
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/internal/evidence"
	"github.com/curiocloud/hoptrace/internal/fact"
	"github.com/curiocloud/hoptrace/internal/proof"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// watchSilentStandbys has every switch count the packets from the unreachable standbys of each lossy link. The verdict
// waits for one reading of each, after the last packet that vanished.
func (t *Tracer) watchSilentStandbys() {
	for _, request := range t.log.ListStandbyRequests() {
		if !slices.Contains(t.review.lossyReceiverIDs, request.ReceiverID) || t.hasSession(isUnableToCount) {
			continue
		}
		for _, s := range t.sessions {
			if s.state == pb.ArmState_unreachable || !s.status.GetCountsAnyNetwork() {
				continue
			}
			if s.addStandbyCounters(request.Counters); s.silentPeerLiveTime == unset && !s.hasPendingCounter() {
				s.silentPeerLiveTime = t.now
			}
			dueTime := min(time.Duration(request.DueTime), t.computeLastRequestTime(s))
			if t.phase == proving && t.review.time >= t.ending.closeTime && s.state == pb.ArmState_armed && !s.hasWatermark(dueTime) {
				s.requestWatermark(t.now, dueTime+timing.driftMargin, true)
				t.review.addPending(&proof.Missing{Result: fact.Result{SwitchID: s.switchID, DueTime: int64(dueTime)}}, true)
			}
		}
	}
}

// precedesStandbyCounters reports whether the link to receiverID needs those counters, and they were not all live at leaveTime.
func (t *Tracer) precedesStandbyCounters(receiverID string, leaveTime time.Duration) bool {
	return slices.ContainsFunc(t.log.ListStandbyRequests(), func(request evidence.StandbyRequest) bool { return request.ReceiverID == receiverID }) &&
		!t.hasSession(isUnableToCount) && t.hasSession(func(s *session) bool {
		return s.state != pb.ArmState_unreachable && (s.silentPeerLiveTime == unset || s.silentPeerLiveTime > leaveTime)
	})
}

func isUnableToCount(s *session) bool {
	return s.state == pb.ArmState_armed && !s.status.GetCountsAnyNetwork()
}

func (s *session) addStandbyCounters(counters []*pb.Counter) {
	for _, added := range counters {
		if len(s.counters) < maxCounterCount/2 && !slices.ContainsFunc(s.counters, func(counter *pb.Counter) bool {
			return counter.GetCounterId() == added.GetCounterId() && counter.GetPeer() == added.GetPeer()
		}) {
			s.counters, s.silentPeerCounters = append(s.counters, added), append(s.silentPeerCounters, added)
		}
	}
}

func (s *session) isSilentPeerReading(reading *pb.CounterReading) bool {
	return slices.ContainsFunc(s.silentPeerCounters, func(counter *pb.Counter) bool {
		return counter.GetCounterId() == reading.GetCounterId() && counter.GetPeer() == reading.GetPeer()
	})
}
