package pki

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"time"
)

// CreateEnrolmentAuthority writes an authority that can certify only agents to outputDirectory, and adds it to ca.pem in
// authorityDirectory. It is a second root, because the cluster's authority may not have intermediate ones.
func CreateEnrolmentAuthority(authorityDirectory, outputDirectory string) error {
	if _, err := LoadAuthority(authorityDirectory); err != nil {
		return err
	}
	enrolment, err := newAuthority(DefaultAuthorityValidity, &x509.Certificate{
		Subject:                     pkix.Name{CommonName: "hoptrace enrolment CA"},
		ExtKeyUsage:                 []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth},
		PermittedDNSDomainsCritical: true,
		PermittedDNSDomains:         []string{RoleAgent.DNSName()},
		ExcludedIPRanges: []*net.IPNet{
			{IP: make(net.IP, net.IPv4len), Mask: make(net.IPMask, net.IPv4len)}, {IP: make(net.IP, net.IPv6len), Mask: make(net.IPMask, net.IPv6len)},
		},
	})
	if err != nil {
		return err
	}
	if err := enrolment.WriteDirectory(outputDirectory); err != nil {
		return err
	}
	return extendBundle(authorityDirectory, func(*trustBundle) []byte { return enrolment.trusted.encoded })
}

// Enroller certifies the keys of agents on a controller. It is safe for concurrent use.
type Enroller struct {
	directory string
	authority *Authority
	// controller supplies the current authorities and revocations.
	controller *Credentials
	validity   time.Duration
	tokenKey   []byte
}

// LoadEnroller reads a directory that CreateEnrolmentAuthority wrote. validity is the lifetime of the certificates.
func LoadEnroller(directory string, controller *Credentials, validity time.Duration) (*Enroller, error) {
	authority, err := LoadAuthority(directory)
	if err != nil {
		return nil, err
	}
	if !isEnrolmentAuthority(authority.certificate) {
		return nil, fmt.Errorf("the authority in %q can certify every role, expected one from 'hoptrace certs init-enrolment'", directory)
	}
	if _, err := authority.certificate.Verify(x509.VerifyOptions{Roots: controller.getMaterial().trusted.pool}); err != nil {
		return nil, fmt.Errorf("%s does not trust the authority in %q; copy the cluster's current %s there: %w",
			filepath.Join(controller.directory, AuthorityFile), directory, AuthorityFile, err)
	}
	secret, err := x509.MarshalPKCS8PrivateKey(authority.key)
	if err != nil {
		return nil, err
	}
	tokenKey, err := hkdf.Key(sha256.New, secret, nil, "hoptrace join token 1", sha256.Size)
	return &Enroller{directory: directory, authority: authority, controller: controller, validity: validity, tokenKey: tokenKey}, err
}

// Reload returns the Enroller for the current files. It fails once the controller no longer trusts their authority.
func (e *Enroller) Reload() (*Enroller, error) {
	return LoadEnroller(e.directory, e.controller, e.validity)
}

// IsRevoked reports whether the controller's ca.pem revokes the key with keyHash.
func (e *Enroller) IsRevoked(keyHash string) bool {
	return e.controller.getMaterial().trusted.revokedKeys[keyHash] != ""
}

// TrustsIssuer reports whether the controller's ca.pem has an authority with the common name issuer. If that is empty, it reports
// whether a key that was first seen at keyTime must have met the current enrolment authority.
func (e *Enroller) TrustsIssuer(issuer string, keyTime time.Time) bool {
	return slices.ContainsFunc(e.controller.getMaterial().trusted.listed, func(authority *x509.Certificate) bool {
		if issuer == "" {
			return isEnrolmentAuthority(authority) && !keyTime.Before(getIssueTime(authority))
		}
		return authority.Subject.CommonName == issuer
	})
}

// GetCheckInInterval returns the longest time between two check-ins of a switch whose certificate has lifetime.
func GetCheckInInterval(lifetime time.Duration) time.Duration {
	const checkInsPerLifetime = 16
	return min(max(lifetime/checkInsPerLifetime, time.Second), 24*time.Hour)
}

// GetValidity returns the lifetime of the certificates that e issues.
func (e *Enroller) GetValidity() time.Duration { return e.validity }

// ListDroppedEnrolmentAuthorities returns the names of the enrolment authorities that ca.pem in nodeDirectory lists and that of
// a does not. A renewal drops them, because one that was never copied cannot be told from one that was removed after a theft.
func (a *Authority) ListDroppedEnrolmentAuthorities(nodeDirectory string) (names []string) {
	trusted, err := loadTrustBundle(nodeDirectory)
	if err != nil {
		return nil // Renew reports it.
	}
	for _, authority := range trusted.listed {
		if isEnrolmentAuthority(authority) && !slices.ContainsFunc(a.trusted.listed, authority.Equal) {
			names = append(names, authority.Subject.CommonName)
		}
	}
	return names
}

func isEnrolmentAuthority(certificate *x509.Certificate) bool {
	return slices.Equal(certificate.PermittedDNSDomains, []string{RoleAgent.DNSName()})
}

// Applicant is a switch that has proved to have a key, and its right to a certificate for it.
type Applicant struct {
	SwitchID, KeyHash string
	// CredentialTime is when the join token or the certificate of the switch was issued.
	CredentialTime time.Time
	// Expiry is that of the switch's certificate, or zero if it has a join token.
	Expiry time.Time
	// Issuer is the common name of the authority of that certificate.
	Issuer string
	// NeedsCertificate is set if the switch has no certificate, or one that is due for renewal.
	NeedsCertificate bool

	key crypto.PublicKey
}

func (e *Enroller) parseSigningRequest(encoded []byte) (*Applicant, error) {
	request, err := x509.ParseCertificateRequest(encoded)
	if err != nil {
		return nil, fmt.Errorf("signing_request is not a PKCS #10 request: %w", err)
	}
	// The kind of key is checked first, which bounds the cost of the signature for an unauthenticated caller.
	if key, isECDSA := request.PublicKey.(*ecdsa.PublicKey); !isECDSA || key.Curve != elliptic.P256() {
		return nil, errors.New("the key of signing_request is not an ECDSA P-256 key")
	}
	if err := request.CheckSignature(); err != nil {
		return nil, fmt.Errorf("signing_request: %w", err)
	}
	applicant := &Applicant{SwitchID: request.Subject.CommonName, KeyHash: hashKey(request.RawSubjectPublicKeyInfo), key: request.PublicKey}
	if e.IsRevoked(applicant.KeyHash) {
		return nil, fmt.Errorf("switch %.80q: %w", applicant.SwitchID, errRevoked)
	}
	return applicant, nil
}

// AuthenticateJoin checks a switch that has a join token.
func (e *Enroller) AuthenticateJoin(signingRequest []byte, joinToken string) (*Applicant, error) {
	applicant, err := e.parseSigningRequest(signingRequest)
	if err != nil {
		return nil, err
	}
	applicant.NeedsCertificate = true
	applicant.CredentialTime, err = e.verifyJoinToken(applicant.SwitchID, joinToken)
	return applicant, err
}

// AuthenticateRenewal checks a switch that has a valid certificate, from any trusted authority.
func (e *Enroller) AuthenticateRenewal(signingRequest, encodedCertificate []byte) (*Applicant, error) {
	applicant, err := e.parseSigningRequest(signingRequest)
	if err != nil {
		return nil, err
	}
	certificate, err := x509.ParseCertificate(encodedCertificate)
	if err != nil {
		return nil, fmt.Errorf("parse the certificate of switch %.80q: %w", applicant.SwitchID, err)
	}
	identity, err := verifyChain([]*x509.Certificate{certificate}, e.controller.getMaterial().trusted, x509.ExtKeyUsageServerAuth)
	if err != nil {
		return nil, err
	}
	if identity != (Identity{RoleAgent, applicant.SwitchID}) || formatKeyHash(certificate) != applicant.KeyHash {
		return nil, fmt.Errorf("the certificate is for %s, expected one for switch %.80q and the key of signing_request", identity, applicant.SwitchID)
	}
	applicant.CredentialTime, applicant.Expiry, applicant.Issuer = getIssueTime(certificate), certificate.NotAfter, certificate.Issuer.CommonName
	// Near the end of the authority's own lifetime, a renewal gains nothing.
	applicant.NeedsCertificate = !time.Now().Before(getRenewalTime(certificate)) && certificate.NotAfter.Before(e.authority.certificate.NotAfter)
	return applicant, nil
}

// Certify returns a new certificate for applicant in DER.
func (e *Enroller) Certify(applicant *Applicant) ([]byte, error) {
	template, err := Request{Identity: Identity{RoleAgent, applicant.SwitchID}}.buildTemplate()
	if err != nil {
		return nil, err
	}
	certificate, err := signCertificate(template, e.validity, applicant.key, e.authority.certificate, e.authority.key)
	if err != nil {
		return nil, err
	}
	return certificate.Raw, nil
}

func getIssueTime(certificate *x509.Certificate) time.Time {
	return certificate.NotBefore.Add(backdating)
}

// getRenewalTime returns the middle of the lifetime of certificate.
func getRenewalTime(certificate *x509.Certificate) time.Time {
	return certificate.NotAfter.Add(-certificate.NotAfter.Sub(getIssueTime(certificate)) / 2)
}
