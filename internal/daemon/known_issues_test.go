package daemon_test

import (
	"os"
	"testing"

	"github.com/curiocloud/hoptrace/internal/expectedfailure"
	"github.com/curiocloud/hoptrace/internal/testrequire"
)

func TestNewTraceAfterAVouchGetsNoLostTracesID(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t, 3)
	cluster.importInventory()
	survivor := cluster.controllers[0]
	cluster.run("inventory get vm-1 --server " + survivor.host + ":7443")
	survivor.terminate()
	lostID := cluster.submitTrace()
	for _, controller := range cluster.controllers[1:] {
		controller.kill()
		testrequire.NoError(t, os.RemoveAll(controller.getDataDirectory()))
	}
	for _, controller := range cluster.controllers {
		controller.launchEmbedded()
	}
	cluster.waitForOutput("member vouch --certificate-directory c1 "+cluster.controllers[1].host+":7002", "Vouched")
	waitUntilReady(cluster.controllers...)
	newID := cluster.submitTrace()
	expectedfailure.Run(t, "after a vouch for an old disk, a new trace gets the ID of a lost one", func(t testing.TB) {
		if newID == lostID {
			t.Errorf("both traces have the ID %s", newID)
		}
	})
}
