package linux

import (
	"maps"
	"sync"
	"time"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/internal/datapath/linux/hooks"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// compactCounterLifetime is how long a flow counter is kept after its last use for compact marks, whose traces are unknown.
const compactCounterLifetime = 2 * mark.CompactKeyLifetime

// counterTable knows the kernel's flow counters that records have used, so that the others can be deleted.
type counterTable struct {
	mutex sync.Mutex // Guards entries, which is indexed by counter ID, their content, and links.
	// lastReportedID is the last ID whose event had been read at the previous deletion. Only runRounds uses it.
	lastReportedID uint64
	entries        map[uint64]*counterEntry
	links          stackedLinks
}

type counterEntry struct {
	point hooks.Point
	// users has a visit of each trace that has a value of the counter.
	users map[mark.Tag]agent.Visit
	// compactUseTime is 0 unless a visit with a compact mark has a value of it. It is then the time of the last such value or reading.
	compactUseTime time.Duration
	// dueCount is the highest count for which a drain has stopped waiting.
	dueCount uint64
	// lowerIndexes is set for the counter of a stacked port's leaving packets, which records have used since startTime.
	lowerIndexes []uint32
	startTime    time.Duration
}

// awaitedCounts has the count that each counter of leaving packets must reach for a drain, by counter ID.
type awaitedCounts map[uint64]uint64

// keepCounter keeps the flow counter of event until the epoch of logged ends, or for compactCounterLifetime. lowerIndexes is that of its port.
func (t *counterTable) keepCounter(event *hooks.Event, logged agent.Visit, lowerIndexes []uint32) {
	if event.CounterID == 0 || !logged.IsLogged() {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.entries[event.CounterID] == nil {
		t.entries[event.CounterID] = &counterEntry{point: event.Point, users: map[mark.Tag]agent.Visit{}, startTime: time.Duration(event.Time)}
		if event.IsLeaving != 0 {
			t.entries[event.CounterID].lowerIndexes = lowerIndexes
		}
	}
	if entry := t.entries[event.CounterID]; logged.IsCompact() {
		entry.compactUseTime = time.Duration(event.Time)
	} else {
		entry.users[logged.Mark().Tag] = logged
	}
}

// hasReached reports whether the counter has sent dueCount packets, or all that its qdisc has not dropped.
func hasReached(reading hooks.FlowReading, dueCount uint64) bool {
	return reading.Count >= min(dueCount, reading.DueCount)
}

// ReadFlowCounter implements agent.Offload. A counter that lacks a packet from before the drain has no value.
func (d *datapath) ReadFlowCounter(id uint64) (count uint64, found bool) {
	d.counters.mutex.Lock()
	defer d.counters.mutex.Unlock()
	entry := d.counters.entries[id]
	if entry == nil {
		return 0, false
	}
	if entry.compactUseTime != 0 {
		entry.compactUseTime = d.clock.Now()
	}
	reading, found := d.hooks.ReadFlowCounter(&entry.point, id)
	if len(entry.lowerIndexes) > 0 {
		return reading.DueCount, found && d.hasSentAllLocked(entry, id, d.clock.Now())
	}
	return reading.Count, found && hasReached(reading, entry.dueCount)
}

// ReadQueueDrops implements agent.QueueDropCounter.
func (d *datapath) ReadQueueDrops(id uint64) (count uint32, queue pb.Queue, found bool) {
	d.counters.mutex.Lock()
	defer d.counters.mutex.Unlock()
	entry := d.counters.entries[id]
	if entry == nil || entry.point.IsLeaving == 0 {
		return 0, pb.Queue_queue_unspecified, false
	}
	reading, found := d.hooks.ReadFlowCounter(&entry.point, id)
	return reading.QueueDropCount, d.view.Load().interfaces[entry.point.PortIndex].getQueue(), found
}

// listAwaitedCounts returns, for each of tags, the counts that the packets now in a qdisc will give to the counters of that
// trace. It omits a counter that is still behind an earlier drain.
func (d *datapath) listAwaitedCounts(tags map[mark.Tag]bool) map[mark.Tag]awaitedCounts {
	d.counters.mutex.Lock()
	defer d.counters.mutex.Unlock()
	listed := map[mark.Tag]awaitedCounts{}
	for id, entry := range d.counters.entries {
		if entry.point.IsLeaving == 0 || len(entry.lowerIndexes) > 0 {
			continue
		}
		userTags := maps.Keys(entry.users)
		if entry.compactUseTime != 0 {
			userTags = maps.Keys(tags)
		}
		var reading *hooks.FlowReading
		for tag := range userTags {
			if !tags[tag] || tag == agent.AnyTag {
				continue
			}
			if reading == nil {
				read, _ := d.hooks.ReadFlowCounter(&entry.point, id)
				reading = &read
			}
			if reading.Count >= reading.DueCount || !hasReached(*reading, entry.dueCount) {
				break
			}
			if listed[tag] == nil {
				listed[tag] = awaitedCounts{}
			}
			listed[tag][id] = reading.DueCount
		}
	}
	return listed
}

// settleCounts reports whether the counters have reached awaited. With isOverdue it stops waiting for those that have not,
// which then have no value until they do.
func (d *datapath) settleCounts(awaited awaitedCounts, isOverdue bool) bool {
	d.counters.mutex.Lock()
	defer d.counters.mutex.Unlock()
	for id, dueCount := range awaited {
		if entry := d.counters.entries[id]; entry == nil {
			continue
		} else if isOverdue {
			entry.dueCount = max(entry.dueCount, dueCount)
		} else if reading, _ := d.hooks.ReadFlowCounter(&entry.point, id); !hasReached(reading, dueCount) {
			return false
		}
	}
	return true
}

// deleteUnusedCounters deletes the flow counters whose traces have ended. Without a counter the programs are idle.
func (d *datapath) deleteUnusedCounters() error {
	t := &d.counters
	lastID := t.lastReportedID
	if t.lastReportedID = d.hooks.GetLastCounterID(); d.hooks.CountFlowCounters() == 0 {
		return nil
	}
	return d.hooks.DeleteFlowCounters(func(id uint64) bool {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		if entry := t.entries[id]; entry != nil {
			maps.DeleteFunc(entry.users, func(_ mark.Tag, user agent.Visit) bool { return user.Epoch() == 0 })
			if len(entry.users) > 0 || (entry.compactUseTime != 0 && d.clock.Now() < entry.compactUseTime+compactCounterLifetime) {
				return false
			}
			delete(t.entries, id)
		}
		return id <= lastID
	})
}
