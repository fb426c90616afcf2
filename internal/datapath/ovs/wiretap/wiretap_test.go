package wiretap

import (
	"bytes"
	"net/netip"
	"slices"
	"testing"

	"golang.org/x/net/bpf"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/flow"
	"github.com/curiocloud/hoptrace/internal/lab/packet"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

var (
	exampleMark = mark.Mark{Tag: 5, PacketID: 6}.Append(nil)
	innerTuple  = flow.Tuple{
		Network: 7, Protocol: flow.TCP, Source: netip.MustParseAddr("fd00::1"), Destination: netip.MustParseAddr("fd00::2"), SourcePort: 1, DestinationPort: 2,
	}
)

// buildFrame returns a Geneve packet from peer with otherOptionCount empty options before encodedMark.
func buildFrame(peer string, hasVLAN bool, otherOptionCount int, encodedMark []byte) []byte {
	address := netip.MustParseAddr(peer)
	frame := packet.Build(nil, &packet.Template{Flow: flow.Tuple{Protocol: flow.UDP, Source: address, Destination: address.Next(), SourcePort: 9, DestinationPort: GenevePort}})
	frame = frame[:ethernetHeaderSize+map[bool]int{true: ipv4HeaderSize, false: ipv6HeaderSize}[address.Is4()]+udpHeaderSize]
	if hasVLAN {
		frame = slices.Insert(frame, ethernetHeaderSize-2, 0x81, 0, 0, 1)
	}
	header := packet.Tunnel{Link: pb.Link_geneve, Network: innerTuple.Network, Mark: encodedMark}.Append(nil)
	header = slices.Insert(header, geneveHeaderSize, slices.Repeat([]byte{1, 2, 3, 0}, otherOptionCount)...)
	header[0] += byte(otherOptionCount)
	return slices.Concat(frame, header, packet.Build(nil, &packet.Template{Flow: innerTuple}))
}

func isSelected(t testing.TB, filter Filter, frame []byte) bool {
	machine, err := bpf.NewVM(filter)
	if err != nil {
		t.Fatal(err)
	}
	size, err := machine.Run(frame)
	return err == nil && size > 0
}

func selectNetworks(networks []uint32) Filter {
	var scopes []agent.FingerprintScope
	for _, network := range networks {
		scopes = append(scopes, agent.FingerprintScope{Network: network})
	}
	return SelectScopes(scopes)
}

func TestFilterSelectsAPairOfAddressesInBothDirections(t *testing.T) {
	for _, low := range []netip.Addr{netip.MustParseAddr("10.0.0.1"), netip.MustParseAddr("fd00::1")} {
		scope := agent.FingerprintScope{Network: innerTuple.Network, LowAddress: low, HighAddress: low.Next()}
		otherNetwork := scope
		otherNetwork.Network += 100
		tuple := flow.Tuple{Protocol: flow.UDP, Source: scope.LowAddress, Destination: scope.HighAddress}
		otherPair := tuple
		otherPair.Destination = tuple.Destination.Next()
		for inner, isExpected := range map[flow.Tuple]bool{tuple: true, tuple.Reverse(): true, otherPair: false} {
			frame := buildFrame("192.0.2.1", true, 3, nil)
			frame = packet.Build(frame[:len(frame)-len(packet.Build(nil, &packet.Template{Flow: innerTuple}))], &packet.Template{Flow: inner})
			if isSelected(t, SelectScopes([]agent.FingerprintScope{{Network: 3}, scope}), frame) != isExpected || isSelected(t, SelectScopes([]agent.FingerprintScope{otherNetwork}), frame) {
				t.Errorf("a filter for %v is wrong about %s", scope, inner)
			}
			if !isSelected(t, SelectScopes(slices.Repeat([]agent.FingerprintScope{scope}, maxFilterPairCount+1)), frame) {
				t.Errorf("the filter for too many pairs does not select %s", inner)
			}
		}
	}
}

func TestFiltersAndParserAgree(t *testing.T) {
	for _, peer := range []string{"192.0.2.1", "2001:db8::1"} {
		for _, hasVLAN := range []bool{false, true} {
			for _, otherOptionCount := range []int{0, 1, 58} {
				for _, encodedMark := range [][]byte{nil, exampleMark} {
					frame := buildFrame(peer, hasVLAN, otherOptionCount, encodedMark)
					if isSelected(t, SelectMarks(), frame) != (encodedMark != nil) ||
						!isSelected(t, selectNetworks([]uint32{3, 7}), frame) || isSelected(t, selectNetworks([]uint32{3}), frame) {
						t.Errorf("a filter is wrong about %x", frame)
					}
					if parsed, isValid := parseGeneve(frame, false); !isValid || parsed.Peer.String() != peer ||
						!bytes.Equal(parsed.Mark, encodedMark) || parsed.Inner.Flow != innerTuple {
						t.Errorf("parseGeneve(%x) = %+v, %t", frame, parsed, isValid)
					}
				}
			}
		}
	}
	if isSelected(t, selectNetworks(listNetworks(1, maxFilterNetworkCount+1)), packet.Build(nil, &packet.Template{Flow: innerTuple})) {
		t.Error("the filter for all networks selects a TCP packet")
	}
}

// ParseFrame must describe a packet as the stand-in switch does, or two hops would disagree about its fragments or its fingerprint.
func FuzzParse(f *testing.F) {
	f.Add(buildFrame("192.0.2.1", false, 1, exampleMark))
	f.Add(buildFrame("2001:db8::1", true, 0, nil))
	f.Add(packet.Build(nil, &packet.Template{Flow: innerTuple}))
	f.Add(append(packet.Build(nil, &packet.Template{Flow: flow.Tuple{Protocol: flow.UDP, Source: netip.IPv4Unspecified(), Destination: netip.IPv4Unspecified()}, Sequence: 9}), "padding"...))
	f.Fuzz(func(t *testing.T, frame []byte) {
		parseGeneve(frame, true)
		var expected packet.Frame
		if expected.Parse(frame) != nil {
			return
		}
		if actual := ParseFrame(frame); actual.Flow.Source != expected.Flow.Source || int(actual.Size) != expected.Size() ||
			actual.FragmentOffset != expected.FragmentOffset || actual.FragmentLength != expected.FragmentLength() || actual.Fingerprint != expected.ComputeFingerprint() {
			t.Errorf("ParseFrame(%x) = %+v, expected %+v", frame, actual, expected)
		}
	})
}
