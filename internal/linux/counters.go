package linux

import (
	"maps"
	"sync"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/internal/linux/hooks"
	"github.com/curiocloud/hoptrace/mark"
)

// counterTable knows the kernel's flow counters that records have used, so that the others can be deleted.
type counterTable struct {
	mutex sync.Mutex // Guards entries, which is indexed by counter ID.
	// lastReportedID is the last ID whose event had been read at the previous deletion. Only runRounds uses it.
	lastReportedID uint64
	entries        map[uint64]*counterEntry
}

type counterEntry struct {
	point hooks.Point
	// users has a visit of each trace that has a value of the counter.
	users map[mark.Tag]agent.Visit
}

// keepCounter keeps the flow counter of event until the epoch of logged ends.
func (t *counterTable) keepCounter(event *hooks.Event, logged agent.Visit) {
	if event.CounterID == 0 || !logged.IsLogged() {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.entries[event.CounterID] == nil {
		t.entries[event.CounterID] = &counterEntry{point: event.Point, users: map[mark.Tag]agent.Visit{}}
	}
	t.entries[event.CounterID].users[logged.Mark().Tag] = logged
}

// ReadFlowCounter implements agent.Offload.
func (d *datapath) ReadFlowCounter(id uint64) (count uint64, found bool) {
	d.counters.mutex.Lock()
	defer d.counters.mutex.Unlock()
	entry := d.counters.entries[id]
	if entry == nil {
		return 0, false
	}
	return d.hooks.ReadFlowCounter(&entry.point, id)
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
			if maps.DeleteFunc(entry.users, func(_ mark.Tag, user agent.Visit) bool { return user.Epoch() == 0 }); len(entry.users) > 0 {
				return false
			}
			delete(t.entries, id)
		}
		return id <= lastID
	})
}
