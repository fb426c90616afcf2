package pki

import (
	"crypto/tls"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
)

// writeAPICertificate writes a certificate of operator for host, which lasts an hour, and returns its files. It lacks the name of a role.
func writeAPICertificate(t *testing.T, operator *Authority, directory, host string) (certificatePath, keyPath string) {
	issued, err := operator.Issue(Request{Identity: Identity{RoleController, "api"}})
	testrequire.NoError(t, err)
	pair := issued.getMaterial().pair
	template := *pair.Leaf
	template.DNSNames = []string{host}
	pair.Leaf, err = signCertificate(&template, time.Hour, pair.Leaf.PublicKey, operator.certificate, operator.key)
	testrequire.NoError(t, err)
	pair.Certificate = [][]byte{pair.Leaf.Raw}
	testrequire.NoError(t, issued.WriteDirectory(directory))
	return filepath.Join(directory, CertificateFile), filepath.Join(directory, KeyFile)
}

func TestStolenKeysServeAnOrdinaryClientOnlyUntilTheAPICertificateExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, operator, directory := newTestAuthority(t), newTestAuthority(t), t.TempDir()
		node := issueCredentials(t, cluster, RoleController, "c1")
		load := func(directory string) *tls.Config {
			certificatePath, keyPath := writeAPICertificate(t, operator, directory, "api.example.net")
			certificate, err := LoadAPICertificate(certificatePath, keyPath, node)
			testrequire.NoError(t, err)
			return certificate.ServerConfig()
		}
		renewed, stolen := load(directory), load(t.TempDir())
		client := &tls.Config{RootCAs: operator.Pool(), ServerName: "api.example.net"}
		testrequire.NoError(t, runHandshake(client, stolen))
		testrequire.NoError(t, runHandshake(&tls.Config{RootCAs: cluster.Pool(), ServerName: RoleController.DNSName()}, renewed))
		time.Sleep(time.Hour + time.Second)
		writeAPICertificate(t, operator, directory, "api.example.net")
		testrequire.NoError(t, runHandshake(client, renewed))
		for name, server := range map[string]*tls.Config{"expired API certificate": stolen, "node's certificate": node.APIServerConfig()} {
			if runHandshake(client, server) == nil {
				t.Errorf("the client accepts the %s, expected an error", name)
			}
		}
	})
}

func TestAPICertificateForANameOfTheNodeIsRefused(t *testing.T) {
	node, err := newTestAuthority(t).Issue(Request{Identity: Identity{RoleController, "c1"}, Hosts: []string{"c1.example.net"}})
	testrequire.NoError(t, err)
	certificatePath, keyPath := writeAPICertificate(t, newTestAuthority(t), t.TempDir(), "*.example.net")
	if _, err := LoadAPICertificate(certificatePath, keyPath, node); !strings.Contains(fmt.Sprint(err), "valid for c1.example.net") {
		t.Errorf("the error is %v, expected one that names c1.example.net", err)
	}
}
