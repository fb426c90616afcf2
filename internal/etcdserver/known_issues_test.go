package etcdserver

import (
	"crypto/tls"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/curiocloud/hoptrace/internal/expectedfailure"
	"github.com/curiocloud/hoptrace/internal/pki"
	"github.com/curiocloud/hoptrace/internal/testrequire"
)

func TestEmptyFounderServesNothingWhileTheAddedMemberIsDown(t *testing.T) {
	cluster, members := startTestCluster(t, 1)
	founder := members[0]
	cluster.addMember(founder)
	cluster.writeKeys(founder, 10)
	crashMembers(cluster.members...)
	founder.eraseDisk()
	startMembers(founder)
	client := founder.server.NewClient()
	defer client.Close()
	keyCount := countKeys(t, client)
	expectedfailure.Run(t, "founders with empty disks answer as a new cluster while every added member is down", func(t testing.TB) {
		if keyCount != cluster.keyCount {
			t.Errorf("the founder is ready with %d keys, expected %d", keyCount, cluster.keyCount)
		}
	})
}

func TestMemberDoesNotConnectToARevokedPeer(t *testing.T) {
	cluster, authorityDirectory := newTestCluster(t, 2), t.TempDir()
	own, revoked := cluster.members[0].config.Credentials, cluster.members[1].config.Credentials
	peer := httptest.NewUnstartedServer(http.NotFoundHandler())
	peer.TLS = revoked.ServerConfig(pki.RoleController)
	peer.StartTLS()
	defer peer.Close()
	dialPeer := func() error {
		credentials, err := pki.LoadCredentials(own.Directory(), pki.RoleController)
		testrequire.NoError(t, err)
		config, err := buildPeerTLSInfo(credentials, "").ClientConfig()
		testrequire.NoError(t, err)
		connection, err := tls.Dial("tcp", peer.Listener.Addr().String(), config)
		if err != nil {
			return err
		}
		return connection.Close()
	}
	testrequire.NoError(t, dialPeer())

	testrequire.NoError(t, cluster.authority.WriteDirectory(authorityDirectory))
	_, err := pki.Revoke(authorityDirectory, revoked.Directory())
	testrequire.NoError(t, err)
	bundle, err := os.ReadFile(filepath.Join(authorityDirectory, pki.AuthorityFile))
	testrequire.NoError(t, err)
	testrequire.NoError(t, os.WriteFile(filepath.Join(own.Directory(), pki.AuthorityFile), bundle, 0o600))
	if err = dialPeer(); err != nil && !strings.Contains(err.Error(), "revoked") {
		t.Fatal(err)
	}
	expectedfailure.Run(t, "the store's outgoing connections ignore revocations", func(t testing.TB) {
		if err == nil {
			t.Error("the handshake with the revoked peer succeeded")
		}
	})
}
