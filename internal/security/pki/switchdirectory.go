package pki

import (
	"crypto"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"time"

	"github.com/curiocloud/hoptrace/internal/util/atomicfile"
)

// SwitchDirectory is the node directory of a switch that enrols, as it was when it was opened.
type SwitchDirectory struct {
	path, switchID string
	key            crypto.Signer
	trusted        *trustBundle
	// certificate is nil unless node.pem is for key. It may have expired.
	certificate *x509.Certificate
}

// OpenSwitchDirectory reads the directory at path, which must have ca.pem. It creates node-key.pem if that is absent, so that
// every attempt to enrol presents the same key.
func OpenSwitchDirectory(path, switchID string) (*SwitchDirectory, error) {
	directory, err := OpenSwitchTrust(path)
	if err != nil {
		return nil, err
	}
	if directory.switchID = switchID; directory.key == nil {
		directory.key, err = loadOrCreateKey(path)
	}
	return directory, err
}

// OpenSwitchTrust is OpenSwitchDirectory for a caller that only verifies controllers and stores revocations. It creates no key.
func OpenSwitchTrust(path string) (*SwitchDirectory, error) {
	trusted, err := loadTrustBundle(path)
	if err != nil {
		return nil, err
	}
	directory := &SwitchDirectory{path: path, trusted: trusted}
	if pair, _, err := loadKeyPair(path, CertificateFile, KeyFile); err == nil {
		directory.key, directory.certificate = pair.PrivateKey.(crypto.Signer), pair.Leaf
	}
	return directory, nil
}

func loadOrCreateKey(directory string) (crypto.Signer, error) {
	encoded, err := readPEMFile(directory, KeyFile)
	if errors.Is(err, fs.ErrNotExist) {
		key, err := generateKey()
		if err != nil {
			return nil, err
		}
		return key, writeKey(directory, KeyFile, key)
	}
	if err != nil {
		return nil, err
	}
	if block, _ := pem.Decode(encoded); block != nil {
		key, _ := x509.ParsePKCS8PrivateKey(block.Bytes) // The error below covers a failure.
		if signer, isSigner := key.(crypto.Signer); isSigner {
			return signer, nil
		}
	}
	return nil, fmt.Errorf("%s is not a PKCS #8 key; remove it to enrol with a new one", filepath.Join(directory, KeyFile))
}

// NewControllerClientConfig verifies a controller's API by its host name, and refuses a revoked key.
func (d *SwitchDirectory) NewControllerClientConfig() *tls.Config {
	return d.trusted.newHostClientConfig(tls.VersionTLS13)
}

// CreateSigningRequest returns a PKCS #10 request in DER.
func (d *SwitchDirectory) CreateSigningRequest() ([]byte, error) {
	return x509.CreateCertificateRequest(rand.Reader, &x509.CertificateRequest{Subject: pkix.Name{CommonName: d.switchID}}, d.key)
}

// Certificate returns the certificate in DER, or nil if there is none for the key.
func (d *SwitchDirectory) Certificate() []byte {
	if d.certificate == nil {
		return nil
	}
	return d.certificate.Raw
}

// Lifetime returns the lifetime of the certificate, which must exist.
func (d *SwitchDirectory) Lifetime() time.Duration {
	return d.certificate.NotAfter.Sub(getIssueTime(d.certificate))
}

// StoreCertificate replaces node.pem, unless the switch could not use the certificate that encoded has in DER.
func (d *SwitchDirectory) StoreCertificate(encoded []byte) error {
	certificate, err := x509.ParseCertificate(encoded)
	if err != nil {
		return err
	}
	identity, err := verifyChain([]*x509.Certificate{certificate}, d.trusted, x509.ExtKeyUsageServerAuth)
	if err != nil {
		return fmt.Errorf("verify the new certificate against %s, which must have the enrolment authority: %w", filepath.Join(d.path, AuthorityFile), err)
	}
	if key, isComparable := d.key.Public().(interface{ Equal(crypto.PublicKey) bool }); !isComparable || !key.Equal(certificate.PublicKey) || identity != (Identity{RoleAgent, d.switchID}) {
		return fmt.Errorf("the new certificate is for %s, expected one for switch %q and its key", identity, d.switchID)
	}
	if err := atomicfile.WriteBytes(filepath.Join(d.path, CertificateFile), encodeCertificate(encoded), 0o644); err != nil {
		return err
	}
	d.certificate = certificate
	return nil
}
