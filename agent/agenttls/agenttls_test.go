package agenttls

import (
	"crypto/tls"
	"strings"
	"syscall"
	"testing"

	"github.com/curiocloud/hoptrace/internal/security/pki"
)

func TestServerChecksSwitchIDAndAcceptsOnlyCollectors(t *testing.T) {
	authority, err := pki.NewAuthority(0)
	if err != nil {
		t.Fatal(err)
	}
	credentials, err := authority.Issue(pki.Request{Identity: pki.Identity{Role: pki.RoleAgent, Name: "hv-1"}})
	if err != nil {
		t.Fatal(err)
	}
	directory := t.TempDir()
	if err := credentials.WriteDirectory(directory); err != nil {
		t.Fatal(err)
	}
	server, err := LoadServer(directory, "hv-1")
	if err != nil {
		t.Fatal(err)
	}
	listener, err := server.Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			// The agent sets socket options through this interface.
			if _, err := connection.(*tls.Conn).NetConn().(syscall.Conn).SyscallConn(); err != nil {
				t.Error(err)
			}
			_, _ = connection.Write([]byte{1})
			connection.Close()
		}
	}()
	for _, role := range []pki.Role{pki.RoleCollector, pki.RoleController, pki.RoleAgent} {
		client, err := authority.Issue(pki.Request{Identity: pki.Identity{Role: role, Name: "client"}})
		if err != nil {
			t.Fatal(err)
		}
		connection, err := tls.Dial("tcp", listener.Addr().String(), client.AgentClientConfig("hv-1"))
		if err == nil {
			_, err = connection.Read(make([]byte, 1))
			connection.Close()
		}
		if (err == nil) != (role == pki.RoleCollector) {
			t.Errorf("role %s: error is %v, expected only a collector to be accepted", role, err)
		}
	}
	if _, err := LoadServer(directory, "hv-2"); err == nil || !strings.Contains(err.Error(), `expected "hv-2"`) {
		t.Fatalf("error is %v, expected one that names switch hv-2", err)
	}
}
