package tracer

import (
	"time"

	"github.com/curiocloud/hoptrace/internal/verdict/proof"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// A trace that waits for loss marks quickly once the counters show minRiseCount more missing packets.
const minRiseCount = 3

// It raises its rate by bypassRateFactor while packets take links that have had no mark, and so have no counters.
const bypassRateFactor = 4

// lossWatch decides when to collect evidence while marking goes on. A trace that shows no sign of loss collects none.
type lossWatch struct {
	hasDelivery, hasReplyDelivery bool
	// undeliveredSince is since when a direction has had marked packets and no delivery.
	undeliveredSince time.Duration
	// signTime is when a hop first suspected a loss, or when marking has resumed since.
	signTime time.Duration
	// branchTime is when a packet last left for a switch that was new to the path, or unset once that has been acted on.
	branchTime time.Duration
	// roundTime is when all hops were last asked for a watermark.
	roundTime time.Duration
	// A trace that waits for loss last read its counters at pollTime, and saw missingCount rise at riseTime.
	pollTime, riseTime time.Duration
	missingCount       uint64
	// hasCountedLoss is set for each direction whose counts have missed packets.
	hasCountedLoss [pb.Direction_reply + 1]bool
	// bypassCounts is the latest proof.Prover.BypassCounts. The search for those links ends at bypassSearchEnds.
	bypassCounts     [pb.Direction_reply + 1]uint64
	bypassSearchEnds [pb.Direction_reply + 1]time.Duration
}

func (t *traceProgress) hasDelivery(direction pb.Direction) bool {
	if direction == pb.Direction_reply {
		return t.loss.hasReplyDelivery
	}
	return t.loss.hasDelivery
}

func (t *traceProgress) noteLossSign(signTime time.Duration) {
	if t.loss.signTime == unset {
		t.loss.signTime = signTime
	}
}

// isWaitingForLoss reports whether the trace spends only the marks that keep its counters aligned.
func (t *traceProgress) isWaitingForLoss() bool {
	return t.plan.GetWaitsForLoss() && (t.now >= t.loss.riseTime+timing.lossRiseTimeout || t.countSpareMarks() <= 0)
}

// countSpareMarks returns how many marks at the full rate leave half of the cap for a whole window. Counts show a short
// loss only when it is over, and the next may still meet a mark.
func (t *originTable) countSpareMarks() float64 {
	var markedCount uint32
	var windowUsed time.Duration
	for _, o := range t.origins {
		markedCount, windowUsed = markedCount+o.sampler.GetMarkedCount(), max(windowUsed, o.getWindowUsed())
	}
	return float64(t.plan.GetPacketCap())*(1+windowUsed.Seconds()/t.getWindow().Seconds())/2 - float64(markedCount)
}

// computeRateFactor returns by how much o raises its rate to find uncounted links, or after a loss that was over before the
// full rate began. A direction that loses packets then gets the part of that half of the cap which the counters do not need.
func (t *rateModel) computeRateFactor(o *origin) float64 {
	lossy := t.loss.hasCountedLoss
	switch {
	case t.now < t.loss.bypassSearchEnds[o.GetDirection()] && t.isWaitingForLoss() && t.countSpareMarks() > 0:
		return bypassRateFactor
	case t.loss.riseTime == unset || !lossy[o.GetDirection()] || !t.isWaitingForLoss():
		return 1
	case t.plan.GetTraceReplies() && lossy[pb.Direction_forward] != lossy[pb.Direction_reply]:
		return 2
	}
	return 1.5
}

// noteMissingPackets follows the packets that the evidence does not show delivered, counted or marked.
func (t *traceProgress) noteMissingPackets(missingCount uint64) {
	if t.plan.GetWaitsForLoss() && missingCount >= t.loss.missingCount+minRiseCount {
		if t.loss.riseTime != unset && t.isWaitingForLoss() && t.countSpareMarks() < min(t.plan.GetMarksPerSecond(), float64(t.plan.GetPacketCap())/4) {
			// The full rate could not be ended before it had used more than the spare marks.
			t.loss.signTime, t.loss.missingCount = t.now, missingCount
			return
		}
		if t.isWaitingForLoss() {
			t.loss.signTime = t.now
		}
		t.loss.riseTime, t.loss.missingCount = t.now, missingCount
	}
}

// noteBypassedPackets searches until after the next reading of the links, in each direction whose count has risen.
func (t *traceProgress) noteBypassedPackets(counts [pb.Direction_reply + 1]uint64) {
	for direction, count := range counts {
		if count >= t.loss.bypassCounts[direction]+minRiseCount {
			t.loss.bypassCounts[direction], t.loss.bypassSearchEnds[direction] = count, t.now+t.getTransitBound()+proof.LateArrivalMargin
		}
	}
}

// watchForLoss starts the rounds in which all hops are asked.
func (t *Tracer) watchForLoss() {
	w := &t.loss
	if t.phase != marking {
		return
	}
	t.checkDeliveries()
	t.fetchAfterReroute()
	// No hop can see a link that loses every packet, or a hop that does not answer.
	if !t.hasOrigin(func(o *origin) bool { return o.sampler.GetMarkedCount() > 0 && !t.hasDelivery(o.GetDirection()) }) {
		w.undeliveredSince = unset
	} else if w.undeliveredSince == unset {
		w.undeliveredSince = t.now
	}
	if t.wakeAt(w.undeliveredSince + t.getTransitBound()); w.undeliveredSince != unset && t.now >= w.undeliveredSince+t.getTransitBound() {
		t.noteLossSign(w.undeliveredSince)
	}
	if t.hasSession(func(s *session) bool { return s.isOnPath && s.isDown }) {
		t.noteLossSign(t.now)
	}
	if w.signTime != unset && t.hasOrigin(func(o *origin) bool { return o.isOpen() && o.limit.desired == 0 }) {
		w.signTime = t.now
	}
	if w.signTime != unset {
		if t.now >= t.computeNextRoundTime() {
			w.roundTime = t.now
		}
		t.wakeAt(t.computeNextRoundTime())
	}
	if t.analyzer.isStopUnconfirmed() && t.now >= w.roundTime+timing.minRoundInterval {
		w.roundTime = t.now
	}
	// No hop gives a sign if every packet vanishes at one that is not armed.
	if t.hasSession(func(s *session) bool {
		return t.grants.isRearming(s) && w.signTime == unset && t.now >= max(s.stateTime, w.roundTime)+timing.minRoundInterval
	}) {
		w.roundTime = t.now
	}
	for _, o := range t.origins {
		if t.plan.GetWaitsForLoss() && o.isOpen() && !t.isWaitingForLoss() {
			// Only a status shows that the spare marks are used.
			o.session.pollStatus(2 * timing.statusPollInterval)
		}
	}
	if t.plan.GetWaitsForLoss() && t.now >= w.pollTime+timing.lossPollInterval {
		w.pollTime = t.now
	}
}

// computeNextRoundTime returns when all hops are asked next. The first round secures a proof against a reboot, the
// second comes when the trace could end early, and later ones at growing intervals.
func (t *rateModel) computeNextRoundTime() time.Duration {
	w := &t.loss
	firstTime := w.signTime + t.getTransitBound() + timing.clockMargin
	if w.roundTime < firstTime {
		return firstTime
	}
	if t.analysis.time >= w.roundTime && !t.analysis.hasMissingPacket {
		// The sign was false, as when packets overtake one another. A hop gives it only once.
		return w.roundTime + max(timing.sparseLossTime, w.roundTime-w.signTime)
	}
	endTime := w.signTime + timing.lastingLossTime + timing.lossGapTime
	if t.hasOrigin(t.isSparse) {
		endTime = firstTime + timing.sparseLossTime
	} else if t.analysis.earlyEnd.cause != pb.EndCause_end_cause_unspecified {
		return w.roundTime + timing.sparseLossTime
	}
	return max(endTime, w.roundTime+max(timing.minRoundInterval, (w.roundTime-w.signTime)/5))
}

// requestRound asks for the watermarks of the latest round, and for the readings of a trace that waits for loss.
func (t *traceProgress) requestRound() {
	for _, s := range t.sessions {
		minTime := t.loss.roundTime
		if s.status.GetHasDelivered() || t.hasOrigin(func(o *origin) bool { return o.session == s && o.hasMatched }) {
			minTime = max(minTime, t.loss.pollTime)
		}
		if (s.needsWatermarks() || s.isCountingStandby) && s.status.GetState() == pb.ArmState_armed && minTime != unset && !s.mayHaveWatermark(minTime) {
			s.requestWatermark(t.now, minTime, false)
		}
	}
}
