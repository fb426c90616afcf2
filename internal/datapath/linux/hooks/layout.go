package hooks

import (
	"net/netip"

	"github.com/curiocloud/hoptrace/flow"
	"github.com/curiocloud/hoptrace/mark"
)

// The types of this file are the memory that the programs share with Go. Their padding is explicit.

// Address is an IPv6 address, or an IPv4 address mapped into one.
type Address [16]byte

// Get returns a as an IPv4 or IPv6 address.
func (a Address) Get() netip.Addr { return netip.AddrFrom16(a).Unmap() }

// Tuple is a five-tuple, with the ports in host byte order.
type Tuple struct {
	Source, Destination         Address
	SourcePort, DestinationPort uint16
	Protocol                    flow.Protocol
	// Version is 4 or 6, or 0 if the packet was not parsed.
	Version uint8
	// EchoIdentifier is that of an ICMP echo request or reply, and is 0 in a selector and in a requested counter. Behind a
	// NAT only it separates the pings of several clients, which a load balancer may then send different ways.
	EchoIdentifier uint16
}

func makeTuple(tuple flow.Tuple) Tuple {
	made := Tuple{
		Source: tuple.Source.As16(), Destination: tuple.Destination.As16(), SourcePort: tuple.SourcePort,
		DestinationPort: tuple.DestinationPort, Protocol: tuple.Protocol, Version: 6,
	}
	if tuple.Source.Is4() {
		made.Version = 4
	}
	return made
}

// Get returns t in network.
func (t *Tuple) Get(network uint32) flow.Tuple {
	tuple := flow.Tuple{
		Source: netip.AddrFrom16(t.Source), Destination: netip.AddrFrom16(t.Destination), Network: network,
		SourcePort: t.SourcePort, DestinationPort: t.DestinationPort, Protocol: t.Protocol,
	}
	if t.Version == 4 {
		tuple.Source, tuple.Destination = tuple.Source.Unmap(), tuple.Destination.Unmap()
	}
	return tuple
}

// Point is a flow where it enters or leaves the switch. It is the key of a counter.
type Point struct {
	Tuple
	// Peer and Network are set on a tunnel, and PortIndex, an interface index, on a port.
	Peer      Address
	Network   uint32
	PortIndex uint32
	IsLeaving uint32
	// MaskNumber is set only for a requested counter of a prefix, whose Tuple has globals.PrefixMasks[MaskNumber-1] applied.
	MaskNumber uint32
}

// Headers is what the programs read of an IP packet besides its tuple.
type Headers struct {
	packetIdentity
	// Size, FragmentOffset and FragmentLength are as in agent.Packet.
	Size, FragmentOffset, FragmentLength uint16
	// HeaderSize covers the IP and transport headers.
	HeaderSize uint16
	// SegmentCount is the number of packets on the wire.
	SegmentCount uint32
	TCPFlags     uint8
	// Lifetime is the TTL or the hop limit.
	Lifetime uint8
	// ICMPType is the type and the code.
	ICMPType [2]byte
	// NetworkHeaderSize covers the IP header and its extension headers.
	NetworkHeaderSize uint16
	// LaterSegmentCount is the number of segments of a TCP buffer after its marked one, which packetIdentity then describes.
	LaterSegmentCount uint16
	// Fingerprint is the result of fingerprint.Compute for a packet on a tunnel, or its first segment. It is 0 if it is unknown.
	Fingerprint uint32
	// BufferPayloadSize is the data of a TCP buffer with several segments, and is 0 for any other packet.
	BufferPayloadSize uint32
}

// outerHeader describes the outer IP header of a tunnel packet.
type outerHeader struct {
	// OuterLifetime is its TTL or hop limit, and OrdinaryLifetime is that of its TunnelPort.
	OuterLifetime, OrdinaryLifetime uint8
	OuterVersion, OuterHeaderOffset uint8
}

// packetIdentity is what a switch keeps of a packet when it translates or fragments it. It tells the packet from another
// that has its skb->mark, such as an ICMP error or a TCP reset in reply to it.
type packetIdentity struct {
	Identification uint32
	// Sequence is TCP's or ICMP's sequence number, or UDP's length. It is 0 in a later fragment.
	Sequence uint32
}

// EventKind says what happened to a marked packet.
type EventKind uint8

// The kinds of event.
const (
	// Marked is the arrival from a port of a packet that took an offer, or of a later fragment of one.
	Marked EventKind = iota + 1
	// Arrived is an arrival from a tunnel. Its mark may be corrupt or compact.
	Arrived
	// Unfollowed is an arrival from a tunnel after which there is no event: of a probe, which is discarded, from an
	// address that is no peer, or of a packet whose skb->mark is in use or for which no slot is free.
	Unfollowed
	// Decapsulated means that a Tunnel has received a marked packet without a slot, as it does from an interface that is no
	// Underlay. The event has only a Mark, which may be corrupt, and a Time.
	Decapsulated
	// Queued means that the packet is about to enter the qdisc of an interface.
	Queued
	// Sent means that the driver of an interface has accepted the packet.
	Sent
	// SentElsewhere is Sent for an interface without a role, or for a packet that does not fit the role. The event describes
	// the packet as Dropped does.
	SentElsewhere
	// Dropped means that the kernel has freed the packet without consuming it.
	Dropped
	// LargeOnPath and MarkedOnPath mean that a Tunnel sends such packets to Peer. They recur, and describe no packet.
	LargeOnPath
	MarkedOnPath
	// Unrouted means that the packet has entered a Tunnel for Peer, to which the host has lately had no route.
	Unrouted
	// Upcalled means that Open vSwitch has given a copy to user space, for ovn-controller or because no flow was cached. The
	// event describes the packet as Dropped does. If that was its last action, it frees the packet without an event.
	Upcalled
	// Overflowed is Arrived for a packet that the kernel has dropped before the tc program, because the backlog of a CPU was full.
	Overflowed
	// PathInUse means that the host sends tunnel packets with OrdinaryLifetime to Peer. It recurs, and describes no packet.
	PathInUse
)

// Event is one record of the ring buffer.
type Event struct {
	Point
	Headers
	outerHeader
	// Mark identifies the visit. It has this switch's hop index. SentMark is that of the bytes that were Sent.
	Mark, SentMark [mark.Size]byte
	// OuterDestination is the address to which a packet from a tunnel was sent. See also GetOuterSource.
	OuterDestination Address
	// Time is on CLOCK_MONOTONIC.
	Time uint64
	// CounterID identifies the flow counter of Point, and is 0 without one. Count includes this packet.
	CounterID, Count uint64
	// ConcurrentCount is as in agent.Packet, for the first marked packet that is Sent at its flow counter.
	ConcurrentCount uint64
	// HardwareAddresses are the destination and the source of the tenant's frame, and FirstOption is the start of its
	// first Geneve option.
	HardwareAddresses [12]byte
	FirstOption       [8]byte
	InterfaceIndex    uint32
	// SocketMark is the part of skb->mark that identifies the visit.
	SocketMark uint32
	// Reason is the kernel's enum skb_drop_reason.
	Reason uint32
	// MTU is that of the interface at which the packet was dropped. HasRoute is 1 if the IP stack had chosen a route for it,
	// and RouteError is that route's error number, of either sign.
	MTU        uint32
	RouteError uint16
	HasRoute   uint8
	// IsOuterFragment is 1 for a packet that Arrived as the first fragment of a tunnel packet.
	IsOuterFragment uint8
	Kind            EventKind
	// Link is a pb.Link for a tunnel, and 0 otherwise.
	Link uint8
	// ConnectionState is 0 for a dropped packet without a connection, and its enum ip_conntrack_info plus 1 otherwise.
	ConnectionState uint8
	// HasNoCarrier is 1 if the link of the interface at which the packet was dropped is down.
	HasNoCarrier uint8
	// WasReinjected is 1 for a dropped packet that no interface has received. Open vSwitch builds one after an upcall,
	// without the connection of the original.
	WasReinjected uint8
	// HasOtherHeader is 1 for a dropped packet whose IP header is not the marked packet's. It may be that of a tunnel.
	HasOtherHeader uint8
	// IsIgnoredFrame is 1 if the host's IP stack or a capture has freed a frame that it was not meant to forward. The
	// datapath may still forward another copy.
	IsIgnoredFrame uint8
	// TrafficClass is the DSCP and the ECN bits.
	TrafficClass uint8
	// ConnectionZone is the zone of the connection of a dropped packet.
	ConnectionZone uint16
	// IsInDriver is 1 for a dropped packet that had left the qdisc of a Port or the Underlay.
	IsInDriver uint8
	// HasFragmentationOffload is 1 for a datagram that the kernel or the NIC will fragment.
	HasFragmentationOffload uint8
	// HasCompactMark is 1 for a packet that Arrived or was Sent with a compact mark.
	HasCompactMark uint8
	// RingNumber is 1 plus the ring that has an entry for the packet, or 0. RingPosition has the low bits of its position.
	RingNumber uint8
	// OuterSourcePort is that of a packet that was Sent to a tunnel.
	OuterSourcePort uint16
	// QueueDropCount has the low bits of that of the flow counter, when Count was read.
	QueueDropCount uint32
	RingPosition   uint32
}

// GetOuterSource returns the source address of a packet that was Sent to a tunnel. Its destination is Peer, so the address
// shares the memory of OuterDestination: a larger Event would cost every counted packet.
func (e *Event) GetOuterSource() netip.Addr { return e.OuterDestination.Get() }

// slot holds the mark of a packet while it is in the switch. The packet carries the slot's index in skb->mark.
type slot struct {
	packetIdentity
	// NextMark is 0 if the hop index cannot be incremented.
	Mark, NextMark [mark.Size]byte
	// QueuedCount is that of the flowCounter with CounterID when the packet last entered a qdisc.
	CounterID, QueuedCount uint64
	// The slot is not reused before ExpiryTime. QueuedCopyCount counts the copies and fragments that are in a qdisc.
	ExpiryTime, QueuedCopyCount uint64
	// PortPacketHash is the compactKey.PacketHash with which the packet came from a port, or 0.
	PortPacketHash uint64
	// Owner is the tag, or else a hash of the sender and the compactKey.PacketHash with which the packet arrived. Equal packets take
	// the compact mark only if they have one owner.
	Owner uint64
	// EntryPoint is where the packet entered the host. The flow counter there had at least EntryCount once it had counted the packet.
	EntryPoint Point
	EntryCount uint64
	// These describe the TCP header of a buffer that has entered the qdisc of an Underlay, and are 0 otherwise. The offset is from the outer IP header.
	TCPHeaderOffset, TCPHeaderSize uint32
}

// globals are the variables that the programs read without a lookup. While a count is 0, they skip its table.
type globals struct {
	SamplerCount, FlowCounterCount, TunnelCounterCount uint64
	LostEventCount                                     uint64
	// TCIndexMask has all bits set while skb->tc_index stands for skb->mark, and is 0 otherwise. Slots 1 to SlotCount are in use.
	TCIndexMask, SlotCount uint64
	// The requested counters use none of PrefixMasks from PrefixMaskCount on.
	PrefixMaskCount       uint64
	FingerprintScopeCount uint64
	// These change with each marked packet, so they have a cache line of their own.
	VisitCount, LastCounterID                 uint64
	CompactVisitCount, UnfollowedCompactCount uint64
	_                                         [4]uint64
	// Zero is always 0. ForeignAddressCount is the number of calls of AddForeignAddress.
	UsesPriority, Zero, ForeignAddressCount uint64
	_                                       [5]uint64
	RingHeads                               [ringCount]ringHead
	ChecksumTable                           [256]uint32
	PrefixMasks                             [maxShapeCount]Tuple
	// ScopeUseCounts has the samplers and counters of each interface index or network, modulo its length, and
	// FlowUseCounts has them by the hash of their flow. See prefilter.go.
	ScopeUseCounts [1 << 14]uint32
	FlowUseCounts  [1 << flowHashBitCount]uint32
	// TunnelPorts is indexed by UDP port.
	TunnelPorts [1 << 16]TunnelPort
	// ArrivalLifetimes has the outer TTL of the latest unmarked tunnel packet, or 0, by a hash of its outer source address and port.
	ArrivalLifetimes [1 << 16]uint8
	// PeerStamps spares most tunnel packets the table of peers. It has the sum of the high bits of an address's hash and the period
	// of the latest lookup, by the low bits.
	PeerStamps [1 << 16]uint32
}

// flowCounter counts the packets at a Point, from its first marked one on.
//
// The kernel does not promise to run a tracepoint's program, so a counter of leaving packets is checked against the tc
// program before the qdisc, which always runs. Once a packet has left the qdisc and no tracepoint has shown how, Count
// stays behind QueuedCount + QueuedOffset.
type flowCounter struct {
	Count, ID uint64
	// QueuedCount is the packets that have entered the qdisc, less those that were seen to be dropped after that.
	QueuedCount uint64
	// QueuedOffset is Count - QueuedCount for the first marked packet that was sent, at which HasOffset becomes 1. It
	// covers the packets that were in the qdisc before the counter existed.
	QueuedOffset, HasOffset uint64
	// HasStackedDrop is 1 once a packet has been dropped while the driver of a StackedPort passed it on.
	HasStackedDrop uint64
	// QueueDropCount is the packets that were seen to be dropped for one of QueueReasonNames.
	QueueDropCount uint64
	// MarkedPacket is the last packet that took a mark at this Point, which it did at MarkTime.
	MarkedPacket packetIdentity
	MarkTime     uint64
}

// Limits on the samplers of one port.
const (
	maxShapeCount  = 16
	maxBucketCount = 32
	// maxMatchCount bounds the sum, over the shapes, of the largest bucket.
	maxMatchCount = 64
)

// portShapes lists the masks of a port's selectors. A packet is looked up once for each.
type portShapes struct {
	Count uint64
	Masks [maxShapeCount]Tuple
}

// bucketKey is a selector at a port. The tuple is masked.
type bucketKey struct {
	Tuple
	Mask      Tuple
	PortIndex uint64
}

// bucket lists the samplers that have one bucketKey.
type bucket struct {
	Count          uint64
	SamplerIndexes [maxBucketCount]uint32
}

// matchList is the samplers that match the packet on a CPU. A whole bucket can be copied to any of its positions.
type matchList struct {
	Count, ChosenIndex, ChosenTime uint64
	SamplerIndexes                 [maxMatchCount]uint32
	_                              [maxBucketCount]uint32
}

// sampler is the kernel's part of a sampler. It has a cache line of its own.
type sampler struct {
	// Offer is the first 4 bytes of the offered mark, or 0. The packet that exchanges it for 0 owns the mark.
	Offer uint32
	// A matching packet has TCPFlags under TCPFlagMask, and a size from MinSize to MaxSize.
	TCPFlagMask, TCPFlags uint8
	// EchoIdentifier, unless it is 0, is that of a matching packet.
	EchoIdentifier uint16
	TagField       [mark.TagSize]byte
	// UnmarkableCount is the part of MatchedCount that could not have taken an offer.
	MatchedCount, UnmarkableCount uint64
	// From StartTime to SkipEndTime, packets are passed over until SkippedCount reaches SkipCount.
	StartTime, SkipEndTime  uint64
	SkippedCount, SkipCount uint32
	MinSize, MaxSize        uint16
	// Unless RequestState is 0, a packet matches only with its requestKey in the table of requests.
	RequestState uint32
}

// The other values of sampler.RequestState: before and after the first packet that lacks its requestKey.
const requestRequired, requestMissed = 1, 2

// requestKey identifies the packets from a port that can answer a marked packet which has left for it. Its TagField is 0 if
// that arrived with a compact mark.
type requestKey struct {
	TagField       [mark.TagSize]byte
	PortIndex      uint32
	EchoIdentifier uint16
	// IsEchoRequest is 1 if the answering packets are ICMP echo requests, as in a trace that starts at the target of a ping.
	IsEchoRequest uint16
}

// datagramKey identifies the fragments of a datagram from a port.
type datagramKey struct {
	Source, Destination       Address
	PortIndex, Identification uint32
	Protocol                  flow.Protocol
	_                         [7]byte
}

// markedDatagram is the mark of a first fragment, which the later ones share until ExpiryTime.
type markedDatagram struct {
	Mark       [mark.Size]byte
	ExpiryTime uint64
}

// transmissions are the packets that a CPU is handing to a driver, by key.
type transmissions struct {
	// Buffers has the address of each sk_buff, or 0. Every transmission of the host reads all, so they share a cache line.
	Buffers [transmissionCount]uint64
	Events  [transmissionCount]Event
}

// The keys of a CPU's transmissions. A driver may send on another interface, so one of each kind can be in progress.
const (
	// plainTransmission is that of a Port or an Underlay, stackedTransmission that of a StackedPort, and otherTransmission
	// that of a SentElsewhere.
	plainTransmission = iota
	stackedTransmission
	otherTransmission
	transmissionCount
)

// optionBuffer holds the Geneve options of a packet, with room for as many after any length.
type optionBuffer [1024]byte
