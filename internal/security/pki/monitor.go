package pki

import (
	"crypto/x509"
	"sync"
	"time"
)

// revocationMonitor holds the callbacks of AfterRevocation.
type revocationMonitor struct {
	mutex sync.Mutex // Guards the fields below.
	// callbacksByKey has no empty set. Its keys are results of formatKeyHash.
	callbacksByKey map[string]map[*func()]bool
	// isScheduled is set while a call of checkMonitoredKeys is pending, which ends when no key is monitored.
	isScheduled bool
}

// AfterRevocation calls callback on its own goroutine within a second after ca.pem lists the key of certificate, unless
// stop is called first.
func (c *Credentials) AfterRevocation(certificate *x509.Certificate, callback func()) (stop func()) {
	if c.directory == "" {
		return func() {}
	}
	m, keyHash := &c.monitor, formatKeyHash(certificate)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.callbacksByKey == nil {
		m.callbacksByKey = map[string]map[*func()]bool{}
	}
	if m.callbacksByKey[keyHash] == nil {
		m.callbacksByKey[keyHash] = map[*func()]bool{}
	}
	m.callbacksByKey[keyHash][&callback] = true
	if !m.isScheduled {
		m.isScheduled = true
		time.AfterFunc(0, c.checkMonitoredKeys)
	}
	return func() {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		if delete(m.callbacksByKey[keyHash], &callback); len(m.callbacksByKey[keyHash]) == 0 {
			delete(m.callbacksByKey, keyHash)
		}
	}
}

// checkMonitoredKeys starts the callbacks of revoked keys, and runs again when the next reload is due.
func (c *Credentials) checkMonitoredKeys() {
	c.reloadMutex.Lock()
	c.reloadIfDueLocked()
	reloadTime := c.loadTime.Add(reloadInterval)
	c.reloadMutex.Unlock()

	m := &c.monitor
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for keyHash := range c.current.Load().trusted.revokedKeys {
		for callback := range m.callbacksByKey[keyHash] {
			go (*callback)()
		}
		delete(m.callbacksByKey, keyHash)
	}
	if m.isScheduled = len(m.callbacksByKey) > 0; m.isScheduled {
		time.AfterFunc(time.Until(reloadTime), c.checkMonitoredKeys)
	}
}
