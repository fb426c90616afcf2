package daemon_test

import (
	"os"
	"strings"
	"testing"

	"github.com/curiocloud/hoptrace/internal/testrequire"
)

func TestRemovalOfRevokedControllerFailsOver(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t, 3)
	clientBundle, err := os.ReadFile(cluster.getPath("ca/ca.pem"))
	testrequire.NoError(t, err)
	cluster.run("certs revoke --ca-directory ca c2")
	bundle, err := os.ReadFile(cluster.getPath("ca/ca.pem"))
	testrequire.NoError(t, err)
	cluster.writeFile("c0/ca.pem", string(bundle))
	cluster.writeFile("c1/ca.pem", string(bundle))
	cluster.writeFile("ca/ca.pem", string(clientBundle)) // A client that has the revocation never calls c2.
	// The refusal precedes the change, when the command chooses a controller, so an unknown name gets it too.
	testrequire.WaitUntil(t, testTimeout, "c2 names the cause", func() bool {
		output, err := cluster.tryCommand("member remove absent --retry-timeout 2s --server " + cluster.controllers[2].host + ":7443")
		return err != nil && strings.Contains(output, "from c2, whose certificate may be revoked")
	})
	cluster.run("member remove c2")
}

// The founder cannot know of the others while they are down, but must not answer for an empty store once one is back.
func TestSecondClusterAnswersNothingOnceContacted(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t, 1)
	founder, added := cluster.controllers[0], cluster.defineController()
	cluster.run("member add c1 " + added.host + ":7002")
	added.launchEmbedded()
	waitUntilReady(added)
	added.kill()
	founder.kill()
	testrequire.NoError(t, os.RemoveAll(founder.getDataDirectory()))
	cluster.controllers = cluster.controllers[:1]
	founder.launchEmbedded()
	waitUntilReady(founder)
	cluster.controllers = append(cluster.controllers, added)
	added.launchEmbedded()
	testrequire.WaitUntil(t, testTimeout, "the founder is not ready", func() bool { return strings.Contains(founder.getMonitoringPage("/readyz"), "has it as a member") })
	cluster.expectFailure("list --retry-timeout 1s --server "+founder.host+":7443", "has it as a member")
}

func TestFounderWaitsForTheAddedMemberThatACollectorKnows(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t, 1)
	cluster.importInventory()
	founder, oldDirectory := cluster.controllers[0], t.TempDir()
	founder.terminate()
	testrequire.NoError(t, os.CopyFS(oldDirectory, os.DirFS(founder.getDataDirectory())))
	founder.launchEmbedded()
	waitUntilReady(founder)
	added := cluster.defineController()
	cluster.run("member add c1 " + added.host + ":7002")
	added.launchEmbedded()
	waitUntilReady(added)
	id := cluster.submitTrace()
	cluster.startCollector("--store-endpoints", founder.host+":7001")
	for _, diskDirectory := range []string{t.TempDir(), oldDirectory} {
		added.kill()
		founder.kill()
		testrequire.NoError(t, os.RemoveAll(founder.getDataDirectory()))
		testrequire.NoError(t, os.CopyFS(founder.getDataDirectory(), os.DirFS(diskDirectory)))
		cluster.controllers = []*testNode{founder}
		founder.launchEmbedded()
		testrequire.WaitUntil(t, testTimeout, "the founder waits for c1", func() bool { return strings.Contains(founder.getMonitoringPage("/readyz"), "collectors know [c1]") })
	}
	cluster.controllers = append(cluster.controllers, added)
	added.launchEmbedded()
	waitUntilReady(founder, added)
	cluster.waitForOutput("list --server "+founder.host+":7443", id)
}
