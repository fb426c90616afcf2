package labcli

import (
	"io/fs"
	"sync"
	"testing"

	"github.com/curiocloud/hoptrace/scenarios"
)

func TestEveryCaseHasItsRightAnswer(t *testing.T) {
	t.Parallel()
	names, err := fs.Glob(scenarios.Files, "cases*.yaml")
	if err != nil || len(names) == 0 {
		t.Fatalf("the case files are %q, with the error %v", names, err)
	}
	// The runs mostly wait for timeouts. As parallel subtests, only as many as there are cores would run at once.
	var runs sync.WaitGroup
	for _, name := range names {
		runs.Go(func() {
			t.Run(name, func(t *testing.T) { runCommand(t, newLabCommand(t.TempDir(), "run", name), exitSuccess) })
		})
	}
	runs.Wait()
}
