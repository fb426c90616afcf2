package tracer

import (
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/internal/verdict/fact"
	"github.com/curiocloud/hoptrace/internal/verdict/proof"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// countStandbys starts counters at the standbys of each link on which marks have vanished. One that has taken
// over the receiver's address logs nothing if the marks are stripped on the way to it.
func (t *Tracer) countStandbys() {
	// A link that fails in mid-trace gives no other sign before the end of marking, when counters would be too late.
	if t.phase == marking && len(t.plan.GetFailoverGroups()) > 0 && t.hasSession(func(s *session) bool { return s.status.GetDeliveryGapCount() > 0 }) {
		t.noteLossSign(t.now - timing.silentLinkDelay)
	}
	for _, receiverID := range t.review.lossyReceiverIDs {
		for _, sender := range t.sessions {
			if slices.Contains(sender.status.GetNextSwitchIds(), receiverID) {
				t.countLinkStandbys(sender, receiverID)
			}
		}
	}
}

// countLinkStandbys is countStandbys for one link.
func (t *Tracer) countLinkStandbys(sender *session, receiverID string) {
	for _, standby := range t.listStandbys(sender, receiverID) {
		if standby.keepsStandbyRing() {
			continue
		}
		standby.isCountingStandby = true
		t.countNewFlows(sender, standby, sender.listDepartures(t.now, receiverID), maxCounterCount/2)
	}
}

// awaitsStandbyCounters reports whether a standby of the receiver of link is about to count. Only later marks can prove a loss.
func (t *Tracer) awaitsStandbyCounters(link *silentLink) bool {
	endTime := t.computeFirstProofTime(link) + timing.answerTimeout
	if t.now >= endTime || !slices.ContainsFunc(t.listStandbys(link.sender, link.receiver.switchID), func(standby *session) bool {
		if standby.keepsStandbyRing() {
			return !standby.hasAnswered(standby.subscribeTime) || standby.status.GetPendingRingCount() > 0
		}
		return standby.status.GetCounterError() == "" && (len(standby.counters) == 0 || standby.hasPendingCounter())
	}) {
		return false
	}
	t.wakeAt(endTime)
	return true
}

// listStandbys returns the armed switches that share a failover group with switchID, and to which sender sends no mark.
func (t *Tracer) listStandbys(sender *session, switchID string) (standbys []*session) {
	for _, group := range t.plan.GetFailoverGroups() {
		if _, isMember := slices.BinarySearch(group.GetSwitchIds(), switchID); !isMember {
			continue
		}
		for _, memberID := range group.GetSwitchIds() {
			s := t.findSession(memberID)
			if s != nil && s != sender && s.state == pb.ArmState_armed && !slices.Contains(sender.status.GetNextSwitchIds(), memberID) {
				standbys = append(standbys, s)
			}
		}
	}
	return standbys
}

// readStandbys reads the counters of countStandbys as soon as marking has ended. Those that started too late for the marks
// need the later readings, which come at growing intervals, and the verdict waits until they have run for the transit bound,
// and cover the last mark.
func (t *Tracer) readStandbys() {
	for _, s := range t.sessions {
		if s.isCountingStandby && len(s.counters) > 0 && s.state == pb.ArmState_armed {
			hasCounted := s.mayHaveWatermark(t.computeQuietTime()) && slices.ContainsFunc(s.epoch.Watermark().GetCounters(), func(reading *pb.CounterReading) bool {
				return time.Duration(reading.GetReadTime()-reading.GetArmedSince()) >= t.getTransitBound()
			})
			s.requestWatermark(t.now, max(t.ending.closeTime, s.fetches.time+max(timing.unsettledPollInterval, (s.fetches.time-t.ending.closeTime)/2)), false)
			if !hasCounted && s.status.GetCounterError() == "" && t.now < t.computeDueTime()-timing.answerTimeout {
				t.review.addPending(&proof.Missing{Result: fact.Result{SwitchID: s.switchID, DueTime: fact.DistantFuture}}, false)
			}
		}
	}
}
