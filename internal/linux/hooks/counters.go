package hooks

import (
	"errors"
	"fmt"
	"net/netip"
	"sync"
	"sync/atomic"

	"github.com/cilium/ebpf"

	"github.com/curiocloud/hoptrace/flow"
)

// FlowReading is the state of a flow counter.
type FlowReading struct {
	// DueCount is the Count that a counter of leaving packets has once its qdisc is empty, unless that drops a packet or
	// the kernel does not show one. It is 0 for any other counter.
	Count, DueCount uint64
	// HasStackedDrop is set if a packet that entered a StackedPort was dropped below it at once.
	HasStackedDrop bool
}

// ReadFlowCounter reads the flow counter at point, if that has id.
func (h *Hooks) ReadFlowCounter(point *Point, id uint64) (reading FlowReading, found bool) {
	var counter flowCounter
	if h.tables.flowCounters.Lookup(point, &counter) != nil || counter.ID != id {
		return FlowReading{}, false
	}
	// The drop of a packet that preceded the counter can make the sum negative.
	return FlowReading{counter.Count, uint64(max(0, int64(counter.QueuedCount+counter.QueuedOffset))), counter.HasStackedDrop != 0}, true
}

// GetLastCounterID returns the ID of the newest flow counter. IDs ascend from 1.
func (h *Hooks) GetLastCounterID() uint64 { return atomic.LoadUint64(&h.tables.shared.LastCounterID) }

// CountFlowCounters returns the number of flow counters.
func (h *Hooks) CountFlowCounters() uint64 {
	return atomic.LoadUint64(&h.tables.shared.FlowCounterCount)
}

// DeleteFlowCounters deletes each flow counter for whose ID isUnused holds. It is not safe for concurrent use with itself.
func (h *Hooks) DeleteFlowCounters(isUnused func(id uint64) bool) error {
	var point Point
	var counter flowCounter
	var unused []Point
	entries := h.tables.flowCounters.Iterate()
	for entries.Next(&point, &counter) {
		if isUnused(counter.ID) {
			unused = append(unused, point)
		}
	}
	for _, point := range unused {
		if err := h.tables.flowCounters.Delete(&point); err != nil {
			return fmt.Errorf("delete a flow counter: %w", err)
		}
		atomic.AddUint64(&h.tables.shared.FlowCounterCount, ^uint64(0))
		h.tables.shared.addUse(point.getScope(), &point.Tuple, -1)
	}
	return entries.Err()
}

// tunnelCounterTable has the number of TunnelCounters that share each entry of the kernel's table.
type tunnelCounterTable struct {
	mutex      sync.Mutex // Guards userCounts, and writes to that table.
	userCounts map[Point]int
}

// TunnelCounter counts the packets of some flows on the tunnels to a peer, or those without a valid mark from it.
type TunnelCounter struct {
	hooks  *Hooks
	points []Point
}

// AddTunnelCounter starts to count. addresses are those of the peer. A port of 0 in flows matches any port.
func (h *Hooks) AddTunnelCounter(addresses []netip.Addr, isSent bool, flows []flow.Tuple) (*TunnelCounter, error) {
	c := &TunnelCounter{hooks: h}
	for _, address := range addresses {
		for _, tuple := range flows {
			point := Point{Tuple: makeTuple(tuple), Peer: address.As16(), Network: tuple.Network}
			if isSent {
				point.IsLeaving = 1
			}
			if err := c.addPoint(point); err != nil {
				return nil, errors.Join(fmt.Errorf("add to the table of %d counters: %w", maxTunnelCounterCount, err), c.Close())
			}
		}
	}
	return c, nil
}

func (c *TunnelCounter) addPoint(point Point) error {
	t, tables := &c.hooks.tunnelCounters, &c.hooks.tables
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.userCounts == nil {
		t.userCounts = map[Point]int{}
	}
	if t.userCounts[point] == 0 {
		if err := tables.tunnelCounters.Update(&point, uint64(0), ebpf.UpdateNoExist); err != nil {
			return err
		}
	}
	t.userCounts[point]++
	tables.shared.addUse(point.getScope(), &point.Tuple, 1)
	c.points = append(c.points, point)
	atomic.StoreUint64(&tables.shared.TunnelCounterCount, uint64(len(t.userCounts)))
	return nil
}

// Read returns a total that need not have started at 0.
func (c *TunnelCounter) Read() (total uint64) {
	for index := range c.points {
		var count uint64
		_ = c.hooks.tables.tunnelCounters.Lookup(&c.points[index], &count) // It fails only after Close.
		total += count
	}
	return total
}

// Close removes c.
func (c *TunnelCounter) Close() (err error) {
	t, tables := &c.hooks.tunnelCounters, &c.hooks.tables
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, point := range c.points {
		tables.shared.addUse(point.getScope(), &point.Tuple, -1)
		if t.userCounts[point]--; t.userCounts[point] == 0 {
			delete(t.userCounts, point)
			err = errors.Join(err, tables.tunnelCounters.Delete(&point))
		}
	}
	atomic.StoreUint64(&tables.shared.TunnelCounterCount, uint64(len(t.userCounts)))
	return err
}
