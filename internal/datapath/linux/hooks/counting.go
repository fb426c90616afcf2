package hooks

import (
	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"

	"github.com/curiocloud/hoptrace/internal/datapath/linux/bpf"
)

// isCounting reports whether any counter or fingerprint scope exists.
func (a assembler) isCounting() bpf.Condition {
	return a.getGlobal("FlowCounterCount").Or(a.getGlobal("TunnelCounterCount")).Or(a.getGlobal("FingerprintScopeCount")).IsNot(0)
}

// startFlowCounter creates the flow counter of event, unless it exists or the table is full.
func (a assembler) startFlowCounter(event bpf.Memory) {
	a.Block(func(end bpf.Label) {
		point := event.Field("Point")
		a.JumpIf(end, event.Field("FragmentOffset").IsNot(0))
		a.JumpIf(end, a.Call(asm.FnMapLookupElem, bpf.Map(a.tables.flowCounters), point.Address()).IsNot(0))
		counter := bpf.DeclareZero[flowCounter](a.Builder)
		a.Set(counter.Field("ID"), a.FetchAndAdd(a.getGlobal("LastCounterID"), bpf.Constant(1)).Plus(1))
		addToCounts := func(change int) {
			a.AddAtomically(a.getGlobal("FlowCounterCount"), bpf.Constant(change))
			a.AddAtomically(a.getScopeUseCount(getScope(point)), bpf.Constant(change))
			a.AddAtomically(a.getPointUseCount(point), bpf.Constant(change))
		}
		// The counts rise first, so that no packet skips a table that has its counter.
		addToCounts(1)
		a.JumpIf(end, a.Call(asm.FnMapUpdateElem, bpf.Map(a.tables.flowCounters), point.Address(), counter.Address(), bpf.Constant(uint64(ebpf.UpdateNoExist))).Is(0))
		addToCounts(-1)
	})
}

// findFlowCounter returns the flow counter that counts the packet of event, or jumps to missing. A datagram counts at its
// first fragment.
func (a assembler) findFlowCounter(event bpf.Memory, missing bpf.Label) bpf.Memory {
	a.JumpIf(missing, a.getGlobal("FlowCounterCount").Is(0), event.Field("FragmentOffset").IsNot(0))
	return bpf.Lookup[flowCounter](a.Builder, a.tables.flowCounters, event.Field("Point"), missing)
}

// addToCounter adds the packet to the field of counter with name, and copies the result to event. That of a TCP buffer ends
// at its marked segment.
func (a assembler) addToCounter(counter bpf.Memory, name string, event bpf.Memory) {
	segmentCount := event.Field("SegmentCount")
	a.Set(event.Field("Count"), a.FetchAndAdd(counter.Field(name), segmentCount).Add(segmentCount).Subtract(event.Field("LaterSegmentCount")))
	a.Set(event.Field("CounterID"), counter.Field("ID"))
	a.Set(event.Field("QueueDropCount"), counter.Field("QueueDropCount"))
}

// countFlow adds the packet to its flow counter, if there is one.
func (a assembler) countFlow(event bpf.Memory) {
	a.Block(func(end bpf.Label) { a.addToCounter(a.findFlowCounter(event, end), "Count", event) })
}

// countMarkedArrival counts a marked packet from a tunnel, and dates it afterwards. Each packet that another CPU has counted before
// it, or has passed while the counter was created, therefore has an earlier time in the fingerprint ring.
func (a assembler) countMarkedArrival(event bpf.Memory) {
	a.startFlowCounter(event)
	a.countFlow(event)
	a.setTime(event)
}

// countQueued notes that the packet enters the qdisc, and sets the CounterID and the Count of event to what its flow
// counter must reach when it is sent.
func (a assembler) countQueued(event bpf.Memory) {
	a.Block(func(end bpf.Label) { a.addToCounter(a.findFlowCounter(event, end), "QueuedCount", event) })
}

// countQueueDrop notes that the qdisc or the driver has dropped a packet that countQueued counted. isQueueFull is 1 or 0.
func (a assembler) countQueueDrop(event, isQueueFull bpf.Memory) {
	a.Block(func(end bpf.Label) {
		counter, segmentCount := a.findFlowCounter(event, end), event.Field("SegmentCount")
		a.AddAtomically(counter.Field("QueuedCount"), bpf.Constant(0).Subtract(segmentCount))
		a.AddAtomically(counter.Field("QueueDropCount"), segmentCount.Multiply(isQueueFull))
	})
}

// countMarkedSend is countFlow for a marked packet that was sent. The event gets no count unless each packet that entered
// the qdisc before it is accounted for.
func (a assembler) countMarkedSend(event bpf.Memory) {
	a.Block(func(end bpf.Label) {
		counter := a.findFlowCounter(event, end)
		a.addToCounter(counter, "Count", event)
		a.Block(func(unchecked bpf.Label) {
			found := a.findSlot(event, event.Field("SocketMark").Value, unchecked)
			a.JumpIf(unchecked, found.Field("CounterID").DiffersFrom(counter.Field("ID")))
			offset := event.Field("Count").Subtract(found.Field("QueuedCount"))
			a.If(a.Exchange(counter.Field("HasOffset"), bpf.Constant(1)).Is(0), func() {
				a.Set(counter.Field("QueuedOffset"), offset)
				a.countConcurrent(event, found)
			})
			a.JumpIf(end, bpf.Not(offset.Subtract(counter.Field("QueuedOffset")).IsNegative()))
		})
		a.Clear(event.Field("CounterID"))
	})
}

// noteEntry prepares opened, the slot of event, for countConcurrent. The packet must not have been counted yet.
func (a assembler) noteEntry(event, opened bpf.Memory) {
	a.Block(func(end bpf.Label) {
		a.Copy(opened.Field("EntryPoint"), event.Field("Point"))
		a.Set(opened.Field("EntryCount"), event.Field("SegmentCount"))
		a.Set(opened.Field("EntryCount"), a.findFlowCounter(event, end).Field("Count").Add(event.Field("SegmentCount")))
	})
}

// countConcurrent sets the ConcurrentCount of event, whose packet has the slot found.
func (a assembler) countConcurrent(event, found bpf.Memory) {
	a.Block(func(end bpf.Label) {
		count := a.Save(bpf.Lookup[flowCounter](a.Builder, a.tables.flowCounters, found.Field("EntryPoint"), end).Field("Count").Subtract(found.Field("EntryCount")))
		a.JumpIf(end, count.IsNegative())
		a.Set(event.Field("ConcurrentCount"), count)
	})
}

// setMaskedTuple sets the Tuple of key to that of event under mask.
func (a assembler) setMaskedTuple(key, event, mask bpf.Memory) {
	maskWords, tupleWords := mask.ListWords(), event.Field("Tuple").ListWords()
	for index, word := range key.Field("Tuple").ListWords() {
		a.Set(word, tupleWords[index].And(maskWords[index]))
	}
}

// countDelivery is countOnTunnel for a packet that a port has accepted. A datagram counts at its first fragment, as in a sampler.
func (a assembler) countDelivery(event bpf.Memory) {
	a.If(bpf.All(event.Field("PortIndex").IsNot(0), event.Field("FragmentOffset").Is(0)), func() { a.countOnTunnel(event) })
}

// countOnTunnel adds the packet to the counters that collectors have requested: those of its tuple, of its tuple without
// either port or both, and of its prefixes.
func (a assembler) countOnTunnel(event bpf.Memory) {
	a.If(a.getGlobal("TunnelCounterCount").IsNot(0), func() {
		for _, omittedFields := range [][]string{nil, {"SourcePort"}, {"DestinationPort"}, {"SourcePort", "DestinationPort"}} {
			a.Block(func(end bpf.Label) {
				key := bpf.Declare[Point](a.Builder)
				a.Copy(key, event.Field("Point"))
				a.Clear(key.Field("EchoIdentifier"))
				for _, name := range omittedFields {
					a.JumpIf(end, key.Field(name).Is(0))
					a.Clear(key.Field(name))
				}
				a.JumpIf(end, a.getPointUseCount(key).Is(0))
				a.AddAtomically(bpf.Lookup[uint64](a.Builder, a.tables.tunnelCounters, key, end), event.Field("SegmentCount"))
			})
		}
		a.Repeat(maxShapeCount, func(maskIndex bpf.Value, end bpf.Label) {
			a.JumpIf(end, bpf.Not(maskIndex.IsBelow(a.getGlobal("PrefixMaskCount"))))
			a.Block(func(next bpf.Label) {
				key := bpf.Declare[Point](a.Builder)
				a.Copy(key, event.Field("Point"))
				a.Copy(key.Field("Tuple"), a.getGlobal("PrefixMasks").Element(maskIndex))
				// Deliveries are compared with the count of a sampler.
				a.JumpIf(next, bpf.All(event.Field("PortIndex").IsNot(0), omitsLinkTraffic(event, key.Field("Tuple"))))
				a.setMaskedTuple(key, event, key.Field("Tuple"))
				a.Set(key.Field("MaskNumber"), maskIndex.Plus(1))
				a.AddAtomically(bpf.Lookup[uint64](a.Builder, a.tables.tunnelCounters, key, next), event.Field("SegmentCount"))
			})
		})
	})
}
