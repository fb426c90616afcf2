package vswitch

import (
	"math"
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/fingerprint"
	"github.com/curiocloud/hoptrace/flow"
)

const (
	// ringCapacity is the number of entries that the ring of an offload keeps at least.
	ringCapacity = 1 << 15
	// A buffer has at most maxSegmentCount segments, each within segmentInterval of the one before.
	maxSegmentCount = 44
	segmentInterval = 100 * time.Microsecond
)

// offloadedRing is a FingerprintRule. Consecutive TCP segments share one entry, as they share one buffer in a kernel with
// segmentation offload. A marked segment has no entry, and so splits its buffer.
type offloadedRing struct {
	rule    agent.Rule
	entries []ringEntry
	// completeSince follows the last entry that was overwritten.
	completeSince time.Duration
}

type ringEntry struct {
	link agent.FingerprintLink
	agent.FingerprintEntry
}

func (r *offloadedRing) add(peer string, isSent, isClaimed bool, packet *agent.Packet, now time.Duration) {
	added := ringEntry{
		link: agent.FingerprintLink{Peer: peer, Sent: isSent, Network: packet.Flow.Network, Source: packet.Flow.Source, Destination: packet.Flow.Destination},
		FingerprintEntry: agent.FingerprintEntry{
			Time: now, Fingerprint: packet.Fingerprinter.ComputeFingerprint(), SegmentCount: 1,
			ConnectionKey: fingerprint.ComputeConnectionKey(&packet.Flow), IsClaimed: isClaimed,
		},
	}
	if len(r.entries) > 0 && packet.Flow.Protocol == flow.TCP && r.entries[len(r.entries)-1].mergeSegment(&added, packet.Size) {
		return
	}
	if len(r.entries) == 2*ringCapacity {
		r.completeSince = r.entries[ringCapacity-1].Time + 1
		r.entries = slices.Delete(r.entries, 0, ringCapacity)
	}
	r.entries = append(r.entries, added)
}

// visitRingsLocked calls visit for each ring that covers tuple.
func (o *offload) visitRingsLocked(tuple *flow.Tuple, visit func(*offloadedRing)) {
	for _, scope := range [...]agent.FingerprintScope{agent.MakePairScope(tuple), {Network: tuple.Network}} {
		for _, ring := range o.ringsByScope[scope] {
			visit(ring)
		}
	}
}

func (o *offload) removeRingLocked(removed *offloadedRing) {
	scope := removed.rule.Scope
	delete(o.ringsByID, removed.rule.ID)
	o.ringsByScope[scope] = slices.DeleteFunc(o.ringsByScope[scope], func(ring *offloadedRing) bool { return ring == removed })
	if len(o.ringsByScope[scope]) == 0 {
		delete(o.ringsByScope, scope)
	}
}

// unclaimFingerprint makes the latest claimed arrival of tuple from peer with value count as unmarked, because no trace has claimed its mark.
func (o *offload) unclaimFingerprint(peer string, tuple *flow.Tuple, value uint32) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.visitRingsLocked(tuple, func(ring *offloadedRing) {
		for index, entry := range slices.Backward(ring.entries) {
			if entry.IsClaimed && entry.Fingerprint == value && entry.link.Peer == peer {
				ring.entries[index].IsClaimed = false
				break
			}
		}
	})
}

// mergeSegment adds next, an IP packet of size bytes, to the buffer of e if it is its next segment.
func (e *ringEntry) mergeSegment(next *ringEntry, size uint16) (isMerged bool) {
	payloadSize := e.SegmentPayloadSize
	if difference := next.Fingerprint - e.Fingerprint; e.SegmentCount == 1 && difference < uint32(size) {
		payloadSize = uint16(difference)
	}
	isAdjacent := e.link == next.link && e.ConnectionKey == next.ConnectionKey && !e.IsClaimed && !next.IsClaimed &&
		next.Time-e.Time <= segmentInterval && e.SegmentCount < maxSegmentCount
	if !isAdjacent || payloadSize == 0 || next.Fingerprint != fingerprint.ComputeForSegment(e.Fingerprint, e.SegmentCount, payloadSize) {
		return false
	}
	e.Time, e.SegmentCount, e.SegmentPayloadSize = next.Time, e.SegmentCount+1, payloadSize
	return true
}

// ReadRing implements agent.FingerprintRings.
func (o *offload) ReadRing(ruleID uint64, links []agent.FingerprintLink, start, end time.Duration, visit func(int, agent.FingerprintEntry)) time.Duration {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	ring := o.ringsByID[ruleID]
	if ring == nil {
		return math.MaxInt64
	}
	for _, entry := range ring.entries {
		if entry.Time < start || entry.Time > end {
			continue
		}
		if linkIndex := slices.Index(links, entry.link); linkIndex >= 0 {
			visit(linkIndex, entry.FingerprintEntry)
		}
	}
	return ring.completeSince
}
