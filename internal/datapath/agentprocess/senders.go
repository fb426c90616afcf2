package agentprocess

import (
	"maps"
	"net/netip"
	"slices"
	"sync"
	"time"
)

// SenderTable has the tunnel addresses of each peer, for agent.ReceptionReporter. The zero value is empty. It is safe for concurrent use.
type SenderTable struct {
	mutex   sync.Mutex // Guards the fields below.
	peers   Peers
	senders map[string]sender
}

type sender struct {
	addresses []netip.Addr
	since     time.Duration
}

// SetPeers notes that the hooks use peers from now on. The caller must not modify peers afterwards.
func (t *SenderTable) SetPeers(peers Peers, now time.Duration) {
	t.mutex.Lock()
	previousPeers, previous := t.peers, t.senders
	t.mutex.Unlock()
	if maps.Equal(peers, previousPeers) {
		return
	}
	senders := make(map[string]sender, len(peers))
	for address, switchID := range peers {
		senders[switchID] = sender{append(senders[switchID].addresses, address), now}
	}
	for switchID, current := range senders {
		if slices.SortFunc(current.addresses, netip.Addr.Compare); slices.Equal(current.addresses, previous[switchID].addresses) {
			senders[switchID] = previous[switchID]
		}
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.peers, t.senders = peers, senders
}

// DescribeSender is that of agent.ReceptionReporter.
func (t *SenderTable) DescribeSender(peer string) (addresses []netip.Addr, since time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.senders[peer].addresses, t.senders[peer].since
}
