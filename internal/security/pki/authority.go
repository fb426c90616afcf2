package pki

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"time"
)

// Default lifetimes of certificates.
const (
	DefaultAuthorityValidity = 10 * 365 * 24 * time.Hour
	DefaultNodeValidity      = 365 * 24 * time.Hour
)

// backdating keeps a new certificate valid on a host whose wall clock is behind.
const backdating = 24 * time.Hour

// hostNamePattern excludes wildcards, which could match the DNS name of another role.
var hostNamePattern = regexp.MustCompile(`^[a-z0-9]([a-z0-9_-]*[a-z0-9])?(\.[a-z0-9]([a-z0-9_-]*[a-z0-9])?)*$`)

// Authority is a certificate authority. Its methods are safe for concurrent use.
type Authority struct {
	certificate *x509.Certificate
	key         crypto.Signer
	trusted     *trustBundle
}

// Request describes the certificate of one node.
type Request struct {
	Identity
	// Hosts are the host names and IP addresses by which ordinary HTTPS clients reach a
	// controller's API. Other roles have none.
	Hosts []string
	// Validity is the lifetime of the certificate; zero selects DefaultNodeValidity.
	Validity time.Duration
}

// NewAuthority creates an authority in memory. A zero validity selects DefaultAuthorityValidity.
func NewAuthority(validity time.Duration) (*Authority, error) {
	if validity == 0 {
		validity = DefaultAuthorityValidity
	}
	key, err := generateKey()
	if err != nil {
		return nil, err
	}
	template := &x509.Certificate{Subject: pkix.Name{CommonName: "hoptrace CA"}}
	if err := addCollectorAuthority(template, key, validity); err != nil {
		return nil, err
	}
	return newAuthorityForKey(validity, template, key)
}

// newAuthority completes template, which has the name and the constraints.
func newAuthority(validity time.Duration, template *x509.Certificate) (*Authority, error) {
	key, err := generateKey()
	if err != nil {
		return nil, err
	}
	return newAuthorityForKey(validity, template, key)
}

func newAuthorityForKey(validity time.Duration, template *x509.Certificate, key crypto.Signer) (*Authority, error) {
	certificate, err := signRoot(template, validity, key)
	if err != nil {
		return nil, err
	}
	trusted, err := parseTrustBundle(encodeCertificate(certificate.Raw))
	return &Authority{certificate: certificate, key: key, trusted: trusted}, err
}

func signRoot(template *x509.Certificate, validity time.Duration, key crypto.Signer) (*x509.Certificate, error) {
	// The random suffix distinguishes two authorities in one trust bundle during a rotation.
	template.Subject.CommonName += " " + rand.Text()[:8]
	template.KeyUsage = x509.KeyUsageCertSign
	template.BasicConstraintsValid, template.IsCA, template.MaxPathLenZero = true, true, true
	return signCertificate(template, validity, key.Public(), template, key)
}

// LoadAuthority reads ca.pem and ca-key.pem from directory. The first certificate of ca.pem signs;
// further ones are only passed on to nodes as trusted.
func LoadAuthority(directory string) (*Authority, error) {
	pair, trusted, err := loadKeyPair(directory, AuthorityFile, AuthorityKeyFile)
	if err != nil {
		return nil, err
	}
	return &Authority{certificate: pair.Leaf, key: pair.PrivateKey.(crypto.Signer), trusted: trusted}, nil
}

// WriteDirectory writes ca.pem and ca-key.pem to directory. It never replaces an existing key.
func (a *Authority) WriteDirectory(directory string) error {
	keyPath := filepath.Join(directory, AuthorityKeyFile)
	if _, err := os.Stat(keyPath); !errors.Is(err, fs.ErrNotExist) {
		return errors.Join(fmt.Errorf("cannot create %s: an existing authority is never replaced", keyPath), err)
	}
	return writeKeyAndBundle(directory, AuthorityKeyFile, a.key, a.trusted)
}

// Pool returns the trusted authorities, for clients of the API. The caller must not modify it.
func (a *Authority) Pool() *x509.CertPool { return a.trusted.pool }

// Issue creates a key and a certificate in memory.
func (a *Authority) Issue(request Request) (*Credentials, error) {
	key, err := generateKey()
	if err != nil {
		return nil, err
	}
	return a.issueForKey(request, key)
}

// Renew replaces the certificate in the node directory by one with the same identity, hosts and
// key, and ca.pem by the authority's. The key is kept so that a running node never reads a
// certificate and a key that do not match. The old certificate may have expired.
func (a *Authority) Renew(directory string, validity time.Duration) (*Credentials, error) {
	pair, _, err := loadKeyPair(directory, CertificateFile, KeyFile)
	if err != nil {
		return nil, err
	}
	if err := a.trusted.checkRevocation(pair.Leaf); err != nil {
		return nil, fmt.Errorf("cannot renew directory %q; issue a new one: %w", directory, err)
	}
	identity, err := ParseIdentity(pair.Leaf)
	if err != nil {
		return nil, err
	}
	request := Request{Identity: identity, Hosts: listHosts(pair.Leaf), Validity: validity}
	credentials, err := a.issueForKey(request, pair.PrivateKey.(crypto.Signer))
	if err != nil {
		return nil, err
	}
	return credentials, credentials.WriteDirectory(directory)
}

func (a *Authority) issueForKey(request Request, key crypto.Signer) (*Credentials, error) {
	template, err := request.buildTemplate()
	if err != nil {
		return nil, err
	}
	if request.Validity == 0 {
		request.Validity = DefaultNodeValidity
	}
	issuer, issuerKey, err := a.getIssuer(request.Role)
	if err != nil {
		return nil, err
	}
	leaf, err := signCertificate(template, request.Validity, key.Public(), issuer, issuerKey)
	if err != nil {
		return nil, err
	}
	credentials := &Credentials{identity: request.Identity}
	pair := &tls.Certificate{Certificate: [][]byte{leaf.Raw}, PrivateKey: key, Leaf: leaf}
	credentials.current.Store(&keyMaterial{pair: pair, trusted: a.trusted})
	return credentials, nil
}

func (r Request) buildTemplate() (*x509.Certificate, error) {
	if err := r.validate(); err != nil {
		return nil, err
	}
	if len(r.Hosts) > 0 && r.Role != RoleController {
		return nil, fmt.Errorf("hosts are %q for role %s, expected none: only a controller serves the API", r.Hosts, r.Role)
	}
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: r.Name},
		DNSNames:    []string{r.Role.DNSName()},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth},
	}
	// An agent never dials, so its certificate is not a client certificate for any server.
	if r.Role != RoleAgent {
		template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageClientAuth)
	}
	for _, host := range r.Hosts {
		host = strings.ToLower(host)
		if address := net.ParseIP(host); address != nil {
			template.IPAddresses = append(template.IPAddresses, address)
			continue
		}
		if !hostNamePattern.MatchString(host) || strings.HasSuffix(host, roleDomain) {
			return nil, fmt.Errorf("host is %q, expected an IP address or a DNS name without a port or wildcard, outside %s", host, roleDomain)
		}
		template.DNSNames = append(template.DNSNames, host)
	}
	return template, nil
}

func listHosts(certificate *x509.Certificate) []string {
	var hosts []string
	for _, name := range certificate.DNSNames {
		if !strings.HasSuffix(name, roleDomain) {
			hosts = append(hosts, name)
		}
	}
	for _, address := range certificate.IPAddresses {
		hosts = append(hosts, address.String())
	}
	return hosts
}

// generateKey returns an ECDSA P-256 key; see journal/tls-choices.md.
func generateKey() (crypto.Signer, error) { return ecdsa.GenerateKey(elliptic.P256(), rand.Reader) }

func signCertificate(template *x509.Certificate, validity time.Duration, key crypto.PublicKey, issuer *x509.Certificate, issuerKey crypto.Signer) (*x509.Certificate, error) {
	if validity < 0 {
		return nil, fmt.Errorf("validity is %s, expected a positive duration", validity)
	}
	now := time.Now()
	template.NotBefore, template.NotAfter = now.Add(-backdating), now.Add(validity)
	// A certificate is unusable once its issuer has expired, and expiry alerts must show that.
	if template.NotAfter.After(issuer.NotAfter) {
		template.NotAfter = issuer.NotAfter
	}
	encoded, err := x509.CreateCertificate(rand.Reader, template, issuer, key, issuerKey)
	if err != nil {
		return nil, fmt.Errorf("sign certificate %q: %w", template.Subject.CommonName, err)
	}
	return x509.ParseCertificate(encoded)
}
