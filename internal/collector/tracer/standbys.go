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
func (k *linkWatcher) countStandbys() {
	// A link that fails in mid-trace gives no other sign before the end of marking, when counters would be too late.
	if k.phase == marking && len(k.plan.GetFailoverGroups()) > 0 && k.hasSession(func(s *session) bool { return s.status.GetDeliveryGapCount() > 0 }) {
		k.noteLossSign(k.now - timing.silentLinkDelay)
	}
	for _, receiverID := range k.analysis.lossyReceiverIDs {
		for _, sender := range k.sessions {
			if slices.Contains(sender.status.GetNextSwitchIds(), receiverID) {
				k.countLinkStandbys(sender, receiverID)
			}
		}
	}
}

// countLinkStandbys is countStandbys for one link.
func (k *linkWatcher) countLinkStandbys(sender *session, receiverID string) {
	for _, standby := range k.listStandbys(sender, receiverID) {
		if standby.keepsStandbyRing() {
			continue
		}
		standby.isCountingStandby = true
		k.countNewFlows(sender, standby, sender.listDepartures(k.now, receiverID), maxCounterCount/2)
	}
}

// awaitsStandbyCounters reports whether a standby of the receiver of link is about to count. Only later marks can prove a loss.
func (t *hopTable) awaitsStandbyCounters(link *silentLink) bool {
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
func (t *hopTable) listStandbys(sender *session, switchID string) (standbys []*session) {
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
func (k *linkWatcher) readStandbys() {
	for _, s := range k.sessions {
		if s.isCountingStandby && len(s.counters) > 0 && s.state == pb.ArmState_armed {
			hasCounted := s.mayHaveWatermark(k.computeQuietTime()) && slices.ContainsFunc(s.epoch.Watermark().GetCounters(), func(reading *pb.CounterReading) bool {
				return time.Duration(reading.GetReadTime()-reading.GetArmedSince()) >= k.getTransitBound()
			})
			s.requestWatermark(k.now, max(k.termination.closeTime, s.fetches.time+max(timing.unsettledPollInterval, (s.fetches.time-k.termination.closeTime)/2)), false)
			if !hasCounted && s.status.GetCounterError() == "" && k.now < k.computeDueTime()-timing.answerTimeout {
				k.analysis.addPending(&proof.Missing{Result: fact.Result{SwitchID: s.switchID, DueTime: fact.DistantFuture}}, false)
			}
		}
	}
}
