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
// sent has no answer, whatever its time.
func (t *Tracer) awaitFingerprints() {
	for _, s := range t.sessions {
		if answerTime, hasOpenQuery := s.epoch.FindAnswerTime(); hasOpenQuery && s.state == pb.ArmState_armed {
			t.review.addPending(&proof.Missing{Result: fact.Result{SwitchID: s.switchID, DueTime: int64(max(answerTime, t.now))}}, true)
		}
	}
}

// readWatchedLink reads the sender once the counters have started, and then at long intervals. It reads the receiver just
// before that, and just over the transit bound after.
func (t *Tracer) readWatchedLink(sender, receiver *session) {
	startTime, leadTime := sender.departureTime+timing.retryDelay, timing.retryDelay/readOffsetDivisor
	t.readOnce(receiver, startTime-leadTime)
	t.readOnce(sender, startTime)
	period := t.getTransitBound() + proof.LateArrivalMargin
	t.readPeriodically(receiver, period, period-leadTime)
	t.readPeriodically(sender, period, 0)
	t.readPeriodically(receiver, period, t.getTransitBound()+timing.clockMargin)
}

func (t *Tracer) readOnce(s *session, dueTime time.Duration) {
	if s.state == pb.ArmState_armed && !s.mayHaveWatermark(dueTime) {
		s.requestWatermark(t.now, dueTime, false)
	}
}

// readPeriodically asks s for a watermark offset after each multiple of period.
func (t *Tracer) readPeriodically(s *session, period, offset time.Duration) {
	if s.state == pb.ArmState_armed {
		s.requestWatermark(t.now, (max(0, s.fetches.time)+period-offset)/period*period+offset, false)
	}
}
