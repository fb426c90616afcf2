package agent

import (
	"slices"
	"sort"
	"time"

	"github.com/curiocloud/hoptrace/mark"
)

// Nearly every compact visit is of a flow that one trace claims, and is like the one before it. It is held only in case a second
// trace claims the flow. Such visits take one entry in a circular buffer of their flow, which the flow counter finds, and become
// heldVisits when anything else happens to them. See journal/compact-visit-cost.md.

const (
	// The buffer of a series doubles within these bounds. Those of all series have at most maxSeriesCapacity entries.
	minSeriesLength, maxSeriesLength = 8, 1024
	maxSeriesCapacity                = 1 << 18
	// maxSeriesOutcomeCount allows for a flow that loses some packets in a queue.
	maxSeriesOutcomeCount = 2
)

// visitSeries holds visits with one tuple and peer, which claim alone matches. No trace has named a key of their pair.
type visitSeries struct {
	claim *claim
	// trace is that of claim.
	trace *trace
	// visits has count entries from firstIndex on, oldest first. Its length is a power of 2.
	visits            []seriesVisit
	firstIndex, count int
	// completeSince follows the latest visit that was removed.
	completeSince time.Duration
	// number is 1 more than the index in heldVisits.series.
	number      uint32
	recordCount uint8
	// records has what the arrives have in common, and then what the outcomes of each kind have.
	records [1 + maxSeriesOutcomeCount]heldRecord
	pair    *heldPair
}

// seriesVisit is what tells a visit from the others of its series. It fills one cache line, and has no pointer.
type seriesVisit struct {
	id uint64
	// Each array has the value of the arrive and of the outcome.
	times                [2]time.Duration
	flowCounts           [2]uint64
	earlierRequestCount  uint64
	fingerprints         [2]uint32
	sizes                [2]uint16
	visitNumber          mark.PacketID
	receiveDelayExponent uint8
	// outcomeIndex refers to visitSeries.records, and is 0 without an outcome.
	outcomeIndex uint8
}

// fitsSeries reports whether a seriesVisit and the tuple describe all of p that a replay needs.
func (p *Packet) fitsSeries() bool {
	return p.FragmentOffset == 0 && p.FragmentLength == 0 && p.SegmentCount <= 1 && p.Time == 0
}

// getVisit counts index from the oldest visit.
func (s *visitSeries) getVisit(index int) *seriesVisit {
	return &s.visits[(s.firstIndex+index)&(len(s.visits)-1)]
}

// findSeriesVisit returns nil unless a series holds visit.
func (h *heldVisits) findSeriesVisit(visit Visit) (*visitSeries, *seriesVisit) {
	number, id := visit.fields&seriesNumberMask, uint64(visit.tag)
	if number == 0 || h.series[number-1] == nil {
		return nil, nil
	}
	s := h.series[number-1]
	index := s.count - 1
	if s.getVisit(index).id != id {
		index = sort.Search(index, func(index int) bool { return s.getVisit(index).id >= id })
	}
	if s.count == 0 || s.getVisit(index).id != id {
		return nil, nil
	}
	return s, s.getVisit(index)
}

// findOrStartSeries returns the series that can take the arrival of packet, or nil.
func (a *Agent) findOrStartSeries(arrival *event, counted flowCount, packet *Packet, now time.Duration) *visitSeries {
	counter := counted.counter
	if counter == nil || counter.traceCount == 0 || counter.isIrregular || !packet.fitsSeries() {
		return nil
	}
	if s := counter.series; s != nil {
		if a.prefetchSum = s.prefetchVisit() + s.trace.prefetchLog(); s.claim.isReleased || s.trace.claims.requiresKeys {
			a.endSeries(s)
		}
	}
	shared := *arrival
	if shared.receiveDelayExponent = 0; counter.series == nil {
		a.startSeries(heldRecord{event: shared, counted: counted, packet: *packet})
	}
	s := counter.series
	if s == nil || s.records[0].event != shared || s.trace.claims.visitCount == maxVisitCount || a.updateKeyRequirement(s.trace, 1, now) {
		return nil
	}
	return s
}

// startSeries gives the counter of arrive a series, if its flow can have one.
func (a *Agent) startSeries(arrive heldRecord) {
	h, peer := &a.held, a.findOrAddHeldPeer(arrive.event.peer)
	var buffer [maxMatchedGroupCount]*claimGroup
	groups := peer.claims.appendGroups(buffer[:0], &arrive.packet)
	if len(groups) != 1 || len(groups[0].claims) != 1 || groups[0].claims[0].trace.claims.requiresKeys || h.seriesCapacity+minSeriesLength > maxSeriesCapacity {
		return
	}
	pair := peer.findOrAddPair(makeAddressPair(&arrive.packet.Flow))
	if pair.keys != nil {
		return
	}
	s := &visitSeries{claim: groups[0].claims[0], trace: groups[0].claims[0].trace, visits: make([]seriesVisit, minSeriesLength), pair: pair, recordCount: 1}
	if lastIndex := len(h.freeSeriesNumbers) - 1; lastIndex >= 0 {
		s.number, h.freeSeriesNumbers = h.freeSeriesNumbers[lastIndex], h.freeSeriesNumbers[:lastIndex]
	} else {
		s.number, h.series = uint32(len(h.series)+1), append(h.series, nil)
	}
	s.records[0], h.series[s.number-1], pair.series, arrive.counted.counter.series = arrive, s, append(pair.series, s), s
	h.seriesCapacity += minSeriesLength
	arrive.retain()
}

// addSeriesVisit holds and logs the arrival of packet.
func (a *Agent) addSeriesVisit(s *visitSeries, arrival *event, counted flowCount, packet *Packet, now time.Duration) Visit {
	h, t := &a.held, s.trace
	if s.count == len(s.visits) {
		if s.count == maxSeriesLength || h.seriesCapacity+s.count > maxSeriesCapacity || h.hasExpired(s.getVisit(0), now) {
			a.removeOldestVisit(s, now)
		} else {
			h.seriesCapacity += s.count
			s.visits, s.firstIndex = append(append(make([]seriesVisit, 0, 2*s.count), s.visits[s.firstIndex:]...), s.visits[:s.firstIndex]...)[:2*s.count], 0
		}
	}
	h.lastID++
	added := s.getVisit(s.count)
	*added = seriesVisit{id: h.lastID, visitNumber: t.claims.takeVisitNumber(), receiveDelayExponent: arrival.receiveDelayExponent}
	added.times[0], added.flowCounts[0], added.fingerprints[0], added.sizes[0] = now, counted.value, packet.Fingerprint, packet.Size
	s.count++
	a.appendRecord(s.claim.makeVisit(added.visitNumber), *arrival, counted, packet)
	return Visit{tag: mark.Tag(added.id), fields: compactField | s.number}
}

// addSeriesOutcome holds and logs record as the outcome of visit, and reports whether s could take it.
func (a *Agent) addSeriesOutcome(s *visitSeries, visit *seriesVisit, record *heldRecord) bool {
	if visit.outcomeIndex != 0 || !record.packet.fitsSeries() || len(record.watchers) > 0 || s.claim.isShared && record.event.isDelivery() {
		return false
	}
	index := uint8(1)
	for index < s.recordCount && !s.records[index].isLike(record) {
		index++
	}
	if int(index) == len(s.records) {
		return false
	}
	if index == s.recordCount {
		s.records[index] = *record
		s.recordCount++
		record.retain()
	}
	visit.outcomeIndex, visit.earlierRequestCount = index, record.request.earlierCount
	visit.times[1], visit.flowCounts[1], visit.fingerprints[1], visit.sizes[1] = a.now(), record.counted.value, record.packet.Fingerprint, record.packet.Size
	if a.isFollowed(&record.event, &record.packet) {
		a.followHeldDelivery(s.trace, record.event.peer, record, false)
	}
	a.appendRecord(s.claim.makeVisit(visit.visitNumber), record.event, record.counted, &record.packet)
	s.trace.outline.replaceVisitNumber(visit.visitNumber, s.claim.packetID)
	return true
}

// isLike reports whether r and other, two outcomes, differ only in what a seriesVisit has.
func (r *heldRecord) isLike(other *heldRecord) bool {
	return r.event == other.event && r.counted.counter == other.counted.counter && r.packet.Flow == other.packet.Flow &&
		r.packet.EchoIdentifier == other.packet.EchoIdentifier && (!r.event.isDelivery() ||
		r.request.connection == other.request.connection && r.request.generation == other.request.generation && r.request.pauseCount == other.request.pauseCount)
}

// hasExpired reports whether a heldVisit in place of visit could have left the queue of claimed visits.
func (h *heldVisits) hasExpired(visit *seriesVisit, now time.Duration) bool {
	return visit.times[0] < now-claimedRetention || h.lastID-visit.id >= maxHeldVisitCount
}

// removeOldestVisit makes a heldVisit of the oldest visit of s, unless that has expired with an outcome.
func (a *Agent) removeOldestVisit(s *visitSeries, now time.Duration) {
	h, oldest := &a.held, s.getVisit(0)
	s.firstIndex, s.count = (s.firstIndex+1)&(len(s.visits)-1), s.count-1
	if oldest.outcomeIndex != 0 && h.hasExpired(oldest, now) {
		s.completeSince = oldest.times[0] + 1
		return
	}
	held := &heldVisit{
		id: oldest.id, peer: s.claim.peer, pair: s.pair, fingerprint: oldest.fingerprints[0], records: append(make([]heldRecord, 0, 2), s.records[0]),
		claimants: []claimant{{claim: s.claim, visitNumber: oldest.visitNumber, isConfirmed: !s.claim.isShared}},
	}
	if held.records[0].event.receiveDelayExponent = oldest.receiveDelayExponent; oldest.outcomeIndex != 0 {
		held.records = append(held.records, s.records[oldest.outcomeIndex])
		held.records[1].request.time, held.records[1].request.earlierCount = oldest.times[1], oldest.earlierRequestCount
	}
	for index := range held.records {
		record := &held.records[index]
		record.counted.value = oldest.flowCounts[index]
		record.packet.Time, record.packet.Fingerprint, record.packet.Size = oldest.times[index], oldest.fingerprints[index], oldest.sizes[index]
		record.retain()
	}
	h.byID[held.id] = held
	s.pair.visits.pushBack(held, pairLink)
	a.queueVisit(held, &h.claimedQueue)
}

// endSeries leaves the visits of s as heldVisits.
func (a *Agent) endSeries(s *visitSeries) {
	h, now := &a.held, a.now()
	for s.count > 0 {
		a.removeOldestVisit(s, now)
	}
	s.pair.completeSince, s.pair.series = max(s.pair.completeSince, s.completeSince), slices.DeleteFunc(s.pair.series, func(other *visitSeries) bool { return other == s })
	s.records[0].counted.counter.series, h.series[s.number-1], h.freeSeriesNumbers = nil, nil, append(h.freeSeriesNumbers, s.number)
	h.seriesCapacity -= len(s.visits)
	for index := range s.recordCount {
		a.releaseHeldRecord(&s.records[index])
	}
}

// endMatchingSeries ends each series of pair for which isMatch returns true. isMatch must not yield.
func (a *Agent) endMatchingSeries(pair *heldPair, isMatch func(*visitSeries) bool) {
	for index := len(pair.series) - 1; index >= 0; index-- {
		if s := pair.series[index]; isMatch(s) {
			a.endSeries(s)
		}
	}
}

// findHeldVisit returns nil if visit, which is compact, is no longer held. If a series has it, that ends, and the flow gets no other.
func (a *Agent) findHeldVisit(visit Visit) *heldVisit {
	if s, _ := a.held.findSeriesVisit(visit); s != nil {
		s.records[0].counted.counter.isIrregular = true
		a.endSeries(s)
	}
	return a.held.byID[uint64(visit.tag)]
}
