package agent

import (
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/fingerprint"
	"github.com/curiocloud/hoptrace/flow"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// A claim copies every visit of its flow, whichever trace has marked the packet. That is prompt, and cheap while few traces
// share the flow. Beyond that the trace requires keys: it gets only the visits whose addresses and fingerprints its collector has
// found in the trace's own leaves. A key also shows that a delivery of a shared claim is of the trace.

const (
	// maxTraceKeyCount bounds the keys of one trace at one switch. Its log could not hold the visits of more.
	maxTraceKeyCount = DefaultMaxTraceRecordCount / 2
	// The time of a removed visit is kept with its key for removedKeyRetention, unless there are maxKeyEntryCount entries.
	removedKeyRetention = 30 * time.Second
	maxKeyEntryCount    = 1 << 19
)

// keyEntry is what a heldPair knows of one fingerprint.
type keyEntry struct {
	visits []*heldVisit
	users  []keyUser
	// completeSince follows the latest of its visits that was removed.
	completeSince time.Duration
}

// keyUser is a claim that has named a key. Its trace has each visit with that key from completeSince on.
type keyUser struct {
	claim         *claim
	completeSince time.Duration
}

// computeLoggedFingerprint returns the fingerprint that a record of packet has, or 0.
func computeLoggedFingerprint(packet *Packet) uint32 {
	first := packet.getFingerprint()
	if first == 0 {
		return 0
	}
	return fingerprint.ComputeForSegment(first, uint16(packet.getSegmentCount()-1), packet.SegmentPayloadSize)
}

// updateKeyRequirement reports whether t requires keys, which it does from now on if addedCount more copies would exceed its limit.
func (a *Agent) updateKeyRequirement(t *trace, addedCount int, now time.Duration) bool {
	if limit := t.claims.maxVisitCount; limit > 0 && t.claims.visitCount+addedCount > limit {
		a.requireKeys(t, now)
	}
	return t.claims.requiresKeys
}

// requireKeys ends the copying for t. Its claims have copied each visit that arrived before copyEndTime.
func (a *Agent) requireKeys(t *trace, copyEndTime time.Duration) {
	if !t.claims.requiresKeys {
		t.claims.requiresKeys, t.claims.copyEndTime = true, copyEndTime
		a.publishStatus(t)
	}
	t.claims.copyEndTime = min(t.claims.copyEndTime, copyEndTime)
}

// checkSkippedFragments makes t require keys if a later fragment of one of its claims was not copied. A hook must not visit all
// traces that claim the addresses of a fragment.
func (a *Agent) checkSkippedFragments(t *trace) {
	for _, c := range t.claims.list {
		if c.fragmentGroup.skipCount != c.initialSkipCount {
			a.requireKeys(t, 0)
		}
	}
}

// describeKeyRequirement completes watermark, after its drain. A collector that cannot send keys gets a gap.
func (a *Agent) describeKeyRequirement(t *trace, watermark *pb.Watermark) {
	a.checkSkippedFragments(t)
	watermark.RequiresKeys = t.claims.requiresKeys
	if t.claims.requiresKeys && (t.claims.maxVisitCount == 0 || slices.ContainsFunc(t.subscriptions, func(s *subscription) bool { return !s.sendsKeys })) {
		a.appendGap(t, t.startTime, a.now(), gapKind{})
	}
}

// applyClaimedKeys logs the held visits with the keys of request, and confirms those to s.
func (a *Agent) applyClaimedKeys(s *subscription, request *pb.Subscribe) {
	if len(request.GetClaimedKeys()) == 0 {
		return
	}
	t, initialCount := s.trace, s.trace.log.nextSequence
	a.checkSkippedFragments(t)
	var completeSince time.Duration
	for _, message := range request.GetClaimedKeys() {
		c := t.findClaim(message.GetClaimId())
		tuple, err := flow.TupleFromProto(message.GetFlow())
		if c == nil || err != nil {
			completeSince = never
			continue
		}
		pair := c.peer.findOrAddPair(makeAddressPair(&tuple))
		a.indexVisits(pair)
		for _, key := range message.GetFingerprints() {
			completeSince = max(completeSince, a.claimKey(c, pair, key))
		}
	}
	if t.noteReplay(initialCount) && t.claims.requiresKeys {
		// The next hop's keys are in these records.
		s.queueBatch()
	}
	s.keyStatus = &pb.KeyStatus{KeyCount: request.GetClaimedKeyCount(), CompleteSince: a.encodeCompleteSince(completeSince), RecordCount: t.claims.replayEnd}
}

// claimKey gives the visits of pair with key to the trace of c, and returns the time from which it lacks none.
func (a *Agent) claimKey(c *claim, pair *heldPair, key uint32) time.Duration {
	t := c.trace
	if entry := pair.keys[key]; entry != nil {
		if index := slices.IndexFunc(entry.users, func(user keyUser) bool { return user.claim == c }); index >= 0 {
			return entry.users[index].completeSince
		}
	}
	if t.claims.keyCount == maxTraceKeyCount {
		return never
	}
	t.claims.keyCount++
	entry, startTime := a.findOrAddKeyEntry(pair, key), max(t.logRule.liveSince, t.absentSince)
	completeSince := max(a.computeHeldSince(startTime), c.peerCompleteSince, pair.keyCompleteSince, entry.completeSince)
	if c.hasCopied && (!t.claims.requiresKeys || completeSince <= t.claims.copyEndTime) {
		// The visits that are no longer held were copied.
		completeSince = min(completeSince, c.completeSince)
	}
	entry.users = append(entry.users, keyUser{c, completeSince})
	a.replayHeldVisits(slices.DeleteFunc(slices.Clone(entry.visits), func(held *heldVisit) bool { return held.getArrivalTime() < startTime }), c, true)
	return completeSince
}

// indexVisits makes pair keep its visits by fingerprint.
func (a *Agent) indexVisits(pair *heldPair) {
	if pair.keys != nil {
		return
	}
	a.endMatchingSeries(pair, func(*visitSeries) bool { return true })
	pair.keys, pair.keyCompleteSince = map[uint32]*keyEntry{}, pair.completeSince
	for held := pair.visits.first; held != nil; held = held.links[pairLink].next {
		entry := a.findOrAddKeyEntry(pair, held.fingerprint)
		entry.visits = append(entry.visits, held)
	}
}

func (a *Agent) findOrAddKeyEntry(pair *heldPair, key uint32) *keyEntry {
	entry := pair.keys[key]
	if entry == nil {
		entry = &keyEntry{}
		pair.keys[key] = entry
		a.held.keyEntryCount++
	}
	return entry
}

// addKeyClaimants indexes held, a new visit, and gives it to the traces that have named its key.
func (a *Agent) addKeyClaimants(held *heldVisit) {
	entry := a.findOrAddKeyEntry(held.pair, held.fingerprint)
	entry.visits = append(entry.visits, held)
	for _, user := range entry.users {
		if user.claim.isReleased {
			continue
		}
		if added, _ := a.addClaimant(held, user.claim); added != nil {
			added.isConfirmed, held.isAwaited = true, false
		}
	}
}

// unindexVisit notes the removal of a visit from the keys of its pair.
func (a *Agent) unindexVisit(removed *heldVisit) {
	entry := removed.pair.keys[removed.fingerprint]
	// A stream of equal packets has many visits with one key, and the oldest is removed first.
	if entry.visits[0] == removed {
		popFirst(&entry.visits)
	} else {
		entry.visits = slices.DeleteFunc(entry.visits, func(other *heldVisit) bool { return other == removed })
	}
	entry.completeSince = max(entry.completeSince, removed.getArrivalTime()+1)
	if a.held.keyEntryCount >= maxKeyEntryCount {
		a.removeUnusedKey(removed.pair, removed.fingerprint, never)
	}
}

// removeUnusedKey removes the entry of key if it has no visit and no user, and its last visit arrived before horizon.
func (a *Agent) removeUnusedKey(pair *heldPair, key uint32, horizon time.Duration) {
	entry := pair.keys[key]
	entry.users = slices.DeleteFunc(entry.users, func(user keyUser) bool { return user.claim.isReleased })
	if len(entry.visits) == 0 && len(entry.users) == 0 && entry.completeSince <= horizon {
		pair.keyCompleteSince = max(pair.keyCompleteSince, entry.completeSince)
		delete(pair.keys, key)
		a.held.keyEntryCount--
	}
}
