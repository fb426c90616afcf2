package switchhost

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/internal/security/pki"
	"github.com/curiocloud/hoptrace/internal/util/contexttime"
)

const (
	// handshakeTimeout is that of package agent.
	handshakeTimeout = 40 * time.Second
	// partitionPollInterval is how often a waiting handshake checks whether its partition has ended.
	partitionPollInterval = 10 * time.Millisecond
)

// deferCertificate sets loadTLSConfig, and returns the agent's signer. Both issue the certificate at their first use.
func (s *hostedSwitch) deferCertificate() agent.Signer {
	loadCredentials := sync.OnceValues(func() (*pki.Credentials, error) {
		return s.worker.fleet.authority.Issue(pki.Request{Identity: pki.Identity{Role: pki.RoleAgent, Name: s.id}})
	})
	s.loadTLSConfig = sync.OnceValues(func() (*tls.Config, error) {
		credentials, err := loadCredentials()
		if err != nil {
			return nil, err
		}
		return credentials.AgentServerConfig(), nil
	})
	return lazySigner{s.id, loadCredentials}
}

// acceptConnections serves each waiting connection in a goroutine of the fleet.
func (s *hostedSwitch) acceptConnections() (hasBacklog bool) {
	f := s.worker.fleet
	for {
		descriptor, _, err := unix.Accept4(s.listener, unix.SOCK_CLOEXEC)
		if err != nil {
			if !errors.Is(err, unix.EAGAIN) {
				s.logConnectionError(fmt.Errorf("accept: %w", err))
			}
			return false
		}
		f.connections.Go(func() {
			if err := s.serveDescriptor(f.context, descriptor); err != nil {
				s.logConnectionError(err)
			}
		})
	}
}

func (s *hostedSwitch) logConnectionError(err error) {
	s.worker.fleet.errorLogLimit.Do(func() { slog.Error("cannot serve a collector's connection", "switch", s.id, "error", err) })
}

// serveDescriptor returns only errors of this process. A connection that fails concerns its collector, which dials again.
func (s *hostedSwitch) serveDescriptor(ctx context.Context, descriptor int) error {
	file := os.NewFile(uintptr(descriptor), s.id)
	connection, err := net.FileConn(file)
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	}
	defer connection.Close()
	socket := connection.(*net.TCPConn)
	if !s.injector.HasAgent() {
		return s.silenceConnection(socket)
	}
	config, err := s.loadTLSConfig()
	if err != nil {
		return err
	}
	secured := tls.Server(connection, config)
	if collector, isAuthenticated := s.authenticateCollector(ctx, secured); isAuthenticated {
		ctx, disconnect := context.WithCancel(ctx)
		defer disconnect()
		_ = agent.ServeExchange(ctx, poweredConnection{agent.NewConnection(secured), s, socket}, func(notify func()) agent.Exchange {
			return samplerObserver{s.injector.OpenLink(collector, notify, disconnect), s}
		})
	}
	return nil
}

// authenticateCollector performs the handshake once the switch is reachable, and returns the collector's name.
func (s *hostedSwitch) authenticateCollector(ctx context.Context, connection *tls.Conn) (name string, isAuthenticated bool) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	for s.injector.IsUnreachable() {
		if !contexttime.Sleep(ctx, partitionPollInterval) {
			return "", false
		}
	}
	if connection.HandshakeContext(ctx) != nil {
		return "", false
	}
	identity, err := pki.ParseIdentity(connection.ConnectionState().PeerCertificates[0])
	return identity.Name, err == nil
}
