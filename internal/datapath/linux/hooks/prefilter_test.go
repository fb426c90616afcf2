package hooks

import (
	"errors"
	"net/netip"
	"slices"
	"testing"

	"github.com/cilium/ebpf"
	"pgregory.net/rapid"

	"github.com/curiocloud/hoptrace/flow"
	"github.com/curiocloud/hoptrace/internal/datapath/linux/bpf"
	"github.com/curiocloud/hoptrace/internal/lab/packet"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func drawTuple(t *rapid.T) flow.Tuple {
	addressSize, icmp := 4, flow.ICMP
	if rapid.Bool().Draw(t, "isIPv6") {
		addressSize, icmp = 16, flow.ICMPv6
	}
	drawAddress := func(name string) netip.Addr {
		address, _ := netip.AddrFromSlice(append([]byte{10}, rapid.SliceOfN(rapid.Byte(), addressSize-1, addressSize-1).Draw(t, name)...))
		return address
	}
	tuple := flow.Tuple{Source: drawAddress("source"), Destination: drawAddress("destination"), Protocol: rapid.SampledFrom([]flow.Protocol{flow.TCP, flow.UDP, icmp}).Draw(t, "protocol")}
	if tuple.Protocol.HasPorts() {
		tuple.SourcePort, tuple.DestinationPort = rapid.Uint16Min(1).Draw(t, "sourcePort"), rapid.Uint16Min(1).Draw(t, "destinationPort")
	}
	return tuple
}

func buildTunnelFrame(network uint32, frame []byte) []byte {
	outer := packet.Build(nil, &packet.Template{Flow: exampleTuple})[:ethernetHeaderSize+ipv4HeaderSize+udpHeaderSize]
	return slices.Concat(outer, packet.Tunnel{Link: pb.Link_geneve, Network: network}.Append(nil), frame)
}

// TestPrefilterSkipsNoMatchingPacket compares the hash of the programs with that of Go.
func TestPrefilterSkipsNoMatchingPacket(t *testing.T) {
	h := loadHooks(t)
	rapid.Check(t, func(t *rapid.T) {
		tuple := drawTuple(t)
		frame := packet.Build(nil, &packet.Template{Flow: tuple})
		if rapid.Bool().Draw(t, "hasVLANTag") {
			frame = slices.Insert(frame, 12, 0x81, 0, 0, 5)
		}
		for _, port := range []*uint16{&tuple.SourcePort, &tuple.DestinationPort} {
			if rapid.Bool().Draw(t, "isWildcard") {
				*port = 0
			}
		}
		selector := tuple.Selector()
		if rapid.Bool().Draw(t, "hasPrefix") {
			selector.Destination = netip.PrefixFrom(tuple.Destination, rapid.IntRange(0, 31).Draw(t, "prefixLength")).Masked()
		}
		tuple.Network = rapid.Uint32Range(1, 1<<24-1).Draw(t, "network")
		sampler, samplerError := h.AddSampler(loopbackIndex, selector, SamplerFilter{}, 1)
		counter, counterError := h.AddTunnelCounter([]netip.Addr{exampleTuple.Source}, false, []flow.Tuple{tuple}, nil)
		_, portError := h.programs[Port][bpf.Ingress].Run(&ebpf.RunOptions{Data: frame})
		_, underlayError := h.programs[Underlay][bpf.Ingress].Run(&ebpf.RunOptions{Data: buildTunnelFrame(tuple.Network, frame)})
		if err := errors.Join(samplerError, counterError, portError, underlayError); err != nil {
			t.Fatal(err)
		}
		matchedCount, receivedCount := sampler.CountMatches(), counter.Read()
		if err := errors.Join(sampler.Close(), counter.Close()); err != nil || matchedCount != 1 || receivedCount != 1 {
			t.Fatalf("the sampler has matched %d packets and the counter %d (error %v), expected 1 each", matchedCount, receivedCount, err)
		}
	})
	if slices.Max(h.tables.shared.FlowUseCounts[:]) != 0 || slices.Max(h.tables.shared.ScopeUseCounts[:]) != 0 {
		t.Error("a use count remains without a sampler or a counter")
	}
}
