package packet_test

import (
	"bytes"
	"encoding/hex"
	"errors"
	"net/netip"
	"testing"

	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/ip4defrag"
	"github.com/gopacket/gopacket/layers"
	"pgregory.net/rapid"

	"github.com/curiocloud/hoptrace/flow"
	"github.com/curiocloud/hoptrace/internal/lab/packet"
	_ "github.com/curiocloud/hoptrace/internal/testutil/propertyseed"
)

func drawTuple(t *rapid.T, addressSize int, protocol flow.Protocol) flow.Tuple {
	drawAddress := func(label string) netip.Addr {
		address, _ := netip.AddrFromSlice(rapid.SliceOfN(rapid.Byte(), addressSize, addressSize).Draw(t, label))
		return address
	}
	tuple := flow.Tuple{Source: drawAddress("source"), Destination: drawAddress("destination"), Protocol: protocol}
	if protocol.HasPorts() {
		tuple.SourcePort, tuple.DestinationPort = rapid.Uint16().Draw(t, "sourcePort"), rapid.Uint16().Draw(t, "destinationPort")
	}
	return tuple
}

func drawTemplate(t *rapid.T) packet.Template {
	addressSize, icmp := 4, flow.ICMP
	if rapid.Bool().Draw(t, "isIPv6") {
		addressSize, icmp = 16, flow.ICMPv6
	}
	return packet.Template{
		Flow:     drawTuple(t, addressSize, rapid.SampledFrom([]flow.Protocol{flow.TCP, flow.UDP, icmp}).Draw(t, "protocol")),
		FlowID:   packet.FlowID(rapid.Uint32().Draw(t, "flowID")),
		Size:     rapid.IntRange(0, 3000).Draw(t, "size"),
		Sequence: rapid.Uint64().Draw(t, "sequence"),
		TTL:      rapid.Uint8Range(2, 255).Draw(t, "ttl"),
	}
}

func parseFrame(t rapid.TB, data []byte) *packet.Frame {
	t.Helper()
	frame := new(packet.Frame)
	if err := frame.Parse(data); err != nil {
		t.Fatalf("Parse(%x) = %v, expected no error", data, err)
	}
	return frame
}

// checkWithGopacket decodes data independently, and compares its tuple, its TTL and its checksums.
func checkWithGopacket(t rapid.TB, data []byte, expectedTuple flow.Tuple, expectedTTL uint8) {
	t.Helper()
	decoded := gopacket.NewPacket(data, layers.LayerTypeEthernet, gopacket.Default)
	var tuple flow.Tuple
	var ttl uint8
	network := decoded.NetworkLayer()
	tuple.Source, _ = netip.AddrFromSlice(network.NetworkFlow().Src().Raw())
	tuple.Destination, _ = netip.AddrFromSlice(network.NetworkFlow().Dst().Raw())
	switch header := network.(type) {
	case *layers.IPv4:
		tuple.Protocol, ttl = flow.Protocol(header.Protocol), header.TTL
	case *layers.IPv6:
		tuple.Protocol, ttl = flow.Protocol(header.NextHeader), header.HopLimit
	}
	var err error
	switch header := decoded.Layers()[2].(type) {
	case *layers.TCP:
		tuple.SourcePort, tuple.DestinationPort, err = uint16(header.SrcPort), uint16(header.DstPort), header.SetNetworkLayerForChecksum(network)
	case *layers.UDP:
		tuple.SourcePort, tuple.DestinationPort, err = uint16(header.SrcPort), uint16(header.DstPort), header.SetNetworkLayerForChecksum(network)
	case *layers.ICMPv6:
		err = header.SetNetworkLayerForChecksum(network)
	}
	if err != nil || tuple != expectedTuple || ttl != expectedTTL {
		t.Fatalf("gopacket decoded %v with TTL %d and error %v, expected %v with TTL %d", tuple, ttl, err, expectedTuple, expectedTTL)
	}
	for _, layer := range decoded.Layers()[1:3] {
		if header, hasChecksum := layer.(gopacket.LayerWithChecksum); hasChecksum {
			// 0 and 0xFFFF are the same value in ones' complement.
			if err, result := header.VerifyChecksum(); err != nil || result.Correct%0xFFFF != result.Actual%0xFFFF {
				t.Fatalf("%v checksum is %+v with error %v, expected a valid one", layer.LayerType(), result, err)
			}
		}
	}
}

func TestBuildAndRewriteAgreeWithGopacket(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		template := drawTemplate(t)
		frame := parseFrame(t, packet.Build([]byte("prefix"), &template)[len("prefix"):])
		checkWithGopacket(t, frame.Bytes, template.Flow, template.TTL)
		if frame.Flow != template.Flow || frame.Sequence() != template.Sequence || frame.Size() < template.Size ||
			frame.Label != (packet.Label{FlowID: template.FlowID, Generated: true}) {
			t.Fatalf("frame is %+v, expected the values of %+v", frame, template)
		}
		translated := drawTuple(t, template.Flow.Source.BitLen()/8, template.Flow.Protocol)
		frame.SetFlow(translated)
		frame.DecrementTTL()
		checkWithGopacket(t, frame.Bytes, translated, template.TTL-1)
		if !frame.Verify() {
			t.Fatalf("Verify = false after a rewrite, expected true")
		}
	})
}

func TestVerifyRejectsAChangedPayloadBit(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		template := drawTemplate(t)
		frame := parseFrame(t, packet.Build(nil, &template))
		bitIndex := rapid.IntRange(0, 8*len(frame.Payload())-1).Draw(t, "bitIndex")
		frame.Payload()[bitIndex/8] ^= 1 << (bitIndex % 8)
		if frame.Verify() {
			t.Fatalf("Verify = true with payload bit %d inverted, expected false", bitIndex)
		}
	})
}

func splitFrame(t rapid.TB, frame *packet.Frame, mtu int) []*packet.Frame {
	var fragments []*packet.Frame
	length := frame.GetFragmentLength(mtu)
	for offset := 0; offset < len(frame.Payload()); offset += length {
		fragment := parseFrame(t, frame.AppendFragment(nil, offset, length, 7))
		if fragment.Size() > mtu {
			t.Fatalf("fragment at offset %d has %d bytes, expected at most %d", offset, fragment.Size(), mtu)
		}
		fragments = append(fragments, fragment)
	}
	return fragments
}

// A packet is fragmented twice and translated in fragments. The result must be that of translating it whole.
func TestTranslatedFragmentsReassemble(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		template := drawTemplate(t)
		template.Size += 1200
		whole := parseFrame(t, packet.Build(nil, &template))
		translated := drawTuple(t, template.Flow.Source.BitLen()/8, template.Flow.Protocol)
		innerMTU := rapid.IntRange(100, 600).Draw(t, "innerMTU")
		var payload []byte
		moreFragments := true
		for _, outer := range splitFrame(t, whole, rapid.IntRange(600, 1100).Draw(t, "outerMTU")) {
			for _, fragment := range splitFrame(t, outer, innerMTU) {
				fragment.SetFlow(translated)
				if !moreFragments || int(fragment.FragmentOffset) != len(payload) || !fragment.Verify() {
					t.Fatalf("fragment is %+v, expected a valid one at offset %d", fragment, len(payload))
				}
				payload, moreFragments = append(payload, fragment.Payload()...), fragment.MoreFragments
			}
		}
		if whole.SetFlow(translated); moreFragments || !bytes.Equal(payload, whole.Payload()) {
			t.Fatalf("reassembled payload is %x with moreFragments %t, expected %x", payload, moreFragments, whole.Payload())
		}
	})
}

func newTemplate(source, destination string) *packet.Template {
	return &packet.Template{Size: 1500, Flow: flow.Tuple{
		Protocol: flow.UDP, Source: netip.MustParseAddr(source), SourcePort: 51514, Destination: netip.MustParseAddr(destination), DestinationPort: 9000,
	}}
}

func TestGopacketDecodesFragments(t *testing.T) {
	whole := parseFrame(t, packet.Build(nil, newTemplate("10.0.1.5", "10.0.2.9")))
	defragmenter := ip4defrag.NewIPv4Defragmenter()
	var reassembled *layers.IPv4
	for _, fragment := range splitFrame(t, whole, 576) {
		var err error
		header := gopacket.NewPacket(fragment.Bytes, layers.LayerTypeEthernet, gopacket.Default).NetworkLayer().(*layers.IPv4)
		if reassembled, err = defragmenter.DefragIPv4(header); err != nil {
			t.Fatal(err)
		}
	}
	if reassembled == nil || !bytes.Equal(reassembled.Payload, whole.Payload()) {
		t.Errorf("gopacket reassembled %+v, expected the original payload", reassembled)
	}

	second := splitFrame(t, parseFrame(t, packet.Build(nil, newTemplate("2001:db8::5", "2001:db8::9"))), 576)[1]
	header := gopacket.NewPacket(second.Bytes, layers.LayerTypeEthernet, gopacket.Default).Layer(layers.LayerTypeIPv6Fragment).(*layers.IPv6Fragment)
	if header.FragmentOffset != 528/8 || !header.MoreFragments || header.Identification != 7 || header.NextHeader != layers.IPProtocolUDP {
		t.Errorf("IPv6 fragment header is %+v, expected UDP at offset 528 with identification 7 and more fragments", header)
	}
}

func decodeHex(t testing.TB, text string) []byte {
	t.Helper()
	data, err := hex.DecodeString(text)
	if err != nil {
		t.Fatal(err)
	}
	return data
}

const (
	macAddresses  = "020000000001020000000002"
	ipv4Addresses = "0a0001050a000209"
	ipv6Addresses = "20010db800000000000000000000000520010db8000000000000000000000009"
	udpHeader     = "c93a01bb00080000"
)

var frameCases = []struct {
	name, frame   string
	expectedFlow  string
	expectedError error
}{
	{name: "IPv4 with padding", frame: "0800" + "4500001c000000004011ffff" + ipv4Addresses + udpHeader + "0000", expectedFlow: "udp 10.0.1.5:51514 -> 10.0.2.9:443"},
	{name: "IPv4 with options", frame: "0800" + "46000020000000004011ffff" + ipv4Addresses + "01010100" + udpHeader, expectedFlow: "udp 10.0.1.5:51514 -> 10.0.2.9:443"},
	{name: "later fragment", frame: "0800" + "4500001c000000034011ffff" + ipv4Addresses + udpHeader, expectedFlow: "udp 10.0.1.5:* -> 10.0.2.9:*"},
	{name: "IPv6 with hop-by-hop options", frame: "86dd" + "6000000000100040" + ipv6Addresses + "1100010400000000" + udpHeader, expectedFlow: "udp [2001:db8::5]:51514 -> [2001:db8::9]:443"},
	{name: "no EtherType", frame: "08", expectedError: packet.ErrTruncated},
	{name: "ARP", frame: "0806" + "0001080006040001", expectedError: packet.ErrNotIP},
	{name: "IPv4 header length below 20", frame: "0800" + "4400001c000000004011ffff" + ipv4Addresses + udpHeader, expectedError: packet.ErrInvalidIP},
	{name: "IPv4 length beyond the frame", frame: "0800" + "4500001d000000004011ffff" + ipv4Addresses + udpHeader, expectedError: packet.ErrTruncated},
	{name: "truncated TCP header", frame: "0800" + "4500001c000000004006ffff" + ipv4Addresses + udpHeader, expectedError: packet.ErrTruncated},
	{name: "fragment beyond 65535 bytes", frame: "0800" + "4500001c00001fff4011ffff" + ipv4Addresses + udpHeader, expectedError: packet.ErrInvalidIP},
	{name: "IPv6 extension beyond the packet", frame: "86dd" + "6000000000080040" + ipv6Addresses + "1101010400000000", expectedError: packet.ErrTruncated},
	{name: "IPv4 in an IPv6 frame", frame: "86dd" + "4000000000081140" + ipv6Addresses + udpHeader, expectedError: packet.ErrInvalidIP},
}

func TestParse(t *testing.T) {
	for _, test := range frameCases {
		t.Run(test.name, func(t *testing.T) {
			var frame packet.Frame
			err := frame.Parse(decodeHex(t, macAddresses+test.frame))
			if !errors.Is(err, test.expectedError) || err == nil && frame.Flow.String() != test.expectedFlow {
				t.Errorf("Parse = %v with flow %v, expected %v with flow %q", err, frame.Flow, test.expectedError, test.expectedFlow)
			}
		})
	}
}

func TestSetFlowKeepsAnOmittedUDPChecksum(t *testing.T) {
	frame := parseFrame(t, decodeHex(t, macAddresses+frameCases[0].frame))
	frame.SetFlow(frame.Flow.Reverse())
	if header, expected := hex.EncodeToString(frame.Payload()), "01bbc93a00080000"; header != expected {
		t.Errorf("UDP header is %s, expected %s", header, expected)
	}
}

func FuzzFrame(f *testing.F) {
	for _, test := range frameCases {
		f.Add(decodeHex(f, macAddresses+test.frame))
	}
	f.Add(packet.Build(nil, newTemplate("2001:db8::5", "2001:db8::9")))
	f.Fuzz(func(t *testing.T, data []byte) {
		var frame packet.Frame
		if frame.Parse(bytes.Clone(data)) != nil {
			return
		}
		isValid, expectedFlow := frame.Verify(), frame.Flow.Reverse()
		frame.SetFlow(expectedFlow)
		if reparsed := parseFrame(t, frame.Bytes); reparsed.Flow != expectedFlow || reparsed.Verify() != isValid {
			t.Fatalf("rewritten frame has flow %v and Verify %t, expected %v and %t", reparsed.Flow, reparsed.Verify(), expectedFlow, isValid)
		}
		if frame.GetFragmentLength(128) > 0 && frame.Size() < 60000 {
			splitFrame(t, &frame, 128)
		}
	})
}
