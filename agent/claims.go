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
	// maxCopyCount bounds the claims with one selector that get a copy of each visit. With more, their traces require keys.
	maxCopyCount = 4
	// A connection has ended if it closes, or has no request for connectionEndTimeout.
	connectionEndTimeout, minEndedConnectionCount = time.Second, 2
	// maxVisitCount is the number of visit numbers.
	maxVisitCount = int(mark.LastVisitNumber-mark.FirstVisitNumber) + 1
)

// claim is a pb.Claim that the agent has applied.
type claim struct {
	trace    *trace
	id       uint64
	peer     *heldPeer
	network  uint32
	selector flow.Selector
	hopIndex uint8
	packetID mark.PacketID
	// fragmentGroup had initialSkipCount when the claim joined it.
	group, fragmentGroup *claimGroup
	initialSkipCount     uint64
	// peerCompleteSince is that of peer when the claim was added. A packet that a claim matches is always held.
	peerCompleteSince time.Duration
	// since is that of the request. The other two are as in pb.ClaimStatus, but completeSince can precede since: a collector may
	// lower since after the claimed visits were removed, when the agent no longer knows that none arrived in the added period.
	since, completeSince time.Duration
	recordCount          uint32
	// hasCopied is set once the claim has replayed the visits of its flow.
	hasCopied, isShared, isReleased bool
}

// traceClaims is a trace's part of the claims.
type traceClaims struct {
	list                 []*claim
	visitCount, keyCount int
	// These are as in pb.Subscribe and pb.HopStatus. copyEndTime is set with requiresKeys.
	maxVisitCount                    int
	hasManyConnections, requiresKeys bool
	copyEndTime                      time.Duration
	// endedConnections have had no request after their keys. It has at most minEndedConnectionCount.
	endedConnections []*connection
	// shortSince is when the last of them was added.
	shortSince time.Duration
	// replayEnd is the sequence number after the latest replayed record.
	replayEnd uint32
	// checkTime is the time until which the trace's gaps cover heldVisits.lostOutcomeTime.
	checkTime time.Duration
}

// claimant is the use of one held visit by one trace.
type claimant struct {
	claim       *claim
	visitNumber mark.PacketID
	// isConfirmed is set if the visit is known to be of the traced flow: its claim is not shared, or its key was named.
	isConfirmed bool
	// deliveries wait for isConfirmed.
	deliveries []unconfirmedDelivery
}

// unconfirmedDelivery is a logged delivery that the trace's statuses do not list yet.
type unconfirmedDelivery struct {
	recordIndex int
	// departure is set if isStored is.
	departure            departure
	isStored, isFollowed bool
}

// matches ignores the ports of a later fragment, which has none.
func (c *claim) matches(packet *Packet) bool {
	selector := c.selector
	if packet.FragmentOffset != 0 {
		selector.SourcePort, selector.DestinationPort = 0, 0
	}
	return c.network == packet.Flow.Network && selector.Matches(&packet.Flow)
}

// applyClaims applies the claims of request that the trace of s lacks, or that now start earlier, and then its keys. An invalid claim,
// and one beyond MaxClaimCount, stays absent from the statuses.
func (a *Agent) applyClaims(s *subscription, request *pb.Subscribe) {
	t := s.trace
	s.sendsKeys = request.GetMaxVisitCount() > 0
	if !a.config.HasCompactMarks || !t.isArmed() || request.GetClaimEpoch() != t.epoch {
		return
	}
	t.claims.maxVisitCount = max(t.claims.maxVisitCount, int(min(request.GetMaxVisitCount(), uint32(maxVisitCount/2))))
	t.claims.hasManyConnections = t.claims.hasManyConnections || request.GetHasManyConnections()
	for _, message := range request.GetClaims() {
		since := time.Duration(message.GetSince())
		if known := t.findClaim(message.GetClaimId()); known != nil {
			if since < known.since {
				a.replayVisits(known, since)
			}
		} else if added := a.addClaim(t, message); added != nil {
			a.useRing(t, makeSelectorScope(added.network, added.selector))
			a.replayVisits(added, since)
		}
	}
	a.applyClaimedKeys(s, request)
}

// findClaim returns nil if t has no claim with id.
func (t *trace) findClaim(id uint64) *claim {
	if index := slices.IndexFunc(t.claims.list, func(known *claim) bool { return known.id == id }); index >= 0 {
		return t.claims.list[index]
	}
	return nil
}

// addClaim returns nil if message is invalid or t has MaxClaimCount claims.
func (a *Agent) addClaim(t *trace, message *pb.Claim) *claim {
	selector, err := flow.SelectorFromProto(message.GetFlow().GetFlow())
	isValid := err == nil && message.GetPeer() != "" && message.GetHopIndex() > 0 && message.GetHopIndex() <= mark.MaxHopIndex &&
		message.GetPacketId() <= uint32(mark.MaxPacketID)
	if !isValid || len(t.claims.list) == MaxClaimCount {
		return nil
	}
	peer, now := a.findOrAddHeldPeer(message.GetPeer()), a.now()
	added := &claim{
		trace: t, id: message.GetClaimId(), peer: peer, network: message.GetFlow().GetNetwork(), selector: selector, isShared: message.GetIsShared(),
		hopIndex: uint8(message.GetHopIndex()), packetID: mark.PacketID(message.GetPacketId()), peerCompleteSince: peer.completeSince, completeSince: never,
	}
	if len(t.claims.list) == 0 {
		t.claims.checkTime = max(now-1, 0)
	}
	t.claims.list = append(t.claims.list, added)
	added.group, added.fragmentGroup = peer.claims.add(added, false), peer.claims.add(added, true)
	added.initialSkipCount = added.fragmentGroup.skipCount
	for pair := range added.listPairs {
		a.endMatchingSeries(pair, func(s *visitSeries) bool { return added.matches(&s.records[0].packet) })
	}
	switch rivals := added.group.claims; {
	case len(rivals) == maxCopyCount+1:
		for _, rival := range rivals {
			a.requireKeys(rival.trace, now)
		}
	case len(rivals) > maxCopyCount:
		a.requireKeys(t, now)
	}
	return added
}

// computeHeldSince returns the time, not before startTime, from which the agent knows which visits it has removed.
func (a *Agent) computeHeldSince(startTime time.Duration) time.Duration {
	return max(startTime, a.removals.completeSince, a.now()-unclaimedRetention)
}

// replayVisits logs the held visits of c from since on that its trace lacks, unless that requires keys.
func (a *Agent) replayVisits(c *claim, since time.Duration) {
	t, initialCount := c.trace, c.trace.log.nextSequence
	if c.since = since; t.claims.requiresKeys {
		return
	}
	loggedSince := max(t.logRule.liveSince, t.absentSince)
	startTime, completeSince := max(since, loggedSince), max(a.computeHeldSince(loggedSince), c.peerCompleteSince)
	var visits []*heldVisit
	for pair := range c.listPairs {
		completeSince = max(completeSince, pair.completeSince)
		for held := pair.visits.first; held != nil; held = held.links[pairLink].next {
			switch arrivalTime := held.getArrivalTime(); {
			case arrivalTime < min(startTime, completeSince) || !c.matches(&held.records[0].packet) || held.findClaimant(t) != nil:
			case arrivalTime >= startTime:
				visits = append(visits, held)
			default:
				completeSince = arrivalTime + 1
			}
		}
	}
	if a.updateKeyRequirement(t, len(visits), a.now()) {
		return
	}
	a.replayHeldVisits(visits, c, false)
	// The visits that were removed since an earlier replay are in the log.
	c.completeSince, c.hasCopied = min(completeSince, c.completeSince), true
	t.noteReplay(initialCount)
	// Another claim of t may have replayed some visits of c.
	c.recordCount = t.claims.replayEnd
}

// noteReplay reports whether t has records from initialCount on, which were replayed.
func (t *trace) noteReplay(initialCount uint32) bool {
	if t.log.nextSequence == initialCount {
		return false
	}
	t.claims.replayEnd = t.log.nextSequence
	t.log.markReplayedGaps(initialCount)
	return true
}

// replayHeldVisits logs visits for the trace of c, which has named their keys if hasKey is set, and then queues them as claimed.
func (a *Agent) replayHeldVisits(visits []*heldVisit, c *claim, hasKey bool) {
	slices.SortFunc(visits, func(left, right *heldVisit) int { return cmp.Compare(left.id, right.id) })
	for _, held := range visits {
		a.replayVisit(held, c, hasKey)
	}
	for _, held := range visits {
		// An earlier one may have displaced held from a full queue.
		queue := held.links[queueLink].list
		if held.isAwaited = held.isAwaited && !hasKey; !held.isAwaited && queue != nil && queue != &a.held.claimedQueue {
			a.queueVisit(held, &a.held.claimedQueue)
		}
	}
}

// replayVisit logs held for the trace of c, unless that has it.
func (a *Agent) replayVisit(held *heldVisit, c *claim, hasKey bool) {
	user, isNew := a.addClaimant(held, c)
	if user == nil {
		return
	}
	if hasKey {
		a.confirmVisit(held, user)
	}
	for index := 0; isNew && index < len(held.records); index++ {
		a.logHeldRecord(held, user, index, true)
	}
	if unknown := held.unknownOutcome; isNew && unknown != nil {
		a.appendGap(c.trace, unknown.firstTime, unknown.lastTime, gapKind{lacksOnlyOutcomes: true, isUnobserved: true})
	}
}

// listPairs yields the pairs that c covers.
func (c *claim) listPairs(yield func(*heldPair) bool) {
	if !hasPrefix(c.selector) {
		if pair := c.peer.pairs[addressPair{c.network, c.selector.Source.Addr(), c.selector.Destination.Addr()}]; pair != nil {
			yield(pair)
		}
		return
	}
	for key, pair := range c.peer.pairs {
		isCovered := key.network == c.network && c.selector.Source.Contains(key.source) && c.selector.Destination.Contains(key.destination)
		if isCovered && !yield(pair) {
			return
		}
	}
}

// findClaimant returns nil if t does not have v.
func (v *heldVisit) findClaimant(t *trace) *claimant {
	for index := range v.claimants {
		if v.claimants[index].claim.trace == t {
			return &v.claimants[index]
		}
	}
	return nil
}

// addClaimant numbers held for the trace of c, unless that has it. It declares a gap and returns nil if no number is left.
func (a *Agent) addClaimant(held *heldVisit, c *claim) (user *claimant, isNew bool) {
	t := c.trace
	if known := held.findClaimant(t); known != nil {
		return known, false
	}
	if t.claims.visitCount == maxVisitCount {
		a.appendGap(t, t.startTime, a.now(), gapKind{})
		return nil, false
	}
	held.claimants = append(held.claimants, claimant{claim: c, visitNumber: t.claims.takeVisitNumber(), isConfirmed: !c.isShared})
	return &held.claimants[len(held.claimants)-1], true
}

func (c *traceClaims) takeVisitNumber() mark.PacketID {
	c.visitCount++
	return mark.FirstVisitNumber + mark.PacketID(c.visitCount-1)
}

// makeVisit returns the Visit under which the trace of c logs the records with visitNumber.
func (c *claim) makeVisit(visitNumber mark.PacketID) Visit {
	return newVisit(c.trace, mark.Mark{Tag: c.trace.tag, PacketID: visitNumber, HopIndex: c.hopIndex})
}

// logHeldRecord copies the record of held with recordIndex into the trace of user. isReplay is set if the event was in the past.
func (a *Agent) logHeldRecord(held *heldVisit, user *claimant, recordIndex int, isReplay bool) {
	t, record := user.claim.trace, &held.records[recordIndex]
	// The reply to a short connection precedes its key. If it is another flow's, the collector leaves it out.
	isSoleClaimant := !isReplay && t.claims.hasShortConnections() && len(held.claimants) == 1 && !held.isAwaited
	isFollowed := user.isConfirmed || isSoleClaimant
	if isFollowed && a.isFollowed(&record.event, &record.packet) {
		a.followHeldDelivery(t, record.event.peer, record, isReplay)
	}
	visit := user.claim.makeVisit(user.visitNumber)
	isUnconfirmed := !user.isConfirmed && record.event.isDelivery()
	if isUnconfirmed {
		visit.fields |= unconfirmedField
	}
	stored, isStored := a.appendRecord(visit, record.event, record.counted, &record.packet)
	if isUnconfirmed {
		stored.packetID = user.claim.packetID
		user.deliveries = append(user.deliveries, unconfirmedDelivery{recordIndex, stored, isStored, isFollowed})
	}
	t.outline.replaceVisitNumber(user.visitNumber, user.claim.packetID)
}

// confirmVisit lists and follows the deliveries of held, which is of the trace of user.
func (a *Agent) confirmVisit(held *heldVisit, user *claimant) {
	t := user.claim.trace
	for _, delivery := range user.deliveries {
		if record := &held.records[delivery.recordIndex]; !delivery.isFollowed && a.isFollowed(&record.event, &record.packet) {
			a.followHeldDelivery(t, record.event.peer, record, true)
			a.checkConnectionEnd(t, record.request.connection)
		}
		if delivery.isStored && t.outline.addDeparture(&t.log, delivery.departure) {
			a.publishStatus(t)
		}
	}
	user.isConfirmed, user.deliveries = true, nil
}

// hasShortConnections reports whether the replies of the trace are known to pass before their keys come.
func (c *traceClaims) hasShortConnections() bool {
	return c.hasManyConnections && len(c.endedConnections) == minEndedConnectionCount
}

// awaitedKeysAt reports whether the trace has many connections and copies its visits, and had not found them short at deliveryTime.
func (c *traceClaims) awaitedKeysAt(deliveryTime time.Duration) bool {
	return c.hasManyConnections && !c.requiresKeys && (!c.hasShortConnections() || deliveryTime < c.shortSince)
}

// checkConnectionEnd notes whether c, whose key has just come, has already ended. c may be nil.
func (a *Agent) checkConnectionEnd(t *trace, c *connection) {
	if c == nil || len(t.claims.endedConnections) == minEndedConnectionCount || c.replyPorts.Load() == 0 {
		return
	}
	keyTime := a.now()
	noteEnd := func() {
		if ended := t.claims.endedConnections; time.Duration(c.requestTime.Load()) <= keyTime && len(ended) < minEndedConnectionCount && !slices.Contains(ended, c) {
			t.claims.endedConnections, t.claims.shortSince = append(t.claims.endedConnections, c), a.now()
		}
	}
	if c.isClosing.Load() {
		noteEnd()
	} else {
		a.schedule(connectionEndTimeout, noteEnd)
	}
}

func (t *trace) releaseClaims() {
	for _, removed := range t.claims.list {
		removed.peer.claims.remove(removed, removed.group)
		removed.peer.claims.remove(removed, removed.fragmentGroup)
		removed.isReleased = true
	}
	t.claims.list = nil
}

// encodeCompleteSince replaces never by a time after the end of any trace, which a collector can convert to its clock.
func (a *Agent) encodeCompleteSince(completeSince time.Duration) int64 {
	return int64(min(completeSince, a.now()+maxLease))
}

// describeClaims sets the fields of status that concern the claims of s.
func (s *subscription) describeClaims(status *pb.HopStatus) {
	a, t := s.session.agent, s.trace
	status.AcceptsClaimedKeys, status.RequiresKeys, status.KeyStatus = a.config.HasCompactMarks, t.claims.requiresKeys, s.keyStatus
	for _, c := range t.claims.list {
		described := &pb.ClaimStatus{ClaimId: c.id, Since: int64(c.since), CompleteSince: a.encodeCompleteSince(max(c.since, c.completeSince)), RecordCount: c.recordCount}
		if status.Claims = append(status.Claims, described); t.claims.requiresKeys {
			described.CompleteSince = a.encodeCompleteSince(never)
		}
	}
}
