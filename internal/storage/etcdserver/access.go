package etcdserver

import (
	"context"
	"errors"
	"io"
	"net"
	"time"

	"google.golang.org/grpc/credentials"

	"github.com/curiocloud/hoptrace/internal/security/pki"
	"github.com/curiocloud/hoptrace/internal/verdict/commit"
)

// clientDispatcher makes the handshakes of the store address. Only a controller's connection reaches etcd; a
// collector's goes to Config.ServeCollector.
type clientDispatcher struct {
	credentials.TransportCredentials
	config Config
	// ctx ends the handshakes. gRPC waits for them when it stops, so a stalled client would delay the exit by minutes.
	ctx context.Context
	// admit returns the connection to use in place of its argument, or closes it and returns an error.
	admit func(net.Conn) (net.Conn, error)
}

func (d clientDispatcher) ServerHandshake(rawConnection net.Conn) (net.Conn, credentials.AuthInfo, error) {
	rawConnection, err := d.admit(rawConnection)
	if err != nil {
		return nil, nil, err
	}
	config := d.config.Credentials.ServerConfig(pki.RoleController, pki.RoleCollector)
	config.NextProtos = []string{"h2", commit.ProtocolName}
	connection := d.config.Credentials.NewServerConnection(rawConnection, config)
	if err := connection.HandshakeContext(d.ctx); err != nil { // gRPC sets a deadline.
		_ = connection.Close()                             // The connection is being discarded.
		if !errors.Is(err, io.EOF) && d.ctx.Err() == nil { // A check of the port is no failure.
			d.config.Logger.Warn("a TLS handshake at the store address failed", "client_address", rawConnection.RemoteAddr().String(), "error", commit.ExplainHandshakeError(err))
		}
		return nil, nil, err
	}
	state := connection.ConnectionState()
	if identity, _ := pki.ParseIdentity(state.PeerCertificates[0]); identity.Role == pki.RoleController { // The handshake has parsed it.
		return connection, credentials.TLSInfo{State: state}, nil
	}
	if d.config.ServeCollector == nil {
		return nil, nil, errors.Join(errors.New("this member serves no collectors"), connection.Close())
	}
	_ = connection.SetDeadline(time.Time{}) // The next read reports a closed connection.
	go d.config.ServeCollector(connection)
	return nil, nil, credentials.ErrConnDispatched
}
