package client_test

import (
	"crypto/tls"
	"errors"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spf13/pflag"

	"github.com/curiocloud/hoptrace/internal/cli/client"
	"github.com/curiocloud/hoptrace/internal/security/pki"
	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
)

func TestRevokedControllerGetsNoToken(t *testing.T) {
	authorityDirectory, nodeDirectory := t.TempDir(), t.TempDir()
	authority, err := pki.NewAuthority(0)
	testrequire.NoError(t, err)
	controller, err := authority.Issue(pki.Request{Identity: pki.Identity{Role: pki.RoleController, Name: "c"}, Hosts: []string{"localhost"}})
	testrequire.NoError(t, err)
	testrequire.NoError(t, errors.Join(authority.WriteDirectory(authorityDirectory), controller.WriteDirectory(nodeDirectory)))
	server := httptest.NewUnstartedServer(http.NotFoundHandler())
	server.TLS = controller.APIServerConfig()
	server.StartTLS()
	defer server.Close()
	t.Setenv("HOPTRACE_SERVER", server.Listener.Addr().String())
	t.Setenv("HOPTRACE_CA_FILE", filepath.Join(authorityDirectory, pki.AuthorityFile))
	t.Setenv("HOPTRACE_TOKEN", "token")
	dial := func() error {
		var flags client.Flags
		flags.Register(pflag.NewFlagSet("", pflag.ContinueOnError))
		config, err := flags.LoadConfig()
		testrequire.NoError(t, err)
		config.TLS.ServerName = "localhost"
		connection, err := tls.Dial("tcp", config.Servers[0], config.TLS)
		if err != nil {
			return err
		}
		return connection.Close()
	}
	testrequire.NoError(t, dial())
	_, err = pki.Revoke(authorityDirectory, nodeDirectory)
	testrequire.NoError(t, err)
	if err := dial(); err == nil || !strings.Contains(err.Error(), "its key is revoked") {
		t.Errorf("the handshake has the error %v, expected the revocation", err)
	}
}
