package hooks

import (
	"github.com/cilium/ebpf/asm"
	"golang.org/x/sys/unix"

	"github.com/curiocloud/hoptrace/internal/datapath/linux/bpf"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// A link is named if its receiver is silent, so the programs must see each tunnel packet that reaches the host: also one for a UDP
// port or an encapsulation that it has no interface for, and one that the kernel drops before the tc program.

// recognizeEncapsulation sets link to the pb.Link of header, a tunnelHeader, if that is well-formed.
func (a assembler) recognizeEncapsulation(link, header bpf.Memory) {
	const vxlanWord, groupPolicyFlags, ethernetProtocol = 0x08000000, 0x88, 0x6558
	word, protocol := bpf.As[uint32](header, 0).BigEndian(), bpf.As[uint16](header, 2).BigEndian()
	a.If(bpf.Any(word.Is(vxlanWord), header.Field("OptionWordCount").Is(groupPolicyFlags)), func() { a.Set(link, bpf.Constant(int(pb.Link_vxlan))) })
	a.If(bpf.All(header.Field("OptionWordCount").ShiftRight(6).Is(0), bpf.Any(protocol.Is(ethernetProtocol), protocol.Is(mark.ProbeProtocolType))), func() {
		a.Set(link, bpf.Constant(int(pb.Link_geneve)))
	})
}

// parseArrivingTunnel is parseTunnel for a packet from the underlay. One from a peer that no interface would take gets the
// encapsulation of its header, and the OrdinaryLifetime mark.CompactTTL, with which its TTL is read and not changed.
func (a assembler) parseArrivingTunnel(p *parser, event bpf.Memory) (headerOffset, optionOffset bpf.Memory) {
	p.parseOuterHeaders(a.getGlobals(), event)
	a.If(event.Field("FragmentLength").IsNot(0), func() { a.Set(event.Field("IsOuterFragment"), bpf.Constant(1)) })
	a.Block(func(configured bpf.Label) {
		a.JumpIf(p.failure, event.Field("FragmentOffset").IsNot(0))
		header, link := bpf.Declare[tunnelHeader](a.Builder), a.Save(bpf.Constant(0))
		p.read(header, p.offset.Plus(udpHeaderSize))
		a.recognizeEncapsulation(link, header)
		a.JumpIf(configured, link.Is(0), bpf.All(link.Equals(event.Field("Link")), getTunnelPort(a.getGlobals(), event.Field("DestinationPort")).Field("HasInterface").IsNot(0)))
		bpf.Lookup[peer](a.Builder, a.tables.peers, event.Field("Source"), configured)
		a.Set(event.Field("Link"), link)
		a.Set(event.Field("OrdinaryLifetime"), bpf.Constant(mark.CompactTTL))
	})
	return p.parseTunnelHeader(event, "Source")
}

// buildBacklogDrop runs at kfree_skb. It does the work of buildUnderlayIngress for a packet that found the backlog of a CPU full.
// The packet has then reached the host, so it counts as an arrival.
func (a assembler) buildBacklogDrop() {
	a.Block(func(done bpf.Label) {
		a.JumpIf(done, bpf.Not(a.hasDropReason(a.Save(getArgument(2).Mask(1<<32-1)), func(name string) bool { return name == "CPU_BACKLOG" })))
		device := getBufferField[uint64](a.kernel.device)
		a.JumpIf(done, bpf.Not(a.isInNamespace(device)), a.isFollowed(a.getTracedSocketMark()))
		interfaceIndex := bpf.At[uint32](device, a.kernel.deviceIndex)
		a.JumpIf(done, bpf.LookupNumber[uint32](a.Builder, a.tables.interfaces, interfaceIndex, done).IsNot(int32(Underlay)))
		// The driver has pulled the Ethernet header.
		frame, length := a.readPointer(a.kernel.data).Plus(-ethernetHeaderSize), getBufferField[uint32](a.kernel.length).Plus(ethernetHeaderSize)
		pagedLength := getBufferField[uint32](a.kernel.pagedLength)
		a.skipUntracedArrival(a.newMemoryPeeker(frame, length.Subtract(pagedLength)), done)
		event := bpf.DeclareZero[Event](a.Builder)
		a.Block(func(unparsed bpf.Label) {
			p := a.newMemoryParser(frame, length.Subtract(pagedLength), unparsed)
			_, optionOffset := a.parseArrivingTunnel(p, event)
			p.parseFrame(event)
			a.JumpIf(done, a.Call(asm.FnMapLookupElem, bpf.Map(a.tables.foreignAddresses), event.Field("OuterDestination").Address()).IsNot(0))
			a.countPackets(p, event, getArgument(0).Value, length, readSharedInfo[uint16](a, getArgument(0).Value, a.kernel.segmentationSize))
			a.setFingerprint(p, event)
			a.Set(event.Field("InterfaceIndex"), interfaceIndex)
			a.If(optionOffset.IsNot(0), func() { p.read(event.Field("Mark"), optionOffset.Plus(optionHeaderSize)) })
			a.reportBacklogDrop(event, optionOffset, done)
			a.Jump(done)
		})
		// The rest of a tunnel packet may be in pages, which a tracepoint cannot read.
		a.JumpIf(done, pagedLength.Is(0), bpf.All(event.Field("Link").Is(0), event.Field("Protocol").IsNot(unix.IPPROTO_UDP)))
		a.AddAtomically(a.getGlobal("UnfollowedCompactCount"), bpf.Constant(1))
	})
	a.Return(0)
}

// reportBacklogDrop counts the packet of event, and reports it if it has a mark. The event gets no count, because the packets
// before it still wait in the backlog.
func (a assembler) reportBacklogDrop(event, optionOffset bpf.Memory, done bpf.Label) {
	a.Block(func(bpf.Label) {
		a.If(bpf.Any(optionOffset.Is(0), bpf.Not(isProbe(event.Field("Mark")))), func() { a.countFlow(event) })
		a.Clear(event.Field("CounterID"))
		a.Clear(event.Field("Count"))
		a.setTime(event)
	})
	a.If(optionOffset.IsNot(0), func() {
		a.reportEvent(event, Overflowed)
		a.Block(func(corrupt bpf.Label) {
			a.validateMark(event.Field("Mark"), corrupt)
			a.Jump(done)
		})
	})
	isMarked := a.detectCompactMark(event, func() {})
	a.appendFingerprints(event, isMarked.Value, bpf.Constant(1))
	a.Block(func(unmarked bpf.Label) {
		a.JumpIf(unmarked, optionOffset.IsNot(0), isMarked.Is(0))
		a.Block(func(unfollowed bpf.Label) {
			nextTime, now := bpf.Lookup[peer](a.Builder, a.tables.peers, event.Field("Peer"), unfollowed).Field("NextCompactTime"), event.Field("Time")
			a.JumpIf(unfollowed, nextTime.IsAbove(now.Add(bpf.Constant(compactArrivalBurst))), event.Field("Fingerprint").Is(0), hasMergedMarks(event))
			a.If(nextTime.IsBelow(now), func() { a.Set(nextTime, now) })
			a.Set(nextTime, nextTime.Add(bpf.Constant(compactArrivalInterval)))
			a.Set(event.Field("HasCompactMark"), bpf.Constant(1))
			a.Block(func(reported bpf.Label) {
				a.tryReportEvent(event, Overflowed, reported)
				a.Jump(unfollowed)
			})
			a.excludeMarkedSegment(event, done)
			a.Jump(unmarked)
		})
		a.AddAtomically(a.getGlobal("UnfollowedCompactCount"), bpf.Constant(1))
	})
	a.countOnTunnel(event)
}
