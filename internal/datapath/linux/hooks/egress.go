package hooks

import (
	"github.com/cilium/ebpf/asm"
	"golang.org/x/sys/unix"

	"github.com/curiocloud/hoptrace/internal/datapath/linux/bpf"
	"github.com/curiocloud/hoptrace/mark"
)

// The bits of bpf.TunnelKey.Flags.
const (
	checksumFlag     = 0x0001
	dontFragmentFlag = 0x0100
	controlFlag      = 0x0200
	criticalFlag     = 0x0400
)

// criticalBit is the C bit in the second byte of a Geneve header, and a reserved bit in the last byte of an option header.
const criticalBit = 0x40

// buildTunnelEgress is the program of a Geneve interface. It appends the mark's option to the packet's tunnel metadata,
// from which the kernel builds the header and its checksum. Any doubt leaves the packet as it is, without the mark.
func (a assembler) buildTunnelEgress() {
	a.reportPathUse()
	a.Block(func(done bpf.Label) {
		a.JumpIf(done, bpf.Not(a.isFollowed(a.getSocketMark())))
		event, p := bpf.DeclareZero[Event](a.Builder), a.newClassifierParser(done)
		found := a.findSlot(event, a.getSocketMark(), done)
		p.parseFrame(event)
		a.countPackets(p, event, bpf.Context(), bpf.SocketBuffer("Length"), bpf.SocketBuffer("SegmentationSize"))
		a.JumpIf(done, bpf.Not(hasSameIdentity(event, found)), isOffloaded(event), bpf.As[uint8](found.Field("NextMark"), 0).Is(0))

		key, family := a.readTunnelKey(event.Field("Peer"), done)
		flags := a.Save(key.Field("Flags").BigEndian())
		path := bpf.Lookup[peer](a.Builder, a.tables.peers, event.Field("Peer"), done)
		a.If(path.Field("MaxMarkedSize").Is(0), func() {
			a.Set(event.Field("InterfaceIndex"), bpf.SocketBuffer("InterfaceIndex"))
			a.setTime(event)
			a.reportEvent(event, Unrouted)
		})
		// A packet whose skb->mark is 0 takes the route that its tunnel metadata has cached, which may be another flow's. New
		// metadata has no cache, so with the option it could take another next hop. See ip_tunnel_dst_cache_usable.
		a.JumpIf(done, bpf.All(path.Field("IsMultipath").IsNot(0), bpf.SocketBuffer("Mark").Is(0)))
		options, optionsSize := a.readTunnelOptions(done)
		a.If(optionsSize.Is(-int32(unix.ENOENT)), func() { a.Set(optionsSize, bpf.Constant(0)) })
		a.JumpIf(done, flags.Mask(controlFlag).IsNot(0), optionsSize.IsAbove(bpf.Constant(maxOptionsSize-markOptionSize)),
			bpf.Not(canCarryMark(path, optionsSize.Add(bpf.SocketBuffer("Length")).Plus(tunnelHeaderSize))))

		option := options.Address().Add(optionsSize.Mask(0xFC))
		a.SetBigEndian(bpf.At[uint32](option, 0), bpf.Constant(uint32(markOptionHeader)))
		// The kernel clears the C bit of new metadata. restoreCriticalBit takes it from the option.
		a.If(flags.Mask(criticalFlag).IsNot(0), func() { a.SetBigEndian(bpf.At[uint32](option, 0), bpf.Constant(uint32(markOptionHeader|criticalBit))) })
		a.Copy(bpf.At[[mark.Size]byte](option, optionHeaderSize), found.Field("NextMark"))
		a.writeTunnelKey(key, family, flags, done)
		a.Run(asm.FnSkbSetTunnelOpt, bpf.Context(), options.Address(), optionsSize.Mask(0xFC).Plus(markOptionSize))
	})
	a.Return(bpf.Continue)
}

// readTunnelOptions returns the options of the packet's tunnel metadata, and their size or a negative error number.
func (a assembler) readTunnelOptions(failure bpf.Label) (options, size bpf.Memory) {
	options = bpf.LookupNumber[optionBuffer](a.Builder, a.tables.options, bpf.Constant(0), failure)
	return options, a.Call(asm.FnSkbGetTunnelOpt, bpf.Context(), options.Address(), bpf.Constant(maxOptionsSize))
}

// readTunnelKey returns the packet's tunnel metadata and the helpers' flag for its address family, and sets peer.
func (a assembler) readTunnelKey(peer bpf.Memory, missing bpf.Label) (key, family bpf.Memory) {
	key, family = bpf.DeclareZero[bpf.TunnelKey](a.Builder), a.Save(bpf.Constant(0))
	read := func() bpf.Memory {
		return a.Call(asm.FnSkbGetTunnelKey, bpf.Context(), key.Address(), bpf.Constant(key.Size()), family.Or(bpf.Constant(unix.BPF_F_TUNINFO_FLAGS)))
	}
	a.IfElse(read().Is(0), func() {
		setMappedAddress(a.Builder, peer, bpf.As[uint32](key.Field("Local"), 0).BigEndian())
	}, func() {
		a.Set(family, bpf.Constant(unix.BPF_F_TUNINFO_IPV6))
		a.JumpIf(missing, read().IsNot(0))
		a.Copy(peer, key.Field("Local"))
	})
	return key, family
}

// writeTunnelKey replaces the packet's tunnel metadata by an equal copy, because only a copy can take new options.
func (a assembler) writeTunnelKey(key, family, flags bpf.Memory, failure bpf.Label) {
	source, helperFlags := bpf.Declare[[4]uint32](a.Builder), a.Save(family)
	a.Copy(source, key.Field("Remote"))
	a.Copy(key.Field("Remote"), key.Field("Local"))
	a.Copy(key.Field("Local"), source)
	a.Clear(key.Field("Flags"))
	a.If(flags.Mask(checksumFlag).Is(0), func() { a.Set(helperFlags, helperFlags.Or(bpf.Constant(unix.BPF_F_ZERO_CSUM_TX))) })
	a.If(flags.Mask(dontFragmentFlag).IsNot(0), func() { a.Set(helperFlags, helperFlags.Or(bpf.Constant(unix.BPF_F_DONT_FRAGMENT))) })
	a.JumpIf(failure, a.Call(asm.FnSkbSetTunnelKey, bpf.Context(), key.Address(), bpf.Constant(key.Size()), helperFlags).IsNot(0))
}

// buildEgress is the program for packets on their way to a port or to the underlay. It counts the packets that enter the
// qdisc, and reports a marked one, so that watermarks wait for it.
func (a assembler) buildEgress(isUnderlay bool) {
	if isUnderlay {
		a.reportTunnelUse()
	}
	a.Block(func(done bpf.Label) {
		socketMark, interfaceIndex := a.getSocketMark(), bpf.SocketBuffer("InterfaceIndex").Value
		a.If(bpf.Not(a.isFollowed(socketMark)), func() {
			a.JumpIf(done, bpf.Not(a.isCounting()))
			if isUnderlay {
				a.skipUntracedTunnelPacket(a.peekInPlace, done)
			} else {
				a.skipUntracedFrame(a.peekInPlace, bpf.Constant(0), interfaceIndex, done)
			}
		})
		event, p := bpf.DeclareZero[Event](a.Builder), a.newClassifierParser(done)
		var headerOffset, optionOffset bpf.Memory
		if isUnderlay {
			headerOffset, optionOffset = p.parseTunnel(a.getGlobals(), event, "Destination")
			a.If(a.isFollowed(socketMark), func() {
				p.readOuterSource(event)
				a.restoreCriticalBit(p, headerOffset, optionOffset)
			})
		} else {
			a.Set(event.Field("PortIndex"), interfaceIndex)
		}
		p.parseFrame(event)
		a.countPackets(p, event, bpf.Context(), bpf.SocketBuffer("Length"), bpf.SocketBuffer("SegmentationSize"))
		a.Set(event.Field("IsLeaving"), bpf.Constant(1))
		a.copyPagedHeaders(p, event)
		// An ifb returns a packet to the interface that has redirected it, and this program has then already seen it.
		a.Block(func(bpf.Label) { a.JumpIf(done, a.hasFlag(bpf.Context(), a.kernel.flags.skipsClassification)) })
		a.Block(func(unmarked bpf.Label) {
			found := a.findOwnSlot(event, socketMark, unmarked)
			a.hideFromVerifier(event)
			if a.setTime(event); isUnderlay {
				a.Block(func(unchanged bpf.Label) {
					a.JumpIf(unchanged, optionOffset.IsNot(0))
					a.skipTransitPacket(event.Field("OuterDestination"), unchanged)
					a.sendCompactMark(p, event, found)
				})
			} else {
				a.addRequest(event)
			}
			a.retainSlot(found)
			a.startFlowCounter(event)
			a.countQueued(event)
			a.If(event.Field("CounterID").IsNot(0), func() {
				a.Set(found.Field("CounterID"), event.Field("CounterID"))
				a.Set(found.Field("QueuedCount"), event.Field("Count"))
			})
			a.Set(event.Field("InterfaceIndex"), interfaceIndex)
			a.reportEvent(event, Queued)
			a.Jump(done)
		})
		if isUnderlay {
			// A drop shows only the outer header, so that of another segment of the buffer would be taken for the marked one's.
			a.If(a.isFollowed(socketMark), a.clearSocketMark)
		}
		a.countQueued(event)
	})
	a.Return(bpf.Continue)
}

// restoreCriticalBit moves criticalBit from the mark's option to the Geneve header. Both bytes have odd offsets, so the
// UDP checksum stays right, whether it is final or still to be completed by the NIC.
func (a assembler) restoreCriticalBit(p *parser, headerOffset, optionOffset bpf.Memory) {
	a.Block(func(end bpf.Label) {
		a.JumpIf(end, optionOffset.Is(0))
		field := bpf.Declare[uint8](a.Builder)
		p.read(field, optionOffset.Plus(optionHeaderSize-1))
		a.JumpIf(end, field.Mask(criticalBit).Is(0))
		for _, offset := range []bpf.Value{optionOffset.Plus(optionHeaderSize - 1), headerOffset.Plus(1)} {
			p.read(field, offset)
			a.Set(field, field.Xor(bpf.Constant(criticalBit)))
			a.JumpIf(end, a.Call(asm.FnSkbStoreBytes, bpf.Context(), offset, field.Address(), bpf.Constant(1), bpf.Constant(0)).IsNot(0))
		}
	})
}
