package simulation

import (
	"cmp"
	"fmt"
	"io"
	"sync"
	"time"
)

const (
	progressInterval = 30 * time.Second
	// maxShrinkCount bounds the schedules that are shrunk for one failure signature. Shrinking costs hundreds of runs.
	maxShrinkCount = 20
)

// progressReporter prints and writes each failure as it is found, and prints the totals every progressInterval.
type progressReporter struct {
	plannedCount int
	startTime    time.Time
	writeProblem func(name string, problem *Problem) error

	mutex                                  sync.Mutex // Guards the fields below.
	writer                                 io.Writer
	printTime                              time.Time
	scheduleCount, traceCount, failedCount int
	// failureCounts is indexed by Failure.Signature.
	failureCounts map[string]int
	// err is the first error of writeProblem.
	err error
}

func newProgressReporter(writer io.Writer, plannedCount int, writeProblem func(name string, problem *Problem) error) *progressReporter {
	now := time.Now()
	return &progressReporter{writer: writer, plannedCount: plannedCount, writeProblem: writeProblem, startTime: now, printTime: now, failureCounts: map[string]int{}}
}

// handleOutcome is safe for concurrent use.
func (r *progressReporter) handleOutcome(seed uint64, outcome *Outcome) {
	for _, problem := range r.printOutcome(seed, outcome) {
		err := r.writeProblem(problem.Kind, problem)
		r.mutex.Lock()
		r.err = cmp.Or(r.err, err)
		r.mutex.Unlock()
	}
}

// printOutcome returns the problems to write, at most one of each kind.
func (r *progressReporter) printOutcome(seed uint64, outcome *Outcome) map[string]*Problem {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.scheduleCount++
	r.failedCount += min(1, len(outcome.Failures))
	if outcome.Result != nil {
		r.traceCount += len(outcome.Result.Traces)
	}
	problems := map[string]*Problem{}
	for _, failure := range outcome.Failures {
		fmt.Fprintf(r.writer, "seed %d failed: %s: %s\n", seed, failure.Kind, failure.Cause)
		if signature := failure.Signature(); problems[failure.Kind] == nil && r.failureCounts[signature] < maxShrinkCount {
			r.failureCounts[signature]++
			problems[failure.Kind] = &Problem{Failure: failure, Seed: seed}
		}
	}
	if now := time.Now(); now.Sub(r.printTime) >= progressInterval {
		r.printTime = now
		fmt.Fprintf(r.writer, "progress after %s: %d of %d schedules, %d traces, %d failed, at seed %d\n",
			now.Sub(r.startTime).Round(time.Second), r.scheduleCount, r.plannedCount, r.traceCount, r.failedCount, seed)
	}
	return problems
}
