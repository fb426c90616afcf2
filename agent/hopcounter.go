package agent

import (
	"sync/atomic"

	"github.com/curiocloud/hoptrace/flow"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// Flow counters cover only the marked connections of a wildcard. A hop counter covers all of them: it matches a packet
// at its arrival, and the Visit carries that match to the leave, whatever the switch does to the tuple or the route.

// maxHopCounterCount bounds the hop counters of one trace at one switch.
const maxHopCounterCount = 256

// hopQualifier is what the packets of a hop counter have in common besides their selector. peer is empty at a port.
type hopQualifier struct {
	peer   string
	filter flow.Filter
}

// hopCounts counts unmarked packets at their arrival, and again when they leave for a tunnel or a port.
type hopCounts struct {
	entered, toTunnel, toPort atomic.Uint64
	// skipped counts the matches whose Visit has the counts of another selector.
	skipped atomic.Uint64
}

type hopTable = selectorTable[hopQualifier, hopCounts]

// hopCounter is the use of one entry of table by one trace.
type hopCounter struct {
	table *hopTable
	entry *selectorEntry[hopQualifier, hopCounts]
	// samplerID is set at a port.
	samplerID *uint64
	id        uint32
	// The entry had these values when the counter opened.
	initialEnteredCount, initialTunnelCount, initialPortCount, initialSkippedCount uint64
}

// openHopCounter counts the packets of selector for the lifetime of t. c has its table and its IDs.
func (a *Agent) openHopCounter(t *trace, c hopCounter, scope uint32, selector flow.Selector, qualifier hopQualifier) {
	if !a.countsHops() || selector.IsExact() || len(t.hopCounters) == maxHopCounterCount {
		return
	}
	c.entry = c.table.acquire(scope, selector, qualifier)
	// The leaves are read first, so that a packet which is in the switch now is never missing.
	counts := &c.entry.value
	c.initialTunnelCount, c.initialPortCount = counts.toTunnel.Load(), counts.toPort.Load()
	c.initialEnteredCount, c.initialSkippedCount = counts.entered.Load(), counts.skipped.Load()
	t.hopCounters = append(t.hopCounters, c)
}

// openPortHopCounter counts the packets of selector that enter at the port of s.
func (a *Agent) openPortHopCounter(s *sampler, selector flow.Selector) {
	c := hopCounter{table: &a.portHopCounters, samplerID: new(s.id), id: uint32(len(s.trace.hopCounters))}
	a.openHopCounter(s.trace, c, uint32(s.port), selector, hopQualifier{filter: s.filter.Filter})
}

// openTunnelHopCounter counts the packets of requested, if that is a receive counter with one flow.
func (a *Agent) openTunnelHopCounter(t *trace, requested *counter) {
	if rule := &requested.installation.rule; !requested.sent && len(rule.Flows) == 1 {
		c := hopCounter{table: &a.tunnelHopCounters, id: requested.id}
		a.openHopCounter(t, c, rule.Flows[0].Network, rule.FlowSelectors[0], hopQualifier{requested.peer, requested.filter})
	}
}

func (a *Agent) countsHops() bool {
	return a.config.KeepsUnmarkedVisits && a.config.HooksAllPackets && a.config.Offload == nil
}

func (t *trace) releaseHopCounters() {
	for _, c := range t.hopCounters {
		c.table.release(c.entry)
	}
	t.hopCounters = nil
}

// HasHopCounter reports whether a Drain for tag must wait for every packet whose Visit.IsCounted is true.
func (a *Agent) HasHopCounter(tag mark.Tag) bool {
	a.lock()
	defer a.unlock()
	t := a.traces[tag]
	return t != nil && len(t.hopCounters) > 0
}

// countEntry returns the Visit of the unmarked packet that has arrived in scope from peer. It takes no lock.
func countEntry(table *hopTable, scope uint32, peer string, packet *Packet) (visit Visit) {
	if packet.FragmentOffset != 0 {
		return Visit{}
	}
	// With findEntries, packet would escape to the heap in the callers of ArriveFromPort.
	for slot := range table.findSlots(scope, &packet.Flow) {
		switch entry := slot.entry.Load(); {
		case !entry.matches(scope, &packet.Flow):
		case entry.qualifier.peer != peer || !entry.qualifier.filter.Matches(packet.Flow.Protocol, packet.TCPFlags, packet.Size):
		case visit.counts != nil:
			entry.value.skipped.Add(1)
		default:
			visit.counts = &entry.value
			visit.counts.entered.Add(packet.getSegmentCount())
		}
	}
	return visit
}

// prepareHopReadings returns the arrivals of each hop counter of t. The drain that follows covers all of them.
func (t *trace) prepareHopReadings() (readings []*pb.HopReading) {
	for _, c := range t.hopCounters {
		readings = append(readings, &pb.HopReading{
			SamplerId: c.samplerID, Peer: c.entry.qualifier.peer, CounterId: c.id, EnteredCount: c.entry.value.entered.Load() - c.initialEnteredCount,
		})
	}
	return readings
}

// readHopCounters fills in the prepared readings of watermark, after its drain.
func (t *trace) readHopCounters(watermark *pb.Watermark) {
	for index, reading := range watermark.GetHopReadings() {
		c := &t.hopCounters[index]
		counts := &c.entry.value
		reading.TunnelCount, reading.PortCount = counts.toTunnel.Load()-c.initialTunnelCount, counts.toPort.Load()-c.initialPortCount
		reading.SkippedCount = counts.skipped.Load() - c.initialSkippedCount
	}
}
