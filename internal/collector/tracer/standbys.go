package tracer

import (
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/internal/fact"
	"github.com/curiocloud/hoptrace/internal/proof"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// countStandbys starts counters at the standbys of each link that carries no mark, or no longer does. One that has taken
// over the receiver's address logs nothing if the marks are stripped on the way to it.
func (t *Tracer) countStandbys() {
	for _, receiverID := range t.review.lossyReceiverIDs {
		for _, sender := range t.sessions {
			if !slices.Contains(sender.status.GetNextSwitchIds(), receiverID) ||
				(!t.review.hasLinkFailure && slices.Contains(t.openSession(receiverID).status.GetPreviousSwitchIds(), sender.switchID)) {
				continue
			}
			t.countLinkStandbys(sender, receiverID)
		}
	}
}

// countLinkStandbys is countStandbys for one link.
func (t *Tracer) countLinkStandbys(sender *session, receiverID string) {
	for _, standby := range t.listIdleStandbys(receiverID) {
		t.countNewFlows(sender, standby, sender.listDepartures(t.now, receiverID), maxCounterCount/2)
	}
}

// awaitsStandbyCounters reports whether a standby of the receiver of link is about to count. Only later marks can prove a loss.
func (t *Tracer) awaitsStandbyCounters(link *silentLink) bool {
	endTime := t.computeFirstProofTime(link) + timing.answerTimeout
	if t.now >= endTime || !slices.ContainsFunc(t.listIdleStandbys(link.receiver.switchID), func(standby *session) bool {
		return standby.status.GetCounterError() == "" && (len(standby.counters) == 0 || standby.hasPendingCounter())
	}) {
		return false
	}
	t.wakeAt(endTime)
	return true
}

// listIdleStandbys returns the armed switches that share a failover group with switchID, and have logged nothing.
func (t *Tracer) listIdleStandbys(switchID string) (standbys []*session) {
	for _, group := range t.plan.GetFailoverGroups() {
		if _, isMember := slices.BinarySearch(group.GetSwitchIds(), switchID); !isMember {
			continue
		}
		for _, memberID := range group.GetSwitchIds() {
			if s := t.findSession(memberID); s != nil && !s.isOnPath && s.state == pb.ArmState_armed {
				standbys = append(standbys, s)
			}
		}
	}
	return standbys
}

// readStandbys reads the counters of countStandbys as soon as marking has ended. Those that started too late for the marks
// need the later readings, which come at growing intervals, and the verdict waits until they have run for the transit bound.
func (t *Tracer) readStandbys() {
	for _, s := range t.sessions {
		if !s.isOnPath && len(s.counters) > 0 && s.state == pb.ArmState_armed {
			hasCounted := slices.ContainsFunc(s.epoch.Watermark().GetCounters(), func(reading *pb.CounterReading) bool {
				return time.Duration(reading.GetReadTime()-reading.GetArmedSince()) >= t.getTransitBound()
			})
			s.requestWatermark(t.now, max(t.ending.closeTime, s.fetches.time+max(timing.unsettledPollInterval, (s.fetches.time-t.ending.closeTime)/2)), false)
			if !hasCounted && s.status.GetCounterError() == "" && t.now < t.computeDueTime()-timing.answerTimeout {
				t.review.addPending(&proof.Missing{Result: fact.Result{SwitchID: s.switchID, DueTime: fact.DistantFuture}}, false)
			}
		}
	}
}
