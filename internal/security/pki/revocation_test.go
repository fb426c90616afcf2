package pki

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
)

func TestRevocationRefusesNewAndOpenConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		authority, authorityDirectory := newTestAuthority(t), t.TempDir()
		testrequire.NoError(t, authority.WriteDirectory(authorityDirectory))
		createNode := func(role Role, name string) *Credentials {
			directory := t.TempDir()
			testrequire.NoError(t, issueCredentials(t, authority, role, name).WriteDirectory(directory))
			credentials, err := LoadCredentials(directory, role)
			testrequire.NoError(t, err)
			return credentials
		}
		agent, revokedAgent := createNode(RoleAgent, "hv-1"), createNode(RoleAgent, "hv-1")
		collector, revokedCollector := createNode(RoleCollector, "k"), createNode(RoleCollector, "k")
		// connect leaves an idle connection, and returns a flag that is set when the client sees its end.
		connect := func(client *Credentials) (serverEnd *tls.Conn, isClosed *atomic.Bool) {
			clientPipe, serverPipe := net.Pipe()
			isClosed = &atomic.Bool{}
			go func() {
				_, _ = io.Copy(io.Discard, tls.Client(clientPipe, client.AgentClientConfig("hv-1")))
				isClosed.Store(true)
			}()
			serverEnd = agent.NewServerConnection(serverPipe, agent.AgentServerConfig())
			testrequire.NoError(t, serverEnd.Handshake())
			return serverEnd, isClosed
		}
		validConnection, isValidClosed := connect(collector)
		_, isRevokedClosed := connect(revokedCollector)
		time.Sleep(reloadInterval * 5 / 2)

		for _, node := range []*Credentials{revokedAgent, revokedCollector, revokedCollector} {
			_, err := Revoke(authorityDirectory, node.Directory())
			testrequire.NoError(t, err)
		}
		authority, err := LoadAuthority(authorityDirectory)
		testrequire.NoError(t, err)
		if count := strings.Count(string(authority.trusted.encoded), revocationPrefix); count != 2 {
			t.Errorf("ca.pem has %d revocations, expected 2", count)
		}
		for node, expectedError := range map[*Credentials]string{agent: "", collector: "", revokedAgent: "is revoked"} {
			_, err = authority.Renew(node.Directory(), 0)
			expectResult(t, "renewal", err, expectedError)
		}
		time.Sleep(reloadInterval)
		synctest.Wait()

		if isValidClosed.Load() || !isRevokedClosed.Load() {
			t.Errorf("closed = %t with a valid key and %t with a revoked one, expected false and true", isValidClosed.Load(), isRevokedClosed.Load())
		}
		testrequire.NoError(t, validConnection.Close())
		time.Sleep(reloadInterval)
		agent.monitor.mutex.Lock()
		if len(agent.monitor.callbacksByKey) != 0 || agent.monitor.isScheduled {
			t.Errorf("without connections, %d keys are monitored and isScheduled is %t", len(agent.monitor.callbacksByKey), agent.monitor.isScheduled)
		}
		agent.monitor.mutex.Unlock()
		expectResult(t, "valid keys", runHandshake(collector.AgentClientConfig("hv-1"), agent.AgentServerConfig()), "")
		expectResult(t, "revoked client", runHandshake(revokedCollector.AgentClientConfig("hv-1"), agent.AgentServerConfig()), "is revoked")
		expectResult(t, "revoked server", runHandshake(collector.AgentClientConfig("hv-1"), revokedAgent.AgentServerConfig()), "is revoked")
	})
}

func TestMalformedRevocationIsAnError(t *testing.T) {
	authority, directory := newTestAuthority(t), t.TempDir()
	testrequire.NoError(t, authority.WriteDirectory(directory))
	digits := strings.Repeat("aB", 32)
	for line, expectedError := range map[string]string{
		"revoked sha256:" + digits + "\r\n": "", "revoked sha256:" + digits[1:]: "64 hexadecimal digits", " Revoked " + digits: "64 hexadecimal digits",
	} {
		testrequire.NoError(t, os.WriteFile(filepath.Join(directory, AuthorityFile), []byte(string(authority.trusted.encoded)+line), 0o600))
		_, err := LoadAuthority(directory)
		expectResult(t, line, err, expectedError)
	}
}

func FuzzParseRevokedKeys(f *testing.F) {
	f.Add([]byte("revoked sha256:" + strings.Repeat("0", 64) + " agent \"hv-1\"\nrevoked \n"))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		revokedKeys, _ := parseRevokedKeys(encoded)
		for keyHash := range revokedKeys {
			if len(keyHash) != len("sha256:")+64 {
				t.Errorf("the revoked key %q has %d bytes", keyHash, len(keyHash))
			}
		}
	})
}

func TestConcurrentRevocationsAllStay(t *testing.T) {
	const keyCount = 32
	directory := t.TempDir()
	testrequire.NoError(t, newTestAuthority(t).WriteDirectory(directory))
	var group errgroup.Group
	for index := range keyCount {
		group.Go(func() error { return RevokeKey(directory, hashKey([]byte{byte(index)}), "collector") })
	}
	testrequire.NoError(t, group.Wait())
	if trusted, err := loadTrustBundle(directory); err != nil || len(trusted.revokedKeys) != keyCount {
		t.Errorf("ca.pem is %s with error %v, expected %d revoked keys", trusted.encoded, err, keyCount)
	}
}

func TestNewAuthorityAdoptsTheRevocationsOfItsNodes(t *testing.T) {
	oldDirectory, newDirectory, kept, leaked := t.TempDir(), t.TempDir(), t.TempDir(), t.TempDir()
	old := newTestAuthority(t)
	testrequire.NoError(t, errors.Join(old.WriteDirectory(oldDirectory), newTestAuthority(t).WriteDirectory(newDirectory),
		issueCredentials(t, old, RoleCollector, "kept").WriteDirectory(kept), issueCredentials(t, old, RoleCollector, "leaked").WriteDirectory(leaked)))
	_, err := Revoke(oldDirectory, leaked)
	testrequire.NoError(t, err)
	for _, directory := range []string{oldDirectory, newDirectory} {
		testrequire.NoError(t, AdoptRevocations(directory, []string{leaked, kept}))
		authority, err := LoadAuthority(directory)
		testrequire.NoError(t, err)
		if _, err := authority.Renew(leaked, 0); !errors.Is(err, errRevoked) {
			t.Errorf("the renewal of the leaked key has the error %v, expected %v", err, errRevoked)
		}
		renewed, err := authority.Renew(kept, 0)
		if err != nil || len(renewed.getMaterial().trusted.revokedKeys) != 1 {
			t.Fatalf("the renewal has the error %v, expected none and one revoked key", err)
		}
	}
}
