package agent

import (
	"cmp"
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/flow"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	// MaxClaimCount bounds the claims of one trace at one switch.
	MaxClaimCount = 256
	// maxRivalClaimCount bounds the claims that one packet is matched against in one list, and so the traces that log it.
	maxRivalClaimCount = 64
	// anyPeer is the peer of a claim on the packets from all switches.
	anyPeer = ""
)

// claim is a pb.Claim that the agent has applied.
type claim struct {
	trace    *trace
	id       uint64
	network  uint32
	selector flow.Selector
	hopIndex uint8
	packetID mark.PacketID
	// siblings is the list of heldVisits that has the claim.
	siblings *[]*claim
	// since is that of the request. The other two are as in pb.ClaimStatus.
	since, completeSince time.Duration
	recordCount          uint32
	isApplied            bool
}

// traceClaims is a trace's part of the claims.
type traceClaims struct {
	list       []*claim
	visitCount int
	// replayEnd is the sequence number after the latest replayed record.
	replayEnd uint32
	// checkTime is the time until which the trace's gaps cover heldVisits.lostOutcomeTime.
	checkTime time.Duration
}

// claimant is the use of one held visit by one trace.
type claimant struct {
	claim       *claim
	visitNumber mark.PacketID
}

// matches ignores the ports of a later fragment, which has none.
func (c *claim) matches(packet *Packet) bool {
	selector := c.selector
	if packet.FragmentOffset != 0 {
		selector.SourcePort, selector.DestinationPort = 0, 0
	}
	return c.network == packet.Flow.Network && selector.Matches(&packet.Flow)
}

// applyClaims applies the claims of request that t lacks, or that now start earlier. A claim beyond a limit is ignored, and
// stays absent from the statuses.
func (a *Agent) applyClaims(t *trace, request *pb.Subscribe) {
	if !a.config.HasCompactMarks || !t.isArmed() || request.GetClaimEpoch() != t.epoch {
		return
	}
	for _, message := range request.GetClaims() {
		since := time.Duration(message.GetSince())
		index := slices.IndexFunc(t.claims.list, func(known *claim) bool { return known.id == message.GetClaimId() })
		if index >= 0 && since < t.claims.list[index].since {
			a.replayVisits(t.claims.list[index], message.GetPeer(), since)
		}
		if index >= 0 {
			continue
		}
		if added := a.addClaim(t, message); added != nil {
			a.useRing(t, makeSelectorScope(added.network, added.selector))
			a.replayVisits(added, message.GetPeer(), since)
		}
	}
}

// addClaim returns nil if message is invalid or a limit is reached.
func (a *Agent) addClaim(t *trace, message *pb.Claim) *claim {
	selector, err := flow.SelectorFromProto(message.GetFlow().GetFlow())
	isValid := err == nil && message.GetHopIndex() > 0 && message.GetHopIndex() <= mark.MaxHopIndex && message.GetPacketId() <= uint32(mark.MaxPacketID)
	if !isValid || len(t.claims.list) == MaxClaimCount {
		return nil
	}
	peer := a.findOrAddHeldPeer(message.GetPeer())
	added := &claim{
		trace: t, id: message.GetClaimId(), network: message.GetFlow().GetNetwork(), selector: selector,
		hopIndex: uint8(message.GetHopIndex()), packetID: mark.PacketID(message.GetPacketId()), siblings: &peer.prefixClaims,
	}
	if !hasPrefix(selector) {
		added.siblings = &peer.findOrAddPair(added.getAddressPair()).claims
	}
	if len(*added.siblings) == maxRivalClaimCount {
		return nil
	}
	if len(t.claims.list) == 0 {
		t.claims.checkTime = max(a.now()-1, 0)
	}
	*added.siblings, t.claims.list = append(*added.siblings, added), append(t.claims.list, added)
	return added
}

func (c *claim) getAddressPair() addressPair {
	return addressPair{c.network, c.selector.Source.Addr(), c.selector.Destination.Addr()}
}

// replayVisits logs the held visits of c from since on that its trace lacks.
func (a *Agent) replayVisits(c *claim, peerName string, since time.Duration) {
	t, initialCount := c.trace, c.trace.log.nextSequence
	startTime := max(since, t.logRule.liveSince, t.absentSince)
	// Of the time before unclaimedRetention, the agent does not even know which visits it has removed.
	completeSince := max(startTime, a.removals.completeSince, a.now()-unclaimedRetention)
	var visits []*heldVisit
	for peer := range a.held.listPeers(peerName) {
		completeSince = max(completeSince, peer.completeSince)
		for pair := range peer.listPairs(c) {
			completeSince, visits = max(completeSince, pair.completeSince), append(visits, pair.visits...)
		}
	}
	slices.SortFunc(visits, func(left, right *heldVisit) int { return cmp.Compare(left.id, right.id) })
	for _, held := range visits {
		if held.getArrivalTime() < startTime || !c.matches(&held.records[0].packet) || !a.addClaimant(held, c) {
			continue
		}
		for index := range held.records {
			a.logHeldRecord(held.claimants[len(held.claimants)-1], &held.records[index], true)
		}
		if unknown := held.unknownOutcome; unknown != nil {
			a.appendGap(t, unknown.firstTime, unknown.lastTime, gapKind{lacksOnlyOutcomes: true, isUnobserved: true})
		}
	}
	if c.isApplied {
		// The visits that were removed since the first replay are in the log.
		completeSince = min(completeSince, c.completeSince)
	}
	c.since, c.completeSince, c.isApplied = since, completeSince, true
	if t.log.nextSequence > initialCount {
		t.claims.replayEnd = t.log.nextSequence
		t.log.markReplayedGaps(initialCount)
	}
	// Another claim of t may have replayed some visits of c.
	c.recordCount = t.claims.replayEnd
}

// listPeers yields the peers that a claim with name covers.
func (h *heldVisits) listPeers(name string) func(yield func(*heldPeer) bool) {
	return func(yield func(*heldPeer) bool) {
		if name != anyPeer {
			yield(h.peers[name])
			return
		}
		for _, peer := range h.peers {
			if !yield(peer) {
				return
			}
		}
	}
}

// listPairs yields the pairs of p that c covers.
func (p *heldPeer) listPairs(c *claim) func(yield func(*heldPair) bool) {
	return func(yield func(*heldPair) bool) {
		if !hasPrefix(c.selector) {
			if pair := p.pairs[c.getAddressPair()]; pair != nil {
				yield(pair)
			}
			return
		}
		for key, pair := range p.pairs {
			isCovered := key.network == c.network && c.selector.Source.Contains(key.source) && c.selector.Destination.Contains(key.destination)
			if isCovered && !yield(pair) {
				return
			}
		}
	}
}

// addClaimants gives held, a new visit of packet, to the trace of each of claims that matches.
func (a *Agent) addClaimants(held *heldVisit, claims []*claim, packet *Packet) {
	for _, c := range claims {
		if c.matches(packet) {
			a.addClaimant(held, c)
		}
	}
}

// addClaimant numbers held for the trace of c, and reports whether that trace must now log it.
func (a *Agent) addClaimant(held *heldVisit, c *claim) bool {
	t := c.trace
	if slices.ContainsFunc(held.claimants, func(other claimant) bool { return other.claim.trace == t }) {
		return false
	}
	if t.claims.visitCount > int(mark.LastVisitNumber-mark.FirstVisitNumber) {
		a.appendGap(t, a.now(), a.now(), gapKind{})
		return false
	}
	held.claimants = append(held.claimants, claimant{c, mark.FirstVisitNumber + mark.PacketID(t.claims.visitCount)})
	t.claims.visitCount++
	return true
}

// logHeldRecord copies record into the trace of user. isReplay is set if the event was in the past.
func (a *Agent) logHeldRecord(user claimant, record *heldRecord, isReplay bool) {
	t, logged := user.claim.trace, record.event.Value()
	if a.isFollowed(&logged, &record.packet) {
		a.followHeldDelivery(t, logged.peer, record, isReplay)
	}
	a.appendRecord(newVisit(t, mark.Mark{Tag: t.tag, PacketID: user.visitNumber, HopIndex: user.claim.hopIndex}), logged, record.counted, &record.packet)
	t.outline.replaceVisitNumber(user.visitNumber, user.claim.packetID)
}

func (t *trace) releaseClaims() {
	for _, removed := range t.claims.list {
		*removed.siblings = slices.DeleteFunc(*removed.siblings, func(other *claim) bool { return other == removed })
	}
	t.claims.list = nil
}

func (t *trace) describeClaims() (statuses []*pb.ClaimStatus) {
	for _, c := range t.claims.list {
		statuses = append(statuses, &pb.ClaimStatus{ClaimId: c.id, Since: int64(c.since), CompleteSince: int64(c.completeSince), RecordCount: c.recordCount})
	}
	return statuses
}
