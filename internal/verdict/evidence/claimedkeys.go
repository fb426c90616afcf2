package evidence

import (
	"cmp"
	"slices"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// The leaves in a log are those of the trace's own packets: each is of a first hop, or of a visit that has joined an earlier one.
// Their keys tell a hop which visits to log once it copies none, and which deliveries of a shared claim are the trace's.

// maxRequestKeyCount bounds the keys of one request. The others follow its confirmation.
const maxRequestKeyCount = 2048

// keyState is the keys that the collector has named at one epoch.
type keyState struct {
	// isAccepted is HopStatus.accepts_claimed_keys. isRequired is set once a status or a watermark has had requires_keys.
	isAccepted, isRequired bool
	// indexes has the position of each key in the order of the requests. open has those that are not confirmed.
	indexes map[linkKey]int
	open    []openKey
	// confirmations are ordered by their key counts.
	confirmations []*pb.KeyStatus
	// The first leaveCount leaves of the log have been compared with the first claimCount claims.
	leaveCount, claimCount int
	// hasAllClaims is clear if that comparison left out the claims that are not shared.
	hasAllClaims bool
}

type openKey struct {
	claimID     uint64
	flowIndex   uint16
	fingerprint uint32
}

func (k *keyState) countConfirmed() int { return len(k.indexes) - len(k.open) }

// addKeyStatus reports whether status has changed what a summary finds.
func (e *Epoch) addKeyStatus(status *pb.HopStatus) (hasChanged bool) {
	c, confirmed := &e.claims, status.GetKeyStatus()
	k := &c.keys
	hasChanged = status.GetRequiresKeys() && !k.isRequired
	k.isAccepted, k.isRequired = status.GetAcceptsClaimedKeys(), k.isRequired || hasChanged
	newCount := int(confirmed.GetKeyCount()) - k.countConfirmed()
	if newCount <= 0 || newCount > len(k.open) {
		return hasChanged
	}
	if len(k.open) > maxRequestKeyCount {
		c.revision++
	}
	k.open, k.confirmations = k.open[newCount:], append(k.confirmations, confirmed)
	hasReplayed := confirmed.GetRecordCount() > c.recordCount
	c.recordCount = max(c.recordCount, confirmed.GetRecordCount())
	return hasChanged || hasReplayed || k.isRequired
}

// RequiresKeys reports whether e logs only the visits whose keys have been named. e may be nil.
func (e *Epoch) RequiresKeys() bool { return e != nil && e.claims.keys.isRequired }

// HasSharedClaim reports whether e lists some deliveries only once their keys have been named. e may be nil.
func (e *Epoch) HasSharedClaim() bool {
	return e != nil && e.claims.keys.isAccepted && slices.ContainsFunc(e.claims.requested, func(known claim) bool { return known.message.GetIsShared() })
}

// ClaimKeys names at epoch the key of each leave that one of its claims covers. Unless it requires keys, that claim must be shared.
func (l *Log) ClaimKeys(epoch *Epoch) {
	c, leaves := &epoch.claims, &l.join.leaves
	k, initialCount := &c.keys, len(c.keys.indexes)
	if k.claimCount != len(c.requested) || k.isRequired != k.hasAllClaims {
		k.leaveCount, k.claimCount, k.hasAllClaims = 0, len(c.requested), k.isRequired
	}
	for ; k.leaveCount < leaves.count; k.leaveCount++ {
		leave := leaves.getLeave(uint32(k.leaveCount + 1))
		departure := CompactDeparture{SenderID: l.epochs[leave.epochIndex].facts.GetSwitchId(), Flow: l.tuples[leave.flowIndex]}
		covering := findClaim(c.requested, &departure)
		if covering == nil || !k.isRequired && !covering.message.GetIsShared() {
			continue
		}
		key := l.makeLinkKey(departure.SenderID, leave.flowIndex, leave.fingerprint)
		if _, isKnown := k.indexes[key]; isKnown {
			continue
		}
		if k.indexes == nil {
			k.indexes = map[linkKey]int{}
		}
		k.indexes[key] = len(k.indexes)
		k.open = append(k.open, openKey{covering.message.GetClaimId(), leave.flowIndex, leave.fingerprint})
	}
	if len(k.indexes) > initialCount {
		c.revision++
	}
}

// HasOpenClaims reports whether e has yet to confirm a claim or a key. e may be nil.
func (e *Epoch) HasOpenClaims() bool {
	return e != nil && (len(e.claims.keys.open) > 0 || e.claims.hasUnconfirmed)
}

// ListOpenKeys returns Subscribe.claimed_keys and Subscribe.claimed_key_count for epoch.
func (l *Log) ListOpenKeys(epoch *Epoch) (messages []*pb.ClaimedKeys, keyCount uint32) {
	k := &epoch.claims.keys
	listed := k.open[:min(len(k.open), maxRequestKeyCount)]
	for index, key := range listed {
		if index == 0 || key.claimID != listed[index-1].claimID || key.flowIndex != listed[index-1].flowIndex {
			messages = append(messages, &pb.ClaimedKeys{ClaimId: key.claimID, Flow: l.tuples[key.flowIndex].Proto()})
		}
		last := messages[len(messages)-1]
		last.Fingerprints = append(last.Fingerprints, key.fingerprint)
	}
	return messages, uint32(k.countConfirmed() + len(listed))
}

// findConfirmation returns the status that has confirmed the key of departure, or nil.
func (k *keyState) findConfirmation(departure *CompactDeparture) *pb.KeyStatus {
	tuple := &departure.Flow
	keyIndex, isKnown := k.indexes[linkKey{departure.SenderID, tuple.Source, tuple.Destination, tuple.Network, departure.fingerprint}]
	if !isKnown || keyIndex >= k.countConfirmed() {
		return nil
	}
	index, _ := slices.BinarySearchFunc(k.confirmations, keyIndex+1, func(status *pb.KeyStatus, target int) int { return cmp.Compare(int(status.GetKeyCount()), target) })
	return k.confirmations[index]
}
