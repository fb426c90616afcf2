package hooks

import (
	"sync/atomic"

	"github.com/cilium/ebpf/asm"

	"github.com/curiocloud/hoptrace/internal/datapath/linux/bpf"
)

// buildUnderlayIngress is the program for packets from other switches, before the kernel removes their tunnel header.
func (a assembler) buildUnderlayIngress() {
	a.clearForeignSlot()
	a.discardMTUProbeError()
	a.noteArrivalLifetime()
	a.Block(func(done bpf.Label) {
		a.skipUntracedArrival(a.peekInPlace, done)
		event, p := bpf.DeclareZero[Event](a.Builder), a.newClassifierParser(done)
		headerOffset, optionOffset := a.parseArrivingTunnel(p, event)
		p.parseFrame(event)
		a.countPackets(p, event, bpf.Context(), bpf.SocketBuffer("Length"), bpf.SocketBuffer("SegmentationSize"))
		a.hideFromVerifier(optionOffset)
		a.setFingerprint(p, event)
		describeArrival := func() {
			p.readFirstOption(event, headerOffset)
			a.Set(event.Field("InterfaceIndex"), bpf.SocketBuffer("InterfaceIndex"))
			a.setTime(event)
		}
		a.If(optionOffset.IsNot(0), func() {
			p.read(event.Field("Mark"), optionOffset.Plus(optionHeaderSize))
			describeArrival()
			a.Block(func(corrupt bpf.Label) {
				a.validateMark(event.Field("Mark"), corrupt)
				a.followArrival(event)
				a.Jump(done)
			})
			a.reportEvent(event, Arrived)
		})
		a.If(a.getGlobal("ForeignAddressCount").IsNot(0), func() {
			a.JumpIf(done, a.Call(asm.FnMapLookupElem, bpf.Map(a.tables.foreignAddresses), event.Field("OuterDestination").Address()).IsNot(0))
		})
		isMarked := a.detectCompactMark(event, func() { a.restoreOuterLifetime(p, event, headerOffset, true) })
		a.appendFingerprints(event, isMarked.Value, bpf.Constant(1))
		a.Block(func(counted bpf.Label) {
			a.If(isMarked.Is(0), func() {
				a.countFlow(event)
				a.Jump(counted)
			})
			describeArrival()
			a.Block(func(reported bpf.Label) {
				a.followCompactArrival(event, reported)
				a.Jump(counted)
			})
			a.excludeMarkedSegment(event, done)
		})
		// The agent counts a reported compact mark, unless a trace has claimed it.
		a.countOnTunnel(event)
	})
	a.Return(bpf.Continue)
}

// followArrival reports a packet with a valid mark, and opens its slot. A probe ends here, because the datapath would
// create connection state for it. It is no packet of the flow, so it is not counted.
func (a assembler) followArrival(event bpf.Memory) {
	a.Block(func(end bpf.Label) {
		a.Block(func(unfollowed bpf.Label) {
			a.If(isProbe(event.Field("Mark")), func() {
				a.reportEvent(event, Unfollowed)
				a.Return(bpf.Discard)
			})
			if !a.followsUnknownSources {
				bpf.Lookup[peer](a.Builder, a.tables.peers, event.Field("Peer"), unfollowed)
			}
			opened := a.findFreeSlot(event, unfollowed)
			a.openSlot(event, opened)
			a.addPendingSegment(event, opened)
			a.countMarkedArrival(event)
			a.reportEvent(event, Arrived)
			a.Jump(end)
		})
		a.countFlow(event)
		a.reportEvent(event, Unfollowed)
	})
}

func isProbe(encoded bpf.Memory) bpf.Condition {
	return bpf.As[encodedMark](encoded, 0).Field("Flags").Mask(probeFlag).IsNot(0)
}

// buildProbeFilter is the program that discards probes while no agent runs. The kernel would ignore the mark's option,
// and give them to a guest. It follows buildUnderlayIngress, and also removes the option from other packets, and restores an outer
// TTL that no agent has. It never raises one, because nothing updates its tables after the agent has stopped.
func (a assembler) buildProbeFilter() {
	a.Block(func(done bpf.Label) {
		a.skipTunnelPacketWithoutMark(a.peekInPlace, false, done, func(bpf.Memory, bpf.Memory) { a.Jump(done) })
		event, p := bpf.DeclareZero[Event](a.Builder), a.newClassifierParser(done)
		headerOffset, optionOffset := p.parseTunnel(a.getGlobals(), event, "Source")
		a.If(optionOffset.Is(0), func() {
			a.requireFilteredInterface(done)
			p.parseFrame(event)
			a.hideFromVerifier(event)
			a.If(bpf.Any(hasCompactLifetime(event), hasBufferLifetime(event)), func() { a.restoreOuterLifetime(p, event, headerOffset, false) })
			a.Jump(done)
		})
		p.read(event.Field("Mark"), optionOffset.Plus(optionHeaderSize))
		a.validateMark(event.Field("Mark"), done)
		a.If(isProbe(event.Field("Mark")), func() { a.Return(bpf.Discard) })
		a.hideFromVerifier(event)
		a.hideFromVerifier(optionOffset)
		a.requireFilteredInterface(done)
		a.removeMarkOption(p, event, optionOffset)
	})
	a.Return(bpf.Continue)
}

// requireFilteredInterface jumps to other unless InstallFilter was called for the packet's interface. Another one may share its filters,
// and a mark that arrives there must remain for the program of the tunnel, which reports it as unseen.
func (a assembler) requireFilteredInterface(other bpf.Label) {
	a.Block(func(bpf.Label) {
		bpf.LookupNumber[uint32](a.Builder, a.tables.filteredInterfaces, bpf.SocketBuffer("InterfaceIndex"), other)
	})
}

// AddForeignAddress stops counting the unmarked tunnel packets to address, which is not the host's.
func (h *Hooks) AddForeignAddress(address Address) error {
	atomic.AddUint64(&h.tables.shared.ForeignAddressCount, 1)
	return h.tables.foreignAddresses.Put(address, uint32(1))
}
