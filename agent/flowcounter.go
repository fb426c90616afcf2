package agent

import (
	"hash/maphash"
	"slices"

	"github.com/curiocloud/hoptrace/flow"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// maxTraceFlowCounterCount bounds the flow counters of one trace at one switch.
const maxTraceFlowCounterCount = 1024

// peerSeed affects only which keys are equal, so its value does not change the behavior of an agent.
var peerSeed = maphash.MakeSeed()

// countingPoint is where a flow counter counts: the kind and the peer of its records. The hook for arrivals from a
// port knows only its PortID, so there port replaces peer.
type countingPoint struct {
	kind pb.EventKind
	port PortID
	peer string
}

// computeKey tells apart the counters of one tuple. Two counters share a key with a probability of 2^-63.
func (p countingPoint) computeKey(locator flowKey) flowKey {
	var peerHash uint64
	if p.peer != "" {
		peerHash = maphash.String(peerSeed, p.peer)
	}
	return flowKey(mixBits(uint64(locator)+uint64(p.kind)<<32+uint64(p.port), peerHash)) | 1
}

// locateFlow gives all counters of tuple one locator, so that its arrival and its leave usually share a cache line.
func locateFlow(tuple *flow.Tuple) flowKey {
	return exactShape.computeKey(makeKeyInput(tuple.Network, tuple))
}

// locatePacketFlow is locateFlow with the echo identifier in the bits of the source port, which ICMP does not use.
func locatePacketFlow(packet *Packet) flowKey {
	input := makeKeyInput(packet.Flow.Network, &packet.Flow)
	input.ports |= uint64(packet.EchoIdentifier)
	return exactShape.computeKey(input)
}

// flowCounter is a counter that was learned from a marked packet. Its value is the packet count of its slot. It lasts
// as long as any trace or held visit that has one of its values in a record.
type flowCounter struct {
	// series may be set for the arrivals from a tunnel. isIrregular is set once one has failed to take an outcome.
	series      *visitSeries
	isIrregular bool
	traceCount  int
	// outerHeader is that of the latest marked leave to a tunnel.
	outerHeader outerHeaderHandle
	position    slotReference[flowCounter]
	// locator is that of the counter's tuple.
	locator  flowKey
	discards discardCounts
}

// counterUse is the use of one flow counter by one trace.
type counterUse struct {
	// name is the key for the kind, the peer and the tuple of the records. It differs from that of counter at a port
	// and for a ping.
	name flowKey
	// With Config.Offload, offloadID replaces counter.
	counter   *flowCounter
	offloadID uint64
	// probeCount counts the probes of the trace, which only its own values include.
	probeCount uint64
	// sequence and flowIndex are those of the first stored record that has a value.
	sequence, flowIndex uint32
	// initialDiscardCounts has the values of the discard counts of counter at that record, and initialQueueDropCount that of an offload.
	initialDiscardCounts  []uint64
	initialQueueDropCount uint32
}

// flowCount is the result of counting a packet. The zero value is that of a packet that cannot be counted.
type flowCount struct {
	point countingPoint
	// counter is nil if the flow had none.
	counter *flowCounter
	value   uint64
	isProbe bool
}

// findFlowSlot returns the slot and the key of the counter of the flow of packet at point, or nil. It takes no lock.
func (a *Agent) findFlowSlot(point *countingPoint, packet *Packet) (*flowSlot[flowCounter], flowKey) {
	locator := locatePacketFlow(packet)
	filterBits := locator.getFilterBits()
	for level := a.flowCounters.newestLevel.Load(); level != nil; level = level.next.Load() {
		if !level.mayContain(locator, filterBits) {
			continue
		}
		key := point.computeKey(locator)
		for slot := range level.listSlots(locator, key) {
			return slot, key
		}
	}
	return nil, 0
}

// add counts packetCount packets in slot, which may be nil, if it still has key.
func (c *flowCount) add(slot *flowSlot[flowCounter], key flowKey, packetCount uint64) {
	if c.counter = nil; slot != nil {
		counter := slot.entry.Load()
		if value, hasKey := slot.addPackets(key, packetCount); hasKey {
			c.counter, c.value = counter, value
		}
	}
}

// countFlow adds packetCount to the counter of the flow of packet at counted.point, if there is one.
func (a *Agent) countFlow(counted *flowCount, packet *Packet, packetCount uint64) {
	slot, key := a.findFlowSlot(&counted.point, packet)
	counted.add(slot, key, packetCount)
}

func (a *Agent) countUnmarked(kind pb.EventKind, peer string, packet *Packet) {
	if slot, key := a.findFlowSlot(&countingPoint{kind: kind, peer: peer}, packet); slot != nil && packet.FragmentOffset == 0 {
		slot.addPackets(key, packet.getSegmentCount())
	}
}

// countVisit counts a marked packet. A probe is left to useFlowCounter, and a later fragment is not counted.
func (a *Agent) countVisit(visit Visit, point countingPoint, packet *Packet) (counted flowCount) {
	if packet.FragmentOffset != 0 {
		return flowCount{}
	}
	if counted.point, counted.isProbe = point, visit.fields&probeField != 0; !counted.isProbe && !a.flowCounters.isEmpty() {
		a.countFlow(&counted, packet, packet.getSegmentCount())
	}
	return counted
}

// useFlowCounter returns the flow count for the next record of t, which has peer. If that record is stored, with the
// flow at flowIndex, t starts to use the counter for its lifetime. The result is 0 if a limit does not allow that.
func (a *Agent) useFlowCounter(t *trace, counted flowCount, peer string, packet *Packet, isStored bool, flowIndex int) uint64 {
	isOffloaded := a.config.Offload != nil
	if counted.point.kind == pb.EventKind_event_kind_unspecified || !a.config.HooksAllPackets && (!isOffloaded || packet.FlowCounter.ID == 0) {
		return 0
	}
	name := countingPoint{kind: counted.point.kind, peer: peer}.computeKey(locateFlow(&packet.Flow))
	useIndex := slices.IndexFunc(t.counterUses, func(use counterUse) bool { return use.name == name })
	if useIndex < 0 && (!isStored || len(t.counterUses) == maxTraceFlowCounterCount) {
		return 0
	}
	var offloadID uint64
	if isOffloaded {
		offloadID, counted.value = packet.FlowCounter.ID, packet.FlowCounter.Count
	} else if !a.ensureFlowCounter(&counted, packet, useIndex < 0) {
		return 0
	}
	if useIndex < 0 {
		useIndex = len(t.counterUses)
		t.counterUses = append(t.counterUses, counterUse{name: name, counter: counted.counter, offloadID: offloadID, sequence: t.log.nextSequence, flowIndex: uint32(flowIndex)})
		t.counterUses[useIndex].initialQueueDropCount = packet.FlowCounter.QueueDropCount
		if !isOffloaded {
			counted.counter.traceCount++
			t.counterUses[useIndex].initialDiscardCounts = counted.counter.discards.listValues()
		}
	}
	use := &t.counterUses[useIndex]
	if use.counter != counted.counter || use.offloadID != offloadID {
		// The port has returned under another PortID, the datapath has evicted the counter, or packet is of another ping.
		return 0
	}
	if counted.isProbe {
		use.probeCount++
	}
	return counted.value + use.probeCount
}

// ensureFlowCounter reports whether counted has, or could be given, a live counter that includes packet.
func (a *Agent) ensureFlowCounter(counted *flowCount, packet *Packet, mayCreate bool) bool {
	if counted.counter != nil && counted.counter.traceCount > 0 {
		return true
	}
	packetCount := packet.getSegmentCount()
	if counted.isProbe {
		packetCount = 0
	}
	// Another packet may have created the counter since this one looked for it.
	if a.countFlow(counted, packet, packetCount); counted.counter != nil {
		return true
	}
	if !mayCreate || a.flowCounters.entryCount >= a.config.MaxFlowCounterCount {
		return false
	}
	created := &flowCounter{locator: locatePacketFlow(packet)}
	created.position = a.flowCounters.add(created.locator, counted.point.computeKey(created.locator), created)
	a.countFlow(counted, packet, packetCount)
	return true
}

func (a *Agent) releaseFlowCounters(t *trace) {
	for _, use := range t.counterUses {
		if use.counter != nil {
			a.releaseFlowCounter(use.counter)
		}
	}
	t.counterUses = nil
}

func (a *Agent) releaseFlowCounter(counter *flowCounter) {
	counter.traceCount--
	if counter.traceCount == 0 {
		a.flowCounters.remove(counter.position)
	}
}

// prepareFlowReadings returns an empty reading for each flow counter of t. A counter that is learned during the drain
// gets none, because the drain does not wait for its unmarked packets.
func (t *trace) prepareFlowReadings() (readings []*pb.FlowReading) {
	for _, use := range t.counterUses {
		readings = append(readings, &pb.FlowReading{Sequence: use.sequence})
	}
	return readings
}

// readFlowCounters fills in the prepared readings of watermark, after its drain.
func (a *Agent) readFlowCounters(t *trace, watermark *pb.Watermark) {
	for index, reading := range watermark.GetFlowReadings() {
		if use := t.counterUses[index]; use.counter != nil {
			reading.PacketCount = use.counter.position.getSlot().getPacketCount() + use.probeCount
			reading.Discards = use.counter.discards.describe(use.initialDiscardCounts)
		} else if count, found := a.config.Offload.ReadFlowCounter(use.offloadID); found {
			reading.PacketCount, reading.Discards = count+use.probeCount, a.describeQueueDrops(&use)
		}
	}
	watermark.FlowReadings = slices.DeleteFunc(watermark.FlowReadings, func(reading *pb.FlowReading) bool { return reading.GetPacketCount() == 0 })
	watermark.ReadTime = int64(a.now())
}

// ListCountedFlows returns the flows whose unmarked packets a Drain for tag must wait for. A port of 0 matches any port.
func (a *Agent) ListCountedFlows(tag mark.Tag) (flows []flow.Tuple) {
	a.lock()
	defer a.unlock()
	if t := a.traces[tag]; t != nil {
		for _, use := range t.counterUses {
			flows = append(flows, t.log.flows[use.flowIndex])
		}
		for _, c := range t.counters {
			flows = append(flows, c.installation.rule.Flows...)
		}
	}
	return flows
}
