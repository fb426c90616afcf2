package simulation

import (
	"reflect"
	"strings"
	"testing"

	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
)

const deniedScript = `# The second hop denies the flow.
settings seed=1 arm_ahead
flow packets_per_second=10
  stage switch_ids=a
  stage switch_ids=b deny_rule=deny-443
trace tag=1 submit_time=1s packet_cap=6
----
trace-1 outcome=denied forward_site=b
`

func TestScriptKeepsEveryGeneratedSchedule(t *testing.T) {
	for seed := range uint64(1000) {
		schedule := Series{}.Generate(seed)
		text := (&Script{Schedule: schedule}).String()
		parsed, err := ReadScript(strings.NewReader(text))
		if err != nil || !reflect.DeepEqual(parsed.Schedule.clone(), schedule.clone()) {
			t.Fatalf("seed %d: the script does not parse to its schedule, error %v:\n%s", seed, err, text)
		}
	}
}

func TestScriptComparesVerdicts(t *testing.T) {
	script, err := ReadScript(strings.NewReader("\ufeff" + strings.ReplaceAll(deniedScript, "\n", "\r\n\r\n")))
	testrequire.NoError(t, err)
	if text := script.String(); text != deniedScript {
		t.Errorf("script = %q, expected %q", text, deniedScript)
	}
	if failures := script.Run().Failures; len(failures) > 0 {
		t.Errorf("failures = %v, expected none", failures)
	}
	script.Expected = []string{"trace-1 outcome=denied forward_site=a"}
	if failures := script.Run().Failures; len(failures) != 1 || failures[0].Kind != "unexpected_verdict" {
		t.Errorf("failures = %v, expected one unexpected_verdict", failures)
	}
}

func TestReadScriptNamesEachError(t *testing.T) {
	for _, testCase := range []struct{ original, replacement, expectedError string }{
		{"settings", "setup", "line 2: setup: unknown command"},
		{"settings", "stage", "line 2: stage: no flow precedes it"},
		{"seed=1", "sed=1", `line 2: settings: unknown key "sed", expected one of agent_delay,`},
		{"seed=1", "seed=1 seed=2", "seed is given twice"},
		{"seed=1", "seed=-1", `seed is "-1"`},
		{"submit_time=1s", "submit_time=1", `line 6: trace: submit_time is "1": expected a duration`},
		{"switch_ids=a", "switch_ids=a link=gre", `link is "gre": expected a value of Link`},
		{"switch_ids=a", "", "flow 1: a route has 2 stages, expected 1 to 40, each with switch_ids"},
		{"packets_per_second=10", "", "packets_per_second is 0"},
		{"tag=1", "tag=1 flow_id=2", "trace 1: flow_id is 2, which no flow has"},
		{"packet_cap=6", "", "packet_cap is 0"},
		{"----", "node-fault kind=reboot end=1s\n----", `a node fault has kind "reboot"`},
		{"----", "tracer-fault id=f kind=reboot\n----", `tracer fault "f": kind is "reboot"`},
		{"----", "network-fault id=f kind=drop\n----", `network fault "f" at switch_id "" is invalid`},
		{"----", strings.Repeat("#\n", maxScriptSize), "larger than"},
	} {
		_, err := ReadScript(strings.NewReader(strings.Replace(deniedScript, testCase.original, testCase.replacement, 1)))
		if err == nil || !strings.Contains(err.Error(), testCase.expectedError) {
			t.Errorf("with %.40q: error = %v, expected %q", testCase.replacement, err, testCase.expectedError)
		}
	}
}

func FuzzReadScript(f *testing.F) {
	f.Add(deniedScript)
	f.Add((&Script{Schedule: Series{}.Generate(1)}).String())
	f.Fuzz(func(t *testing.T, text string) {
		script, err := ReadScript(strings.NewReader(text))
		if err != nil || strings.Contains(text, "{") {
			return
		}
		written := script.String()
		if parsed, err := ReadScript(strings.NewReader(written)); err != nil || parsed.String() != written {
			t.Errorf("the written script does not parse to itself, error %v:\n%s", err, written)
		}
	})
}
