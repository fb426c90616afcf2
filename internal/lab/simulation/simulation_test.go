package simulation

import (
	"bytes"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/curiocloud/hoptrace/internal/lab/faults"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestRandomSchedulesKeepEveryPromise(t *testing.T) {
	for _, testCase := range []struct {
		series             Series
		scheduleCount      int
		minConclusiveShare float64
	}{
		{Series{}, 2000, 0.88}, {Series{FullSize: true}, 100, 0.95}, {Series{AttachmentFaults: true}, 1000, 0.8}, {Series{Situation: anySituation}, 500, 0.75},
		{Series{CompactLinks: true}, 500, 0.65}, {Series{AnyProtocol: true}, 300, 0.7},
	} {
		summary := testCase.series.RunSeeds(t.Context(), 1, testCase.scheduleCount, runtime.GOMAXPROCS(0), func(uint64, *Outcome) {})
		for _, problem := range summary.ListProblems() {
			if problem.Kind != MissKind {
				t.Fatalf("%+v, seed %d failed; shrunk for testdata:\n%s", testCase.series, problem.Seed, testCase.series.ShrinkProblem(problem))
			}
		}
		// A tracer that always said inconclusive would keep every promise.
		if share := summary.ComputeConclusiveShare(); share < testCase.minConclusiveShare {
			t.Errorf("%+v: conclusive share = %.3f, expected at least %g", testCase.series, share, testCase.minConclusiveShare)
		}
		if len(summary.OutcomeCounts) != len(pb.Outcome_name)-1 || summary.TimerTracerWrongCount == 0 {
			t.Errorf("%+v: outcomes = %v and the timer tracer has %d wrong verdicts, expected every outcome and some",
				testCase.series, summary.OutcomeCounts, summary.TimerTracerWrongCount)
		}
	}
}

func TestEverySituationChangesAValidSchedule(t *testing.T) {
	for _, name := range situationNames {
		changedCount := 0
		for seed := range uint64(20) {
			script := (&Script{Schedule: Series{Situation: name}.Generate(seed)}).String()
			if _, err := ReadScript(strings.NewReader(script)); err != nil {
				t.Errorf("%s, seed %d: %v", name, seed, err)
			}
			changedCount += countIf(script != (&Script{Schedule: Series{}.Generate(seed)}).String())
		}
		if changedCount == 0 {
			t.Errorf("%s changes no schedule of 20", name)
		}
	}
	if _, err := runCommand(t, "--situation", "unknown"); err == nil {
		t.Error("--situation unknown is accepted")
	}
}

// TestRegressions runs the scripts that once broke a promise.
func TestRegressions(t *testing.T) {
	paths, err := filepath.Glob("testdata/*.txt")
	if err != nil || len(paths) == 0 {
		t.Fatalf("testdata has %d schedules, error %v", len(paths), err)
	}
	for _, path := range paths {
		t.Run(strings.TrimSuffix(filepath.Base(path), ".txt"), func(t *testing.T) {
			if output, err := runCommand(t, "--schedule", path); err != nil {
				t.Fatalf("%v\n%s", err, output)
			}
		})
	}
}

func TestRunIsDeterministic(t *testing.T) {
	for seed := range uint64(50) {
		var histories [2]bytes.Buffer
		schedule := Series{}.Generate(seed)
		for index, input := range []*Schedule{schedule, schedule.clone()} {
			if err := Run(input).History.Write(&histories[index]); err != nil {
				t.Fatal(err)
			}
		}
		if !bytes.Equal(histories[0].Bytes(), histories[1].Bytes()) {
			t.Fatalf("seed %d gives two different histories", seed)
		}
	}
}

func TestGenerateUsesEveryTracerFault(t *testing.T) {
	missingKinds := slices.Clone(drawnKinds)
	for seed := range uint64(300) {
		for _, fault := range (Series{}).Generate(seed).TracerFaults {
			missingKinds = slices.DeleteFunc(missingKinds, func(kind faults.Kind) bool { return kind == fault.Kind })
		}
	}
	if len(missingKinds) > 0 {
		t.Errorf("no schedule has a fault of the kinds %v", missingKinds)
	}
}

func TestShrinkKeepsOnlyTheCause(t *testing.T) {
	isDropped := func(schedule *Schedule) bool {
		outcome := Run(schedule)
		for index := 0; outcome.Result != nil && index < len(outcome.Result.Traces); index++ {
			if outcome.Result.Traces[index].Outcome == pb.Outcome_dropped {
				return true
			}
		}
		return false
	}
	seed := uint64(1)
	for !isDropped(Series{}.Generate(seed)) {
		seed++
	}
	shrunk := Shrink(Series{}.Generate(seed), isDropped)
	if !isDropped(shrunk) || len(shrunk.Traces) != 1 || len(shrunk.Flows) != 1 || len(shrunk.NetworkFaults) > 1 || len(shrunk.TracerFaults) > 0 {
		t.Errorf("seed %d shrinks to %+v, expected one dropped trace with at most one fault", seed, shrunk)
	}
}

func runCommand(t *testing.T, arguments ...string) (string, error) {
	t.Helper()
	var output strings.Builder
	command := NewCommand()
	command.SetArgs(arguments)
	command.SetOut(&output)
	command.SetErr(&output)
	err := command.ExecuteContext(t.Context())
	return output.String(), err
}

func TestCommand(t *testing.T) {
	if output, err := runCommand(t, "--schedule-count", "3", "--output-directory", t.TempDir()); err != nil || !strings.Contains(output, "3 schedules with") {
		t.Errorf("output = %q and error = %v, expected a summary of 3 schedules", output, err)
	}
	if _, err := runCommand(t, "--worker-count", "0"); err == nil || !strings.Contains(err.Error(), "--worker-count is 0") {
		t.Errorf("error = %v, expected one that names --worker-count", err)
	}
	path := filepath.Join(t.TempDir(), "schedule.json")
	if err := os.WriteFile(path, []byte(`{"format_version": 9}`), 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := runCommand(t, "--schedule", path); err == nil || !strings.Contains(err.Error(), "format_version of the schedule is 9") {
		t.Errorf("error = %v, expected one that names format_version", err)
	}
}
