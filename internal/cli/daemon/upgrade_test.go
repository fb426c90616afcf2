package daemon_test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
)

// getStoredFields returns what the API has for a trace, without its wording.
func (c *testCluster) getStoredFields(traceID string) (fields map[string]json.RawMessage) {
	var indented map[string]json.RawMessage
	testrequire.NoError(c.t, json.Unmarshal([]byte(c.run("get -o json "+traceID)), &indented))
	fields = map[string]json.RawMessage{}
	for _, name := range []string{"id", "request", "submit_time", "verdict_time", "verdict", "evidence"} {
		if fields[name] = json.RawMessage(strings.Join(strings.Fields(string(indented[name])), "")); len(fields[name]) == 0 {
			c.t.Fatalf("trace %s has no %s", traceID, name)
		}
	}
	return fields
}

// listReleasedPrograms returns the oldest first.
func listReleasedPrograms(t *testing.T) []string {
	programs := filepath.SplitList(os.Getenv("HOPTRACE_RELEASED_PROGRAMS"))
	if len(programs) == 0 {
		t.Skip("HOPTRACE_RELEASED_PROGRAMS is not set; expected the absolute paths of released hoptrace programs, separated by colons")
	}
	return programs
}

// TestRollingUpgrade replaces the nodes of a cluster of each earlier release one at a time, while a trace runs.
func TestRollingUpgrade(t *testing.T) {
	programs := listReleasedPrograms(t)
	t.Parallel()
	for _, program := range programs {
		t.Run(filepath.Base(program), func(t *testing.T) { testRollingUpgrade(t, program) })
	}
}

func testRollingUpgrade(t *testing.T, releasedProgram string) {
	t.Parallel()
	cluster := newTestCluster(t)
	cluster.program = releasedProgram
	for range 3 {
		node := cluster.defineController()
		node.arguments = append(node.arguments, "--attachment-period", "1s", "--min-retention", "2h")
	}
	for _, controller := range cluster.controllers {
		controller.launchEmbedded()
	}
	if strings.HasSuffix(releasedProgram, "866ae00") { // Earlier releases form their cluster without a request.
		cluster.form()
	}
	waitUntilReady(cluster.controllers...)
	collector := cluster.startCollector("--store-endpoints", cluster.joinAddresses(7001))
	cluster.importInventory()
	submit := func(key, deadline string) string {
		return traceIDPattern.FindStringSubmatch(cluster.run("trace --vm vm-1 --no-wait -o json --idempotency-key "+key+" --deadline "+deadline+" --flow", "tcp 10.0.1.5:51514 -> 10.0.2.9:443"))[1]
	}
	finishedID := submit("finished", "1s")
	cluster.waitForOutput("get -o json "+finishedID, "hop_unreachable")
	runningID, expected := submit("running", "20s"), cluster.getStoredFields(finishedID)

	cluster.program = os.Args[0]
	for _, controller := range cluster.controllers {
		controller.terminate()
		controller.launchEmbedded()
		waitUntilReady(controller)
	}
	collector.kill()
	collector.launch("--store-endpoints", cluster.joinAddresses(7001), "--listen-address", collector.host+":7444")
	cluster.waitForOutput("get -o json "+runningID, "hop_unreachable")
	testrequire.WaitUntil(t, testTimeout, "both traces are archived", func() bool {
		return strings.Contains(cluster.controllers[0].getMonitoringPage("/metrics"), "\nhoptrace_archive_traces 2\n")
	})
	cluster.program = releasedProgram // Its client keeps working.
	if actual := cluster.getStoredFields(finishedID); !reflect.DeepEqual(actual, expected) {
		t.Errorf("trace = %s, expected %s", actual, expected)
	}
	if ids := submit("finished", "1s") + submit("running", "20s"); ids != finishedID+runningID {
		t.Errorf("the idempotency keys give the IDs %s, expected %s and %s", ids, finishedID, runningID)
	}
}

func TestMixedCaseNameIsFoundAfterAnUpgrade(t *testing.T) {
	programs := listReleasedPrograms(t)
	t.Parallel()
	cluster := newTestCluster(t)
	cluster.token = strings.TrimSpace(cluster.run("token create --token-file tokens --name AcmeCorp --role admin"))
	cluster.program = programs[slices.IndexFunc(programs, func(path string) bool { return strings.HasSuffix(path, "03a1d68") })]
	controller := cluster.defineController()
	controller.arguments = append(controller.arguments, "--attachment-period", "1s")
	controller.launchEmbedded()
	cluster.startCollector("--store-endpoints", cluster.joinAddresses(7001))
	cluster.importInventory()
	id := cluster.submitTrace("--note", "INC0012345 \u26a0\ufe0f6161")
	testrequire.WaitUntil(t, testTimeout, "the trace is indexed", func() bool {
		metrics := controller.getMonitoringPage("/metrics")
		return strings.Contains(metrics, "\nhoptrace_archive_traces 1\n") && strings.Contains(metrics, "\nhoptrace_archive_unindexed_traces 0\n")
	})
	time.Sleep(3 * time.Second) // The trace leaves etcd a second later, which no metric shows.
	controller.terminate()
	cluster.program = os.Args[0]
	controller.launchEmbedded()
	waitUntilReady(controller)
	for _, filter := range []string{"--submitter acmecorp", "--note inc0012345", "--note 12345", "--note 6161"} {
		cluster.waitForOutput("list "+filter, id)
	}
	if output := cluster.run("list"); strings.Count(output, id) != 1 {
		t.Errorf("the list is %q, expected %s once", output, id)
	}
}
