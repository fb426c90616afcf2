package pki

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
)

// CheckRevocation is a tls.Config.VerifyConnection that refuses a peer whose key the current ca.pem revokes.
func (c *Credentials) CheckRevocation(state tls.ConnectionState) error {
	return c.getMaterial().trusted.checkRevocation(state.PeerCertificates[0])
}

// MonitorTransport makes transport close each connection within a second of the revocation of its server's key. transport must be
// unused, and have a DialContext, a TLSHandshakeTimeout and a TLSClientConfig that needs no host name.
func (c *Credentials) MonitorTransport(transport *http.Transport) {
	transport.DialTLSContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		dialled, err := transport.DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		ctx, cancel := context.WithTimeout(ctx, transport.TLSHandshakeTimeout)
		defer cancel()
		connection := tls.Client(c.monitorPeer(dialled, transport.TLSClientConfig))
		if err := connection.HandshakeContext(ctx); err != nil {
			_ = connection.Close() // The handshake's error is the cause.
			return nil, err
		}
		return connection, nil
	}
}
