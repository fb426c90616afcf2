package simulation

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/curiocloud/hoptrace/internal/testutil/expectedfailure"
	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
)

const untrueReasonBug = "several faults at once give an untrue reason"

// openBug describes a saved schedule that still breaks a promise. Each of its failures, with any seed, must match expectedPattern.
type openBug struct{ description, expectedPattern string }

var openBugs = map[string]openBug{
	"compact-leaves-lost-with-their-collector": {
		"late records behind a compact link cannot be joined if the collector and the sender have both lost the leaves",
		`of the \d+ records of s4 in epoch \d+, [23] are not stored and 0 are stored twice`,
	},
	"duplicate-passes-for-a-dropped-packet": {
		"a copy of a duplicated packet takes the place of an equal packet behind a compact link that reorders them",
		`forward: (packet \d+ is reported as delivered, but it was lost|site at s7 \(rate_limit, rule ""\): packet \d+: it was not lost there, or not for that reason)`,
	},
	"equal-packet-passed-an-unarmed-sender": {
		"a packet gets the outcome of an equal one of its trace, which passed the sender of a compact link before that was armed",
		`forward: site at s2 \(acl_deny, rule "deny-443"\): packet \d+: it was not lost there, or not for that reason`,
	},
	"records-incomplete-after-store-outage": {untrueReasonBug, `forward: the reason records_incomplete at "s2" is untrue`},
	"corrupt-probe-is-withheld":             {untrueReasonBug, `forward: the reason unsampled_loss at "s10" is untrue`},
	"untrue-sample-incomplete-92109922":     {untrueReasonBug, `forward: the reason sample_incomplete at "" is untrue`},
	"untrue-sample-incomplete-92064923":     {untrueReasonBug, `forward: the reason sample_incomplete at "s8" is untrue`},
}

// isShownBy reports whether failure is that of b. The zero openBug has no failure.
func (b openBug) isShownBy(failure Failure) bool {
	return b.expectedPattern != "" && regexp.MustCompile(`^trace-\d+: `+b.expectedPattern+`$`).MatchString(failure.Cause)
}

func TestOpenBugIsShownOnlyByItsOwnFailure(t *testing.T) {
	bug := openBugs["corrupt-probe-is-withheld"]
	for cause, isExpected := range map[string]bool{
		`trace-1: forward: the reason unsampled_loss at "s10" is untrue`:                                            true,
		`trace-1: forward: the reason unsampled_loss at "s1" is untrue`:                                             false,
		`trace-1: forward: site at s10 (unknown, rule ""): packet 3: it was not lost there, or not for that reason`: false,
		"runtime error: index out of range":                                                                         false,
	} {
		if failure := (Failure{Cause: cause}); bug.isShownBy(failure) != isExpected || (openBug{}).isShownBy(failure) {
			t.Errorf("isShownBy(%q) = %t, expected %t, and false for a schedule without an open bug", cause, bug.isShownBy(failure), isExpected)
		}
	}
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
			bug, isOpen := openBugs[name]
			var expectedFailures []Failure
			for seed := range uint64(seedCount + 1) {
				varied := schedule.clone()
				if seed > 0 {
					varied.Seed = seed
				}
				for _, failure := range Run(varied).Failures {
					if !bug.isShownBy(failure) {
						t.Fatalf("seed %d: %v", varied.Seed, failure)
					}
					expectedFailures = append(expectedFailures, failure)
				}
			}
			if isOpen {
				expectedfailure.Run(t, bug.description, func(t testing.TB) {
					if len(expectedFailures) > 0 {
						t.Errorf("%d failures, expected none; the first is %v", len(expectedFailures), expectedFailures[0])
					}
				})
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
