package agent

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/curiocloud/hoptrace/flow"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// Limits on the requested counters of one trace at one switch. A counter beyond them is ignored.
const (
	maxCounterCount     = 128
	maxCounterFlowCount = 512
)

// tunnelEnd is one direction of the tunnel to peer.
type tunnelEnd struct {
	peer string
	sent bool
}

// counterQualifier is what the flows of a counter have in common.
type counterQualifier struct {
	tunnelEnd
	filter flow.Filter
}

// counter counts the packets of some flows on one tunnel, as pb.Counter specifies.
type counter struct {
	counterQualifier
	id uint32
	// installation stays in ruleAbsent with Config.HooksAllPackets.
	installation installation
	isLive       bool
	liveSince    time.Duration
	entries      []*selectorEntry[counterQualifier, matchCounts]
	// initialCount and initialMarkedCount are the sums of entries when the counter went live.
	initialCount, initialMarkedCount uint64
}

// matchCounts counts the packets of one flow, and those of them that are marked.
type matchCounts struct{ all, marked atomic.Uint64 }

// applyCounter creates the counter that request describes. The flows of an existing counter do not change.
func (a *Agent) applyCounter(t *trace, request *pb.Counter) {
	c := t.findOrCreateCounter(request, &a.config)
	if c == nil || c.isLive {
		return
	}
	a.coverCounter(t, &c.installation.rule)
	if a.config.HooksAllPackets {
		// Only such a datapath is known to describe each packet in full. An invalid filter is ignored, which counts more.
		c.filter, _ = flow.FilterFromProto(request.GetFilter())
		a.startCounter(t, c)
		return
	}
	a.installRule(&c.installation, func() {
		if c.installation.state == ruleLive {
			a.startCounter(t, c)
		}
		a.publishStatus(t)
	})
}

func (a *Agent) startCounter(t *trace, c *counter) {
	for index, tuple := range c.installation.rule.Flows {
		c.entries = append(c.entries, a.counterTable.acquire(tuple.Network, c.installation.rule.FlowSelectors[index], c.counterQualifier))
	}
	a.openTunnelHopCounter(t, c)
	c.isLive = true
	c.initialCount, c.initialMarkedCount = c.sumEntries()
	c.liveSince = a.now()
	a.requestWatermark(t)
}

func (c *counter) sumEntries() (packetCount, markedCount uint64) {
	for _, entry := range c.entries {
		packetCount, markedCount = packetCount+entry.value.all.Load(), markedCount+entry.value.marked.Load()
	}
	return packetCount, markedCount
}

func (t *trace) findOrCreateCounter(request *pb.Counter, config *Config) *counter {
	end := tunnelEnd{peer: request.GetPeer(), sent: request.GetSent()}
	for _, c := range t.counters {
		if c.id == request.GetCounterId() && c.tunnelEnd == end {
			return c
		}
	}
	if len(t.counters) == maxCounterCount || len(request.GetFlows()) > maxCounterFlowCount {
		return nil
	}
	c := &counter{id: request.GetCounterId(), counterQualifier: counterQualifier{tunnelEnd: end}}
	c.installation.rule = Rule{Kind: CountRule, FirstTag: t.tag, LastTag: t.tag, Peer: c.peer, Sent: c.sent}
	for _, message := range request.GetFlows() {
		selector, err := flow.SelectorFromProto(message.GetFlow())
		if err != nil || (hasPrefix(selector) && !config.CountsPrefixes) {
			// A counter that omits a flow would report false silence.
			return nil
		}
		tuple := selector.FirstTuple()
		tuple.Network = message.GetNetwork()
		rule := &c.installation.rule
		rule.FlowSelectors, rule.Flows = append(rule.FlowSelectors, selector), append(rule.Flows, tuple)
	}
	t.counters = append(t.counters, c)
	return c
}

func hasPrefix(selector flow.Selector) bool {
	return !selector.Source.IsSingleIP() || !selector.Destination.IsSingleIP()
}

// HasPrefixCounter reports whether tag counts the packets of an address prefix, which ListCountedFlows cannot list.
func (a *Agent) HasPrefixCounter(tag mark.Tag) bool {
	a.lock()
	defer a.unlock()
	t := a.traces[tag]
	return t != nil && slices.ContainsFunc(t.counters, func(c *counter) bool { return slices.ContainsFunc(c.installation.rule.FlowSelectors, hasPrefix) })
}

func (a *Agent) removeCounter(c *counter) {
	for _, entry := range c.entries {
		a.counterTable.release(entry)
	}
	a.uninstallRule(&c.installation)
}

// readCounters adds the readings of the live counters of t to watermark, after its drain.
func (a *Agent) readCounters(t *trace, watermark *pb.Watermark) {
	for _, c := range t.counters {
		if !c.isLive {
			continue
		}
		packetCount, markedCount := c.sumEntries()
		reading := &pb.CounterReading{
			CounterId: c.id, Peer: c.peer, Sent: c.sent, ArmedSince: int64(c.liveSince), IsFiltered: c.filter != flow.Filter{},
			PacketCount: packetCount - c.initialCount, ReadTime: watermark.GetTime(),
		}
		switch {
		case a.config.Offload != nil && c.sent:
			reading.PacketCount = a.config.Offload.CountMatches(c.installation.rule.ID)
		case a.config.Offload != nil:
			// The datapath leaves out each compact mark that it has passed to the hooks, and those have counted the unclaimed ones.
			reading.PacketCount += a.config.Offload.CountMatches(c.installation.rule.ID)
		case c.sent:
			reading.MarkedCount = new(markedCount - c.initialMarkedCount)
		}
		if c.sent {
			reading.ReadTime = int64(a.now())
		}
		watermark.Counters = append(watermark.Counters, reading)
	}
}

func (a *Agent) countRequested(end tunnelEnd, packet *Packet, isMarked bool) {
	if a.counterTable.isEmpty() {
		return
	}
	a.countMatches(packet.Flow.Network, end, packet, isMarked)
}

// countMatches counts every match, however long it has waited: a count of 0 proves a loss, and Packet.ReceiveDelay may
// come from a wall clock.
func (a *Agent) countMatches(network uint32, end tunnelEnd, packet *Packet, isMarked bool) {
	for entry := range a.counterTable.findEntries(network, &packet.Flow) {
		// A fragment or a segment may be part of a packet that matched the filter at the first hop.
		isPart := packet.FragmentOffset != 0 || packet.FragmentLength != 0 || packet.SegmentCount > 1
		if entry.qualifier.tunnelEnd == end && (isPart || entry.qualifier.filter.Matches(packet.Flow.Protocol, packet.TCPFlags, packet.Size)) {
			if entry.value.all.Add(packet.getSegmentCount()); isMarked {
				entry.value.marked.Add(1)
			}
		}
	}
}
