package agent

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/curiocloud/hoptrace/fingerprint"
	"github.com/curiocloud/hoptrace/flow"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	// MaxFingerprintQueryCount bounds the queries of one Subscribe.
	MaxFingerprintQueryCount = 2048
	// maxDrainPeriodCount bounds the drains that a trace remembers. Beyond it, it forgets every second one.
	maxDrainPeriodCount = 256
)

// fingerprintQuery is a pb.FingerprintQuery. Only answer changes, with the agent's mutex held.
type fingerprintQuery struct {
	id uint64
	tunnelEnd
	tuple       flow.Tuple
	fingerprint uint32
	start, end  time.Duration
	answer      *pb.FingerprintAnswer
	// These are the fields includes_compact, lists_fingerprints and matched_fingerprints.
	includesCompact, isListing bool
	matched                    []uint32
}

// drainPeriod is a finished Drain: each packet that had reached the switch by start has an entry that is dated by finish.
type drainPeriod struct{ start, finish time.Duration }

// replaceQueries keeps the answers of the queries that messages repeat.
func (f *traceFingerprints) replaceQueries(messages []*pb.FingerprintQuery) {
	if len(messages) == 0 {
		f.queries = nil
		return
	}
	known := make(map[uint64]*fingerprintQuery, len(f.queries))
	for _, query := range f.queries {
		known[query.id] = query
	}
	f.queries = nil
	for _, message := range messages[:min(len(messages), MaxFingerprintQueryCount)] {
		query := known[message.GetQueryId()]
		if query == nil {
			query = parseQuery(message)
		}
		if query != nil {
			f.queries = append(f.queries, query)
		}
	}
}

// parseQuery returns nil if message is invalid.
func parseQuery(message *pb.FingerprintQuery) *fingerprintQuery {
	tuple, err := flow.TupleFromProto(message.GetFlow())
	if err != nil || message.GetStart() > message.GetEnd() || len(message.GetMatchedFingerprints()) > MaxListedFingerprintCount {
		return nil
	}
	return &fingerprintQuery{
		id: message.GetQueryId(), tunnelEnd: tunnelEnd{peer: message.GetPeer(), sent: message.GetSent()}, tuple: tuple,
		fingerprint: message.GetFingerprint(), start: time.Duration(message.GetStart()), end: time.Duration(message.GetEnd()),
		includesCompact: message.GetIncludesCompact(), isListing: message.GetListsFingerprints(), matched: message.GetMatchedFingerprints(),
	}
}

func (f *traceFingerprints) noteDrain(drain drainPeriod) {
	if len(f.drains) == maxDrainPeriodCount {
		for index := range maxDrainPeriodCount / 2 {
			f.drains[index] = f.drains[2*index+1]
		}
		f.drains = f.drains[:maxDrainPeriodCount/2]
	}
	f.drains = append(f.drains, drain)
}

// findDrainFinish returns the earliest finish of a drain that started at or after start. There must be one.
func (f *traceFingerprints) findDrainFinish(start time.Duration) time.Duration {
	return f.drains[slices.IndexFunc(f.drains, func(drain drainPeriod) bool { return drain.start >= start })].finish
}

// ringScan is one pass over a ring, for the queries that it covers best, or for one with a list. It runs without the agent's mutex.
type ringScan struct {
	ring   *fingerprintRing
	ruleID uint64
	// The ring had every packet from completeSince on in the blocks from oldest on, except for those of ring.missed.
	oldest        *ringBlock
	completeSince time.Duration
	queries       []scannedQuery
}

type scannedQuery struct {
	*fingerprintQuery
	// lateEnd is the end of the period of pb.FingerprintAnswer.LateCount.
	lateEnd time.Duration
	result  *pb.FingerprintAnswer
}

// answerQueries adds the answers of t, and what they cover, to watermark, whose drain has just finished. It then calls done. A ring
// may be long, and a datapath may finish a drain while it forwards, so a timer reads the rings.
func (a *Agent) answerQueries(t *trace, watermark *pb.Watermark, done func()) {
	watermark.Reception = a.describeReception(t)
	if !a.config.HasFingerprints {
		done()
		return
	}
	watermarkTime := time.Duration(watermark.GetTime())
	t.fingerprints.noteDrain(drainPeriod{watermarkTime, a.now()})
	dueQueries := slices.DeleteFunc(slices.Clone(t.fingerprints.queries), func(query *fingerprintQuery) bool { return query.end > watermarkTime })
	finish := func() {
		for _, query := range dueQueries {
			watermark.FingerprintAnswers = append(watermark.FingerprintAnswers, query.answer)
		}
		done()
	}
	if queue := a.rings.queue.Load(); queue != nil && slices.ContainsFunc(dueQueries, func(query *fingerprintQuery) bool { return query.answer == nil }) {
		a.moveQueuedEntries(queue, func() {})
	}
	scans := a.planScans(t, dueQueries)
	if len(scans) == 0 {
		finish()
		return
	}
	a.schedule(0, func() {
		a.unlock()
		for _, scan := range scans {
			scan.run(a.config.FingerprintRings)
		}
		a.lock()
		for _, scan := range scans {
			for _, query := range scan.queries {
				query.answer = query.result
			}
		}
		finish()
	})
}

// planScans assigns each unanswered query to the ring that has been complete for longest. It answers those that have no ring.
func (a *Agent) planScans(t *trace, queries []*fingerprintQuery) (scans []*ringScan) {
	for _, query := range queries {
		if query.answer != nil {
			continue
		}
		scanned := scannedQuery{fingerprintQuery: query, lateEnd: t.fingerprints.findDrainFinish(query.end)}
		var best *fingerprintRing
		bestTime := time.Duration(math.MaxInt64)
		for _, ring := range a.rings.findRings(&query.tuple) {
			if ring == nil || ring.installation.state != ruleLive {
				continue
			}
			if completeSince := ring.missed.excludeFrom(ring.getStartTime(), scanned.lateEnd); completeSince < bestTime {
				best, bestTime = ring, completeSince
			}
		}
		if best == nil {
			query.answer = &pb.FingerprintAnswer{QueryId: query.id}
			continue
		}
		index := slices.IndexFunc(scans, func(scan *ringScan) bool { return scan.ring == best && !query.hasList() && !scan.queries[0].hasList() })
		if index < 0 {
			index, scans = len(scans), append(scans, &ringScan{ring: best, ruleID: best.installation.rule.ID, oldest: best.oldest, completeSince: best.getStartTime()})
		}
		scans[index].queries = append(scans[index].queries, scanned)
	}
	return scans
}

// getStartTime returns the time from which the ring, which must be live, has kept all its entries. On a coarse clock, a
// packet that preceded the ring can have the time of its start.
func (r *fingerprintRing) getStartTime() time.Duration {
	return max(r.installation.liveSince+1, r.droppedUntil)
}

// excludeFrom returns the earliest time, start or later, from which p covers nothing until end.
func (p *missedPeriod) excludeFrom(start, end time.Duration) time.Duration {
	if time.Duration(p.first.Load()) > end {
		return start
	}
	return max(start, time.Duration(p.last.Load())+1)
}

// run sets the result of each query. offloaded is nil if the agent keeps the ring.
func (s *ringScan) run(offloaded FingerprintRings) {
	switch first := &s.queries[0]; {
	case first.isListing:
		s.listFingerprints(first, offloaded)
	case first.hasList():
		s.matchFingerprints(first, offloaded)
	default:
		s.countPackets(offloaded)
	}
}

// readRing calls visit for the entries that the queries concern, and possibly others. It returns the time from which it omits none,
// apart from those of ring.missed.
func (s *ringScan) readRing(offloaded FingerprintRings, visit func(linkKey uint32, entry FingerprintEntry)) (completeSince time.Duration) {
	start, end := s.queries[0].start, s.queries[0].lateEnd
	var links []FingerprintLink
	var linkKeys []uint32
	for _, query := range s.queries {
		start, end = min(start, query.start), max(end, query.lateEnd)
		linkKey := computeLinkKey(query.tunnelEnd, &query.tuple)
		if link := (FingerprintLink{query.peer, query.sent, query.tuple.Network, query.tuple.Source, query.tuple.Destination}); !slices.Contains(links, link) {
			links, linkKeys = append(links, link), append(linkKeys, linkKey)
		}
	}
	if offloaded == nil {
		visitEntries(s.oldest, start, end, visit)
		return s.completeSince
	}
	visitLink := func(linkIndex int, entry FingerprintEntry) { visit(linkKeys[linkIndex], entry) }
	return max(s.completeSince, offloaded.ReadRing(s.ruleID, links, start, end, visitLink))
}

// setCompleteSince completes the result of query. The scan omitted no entry from completeSince on.
func (s *ringScan) setCompleteSince(query *scannedQuery, completeSince time.Duration) {
	if since := s.ring.missed.excludeFrom(completeSince, query.lateEnd); since <= query.end {
		query.result.CompleteSince = new(int64(since))
	}
}

// countPackets is run for queries about one fingerprint each.
func (s *ringScan) countPackets(offloaded FingerprintRings) {
	matches := fingerprintMatches{entries: map[uint64][]matchedEntry{}}
	for _, query := range s.queries {
		matches.watch(computeLinkKey(query.tunnelEnd, &query.tuple), query.fingerprint)
	}
	completeSince := s.readRing(offloaded, matches.add)
	for _, entries := range matches.entries {
		slices.SortFunc(entries, func(left, right matchedEntry) int { return cmp.Compare(left.time, right.time) })
		for index := 1; index < len(entries); index++ {
			entries[index].compactCount += entries[index-1].compactCount
		}
	}
	for index := range s.queries {
		query := &s.queries[index]
		entries := matches.entries[joinKeys(computeLinkKey(query.tunnelEnd, &query.tuple), query.fingerprint)]
		countUntil := func(last time.Duration) uint64 {
			count := sort.Search(len(entries), func(index int) bool { return entries[index].time > last })
			if count > 0 && !query.includesCompact {
				count -= entries[count-1].compactCount
			}
			return uint64(count)
		}
		query.result = &pb.FingerprintAnswer{
			QueryId: query.id, PacketCount: countUntil(query.end) - countUntil(max(query.start, math.MinInt64+1)-1), LateCount: countUntil(query.lateEnd) - countUntil(query.end),
		}
		s.setCompleteSince(query, completeSince)
	}
}

// matchedEntry is one packet of a ring. compactCount is 1 if it had the compact mark, and after sorting the sum up to this packet.
type matchedEntry struct {
	time         time.Duration
	compactCount int
}

// fingerprintMatches collects the packets that have a watched link and fingerprint.
type fingerprintMatches struct {
	entries map[uint64][]matchedEntry
	// filter has a bit for the low 16 bits of each watched fingerprint. It spares most packets the lookup.
	filter [1 << 10]uint64
}

func joinKeys(linkKey, value uint32) uint64 { return uint64(linkKey)<<32 | uint64(value) }

func (m *fingerprintMatches) watch(linkKey, value uint32) {
	m.entries[joinKeys(linkKey, value)] = nil
	m.filter[uint16(value)/64] |= 1 << (value % 64)
}

func (m *fingerprintMatches) add(linkKey uint32, entry FingerprintEntry) {
	matched := matchedEntry{time: entry.Time}
	if entry.IsClaimed {
		matched.compactCount = 1
	}
	for index := range max(entry.SegmentCount, 1) {
		value := fingerprint.ComputeForSegment(entry.Fingerprint, index, entry.SegmentPayloadSize)
		if m.filter[uint16(value)/64]>>(value%64)&1 == 0 {
			continue
		}
		if entries, isWatched := m.entries[joinKeys(linkKey, value)]; isWatched {
			m.entries[joinKeys(linkKey, value)] = append(entries, matched)
		}
	}
}
