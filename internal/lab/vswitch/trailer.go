package vswitch

import (
	"encoding/binary"

	"github.com/curiocloud/hoptrace/mark"
)

// trailer follows the IP packet in a datagram. It counts against no MTU, and no port receives it. A datagram without one
// has OrdinaryTTL and was never marked.
type trailer struct {
	truth truth
	// outerTTL stands for the field of the outer IP header, which loopback sockets would not decrement.
	outerTTL uint8
}

const (
	trailerSize  = 17
	trailerMagic = 0xB7
)

var absentTrailer = trailer{outerTTL: OrdinaryTTL}

func (t trailer) append(buffer []byte) []byte {
	if !t.truth.isMarked() && t.outerTTL == OrdinaryTTL {
		return buffer
	}
	buffer = binary.BigEndian.AppendUint16(append(buffer, trailerMagic, t.truth.hopIndex), uint16(t.truth.packetID))
	buffer = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(buffer, t.truth.visitID), uint64(t.truth.tag))
	return append(buffer, t.outerTTL)
}

func parseTrailer(data []byte) trailer {
	if len(data) != trailerSize || data[0] != trailerMagic {
		return absentTrailer
	}
	return trailer{outerTTL: data[16], truth: truth{
		hopIndex: data[1],
		packetID: mark.PacketID(binary.BigEndian.Uint16(data[2:])),
		visitID:  binary.BigEndian.Uint32(data[4:]),
		tag:      mark.Tag(binary.BigEndian.Uint64(data[8:])),
	}}
}

// AppendOuterTTL makes datagram, which ends with its IP packet, reach a switch with the outer TTL ttl.
func AppendOuterTTL(datagram []byte, ttl uint8) []byte {
	return trailer{outerTTL: ttl}.append(datagram)
}

// ParseOuterTTL returns the outer TTL of a datagram from a switch, given the bytes after its IP packet.
func ParseOuterTTL(remainder []byte) uint8 { return parseTrailer(remainder).outerTTL }
