// Package packet builds, parses and rewrites the tenant frames and tunnel headers of the lab.
package packet

import (
	"encoding/binary"
	"errors"
	"net/netip"

	"github.com/curiocloud/hoptrace/fingerprint"
	"github.com/curiocloud/hoptrace/flow"
)

// Header sizes in bytes.
const (
	EthernetHeaderSize = 14
	ipv4HeaderSize     = 20
	ipv6HeaderSize     = 40
	fragmentHeaderSize = 8
	tcpHeaderSize      = 20
	udpHeaderSize      = 8
	icmpHeaderSize     = 8
)

const (
	etherTypeIPv4 = 0x0800
	etherTypeIPv6 = 0x86DD

	sourceAddressOffset = 6
	etherTypeOffset     = 12

	ipv4LengthOffset      = 2
	ipv4IDOffset          = 4
	ipv4FragmentOffset    = 6
	ipv4TTLOffset         = 8
	ipv4ProtocolOffset    = 9
	ipv4ChecksumOffset    = 10
	ipv4SourceOffset      = 12
	ipv4DontFragmentFlag  = 0x4000
	ipv4MoreFragmentsFlag = 0x2000
	ipv4FragmentMask      = 0x1FFF

	ipv6LengthOffset     = 4
	ipv6NextHeaderOffset = 6
	ipv6HopLimitOffset   = 7
	ipv6SourceOffset     = 8

	ipv6HopByHopOptions    = 0
	ipv6Routing            = 43
	ipv6Fragment           = 44
	ipv6DestinationOptions = 60
)

// Errors of Frame.Parse and ParseTunnel.
var (
	ErrTruncated   = errors.New("packet is shorter than its headers state")
	ErrNotIP       = errors.New("EtherType is neither IPv4 nor IPv6")
	ErrInvalidIP   = errors.New("IP header has an invalid version, length or fragment range")
	ErrTunnelField = errors.New("tunnel header has an unsupported version, flag, protocol or critical option")
)

// Frame is a view of an Ethernet frame that holds an IP packet. Its methods rewrite the bytes and the fields together.
type Frame struct {
	// Bytes ends with the IP packet: Parse removes any padding or trailer.
	Bytes []byte
	// Flow has no network until the caller sets it.
	Flow  flow.Tuple
	Label Label
	// Identification is that of the IPv4 header or the IPv6 fragment header.
	Identification uint32
	// FragmentOffset is in bytes.
	FragmentOffset uint16
	MoreFragments  bool
	// DontFragment is always set for IPv6, which routers do not fragment.
	DontFragment bool

	payloadOffset int // The index in Bytes after the IP header and its extension headers.
	// IPv6: the index of the next-header field that holds Flow.Protocol, or that names the fragment header.
	nextHeaderOffset  int
	hasFragmentHeader bool
}

// Parse validates the headers of data and makes f a view of it.
func (f *Frame) Parse(data []byte) error {
	*f = Frame{}
	if len(data) < EthernetHeaderSize {
		return ErrTruncated
	}
	f.Label = parseLabel(data)
	var err error
	switch binary.BigEndian.Uint16(data[etherTypeOffset:]) {
	case etherTypeIPv4:
		err = f.parseIPv4(data)
	case etherTypeIPv6:
		err = f.parseIPv6(data)
	default:
		err = ErrNotIP
	}
	if err != nil {
		return err
	}
	payload := f.Payload()
	if f.Size()+int(f.FragmentOffset) > MaxSize || f.IsFragment() && len(payload) == 0 || f.MoreFragments && len(payload)%8 != 0 {
		return ErrInvalidIP
	}
	if f.FragmentOffset != 0 {
		return nil
	}
	if len(payload) < getTransportHeaderSize(f.Flow.Protocol) {
		return ErrTruncated
	}
	if f.Flow.Protocol.HasPorts() {
		f.Flow.SourcePort, f.Flow.DestinationPort = binary.BigEndian.Uint16(payload), binary.BigEndian.Uint16(payload[2:])
	}
	return nil
}

func (f *Frame) parseIPv4(data []byte) error {
	header := data[EthernetHeaderSize:]
	if len(header) < ipv4HeaderSize {
		return ErrTruncated
	}
	headerSize, size := int(header[0]&0x0F)*4, int(binary.BigEndian.Uint16(header[ipv4LengthOffset:]))
	if header[0]>>4 != 4 || headerSize < ipv4HeaderSize || size < headerSize {
		return ErrInvalidIP
	}
	if size > len(header) {
		return ErrTruncated
	}
	fragmentField := binary.BigEndian.Uint16(header[ipv4FragmentOffset:])
	f.Bytes, f.payloadOffset = data[:EthernetHeaderSize+size], EthernetHeaderSize+headerSize
	f.Identification = uint32(binary.BigEndian.Uint16(header[ipv4IDOffset:]))
	f.FragmentOffset = fragmentField & ipv4FragmentMask * 8
	f.MoreFragments, f.DontFragment = fragmentField&ipv4MoreFragmentsFlag != 0, fragmentField&ipv4DontFragmentFlag != 0
	f.Flow.Protocol = flow.Protocol(header[ipv4ProtocolOffset])
	f.Flow.Source = netip.AddrFrom4([4]byte(header[ipv4SourceOffset:]))
	f.Flow.Destination = netip.AddrFrom4([4]byte(header[ipv4SourceOffset+4:]))
	return nil
}

func (f *Frame) parseIPv6(data []byte) error {
	header := data[EthernetHeaderSize:]
	if len(header) < ipv6HeaderSize {
		return ErrTruncated
	}
	if header[0]>>4 != 6 {
		return ErrInvalidIP
	}
	size := ipv6HeaderSize + int(binary.BigEndian.Uint16(header[ipv6LengthOffset:]))
	if size > len(header) {
		return ErrTruncated
	}
	f.Bytes, f.DontFragment = data[:EthernetHeaderSize+size], true
	f.Flow.Source = netip.AddrFrom16([16]byte(header[ipv6SourceOffset:]))
	f.Flow.Destination = netip.AddrFrom16([16]byte(header[ipv6SourceOffset+16:]))
	f.nextHeaderOffset, f.payloadOffset = EthernetHeaderSize+ipv6NextHeaderOffset, EthernetHeaderSize+ipv6HeaderSize
	for {
		nextHeader, extension := f.Bytes[f.nextHeaderOffset], f.Payload()
		switch nextHeader {
		case ipv6HopByHopOptions, ipv6Routing, ipv6DestinationOptions:
			if len(extension) < 8 || len(extension) < 8+8*int(extension[1]) {
				return ErrTruncated
			}
			f.nextHeaderOffset = f.payloadOffset
			f.payloadOffset += 8 + 8*int(extension[1])
		case ipv6Fragment:
			if len(extension) < fragmentHeaderSize {
				return ErrTruncated
			}
			fragmentField := binary.BigEndian.Uint16(extension[2:])
			f.Flow.Protocol, f.hasFragmentHeader = flow.Protocol(extension[0]), true
			f.FragmentOffset, f.MoreFragments = fragmentField&^7, fragmentField&1 != 0
			f.Identification = binary.BigEndian.Uint32(extension[4:])
			f.payloadOffset += fragmentHeaderSize
			return nil
		default:
			f.Flow.Protocol = flow.Protocol(nextHeader)
			return nil
		}
	}
}

// getTransportHeaderSize returns the bytes of protocol's header that a first fragment must hold.
func getTransportHeaderSize(protocol flow.Protocol) int {
	switch protocol {
	case flow.TCP:
		return tcpHeaderSize
	case flow.UDP, flow.SCTP:
		return udpHeaderSize
	case flow.ICMP, flow.ICMPv6:
		return icmpHeaderSize
	}
	return 0
}

// Size returns the size of the IP packet.
func (f *Frame) Size() int { return len(f.Bytes) - EthernetHeaderSize }

// Payload returns the IP payload, which starts with the transport header unless f is a later fragment.
func (f *Frame) Payload() []byte { return f.Bytes[f.payloadOffset:] }

// ComputeFingerprint implements agent.Fingerprinter.
func (f *Frame) ComputeFingerprint() uint32 {
	return fingerprint.Compute(&fingerprint.Packet{
		Source: f.Flow.Source, Destination: f.Flow.Destination, Protocol: f.Flow.Protocol, Payload: f.Payload(),
		Identification: f.Identification, FragmentOffset: f.FragmentOffset, MoreFragments: f.MoreFragments,
	})
}

// IsFragment reports whether f holds only a part of its IP payload.
func (f *Frame) IsFragment() bool { return f.MoreFragments || f.FragmentOffset != 0 }

// FragmentLength returns the size of the payload if more fragments follow, and 0 otherwise.
func (f *Frame) FragmentLength() uint16 {
	if !f.MoreFragments {
		return 0
	}
	return uint16(len(f.Payload()))
}

// TTL returns the time to live or the hop limit.
func (f *Frame) TTL() uint8 {
	if f.isIPv4() {
		return f.getIPHeader()[ipv4TTLOffset]
	}
	return f.getIPHeader()[ipv6HopLimitOffset]
}

func (f *Frame) isIPv4() bool { return f.Flow.Source.Is4() }

func (f *Frame) getIPHeader() []byte { return f.Bytes[EthernetHeaderSize:f.payloadOffset] }

// EchoID returns bytes 4 and 5 of an ICMP header, which identify an echo request and its reply. It returns 0 for
// other protocols and for a later fragment.
func (f *Frame) EchoID() uint16 {
	if f.Flow.Protocol != flow.ICMP && f.Flow.Protocol != flow.ICMPv6 || f.FragmentOffset != 0 {
		return 0
	}
	return binary.BigEndian.Uint16(f.Payload()[4:])
}
