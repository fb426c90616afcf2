package agent

import "github.com/curiocloud/hoptrace/flow"

// With thousands of traces, the state of each has left the cache when its next packet comes. A hook that meets those cache lines
// one after another waits for each. These functions read a byte of all of them first, so that the misses overlap. Go has no
// prefetch instruction, so they return a sum that the caller must store. See journal/compact-visit-cost.md.

// prefetchLog reads what appendRecord needs for an arrive of t and its outcome.
func (t *trace) prefetchLog() (sum int) {
	log := &t.log
	if chunks := log.records.chunks; len(chunks) > 0 {
		sum += int(chunks[0].chunk[commitOffset]) + int(chunks[len(chunks)-1].chunk[log.records.usedSize%chunkSize])
	}
	if len(t.subscriptions) > 0 {
		sum += t.subscriptions[0].flushIndex
	}
	if count := len(log.events); count > 1 && len(log.flows) > 0 {
		sum += int(log.events[count-2].kind) + int(log.events[count-1].kind) + len(log.events[count-1].peer) + int(log.flows[len(log.flows)-1].Protocol)
	}
	if len(t.counterUses) > 1 {
		sum += int(t.counterUses[0].name + t.counterUses[1].name)
	}
	if scopes := t.fingerprints.firstScopes; len(scopes) > 0 {
		sum += int(scopes[0].scope.Network) + len(scopes[len(scopes)-1].peer)
	}
	if outline := &t.outline; len(outline.previousSwitchIDs) > 0 {
		sum += len(outline.previousSwitchIDs[0])
	}
	if outline := &t.outline; len(outline.nextSwitchIDs) > 0 && len(outline.departures) > 0 {
		sum += len(outline.nextSwitchIDs[0]) + int(outline.departures[0].eventIndex)
	}
	return sum + int(t.outline.series[0].packetID) + t.claims.visitCount
}

// prefetchVisit reads what the next visit of s needs, apart from the log.
func (s *visitSeries) prefetchVisit() int {
	arrive, outcome := &s.records[0], &s.records[1]
	return int(s.getVisit(s.count).id) + int(s.claim.hopIndex) + int(arrive.packet.Flow.Network+outcome.packet.Flow.Network) + len(outcome.event.peer)
}

// prefetchSlots starts to load the slots that findSlots will read. The compiler keeps an atomic load.
func (t *selectorTable[Qualifier, Value]) prefetchSlots(scope uint32, tuple *flow.Tuple) {
	input, shapes := makeKeyInput(scope, tuple), t.getShapes()
	for index := range shapes {
		key := shapes[index].computeKey(input)
		for level := t.newestLevel.Load(); level != nil; level = level.next.Load() {
			if level.mayContain(key, key.getFilterBits()) {
				level.slots[level.getFirstIndex(key)].key.Load()
			}
		}
	}
}
