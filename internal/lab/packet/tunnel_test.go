package packet_test

import (
	"bytes"
	"encoding/hex"
	"errors"
	"testing"

	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"

	"github.com/curiocloud/hoptrace/internal/lab/packet"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	markBytes  = "000102030405060708090a0b0c0d0e0f"
	innerBytes = "aabb"
)

var tunnelCases = []struct {
	name, header  string
	expectedLink  pb.Link
	expectedMark  string
	isCanonical   bool // Tunnel.Append produces header.
	expectedError error
}{
	{name: "Geneve", header: "0000655812345600", expectedLink: pb.Link_geneve, isCanonical: true},
	{name: "Geneve with a mark", header: "0500655812345600" + "fff60104" + markBytes, expectedLink: pb.Link_geneve, expectedMark: markBytes, isCanonical: true},
	{name: "Geneve with another option first", header: "0700655812345600" + "0102010111223344" + "fff60104" + markBytes, expectedLink: pb.Link_geneve, expectedMark: markBytes},
	{name: "VXLAN", header: "0800000012345600", expectedLink: pb.Link_vxlan, isCanonical: true},
	{name: "VXLAN-GPE", header: "0c00000312345600", expectedLink: pb.Link_vxlan_gpe, isCanonical: true},
	{name: "VXLAN-GPE with a mark", header: "0c00000412345600" + "0fc70203000001ff" + "fff60110" + markBytes, expectedLink: pb.Link_vxlan_gpe, expectedMark: markBytes, isCanonical: true},
	{name: "NSH with a padded header first", header: "0c00000412345600" + "0fc90203000001ff" + "00010101ff000000" + "fff60110" + markBytes, expectedLink: pb.Link_vxlan_gpe, expectedMark: markBytes},
	{name: "short header", header: "0000", expectedError: packet.ErrTruncated},
	{name: "Geneve version 1", header: "4000655812345600", expectedError: packet.ErrTunnelField},
	{name: "Geneve control packet", header: "0080655812345600", expectedError: packet.ErrTunnelField},
	{name: "Geneve critical option", header: "0140655812345600" + "01028100", expectedError: packet.ErrTunnelField},
	{name: "Geneve option beyond the header", header: "0100655812345600" + "fff60104", expectedError: packet.ErrTruncated},
	{name: "Geneve header beyond the datagram", header: "0500655812345600", expectedError: packet.ErrTruncated},
	{name: "VXLAN without the I flag", header: "0000000012345600", expectedError: packet.ErrTunnelField},
	{name: "VXLAN-GPE with IPv4", header: "0c00000112345600", expectedError: packet.ErrTunnelField},
	{name: "VXLAN-GPE version 1", header: "1c00000312345600", expectedError: packet.ErrTunnelField},
	{name: "NSH MD type 1", header: "0c00000412345600" + "0fc60103000001ff" + "fff6010c000000000000000000000000", expectedLink: pb.Link_vxlan_gpe},
	{name: "NSH with unassigned bits", header: "0c00000412345600" + "1fc7f203000001ff" + "fff60190" + markBytes, expectedLink: pb.Link_vxlan_gpe, expectedMark: markBytes},
	{name: "NSH MD type 1 without its context", header: "0c00000412345600" + "0fc20103000001ff", expectedError: packet.ErrTunnelField},
	{name: "NSH length below its base header", header: "0c00000412345600" + "0fc10203000001ff", expectedError: packet.ErrTunnelField},
	{name: "NSH context beyond the header", header: "0c00000412345600" + "0fc30203000001ff" + "fff60110", expectedError: packet.ErrTruncated},
}

func TestParseTunnel(t *testing.T) {
	for _, test := range tunnelCases {
		t.Run(test.name, func(t *testing.T) {
			tunnel, frame, err := packet.ParseTunnel(decodeHex(t, test.header+innerBytes))
			if !errors.Is(err, test.expectedError) {
				t.Fatalf("error is %v, expected %v", err, test.expectedError)
			}
			if err == nil && (tunnel.Link != test.expectedLink || tunnel.Network != 0x123456 ||
				hex.EncodeToString(tunnel.Mark) != test.expectedMark || hex.EncodeToString(frame) != innerBytes) {
				t.Errorf("result is %+v with frame %x, expected %v, network 0x123456, mark %q and frame %s", tunnel, frame, test.expectedLink, test.expectedMark, innerBytes)
			}
			if header := hex.EncodeToString(tunnel.Append(nil)); test.isCanonical && header != test.header {
				t.Errorf("Append = %s, expected %s", header, test.header)
			}
		})
	}
}

func TestMarkOverheadIsTheGrowthOfTheHeader(t *testing.T) {
	for _, link := range []pb.Link{pb.Link_geneve, pb.Link_vxlan_gpe, pb.Link_vxlan} {
		growth := len(packet.Tunnel{Link: link, Mark: make([]byte, mark.Size)}.Append(nil)) - len(packet.Tunnel{Link: link}.Append(nil))
		if overhead := packet.GetMarkOverhead(link); overhead != growth {
			t.Errorf("GetMarkOverhead(%v) = %d, expected %d", link, overhead, growth)
		}
	}
}

func TestGopacketDecodesTunnels(t *testing.T) {
	frame, encodedMark := packet.Build(nil, newTemplate("10.0.1.5", "10.0.2.9")), decodeHex(t, markBytes)
	decode := func(link pb.Link, layerType gopacket.LayerType) gopacket.Layer {
		datagram := append(packet.Tunnel{Link: link, Network: 42, Mark: encodedMark}.Append(nil), frame...)
		layer := gopacket.NewPacket(datagram, layerType, gopacket.Default).Layer(layerType)
		if !bytes.Equal(layer.LayerPayload(), frame) {
			t.Errorf("%v payload is %x, expected the frame", link, layer.LayerPayload())
		}
		return layer
	}
	geneve := decode(pb.Link_geneve, layers.LayerTypeGeneve).(*layers.Geneve)
	if geneve.VNI != 42 || geneve.OAMPacket || geneve.CriticalOption || len(geneve.Options) != 1 ||
		geneve.Options[0].Class != mark.OptionClass || !bytes.Equal(geneve.Options[0].Data, encodedMark) {
		t.Errorf("Geneve header is %+v, expected network 42 and the mark as its only option", geneve)
	}
	if vxlan := decode(pb.Link_vxlan, layers.LayerTypeVXLAN).(*layers.VXLAN); vxlan.VNI != 42 || !vxlan.ValidIDFlag {
		t.Errorf("VXLAN header is %+v, expected network 42", vxlan)
	}
}

func FuzzTunnel(f *testing.F) {
	for _, test := range tunnelCases {
		f.Add(decodeHex(f, test.header+innerBytes))
	}
	f.Fuzz(func(t *testing.T, datagram []byte) {
		tunnel, frame, err := packet.ParseTunnel(datagram)
		if err != nil || len(tunnel.Mark) != 0 && len(tunnel.Mark) != mark.Size {
			return
		}
		reparsed, reparsedFrame, err := packet.ParseTunnel(append(tunnel.Append(nil), frame...))
		if err != nil || reparsed.Link != tunnel.Link || reparsed.Network != tunnel.Network ||
			!bytes.Equal(reparsed.Mark, tunnel.Mark) || !bytes.Equal(reparsedFrame, frame) {
			t.Fatalf("round trip gives %+v with error %v, expected %+v", reparsed, err, tunnel)
		}
	})
}

func TestProbeIsRecognizedWithoutItsMark(t *testing.T) {
	for _, link := range []pb.Link{pb.Link_geneve, pb.Link_vxlan_gpe} {
		for _, encodedMark := range [][]byte{nil, mark.Mark{Tag: 1, Probe: true}.Append(nil)} {
			tunnel, frame, err := packet.ParseTunnel(append(packet.Tunnel{Link: link, Mark: encodedMark, IsProbe: true}.Append(nil), "frame"...))
			if err != nil || !tunnel.IsProbe || tunnel.Link != link || string(tunnel.Mark) != string(encodedMark) || string(frame) != "frame" {
				t.Errorf("ParseTunnel = %+v, %q, %v, expected a probe on %s with the mark %x", tunnel, frame, err, link, encodedMark)
			}
		}
	}
}
