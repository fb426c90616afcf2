package daemon_test

import (
	"crypto/tls"
	"encoding/pem"
	"os"
	"strings"
	"testing"

	"github.com/curiocloud/hoptrace/internal/expectedfailure"
	"github.com/curiocloud/hoptrace/internal/pki"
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

func TestEnrolledSwitchRefusesARevokedCollector(t *testing.T) {
	t.Parallel()
	cluster := startEnrolmentCluster(t, 1, 1)
	controller := cluster.controllers[0]
	cluster.provisionSwitch("hv-0", cluster.run("enrolment token hv-0"))
	cluster.defineNode("collector", "k0")
	collector, err := pki.LoadCredentials(cluster.getPath("k0"), pki.RoleCollector)
	testrequire.NoError(t, err)
	// The controller has read the revocation before the switch first calls it.
	controller.terminate()
	cluster.revokeKey("k0", controller)
	controller.launchEmbedded()
	waitUntilReady(controller)
	listener, err := cluster.mustStartSwitch("hv-0", "hv-0").Listen("127.0.0.1:0")
	testrequire.NoError(t, err)
	defer listener.Close()
	go func() {
		if connection, err := tls.Dial("tcp", listener.Addr().String(), collector.AgentClientConfig("hv-0")); err == nil {
			_, _ = connection.Read(make([]byte, 1)) // It ends when the switch closes the connection.
			_ = connection.Close()
		}
	}()
	connection, err := listener.Accept()
	testrequire.NoError(t, err)
	defer connection.Close()
	if err = connection.(*tls.Conn).Handshake(); err != nil && !strings.Contains(err.Error(), "revoked") {
		t.Fatal(err)
	}
	expectedfailure.Run(t, "an enrolled switch does not learn of revocations from its controller", func(t testing.TB) {
		if err == nil {
			t.Error("the handshake of the revoked collector succeeded")
		}
	})
}

func TestUnenrolledIncludesSwitchesOfAReplacedAuthority(t *testing.T) {
	t.Parallel()
	cluster := startEnrolmentCluster(t, 1, 2)
	controller := cluster.controllers[0]
	cluster.provisionSwitch("hv-0", cluster.run("enrolment token hv-0"))
	cluster.mustStartSwitch("hv-0", "hv-0").Close()
	controller.terminate()
	// The first certificate of the bundle is the cluster's authority, and the second the enrolment authority.
	authority, _ := pem.Decode([]byte(cluster.readFile("ca/ca.pem")))
	cluster.writeFile("ca/ca.pem", string(pem.EncodeToMemory(authority)))
	testrequire.NoError(t, os.RemoveAll(cluster.getPath("enrolment")))
	cluster.run("certs init-enrolment --ca-directory ca --output-directory enrolment")
	cluster.writeFile("c0/ca.pem", cluster.readFile("ca/ca.pem"))
	controller.launchEmbedded()
	waitUntilReady(controller)
	tokens := cluster.run("enrolment token --unenrolled")
	cluster.expectText(tokens, "hv-1 ")
	expectedfailure.Run(t, "--unenrolled omits a switch whose enrolment authority has been replaced", func(t testing.TB) {
		if !strings.Contains(tokens, "hv-0 ") {
			t.Error("there is no token for hv-0, expected one")
		}
	})
}
