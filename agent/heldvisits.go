package agent

import (
	"net/netip"
	"slices"
	"time"
	"unique"

	"github.com/curiocloud/hoptrace/flow"
)

const (
	// A visit that a trace had claimed at its arrival is held for claimedRetention, for a second trace of the same flow. Any
	// other is held for unclaimedRetention, which covers an outage of the collectors.
	claimedRetention, unclaimedRetention = 10 * time.Second, 5 * time.Minute
	// maxHeldVisitCount bounds each of the two kinds. The oldest visit gives way to a new one.
	maxHeldVisitCount = 1 << 15
	// maxPeerVisitCount bounds the unclaimed visits from one peer, all of whose packets may have a TTL in the mark's range.
	// Its further ones count as unmarked.
	maxPeerVisitCount = maxHeldVisitCount / 4
	// maxHeldRecordCount bounds the records of one visit, which has one for each copy of a flood.
	maxHeldRecordCount = 1024
)

// heldVisits has the visits of packets that arrived with the compact mark, and the claims on them.
type heldVisits struct {
	byID   map[uint64]*heldVisit
	lastID uint64
	peers  map[string]*heldPeer
	// Both queues have the oldest visit first.
	claimedQueue, unclaimedQueue []*heldVisit
	// lostOutcomeTime is when a hook last had an outcome for a visit that was no longer held.
	lostOutcomeTime time.Duration
	isSweepDue      bool
}

// heldPeer is the part of heldVisits for the packets from one switch.
type heldPeer struct {
	pairs map[addressPair]*heldPair
	// prefixClaims are the claims that cover several pairs.
	prefixClaims   []*claim
	unclaimedCount int
	// completeSince follows the latest packet that was not held.
	completeSince time.Duration
}

type addressPair struct {
	network             uint32
	source, destination netip.Addr
}

func makeAddressPair(tuple *flow.Tuple) addressPair {
	return addressPair{tuple.Network, tuple.Source, tuple.Destination}
}

// heldPair is the part of a heldPeer for one addressPair.
type heldPair struct {
	visits []*heldVisit
	claims []*claim
	// completeSince follows the latest visit that was removed.
	completeSince time.Duration
}

// heldVisit is one passage of a packet with the compact mark.
type heldVisit struct {
	id   uint64
	peer *heldPeer
	pair *heldPair
	// records begins with the arrive.
	records        []heldRecord
	claimants      []claimant
	unknownOutcome *unknownOutcome
}

// heldRecord has the arguments of appendRecord. It keeps the flow counter of counted and the connection of request alive.
type heldRecord struct {
	event   unique.Handle[event]
	counted flowCount
	packet  Packet
	request requestState
	// watchers have watched the connection of request since the delivery, before their traces claimed it.
	watchers []*deliveryPort
}

// unknownOutcome is the period of a call of DeclareUnknownOutcome.
type unknownOutcome struct{ firstTime, lastTime time.Duration }

func (v *heldVisit) getArrivalTime() time.Duration { return v.records[0].packet.Time }

func (a *Agent) findOrAddHeldPeer(name string) *heldPeer {
	if a.held.peers == nil {
		a.held.peers, a.held.byID = map[string]*heldPeer{}, map[uint64]*heldVisit{}
	}
	if a.held.peers[name] == nil {
		a.held.peers[name] = &heldPeer{pairs: map[addressPair]*heldPair{}}
	}
	if !a.held.isSweepDue {
		a.held.isSweepDue = true
		a.schedule(claimedRetention, a.sweepHeldVisits)
	}
	return a.held.peers[name]
}

func (p *heldPeer) findOrAddPair(key addressPair) *heldPair {
	if p.pairs[key] == nil {
		p.pairs[key] = &heldPair{}
	}
	return p.pairs[key]
}

// addHeldVisit returns a visit without records for packet, with the traces that claim it. It returns nil if no trace does
// and peerName has too many such visits.
func (a *Agent) addHeldVisit(peerName string, packet *Packet) *heldVisit {
	if a.closed {
		return nil
	}
	h, key := &a.held, makeAddressPair(&packet.Flow)
	added := &heldVisit{peer: a.findOrAddHeldPeer(peerName), records: make([]heldRecord, 0, 2)}
	for _, peer := range [...]*heldPeer{added.peer, h.peers[anyPeer]} {
		if peer == nil {
			continue
		}
		if pair := peer.pairs[key]; pair != nil {
			a.addClaimants(added, pair.claims, packet)
		}
		a.addClaimants(added, peer.prefixClaims, packet)
	}
	switch {
	case len(added.claimants) > 0:
		a.queueClaimedVisit(added)
	case added.peer.unclaimedCount >= maxPeerVisitCount:
		added.peer.completeSince = a.now() + 1
		return nil
	default:
		a.queueUnclaimedVisit(added)
	}
	h.lastID++
	added.id, added.pair = h.lastID, added.peer.findOrAddPair(key)
	added.pair.visits, h.byID[added.id] = append(added.pair.visits, added), added
	return added
}

func (a *Agent) queueClaimedVisit(added *heldVisit) {
	if len(a.held.claimedQueue) == maxHeldVisitCount {
		a.expireClaimedVisit()
	}
	a.held.claimedQueue = append(a.held.claimedQueue, added)
}

func (a *Agent) queueUnclaimedVisit(added *heldVisit) {
	if len(a.held.unclaimedQueue) == maxHeldVisitCount {
		a.expireUnclaimedVisit()
	}
	added.peer.unclaimedCount++
	a.held.unclaimedQueue = append(a.held.unclaimedQueue, added)
}

// expireClaimedVisit removes the oldest claimed visit. One without an outcome may still be in the switch, so it is held longer.
func (a *Agent) expireClaimedVisit() {
	oldest := popFirst(&a.held.claimedQueue)
	if len(oldest.records) == 1 && oldest.peer.unclaimedCount < maxPeerVisitCount/2 {
		a.queueUnclaimedVisit(oldest)
		return
	}
	a.removeHeldVisit(oldest)
}

func (a *Agent) expireUnclaimedVisit() {
	oldest := popFirst(&a.held.unclaimedQueue)
	oldest.peer.unclaimedCount--
	a.removeHeldVisit(oldest)
}

func (a *Agent) removeHeldVisit(removed *heldVisit) {
	delete(a.held.byID, removed.id)
	pair := removed.pair
	pair.completeSince = max(pair.completeSince, removed.getArrivalTime()+1)
	// Few visits precede the removed one, so they move and the later ones do not.
	index := slices.Index(pair.visits, removed)
	copy(pair.visits[1:], pair.visits[:index])
	popFirst(&pair.visits)
	for index := range removed.records {
		if counter := removed.records[index].counted.counter; counter != nil {
			a.releaseFlowCounter(counter)
		}
		if c := removed.records[index].request.connection; c != nil {
			a.releaseConnection(c)
		}
	}
}

// sweepHeldVisits removes the visits that have outlived their retention, and the entries that no longer say anything.
func (a *Agent) sweepHeldVisits() {
	h, now := &a.held, a.now()
	for len(h.claimedQueue) > 0 && h.claimedQueue[0].getArrivalTime() < now-claimedRetention {
		a.expireClaimedVisit()
		a.yield()
	}
	horizon := now - unclaimedRetention
	for len(h.unclaimedQueue) > 0 && h.unclaimedQueue[0].getArrivalTime() < horizon {
		a.expireUnclaimedVisit()
		a.yield()
	}
	for name, peer := range h.peers {
		for key, pair := range peer.pairs {
			if len(pair.visits) == 0 && len(pair.claims) == 0 && pair.completeSince <= horizon {
				delete(peer.pairs, key)
			}
			a.yield()
		}
		if len(peer.pairs) == 0 && len(peer.prefixClaims) == 0 && peer.completeSince <= horizon {
			delete(h.peers, name)
		}
	}
	h.isSweepDue = len(h.peers) > 0
	if h.isSweepDue {
		a.schedule(claimedRetention, a.sweepHeldVisits)
	}
}
