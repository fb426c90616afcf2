package hooks

import (
	"github.com/cilium/ebpf/asm"
	"golang.org/x/sys/unix"

	"github.com/curiocloud/hoptrace/internal/datapath/linux/bpf"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// The standard UDP ports of tunnels.
const (
	GenevePort = 6081
	VXLANPort  = 4789
)

const (
	udpHeaderSize    = 8
	tunnelHeaderSize = 8
	optionHeaderSize = 4
	markOptionSize   = optionHeaderSize + mark.Size
	maxOptionsSize   = 252
	// markOptionHeader is the header of the mark's option, without optionReservedBits.
	markOptionHeader   = mark.OptionClass<<16 | mark.OptionType<<8 | mark.Size/4
	optionReservedBits = 0xE0
	fragmentOffsetMask = 0x1FFF
	// maxExtensionCount bounds the IPv6 extension headers of a packet that can be marked or counted.
	maxExtensionCount = 4
	// maxParserOffset exceeds the size of two IP headers with that many, and of all other headers of a tunnel packet.
	maxParserOffset = 1<<15 - 1
)

// The headers as they are on the wire.
type (
	ethernetHeader struct {
		Addresses [12]byte
		Type      uint16
	}
	ipv4Header struct {
		VersionAndSize, TrafficClass   uint8
		Size, Identification, Fragment uint16
		Lifetime, Protocol             uint8
		_                              uint16
		Source, Destination            uint32
	}
	ipv6Header struct {
		VersionAndClass, _  uint16
		PayloadSize         uint16
		Protocol, Lifetime  uint8
		Source, Destination Address
	}
	extensionHeader struct {
		Protocol, Size uint8
		Fragment       uint16
		Identification uint32
	}
	// transportHeader is the start of a TCP, UDP, SCTP or ICMP header.
	transportHeader struct {
		SourcePort, DestinationPort uint16
		Rest                        uint32
	}
	// tunnelHeader is a Geneve or VXLAN header.
	tunnelHeader struct {
		OptionWordCount, Flags uint8
		_                      uint16
		Network                uint32
	}
)

// parser reads the headers of one packet in order. Its methods jump to failure if the packet is not of the expected kind.
type parser struct {
	*bpf.Builder
	// offset is that of the next header.
	offset  bpf.Memory
	failure bpf.Label
	// read copies the packet's bytes at an offset to target.
	read func(target bpf.Memory, offset bpf.Value)
	// readPrefix copies size bytes from the parser's offset to the start of target, or jumps to missing.
	readPrefix func(target bpf.Memory, size bpf.Value, missing bpf.Label)
}

// newParser returns a parser at offset 0. copyBytes jumps to missing if the packet lacks the size bytes at offset.
func newParser(b *bpf.Builder, failure bpf.Label, copyBytes func(target bpf.Memory, offset, size bpf.Value, missing bpf.Label)) *parser {
	p := &parser{Builder: b, offset: b.Save(bpf.Constant(0)), failure: failure}
	p.read = func(target bpf.Memory, offset bpf.Value) {
		copyBytes(target, offset, bpf.Constant(target.Size()), failure)
	}
	p.readPrefix = func(target bpf.Memory, size bpf.Value, missing bpf.Label) {
		copyBytes(target, p.offset.Value, size, missing)
	}
	return p
}

// newClassifierParser returns a parser for the packet of a tc program. It calls a helper only for a header outside the linear part.
func (a assembler) newClassifierParser(failure bpf.Label) *parser {
	p := newParser(a.Builder, failure, func(target bpf.Memory, offset, size bpf.Value, missing bpf.Label) {
		a.Block(func(bpf.Label) {
			a.JumpIf(missing, a.Call(asm.FnSkbLoadBytes, bpf.Context(), offset, target.Address(), size).IsNot(0))
		})
	})
	// On the stack, the verifier would follow each value of an offset that is added to a pointer.
	p.offset = bpf.LookupNumber[uint64](a.Builder, a.tables.parserOffsets, bpf.Constant(0), failure)
	a.Clear(p.offset)
	readByHelper := p.read
	p.read = func(target bpf.Memory, offset bpf.Value) {
		a.Block(func(end bpf.Label) {
			a.Block(func(paged bpf.Label) {
				a.CopyUnaligned(target, a.peekInPlace(offset.Mask(maxParserOffset), target.Size(), paged))
				a.Jump(end)
			})
			readByHelper(target, offset)
		})
	}
	return p
}

func readHeader[Header any](p *parser) bpf.Memory {
	header := bpf.Declare[Header](p.Builder)
	p.read(header, p.offset.Value)
	return header
}

func (p *parser) skip(size bpf.Operand) { p.Set(p.offset, p.offset.Add(size)) }

// parseFrame fills in the tuple and the headers of event from an Ethernet frame with at most one VLAN tag.
func (p *parser) parseFrame(event bpf.Memory) {
	p.Block(func(bpf.Label) {
		header := readHeader[ethernetHeader](p)
		etherType := header.Field("Type")
		p.Copy(event.Field("HardwareAddresses"), header.Field("Addresses"))
		p.skip(bpf.Constant(header.Size()))
		p.If(etherType.BigEndian().Is(unix.ETH_P_8021Q), func() {
			p.read(etherType, p.offset.Plus(2))
			p.skip(bpf.Constant(4))
		})
		p.JumpIf(p.failure, bpf.All(etherType.BigEndian().IsNot(unix.ETH_P_IP), etherType.BigEndian().IsNot(unix.ETH_P_IPV6)))
		p.parsePacket(event, etherType.BigEndian().Is(unix.ETH_P_IP))
	})
}

// parsePacket fills in the tuple and the headers of event from an IP packet, and leaves the offset at its transport header.
func (p *parser) parsePacket(event bpf.Memory, isIPv4 bpf.Condition) {
	p.Clear(event.Field("Tuple"))
	p.Clear(event.Field("Headers"))
	p.IfElse(isIPv4, func() { p.parseIPv4(event) }, func() { p.parseIPv6(event) })
	p.Set(event.Field("NetworkHeaderSize"), event.Field("HeaderSize"))
	p.If(event.Field("FragmentOffset").Is(0), func() { p.parseTransport(event) })
}

func (p *parser) parseIPv4(event bpf.Memory) {
	const moreFragmentsFlag = 0x2000
	header := readHeader[ipv4Header](p)
	p.Set(event.Field("Version"), bpf.Constant(4))
	for _, name := range []string{"Source", "Destination"} {
		setMappedAddress(p.Builder, event.Field(name), header.Field(name))
	}
	p.Set(event.Field("Protocol"), header.Field("Protocol"))
	p.Set(event.Field("Lifetime"), header.Field("Lifetime"))
	p.Set(event.Field("TrafficClass"), header.Field("TrafficClass"))
	p.Set(event.Field("Identification"), header.Field("Identification"))
	p.Set(event.Field("Size"), header.Field("Size").BigEndian())
	p.Set(event.Field("HeaderSize"), header.Field("VersionAndSize").Mask(0x0F).ShiftLeft(2))
	p.skip(event.Field("HeaderSize"))
	fragment := header.Field("Fragment").BigEndian()
	p.setFragment(event, fragment.Mask(fragmentOffsetMask).ShiftLeft(3), fragment.Mask(moreFragmentsFlag).IsNot(0))
}

// setMappedAddress stores an IPv4 address in network byte order in target, an Address that is 0.
func setMappedAddress(b *bpf.Builder, target bpf.Memory, address bpf.Operand) {
	b.Set(bpf.As[uint16](target, 10), bpf.Constant(0xFFFF))
	b.Set(bpf.As[uint32](target, 12), address)
}

func (p *parser) setFragment(event bpf.Memory, offset bpf.Value, hasMoreFragments bpf.Condition) {
	p.Set(event.Field("FragmentOffset"), offset)
	p.If(hasMoreFragments, func() { p.Set(event.Field("FragmentLength"), event.Field("Size").Subtract(event.Field("HeaderSize"))) })
}

func (p *parser) parseIPv6(event bpf.Memory) {
	header, protocol, headerSize := readHeader[ipv6Header](p), event.Field("Protocol"), event.Field("HeaderSize")
	p.Set(event.Field("Version"), bpf.Constant(6))
	p.Copy(event.Field("Source"), header.Field("Source"))
	p.Copy(event.Field("Destination"), header.Field("Destination"))
	p.Set(protocol, header.Field("Protocol"))
	p.Set(event.Field("Lifetime"), header.Field("Lifetime"))
	p.Set(event.Field("TrafficClass"), header.Field("VersionAndClass").BigEndian().ShiftRight(4))
	p.Set(event.Field("Size"), header.Field("PayloadSize").BigEndian().Plus(header.Size()))
	skipHeader := func(size bpf.Value) {
		p.Set(headerSize, headerSize.Add(size))
		p.skip(size)
	}
	skipHeader(bpf.Constant(header.Size()))
	p.Repeat(maxExtensionCount, func(_ bpf.Value, end bpf.Label) {
		isFragment := protocol.Is(unix.IPPROTO_FRAGMENT)
		p.JumpIf(end, bpf.Not(bpf.Any(isFragment, protocol.Is(unix.IPPROTO_HOPOPTS), protocol.Is(unix.IPPROTO_ROUTING), protocol.Is(unix.IPPROTO_DSTOPTS))))
		extension := readHeader[extensionHeader](p)
		p.If(isFragment, func() {
			fragment := extension.Field("Fragment").BigEndian()
			p.Set(protocol, extension.Field("Protocol"))
			p.Set(event.Field("Identification"), extension.Field("Identification"))
			skipHeader(bpf.Constant(extension.Size()))
			p.setFragment(event, fragment.Mask(0xFFF8), fragment.Mask(1).IsNot(0))
			p.Jump(end)
		})
		p.Set(protocol, extension.Field("Protocol"))
		skipHeader(extension.Field("Size").Plus(1).ShiftLeft(3))
	})
}

func (p *parser) parseTransport(event bpf.Memory) {
	protocol, sequence, headerSize := event.Field("Protocol"), event.Field("Sequence"), event.Field("HeaderSize")
	p.If(bpf.Any(protocol.Is(unix.IPPROTO_ICMP), protocol.Is(unix.IPPROTO_ICMPV6)), func() {
		header := readHeader[transportHeader](p)
		p.Copy(event.Field("ICMPType"), header.Field("SourcePort"))
		p.Set(sequence, bpf.As[uint16](header, 6))
		icmpType := bpf.As[uint8](header, 0)
		p.If(bpf.Any(icmpType.Is(echoReplyType), icmpType.Is(echoRequestType), icmpType.Is(echoRequestTypeV6), icmpType.Is(echoReplyTypeV6)), func() {
			p.Set(event.Field("EchoIdentifier"), bpf.As[uint16](header, 4))
		})
	})
	p.If(bpf.Any(protocol.Is(unix.IPPROTO_UDP), protocol.Is(unix.IPPROTO_TCP), protocol.Is(unix.IPPROTO_SCTP)), func() {
		header := readHeader[transportHeader](p)
		p.Set(event.Field("SourcePort"), header.Field("SourcePort").BigEndian())
		p.Set(event.Field("DestinationPort"), header.Field("DestinationPort").BigEndian())
		p.IfElse(protocol.Is(unix.IPPROTO_TCP), func() {
			sizeAndFlags := bpf.Declare[uint16](p.Builder)
			p.read(sizeAndFlags, p.offset.Plus(tcpDataOffsetOffset))
			p.Set(sequence, header.Field("Rest"))
			p.Set(event.Field("TCPFlags"), sizeAndFlags.BigEndian())
			p.Set(headerSize, headerSize.Add(sizeAndFlags.BigEndian().ShiftRight(12).ShiftLeft(2)))
		}, func() {
			p.Set(sequence, bpf.As[uint16](header, 4))
			p.Set(headerSize, headerSize.Plus(udpHeaderSize))
		})
	})
}

// countSegments sets the SegmentCount of event, which was parsed last. A buffer with a segmentationSize stands for
// several packets, and its Size becomes that of the first. The kernel's own count is 0 for a buffer from a guest.
func (p *parser) countSegments(event bpf.Memory, bufferLength, segmentationSize bpf.Operand, excludeInnerHeaders func(payloadSize bpf.Memory)) {
	p.Set(event.Field("SegmentCount"), bpf.Constant(1))
	p.Block(func(end bpf.Label) {
		segmentSize := p.Save(segmentationSize)
		p.JumpIf(end, segmentSize.Is(0))
		payloadSize := p.Save(bufferLength)
		// The offset is that of the transport header, and HeaderSize includes the IP header before it.
		p.IfElse(event.Field("Protocol").Is(unix.IPPROTO_TCP), func() {
			sizeField := bpf.Declare[uint8](p.Builder)
			p.read(sizeField, p.offset.Plus(tcpDataOffsetOffset))
			p.Set(payloadSize, payloadSize.Subtract(p.offset).Subtract(sizeField.ShiftRight(4).ShiftLeft(2)))
		}, func() { p.Set(payloadSize, payloadSize.Subtract(p.offset).Plus(-udpHeaderSize)) })
		outerSize := p.Save(payloadSize)
		excludeInnerHeaders(payloadSize)
		p.JumpIf(end, bpf.Not(payloadSize.IsAbove(segmentSize)))
		p.Set(event.Field("SegmentCount"), payloadSize.Add(segmentSize).Plus(-1).Divide(segmentSize))
		p.If(event.Field("Protocol").Is(unix.IPPROTO_TCP), func() { p.Set(event.Field("BufferPayloadSize"), payloadSize) })
		p.Set(event.Field("Size"), segmentSize.Add(event.Field("HeaderSize")).Add(outerSize).Subtract(payloadSize))
	})
}

// parseTunnel sets the Link, Peer, OuterDestination, outerHeader and Network of event from the outer headers of a Geneve or VXLAN packet,
// and leaves the offset at the tenant's frame. shared is the globals, and peerField is the outer address that names the peer. It
// returns the offsets of the tunnel header and of the mark's option, which is 0 if there is none.
func (p *parser) parseTunnel(shared, event bpf.Memory, peerField string) (headerOffset, optionOffset bpf.Memory) {
	p.parseOuterHeaders(shared, event)
	return p.parseTunnelHeader(event, peerField)
}

// parseOuterHeaders parses a UDP packet, and gives event the Link and the OrdinaryLifetime of its destination port.
func (p *parser) parseOuterHeaders(shared, event bpf.Memory) {
	port := getTunnelPort(shared, event.Field("DestinationPort"))
	p.parseFrame(event)
	p.JumpIf(p.failure, event.Field("Protocol").IsNot(unix.IPPROTO_UDP))
	p.Set(event.Field("Link"), port.Field("Link"))
	p.Set(event.Field("OrdinaryLifetime"), port.Field("OrdinaryLifetime"))
}

// parseTunnelHeader is the part of parseTunnel after parseOuterHeaders.
func (p *parser) parseTunnelHeader(event bpf.Memory, peerField string) (headerOffset, optionOffset bpf.Memory) {
	p.JumpIf(p.failure, event.Field("Link").Is(0))
	p.Set(event.Field("OuterLifetime"), event.Field("Lifetime"))
	p.Set(event.Field("OuterVersion"), event.Field("Version"))
	p.Set(event.Field("OuterHeaderOffset"), p.offset.Subtract(event.Field("NetworkHeaderSize")))
	p.Copy(event.Field("Peer"), event.Field(peerField))
	p.Copy(event.Field("OuterDestination"), event.Field("Destination"))
	p.skip(bpf.Constant(udpHeaderSize))
	headerOffset, optionOffset = p.Save(p.offset), p.Save(bpf.Constant(0))
	p.Block(func(end bpf.Label) {
		header := readHeader[tunnelHeader](p)
		p.skip(bpf.Constant(header.Size()))
		p.Set(event.Field("Network"), header.Field("Network").BigEndian().ShiftRight(8))
		p.JumpIf(end, event.Field("Link").IsNot(int32(pb.Link_geneve)))
		p.findMarkOption(optionOffset, p.Save(p.offset.Add(header.Field("OptionWordCount").Mask(0x3F).ShiftLeft(2))))
	})
	return headerOffset, optionOffset
}

// findMarkOption sets optionOffset if the mark's option lies before endOffset, and moves the offset there.
func (p *parser) findMarkOption(optionOffset, endOffset bpf.Memory) {
	p.Repeat((maxOptionsSize-mark.Size)/optionHeaderSize, func(_ bpf.Value, end bpf.Label) {
		p.JumpIf(end, p.offset.Plus(markOptionSize).IsAbove(endOffset))
		header := readHeader[uint32](p).BigEndian()
		p.If(header.Mask(^uint32(optionReservedBits)).Equals(bpf.Constant(uint32(markOptionHeader))), func() {
			p.Set(optionOffset, p.offset)
			p.Jump(end)
		})
		p.skip(header.Mask(0x1F).Plus(1).ShiftLeft(2))
	})
	p.Set(p.offset, endOffset)
}

// readOuterSource sets the outer source address and port of event. It follows parseTunnel, and precedes parseFrame.
func (p *parser) readOuterSource(event bpf.Memory) {
	p.Copy(event.Field("OuterDestination"), event.Field("Source"))
	p.Set(event.Field("OuterSourcePort"), event.Field("SourcePort"))
}

// readFirstOption sets the FirstOption of event if the tunnel header at headerOffset is that of Geneve, and has options.
func (p *parser) readFirstOption(event, headerOffset bpf.Memory) {
	p.If(event.Field("Link").Is(int32(pb.Link_geneve)), func() {
		wordCount := bpf.Declare[uint8](p.Builder)
		p.read(wordCount, headerOffset.Value)
		p.If(wordCount.Mask(0x3F).IsNot(0), func() { p.read(event.Field("FirstOption"), headerOffset.Plus(tunnelHeaderSize)) })
	})
}
