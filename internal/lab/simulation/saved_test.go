package simulation

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/curiocloud/hoptrace/internal/testutil/expectedfailure"
	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
)

const untrueReasonBug = "several faults at once give an untrue reason"

// openBugs has the saved schedules that still break a promise.
var openBugs = map[string]string{
	"records-incomplete-after-store-outage":    untrueReasonBug,
	"compact-leaves-lost-with-their-collector": "late records behind a compact link cannot be joined if the collector and the sender have both lost the leaves",
	"duplicate-passes-for-a-dropped-packet":    "a copy of a duplicated packet takes the place of an equal packet behind a compact link that reorders them",
	"equal-packet-passed-an-unarmed-sender":    "a packet gets the outcome of an equal one of its trace, which passed the sender of a compact link before that was armed",
	"corrupt-probe-is-withheld":                untrueReasonBug,
	"untrue-sample-incomplete-92109922":        untrueReasonBug,
	"untrue-sample-incomplete-92064923":        untrueReasonBug,
}

// TestSavedSchedules runs the failures of earlier campaigns. Any change of timing can make one pass by chance, so each
// runs with its own seed and with seedCount others.
func TestSavedSchedules(t *testing.T) {
	const seedCount = 200
	paths, err := filepath.Glob("testdata/saved/*.txt")
	if err != nil || len(paths) == 0 {
		t.Fatalf("testdata/saved has %d schedules, error %v", len(paths), err)
	}
	for _, path := range paths {
		name := strings.TrimSuffix(filepath.Base(path), ".txt")
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			text, err := os.ReadFile(path)
			testrequire.NoError(t, err)
			schedule := parseSchedule(t, string(text))
			check := func(t testing.TB) {
				for seed := range uint64(seedCount + 1) {
					varied := schedule.clone()
					if seed > 0 {
						varied.Seed = seed
					}
					if failures := Run(varied).Failures; len(failures) > 0 {
						t.Fatalf("seed %d: %v", varied.Seed, failures)
					}
				}
			}
			if description, isOpen := openBugs[name]; isOpen {
				expectedfailure.Run(t, description, check)
			} else {
				check(t)
			}
		})
	}
}

func parseSchedule(t *testing.T, text string) *Schedule {
	t.Helper()
	script, err := ReadScript(strings.NewReader(text))
	testrequire.NoError(t, err)
	return script.Schedule
}
