package hooks

import (
	"golang.org/x/sys/unix"

	"github.com/curiocloud/hoptrace/internal/datapath/linux/bpf"
	"github.com/curiocloud/hoptrace/mark"
)

// The outer TTL is part of the tunnel metadata. If that of a marked packet differed from its neighbours', receive offload would let
// later segments overtake it. The receiver therefore restores the TTL with which the unmarked packets of that outer flow arrive.

// getArrivalLifetime returns the element of globals.ArrivalLifetimes for an outer source address and UDP source port, in network byte order.
func (a assembler) getArrivalLifetime(source, sourcePort bpf.Memory) bpf.Memory {
	return a.getGlobal("ArrivalLifetimes").Element(bpf.As[uint16](source, source.Size()-2).Times(sourceFactor).Add(sourcePort))
}

// noteArrivalLifetime stores the outer TTL of an unmarked tunnel packet.
func (a assembler) noteArrivalLifetime() {
	a.Block(func(end bpf.Label) {
		a.peekAtIP(a.peekInPlace, bpf.Constant(0), portsSize, end, func(header, transport bpf.Memory) {
			lifetime := header.Field("Lifetime")
			a.JumpIf(end, header.Field("Protocol").IsNot(unix.IPPROTO_UDP), isMarkLifetime(lifetime),
				getTunnelPort(a.getGlobals(), transport.Field("DestinationPort").BigEndian()).Field("Link").Is(0))
			// A write for each packet would make the CPUs contend for the cache line.
			stored := a.getArrivalLifetime(header.Field("Source"), transport.Field("SourcePort"))
			a.If(stored.DiffersFrom(lifetime), func() { a.Set(stored, lifetime) })
		})
	})
}

// restoreOuterLifetime undoes sendCompactMark for the arriving tunnel packet of event, which p has parsed. headerOffset is that of its
// tunnel header. Before the first unmarked packet of its outer flow, it assumes that the sender has the TTL of the own interface.
// An unmarked packet in a routing loop passes through every TTL of a mark, and would never expire if its TTL were raised. Only a packet that
// ends at this host is therefore changed. A higher TTL also needs allowsIncrease and a known local address.
func (a assembler) restoreOuterLifetime(p *parser, event, headerOffset bpf.Memory, allowsIncrease bool) {
	a.Block(func(end bpf.Label) {
		// No interface takes a packet with that OrdinaryLifetime, and no sender marks a buffer of another protocol.
		a.JumpIf(end, event.Field("OrdinaryLifetime").Is(mark.CompactTTL), bpf.All(bpf.SocketBuffer("SegmentationSize").IsNot(0), event.Field("Protocol").IsNot(unix.IPPROTO_TCP)))
		bpf.Lookup[peer](a.Builder, a.tables.peers, event.Field("Peer"), end)
		a.requireLocalDelivery(event, end)
		sourcePort := bpf.Declare[uint16](a.Builder)
		p.read(sourcePort, headerOffset.Plus(-udpHeaderSize))
		lifetime := a.Save(a.getArrivalLifetime(event.Field("Peer"), sourcePort).Value)
		a.If(lifetime.Is(0), func() {
			routerCount := bpf.Constant(mark.CompactTTL).Subtract(event.Field("OuterLifetime")).Mask(maxRouterCount)
			a.Set(lifetime, event.Field("OrdinaryLifetime").Subtract(routerCount))
		})
		if isIncrease := lifetime.IsAbove(event.Field("OuterLifetime")); allowsIncrease {
			a.If(isIncrease, func() { a.requireLocalAddress(event.Field("OuterDestination"), end) })
		} else {
			a.JumpIf(end, isIncrease)
		}
		a.setOuterLifetime(p, event, lifetime.Value)
	})
}
