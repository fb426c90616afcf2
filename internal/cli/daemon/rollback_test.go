package daemon_test

import (
	"context"
	"crypto/tls"
	"os"
	"strings"
	"testing"

	"connectrpc.com/connect"

	"github.com/curiocloud/hoptrace/internal/cli/client"
	"github.com/curiocloud/hoptrace/internal/security/pki"
	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// resumeVerdictStream returns the resume_token of the first message after resumeToken.
func (c *testCluster) resumeVerdictStream(resumeToken string) (nextToken string, err error) {
	authority, err := pki.LoadAuthority(c.getPath("ca"))
	testrequire.NoError(c.t, err)
	api, err := client.New(client.Config{Servers: strings.Split(c.joinAddresses(7443), ","), TLS: &tls.Config{RootCAs: authority.Pool()}, Token: c.token})
	testrequire.NoError(c.t, err)
	defer api.Close()
	ctx, cancel := context.WithTimeout(c.t.Context(), testTimeout)
	defer cancel()
	err = api.WatchVerdicts(ctx, &pb.WatchVerdictsRequest{ResumeToken: resumeToken}, func(message *pb.WatchVerdictsResponse) {
		nextToken = message.GetResumeToken()
		cancel()
	})
	if nextToken != "" {
		return nextToken, nil
	}
	return "", err
}

func TestVerdictStreamResumesAfterAllControllersWereKilled(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t, 3)
	resumeToken, err := cluster.resumeVerdictStream("")
	testrequire.NoError(t, err)
	for _, controller := range cluster.controllers {
		controller.kill()
	}
	for _, controller := range cluster.controllers {
		controller.launchEmbedded()
	}
	waitUntilReady(cluster.controllers...)
	_, err = cluster.resumeVerdictStream(resumeToken)
	testrequire.NoError(t, err)
}

func TestNewTraceAfterAVouchGetsNoLostTracesID(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t, 3)
	cluster.importInventory()
	survivor := cluster.controllers[0]
	cluster.run("inventory get vm-1 --server " + survivor.host + ":7443")
	resumeToken, err := cluster.resumeVerdictStream("")
	testrequire.NoError(t, err)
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
	if newID == lostID {
		t.Errorf("both traces have the ID %s", newID)
	}
	if _, err := cluster.resumeVerdictStream(resumeToken); connect.CodeOf(err) != connect.CodeFailedPrecondition {
		t.Errorf("error for a resume_token from before the vouch = %v, expected failed_precondition", err)
	}
	survivor.terminate()
	survivor.launchEmbedded()
	waitUntilReady(survivor)
	cluster.waitForOutput("list --server "+survivor.host+":7443", newID)
}

func TestOldDisksOfAllControllersRepeatNoID(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t, 3)
	cluster.importInventory()
	restartControllers := func(changeDisk func(dataDirectory string)) {
		for _, controller := range cluster.controllers {
			controller.kill()
		}
		for _, controller := range cluster.controllers {
			changeDisk(controller.getDataDirectory())
			controller.launchEmbedded()
		}
		waitUntilReady(cluster.controllers...)
	}
	restartControllers(func(dataDirectory string) {
		testrequire.NoError(t, os.CopyFS(dataDirectory+".old", os.DirFS(dataDirectory)))
	})
	lostID := cluster.submitTrace()
	restartControllers(func(dataDirectory string) {
		testrequire.NoError(t, os.RemoveAll(dataDirectory))
		testrequire.NoError(t, os.Rename(dataDirectory+".old", dataDirectory))
	})
	if cluster.submitTrace() == lostID {
		t.Errorf("both traces have the ID %s", lostID)
	}
}

func TestOldDiskOfTheOnlyControllerRepeatsNoID(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t, 1)
	cluster.importInventory()
	controller, oldDirectory := cluster.controllers[0], t.TempDir()
	isUsed := map[string]bool{cluster.submitTrace(): true}
	controller.terminate()
	testrequire.NoError(t, os.CopyFS(oldDirectory, os.DirFS(controller.getDataDirectory())))
	for range 2 {
		controller.launchEmbedded()
		waitUntilReady(controller)
		id := cluster.submitTrace()
		if isUsed[id] {
			t.Errorf("two traces have the ID %s", id)
		}
		isUsed[id] = true
		controller.terminate()
		testrequire.NoError(t, os.RemoveAll(controller.getDataDirectory()))
		testrequire.NoError(t, os.CopyFS(controller.getDataDirectory(), os.DirFS(oldDirectory)))
	}
}
