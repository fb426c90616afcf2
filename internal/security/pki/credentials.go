package pki

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/curiocloud/hoptrace/internal/util/atomicfile"
)

// reloadInterval is the longest time for which a handshake uses files that have been replaced.
const reloadInterval = time.Second

// keyMaterial is an immutable version of a node's three files.
type keyMaterial struct {
	pair    *tls.Certificate
	trusted *trustBundle
	// agentSessions were authenticated with this version. Only they and controllerCertificates change.
	agentSessions agentSessions
	// controllerCertificates has the verified *x509.Certificate of each controller that has signed a message, by its encoding.
	controllerCertificates sync.Map
}

func (m *keyMaterial) hasSameFiles(other *keyMaterial) bool {
	return bytes.Equal(m.trusted.encoded, other.trusted.encoded) && slices.EqualFunc(m.pair.Certificate, other.pair.Certificate, bytes.Equal)
}

// Credentials are the certificate, key and trusted authorities of one node. They are safe for
// concurrent use.
type Credentials struct {
	identity  Identity
	directory string // Empty if the credentials exist only in memory.
	current   atomic.Pointer[keyMaterial]

	reloadMutex sync.Mutex // Guards loadTime and loadError.
	loadTime    time.Time
	loadError   string

	monitor revocationMonitor
}

// LoadCredentials reads a node directory, whose certificate must state expectedRole. Renewed files
// take effect in later handshakes without a restart.
func LoadCredentials(directory string, expectedRole Role) (*Credentials, error) {
	material, identity, err := loadKeyMaterial(directory)
	if err != nil {
		return nil, err
	}
	if identity.Role != expectedRole {
		return nil, fmt.Errorf("the certificate in %q is for %s, expected role %s", directory, identity, expectedRole)
	}
	credentials := &Credentials{identity: identity, directory: directory, loadTime: time.Now()}
	credentials.current.Store(material)
	return credentials, nil
}

func loadKeyMaterial(directory string) (*keyMaterial, Identity, error) {
	pair, trusted, err := loadKeyPair(directory, CertificateFile, KeyFile)
	if err != nil {
		return nil, Identity{}, err
	}
	chain, err := x509.ParseCertificates(slices.Concat(pair.Certificate...))
	if err != nil {
		return nil, Identity{}, err
	}
	identity, err := verifyChain(chain, trusted, x509.ExtKeyUsageServerAuth)
	if err != nil {
		return nil, Identity{}, fmt.Errorf("verify %s in directory %q: %w", CertificateFile, directory, err)
	}
	return &keyMaterial{pair: pair, trusted: trusted}, identity, nil
}

// Identity returns the role and name of the node.
func (c *Credentials) Identity() Identity { return c.identity }

// Directory returns the node directory, or "" for credentials that were issued in memory.
func (c *Credentials) Directory() string { return c.directory }

// Expiry returns the time at which the current certificate expires.
func (c *Credentials) Expiry() time.Time { return c.getMaterial().pair.Leaf.NotAfter }

// WriteDirectory writes ca.pem, node.pem and node-key.pem to directory, which it creates.
func (c *Credentials) WriteDirectory(directory string) error {
	material := c.getMaterial()
	if err := writeKeyAndBundle(directory, KeyFile, material.pair.PrivateKey, material.trusted); err != nil {
		return err
	}
	var chain []byte
	for _, certificate := range material.pair.Certificate {
		chain = append(chain, encodeCertificate(certificate)...)
	}
	return atomicfile.WriteBytes(filepath.Join(directory, CertificateFile), chain, 0o644)
}

// getMaterial returns the newest valid version of the files. At most one caller at a time reads
// the disk; the others use the previous version and do not wait.
func (c *Credentials) getMaterial() *keyMaterial {
	if c.directory != "" && c.reloadMutex.TryLock() {
		defer c.reloadMutex.Unlock()
		c.reloadIfDueLocked()
	}
	return c.current.Load()
}

func (c *Credentials) reloadIfDueLocked() {
	if time.Since(c.loadTime) < reloadInterval {
		return
	}
	c.loadTime = time.Now()
	material, identity, err := loadKeyMaterial(c.directory)
	if err == nil && identity != c.identity {
		err = fmt.Errorf("the certificate is for %s, expected %s", identity, c.identity)
	}
	if err == nil {
		if c.loadError = ""; !material.hasSameFiles(c.current.Load()) {
			c.current.Store(material)
		}
		return
	}
	c.loadRevocations()
	if err.Error() != c.loadError {
		c.loadError = err.Error()
		slog.Error("cannot reload the certificate; the previous one stays in use", "directory", c.directory, "error", err)
	}
}

// loadRevocations adds those of ca.pem to the material in use. They hold also while the node's own certificate is not valid.
func (c *Credentials) loadRevocations() {
	listed, err := loadTrustBundle(c.directory)
	if err != nil {
		return
	}
	current := c.current.Load()
	if lines := current.trusted.formatMissingRevocations(listed.revokedKeys); len(lines) > 0 {
		if trusted, err := parseTrustBundle(current.trusted.appendLines(lines)); err == nil {
			c.current.Store(&keyMaterial{pair: current.pair, trusted: trusted})
		}
	}
}
