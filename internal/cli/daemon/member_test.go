package daemon_test

import (
	"os"
	"strings"
	"testing"

	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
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

// growCluster adds a second controller to a cluster of one, as the manual says.
func (c *testCluster) growCluster() (added *testNode) {
	founder, added := c.controllers[0], c.defineController()
	addCommand := "member add c1 " + added.host + ":7002"
	c.expectFailure(addCommand, "restart it with --initial-cluster c0="+founder.host+":7002,c1="+added.host+":7002")
	founder.terminate()
	founder.launchEmbedded()
	added.launchEmbedded()
	waitUntilReady(founder)
	c.run(addCommand)
	waitUntilReady(added)
	return added
}

// A founder whose --initial-cluster is cut to itself cannot know of the others while they are down, but must not answer
// for an empty store once one is back.
func TestSecondClusterAnswersNothingOnceContacted(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t, 1)
	founder, added := cluster.controllers[0], cluster.growCluster()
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

func TestFounderWaitsForTheAddedMember(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t, 1)
	cluster.importInventory()
	founder, oldDirectory := cluster.controllers[0], t.TempDir()
	founder.terminate()
	testrequire.NoError(t, os.CopyFS(oldDirectory, os.DirFS(founder.getDataDirectory())))
	founder.launchEmbedded()
	waitUntilReady(founder)
	added := cluster.growCluster()
	id := cluster.submitTrace()
	for _, diskDirectory := range []string{t.TempDir(), oldDirectory} {
		added.kill()
		founder.kill()
		testrequire.NoError(t, os.RemoveAll(founder.getDataDirectory()))
		testrequire.NoError(t, os.CopyFS(founder.getDataDirectory(), os.DirFS(diskDirectory)))
		founder.launchEmbedded()
		testrequire.WaitUntil(t, testTimeout, "the founder waits for c1", func() bool { return strings.Contains(founder.getMonitoringPage("/readyz"), "[c1]") })
	}
	added.launchEmbedded()
	waitUntilReady(founder, added)
	cluster.waitForOutput("list --server "+founder.host+":7443", id)
}

func TestClusterInitExplainsEachResult(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t)
	first, second := cluster.defineController(), cluster.defineController()
	initCommand := "cluster init --certificate-directory c0 "
	cluster.expectFailure(initCommand+"nowhere", `the peer address is "nowhere"`)
	cluster.expectFailure(initCommand+first.host+":7002 --timeout 0s", "--timeout is 0s")
	cluster.expectFailure(initCommand+first.host+":7002 --timeout 1s", "connection refused")
	first.launchEmbedded()
	second.launchEmbedded()
	testrequire.WaitUntil(t, testTimeout, "/readyz names the command", func() bool { return strings.Contains(second.getMonitoringPage("/readyz"), "hoptrace cluster init") })
	for _, expected := range []string{"Formed a new cluster", "Nothing was changed"} {
		if output := cluster.run(initCommand + second.host + ":7002"); !strings.Contains(output, expected) {
			t.Errorf("the output is %q, expected %q", output, expected)
		}
	}
	waitUntilReady(first, second)
}
