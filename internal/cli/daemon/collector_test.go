package daemon_test

import (
	"context"
	"fmt"
	"os"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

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

// throttle lets the process of n run for about 1% of the time, until stop is called.
func (n *testNode) throttle() (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var sender sync.WaitGroup
	sender.Go(func() {
		for ctx.Err() == nil {
			_ = n.process.Process.Signal(syscall.SIGSTOP) // The test notices a process that has ended.
			time.Sleep(300 * time.Millisecond)
			_ = n.process.Process.Signal(syscall.SIGCONT)
			time.Sleep(3 * time.Millisecond)
		}
	})
	return func() {
		cancel()
		sender.Wait()
	}
}

func TestStarvedCollectorLosesItsTracesAndIsNotReady(t *testing.T) {
	t.Parallel()
	const traceCount = 2000
	cluster := startTestCluster(t, 1)
	slow := cluster.startCollector("--store-endpoints", cluster.joinAddresses(7001))
	other := cluster.startCollector("--store-endpoints", cluster.joinAddresses(7001))
	cluster.importInventory()
	stop := slow.throttle()
	defer stop()
	cluster.writeFile("flows.csv", "vm,flow\n"+strings.Repeat("vm-1,tcp 10.0.1.5:51514 -> 10.0.2.9:443\n", traceCount))
	cluster.run("batch flows.csv --no-wait --as-batch")
	cluster.waitForOutput("status", " 0 (starved of CPU time)")
	waitForPage := func(node *testNode, path, expectedText string) {
		testrequire.WaitUntil(t, testTimeout, node.name+path+" has "+expectedText, func() bool { return strings.Contains(node.getMonitoringPage(path), expectedText) })
	}
	waitForPage(other, "/metrics", fmt.Sprintf("hoptrace_collector_running_traces %d\n", traceCount))
	waitForPage(slow, "/readyz", "of a core")
}
