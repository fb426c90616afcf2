package pki

import (
	"bytes"
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/base64"
	"encoding/pem"
	"fmt"
	"net"
	"net/url"
	"slices"
	"strings"
	"time"
)

// A server that knows no roles, such as an external etcd, accepts every client of an authority that it trusts. Collectors
// therefore have a root of their own. The cluster's authority carries it in a URI that starts with
// collectorAuthorityPrefix, so only this package finds it there, and it is trusted for as long as that authority is.
const collectorAuthorityPrefix = "hoptrace:collector-authority:"

// deriveCollectorKey returns the key of the collector authority, which so needs no file.
func deriveCollectorKey(authorityKey crypto.Signer) (crypto.Signer, error) {
	secret, err := x509.MarshalPKCS8PrivateKey(authorityKey)
	if err != nil {
		return nil, err
	}
	scalar, err := hkdf.Key(sha256.New, secret, nil, "hoptrace collector authority 1", sha256.Size)
	if err != nil {
		return nil, err
	}
	scalar[0] &= 0x7f // It must be below the order of the curve.
	return ecdsa.ParseRawPrivateKey(elliptic.P256(), scalar)
}

// addCollectorAuthority makes template, that of an authority with authorityKey, leave collectors to a new root.
func addCollectorAuthority(template *x509.Certificate, authorityKey crypto.Signer, validity time.Duration) error {
	key, err := deriveCollectorKey(authorityKey)
	if err != nil {
		return err
	}
	certificate, err := signRoot(&x509.Certificate{
		Subject:                     pkix.Name{CommonName: "hoptrace collector CA"},
		PermittedDNSDomainsCritical: true,
		PermittedDNSDomains:         []string{RoleCollector.DNSName()},
		ExcludedIPRanges:            listAllIPRanges(),
	}, validity, key)
	if err != nil {
		return err
	}
	uri, err := url.Parse(collectorAuthorityPrefix + base64.RawURLEncoding.EncodeToString(certificate.Raw))
	template.URIs = []*url.URL{uri}
	return err
}

func listAllIPRanges() []*net.IPNet {
	return []*net.IPNet{
		{IP: make(net.IP, net.IPv4len), Mask: make(net.IPMask, net.IPv4len)}, {IP: make(net.IP, net.IPv6len), Mask: make(net.IPMask, net.IPv6len)},
	}
}

// parseCollectorAuthority returns nil if authority carries none.
func parseCollectorAuthority(authority *x509.Certificate) (*x509.Certificate, error) {
	for _, uri := range authority.URIs {
		if encoded, isFound := strings.CutPrefix(uri.String(), collectorAuthorityPrefix); isFound {
			raw, err := base64.RawURLEncoding.DecodeString(encoded)
			if err != nil {
				return nil, fmt.Errorf("decode the collector authority in %q: %w", authority.Subject.CommonName, err)
			}
			return x509.ParseCertificate(raw)
		}
	}
	return nil, nil
}

// getIssuer returns the certificate and the key that sign for role.
func (a *Authority) getIssuer(role Role) (*x509.Certificate, crypto.Signer, error) {
	collectorAuthority, err := parseCollectorAuthority(a.certificate)
	if role != RoleCollector || collectorAuthority == nil {
		return a.certificate, a.key, err
	}
	key, err := deriveCollectorKey(a.key)
	return collectorAuthority, key, err
}

// parseAuthorities returns the certificates that x509.CertPool takes from encoded, and the collector authorities that only they carry.
func parseAuthorities(encoded []byte) (listed, carried []*x509.Certificate, err error) {
	for block, rest := pem.Decode(encoded); block != nil; block, rest = pem.Decode(rest) {
		if certificate, err := x509.ParseCertificate(block.Bytes); err == nil && block.Type == "CERTIFICATE" && len(block.Headers) == 0 {
			listed = append(listed, certificate)
		}
	}
	for _, certificate := range listed {
		collectorAuthority, err := parseCollectorAuthority(certificate)
		if err != nil {
			return nil, nil, err
		}
		if collectorAuthority != nil && !slices.ContainsFunc(listed, collectorAuthority.Equal) {
			carried = append(carried, collectorAuthority)
		}
	}
	return listed, carried, nil
}

// encodeForNode lists the collector authorities too, for an agent that reads ca.pem with another library.
func (b *trustBundle) encodeForNode() []byte {
	encoded := b.encoded
	for _, certificate := range b.carried {
		encoded = fmt.Appendf(nil, "%s\n%s", bytes.TrimSpace(encoded), encodeCertificate(certificate.Raw))
	}
	return encoded
}

// ListCollectorIssuers returns the trusted authorities that certify collectors.
func (c *Credentials) ListCollectorIssuers() []*x509.Certificate {
	trusted, name := c.getMaterial().trusted, RoleCollector.DNSName()
	return slices.DeleteFunc(slices.Concat(trusted.listed, trusted.carried), func(authority *x509.Certificate) bool {
		collectorAuthority, _ := parseCollectorAuthority(authority) // parseAuthorities has parsed it.
		return collectorAuthority != nil || len(authority.PermittedDNSDomains) > 0 && !slices.Contains(authority.PermittedDNSDomains, name)
	})
}
