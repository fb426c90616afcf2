package tracer

import (
	"time"

	"github.com/curiocloud/hoptrace/internal/verdict/fact"
	"github.com/curiocloud/hoptrace/internal/verdict/proof"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// The two ends of a link are read one in readOffsetDivisor of the interval between readings apart.
const readOffsetDivisor = 10

// awaitFingerprints keeps the verdict waiting for the answers to the open queries. A watermark from before a query was
// sent has no answer, whatever its time. A query that can be answered now shares its request with the fetch: a fetch that is
// due later would be postponed again by each analysis of an overloaded collector.
func (k *linkWatcher) awaitFingerprints() {
	for _, s := range k.sessions {
		if answerTime, hasOpenQuery := s.epoch.FindAnswerTime(); hasOpenQuery && s.state == pb.ArmState_armed {
			k.analysis.addPending(&proof.Missing{Result: fact.Result{SwitchID: s.switchID, DueTime: int64(max(answerTime, k.now-timing.driftMargin))}}, true)
		}
	}
}

// readWatchedLink reads the sender once the counters have started, and then at long intervals. It reads the receiver just
// before that, and just over the transit bound after.
func (k *linkWatcher) readWatchedLink(sender, receiver *session) {
	startTime, leadTime := sender.departureTime+timing.retryDelay, timing.retryDelay/readOffsetDivisor
	k.readOnce(receiver, startTime-leadTime)
	k.readOnce(sender, startTime)
	period := k.getTransitBound() + proof.LateArrivalMargin
	k.readPeriodically(receiver, period, period-leadTime)
	k.readPeriodically(sender, period, 0)
	k.readPeriodically(receiver, period, k.getTransitBound()+timing.clockMargin)
}

func (k *linkWatcher) readOnce(s *session, dueTime time.Duration) {
	if s.state == pb.ArmState_armed && !s.mayHaveWatermark(dueTime) {
		s.requestWatermark(k.now, dueTime, false)
	}
}

// readPeriodically asks s for a watermark offset after each multiple of period.
func (k *linkWatcher) readPeriodically(s *session, period, offset time.Duration) {
	if s.state == pb.ArmState_armed {
		s.requestWatermark(k.now, (max(0, s.fetches.time)+period-offset)/period*period+offset, false)
	}
}
