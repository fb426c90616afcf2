package agent

import "github.com/curiocloud/hoptrace/internal/prefetch"

// prefetchForRecord requests what appendRecord will read and write. A trace's packets are far apart, so its state is out
// of the cache; three levels of pointers then take three waits in place of about twenty. The mutex must be held.
func (t *trace) prefetchForRecord() {
	prefetch.Value(t)
	records := &t.log.records
	prefetch.Tail(records.chunks, 1)
	prefetch.Tail(records.chunks[:min(len(records.chunks), 1)], 1)
	prefetch.Tail(t.subscriptions, 1)
	prefetch.Tail(t.log.events, 2)
	prefetch.Tail(t.log.flows, 2)
	prefetch.Tail(t.counterUses, 2)
	prefetch.Tail(t.outline.departures, 1)
	prefetch.Tail(t.outline.deliveries, 1)
	prefetch.Tail(t.outline.nextSwitchIDs, 1)
	prefetch.Tail(t.outline.previousSwitchIDs, 1)
	if len(records.chunks) > 0 {
		prefetch.Value(&records.chunks[0].chunk[commitOffset])
		prefetch.Tail(records.chunks[len(records.chunks)-1].chunk[:min(records.usedSize+maxRecordEntrySize, chunkSize)], maxRecordEntrySize)
	}
	if len(t.subscriptions) > 0 {
		prefetch.Value(t.subscriptions[0])
	}
	for _, use := range t.counterUses[:min(len(t.counterUses), 2)] {
		prefetch.Value(use.counter)
	}
}
