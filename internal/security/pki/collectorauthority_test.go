package pki

import (
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
)

// newPlainServerConfig trusts ca.pem in directory as a server that knows no roles does.
func newPlainServerConfig(t *testing.T, server *Credentials, directory string) *tls.Config {
	content, err := os.ReadFile(filepath.Join(directory, AuthorityFile))
	testrequire.NoError(t, err)
	config := server.APIServerConfig()
	config.ClientAuth, config.ClientCAs = tls.RequireAndVerifyClientCert, x509.NewCertPool()
	config.ClientCAs.AppendCertsFromPEM(content)
	return config
}

func TestAuthorityFileAdmitsNoCollectorToPlainServer(t *testing.T) {
	authorityDirectory, nodeDirectory := t.TempDir(), t.TempDir()
	testrequire.NoError(t, newTestAuthority(t).WriteDirectory(authorityDirectory))
	authority, err := LoadAuthority(authorityDirectory)
	testrequire.NoError(t, err)
	controller, collector := issueCredentials(t, authority, RoleController, "c1"), issueCredentials(t, authority, RoleCollector, "k1")
	expected, etcd := Identity{Role: RoleController}, newPlainServerConfig(t, controller, authorityDirectory)
	expectResult(t, "controller", runHandshake(controller.ClientConfig(expected), etcd), "")
	expectResult(t, "collector", runHandshake(collector.ClientConfig(expected), etcd), "unknown authority")

	testrequire.NoError(t, controller.WriteDirectory(nodeDirectory))
	expectResult(t, "collector to an agent with another TLS library", runHandshake(collector.ClientConfig(expected), newPlainServerConfig(t, controller, nodeDirectory)), "")
}

func TestEarlierAuthorityCertifiesCollectorsItself(t *testing.T) {
	authority, err := newAuthority(time.Hour, &x509.Certificate{Subject: pkix.Name{CommonName: "hoptrace CA"}})
	testrequire.NoError(t, err)
	controller, collector := issueCredentials(t, authority, RoleController, "c1"), issueCredentials(t, authority, RoleCollector, "k1")
	expectResult(t, "collector", runHandshake(collector.ClientConfig(Identity{Role: RoleController}), controller.ServerConfig(RoleCollector)), "")
	if issuers := controller.ListCollectorIssuers(); len(issuers) != 1 || !issuers[0].Equal(authority.certificate) {
		t.Errorf("the collectors have %d issuers, expected only the authority", len(issuers))
	}
}
