package daemon_test

import (
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
)

// submitLongTrace returns the ID of a trace that waits for its first hop, which has no agent.
func (c *testCluster) submitLongTrace() (traceID string) {
	return traceIDPattern.FindStringSubmatch(c.run("trace --vm vm-1 --deadline 10m --no-wait -o json --flow", "tcp 10.0.1.5:51514 -> 10.0.2.9:443"))[1]
}

func TestDeadSwitchIsShownWhileTracesWaitForIt(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t, 1)
	cluster.startCollector("--store-endpoints", cluster.joinAddresses(7001))
	cluster.importInventory()
	traceID := cluster.submitLongTrace()
	cluster.waitForOutput("list --switch hv-1", traceID)
	for _, command := range []string{"status", "incidents"} {
		if output := cluster.run(command); !strings.Contains(output, "hv-1") || !strings.Contains(output, traceID) {
			t.Errorf("%s prints\n%s\nexpected hv-1 with trace %s", command, output, traceID)
		}
	}
	cluster.run("cancel " + traceID)
	testrequire.WaitUntil(t, testTimeout, "no trace waits for hv-1", func() bool { return !strings.Contains(cluster.run("status"), "hv-1") })
}

func TestPausedCollectorSurvivesARestoreOfAnOlderState(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t, 1)
	cluster.importInventory()
	traceID := cluster.submitLongTrace()
	cluster.run("backup saved")
	collector := cluster.startCollector("--store-endpoints", cluster.joinAddresses(7001))
	cluster.waitForOutput("list --switch hv-1", traceID)
	testrequire.NoError(t, collector.process.Process.Signal(syscall.SIGSTOP))

	controller := cluster.controllers[0]
	controller.terminate()
	testrequire.NoError(t, os.RemoveAll(controller.getDataDirectory()))
	controller.launchEmbedded()
	waitUntilReady(controller)
	cluster.run("restore saved")
	testrequire.NoError(t, collector.process.Process.Signal(syscall.SIGCONT))
	cluster.waitForOutput("get -o json "+traceID, "restored_from_backup")
	collector.waitForLog("restarted a trace whose stored state was replaced")
	collector.terminate()
}
