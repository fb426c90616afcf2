package daemon_test

import (
	"crypto/tls"
	"testing"

	"github.com/curiocloud/hoptrace/internal/security/pki"
	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
	"github.com/curiocloud/hoptrace/internal/verdict/commit"
)

func TestControllerRefusesCollectorsOfProtocol1(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t, 1)
	cluster.defineNode("collector", "k0")
	credentials, err := pki.LoadCredentials(cluster.getPath("k0"), pki.RoleCollector)
	testrequire.NoError(t, err)
	config := credentials.ClientConfig(pki.Identity{Role: pki.RoleController})
	config.NextProtos = []string{"hoptrace-commit/1"}
	if session, err := tls.Dial("tcp", cluster.controllers[0].host+":7001", config); err == nil {
		testrequire.NoError(t, session.Close())
		t.Fatal("the handshake of protocol 1 succeeded, expected a refusal")
	}
	cluster.controllers[0].waitForLog("expected " + commit.ProtocolName + "; upgrade the collector")
}
