package pki

import (
	"bytes"
	"cmp"
	"crypto"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/curiocloud/hoptrace/internal/util/atomicfile"
)

// Names of the files in an authority directory (the first two) and in a node directory (all but
// AuthorityKeyFile).
const (
	AuthorityFile    = "ca.pem"
	AuthorityKeyFile = "ca-key.pem"
	CertificateFile  = "node.pem"
	KeyFile          = "node-key.pem"
)

// trustBundle is the content of ca.pem: one or more authorities, and the revoked keys.
type trustBundle struct {
	encoded     []byte
	pool        *x509.CertPool
	revokedKeys map[string]string
	// pool has the listed authorities, and the collector authorities that they carry.
	listed, carried []*x509.Certificate
}

func parseTrustBundle(encoded []byte) (*trustBundle, error) {
	listed, carried, err := parseAuthorities(encoded)
	if len(listed) == 0 {
		return nil, cmp.Or(err, errors.New("no PEM certificate found"))
	}
	pool := x509.NewCertPool()
	for _, certificate := range slices.Concat(listed, carried) {
		pool.AddCert(certificate)
	}
	revokedKeys, err := parseRevokedKeys(encoded)
	return &trustBundle{encoded: encoded, pool: pool, revokedKeys: revokedKeys, listed: listed, carried: carried}, err
}

func encodeCertificate(raw []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: raw})
}

// readPEMFile removes a byte order mark, after which encoding/pem would skip the first block.
func readPEMFile(directory, name string) ([]byte, error) {
	content, err := os.ReadFile(filepath.Join(directory, name))
	return bytes.TrimPrefix(content, []byte("\ufeff")), err
}

func loadKeyPair(directory, certificateName, keyName string) (*tls.Certificate, *trustBundle, error) {
	certificate, certificateError := readPEMFile(directory, certificateName)
	key, keyError := readPEMFile(directory, keyName)
	trusted, bundleError := loadTrustBundle(directory)
	if err := cmp.Or(certificateError, keyError, bundleError); err != nil {
		return nil, nil, err
	}
	pair, err := tls.X509KeyPair(certificate, key)
	if err != nil {
		return nil, nil, fmt.Errorf("load %s and %s from directory %q: %w", certificateName, keyName, directory, err)
	}
	return &pair, trusted, nil
}

func loadTrustBundle(directory string) (*trustBundle, error) {
	encoded, err := readPEMFile(directory, AuthorityFile)
	if err != nil {
		return nil, err
	}
	fetched, err := readFetchedRevocations(directory)
	if err != nil {
		return nil, err
	}
	if len(fetched) > 0 {
		encoded = slices.Concat(encoded, []byte("\n"), fetched)
	}
	trusted, err := parseTrustBundle(encoded)
	if err != nil {
		return nil, fmt.Errorf("load %s: %w", filepath.Join(directory, AuthorityFile), err)
	}
	return trusted, nil
}

// extendBundle appends the result of buildLines to ca.pem of the authority in directory. It takes a lock, so that a concurrent
// edit cannot undo a revocation. If there is nothing to add, the directory may be read-only.
func extendBundle(directory string, buildLines func(current *trustBundle) []byte) error {
	authority, err := LoadAuthority(directory)
	if err != nil || len(buildLines(authority.trusted)) == 0 {
		return err
	}
	path := filepath.Join(directory, AuthorityFile)
	lock, err := atomicfile.Lock(path)
	if err != nil {
		return err
	}
	defer lock.Close()
	current, err := loadTrustBundle(directory)
	if err != nil {
		return err
	}
	return atomicfile.WriteBytes(path, current.appendLines(buildLines(current)), 0o644)
}

func writeKeyAndBundle(directory, keyName string, key crypto.PrivateKey, trusted *trustBundle) error {
	if err := os.MkdirAll(directory, 0o750); err != nil {
		return err
	}
	encoded := trusted.encoded
	if keyName == KeyFile {
		encoded = trusted.encodeForNode()
	}
	if err := atomicfile.WriteBytes(filepath.Join(directory, AuthorityFile), encoded, 0o644); err != nil {
		return err
	}
	return writeKey(directory, keyName, key)
}

func writeKey(directory, keyName string, key crypto.PrivateKey) error {
	rawKey, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	keyPath := filepath.Join(directory, keyName)
	encodedKey := pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: rawKey})
	// A renewal keeps the key file, and with it the owner that the operator has set.
	if existingKey, err := os.ReadFile(keyPath); err == nil && bytes.Equal(existingKey, encodedKey) {
		return nil
	}
	return atomicfile.WriteBytes(keyPath, encodedKey, 0o600)
}
