package simulation

import (
	"errors"
	"os"
	"strings"
	"testing"
)

func TestProgressReporterPrintsAndWritesEachFailure(t *testing.T) {
	var output strings.Builder
	writeCount := 0
	reporter := newProgressReporter(&output, 100, func(string, *Problem) error {
		writeCount++
		return os.ErrPermission
	})
	failure := Failure{Kind: "livelock", Cause: "too many callbacks"}
	reporter.handleOutcome(6, &Outcome{})
	reporter.printTime = reporter.printTime.Add(-progressInterval)
	reporter.handleOutcome(7, &Outcome{Failures: []Failure{failure, failure}})
	for _, expected := range []string{"seed 7 failed: livelock: too many callbacks", "2 of 100 schedules, 0 traces, 1 failed"} {
		if !strings.Contains(output.String(), expected) {
			t.Errorf("output = %q, expected it to contain %q", &output, expected)
		}
	}
	if writeCount != 1 || !errors.Is(reporter.err, os.ErrPermission) {
		t.Errorf("writeCount = %d and err = %v, expected 1 and the error of the write", writeCount, reporter.err)
	}
	for seed := range uint64(2 * maxShrinkCount) {
		reporter.handleOutcome(seed, &Outcome{Failures: []Failure{failure}})
	}
	if writeCount != maxShrinkCount {
		t.Errorf("writeCount = %d, expected %d", writeCount, maxShrinkCount)
	}
}
