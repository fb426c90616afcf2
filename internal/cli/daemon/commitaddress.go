package daemon

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/internal/security/pki"
	"github.com/curiocloud/hoptrace/internal/util/contexttime"
	"github.com/curiocloud/hoptrace/internal/verdict/commit"
)

// serveCollector takes ownership of connection, which has come in at --store-address.
func (p *controllerProcess) serveCollector(connection *tls.Conn) {
	defer connection.Close()
	ctx, cancel := context.WithTimeout(context.Background(), dialTimeout)
	defer cancel()
	if err := connection.HandshakeContext(ctx); err != nil {
		if !errors.Is(err, io.EOF) { // A check of the port is no failure.
			p.logger.Warn("a TLS handshake at the store address failed", "client_address", connection.RemoteAddr().String(), "error", commit.ExplainHandshakeError(err))
		}
		return
	}
	state := connection.ConnectionState()
	identity, _ := pki.ParseIdentity(state.PeerCertificates[0]) // The handshake has parsed it.
	if state.NegotiatedProtocol != commit.ProtocolName {
		p.logger.Warn("refused a collector that asks for direct access to the store; upgrade it",
			"collector", identity.Name, "protocol", state.NegotiatedProtocol, "expected_protocol", commit.ProtocolName)
	} else if p.mayOpenExternalEtcd(state.PeerCertificates[0]) {
		p.logger.Error("refused a collector whose certificate the external etcd accepts, because an earlier release issued it; destroy its key, and issue it a new directory", "collector", identity.Name)
	} else if service := p.controller.Load(); service != nil {
		service.ServeCollector(connection, identity.Name)
	}
}

// mayOpenExternalEtcd reports whether a collector's certificate is from an authority that checkEtcdClients lets etcd trust.
func (p *controllerProcess) mayOpenExternalEtcd(certificate *x509.Certificate) bool {
	options := &p.options.remoteStore
	return p.hasExternalEtcd.Load() && options.certificatePath == "" &&
		!slices.ContainsFunc(p.credentials.ListCollectorIssuers(), func(issuer *x509.Certificate) bool { return bytes.Equal(issuer.RawSubject, certificate.RawIssuer) })
}

// serveStoreAddress accepts collectors until ctx ends, for a controller without an embedded member to do so.
func (p *controllerProcess) serveStoreAddress(ctx context.Context) error {
	listener, err := net.Listen("tcp", p.options.storeAddress)
	if err != nil {
		return fmt.Errorf("--store-address is %q: %w", p.options.storeAddress, err)
	}
	config := p.credentials.ServerConfig(pki.RoleCollector)
	config.NextProtos = []string{commit.ProtocolName}
	context.AfterFunc(ctx, func() { _ = listener.Close() }) // It interrupts Accept.
	for {
		connection, err := listener.Accept()
		if err == nil {
			go p.serveCollector(p.credentials.NewServerConnection(connection, config))
		} else if !contexttime.Sleep(ctx, 100*time.Millisecond) { // Other errors, such as a lack of descriptors, pass.
			return nil
		}
	}
}

// getAdvertisedStoreAddress returns "" if collectors cannot learn this controller's address from the others.
func (p *controllerProcess) getAdvertisedStoreAddress() string {
	if p.member != nil {
		return p.member.GetAdvertisedClientAddress()
	}
	if address := cmp.Or(p.options.storeAdvertiseAddress, p.options.storeAddress); isDialable(address) {
		return address
	}
	return ""
}

func isDialable(address string) bool {
	host, _, err := net.SplitHostPort(address)
	return err == nil && host != "" && !net.ParseIP(host).IsUnspecified()
}
