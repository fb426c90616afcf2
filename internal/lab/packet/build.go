package packet

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math/rand/v2"

	"github.com/curiocloud/hoptrace/flow"
)

// MaxSize is the size of the largest IP packet.
const MaxSize = 65535

// DefaultTTL is the TTL of a Template that has none.
const DefaultTTL = 64

// DefaultTCPFlags are the flags of a Template that has none: PSH and ACK.
const DefaultTCPFlags = 0x18

const (
	sequenceSize = 8
	// patternOffset is the offset in the IP payload from which every protocol holds payloadPattern.
	patternOffset = tcpHeaderSize + sequenceSize

	icmpEchoReply, icmpEchoRequest     = 0, 8
	icmpv6EchoReply, icmpv6EchoRequest = 129, 128
	tcpFlagsOffset                     = 13
)

// payloadPattern holds the byte of a generated IP payload at each offset, so a single fragment can be verified.
var payloadPattern = func() []byte {
	pattern := make([]byte, MaxSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(pattern) // Read never fails.
	return pattern
}()

var destinationAddress = [6]byte{0x02, 0, 0, 0, 0, 0x01}

// Template describes a generated frame.
type Template struct {
	// Flow has two addresses of one IP version. ICMP is an echo request, or an echo reply if FlowID.IsReply.
	Flow   flow.Tuple
	FlowID FlowID
	// Size is that of the IP packet. It is raised to hold the headers and Sequence, and lowered to MaxSize.
	Size int
	// Sequence is stored after the transport header, and its low bits are the IPv4 identification.
	Sequence     uint64
	TTL          uint8
	DontFragment bool
	TCPFlags     uint8
	Account      Account
}

// Build appends the Ethernet frame that template describes to buffer.
func Build(buffer []byte, template *Template) []byte {
	tuple := &template.Flow
	frame := Frame{Flow: *tuple, payloadOffset: EthernetHeaderSize + ipv6HeaderSize}
	if frame.isIPv4() {
		frame.payloadOffset = EthernetHeaderSize + ipv4HeaderSize
	}
	headerSize, transportSize := frame.payloadOffset-EthernetHeaderSize, getTransportHeaderSize(tuple.Protocol)
	size := min(max(template.Size, headerSize+transportSize+sequenceSize), MaxSize)

	var zeroHeaders [EthernetHeaderSize + ipv6HeaderSize]byte
	start := len(buffer)
	buffer = append(append(buffer, zeroHeaders[:frame.payloadOffset]...), payloadPattern[:size-headerSize]...)
	frame.Bytes = buffer[start:]
	copy(frame.Bytes, destinationAddress[:])
	frame.SetLabel(Label{FlowID: template.FlowID, Generated: true, Account: template.Account})
	frame.writeIPHeader(template)
	frame.writeTransportHeader(template)
	binary.BigEndian.PutUint64(frame.Payload()[transportSize:], template.Sequence)
	if field := frame.getChecksumField(); field != nil {
		binary.BigEndian.PutUint16(field, frame.computeTransportChecksum())
		frame.replaceZeroChecksum()
	}
	return buffer
}

func (f *Frame) writeIPHeader(template *Template) {
	header, ttl := f.getIPHeader(), template.TTL
	if ttl == 0 {
		ttl = DefaultTTL
	}
	if !f.isIPv4() {
		binary.BigEndian.PutUint16(f.Bytes[etherTypeOffset:], etherTypeIPv6)
		header[0], header[ipv6NextHeaderOffset], header[ipv6HopLimitOffset] = 6<<4, byte(f.Flow.Protocol), ttl
		binary.BigEndian.PutUint16(header[ipv6LengthOffset:], uint16(len(f.Payload())))
		appendAddress(appendAddress(header[:ipv6SourceOffset], f.Flow.Source), f.Flow.Destination)
		return
	}
	binary.BigEndian.PutUint16(f.Bytes[etherTypeOffset:], etherTypeIPv4)
	header[0], header[ipv4ProtocolOffset], header[ipv4TTLOffset] = 4<<4|ipv4HeaderSize/4, byte(f.Flow.Protocol), ttl
	binary.BigEndian.PutUint16(header[ipv4LengthOffset:], uint16(f.Size()))
	binary.BigEndian.PutUint16(header[ipv4IDOffset:], uint16(template.Sequence))
	if template.DontFragment {
		binary.BigEndian.PutUint16(header[ipv4FragmentOffset:], ipv4DontFragmentFlag)
	}
	appendAddress(appendAddress(header[:ipv4SourceOffset], f.Flow.Source), f.Flow.Destination)
	setIPv4Checksum(header)
}

func (f *Frame) writeTransportHeader(template *Template) {
	header := f.Payload()[:getTransportHeaderSize(f.Flow.Protocol)]
	clear(header)
	if f.Flow.Protocol.HasPorts() {
		binary.BigEndian.PutUint32(header, uint32(f.Flow.SourcePort)<<16|uint32(f.Flow.DestinationPort))
	}
	switch f.Flow.Protocol {
	case flow.TCP:
		binary.BigEndian.PutUint32(header[4:], uint32(template.Sequence)*uint32(len(f.Payload())-tcpHeaderSize))
		binary.BigEndian.PutUint32(header[8:], 1)
		header[12], header[tcpFlagsOffset] = tcpHeaderSize/4<<4, cmp.Or(template.TCPFlags, DefaultTCPFlags)
		binary.BigEndian.PutUint16(header[14:], 0xFFFF)
	case flow.UDP:
		binary.BigEndian.PutUint16(header[4:], uint16(len(f.Payload())))
	case flow.ICMP:
		writeEchoHeader(header, icmpEchoRequest, icmpEchoReply, template)
	case flow.ICMPv6:
		writeEchoHeader(header, icmpv6EchoRequest, icmpv6EchoReply, template)
	}
}

func writeEchoHeader(header []byte, requestType, replyType byte, template *Template) {
	header[0] = requestType
	if template.FlowID.IsReply() {
		header[0] = replyType
	}
	binary.BigEndian.PutUint16(header[4:], uint16(template.FlowID))
	binary.BigEndian.PutUint16(header[6:], uint16(template.Sequence))
}

// TCPFlags returns the flags of the TCP header, or 0 if f has none.
func (f *Frame) TCPFlags() uint8 {
	if f.Flow.Protocol != flow.TCP || f.FragmentOffset != 0 {
		return 0
	}
	return f.Payload()[tcpFlagsOffset]
}

// Sequence returns Template.Sequence of a generated frame. It returns 0 for a fragment that does not hold it.
func (f *Frame) Sequence() uint64 {
	offset := getTransportHeaderSize(f.Flow.Protocol)
	if f.FragmentOffset != 0 || len(f.Payload()) < offset+sequenceSize {
		return 0
	}
	return binary.BigEndian.Uint64(f.Payload()[offset:])
}

// Verify reports whether a generated frame has its original payload and right checksums. The transport checksum
// of a fragment cannot be checked.
func (f *Frame) Verify() bool {
	if f.isIPv4() && foldSum(sumWords(f.getIPHeader())) != 0xFFFF {
		return false
	}
	if !f.IsFragment() && f.getChecksumField() != nil && f.computeTransportChecksum() != 0 {
		return false
	}
	payload, offset := f.Payload(), int(f.FragmentOffset)
	start := min(max(patternOffset-offset, 0), len(payload))
	return bytes.Equal(payload[start:], payloadPattern[offset+start:offset+len(payload)])
}
