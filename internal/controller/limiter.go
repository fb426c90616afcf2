package controller

import (
	"fmt"
	"sync"
	"time"
)

// See journal/overload.md and journal/classes.md.
const (
	minSubmissionCount = 128
	maxSubmissionCount = 1024
	// targetSubmissionLatency is well below a client's failover delay, so that overload causes no further attempts.
	targetSubmissionLatency = 250 * time.Millisecond
	// The change of the limit for each submission that was slower, or not slower, than targetSubmissionLatency.
	limitDecrement = 1
	limitIncrement = 0.125
	// Submissions of heavy tenants are refused at the limit, and those of others at lightTenantFactor times the limit.
	lightTenantFactor = 2
	// Beyond that, up to maxBurstCount may wait for burstDuration, which outlasts an election. The next burst is allowed after
	// burstInterval in which the limit sufficed, so a lasting overload has only one.
	maxBurstCount = 8192
	burstDuration = 4 * time.Second
	burstInterval = 10 * time.Second
	// An interactive caller with fewer than lightCallerCount pending submissions is refused only when maxBurstCount plus
	// extraSubmissionCount interactive ones are pending, so that a flood from one caller does not refuse the others.
	lightCallerCount     = 32
	extraSubmissionCount = 1024
)

// submitter is a caller together with the class of its trace. One token may submit both classes.
type submitter struct {
	name    string
	isBatch bool
}

// pendingCounts counts submissions. The zero value is empty.
type pendingCounts struct {
	totalCount, interactiveCount int
	countsBySubmitter            map[submitter]int
}

func (c *pendingCounts) add(from submitter, change int) {
	if c.countsBySubmitter == nil {
		c.countsBySubmitter = map[submitter]int{}
	}
	if c.totalCount += change; !from.isBatch {
		c.interactiveCount += change
	}
	if c.countsBySubmitter[from] += change; c.countsBySubmitter[from] == 0 {
		delete(c.countsBySubmitter, from)
	}
}

// countRivals returns the submissions that count against from, and whether from is exempt from the limit.
func (c *pendingCounts) countRivals(from submitter) (rivalCount int, isExempt bool) {
	if from.isBatch {
		return c.totalCount, false
	}
	return c.interactiveCount, c.countsBySubmitter[from] < lightCallerCount
}

// submissionLimiter bounds the submissions that wait for the store. The limit falls while the store is slow, so that
// it gets fewer new traces and can finish the acknowledged ones. Batch submissions do not count against interactive ones.
type submissionLimiter struct {
	mutex sync.Mutex // Guards the fields below.
	// acquired has the submissions from acquire on, and writing those of them whose tenant is known.
	acquired, writing pendingCounts
	limit             float64
	batchLimit        batchLimit
	// burstEnd is the end of the latest burst, and excessTime when the limit of light tenants was last exceeded.
	burstEnd, excessTime time.Time
}

// acquire never waits. Unless it returns an error, the caller must call release.
func (l *submissionLimiter) acquire(now time.Time, from submitter) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	rivalCount, isExempt := l.acquired.countRivals(from)
	limit := lightTenantFactor * int(l.limit)
	if isExempt {
		limit = maxBurstCount + extraSubmissionCount
	} else if rivalCount >= limit {
		if now.Sub(l.excessTime) >= burstInterval {
			l.burstEnd = now.Add(burstDuration)
		}
		if l.excessTime = now; now.Before(l.burstEnd) {
			limit = maxBurstCount
		}
	}
	if rivalCount >= limit {
		return newPendingError(rivalCount)
	}
	l.acquired.add(from, 1)
	return nil
}

// beginWrite applies the lower limit of a heavy tenant to an acquired submission. Unless it returns an error, the caller must call endWrite.
func (l *submissionLimiter) beginWrite(from submitter, isHeavyTenant bool) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	limit := int(l.limit)
	if from.isBatch {
		limit = min(limit, l.batchLimit.getCount())
	}
	if rivalCount, isExempt := l.writing.countRivals(from); isHeavyTenant && !isExempt && rivalCount >= limit {
		return newPendingError(rivalCount)
	}
	l.writing.add(from, 1)
	return nil
}

func newPendingError(pendingCount int) error {
	return fmt.Errorf("%d earlier submissions are waiting for the store", pendingCount)
}

func (l *submissionLimiter) release(from submitter) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.acquired.add(from, -1)
}

// endWrite adjusts the limit by the latency of the submission.
func (l *submissionLimiter) endWrite(now time.Time, from submitter, latency time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.batchLimit.noteLatency(now, latency, l.writing.totalCount)
	l.writing.add(from, -1)
	if latency > targetSubmissionLatency {
		l.limit = max(l.limit-limitDecrement, minSubmissionCount)
	} else {
		l.limit = min(l.limit+limitIncrement, maxSubmissionCount)
	}
}
