package simulation

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// MissKind is the Kind of a Problem that breaks no promise: an answerable trace that was not answered.
const MissKind = "miss"

// Summary is the sum over many schedules.
type Summary struct {
	ScheduleCount, FailedScheduleCount int
	TraceCount, AnswerableCount        int
	MissCount                          int
	// The unaffected counts cover the answerable traces that no tracer fault hit.
	UnaffectedCount, UnaffectedMissCount int
	TimerTracerWrongCount                int
	OutcomeCounts                        map[string]int
	// Problems are the failures and misses by their Signature.
	Problems map[string]*Problem
}

// Problem is a group of similar failures or misses.
type Problem struct {
	// Failure is the example from Seed, the lowest seed of the group.
	Failure
	Seed  uint64
	Count int
}

var variablePattern = regexp.MustCompile(`trace-\d+: |"[^"]*"|\([^)]*\)|\{[^}]*\}|\bs?[\d.]+(m?s|m[\d.]+s)?\b|(?s:\n.*)`)

// Signature returns f without its names and numbers.
func (f Failure) Signature() string {
	return f.Kind + ": " + variablePattern.ReplaceAllString(f.Cause, "_")
}

// ListProblems returns the failures of o, and then its misses.
func (o *Outcome) ListProblems() []Failure {
	problems := slices.Clip(o.Failures)
	if o.Result == nil {
		return problems
	}
	for index := range o.Result.Traces {
		if trace := &o.Result.Traces[index]; trace.Miss != "" {
			cause := o.History.Traces[index].Name + ": " + trace.Miss
			if !trace.Affected {
				cause += ", with no tracer fault"
			}
			problems = append(problems, Failure{Kind: MissKind, Cause: cause})
		}
	}
	return problems
}

// ShrinkProblem returns the smallest form of the schedule of p that has a problem with the same signature.
func (s Series) ShrinkProblem(p *Problem) *Script {
	signature, shrunk := p.Signature(), p.Failure
	schedule := Shrink(s.Generate(p.Seed), func(candidate *Schedule) bool {
		outcome := Run(candidate)
		problems := outcome.ListProblems()
		index := slices.IndexFunc(problems, func(found Failure) bool { return found.Signature() == signature })
		if index >= 0 {
			shrunk = problems[index]
		}
		return index >= 0
	})
	return &Script{Comment: shrunk.Kind + ": " + shrunk.Cause, Schedule: schedule}
}

// RunSeeds runs the schedules of scheduleCount seeds from firstSeed on, on workerCount goroutines, until ctx ends.
// Each worker calls handleOutcome after each of its schedules.
func (s Series) RunSeeds(ctx context.Context, firstSeed uint64, scheduleCount, workerCount int, handleOutcome func(seed uint64, outcome *Outcome)) *Summary {
	summary := &Summary{OutcomeCounts: map[string]int{}, Problems: map[string]*Problem{}}
	var mutex sync.Mutex // Guards summary.
	var startedCount atomic.Int64
	var workers sync.WaitGroup
	for range workerCount {
		workers.Go(func() {
			for number := startedCount.Add(1); number <= int64(scheduleCount) && ctx.Err() == nil; number = startedCount.Add(1) {
				seed := firstSeed + uint64(number-1)
				outcome := Run(s.Generate(seed))
				mutex.Lock()
				summary.add(seed, &outcome)
				mutex.Unlock()
				handleOutcome(seed, &outcome)
			}
		})
	}
	workers.Wait()
	return summary
}

func (s *Summary) add(seed uint64, outcome *Outcome) {
	s.ScheduleCount++
	s.FailedScheduleCount += min(1, len(outcome.Failures))
	for _, failure := range outcome.ListProblems() {
		signature := failure.Signature()
		problem := cmp.Or(s.Problems[signature], &Problem{Failure: failure, Seed: seed})
		if problem.Count++; seed < problem.Seed {
			problem.Failure, problem.Seed = failure, seed
		}
		s.Problems[signature] = problem
	}
	if outcome.Result == nil {
		return
	}
	for index := range outcome.Result.Traces {
		trace := &outcome.Result.Traces[index]
		s.TraceCount++
		s.OutcomeCounts[trace.Outcome.String()]++
		s.AnswerableCount += countIf(trace.Answerable)
		s.MissCount += countIf(trace.Miss != "")
		s.UnaffectedCount += countIf(trace.Answerable && !trace.Affected)
		s.UnaffectedMissCount += countIf(trace.Miss != "" && !trace.Affected)
		s.TimerTracerWrongCount += countIf(trace.TimerTracerWrong)
	}
}

func countIf(condition bool) int {
	if condition {
		return 1
	}
	return 0
}

// ListProblems returns the failures and then the misses, the most frequent first.
func (s *Summary) ListProblems() []*Problem {
	return slices.SortedFunc(maps.Values(s.Problems), func(left, right *Problem) int {
		return cmp.Or(cmp.Compare(countIf(left.Kind == MissKind), countIf(right.Kind == MissKind)),
			cmp.Compare(right.Count, left.Count), cmp.Compare(left.Seed, right.Seed), cmp.Compare(left.Cause, right.Cause))
	})
}

// ComputeConclusiveShare returns the share of the answerable traces that were answered.
func (s *Summary) ComputeConclusiveShare() float64 {
	return 1 - float64(s.MissCount)/float64(max(1, s.AnswerableCount))
}

// WriteText writes s, which took elapsed, for a terminal.
func (s *Summary) WriteText(writer io.Writer, elapsed time.Duration) error {
	var text strings.Builder
	fmt.Fprintf(&text, "%d schedules with %d traces in %s; %d schedules failed\n", s.ScheduleCount, s.TraceCount, elapsed.Round(time.Second), s.FailedScheduleCount)
	for _, outcome := range slices.Sorted(maps.Keys(s.OutcomeCounts)) {
		fmt.Fprintf(&text, "  %s: %d\n", outcome, s.OutcomeCounts[outcome])
	}
	fmt.Fprintf(&text, "conclusive: %.3f%% of %d answerable traces; %d misses among the %d that no tracer fault hit\n",
		100*s.ComputeConclusiveShare(), s.AnswerableCount, s.UnaffectedMissCount, s.UnaffectedCount)
	fmt.Fprintf(&text, "a timer tracer would give %d wrong verdicts\n", s.TimerTracerWrongCount)
	for _, problem := range s.ListProblems() {
		fmt.Fprintf(&text, "%8d x %s, first with seed %d: %s\n", problem.Count, problem.Kind, problem.Seed, problem.Cause)
	}
	_, err := io.WriteString(writer, text.String())
	return err
}
