package pki

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"

	"github.com/curiocloud/hoptrace/agent/wire"
)

// ServerConfig returns a configuration that accepts only clients with one of acceptedRoles.
func (c *Credentials) ServerConfig(acceptedRoles ...Role) *tls.Config {
	return &tls.Config{
		MinVersion:     tls.VersionTLS13,
		GetCertificate: c.getServerCertificate,
		// VerifyConnection verifies the chain, against authorities that may have been reloaded.
		ClientAuth:             tls.RequireAnyClientCert,
		SessionTicketsDisabled: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			peer, err := verifyChain(state.PeerCertificates, c.getMaterial().trusted, x509.ExtKeyUsageClientAuth)
			if err == nil && !slices.Contains(acceptedRoles, peer.Role) {
				return fmt.Errorf("the client is %s, expected one of the roles %v", peer, acceptedRoles)
			}
			return err
		},
	}
}

// ClientConfig returns a configuration that accepts only a server with the expected identity.
// An empty expected.Name accepts every server of the role.
func (c *Credentials) ClientConfig(expected Identity) *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13,
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			return c.getMaterial().pair, nil
		},
		// VerifyConnection replaces the verification by host name.
		InsecureSkipVerify: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			peer, err := verifyChain(state.PeerCertificates, c.getMaterial().trusted, x509.ExtKeyUsageServerAuth)
			if err == nil && (peer.Role != expected.Role || expected.Name != "" && peer.Name != expected.Name) {
				return fmt.Errorf("the server is %s, expected %s", peer, expected)
			}
			return err
		},
	}
}

// AgentServerConfig returns the configuration of an agent's listener, which accepts only collectors.
func (c *Credentials) AgentServerConfig() *tls.Config {
	config := c.ServerConfig(RoleCollector)
	config.NextProtos = []string{wire.ProtocolName}
	// VerifyConnection checks the certificate of a resumed session too. The clones of config must share its ticket keys.
	config.SessionTicketsDisabled, config.WrapSession, config.UnwrapSession = false, config.EncryptTicket, config.DecryptTicket
	return config
}

// AgentClientConfig returns the configuration with which a collector dials the agent of switchID.
func (c *Credentials) AgentClientConfig(switchID string) *tls.Config {
	config := c.ClientConfig(Identity{Role: RoleAgent, Name: switchID})
	config.NextProtos = []string{wire.ProtocolName}
	// crypto/tls generates a P-256 key from a table, five times as fast as an X25519 key.
	config.CurvePreferences = []tls.CurveID{tls.CurveP256}
	config.DynamicRecordSizingDisabled = true
	verifyIdentity := config.VerifyConnection
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if switchID == "" {
			return errors.New("switchID is empty, expected the ID of the dialled switch")
		}
		if state.NegotiatedProtocol != wire.ProtocolName {
			return fmt.Errorf("the application protocol is %q, expected %q", state.NegotiatedProtocol, wire.ProtocolName)
		}
		return verifyIdentity(state)
	}
	return config
}

// APIServerConfig returns the configuration of a controller's API listener. It requests no client
// certificate, because callers authenticate with bearer tokens.
func (c *Credentials) APIServerConfig() *tls.Config {
	return &tls.Config{MinVersion: tls.VersionTLS12, GetCertificate: c.getServerCertificate}
}

// NewAPIClientConfig returns the configuration with which a client that has the content of ca.pem verifies a controller by its host name.
func NewAPIClientConfig(encodedBundle []byte) (*tls.Config, error) {
	trusted, err := parseTrustBundle(bytes.TrimPrefix(encodedBundle, []byte("\ufeff")))
	if err != nil {
		return nil, err
	}
	return trusted.newHostClientConfig(tls.VersionTLS12), nil
}

func (b *trustBundle) newHostClientConfig(minVersion uint16) *tls.Config {
	return &tls.Config{MinVersion: minVersion, RootCAs: b.pool, VerifyConnection: func(state tls.ConnectionState) error {
		return b.checkRevocation(state.PeerCertificates[0])
	}}
}

func (c *Credentials) getServerCertificate(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	return c.getMaterial().pair, nil
}

func verifyChain(chain []*x509.Certificate, trusted *trustBundle, usage x509.ExtKeyUsage) (Identity, error) {
	if len(chain) == 0 {
		return Identity{}, errors.New("the peer presented no certificate")
	}
	options := x509.VerifyOptions{Roots: trusted.pool, Intermediates: x509.NewCertPool(), KeyUsages: []x509.ExtKeyUsage{usage}}
	for _, intermediate := range chain[1:] {
		options.Intermediates.AddCert(intermediate)
	}
	if _, err := chain[0].Verify(options); err != nil {
		return Identity{}, fmt.Errorf("certificate %q: %w", chain[0].Subject.CommonName, err)
	}
	if err := trusted.checkRevocation(chain[0]); err != nil {
		return Identity{}, err
	}
	return ParseIdentity(chain[0])
}
