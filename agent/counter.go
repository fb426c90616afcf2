package agent

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/curiocloud/hoptrace/flow"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// Limits on the tunnel counters, and on the delivery counters, of one trace at one switch. A counter beyond them is ignored.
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
	// isPort is set for a delivery counter, whose peer is the name of a port.
	isPort bool
}

// counter counts the packets of some flows on one tunnel, or those that leave for one port, as pb.Counter specifies.
type counter struct {
	counterQualifier
	id uint32
	// installation stays in ruleAbsent with Config.HooksAllPackets.
	installation installation
	isLive       bool
	liveSince    time.Duration
	entries      []*selectorEntry[counterQualifier, matchCounts]
	// initialSums are those of entries when the counter went live.
	initialSums countSums
}

// matchCounts has the three counts of a pb.CounterReading for one flow.
type matchCounts struct{ all, marked, compact atomic.Uint64 }

type countSums struct{ all, marked, compact uint64 }

// countKinds selects the counts of matchCounts that include a packet.
type countKinds uint8

const (
	countedAsPacket countKinds = 1 << iota
	countedAsMarked
	countedAsCompact
)

// applyCounter creates the counter that request describes. The flows of an existing counter do not change.
func (a *Agent) applyCounter(t *trace, request *pb.Counter, isPort bool) {
	c := t.findOrCreateCounter(request, isPort, &a.config)
	if c == nil || c.isLive {
		return
	}
	if !isPort {
		a.coverCounter(t, &c.installation.rule)
	}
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
	c.initialSums = c.sumEntries()
	c.liveSince = a.now()
	a.requestWatermark(t)
}

func (c *counter) sumEntries() (sums countSums) {
	for _, entry := range c.entries {
		sums = countSums{sums.all + entry.value.all.Load(), sums.marked + entry.value.marked.Load(), sums.compact + entry.value.compact.Load()}
	}
	return sums
}

func (t *trace) findOrCreateCounter(request *pb.Counter, isPort bool, config *Config) *counter {
	end, sameKindCount := tunnelEnd{peer: request.GetPeer(), sent: request.GetSent() || isPort}, 0
	for _, c := range t.counters {
		if c.isPort != isPort {
			continue
		}
		if sameKindCount++; c.id == request.GetCounterId() && c.tunnelEnd == end {
			return c
		}
	}
	if sameKindCount == maxCounterCount || len(request.GetFlows()) > maxCounterFlowCount {
		return nil
	}
	c := &counter{id: request.GetCounterId(), counterQualifier: counterQualifier{tunnelEnd: end, isPort: isPort}}
	c.installation.rule = Rule{Kind: CountRule, FirstTag: t.tag, LastTag: t.tag, Peer: c.peer, Sent: c.sent, IsPort: isPort}
	for _, message := range request.GetFlows() {
		selector, err := flow.SelectorFromProto(message.GetFlow())
		if err != nil || selector.IsAnyProtocol || (hasPrefix(selector) && !config.CountsPrefixes) {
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
		sums := c.sumEntries()
		reading := &pb.CounterReading{
			CounterId: c.id, Peer: c.peer, Sent: c.sent, ArmedSince: int64(c.liveSince), IsFiltered: c.filter != flow.Filter{},
			PacketCount: sums.all - c.initialSums.all, CompactCount: sums.compact - c.initialSums.compact, ReadTime: watermark.GetTime(),
		}
		switch {
		case a.config.Offload != nil && c.sent:
			reading.PacketCount, reading.CompactCount = a.config.Offload.CountMatches(c.installation.rule.ID), 0
		case a.config.Offload != nil:
			// The datapath leaves out each compact mark that it has passed to the hooks, and those have counted the unclaimed ones.
			reading.PacketCount += a.config.Offload.CountMatches(c.installation.rule.ID)
		case c.sent:
			reading.MarkedCount = new(sums.marked - c.initialSums.marked)
		}
		if c.sent {
			reading.ReadTime = int64(a.now())
		}
		if c.isPort {
			watermark.DeliveryReadings = append(watermark.DeliveryReadings, reading)
		} else {
			watermark.Counters = append(watermark.Counters, reading)
		}
	}
}

func (a *Agent) countRequested(end tunnelEnd, packet *Packet, kinds countKinds) {
	if a.counterTable.isEmpty() {
		return
	}
	a.countMatches(end, false, packet, kinds)
}

// countDelivery counts a packet that the port portName has accepted. Like a sampler, it counts a datagram at its first fragment.
func (a *Agent) countDelivery(visit Visit, portName string, packet *Packet) {
	if !a.counterTable.isEmpty() && packet.FragmentOffset == 0 && visit.fields&probeField == 0 {
		a.countMatches(tunnelEnd{peer: portName, sent: true}, true, packet, countedAsPacket)
	}
}

// applyDeliveryCounters ignores requests unless the datapath reports or counts each packet that leaves for a port.
func (a *Agent) applyDeliveryCounters(t *trace, requests []*pb.Counter) {
	for _, request := range requests {
		if a.config.HooksAllPackets || a.config.CountsDeliveries {
			a.applyCounter(t, request, true)
		}
	}
}

// countMatches counts every match, however long it has waited: a count of 0 proves a loss, and Packet.ReceiveDelay may
// come from a wall clock.
func (a *Agent) countMatches(end tunnelEnd, isPort bool, packet *Packet, kinds countKinds) {
	for entry := range a.counterTable.findEntries(packet.Flow.Network, &packet.Flow) {
		// A fragment or a segment may be part of a packet that matched the filter at the first hop.
		isPart := packet.FragmentOffset != 0 || packet.FragmentLength != 0 || packet.SegmentCount > 1
		if entry.qualifier.tunnelEnd == end && entry.qualifier.isPort == isPort && (isPart || entry.qualifier.filter.Matches(packet.Flow.Protocol, packet.TCPFlags, packet.Size)) {
			entry.value.add(packet.getSegmentCount(), kinds)
		}
	}
}

// add counts a packet of segmentCount segments, of which only the last has a mark.
func (m *matchCounts) add(segmentCount uint64, kinds countKinds) {
	if kinds&countedAsPacket != 0 {
		m.all.Add(segmentCount)
	}
	if kinds&countedAsMarked != 0 {
		m.marked.Add(1)
	}
	if kinds&countedAsCompact != 0 {
		m.compact.Add(1)
	}
}
