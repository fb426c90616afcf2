package etcdserver

import (
	"crypto/tls"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/curiocloud/hoptrace/internal/security/pki"
	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
	"github.com/curiocloud/hoptrace/internal/util/atomicfile"
)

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
	if err == nil {
		t.Error("the handshake with the revoked peer succeeded")
	}
}

func TestRevokedMemberGetsNoFurtherWrites(t *testing.T) {
	cluster, members := startTestCluster(t, 3)
	revoked, authorityDirectory := members[2], t.TempDir()
	cluster.writeKeys(members[0], 1)
	testrequire.NoError(t, cluster.authority.WriteDirectory(authorityDirectory))
	_, err := pki.Revoke(authorityDirectory, revoked.config.Credentials.Directory())
	testrequire.NoError(t, err)
	bundle, err := os.ReadFile(filepath.Join(authorityDirectory, pki.AuthorityFile))
	testrequire.NoError(t, err)
	for _, member := range members[:2] {
		testrequire.NoError(t, atomicfile.WriteBytes(filepath.Join(member.config.Credentials.Directory(), pki.AuthorityFile), bundle, 0o600))
	}
	etcd := revoked.server.getRunning().etcd
	testrequire.WaitUntil(t, time.Minute, "the revoked member lags by 100 revisions", func() bool {
		cluster.writeKeys(members[0], 1)
		return etcd.Leader() == 0 && members[0].server.getRunning().etcd.KV().Rev() > etcd.KV().Rev()+100
	})
}
