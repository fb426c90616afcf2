package pki

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
)

// dialAgent connects collector to an agent with serverConfig, and reads its session ticket.
func dialAgent(collector *Credentials, switchID string, agent *Credentials, serverConfig *tls.Config) (didResume bool, err error) {
	// net.Pipe has no buffer, and the agent writes its ticket before it has read the whole handshake.
	descriptors, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0)
	if err != nil {
		return false, err
	}
	var ends [2]net.Conn
	for index, descriptor := range descriptors {
		file := os.NewFile(uintptr(descriptor), "socket")
		ends[index], err = net.FileConn(file)
		if err = errors.Join(err, file.Close()); err != nil {
			return false, err
		}
	}
	serverResult := make(chan error, 1)
	go func() {
		server := agent.NewServerConnection(ends[1], serverConfig)
		defer server.Close()
		serverResult <- server.Handshake()
	}()
	client := tls.Client(ends[0], collector.ResumingAgentClientConfig(switchID))
	if err = client.Handshake(); err == nil {
		_, err = io.Copy(io.Discard, client)
	}
	return client.ConnectionState().DidResume, errors.Join(err, ends[0].Close(), <-serverResult)
}

func TestResumedSessionsAreAsStrictAsNewOnes(t *testing.T) {
	type fixture struct {
		authority                          *Authority
		authorityDirectory                 string
		collector, agent                   *Credentials
		collectorDirectory, agentDirectory string
		switchID                           string
		serverConfig                       *tls.Config
	}
	revoke := func(t *testing.T, f *fixture, revokedDirectory, informedDirectory string) {
		_, err := Revoke(f.authorityDirectory, revokedDirectory)
		testrequire.NoError(t, err)
		bundle, err := os.ReadFile(filepath.Join(f.authorityDirectory, AuthorityFile))
		testrequire.NoError(t, err)
		testrequire.NoError(t, os.WriteFile(filepath.Join(informedDirectory, AuthorityFile), bundle, 0o644))
	}
	for name, test := range map[string]struct {
		change        func(*testing.T, *fixture)
		resumes       bool
		expectedError string
	}{
		"unchanged files":       {func(*testing.T, *fixture) {}, true, ""},
		"restarted agent":       {func(_ *testing.T, f *fixture) { f.serverConfig = f.agent.AgentServerConfig() }, false, ""},
		"agent without tickets": {func(_ *testing.T, f *fixture) { f.serverConfig.SessionTicketsDisabled = true }, false, ""},
		"renewed collector": {func(t *testing.T, f *fixture) {
			_, err := f.authority.Renew(f.collectorDirectory, 0)
			testrequire.NoError(t, err)
		}, false, ""},
		"another switch at the address": {func(_ *testing.T, f *fixture) { f.switchID = "hv-2" }, false, `expected agent "hv-2"`},
		"revoked agent":                 {func(t *testing.T, f *fixture) { revoke(t, f, f.agentDirectory, f.collectorDirectory) }, false, "is revoked"},
		"revoked collector":             {func(t *testing.T, f *fixture) { revoke(t, f, f.collectorDirectory, f.agentDirectory) }, true, "is revoked"},
		"expired agent":                 {func(*testing.T, *fixture) { time.Sleep(2 * time.Hour) }, false, "expired"},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := &fixture{authority: newTestAuthority(t), authorityDirectory: t.TempDir(), collectorDirectory: t.TempDir(), agentDirectory: t.TempDir(), switchID: "hv-1"}
				testrequire.NoError(t, f.authority.WriteDirectory(f.authorityDirectory))
				load := func(request Request, directory string) *Credentials {
					issued, err := f.authority.Issue(request)
					testrequire.NoError(t, err)
					testrequire.NoError(t, issued.WriteDirectory(directory))
					loaded, err := LoadCredentials(directory, request.Role)
					testrequire.NoError(t, err)
					return loaded
				}
				f.collector = load(Request{Identity: Identity{Role: RoleCollector, Name: "k1"}}, f.collectorDirectory)
				f.agent = load(Request{Identity: Identity{Role: RoleAgent, Name: "hv-1"}, Validity: time.Hour}, f.agentDirectory)
				f.serverConfig = f.agent.AgentServerConfig()
				_, err := dialAgent(f.collector, f.switchID, f.agent, f.serverConfig)
				testrequire.NoError(t, err)

				test.change(t, f)
				time.Sleep(2 * reloadInterval)
				didResume, err := dialAgent(f.collector, f.switchID, f.agent, f.serverConfig)
				if expectResult(t, "second connection", err, test.expectedError); didResume != test.resumes {
					t.Errorf("DidResume = %t, expected %t", didResume, test.resumes)
				}
				time.Sleep(reloadInterval) // The monitor of revocations ends.
			})
		})
	}
}

func TestAgentSessionsAreBounded(t *testing.T) {
	authority := newTestAuthority(t)
	collector, agent := issueCredentials(t, authority, RoleCollector, "k1"), issueCredentials(t, authority, RoleAgent, "hv-1")
	sessions := map[string]encodedSession{}
	for index := range maxAgentSessionCount {
		sessions[fmt.Sprint("other-", index)] = encodedSession{}
	}
	collector.getMaterial().agentSessions.bySwitchID = sessions
	_, err := dialAgent(collector, "hv-1", agent, agent.AgentServerConfig())
	testrequire.NoError(t, err)
	if len(sessions) != maxAgentSessionCount || sessions["hv-1"].ticket == nil {
		t.Errorf("%d sessions are kept and that of hv-1 is %v, expected %d with it", len(sessions), sessions["hv-1"], maxAgentSessionCount)
	}
}

// BenchmarkDialAgent measures both sides of a connection from a collector to an agent. Run it with -cpu 1.
func BenchmarkDialAgent(b *testing.B) {
	authority := newTestAuthority(b)
	collector, agent := issueCredentials(b, authority, RoleCollector, "k1"), issueCredentials(b, authority, RoleAgent, "hv-1")
	for _, resumes := range []bool{false, true} {
		serverConfig := agent.AgentServerConfig()
		serverConfig.SessionTicketsDisabled = !resumes
		b.Run(fmt.Sprint("resumes=", resumes), func(b *testing.B) {
			for b.Loop() {
				_, err := dialAgent(collector, "hv-1", agent, serverConfig)
				testrequire.NoError(b, err)
			}
			session := collector.getMaterial().agentSessions.bySwitchID["hv-1"]
			b.ReportMetric(float64(cap(session.ticket)+cap(session.state)), "session-bytes")
		})
	}
}
