package wiretap

import (
	"encoding/binary"
	"hash/maphash"
	"net/netip"
	"time"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/fingerprint"
	"github.com/curiocloud/hoptrace/flow"
	"github.com/curiocloud/hoptrace/mark"
)

// GenevePort is the only UDP port that the filters select.
const GenevePort = 6081

const (
	ethernetHeaderSize = 14
	vlanTagSize        = 4
	ipv4HeaderSize     = 20
	ipv6HeaderSize     = 40
	udpHeaderSize      = 8
	geneveHeaderSize   = 8
	optionHeaderSize   = 4

	etherTypeIPv4 = 0x0800
	etherTypeVLAN = 0x8100
	etherTypeIPv6 = 0x86DD

	ipv6HopByHopOptions    = 0
	ipv6Routing            = 43
	ipv6Fragment           = 44
	ipv6DestinationOptions = 60
)

// Packet is a Geneve packet on an interface.
type Packet struct {
	IsOutgoing bool
	// IsProbe is set if the protocol type is that of a probe.
	IsProbe bool
	// Peer is the outer address of the other tunnel endpoint.
	Peer netip.Addr
	// Mark is the unvalidated content of the mark's option, or nil.
	Mark []byte
	// Inner describes the tenant's packet. Its addresses are invalid if that is not IP.
	Inner agent.Packet
	// Time is the kernel's timestamp, on the wall clock.
	Time time.Time
}

func parseGeneve(frame []byte, isOutgoing bool) (packet Packet, isValid bool) {
	outer, payload := parseIP(frame)
	datagram := payload.Payload
	if outer.Flow.DestinationPort != GenevePort || len(datagram) < udpHeaderSize+geneveHeaderSize {
		return Packet{}, false
	}
	header := datagram[udpHeaderSize:]
	end := min(len(header), geneveHeaderSize+4*int(header[0]&0x3F))
	packet = Packet{IsOutgoing: isOutgoing, Peer: outer.Flow.Source, Inner: ParseFrame(header[end:])}
	if isOutgoing {
		packet.Peer = outer.Flow.Destination
	}
	packet.IsProbe = binary.BigEndian.Uint16(header[2:]) == mark.ProbeProtocolType
	packet.Inner.Flow.Network = binary.BigEndian.Uint32(header[4:]) >> 8
	for options := header[geneveHeaderSize:end]; len(options) >= optionHeaderSize && packet.Mark == nil; {
		size := min(len(options), optionHeaderSize+4*int(options[3]&0x1F))
		if binary.BigEndian.Uint32(options)>>8 == mark.OptionClass<<8|mark.OptionType {
			packet.Mark = options[optionHeaderSize:size]
		}
		options = options[size:]
	}
	return packet, true
}

// ParseFrame describes the IP packet in an Ethernet frame, which may be truncated. It returns the zero Packet if
// there is none, and no fingerprint if frame ends too early.
func ParseFrame(frame []byte) agent.Packet {
	packet, hashed := parseIP(frame)
	if packet.Flow.Source.IsValid() && len(hashed.Payload) >= min(hashed.payloadSize, fingerprint.PrefixSize) {
		hashed.Source, hashed.Destination, hashed.Protocol, hashed.FragmentOffset = packet.Flow.Source, packet.Flow.Destination, packet.Flow.Protocol, packet.FragmentOffset
		hashed.Payload = hashed.Payload[:min(len(hashed.Payload), hashed.payloadSize)]
		packet.Fingerprint = fingerprint.Compute(&hashed.Packet)
	}
	return packet
}

var digestSeed = maphash.MakeSeed()

// HashFrame returns a digest of the start of frame. It leaves out the checksums, which a switch may leave to the NIC.
func HashFrame(frame []byte) uint64 {
	const digestedSize, udpChecksumOffset, tcpChecksumOffset, ipv4ChecksumOffset = 256, 6, 16, 10
	var buffer [digestedSize]byte
	start := buffer[:copy(buffer[:], frame)]
	packet, payload := parseIP(start)
	transport := payload.Payload
	if packet.Flow.Source.Is4() {
		header := start[ethernetHeaderSize:]
		if binary.BigEndian.Uint16(start[ethernetHeaderSize-2:]) == etherTypeVLAN {
			header = header[vlanTagSize:]
		}
		clear(header[ipv4ChecksumOffset:][:2])
	}
	if packet.Flow.Protocol == flow.UDP && len(transport) >= udpChecksumOffset+2 {
		clear(transport[udpChecksumOffset:][:2])
	} else if packet.Flow.Protocol == flow.TCP && len(transport) >= tcpChecksumOffset+2 {
		clear(transport[tcpChecksumOffset:][:2])
	}
	return maphash.Bytes(digestSeed, buffer[:])
}

// ipPayload has the bytes from the transport header to the end of a frame, the identification and the flag for more fragments.
type ipPayload struct {
	fingerprint.Packet
	// payloadSize is that which the IP header states.
	payloadSize int
}

func parseIP(frame []byte) (packet agent.Packet, payload ipPayload) {
	if len(frame) >= ethernetHeaderSize+vlanTagSize && binary.BigEndian.Uint16(frame[ethernetHeaderSize-2:]) == etherTypeVLAN {
		frame = frame[vlanTagSize:]
	}
	if len(frame) < ethernetHeaderSize+ipv4HeaderSize {
		return agent.Packet{}, ipPayload{}
	}
	header, headerSize := frame[ethernetHeaderSize:], 0
	switch etherType := binary.BigEndian.Uint16(frame[ethernetHeaderSize-2:]); {
	case etherType == etherTypeIPv4:
		packet.Flow = flow.Tuple{
			Protocol: flow.Protocol(header[9]), Source: netip.AddrFrom4([4]byte(header[12:])), Destination: netip.AddrFrom4([4]byte(header[16:])),
		}
		packet.Size, packet.FragmentOffset = binary.BigEndian.Uint16(header[2:]), binary.BigEndian.Uint16(header[6:])<<3
		headerSize, payload.MoreFragments, payload.Identification = 4*int(header[0]&0x0F), header[6]&0x20 != 0, uint32(binary.BigEndian.Uint16(header[4:]))
	case etherType == etherTypeIPv6 && len(header) >= ipv6HeaderSize:
		packet.Flow = flow.Tuple{Source: netip.AddrFrom16([16]byte(header[8:])), Destination: netip.AddrFrom16([16]byte(header[24:]))}
		packet.Size = ipv6HeaderSize + binary.BigEndian.Uint16(header[4:])
		headerSize = skipExtensionHeaders(header, &packet, &payload)
	default:
		return agent.Packet{}, ipPayload{}
	}
	if payload.MoreFragments {
		packet.FragmentLength = packet.Size - uint16(headerSize)
	}
	transport := header[min(len(header), headerSize):]
	payload.Payload, payload.payloadSize = transport, max(0, int(packet.Size)-headerSize)
	if packet.FragmentOffset == 0 && packet.Flow.Protocol.HasPorts() && len(transport) >= 4 {
		packet.Flow.SourcePort, packet.Flow.DestinationPort = binary.BigEndian.Uint16(transport), binary.BigEndian.Uint16(transport[2:])
	}
	return packet, payload
}

// skipExtensionHeaders sets the protocol and the fragment offset of packet, and the fragment's fields of payload, from an IPv6 header.
func skipExtensionHeaders(header []byte, packet *agent.Packet, payload *ipPayload) (headerSize int) {
	nextHeader := header[6]
	for headerSize = ipv6HeaderSize; headerSize+8 <= len(header); {
		extension := header[headerSize:]
		if nextHeader == ipv6Fragment {
			packet.FragmentOffset, payload.MoreFragments = binary.BigEndian.Uint16(extension[2:])&^7, extension[3]&1 != 0
			payload.Identification = binary.BigEndian.Uint32(extension[4:])
			nextHeader, headerSize = extension[0], headerSize+8
			break
		}
		if nextHeader != ipv6HopByHopOptions && nextHeader != ipv6Routing && nextHeader != ipv6DestinationOptions {
			break
		}
		nextHeader, headerSize = extension[0], headerSize+8+8*int(extension[1])
	}
	packet.Flow.Protocol = flow.Protocol(nextHeader)
	return headerSize
}
