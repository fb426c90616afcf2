package hooks

import (
	"net/netip"
	"testing"
	"time"

	"github.com/cilium/ebpf"

	"github.com/curiocloud/hoptrace/flow"
	"github.com/curiocloud/hoptrace/internal/datapath/linux/bpf"
	"github.com/curiocloud/hoptrace/internal/lab/packet"
	"github.com/curiocloud/hoptrace/mark"
)

// BenchmarkClassifiers runs the tc programs on an unmarked packet, in the kernel's test harness and on no interface.
// Each figure is the least of 20 batches, which discounts the other work of the machine.
func BenchmarkClassifiers(b *testing.B) {
	const samplerCount = 5000
	h, tuple := loadHooks(b), exampleTuple
	empty, err := bpf.LoadProgram(ebpf.ProgramSpec{Type: ebpf.SchedCLS}, func(builder *bpf.Builder) { builder.Return(bpf.Continue) })
	if err != nil {
		b.Fatal(err)
	}
	defer empty.Close()
	frame := packet.Build(nil, &packet.Template{Flow: tuple, Size: 100})
	tunnelFrame := buildTunnelFrame(7, frame)
	measure := func(name string, program *ebpf.Program, input []byte) {
		least := time.Hour
		for range 20 {
			_, duration, err := program.Benchmark(input, 20000, nil)
			if err != nil {
				b.Fatal(err)
			}
			least = min(least, duration)
		}
		b.ReportMetric(float64(least), name+"-ns")
	}
	addSampler := func(tuple flow.Tuple) *Sampler {
		added, err := h.AddSampler(loopbackIndex, tuple.Selector(), SamplerFilter{}, 1)
		if err != nil {
			b.Fatal(err)
		}
		return added
	}
	portIngress, underlayIngress := h.programs[Port][bpf.Ingress], h.programs[Underlay][bpf.Ingress]
	measure("empty", empty, frame)
	measure("idle-port", portIngress, frame)
	measure("idle-underlay", underlayIngress, tunnelFrame)
	measure("probe-filter", h.probeFilter, tunnelFrame)
	measure("tunnel-ingress", h.programs[Tunnel][bpf.Ingress], frame)
	measure("egress", h.programs[Underlay][bpf.Egress], tunnelFrame)
	for index := range uint16(samplerCount) {
		other := tuple
		other.SourcePort += 1 + index
		addSampler(other)
	}
	measure("other-flow-port", portIngress, frame)
	// The first packet takes the mark, and starts the flow's counter.
	addSampler(tuple).OfferMark(mark.Mark{Tag: 1}, 0, 0, 0)
	measure("traced-flow-port", portIngress, frame)
	measure("other-network-underlay", underlayIngress, tunnelFrame)
	tuple.Network = 7
	if _, err := h.AddTunnelCounter([]netip.Addr{tuple.Source}, false, []flow.Tuple{tuple}, nil); err != nil {
		b.Fatal(err)
	}
	measure("traced-flow-underlay", underlayIngress, tunnelFrame)
	scope, err := h.AddFingerprintScope(tuple.Network, tuple.Source, tuple.Destination)
	if err != nil {
		b.Fatal(err)
	}
	measure("fingerprinted-flow-underlay", underlayIngress, tunnelFrame)
	if err := scope.Close(); err != nil {
		b.Fatal(err)
	}
	tuple.SourcePort += samplerCount + 1
	otherFrame := buildTunnelFrame(7, packet.Build(nil, &packet.Template{Flow: tuple, Size: 100}))
	measure("other-flow-underlay", underlayIngress, otherFrame)
	measure("other-flow-egress", h.programs[Underlay][bpf.Egress], otherFrame)
}
