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

const unjoinedVisitsBug = "late records behind a compact link are lost if no single collector has the leaves too"

const equalPacketsBug = "behind a compact link, a duplicate can pass for an equal marked packet"

// openBugs has the saved schedules that still break a promise.
var openBugs = map[string]string{
	"records-incomplete-after-store-outage":      untrueReasonBug,
	"probes-at-two-restarted-gateways":           untrueReasonBug,
	"compact-visits-at-a-second-driver":          unjoinedVisitsBug,
	"compact-visits-after-a-restore":             unjoinedVisitsBug,
	"false-marks-on-a-wildcard":                  untrueReasonBug,
	"compact-packets-wait-in-a-long-stall":       untrueReasonBug,
	"compact-claim-during-a-store-outage":        untrueReasonBug,
	"duplicate-passes-for-a-retransmission":      equalPacketsBug,
	"retransmission-passes-for-a-late-packet":    untrueReasonBug,
	"reroute-leaves-a-stalled-branch":            untrueReasonBug,
	"corrupt-probe-is-withheld":                  untrueReasonBug,
	"untrue-mark-unverified-3099977":             untrueReasonBug,
	"duplicate-passes-for-a-packet-lost-earlier": equalPacketsBug,
	"loop-on-a-compact-link":                     "in a loop over a compact link, a loss is counted at another turn",
	"dead-link-named-across-a-restart":           "a dead compact link is named for a packet whose receiver restarted within the transit bound",
	"duplicates-lost-at-two-hops":                untrueReasonBug,
	"untrue-sample-incomplete-91009417":          untrueReasonBug,
	"untrue-delivered-elsewhere-92136162":        untrueReasonBug,
	"untrue-sample-incomplete-92124287":          untrueReasonBug,
	"untrue-sample-incomplete-92122114":          untrueReasonBug,
	"untrue-sample-incomplete-92109922":          untrueReasonBug,
	"untrue-delivered-elsewhere-92103002":        untrueReasonBug,
	"untrue-sample-incomplete-92073460":          untrueReasonBug,
	"untrue-delivered-elsewhere-92073190":        untrueReasonBug,
	"untrue-sample-incomplete-92064923":          untrueReasonBug,
	"untrue-sample-incomplete-92059739":          untrueReasonBug,
	"untrue-sample-incomplete-92048301":          untrueReasonBug,
	"untrue-sample-incomplete-92042858":          untrueReasonBug,
	"untrue-delivered-elsewhere-92033394":        untrueReasonBug,
	"untrue-sample-incomplete-92029720":          untrueReasonBug,
	"untrue-sample-incomplete-92029100":          untrueReasonBug,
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
