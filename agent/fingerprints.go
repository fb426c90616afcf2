package agent

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/fingerprint"
	"github.com/curiocloud/hoptrace/flow"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// A trace uses at most maxTraceRingCount rings at one switch, of which maxTracePairRingCount are those of address pairs.
const maxTracePairRingCount, maxTraceRingCount = 32, 64

// Fingerprinter computes the fingerprint of a packet on demand, so that most packets of untraced flows are not hashed.
type Fingerprinter interface {
	// ComputeFingerprint returns the result of fingerprint.Compute. It may be called with the agent's mutex held.
	ComputeFingerprint() uint32
}

// FingerprintScope is the tunnel packets that a fingerprint ring covers: those of Network between two addresses, in both
// directions, with any protocol and any peer.
type FingerprintScope struct {
	Network uint32
	// LowAddress is not above HighAddress. Both are invalid in the scope of a whole network.
	LowAddress, HighAddress netip.Addr
}

// IsWholeNetwork reports whether s covers all addresses.
func (s FingerprintScope) IsWholeNetwork() bool { return !s.LowAddress.IsValid() }

// Covers reports whether the packets of tuple are in s.
func (s FingerprintScope) Covers(tuple *flow.Tuple) bool {
	hasAddresses := (s.LowAddress == tuple.Source && s.HighAddress == tuple.Destination) || (s.LowAddress == tuple.Destination && s.HighAddress == tuple.Source)
	return s.Network == tuple.Network && (hasAddresses || s.IsWholeNetwork())
}

// MakePairScope returns the scope of the two addresses of tuple.
func MakePairScope(tuple *flow.Tuple) FingerprintScope {
	if tuple.Destination.Less(tuple.Source) {
		return FingerprintScope{tuple.Network, tuple.Destination, tuple.Source}
	}
	return FingerprintScope{tuple.Network, tuple.Source, tuple.Destination}
}

// makeSelectorScope returns the narrowest scope that covers selector in network.
func makeSelectorScope(network uint32, selector flow.Selector) FingerprintScope {
	if hasPrefix(selector) {
		return FingerprintScope{Network: network}
	}
	return MakePairScope(&flow.Tuple{Network: network, Source: selector.Source.Addr(), Destination: selector.Destination.Addr()})
}

// FingerprintLink is the packets from Source to Destination in Network that were sent to Peer, or that arrived from it.
type FingerprintLink struct {
	Peer                string
	Sent                bool
	Network             uint32
	Source, Destination netip.Addr
}

// FingerprintEntry is a packet, or a TCP buffer with segmentation offload, that had no 16-byte mark on a tunnel, and was not sent with
// the compact mark.
type FingerprintEntry struct {
	// Time is on Config.Clock. That of an arrival does not precede it.
	Time time.Duration
	// The other fields are as in Packet.
	Fingerprint                      uint32
	SegmentCount, SegmentPayloadSize uint16
	// ConnectionKey is the result of fingerprint.ComputeConnectionKey.
	ConnectionKey uint16
	// IsClaimed is set for an arrival with the compact mark whose Visit is marked. That mark may be false, so the sender may list the
	// packet as unmarked. A query counts it only with includes_compact or matched_fingerprints.
	IsClaimed bool
}

// FingerprintRings is what a datapath provides that keeps the ring of each FingerprintRule by itself, as one in a kernel does.
type FingerprintRings interface {
	// ReadRing calls visit for each entry in the ring of the rule that belongs to one of links and is dated from start to end.
	// It returns the time from which the ring lacks no packet of links until end. That is after each entry that was
	// overwritten and each packet without a fingerprint, such as a UDP buffer of several datagrams, and after end if the
	// rule has been removed. The agent calls it after a Drain and holds no lock, so it may take time. Calls may be concurrent.
	ReadRing(ruleID uint64, links []FingerprintLink, start, end time.Duration, visit func(linkIndex int, entry FingerprintEntry)) (completeSince time.Duration)
}

// traceFingerprints is a trace's part of the fingerprint rings and queries.
type traceFingerprints struct {
	rings []*fingerprintRing
	// firstScopes has the scope of the first marked packet at each end of a tunnel, until a second one widens it.
	firstScopes []tunnelScope
	queries     []*fingerprintQuery
	drains      []drainPeriod
	// receptionPeers belongs to collectReceptionPeers.
	receptionPeers []string
}

type tunnelScope struct {
	tunnelEnd
	scope FingerprintScope
}

// getFingerprint returns that of the first segment of p, or 0 if it is unknown.
func (p *Packet) getFingerprint() uint32 {
	if p.SegmentCount > 1 && (p.Flow.Protocol != flow.TCP || p.SegmentPayloadSize == 0) {
		return 0
	}
	if p.Fingerprint == 0 && p.Fingerprinter != nil {
		return p.Fingerprinter.ComputeFingerprint()
	}
	return p.Fingerprint
}

// resolveFingerprint returns p without a Fingerprinter, so that the fingerprint is computed once and without the mutex.
func (p *Packet) resolveFingerprint() Packet {
	resolved := *p
	resolved.Fingerprint, resolved.Fingerprinter = p.getFingerprint(), nil
	return resolved
}

// fingerprintRecord returns the fingerprint for a record of t, and starts the ring for the unmarked packets of its link.
func (a *Agent) fingerprintRecord(t *trace, logged *event, packet *Packet) uint32 {
	if !a.config.HasFingerprints || logged.kind == pb.EventKind_error || logged.isAtPort() {
		return 0
	}
	a.coverLink(t, tunnelEnd{peer: logged.peer, sent: logged.kind == pb.EventKind_leave}, &packet.Flow)
	return computeLoggedFingerprint(packet)
}

// coverLink starts the ring of tuple. A second pair of addresses at end starts that of the network, because the next marked
// packet of such a flow may have a pair that no ring covers yet.
func (a *Agent) coverLink(t *trace, end tunnelEnd, tuple *flow.Tuple) {
	state := &t.fingerprints
	index := slices.IndexFunc(state.firstScopes, func(first tunnelScope) bool { return first.scope.Network == tuple.Network && first.tunnelEnd == end })
	switch {
	case index >= 0 && state.firstScopes[index].scope.Covers(tuple):
	case index >= 0:
		state.firstScopes[index].scope = FingerprintScope{Network: tuple.Network}
		a.useRing(t, state.firstScopes[index].scope)
	case len(state.firstScopes) < maxTraceRingCount:
		state.firstScopes = append(state.firstScopes, tunnelScope{end, MakePairScope(tuple)})
		a.useRing(t, MakePairScope(tuple))
	default:
		a.useRing(t, FingerprintScope{Network: tuple.Network})
	}
}

// useRing makes a ring that covers scope last as long as t, unless t has too many.
func (a *Agent) useRing(t *trace, scope FingerprintScope) {
	rings, wholeNetwork := t.fingerprints.rings, FingerprintScope{Network: scope.Network}
	isCovered := slices.ContainsFunc(rings, func(ring *fingerprintRing) bool { return ring.scope == scope || ring.scope == wholeNetwork })
	if isCovered || len(rings) == maxTraceRingCount {
		return
	}
	if len(rings) >= maxTracePairRingCount {
		scope = wholeNetwork
	}
	t.fingerprints.rings = append(t.fingerprints.rings, a.acquireRing(scope, t))
}

// applyFingerprintRequests starts the rings that request asks for, retries the refused ones, and replaces the queries of t.
func (a *Agent) applyFingerprintRequests(t *trace, request *pb.Subscribe) {
	if !a.config.HasFingerprints {
		return
	}
	for _, message := range request.GetFingerprintScopes() {
		scope := FingerprintScope{Network: message.GetNetwork()}
		if selector, err := flow.SelectorFromProto(message.GetFlow()); err == nil {
			scope = makeSelectorScope(message.GetNetwork(), selector)
		}
		a.useRing(t, scope)
	}
	for _, ring := range t.fingerprints.rings {
		a.installRing(ring)
	}
	t.fingerprints.replaceQueries(request.GetFingerprintQueries())
}

// coverCounter starts the rings for the flows of rule, a CountRule.
func (a *Agent) coverCounter(t *trace, rule *Rule) {
	for index := 0; index < len(rule.Flows) && a.config.HasFingerprints; index++ {
		a.useRing(t, makeSelectorScope(rule.Flows[index].Network, rule.FlowSelectors[index]))
	}
}

func (a *Agent) releaseFingerprints(t *trace) {
	for _, ring := range t.fingerprints.rings {
		a.releaseRing(ring, t)
	}
	t.fingerprints = traceFingerprints{}
}

func (f *traceFingerprints) countPendingRings() (count uint32) {
	for _, ring := range f.rings {
		if ring.installation.state != ruleLive && ring.installation.refusal == "" {
			count++
		}
	}
	return count
}

// KeepsFingerprints reports whether a ring covers tuple. With Config.HasFingerprints, a Drain must wait until each such packet
// from a tunnel has had its ArriveFromTunnel, or is in the datapath's own ring. It takes no lock.
func (a *Agent) KeepsFingerprints(tuple *flow.Tuple) bool {
	return a.rings.findRings(tuple) != [2]*fingerprintRing{}
}

// DeclareLostFingerprints reports that the hooks may have missed unmarked tunnel packets from firstTime to lastTime on
// Config.Clock. A datapath must call it before it finishes a Drain that should have covered them.
func (a *Agent) DeclareLostFingerprints(firstTime, lastTime time.Duration) {
	a.lock()
	defer a.unlock()
	a.rings.visitRings(a.yield, func(ring *fingerprintRing) { ring.missed.extend(firstTime, lastTime) })
}

// keepFingerprints adds the segments of packet that had no valid mark at end to the rings that cover it.
func (a *Agent) keepFingerprints(end tunnelEnd, packet *Packet, hasValidMark bool) {
	if !hasValidMark || packet.SegmentCount > 1 {
		a.addToRings(end, packet, hasValidMark, false)
	}
}

// keepClaimedArrival adds packet with FingerprintEntry.IsClaimed.
func (a *Agent) keepClaimedArrival(peer string, packet *Packet) {
	a.addToRings(tunnelEnd{peer: peer}, packet, false, true)
}

func (a *Agent) addToRings(end tunnelEnd, packet *Packet, omitsLastSegment, isClaimed bool) {
	if a.rings.isEmpty() || a.config.FingerprintRings != nil {
		return
	}
	var rings [2]*fingerprintRing
	var queueKey flowKey
	queue := a.rings.queue.Load()
	isDirect := queue == nil
	if !isDirect {
		queueKey, isDirect = a.rings.findQueueKey(&packet.Flow)
	}
	if isDirect {
		rings = a.rings.findRings(&packet.Flow)
	}
	if queueKey == 0 && rings == [2]*fingerprintRing{} {
		return
	}
	entry := FingerprintEntry{
		Time: packet.Time, SegmentCount: cmp.Or(packet.SegmentCount, 1), SegmentPayloadSize: packet.SegmentPayloadSize,
		ConnectionKey: fingerprint.ComputeConnectionKey(&packet.Flow), IsClaimed: isClaimed,
	}
	if !a.load.omitsFingerprints.Load() {
		entry.Fingerprint = packet.getFingerprint()
	}
	if entry.Time == 0 {
		entry.Time = a.now()
	}
	if omitsLastSegment {
		entry.SegmentCount--
	}
	linkKey := computeLinkKey(end, &packet.Flow)
	if queueKey != 0 && !queue.push(queueKey, linkKey, &entry) {
		rings = a.rings.findRings(&packet.Flow)
	}
	for _, ring := range rings {
		if ring != nil && (entry.Fingerprint == 0 || !a.appendToRing(ring, linkKey, &entry)) {
			ring.missed.extend(entry.Time, entry.Time)
		}
	}
}
