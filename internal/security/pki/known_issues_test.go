package pki

import (
	"crypto/tls"
	"testing"

	"github.com/curiocloud/hoptrace/internal/testutil/expectedfailure"
	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
)

func TestOrdinaryClientRefusesARevokedController(t *testing.T) {
	directory, authority := t.TempDir(), newTestAuthority(t)
	testrequire.NoError(t, authority.WriteDirectory(directory))
	controller := issueCredentials(t, authority, RoleController, "c1")
	testrequire.NoError(t, RevokeKey(directory, formatKeyHash(controller.getMaterial().pair.Leaf), "stolen"))
	authority, err := LoadAuthority(directory)
	testrequire.NoError(t, err)
	err = runHandshake(&tls.Config{RootCAs: authority.Pool(), ServerName: RoleController.DNSName()}, controller.APIServerConfig())
	expectedfailure.Run(t, "other TLS libraries skip the revocations in ca.pem", func(t testing.TB) {
		if err == nil {
			t.Error("the handshake with the revoked controller succeeded")
		}
	})
}
