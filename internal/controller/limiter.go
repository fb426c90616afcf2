package controller

import (
	"fmt"
	"sync"
	"time"
)

// See journal/overload.md.
const (
	minSubmissionCount = 128
	maxSubmissionCount = 1024
	// targetSubmissionLatency is well below a client's failover delay, so that overload causes no further attempts.
	targetSubmissionLatency = 250 * time.Millisecond
	// The change of the limit for each submission that was slower, or not slower, than targetSubmissionLatency.
	limitDecrement = 1
	limitIncrement = 0.125
	// A caller with fewer than lightCallerCount pending submissions is refused only at maxSubmissionCount plus
	// extraSubmissionCount, so that a flood from one caller does not refuse the others.
	lightCallerCount     = 4
	extraSubmissionCount = 32
)

// submissionLimiter bounds the submissions that wait for the store. The limit falls while the store is slow, so that
// it gets fewer new traces and can finish the acknowledged ones.
type submissionLimiter struct {
	mutex          sync.Mutex // Guards the fields below.
	pendingCount   int
	countsByCaller map[string]int
	limit          float64
}

// acquire never waits. Unless it returns an error, the caller must call release.
func (l *submissionLimiter) acquire(caller string) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	limit := int(l.limit)
	if l.countsByCaller[caller] < lightCallerCount {
		limit = maxSubmissionCount + extraSubmissionCount
	}
	if l.pendingCount >= limit {
		return fmt.Errorf("%d earlier submissions are waiting for the store", l.pendingCount)
	}
	if l.countsByCaller == nil {
		l.countsByCaller = map[string]int{}
	}
	l.pendingCount++
	l.countsByCaller[caller]++
	return nil
}

func (l *submissionLimiter) release(caller string, latency time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.pendingCount--
	decrementCount(l.countsByCaller, caller)
	if latency > targetSubmissionLatency {
		l.limit = max(l.limit-limitDecrement, minSubmissionCount)
	} else {
		l.limit = min(l.limit+limitIncrement, maxSubmissionCount)
	}
}
