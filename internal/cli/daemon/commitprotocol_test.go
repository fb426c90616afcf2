package daemon_test

import (
	"crypto/tls"
	"testing"
	"time"

	"github.com/curiocloud/hoptrace/agent/wire"
	"github.com/curiocloud/hoptrace/internal/security/pki"
	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
	"github.com/curiocloud/hoptrace/internal/verdict/commit"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestControllerServesCollectorsOfBothProtocols(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t, 1)
	cluster.importInventory()
	cluster.defineNode("collector", "k0")
	credentials, err := pki.LoadCredentials(cluster.getPath("k0"), pki.RoleCollector)
	testrequire.NoError(t, err)
	for _, protocol := range []string{"hoptrace-commit/1", commit.ProtocolName} {
		config := credentials.ClientConfig(pki.Identity{Role: pki.RoleController})
		config.NextProtos = []string{protocol}
		session, err := tls.Dial("tcp", cluster.controllers[0].host+":7001", config)
		testrequire.NoError(t, err)
		testrequire.NoError(t, session.SetDeadline(time.Now().Add(testTimeout)))
		testrequire.NoError(t, wire.NewConn(session).Receive(&pb.ControllerMessage{}))
		testrequire.NoError(t, session.Close())
	}
}
