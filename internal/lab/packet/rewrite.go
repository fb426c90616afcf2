package packet

import (
	"encoding/binary"
	"math/bits"
	"net/netip"

	"github.com/curiocloud/hoptrace/flow"
)

// SetLabel stores label in the Ethernet addresses.
func (f *Frame) SetLabel(label Label) {
	f.Label = label
	label.encode(f.Bytes)
}

// DecrementTTL subtracts 1 from a TTL that is not 0.
func (f *Frame) DecrementTTL() {
	header := f.getIPHeader()
	if !f.isIPv4() {
		header[ipv6HopLimitOffset]--
		return
	}
	word := [2]byte{header[ipv4TTLOffset] - 1, header[ipv4ProtocolOffset]}
	adjustChecksum(header[ipv4ChecksumOffset:], replaceWords(header[ipv4TTLOffset:], word[:]))
}

// SetFlow rewrites the addresses and ports of f to those of tuple, which has the same protocol and IP version. A
// later fragment has no ports to rewrite. The checksums are updated incrementally (RFC 1624), so they still reveal
// an earlier corruption. The CRC of SCTP is not updated.
func (f *Frame) SetFlow(tuple flow.Tuple) {
	header := f.getIPHeader()
	var addresses [32]byte
	encoded := appendAddress(appendAddress(addresses[:0], tuple.Source), tuple.Destination)
	var delta uint64
	if f.isIPv4() {
		delta = replaceWords(header[ipv4SourceOffset:], encoded)
		adjustChecksum(header[ipv4ChecksumOffset:], delta)
	} else {
		delta = replaceWords(header[ipv6SourceOffset:], encoded)
	}
	f.Flow.Source, f.Flow.Destination, f.Flow.Network = tuple.Source, tuple.Destination, tuple.Network
	if f.FragmentOffset != 0 {
		return
	}
	if f.Flow.Protocol.HasPorts() {
		var ports [4]byte
		binary.BigEndian.PutUint32(ports[:], uint32(tuple.SourcePort)<<16|uint32(tuple.DestinationPort))
		delta += replaceWords(f.Payload(), ports[:])
		f.Flow.SourcePort, f.Flow.DestinationPort = tuple.SourcePort, tuple.DestinationPort
	}
	if field := f.getChecksumField(); field != nil && f.Flow.Protocol != flow.ICMP && !f.isChecksumOmitted() {
		adjustChecksum(field, delta)
		f.replaceZeroChecksum()
	}
}

// getChecksumField returns the transport checksum of a first fragment, or nil if the protocol has none.
func (f *Frame) getChecksumField() []byte {
	switch f.Flow.Protocol {
	case flow.TCP:
		return f.Payload()[16:18]
	case flow.UDP:
		return f.Payload()[6:8]
	case flow.ICMP, flow.ICMPv6:
		return f.Payload()[2:4]
	}
	return nil
}

// isChecksumOmitted reports whether f is a UDP datagram with the checksum 0, which means none (RFC 768).
func (f *Frame) isChecksumOmitted() bool {
	return f.Flow.Protocol == flow.UDP && binary.BigEndian.Uint16(f.getChecksumField()) == 0
}

// replaceZeroChecksum replaces a computed UDP checksum of 0 with its equivalent, 0xFFFF.
func (f *Frame) replaceZeroChecksum() {
	if f.isChecksumOmitted() {
		binary.BigEndian.PutUint16(f.getChecksumField(), 0xFFFF)
	}
}

// computeTransportChecksum returns the checksum of an unfragmented payload, which is 0 if its checksum field is right.
func (f *Frame) computeTransportChecksum() uint16 {
	sum := sumWords(f.Payload())
	if f.Flow.Protocol != flow.ICMP {
		var addresses [32]byte
		sum += sumWords(appendAddress(appendAddress(addresses[:0], f.Flow.Source), f.Flow.Destination))
		sum += uint64(f.Flow.Protocol) + uint64(len(f.Payload()))
	}
	return ^foldSum(sum)
}

func setIPv4Checksum(header []byte) {
	binary.BigEndian.PutUint16(header[ipv4ChecksumOffset:], 0)
	binary.BigEndian.PutUint16(header[ipv4ChecksumOffset:], ^foldSum(sumWords(header)))
}

func appendAddress(buffer []byte, address netip.Addr) []byte {
	encoded := address.As16()
	return append(buffer, encoded[len(encoded)-address.BitLen()/8:]...)
}

// replaceWords copies replacement to field and returns the change of their ones' complement sum.
func replaceWords(field, replacement []byte) uint64 {
	delta := uint64(^foldSum(sumWords(field[:len(replacement)]))) + sumWords(replacement)
	copy(field, replacement)
	return delta
}

func adjustChecksum(field []byte, delta uint64) {
	binary.BigEndian.PutUint16(field, ^foldSum(uint64(^binary.BigEndian.Uint16(field))+delta))
}

// sumWords returns a value below 2^34 that is congruent to the ones' complement sum of data's 16-bit words.
func sumWords(data []byte) uint64 {
	var wideSum, carry uint64
	for ; len(data) >= 8; data = data[8:] {
		wideSum, carry = bits.Add64(wideSum, binary.BigEndian.Uint64(data), carry)
	}
	sum := wideSum>>32 + wideSum&0xFFFFFFFF + carry
	for index, value := range data {
		sum += uint64(value) << (8 * (1 - index%2))
	}
	return sum
}

func foldSum(sum uint64) uint16 {
	for sum > 0xFFFF {
		sum = sum>>16 + sum&0xFFFF
	}
	return uint16(sum)
}
