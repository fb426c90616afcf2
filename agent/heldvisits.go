package agent

import (
	"net/netip"
	"time"

	"github.com/curiocloud/hoptrace/flow"
)

const (
	// A visit that a trace has logged is held for claimedRetention, for a second trace of the same flow. Any other is held for
	// unclaimedRetention, which covers an outage of the collectors.
	claimedRetention, unclaimedRetention = 10 * time.Second, 5 * time.Minute
	// maxHeldVisitCount bounds the claimed and the unclaimed visits, and maxAwaitedVisitCount those that wait for their keys.
	// The oldest visit gives way to a new one.
	maxHeldVisitCount, maxAwaitedVisitCount = 1 << 15, 1 << 16
	// maxPeerVisitCount bounds the unclaimed visits from one peer, all of whose packets may have a TTL in the mark's range. While
	// none of them is older than claimedRetention, its further ones count as unmarked.
	maxPeerVisitCount = maxHeldVisitCount / 4
	// maxHeldRecordCount bounds the records of one visit, which has one for each copy of a flood.
	maxHeldRecordCount = 1024
)

// heldVisits has the visits of packets that arrived with the compact mark, and the claims on them.
type heldVisits struct {
	byID   map[uint64]*heldVisit
	lastID uint64
	peers  map[string]*heldPeer
	// Each visit is in one of the queues, which are ordered by heldVisit.queueTime.
	claimedQueue, awaitedQueue, unclaimedQueue visitList
	keyEntryCount                              int
	// series has nil for each of freeSeriesNumbers. seriesCapacity is the length of all their buffers.
	series            []*visitSeries
	freeSeriesNumbers []uint32
	seriesCapacity    int
	// lostOutcomeTime is when a hook last had an outcome for a visit that was no longer held.
	lostOutcomeTime time.Duration
	isSweepDue      bool
}

// heldPeer is the part of heldVisits for the packets from one switch.
type heldPeer struct {
	pairs  map[addressPair]*heldPair
	claims claimIndex
	// unclaimed is its part of heldVisits.unclaimedQueue.
	unclaimed visitList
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
	visits visitList
	series []*visitSeries
	// completeSince follows the latest visit that was removed, apart from those of series.
	completeSince time.Duration
	// keys is nil until a trace names one. keyCompleteSince follows the latest removed visit that no entry of keys accounts for.
	keys             map[uint32]*keyEntry
	keyCompleteSince time.Duration
}

// heldVisit is one passage of a packet with the compact mark.
type heldVisit struct {
	id        uint64
	peer      *heldPeer
	pair      *heldPair
	links     [linkCount]visitLink
	queueTime time.Duration
	// fingerprint is that in the record of the arrive.
	fingerprint uint32
	// isAwaited is set while the visit may be of a trace that requires keys, and has not named this one.
	isAwaited bool
	// records begins with the arrive.
	records        []heldRecord
	claimants      []claimant
	unknownOutcome *unknownOutcome
}

// heldRecord has the arguments of appendRecord.
type heldRecord struct {
	event   event
	counted flowCount
	packet  Packet
	request requestState
	// watchers have watched the connection of request since the delivery, before their traces claimed it.
	watchers []*deliveryPort
}

// unknownOutcome is the period of a call of DeclareUnknownOutcome.
type unknownOutcome struct{ firstTime, lastTime time.Duration }

// isClaimed reports whether a claim matches v.
func (v *heldVisit) isClaimed() bool { return len(v.claimants) > 0 || v.isAwaited }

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

// addHeldVisit returns a visit without records for packet, with the traces that claim it. It returns nil if no claim matches
// and peerName has too many recent such visits.
func (a *Agent) addHeldVisit(peerName string, packet *Packet, now time.Duration) *heldVisit {
	h, peer := &a.held, a.findOrAddHeldPeer(peerName)
	var buffer [maxMatchedGroupCount]*claimGroup
	groups := peer.claims.appendGroups(buffer[:0], packet)
	if len(groups) == 0 && peer.unclaimed.count >= maxPeerVisitCount && peer.unclaimed.first.queueTime > now-claimedRetention {
		peer.completeSince = now + 1
		return nil
	}
	h.lastID++
	added := &heldVisit{id: h.lastID, peer: peer, pair: peer.findOrAddPair(makeAddressPair(&packet.Flow)), fingerprint: computeLoggedFingerprint(packet)}
	added.records, h.byID[added.id] = make([]heldRecord, 0, 2), added
	added.pair.visits.pushBack(added, pairLink)
	for _, group := range groups {
		a.addClaimants(added, group, now)
	}
	if added.pair.keys != nil {
		a.addKeyClaimants(added)
	}
	switch {
	case added.isAwaited:
		a.queueVisit(added, &h.awaitedQueue)
	case len(added.claimants) > 0:
		a.queueVisit(added, &h.claimedQueue)
	default:
		a.queueVisit(added, &h.unclaimedQueue)
	}
	return added
}

// queueVisit moves held to the end of queue, whose oldest visit gives way if it is full.
func (a *Agent) queueVisit(held *heldVisit, queue *visitList) {
	h := &a.held
	held.unlink(queueLink)
	held.unlink(peerLink)
	switch {
	case queue == &h.claimedQueue && queue.count == maxHeldVisitCount:
		a.expireClaimedVisit()
	case queue == &h.unclaimedQueue && held.peer.unclaimed.count == maxPeerVisitCount:
		a.removeHeldVisit(held.peer.unclaimed.first)
	case queue == &h.unclaimedQueue && queue.count == maxHeldVisitCount, queue.count == maxAwaitedVisitCount:
		a.removeHeldVisit(queue.first)
	}
	if queue.pushBack(held, queueLink); queue == &h.unclaimedQueue {
		held.peer.unclaimed.pushBack(held, peerLink)
	}
	held.queueTime = a.now()
}

// expireClaimedVisit removes the oldest claimed visit. One without an outcome may still be in the switch, so it is held longer.
func (a *Agent) expireClaimedVisit() {
	if oldest := a.held.claimedQueue.first; len(oldest.records) == 1 && oldest.peer.unclaimed.count < maxPeerVisitCount/2 {
		a.queueVisit(oldest, &a.held.unclaimedQueue)
	} else {
		a.removeHeldVisit(oldest)
	}
}

func (a *Agent) removeHeldVisit(removed *heldVisit) {
	delete(a.held.byID, removed.id)
	for linkIndex := range linkCount {
		removed.unlink(linkIndex)
	}
	pair := removed.pair
	if pair.completeSince = max(pair.completeSince, removed.getArrivalTime()+1); pair.keys != nil {
		a.unindexVisit(removed)
	}
	for index := range removed.records {
		a.releaseHeldRecord(&removed.records[index])
	}
}

// retain keeps the flow counter and the connection of r alive until releaseHeldRecord.
func (r *heldRecord) retain() {
	if counter := r.counted.counter; counter != nil {
		counter.traceCount++
	}
	if c := r.request.connection; c != nil {
		c.watchCount++
	}
}

func (a *Agent) releaseHeldRecord(r *heldRecord) {
	if counter := r.counted.counter; counter != nil {
		a.releaseFlowCounter(counter)
	}
	if c := r.request.connection; c != nil {
		a.releaseConnection(c)
	}
}

// sweepHeldVisits removes the visits that have outlived their retention, and the entries that no longer say anything.
func (a *Agent) sweepHeldVisits() {
	h, now := &a.held, a.now()
	for index := 0; index < len(h.series); index++ {
		if s := h.series[index]; s != nil && (s.count == 0 || s.getVisit(s.count - 1).times[0] < now-claimedRetention) {
			a.endSeries(s)
		}
		a.yield()
	}
	for h.claimedQueue.count > 0 && h.claimedQueue.first.queueTime < now-claimedRetention {
		a.expireClaimedVisit()
		a.yield()
	}
	horizon := now - unclaimedRetention
	for _, queue := range [...]*visitList{&h.awaitedQueue, &h.unclaimedQueue} {
		for queue.count > 0 && queue.first.queueTime < horizon {
			a.removeHeldVisit(queue.first)
			a.yield()
		}
	}
	for name, peer := range h.peers {
		for addresses, pair := range peer.pairs {
			for key := range pair.keys {
				a.removeUnusedKey(pair, key, now-removedKeyRetention)
				a.yield()
			}
			if pair.visits.count == 0 && len(pair.keys) == 0 && len(pair.series) == 0 {
				if pair.keys = nil; pair.completeSince <= horizon {
					delete(peer.pairs, addresses)
				}
			}
			a.yield()
		}
		if len(peer.pairs) == 0 && len(peer.claims.groups) == 0 && peer.completeSince <= horizon {
			delete(h.peers, name)
		}
	}
	h.isSweepDue = len(h.peers) > 0
	if h.isSweepDue {
		a.schedule(claimedRetention, a.sweepHeldVisits)
	}
}
