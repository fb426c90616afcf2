package labcli

import (
	"io/fs"
	"runtime"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/curiocloud/hoptrace/scenarios"
)

const runsPerCore = 2

func TestEveryCaseHasItsRightAnswer(t *testing.T) {
	names, err := fs.Glob(scenarios.Files, "cases-*.yaml")
	if err != nil || len(names) == 0 {
		t.Fatalf("the case files are %q, with the error %v", names, err)
	}
	// A run mostly waits, so more fit than the one for each core that parallel subtests would allow.
	var runs errgroup.Group
	runs.SetLimit(runsPerCore * runtime.GOMAXPROCS(0))
	for _, name := range names {
		runs.Go(func() error {
			t.Run(name, func(t *testing.T) {
				runCommand(t, newLabCommand(t.TempDir(), "run", name, "--seed", scenarioSeed), exitSuccess)
			})
			return nil
		})
	}
	_ = runs.Wait() // A subtest reports its own failure.
}
