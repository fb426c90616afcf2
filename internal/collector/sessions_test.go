package collector

import (
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/curiocloud/hoptrace/agent/wire"
	"github.com/curiocloud/hoptrace/internal/security/pki"
	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
	"github.com/curiocloud/hoptrace/internal/verdict/fact"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestCollectorWithAStuckLoopEndsItsSessionUntilTheLoopRuns(t *testing.T) {
	t.Parallel()
	authority, err := pki.NewAuthority(time.Hour)
	check(t, err)
	issueCredentials := func(role pki.Role) *pki.Credentials {
		credentials, err := authority.Issue(pki.Request{Identity: pki.Identity{Role: role, Name: "node"}})
		check(t, err)
		return credentials
	}
	listener, err := tls.Listen("tcp", "127.0.0.1:0", issueCredentials(pki.RoleController).ServerConfig(pki.RoleCollector))
	check(t, err)
	defer listener.Close()
	c := New(Config{
		ControllerAddresses: []string{listener.Addr().String()}, Credentials: issueCredentials(pki.RoleCollector), Dialer: &net.Dialer{}, Logger: slog.New(slog.DiscardHandler),
	})
	var runner sync.WaitGroup
	t.Cleanup(runner.Wait)
	runner.Go(func() { _ = c.Run(t.Context()) })
	acceptSession := func() *wire.Conn {
		connection, err := listener.Accept()
		check(t, err)
		t.Cleanup(func() { _ = connection.Close() })
		session := wire.NewConn(connection)
		check(t, session.Receive(&pb.CollectorReport{}))
		return session
	}
	session := acceptSession()
	exchangeTick := func() error {
		return errors.Join(session.Send(&pb.ControllerMessage{Tick: &pb.Tick{MaxEvidenceFormat: fact.FormatVersion}}), session.Receive(&pb.CollectorReport{}))
	}
	check(t, exchangeTick())

	resumed := make(chan struct{})
	c.loop.post(func() {
		select {
		case <-resumed:
		case <-t.Context().Done():
		}
	})
	testrequire.WaitUntil(t, time.Minute, "the session has ended", func() bool { return exchangeTick() != nil })
	if err := c.CheckReady(t.Context()); !errors.Is(err, errStuckLoop) {
		t.Errorf("readiness = %v, expected %v", err, errStuckLoop)
	}
	close(resumed)
	session = acceptSession()
	check(t, exchangeTick())
}
