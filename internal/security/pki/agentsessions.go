package pki

import (
	"crypto/tls"
	"slices"
	"sync"

	"github.com/curiocloud/hoptrace/agent/wire"
)

// A collector keeps at most maxAgentSessionCount sessions of up to maxAgentSessionSize bytes. Most have about 1.1 KB.
const (
	maxAgentSessionCount = 1 << 15
	maxAgentSessionSize  = 4 << 10
)

// agentSessions holds a TLS session for each switch that a collector has dialled. Resuming one needs no signature, which
// saves a third of a handshake. The zero value is empty.
type agentSessions struct {
	mutex sync.Mutex // Guards bySwitchID.
	// The sessions are encoded, because a parsed certificate takes several times the memory.
	bySwitchID map[string]encodedSession
}

type encodedSession struct{ ticket, state []byte }

// ResumingAgentClientConfig is AgentClientConfig for one connection, which resumes the previous one to switchID if the
// agent allows it and the files of c have not changed since.
func (c *Credentials) ResumingAgentClientConfig(switchID string) *tls.Config {
	config, cache := c.AgentClientConfig(switchID), agentSessionCache{c, c.getMaterial(), switchID}
	verify := config.VerifyConnection
	config.ClientSessionCache, config.VerifyConnection = cache, func(state tls.ConnectionState) error {
		if state.DidResume && state.NegotiatedProtocol == wire.ProtocolName && cache.isCurrent() {
			// The certificate was verified for switchID with the same files, and crypto/tls has checked its expiry.
			return nil
		}
		return verify(state)
	}
	return config
}

// agentSessionCache is the tls.ClientSessionCache of one switch. It ignores the key, which is an address.
type agentSessionCache struct {
	credentials *Credentials
	// material is the version of the files with which the connection began. Its sessions end with it.
	material *keyMaterial
	switchID string
}

func (c agentSessionCache) isCurrent() bool { return c.credentials.getMaterial() == c.material }

// Get removes the session, so that a ticket which an agent refuses is offered only once.
func (c agentSessionCache) Get(string) (*tls.ClientSessionState, bool) {
	sessions := &c.material.agentSessions
	sessions.mutex.Lock()
	encoded, found := sessions.bySwitchID[c.switchID]
	delete(sessions.bySwitchID, c.switchID)
	sessions.mutex.Unlock()
	if !found || !c.isCurrent() {
		return nil, false
	}
	state, err := tls.ParseSessionState(encoded.state)
	if err != nil {
		return nil, false
	}
	session, err := tls.NewResumptionState(encoded.ticket, state)
	return session, err == nil
}

// Put replaces a random session if there are maxAgentSessionCount. session is nil if Get has returned an invalid one.
func (c agentSessionCache) Put(_ string, session *tls.ClientSessionState) {
	ticket, state, err := session.ResumptionState()
	if err != nil || state == nil {
		return
	}
	encodedState, err := state.Bytes()
	if err != nil || len(ticket)+len(encodedState) > maxAgentSessionSize {
		return
	}
	sessions := &c.material.agentSessions
	sessions.mutex.Lock()
	defer sessions.mutex.Unlock()
	if sessions.bySwitchID == nil {
		sessions.bySwitchID = map[string]encodedSession{}
	}
	for switchID := range sessions.bySwitchID {
		if len(sessions.bySwitchID) < maxAgentSessionCount {
			break
		}
		delete(sessions.bySwitchID, switchID)
	}
	sessions.bySwitchID[c.switchID] = encodedSession{slices.Clone(ticket), slices.Clone(encodedState)}
}
