package pki

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"syscall"
)

// monitoredConn is the transport of a server's TLS connection.
type monitoredConn struct {
	net.Conn
	// stopMonitoring ends the context for which the client's key is monitored.
	stopMonitoring context.CancelFunc
}

func (c monitoredConn) Close() error {
	c.stopMonitoring()
	return c.Conn.Close()
}

// SyscallConn gives access to the options of the socket.
func (c monitoredConn) SyscallConn() (syscall.RawConn, error) {
	if socket, isSocket := c.Conn.(syscall.Conn); isSocket {
		return socket.SyscallConn()
	}
	return nil, errors.ErrUnsupported
}

// NewServerConnection is tls.Server for a config from c. If config requires a client certificate, transport is closed
// within a second of the revocation of its key. The caller must close the result, even after a failed handshake.
func (c *Credentials) NewServerConnection(transport net.Conn, config *tls.Config) *tls.Conn {
	if config.ClientAuth == tls.NoClientCert {
		return tls.Server(transport, config)
	}
	return tls.Server(c.monitorPeer(transport, config))
}

// monitorPeer returns the arguments for a TLS connection that is closed when its peer's key is revoked.
func (c *Credentials) monitorPeer(transport net.Conn, config *tls.Config) (net.Conn, *tls.Config) {
	ctx, cancel := context.WithCancel(context.Background())
	monitored, monitoringConfig := monitoredConn{transport, cancel}, config.Clone()
	monitoringConfig.VerifyConnection = func(state tls.ConnectionState) error {
		if err := config.VerifyConnection(state); err != nil {
			return err
		}
		// The connection's user learns of the closing from its next call.
		context.AfterFunc(ctx, c.AfterRevocation(state.PeerCertificates[0], func() { _ = monitored.Close() }))
		return nil
	}
	return monitored, monitoringConfig
}

// NewListener is tls.NewListener with the connections of NewServerConnection.
func (c *Credentials) NewListener(inner net.Listener, config *tls.Config) net.Listener {
	return listener{inner, c, config}
}

type listener struct {
	net.Listener
	credentials *Credentials
	config      *tls.Config
}

func (l listener) Accept() (net.Conn, error) {
	transport, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return l.credentials.NewServerConnection(transport, l.config), nil
}
