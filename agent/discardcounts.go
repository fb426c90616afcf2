package agent

import (
	"slices"
	"sync/atomic"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// A loss that is too rare to meet a mark leaves no record, so each flow counter also counts the discards of its tuple by cause.

// maxDiscardCauseCount bounds the causes of one flow counter. Discards for a further cause are not counted.
const maxDiscardCauseCount = 4

// discardCount counts the discards for one cause. Only packetCount changes.
type discardCount struct {
	drop        Drop
	portName    string
	packetCount atomic.Uint64
}

// discardCounts is a list that only grows, by copy on write. It takes no lock, and allocates only for a new cause.
type discardCounts struct {
	list atomic.Pointer[[]*discardCount]
}

func (c *discardCounts) load() []*discardCount {
	if list := c.list.Load(); list != nil {
		return *list
	}
	return nil
}

func (c *discardCounts) add(portName string, drop *Drop, packetCount uint64) {
	for {
		current := c.list.Load()
		var known []*discardCount
		if current != nil {
			known = *current
		}
		for _, count := range known {
			if count.drop == *drop && count.portName == portName {
				count.packetCount.Add(packetCount)
				return
			}
		}
		if len(known) == maxDiscardCauseCount {
			return
		}
		c.list.CompareAndSwap(current, new(append(slices.Clip(known), &discardCount{drop: *drop, portName: portName})))
	}
}

func (c *discardCounts) listValues() (values []uint64) {
	for _, count := range c.load() {
		values = append(values, count.packetCount.Load())
	}
	return values
}

// describe returns the discards since listValues returned initialValues.
func (c *discardCounts) describe(initialValues []uint64) (messages []*pb.DiscardCount) {
	for index, count := range c.load() {
		packetCount := count.packetCount.Load()
		if index < len(initialValues) {
			packetCount -= initialValues[index]
		}
		if packetCount > 0 {
			messages = append(messages, &pb.DiscardCount{Drop: count.drop.encode(), Port: sanitizeText(count.portName), PacketCount: packetCount})
		}
	}
	return messages
}

// countFlowDiscard counts packet at each flow counter with its tuple. It takes no lock.
func (a *Agent) countFlowDiscard(portName string, drop *Drop, packet *Packet) {
	locator := locatePacketFlow(packet)
	for level := a.flowCounters.newestLevel.Load(); level != nil; level = level.next.Load() {
		if !level.mayContain(locator, locator.getFilterBits()) {
			continue
		}
		for counter := range level.listEntries(locator) {
			if counter.locator == locator {
				counter.discards.add(portName, drop, packet.getSegmentCount())
			}
		}
	}
}

// describeQueueDrops returns the discards of use, which is that of an offload's counter.
func (a *Agent) describeQueueDrops(use *counterUse) []*pb.DiscardCount {
	counter, isCounting := a.config.Offload.(QueueDropCounter)
	if !isCounting {
		return nil
	}
	count, queue, found := counter.ReadQueueDrops(use.offloadID)
	if !found || count == use.initialQueueDropCount {
		return nil
	}
	return []*pb.DiscardCount{{Drop: &pb.Drop{Reason: pb.DropReason_queue_full, Queue: queue}, PacketCount: uint64(count - use.initialQueueDropCount)}}
}
