package fingerprint

import (
	"encoding/binary"
	"encoding/hex"
	"net/netip"
	"slices"
	"testing"

	"github.com/curiocloud/hoptrace/flow"
)

var (
	sourceV4, destinationV4 = netip.MustParseAddr("10.0.0.1"), netip.MustParseAddr("10.0.0.2")
	sourceV6, destinationV6 = netip.MustParseAddr("2001:db8::1"), netip.MustParseAddr("2001:db8::2")
)

// vectors were computed by a separate implementation of the specification.
var vectors = []struct {
	name     string
	packet   Packet
	expected uint32
}{
	{"TCP with timestamps and data", Packet{sourceV4, destinationV4, decodeHex("9c4001bb000003e8000007d0801801f6abcd00000101080a000000010000000268656c6c6f"), 0x7, 0, false, flow.TCP}, 0x6eee3c5d},
	{"TCP without data", Packet{sourceV4, destinationV4, decodeHex("9c4001bb000003e8000007d0801801f6abcd00000101080a0000000100000002"), 0x7, 0, false, flow.TCP}, 0x761360ba},
	{"TCP without options", Packet{sourceV6, destinationV6, decodeHex("9c4001bbfffffff0000007d0501801f6abcd000068656c6c6f"), 0x0, 0, false, flow.TCP}, 0x5662a3e4},
	{"short UDP", Packet{sourceV4, destinationV4, decodeHex("9c400035000dabcd68656c6c6f"), 0x1234, 0, false, flow.UDP}, 0x8ed992d0},
	{"long UDP", Packet{sourceV6, destinationV6, decodeHex("9c4000350030abcd000102030405060708090a0b0c0d0e0f101112131415161718191a1b1c1d1e1f2021222324252627"), 0x0, 0, false, flow.UDP}, 0x423909a1},
	{"ICMP", Packet{sourceV4, destinationV4, decodeHex("0800abcd002a000168656c6c6f"), 0x1234, 0, false, flow.ICMP}, 0xcb2275ac},
	{"ICMPv6", Packet{sourceV6, destinationV6, decodeHex("8000abcd002a000168656c6c6f"), 0x0, 0, false, flow.ICMPv6}, 0xb4b3a176},
	{"SCTP", Packet{sourceV4, destinationV4, decodeHex("9c400b5901020304abcdabcd0003001400000001"), 0x1234, 0, false, flow.SCTP}, 0x6b4f7952},
	{"ESP", Packet{sourceV4, destinationV4, decodeHex("000001000000002a68656c6c6f"), 0x1234, 0, false, 50}, 0x8c640b8b},
	{"first fragment of TCP", Packet{sourceV4, destinationV4, decodeHex("9c4001bb000003e8000007d0801801f6abcd00000101080a0000000100000002"), 0x1234, 0, true, flow.TCP}, 0x8001f1c4},
	{"later fragment", Packet{sourceV6, destinationV6, decodeHex("000102030405060708090a0b0c0d0e0f"), 0x12345678, 1232, false, flow.UDP}, 0xd8a455c6},
}

func decodeHex(text string) []byte {
	decoded, err := hex.DecodeString(text)
	if err != nil {
		panic(err)
	}
	return decoded
}

func copyVector(name string) Packet {
	for _, vector := range vectors {
		if vector.name == name {
			vector.packet.Payload = slices.Clone(vector.packet.Payload)
			return vector.packet
		}
	}
	panic("no vector is named " + name)
}

func TestVectors(t *testing.T) {
	for _, vector := range vectors {
		if actual := Compute(&vector.packet); actual != vector.expected {
			t.Errorf("%s: fingerprint = %#x, expected %#x", vector.name, actual, vector.expected)
		}
	}
}

func TestOnlyTheSpecifiedBytesAreIgnored(t *testing.T) {
	for name, expectedOffsets := range map[string][]int{
		"TCP with timestamps and data": {13, 16, 17, 18, 19, 32, 33, 34, 35, 36},
		"TCP without options":          {13, 16, 17, 18, 19, 20, 21, 22, 23, 24},
		"short UDP":                    {6, 7},
		"ICMP":                         {2, 3},
		"SCTP":                         {8, 9, 10, 11},
		"ESP":                          {8, 9, 10, 11, 12},
	} {
		packet := copyVector(name)
		original := Compute(&packet)
		var ignoredOffsets []int
		for offset := range packet.Payload {
			packet.Payload[offset] ^= 0xFF
			if Compute(&packet) == original {
				ignoredOffsets = append(ignoredOffsets, offset)
			}
			packet.Payload[offset] ^= 0xFF
		}
		if !slices.Equal(ignoredOffsets, expectedOffsets) {
			t.Errorf("%s: the bytes at %v are ignored, expected %v", name, ignoredOffsets, expectedOffsets)
		}
	}
}

func TestSegmentsFollowFromTheirBuffer(t *testing.T) {
	const segmentPayloadSize = 1448
	segment := copyVector("TCP without options")
	first := Compute(&segment)
	for index := uint16(1); index < 46; index++ {
		binary.BigEndian.PutUint32(segment.Payload[4:], binary.BigEndian.Uint32(segment.Payload[4:])+segmentPayloadSize)
		segment.Identification++
		if actual, expected := ComputeForSegment(first, index, segmentPayloadSize), Compute(&segment); actual != expected {
			t.Fatalf("segment %d: fingerprint = %#x, expected %#x", index, actual, expected)
		}
	}
}

func TestCountersInAnyWordCollideAsRarelyAsRandomValues(t *testing.T) {
	const packetCount, maxCollisionCount = 1 << 16, 6 // Random values have 0.5 collisions.
	for offset := 8; offset < PayloadSize; offset += 2 {
		packet, fingerprints := copyVector("long UDP"), make([]uint32, packetCount)
		for index := range fingerprints {
			binary.BigEndian.PutUint16(packet.Payload[offset:], uint16(index))
			fingerprints[index] = Compute(&packet)
		}
		slices.Sort(fingerprints)
		if collisionCount := packetCount - len(slices.Compact(fingerprints)); collisionCount > maxCollisionCount {
			t.Errorf("a counter at offset %d gives %d collisions, expected at most %d", offset, collisionCount, maxCollisionCount)
		}
	}
}

func BenchmarkCompute(b *testing.B) {
	packet := copyVector("TCP with timestamps and data")
	for b.Loop() {
		Compute(&packet)
	}
}
