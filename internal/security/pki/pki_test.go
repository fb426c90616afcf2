package pki

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
)

func newTestAuthority(t testing.TB) *Authority {
	authority, err := NewAuthority(0)
	testrequire.NoError(t, err)
	return authority
}

func issueCredentials(t testing.TB, authority *Authority, role Role, name string, hosts ...string) *Credentials {
	credentials, err := authority.Issue(Request{Identity: Identity{Role: role, Name: name}, Hosts: hosts})
	testrequire.NoError(t, err)
	return credentials
}

// runHandshake returns nil if both sides accept the connection.
func runHandshake(clientConfig, serverConfig *tls.Config) error {
	clientPipe, serverPipe := net.Pipe()
	serverResult := make(chan error, 1)
	go func() {
		defer serverPipe.Close()
		serverResult <- tls.Server(timedConnection{serverPipe}, serverConfig).Handshake()
	}()
	err := tls.Client(timedConnection{clientPipe}, clientConfig).Handshake()
	if err == nil {
		_, _ = io.Copy(io.Discard, clientPipe)
	}
	clientPipe.Close()
	return errors.Join(err, <-serverResult)
}

// timedConnection gives up on a write that nobody reads, such as an alert in the middle of a flight.
type timedConnection struct{ net.Conn }

func (c timedConnection) Write(content []byte) (int, error) {
	if err := c.SetWriteDeadline(time.Now().Add(time.Minute)); err != nil {
		return 0, err
	}
	return c.Conn.Write(content)
}

func expectResult(t *testing.T, description string, err error, expectedError string) {
	t.Helper()
	if (err == nil) != (expectedError == "") || err != nil && !strings.Contains(err.Error(), expectedError) {
		t.Errorf("%s: error is %v, expected %q", description, err, expectedError)
	}
}

func TestHandshakeChecksRoleAndName(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		authority, foreignAuthority := newTestAuthority(t), newTestAuthority(t)
		agent := issueCredentials(t, authority, RoleAgent, "hv-1")
		collector := issueCredentials(t, authority, RoleCollector, "k1")
		controller := issueCredentials(t, authority, RoleController, "c1", "API.example.net", "192.0.2.1", "2001:db8::1")
		foreignCollector := issueCredentials(t, foreignAuthority, RoleCollector, "k1")
		foreignCollector.current.Load().trusted = authority.trusted
		newOrdinaryClient := func(host string) *tls.Config { return &tls.Config{RootCAs: authority.Pool(), ServerName: host} }
		for _, test := range []struct {
			name           string
			client, server *tls.Config
			expectedError  string
		}{
			{"collector to agent", collector.AgentClientConfig("hv-1"), agent.AgentServerConfig(), ""},
			{"agent of another switch", collector.AgentClientConfig("hv-2"), agent.AgentServerConfig(), `expected agent "hv-2"`},
			{"empty switch ID", collector.AgentClientConfig(""), agent.AgentServerConfig(), "switchID is empty"},
			{"collector named like the switch", collector.AgentClientConfig("k1"), collector.AgentServerConfig(), `the server is collector "k1"`},
			{"server without the protocol", collector.AgentClientConfig("hv-1"), agent.ServerConfig(RoleCollector), "application protocol"},
			{"controller to agent", controller.AgentClientConfig("hv-1"), agent.AgentServerConfig(), "expected one of the roles"},
			{"agent to agent", agent.AgentClientConfig("hv-1"), agent.AgentServerConfig(), "incompatible key usage"},
			{"client of another authority", foreignCollector.AgentClientConfig("hv-1"), agent.AgentServerConfig(), "unknown authority"},
			{"server of another authority", controller.ClientConfig(Identity{Role: RoleCollector}), foreignCollector.ServerConfig(RoleController), "unknown authority"},
			{"any name of the role", controller.ClientConfig(Identity{Role: RoleCollector}), collector.ServerConfig(RoleController), ""},
			{"no client certificate", newOrdinaryClient("192.0.2.1"), controller.ServerConfig(RoleCollector), "didn't provide a certificate"},
			{"API by host name", newOrdinaryClient("api.example.net"), controller.APIServerConfig(), ""},
			{"API by IPv6 address", newOrdinaryClient("2001:db8::1"), controller.APIServerConfig(), ""},
			{"API by another name", newOrdinaryClient("other.example.net"), controller.APIServerConfig(), "not other.example.net"},
		} {
			expectResult(t, test.name, runHandshake(test.client, test.server), test.expectedError)
		}
	})
}

func TestIssueRejectsInvalidRequests(t *testing.T) {
	authority := newTestAuthority(t)
	controller := Identity{Role: RoleController, Name: "c1"}
	for expectedError, request := range map[string]Request{
		`role is "switch"`:                   {Identity: Identity{Role: "switch", Name: "a"}},
		`name is ""`:                         {Identity: Identity{Role: RoleAgent}},
		`name is "a\nb"`:                     {Identity: Identity{Role: RoleAgent, Name: "a\nb"}},
		"only a controller":                  {Identity: Identity{Role: RoleAgent, Name: "a"}, Hosts: []string{"api.example.net"}},
		`host is "collector.role.hoptrace.`:  {Identity: controller, Hosts: []string{strings.ToUpper(RoleCollector.DNSName())}},
		`host is "*.example.net"`:            {Identity: controller, Hosts: []string{"*.example.net"}},
		`host is "c1:7443"`:                  {Identity: controller, Hosts: []string{"c1:7443"}},
		"validity is -1s, expected a positi": {Identity: controller, Validity: -time.Second},
	} {
		_, err := authority.Issue(request)
		expectResult(t, "Issue", err, expectedError)
	}
}

func TestRunningNodeUsesRenewedFiles(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		authorityDirectory, nodeDirectory := t.TempDir(), t.TempDir()
		testrequire.NoError(t, newTestAuthority(t).WriteDirectory(authorityDirectory))
		expectResult(t, "second authority", newTestAuthority(t).WriteDirectory(authorityDirectory), "never replaced")
		authority, err := LoadAuthority(authorityDirectory)
		testrequire.NoError(t, err)
		issued, err := authority.Issue(Request{Identity: Identity{Role: RoleController, Name: "c1"}, Hosts: []string{"192.0.2.1"}, Validity: time.Hour})
		testrequire.NoError(t, err)
		testrequire.NoError(t, issued.WriteDirectory(nodeDirectory))
		_, err = LoadCredentials(nodeDirectory, RoleCollector)
		expectResult(t, "wrong role", err, "expected role collector")
		running, err := LoadCredentials(nodeDirectory, RoleController)
		testrequire.NoError(t, err)
		client, server := &tls.Config{RootCAs: authority.Pool(), ServerName: "192.0.2.1"}, running.APIServerConfig()

		time.Sleep(2 * time.Hour)
		expectResult(t, "after expiry", runHandshake(client, server), "expired")
		_, err = authority.Renew(nodeDirectory, 0)
		testrequire.NoError(t, err)
		time.Sleep(reloadInterval)
		expectResult(t, "after renewal", runHandshake(client, server), "")

		testrequire.NoError(t, os.WriteFile(filepath.Join(nodeDirectory, CertificateFile), []byte("partial"), 0o644))
		time.Sleep(reloadInterval)
		expectResult(t, "with an invalid file", runHandshake(client, server), "")
		testrequire.NoError(t, issueCredentials(t, authority, RoleController, "c2").WriteDirectory(nodeDirectory))
		time.Sleep(reloadInterval)
		expectResult(t, "with the files of another node", runHandshake(client, server), "")
	})
}

func TestTrustBundleAdmitsTwoAuthorities(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		oldAuthority, newAuthority := newTestAuthority(t), newTestAuthority(t)
		directory := t.TempDir()
		testrequire.NoError(t, issueCredentials(t, oldAuthority, RoleAgent, "hv-1").WriteDirectory(directory))
		agent, err := LoadCredentials(directory, RoleAgent)
		testrequire.NoError(t, err)
		bundle := string(newAuthority.trusted.encoded) + string(oldAuthority.trusted.encoded)
		newAuthority.trusted, err = parseTrustBundle([]byte(bundle))
		testrequire.NoError(t, err)
		client, server := issueCredentials(t, newAuthority, RoleCollector, "k1").AgentClientConfig("hv-1"), agent.AgentServerConfig()
		expectResult(t, "before the bundle", runHandshake(client, server), "unknown authority")

		testrequire.NoError(t, os.WriteFile(filepath.Join(directory, AuthorityFile), []byte("\ufeff"+strings.ReplaceAll(bundle, "\n", "\r\n")), 0o644))
		time.Sleep(reloadInterval)
		expectResult(t, "after the bundle", runHandshake(client, server), "")
	})
}
