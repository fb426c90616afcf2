package linux

import (
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/internal/datapath/agentprocess"
)

// The counter of a stacked port has the packets that entered it. That is the number that left only while the port, and the
// interfaces below it, have dropped and held none.

// stackedLinks has the statistics of the interfaces, from a reading that began at readStartTime.
type stackedLinks struct {
	agentprocess.LinkMonitor
	readStartTime time.Duration
}

func (d *datapath) readStackedLinksLocked() error {
	links, startTime := &d.counters.links, d.clock.Now()
	err := links.ReadLinks(d.clock)
	if err == nil {
		links.readStartTime = startTime
	}
	return err
}

// refreshStackedLinks takes the reading with which a new counter's first is compared, if view has a stacked port.
func (d *datapath) refreshStackedLinks(view *hostView) error {
	if len(view.lowerIndexes) == 0 {
		return nil
	}
	d.counters.mutex.Lock()
	defer d.counters.mutex.Unlock()
	return d.readStackedLinksLocked()
}

// isStackedCountValid reports whether each packet that the counter with id had by endTime has left the host.
func (d *datapath) isStackedCountValid(id uint64, endTime time.Duration) bool {
	d.counters.mutex.Lock()
	defer d.counters.mutex.Unlock()
	entry := d.counters.entries[id]
	return entry != nil && len(entry.lowerIndexes) > 0 && d.hasSentAllLocked(entry, id, endTime)
}

func (d *datapath) hasSentAllLocked(entry *counterEntry, id uint64, endTime time.Duration) bool {
	if reading, found := d.hooks.ReadFlowCounter(&entry.point, id); !found || reading.HasStackedDrop {
		return false
	}
	links := &d.counters.links
	if links.readStartTime < endTime && d.readStackedLinksLocked() != nil {
		return false
	}
	mayHaveDropped := func(index uint32) bool { return !links.HasAccepted(int(index), 0, entry.startTime) }
	return !mayHaveDropped(entry.point.PortIndex) && !slices.ContainsFunc(entry.lowerIndexes, mayHaveDropped)
}
