package agent

import (
	"sync/atomic"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// returnCounter counts the replies that come back to the first hop of a wildcard. They include those of backends that got
// no marked request, which nothing else can attribute to the flow.
type returnCounter struct {
	// The entries count the delivered and the discarded replies. They are nil once the counter has closed.
	deliveryEntry, discardEntry *selectorEntry[string, atomic.Uint64]
	// initialCount and initialMatchedCount are the values of the entries and of the sampler when the counter opened.
	initialCount, initialMatchedCount, count uint64
}

// openReturnCounter gives the sampler that has marked packet a counter, if it needs one and has none.
func (a *Agent) openReturnCounter(visit Visit, packet *Packet) {
	a.lockForHook()
	defer a.unlock()
	s, found := visit.trace.findSampler(visit.Mark().PacketID)
	if !found || s.returns != nil || s.entry == nil || s.selector.IsExact() || s.trace.ignoresReplies || !a.config.HooksAllPackets {
		return
	}
	s.returns = &returnCounter{
		deliveryEntry: a.requestCounters.acquire(0, s.selector, s.portName), discardEntry: a.discardCounters.acquire(packet.Flow.Network, s.selector, ""),
		initialMatchedCount: a.countMatchedPackets(s) - 1,
	}
	s.returns.initialCount = s.returns.readCount()
}

func (c *returnCounter) readCount() uint64 {
	if c.deliveryEntry != nil {
		c.count = c.deliveryEntry.value.Load() + c.discardEntry.value.Load() - c.initialCount
	}
	return c.count
}

func (a *Agent) closeReturnCounter(c *returnCounter) {
	c.readCount()
	a.requestCounters.release(c.deliveryEntry)
	a.discardCounters.release(c.discardEntry)
	c.deliveryEntry, c.discardEntry = nil, nil
}

// describeReturns sets the counts of c in status, which must have its matched_count.
func (c *returnCounter) describeReturns(status *pb.SamplerStatus) {
	status.ReturnedCount, status.ReturnedRequestCount = c.readCount(), status.GetMatchedCount()-c.initialMatchedCount
}

// countDiscard accounts for a discarded packet. It takes no lock.
func (a *Agent) countDiscard(packet *Packet) {
	reversed := packet.Flow.Reverse()
	for entry := range a.discardCounters.findEntries(packet.Flow.Network, &reversed) {
		entry.value.Add(packet.getSegmentCount())
	}
}
