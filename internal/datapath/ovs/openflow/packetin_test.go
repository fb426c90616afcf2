package openflow

import (
	"bytes"
	"encoding/hex"
	"net/netip"
	"strings"
	"testing"
)

// The properties are a packet of 2 bytes, and the fields in_port, reg15, tun_src and tun_metadata63.
var exampleProperties, _ = hex.DecodeString(strings.Join([]string{
	"00000006", "aabb0000", "00060022", "8000000400000001", "00011e0400000078", "00013e04c0000201", "0001ce020102", "000000000000",
}, ""))

func TestParsePacketIn(t *testing.T) {
	parsed, err := parsePacketIn(exampleProperties)
	if err != nil || !bytes.Equal(parsed.Frame, []byte{0xAA, 0xBB}) || parsed.InPort != 1 || parsed.Registers[15] != 0x78 ||
		parsed.TunnelSource != netip.MustParseAddr("192.0.2.1") || !bytes.Equal(parsed.TunnelMetadata[63], []byte{1, 2}) {
		t.Errorf("parsePacketIn = %+v, %v", parsed, err)
	}
	if _, err := parsePacketIn(exampleProperties[:20]); err == nil {
		t.Error("parsePacketIn accepted a truncated property")
	}
}

func FuzzParsePacketIn(f *testing.F) {
	f.Add(exampleProperties)
	f.Fuzz(func(t *testing.T, properties []byte) {
		if parsed, err := parsePacketIn(properties); err == nil && !bytes.Contains(properties, parsed.Frame) {
			t.Errorf("the frame %x is no part of %x", parsed.Frame, properties)
		}
	})
}
