package controller

import (
	"cmp"
	"time"
)

const (
	// minBatchCount is low enough to leave a saturated controller CPU time for interactive traces, which minSubmissionCount is not.
	minBatchCount = 8
	// A submission is slow if it takes targetBatchLatency, and baselineFactor times the shortest latency of the last one to two
	// baselinePeriod. That much is the store's own, as with a slow disk, and fewer submissions would not shorten it.
	targetBatchLatency = 150 * time.Millisecond
	baselineFactor     = 3
	baselinePeriod     = time.Minute
	// batchLimitFactor applies for each slow submission.
	batchLimitFactor = 0.98
)

// batchLimit is the pending submissions from which the batch traces of heavy tenants are refused. The zero value is maxSubmissionCount.
type batchLimit struct {
	count float64
	// minLatencies are those of the period from periodStart and of the one before, or 0.
	minLatencies [2]time.Duration
	periodStart  time.Time
}

func (l *batchLimit) getCount() int { return int(cmp.Or(l.count, maxSubmissionCount)) }

// noteLatency takes a submission that has ended while pendingCount were pending.
func (l *batchLimit) noteLatency(now time.Time, latency time.Duration, pendingCount int) {
	if now.Sub(l.periodStart) >= baselinePeriod {
		l.periodStart, l.minLatencies = now, [2]time.Duration{0, l.minLatencies[0]}
	}
	l.minLatencies[0] = min(cmp.Or(l.minLatencies[0], latency), latency)
	baseline, count := min(l.minLatencies[0], cmp.Or(l.minLatencies[1], latency)), cmp.Or(l.count, maxSubmissionCount)
	if latency > max(targetBatchLatency, baselineFactor*baseline) {
		// One slow submission among few says little about the limit.
		l.count = max(min(count, float64(max(2*pendingCount, minSubmissionCount)))*batchLimitFactor, minBatchCount)
	} else {
		l.count = min(count+limitIncrement, maxSubmissionCount)
	}
}
