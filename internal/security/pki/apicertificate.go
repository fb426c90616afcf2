package pki

import (
	"crypto/tls"
	"fmt"
	"log/slog"
	"sync"
	"time"
)

// APICertificate is a second certificate of a controller's API listener, from an authority of the operator. Clients that ignore
// the revocations in ca.pem trust only that authority, so a stolen key serves them only until its short lifetime ends.
type APICertificate struct {
	certificatePath, keyPath string
	node                     *Credentials

	mutex     sync.Mutex // Guards the fields below.
	pair      *tls.Certificate
	loadTime  time.Time
	loadError string
}

// LoadAPICertificate reads the PEM files. Replaced files take effect within a second.
func LoadAPICertificate(certificatePath, keyPath string, node *Credentials) (_ *APICertificate, err error) {
	c := &APICertificate{certificatePath: certificatePath, keyPath: keyPath, node: node, loadTime: time.Now()}
	c.pair, err = c.readPair()
	return c, err
}

// readPair refuses a certificate for a name of the node's, by which switches expect a certificate of ca.pem.
func (c *APICertificate) readPair() (*tls.Certificate, error) {
	pair, err := tls.LoadX509KeyPair(c.certificatePath, c.keyPath)
	if err != nil {
		return nil, err
	}
	if len(pair.Leaf.DNSNames) == 0 {
		return nil, fmt.Errorf("%s has no DNS name, expected one by which clients select it", c.certificatePath)
	}
	for _, name := range c.node.getMaterial().pair.Leaf.DNSNames {
		if pair.Leaf.VerifyHostname(name) == nil {
			return nil, fmt.Errorf("%s is valid for %s, expected only names that %s does not have", c.certificatePath, name, CertificateFile)
		}
	}
	return &pair, nil
}

func (c *APICertificate) getPair() *tls.Certificate {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if time.Since(c.loadTime) < reloadInterval {
		return c.pair
	}
	c.loadTime = time.Now()
	pair, err := c.readPair()
	if err == nil {
		c.pair, c.loadError = pair, ""
	} else if err.Error() != c.loadError {
		c.loadError = err.Error()
		slog.Error("cannot reload the API's certificate; the previous one stays in use", "error", err)
	}
	return c.pair
}

// ServerConfig is Credentials.APIServerConfig, with c for the clients that ask for one of its names.
func (c *APICertificate) ServerConfig() *tls.Config {
	config := c.node.APIServerConfig()
	config.GetCertificate = func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
		if pair := c.getPair(); pair.Leaf.VerifyHostname(hello.ServerName) == nil {
			return pair, nil
		}
		return c.node.getServerCertificate(hello)
	}
	return config
}
