package hooks

import (
	"encoding/binary"
	"math"
	"sync/atomic"

	"github.com/cilium/ebpf/asm"
	"golang.org/x/sys/unix"

	"github.com/curiocloud/hoptrace/internal/datapath/linux/bpf"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// The prefilter spares a packet the parser and the hash tables if no sampler or counter can concern it. Each of those
// raises a use count of its scope, which is an interface index or a network, and one of its flow. The prefilter reads only
// the common headers, and leaves a packet with any other to the parser.

// The hash of a flow is the sum of its fields, each times an odd factor. An address counts by its last 4 bytes. A
// wildcard port is 0, and a selector with a prefix has only its scope. A FingerprintScope has no protocol.
const (
	flowHashBitCount      = 18
	scopeFactor           = 0x9E3779B1
	protocolFactor        = 0x7FEB352D
	sourceFactor          = 0x85EBCA77
	destinationFactor     = 0xC2B2AE3D
	sourcePortFactor      = 0x27D4EB2F
	destinationPortFactor = 0x165667B1
	addressWordOffset     = len(Address{}) - 4
)

const (
	ethernetHeaderSize, ipv4HeaderSize, ipv6HeaderSize = 14, 20, 40
	portsSize                                          = 4
	// plainIPv4 is the first byte of an IPv4 header without options.
	plainIPv4 = 0x45
)

func (p *Point) getScope() uint32 { return p.PortIndex + p.Network }

// addUse adds change to the use counts of scope and of tuple in it.
func (g *globals) addUse(scope uint32, tuple *Tuple, change int) {
	hash := scope*scopeFactor + uint32(tuple.Protocol)*protocolFactor + uint32(tuple.SourcePort)*sourcePortFactor + uint32(tuple.DestinationPort)*destinationPortFactor +
		binary.BigEndian.Uint32(tuple.Source[addressWordOffset:])*sourceFactor + binary.BigEndian.Uint32(tuple.Destination[addressWordOffset:])*destinationFactor
	atomic.AddUint32(&g.ScopeUseCounts[int(scope)%len(g.ScopeUseCounts)], uint32(change))
	atomic.AddUint32(&g.FlowUseCounts[hash>>(32-flowHashBitCount)], uint32(change))
}

func getScope(point bpf.Memory) bpf.Value {
	return point.Field("PortIndex").Add(point.Field("Network"))
}

// hashHeader returns the part of the hash for the Protocol, the Source and the Destination of header.
func hashHeader(header bpf.Memory) bpf.Value {
	readWord := func(name string) bpf.Value {
		return bpf.As[uint32](header.Field(name), header.Field(name).Size()-4).BigEndian()
	}
	return header.Field("Protocol").Times(protocolFactor).Add(readWord("Source").Times(sourceFactor)).Add(readWord("Destination").Times(destinationFactor))
}

func (a assembler) getScopeUseCount(scope bpf.Operand) bpf.Memory {
	return a.getGlobal("ScopeUseCounts").Element(scope)
}

func (a assembler) getFlowUseCount(hash bpf.Value) bpf.Memory {
	return a.getGlobal("FlowUseCounts").Element(hash.Mask(math.MaxUint32).ShiftRight(32 - flowHashBitCount))
}

func (a assembler) getPointUseCount(point bpf.Memory) bpf.Memory {
	return a.getFlowUseCount(getScope(point).Times(scopeFactor).Add(hashHeader(point)).
		Add(point.Field("SourcePort").Times(sourcePortFactor)).Add(point.Field("DestinationPort").Times(destinationPortFactor)))
}

// peeker returns the first of the size bytes at offset of a packet, or jumps to unknown if its linear part lacks them.
type peeker func(offset bpf.Value, size int, unknown bpf.Label) bpf.Memory

// peekInPlace is the peeker of a tc program.
func (a assembler) peekInPlace(offset bpf.Value, size int, unknown bpf.Label) bpf.Memory {
	start := a.Save(bpf.SocketBuffer("Data").Add(offset))
	a.JumpIf(unknown, start.Plus(size).IsAbove(bpf.SocketBuffer("DataEnd")))
	return bpf.At[uint8](start, 0)
}

// newMemoryPeeker returns the peeker for the linearSize bytes of kernel memory at start.
func (a assembler) newMemoryPeeker(start, linearSize bpf.Value) peeker {
	return func(offset bpf.Value, size int, unknown bpf.Label) bpf.Memory {
		// The stack allows only aligned accesses, so the IP header must be aligned.
		const padding = 2
		frame := bpf.As[uint8](bpf.Declare[[padding + ethernetHeaderSize + ipv6HeaderSize + udpHeaderSize + tunnelHeaderSize]byte](a.Builder), padding)
		a.JumpIf(unknown, offset.Plus(size).IsAbove(linearSize))
		a.Run(asm.FnProbeReadKernel, frame.Address(), bpf.Constant(size), start.Add(offset))
		return frame
	}
}

// peekAtIP runs body with the IP header of the frame at offset, and with the transportSize bytes after it. It jumps to
// unknown for any frame but one of TCP, UDP or ICMP without a VLAN tag, an IP option, an extension header or a fragment offset.
func (a assembler) peekAtIP(peek peeker, offset bpf.Value, transportSize int, unknown bpf.Label, body func(header, transport bpf.Memory)) {
	requireProtocol := func(header bpf.Memory, icmpProtocol int32) {
		protocol := header.Field("Protocol")
		a.JumpIf(unknown, bpf.All(protocol.IsNot(unix.IPPROTO_UDP), protocol.IsNot(unix.IPPROTO_TCP), protocol.IsNot(icmpProtocol)))
	}
	a.Block(func(end bpf.Label) {
		a.Block(func(notIPv4 bpf.Label) {
			frame := peek(offset, ethernetHeaderSize+ipv4HeaderSize+transportSize, unknown)
			etherType, header := bpf.As[ethernetHeader](frame, 0).Field("Type").BigEndian(), bpf.As[ipv4Header](frame, ethernetHeaderSize)
			a.JumpIf(notIPv4, etherType.Is(unix.ETH_P_IPV6))
			a.JumpIf(unknown, etherType.IsNot(unix.ETH_P_IP), header.Field("VersionAndSize").IsNot(plainIPv4), header.Field("Fragment").BigEndian().Mask(fragmentOffsetMask).IsNot(0))
			requireProtocol(header, unix.IPPROTO_ICMP)
			body(header, bpf.As[transportHeader](header, ipv4HeaderSize))
			a.Jump(end)
		})
		header := bpf.As[ipv6Header](peek(offset, ethernetHeaderSize+ipv6HeaderSize+transportSize, unknown), ethernetHeaderSize)
		requireProtocol(header, unix.IPPROTO_ICMPV6)
		body(header, bpf.As[transportHeader](header, ipv6HeaderSize))
	})
}

// skipUntracedFrame jumps to skip for most tenant's frames at offset that nothing in scope concerns.
func (a assembler) skipUntracedFrame(peek peeker, offset, scope bpf.Value, skip bpf.Label) {
	a.JumpIf(skip, a.getScopeUseCount(scope).Is(0))
	a.Block(func(unknown bpf.Label) {
		a.JumpIf(unknown, a.getFlowUseCount(scope.Times(scopeFactor)).IsNot(0))
		a.peekAtIP(peek, offset, portsSize, unknown, func(header, transport bpf.Memory) {
			hash := a.Save(scope.Times(scopeFactor).Add(hashHeader(header)))
			sourceTerm := transport.Field("SourcePort").BigEndian().Times(sourcePortFactor)
			destinationTerm := transport.Field("DestinationPort").BigEndian().Times(destinationPortFactor)
			a.JumpIf(skip, a.getFlowUseCount(hash.Value).Or(a.getFlowUseCount(hash.Add(sourceTerm))).Or(a.getFlowUseCount(hash.Add(destinationTerm))).
				Or(a.getFlowUseCount(hash.Add(sourceTerm).Add(destinationTerm))).Or(a.getFlowUseCount(hash.Subtract(header.Field("Protocol").Times(protocolFactor)))).Is(0))
		})
	})
}

// skipUntracedTunnelPacket jumps to skip for most packets that are of no tunnel, or that can have no mark and
// whose flow has no counter.
func (a assembler) skipUntracedTunnelPacket(peek peeker, skip bpf.Label) {
	a.skipTunnelPacketWithoutMark(peek, false, skip, func(network, frameOffset bpf.Memory) {
		a.skipUntracedFrame(peek, frameOffset.Value, network.Value, skip)
	})
}

// skipUntracedArrival is skipUntracedTunnelPacket for parseArrivingTunnel.
func (a assembler) skipUntracedArrival(peek peeker, skip bpf.Label) {
	a.skipTunnelPacketWithoutMark(peek, true, skip, func(network, frameOffset bpf.Memory) {
		a.skipUntracedFrame(peek, frameOffset.Value, network.Value, skip)
	})
}

// skipTunnelPacketWithoutMark jumps to skip for most packets that are of no tunnel. It runs handleUnmarked for most that
// can have no mark. With coversAllPorts, the header of a packet outranks its UDP port.
func (a assembler) skipTunnelPacketWithoutMark(peek peeker, coversAllPorts bool, skip bpf.Label, handleUnmarked func(network, frameOffset bpf.Memory)) {
	a.Block(func(unknown bpf.Label) {
		network, frameOffset := bpf.Declare[uint64](a.Builder), bpf.Declare[uint64](a.Builder)
		a.peekAtIP(peek, bpf.Constant(0), udpHeaderSize+tunnelHeaderSize, unknown, func(header, transport bpf.Memory) {
			a.JumpIf(skip, header.Field("Protocol").IsNot(unix.IPPROTO_UDP))
			link, tunnel := getTunnelPort(a.getGlobals(), transport.Field("DestinationPort").BigEndian()).Field("Link"), bpf.As[tunnelHeader](transport, udpHeaderSize)
			if coversAllPorts {
				link = a.Save(link)
				a.recognizeEncapsulation(link, tunnel)
			}
			a.JumpIf(skip, link.Is(0))
			a.JumpIf(unknown, isMarkLifetime(header.Field("Lifetime")))
			a.Set(network, tunnel.Field("Network").BigEndian().ShiftRight(8))
			a.Set(frameOffset, bpf.Constant(ethernetHeaderSize+header.Size()+udpHeaderSize+tunnelHeaderSize))
			a.If(link.Is(int32(pb.Link_geneve)), func() {
				optionsSize := tunnel.Field("OptionWordCount").Mask(0x3F).ShiftLeft(2)
				a.JumpIf(unknown, bpf.Not(optionsSize.IsBelow(bpf.Constant(markOptionSize))))
				a.Set(frameOffset, frameOffset.Add(optionsSize))
			})
		})
		handleUnmarked(network, frameOffset)
	})
}
