package hooks

import (
	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"

	"github.com/curiocloud/hoptrace/internal/linux/bpf"
)

// isCounting reports whether any counter exists.
func (a assembler) isCounting() bpf.Condition {
	return a.getGlobal("FlowCounterCount").Or(a.getGlobal("TunnelCounterCount")).IsNot(0)
}

// getScopeUseCount returns the number of samplers and counters that may concern scope, an interface index or a network.
func (a assembler) getScopeUseCount(scope bpf.Operand) bpf.Memory {
	return a.getGlobal("ScopeUseCounts").Element(scope)
}

// startFlowCounter creates the flow counter of event, unless it exists or the table is full.
func (a assembler) startFlowCounter(event bpf.Memory) {
	a.Block(func(end bpf.Label) {
		point := event.Field("Point")
		a.JumpIf(end, event.Field("FragmentOffset").IsNot(0))
		a.JumpIf(end, a.Call(asm.FnMapLookupElem, bpf.Map(a.tables.flowCounters), point.Address()).IsNot(0))
		counter := bpf.DeclareZero[flowCounter](a.Builder)
		a.Set(counter.Field("ID"), a.FetchAndAdd(a.getGlobal("LastCounterID"), bpf.Constant(1)).Plus(1))
		a.Set(counter.Field("UnreadableCount"), a.getGlobal("UnreadableCount"))
		addToCounts := func(change int) {
			a.AddAtomically(a.getGlobal("FlowCounterCount"), bpf.Constant(change))
			a.AddAtomically(a.getScopeUseCount(point.Field("PortIndex").Add(point.Field("Network"))), bpf.Constant(change))
		}
		// The counts rise first, so that no packet skips a table that has its counter.
		addToCounts(1)
		a.JumpIf(end, a.Call(asm.FnMapUpdateElem, bpf.Map(a.tables.flowCounters), point.Address(), counter.Address(), bpf.Constant(uint64(ebpf.UpdateNoExist))).Is(0))
		addToCounts(-1)
	})
}

// countFlow adds the packet to its flow counter, if there is one, and copies the result to event. A datagram counts at
// its first fragment.
func (a assembler) countFlow(event bpf.Memory) {
	a.Block(func(end bpf.Label) {
		a.JumpIf(end, a.getGlobal("FlowCounterCount").Is(0), event.Field("FragmentOffset").IsNot(0))
		counter := bpf.Lookup[flowCounter](a.Builder, a.tables.flowCounters, event.Field("Point"), end)
		a.JumpIf(end, bpf.All(event.Field("IsLeaving").IsNot(0), counter.Field("UnreadableCount").DiffersFrom(a.getGlobal("UnreadableCount"))))
		a.Set(event.Field("Count"), a.FetchAndAdd(counter.Field("Count"), event.Field("SegmentCount")).Add(event.Field("SegmentCount")))
		a.Set(event.Field("CounterID"), counter.Field("ID"))
	})
}

// countOnTunnel adds the packet to the counters that collectors have requested: those of its tuple, and of its tuple
// without either port or both.
func (a assembler) countOnTunnel(event bpf.Memory) {
	a.If(a.getGlobal("TunnelCounterCount").IsNot(0), func() {
		for _, omittedFields := range [][]string{nil, {"SourcePort"}, {"DestinationPort"}, {"SourcePort", "DestinationPort"}} {
			a.Block(func(end bpf.Label) {
				key := bpf.Declare[Point](a.Builder)
				a.Copy(key, event.Field("Point"))
				for _, name := range omittedFields {
					a.JumpIf(end, key.Field(name).Is(0))
					a.Clear(key.Field(name))
				}
				a.AddAtomically(bpf.Lookup[uint64](a.Builder, a.tables.tunnelCounters, key, end), event.Field("SegmentCount"))
			})
		}
	})
}
