package hooks

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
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
	// QueueDropCount is as in Event.
	QueueDropCount uint32
}

// ReadFlowCounter reads the flow counter at point, if that has id.
func (h *Hooks) ReadFlowCounter(point *Point, id uint64) (reading FlowReading, found bool) {
	var counter flowCounter
	if h.tables.flowCounters.Lookup(point, &counter) != nil || counter.ID != id {
		return FlowReading{}, false
	}
	// The drop of a packet that preceded the counter can make the sum negative.
	return FlowReading{counter.Count, uint64(max(0, int64(counter.QueuedCount+counter.QueuedOffset))), counter.HasStackedDrop != 0, uint32(counter.QueueDropCount)}, true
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
	mutex      sync.Mutex // Guards the fields below, and writes to that table and to globals.PrefixMasks.
	userCounts map[Point]int
	// maskUserCounts has the users of each of globals.PrefixMasks.
	maskUserCounts [maxShapeCount]int
}

// TunnelCounter counts the packets of some flows on the tunnels to a peer, those without a valid mark from it, or those to a port.
type TunnelCounter struct {
	hooks  *Hooks
	points []Point
}

// AddTunnelCounter starts to count. addresses are those of the peer. flows has the network and the first tuple of each of
// selectors, or with nil selectors its only addresses. A port of 0 matches any port.
func (h *Hooks) AddTunnelCounter(addresses []netip.Addr, isSent bool, flows []flow.Tuple, selectors []flow.Selector) (*TunnelCounter, error) {
	c := &TunnelCounter{hooks: h}
	for _, address := range addresses {
		for index, tuple := range flows {
			point := Point{Tuple: makeTuple(tuple), Peer: address.As16(), Network: tuple.Network}
			if isSent {
				point.IsLeaving = 1
			}
			if err := c.addPoint(point, findPrefixMask(selectors, index)); err != nil {
				return nil, errors.Join(err, c.Close())
			}
		}
	}
	return c, nil
}

// AddDeliveryCounter is AddTunnelCounter for the packets that the port with portIndex accepts.
func (h *Hooks) AddDeliveryCounter(portIndex uint32, flows []flow.Tuple, selectors []flow.Selector) (*TunnelCounter, error) {
	c := &TunnelCounter{hooks: h}
	for index, tuple := range flows {
		if err := c.addPoint(Point{Tuple: makeTuple(tuple), PortIndex: portIndex, IsLeaving: 1}, findPrefixMask(selectors, index)); err != nil {
			return nil, errors.Join(err, c.Close())
		}
	}
	return c, nil
}

// findPrefixMask returns the mask of selectors[index] if that has a prefix, and otherwise nil. selectors may be nil.
func findPrefixMask(selectors []flow.Selector, index int) *Tuple {
	if selectors == nil || (selectors[index].Source.IsSingleIP() && selectors[index].Destination.IsSingleIP()) {
		return nil
	}
	return new(makeMask(selectors[index]))
}

// findMaskLocked returns the index of mask in globals.PrefixMasks, where it takes an unused element if necessary.
func (h *Hooks) findMaskLocked(mask Tuple) (int, error) {
	masks, userCounts := &h.tables.shared.PrefixMasks, h.tunnelCounters.maskUserCounts[:]
	index := slices.Index(masks[:], mask)
	if index < 0 {
		if index = slices.Index(userCounts, 0); index < 0 {
			return 0, fmt.Errorf("the counters have %d combinations of prefix lengths and wildcard ports, which is the limit", maxShapeCount)
		}
		masks[index] = mask
	}
	return index, nil
}

// addUseLocked adds change to the users of point, and tells the programs.
func (h *Hooks) addUseLocked(point Point, change int) {
	t, shared, hashed := &h.tunnelCounters, h.tables.shared, &point.Tuple
	if t.userCounts[point] += change; t.userCounts[point] == 0 {
		delete(t.userCounts, point)
	}
	if point.MaskNumber != 0 {
		t.maskUserCounts[point.MaskNumber-1] += change
		maskCount := len(t.maskUserCounts)
		for maskCount > 0 && t.maskUserCounts[maskCount-1] == 0 {
			maskCount--
		}
		atomic.StoreUint64(&shared.PrefixMaskCount, uint64(maskCount))
		hashed = &Tuple{}
	}
	shared.addUse(point.getScope(), hashed, change)
	atomic.StoreUint64(&shared.TunnelCounterCount, uint64(len(t.userCounts)))
}

// addPoint counts at point, under mask unless that is nil.
func (c *TunnelCounter) addPoint(point Point, mask *Tuple) error {
	t, tables := &c.hooks.tunnelCounters, &c.hooks.tables
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.userCounts == nil {
		t.userCounts = map[Point]int{}
	}
	if mask != nil {
		index, err := c.hooks.findMaskLocked(*mask)
		if err != nil {
			return err
		}
		point.MaskNumber = uint32(index + 1)
	}
	if t.userCounts[point] == 0 {
		if err := tables.tunnelCounters.Update(&point, uint64(0), ebpf.UpdateNoExist); err != nil {
			return fmt.Errorf("add to the table of %d counters: %w", maxTunnelCounterCount, err)
		}
	}
	c.hooks.addUseLocked(point, 1)
	c.points = append(c.points, point)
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
		if c.hooks.addUseLocked(point, -1); t.userCounts[point] == 0 {
			err = errors.Join(err, tables.tunnelCounters.Delete(&point))
		}
	}
	return err
}
