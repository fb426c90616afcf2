// Package fingerprint identifies a tenant's packet at both ends of a tunnel without a mark. The function is part of the
// agent protocol; docs/integration.md specifies it.
//
// A fingerprint covers only bytes that a link, checksum offload and TCP segmentation offload leave alone. Equal packets,
// such as a retransmission and its original, have equal fingerprints. It derives from the tenant's bytes, so it must not be
// stored in evidence or attachments.
package fingerprint

import (
	"encoding/binary"
	"net/netip"

	"github.com/curiocloud/hoptrace/flow"
)

const (
	// PayloadSize is the most bytes of an IP payload that a fingerprint covers.
	PayloadSize = 32
	// OpaquePayloadSize replaces PayloadSize for a fragment, and for a protocol whose later bytes may hold an offloaded checksum.
	OpaquePayloadSize = 8
	// PrefixSize is 1 more than the largest TCP header, so it shows whether a segment has data.
	PrefixSize = 61
	// Multiplier is the odd constant of the hash function, and its initial state.
	Multiplier = 0x9E3779B97F4A7C15

	tcpHeaderSize       = 20
	tcpSequenceOffset   = 4
	tcpDataOffsetOffset = 12
)

// Packet is the part of an IP packet that its fingerprint depends on.
type Packet struct {
	Source, Destination netip.Addr
	// Payload is what follows the IP header and its extension headers, without any padding of the frame. A prefix of PrefixSize
	// bytes or more gives the same result. For a TCP buffer with segmentation offload, the result is that of the first segment.
	Payload []byte
	// Identification is that of the IPv4 header or the IPv6 fragment header, and 0 without one.
	Identification uint32
	// FragmentOffset is in bytes.
	FragmentOffset uint16
	MoreFragments  bool
	Protocol       flow.Protocol
}

// Compute returns the fingerprint of packet.
func Compute(packet *Packet) uint32 {
	var hashed [PayloadSize]byte
	var sequence uint32
	payload := packet.Payload
	lastWord := uint64(packet.Identification)<<32 | uint64(packet.FragmentOffset)<<16 | uint64(packet.Protocol)
	isWhole := packet.FragmentOffset == 0 && !packet.MoreFragments
	switch {
	case isWhole && packet.Protocol == flow.TCP && len(payload) >= tcpHeaderSize:
		headerSize := max(int(payload[tcpDataOffsetOffset]>>4)*4, tcpHeaderSize)
		copy(hashed[:], payload[:min(headerSize, len(payload))])
		sequence = binary.BigEndian.Uint32(payload[tcpSequenceOffset:])
		// The segments of a buffer differ in the sequence number, the flags, the checksum and the IP identification.
		clear(hashed[4:8])
		hashed[12], hashed[13] = hashed[12]&0xF0, 0
		clear(hashed[16:20])
		lastWord = uint64(flow.TCP)
		if len(payload) > headerSize {
			lastWord |= 1 << 8
		}
	case isWhole && packet.Protocol == flow.UDP:
		copy(hashed[:], payload)
		clear(hashed[6:8])
	case isWhole && (packet.Protocol == flow.ICMP || packet.Protocol == flow.ICMPv6):
		copy(hashed[:], payload)
		clear(hashed[2:4])
	case isWhole && packet.Protocol == flow.SCTP:
		copy(hashed[:], payload)
		clear(hashed[8:12])
	default:
		copy(hashed[:OpaquePayloadSize], payload)
	}
	source, destination := packet.Source.As16(), packet.Destination.As16()
	state := MixBytes(MixBytes(MixBytes(Multiplier, source[:]), destination[:]), hashed[:])
	return uint32(mixWord(mixWord(state, lastWord), 0)) + sequence
}

// ComputeForSegment returns the fingerprint of the TCP segment with index in a buffer whose first segment has the fingerprint
// first, and whose segments, except the last, have segmentPayloadSize bytes of data.
func ComputeForSegment(first uint32, index, segmentPayloadSize uint16) uint32 {
	return first + uint32(index)*uint32(segmentPayloadSize)
}

// MixBytes mixes data, whose length is a multiple of 8, into state as little-endian words.
func MixBytes(state uint64, data []byte) uint64 {
	for ; len(data) >= 8; data = data[8:] {
		state = mixWord(state, binary.LittleEndian.Uint64(data))
	}
	return state
}

// mixWord needs no 128-bit product, which eBPF lacks.
func mixWord(state, word uint64) uint64 {
	state = (state ^ word) * Multiplier
	return state ^ state>>32
}
