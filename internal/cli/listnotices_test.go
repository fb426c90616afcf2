package cli

import (
	"strings"
	"testing"
)

func TestListsSayWhatTheyLeaveOut(t *testing.T) {
	useService(t)
	if output := run(t, "incidents", "--limit", "1").assert(t, 0, "only the 1 incident with the most traces").output; strings.Contains(output, "router-5") {
		t.Errorf("incidents --limit 1 printed a second row:\n%s", output)
	}
	for _, limit := range []string{"0", "2", "5000"} {
		if notices := run(t, "incidents", "--limit", limit).assert(t, 0, "router-5").errors; notices != "" {
			t.Errorf("incidents --limit %s printed %q, expected no notice", limit, notices)
		}
	}
	run(t, "list", "--since", "2027-01-04", "--until", "2027-01-05").assert(t, 0, "since 2027-01-04 00:00:00 UTC and before 2027-01-06 00:00:00 UTC")
	run(t, "list", "https://ctl-1/traces/denied", "--outcome", "no_loss").assert(t, 0, "the other filters do not apply")
}

func TestCancelSaysWhatBecameOfTheRequest(t *testing.T) {
	useService(t)
	run(t, "cancel", "denied").assert(t, 0, "had no effect")
	run(t, "trace", "--vm", "running", "--flow", exampleFlow, "--no-wait").assert(t, 0)
	run(t, "cancel", "trace-1", "--no-wait").assert(t, 0, "The cancellation is stored")
}
