package linux_test

import (
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/link"
	"github.com/vishvananda/netlink"

	"github.com/curiocloud/hoptrace/flow"
	"github.com/curiocloud/hoptrace/internal/lab/realnet/linuxhost"
	"github.com/curiocloud/hoptrace/internal/linux/bpf"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	iperfPort          = 5201
	measuredRoundCount = 9
)

// cost is one measurement of the path from guest to guest.
type cost struct{ gigabitsPerSecond, packetNanoseconds, p99Microseconds float64 }

// BenchmarkPath measures two hosts with the agents off, with empty programs at the same hooks, idle, and tracing the
// measured flows. The modes alternate, and each figure is the median of its rounds. The programs of both hosts run on
// one kernel, so each packet passes twice the tracepoint programs that two machines would run.
func BenchmarkPath(b *testing.B) {
	requireLinuxHost(b, "iperf3")
	hosts := startPair(b)
	_, err := hosts[1].guest.StartLogged(os.DevNull, nil, "iperf3", "--server", "--port", fmt.Sprint(iperfPort))
	requireSuccess(b, err)
	client, server, tuple := connectGuests(b, hosts, flow.UDP)
	payload := make([]byte, 64)
	// The whole path runs in the sender's system call, so the packet has arrived when that returns.
	sendPacket := func() {
		_, writeError := client.Write(payload)
		if _, err := server.Read(payload); err != nil || writeError != nil {
			b.Fatal(writeError, err)
		}
	}
	modes, costs := []string{"off", "empty", "idle", "tracing"}, map[string][]cost{}
	for range measuredRoundCount {
		for _, mode := range modes {
			stop := startMode(b, hosts, mode, tuple)
			costs[mode] = append(costs[mode], measureCost(b, hosts[0], sendPacket))
			stop()
		}
	}
	for _, mode := range modes {
		describe := func(unit string, get func(cost) float64) string {
			var values []float64
			for _, measured := range costs[mode] {
				values = append(values, get(measured))
			}
			slices.Sort(values)
			b.ReportMetric(values[len(values)/2], mode+"-"+unit)
			return fmt.Sprintf("%.1f (%.1f to %.1f) %s", values[len(values)/2], values[0], values[len(values)-1], unit)
		}
		b.Log(mode, describe("Gbit/s", func(c cost) float64 { return c.gigabitsPerSecond }), describe("ns/packet", func(c cost) float64 { return c.packetNanoseconds }),
			describe("p99-µs", func(c cost) float64 { return c.p99Microseconds }))
	}
}

// startMode returns the function that ends the mode.
func startMode(b *testing.B, hosts [2]*pairedHost, mode string, tuple flow.Tuple) (stop func()) {
	var stops []func() error
	for index, h := range hosts {
		switch mode {
		case "off":
		case "empty":
			stops = append(stops, attachEmptyPrograms(b, h)...)
		default:
			h.startAgent(b, "--nftables=false")
			stops = append(stops, func() error { return h.agent.SendSignal(syscall.SIGTERM) }, h.agent.Wait)
			if connectCollector(b, h.Dial); mode == "tracing" && index == 0 {
				openBenchmarkSamplers(b, h, tuple)
			}
		}
	}
	return func() {
		for _, stop := range stops {
			requireSuccess(b, stop())
		}
	}
}

// openBenchmarkSamplers traces the flow of tuple and that of iperf3, at the default rate.
func openBenchmarkSamplers(b *testing.B, h *pairedHost, tuple flow.Tuple) {
	bulk := tuple.Selector()
	bulk.Protocol, bulk.SourcePort, bulk.DestinationPort = flow.TCP, 0, iperfPort
	for index, selector := range []flow.Selector{tuple.Selector(), bulk} {
		c := connectCollector(b, h.Dial)
		c.tag += uint64(index)
		c.subscribe()
		if c.openSampler(selector, uint32(mark.MaxPacketID), 10); c.getSampler().GetState() != pb.SamplerState_sampler_open {
			b.Fatalf("the sampler is {%v}", c.getSampler())
		}
	}
}

func attachEmptyPrograms(b *testing.B, h *pairedHost) (closers []func() error) {
	load := func(spec ebpf.ProgramSpec, result int32) *ebpf.Program {
		program, err := bpf.LoadProgram(spec, func(builder *bpf.Builder) { builder.Return(result) })
		requireSuccess(b, err)
		closers = append(closers, program.Close)
		return program
	}
	for _, tracepoint := range []string{"kfree_skb", "net_dev_start_xmit", "net_dev_xmit"} {
		attached, err := link.AttachTracing(link.TracingOptions{Program: load(ebpf.ProgramSpec{Type: ebpf.Tracing, AttachType: ebpf.AttachTraceRawTp, AttachTo: tracepoint}, 0)})
		requireSuccess(b, err)
		closers = append(closers, attached.Close)
	}
	classifier := load(ebpf.ProgramSpec{Type: ebpf.SchedCLS}, bpf.Continue)
	for name, directions := range map[string][]bpf.Direction{"tap0": {bpf.Ingress, bpf.Egress}, "eth0": {bpf.Ingress, bpf.Egress}, linuxhost.TunnelInterface: {bpf.Egress}} {
		for _, direction := range directions {
			requireSuccess(b, h.Do(func() error {
				device, err := netlink.LinkByName(name)
				if err != nil {
					return err
				}
				attached, err := bpf.Attach(classifier, device.Attrs().Index, direction)
				closers = append(closers, attached.Close)
				return err
			}))
		}
	}
	return closers
}

func measureCost(b *testing.B, sender *pairedHost, sendPacket func()) (measured cost) {
	const packetCount = 30000
	delays := make([]time.Duration, packetCount)
	for index := range delays {
		start := time.Now()
		sendPacket()
		delays[index] = time.Since(start)
	}
	slices.Sort(delays)
	measured.packetNanoseconds, measured.p99Microseconds = float64(delays[packetCount/2]), float64(delays[packetCount*99/100])/1e3

	output, err := sender.guest.Run(nil, "iperf3", "--client", guestAddresses[1].String(), "--port", fmt.Sprint(iperfPort), "--time", "1", "--json")
	var report struct {
		End struct {
			Received struct {
				BitsPerSecond float64 `json:"bits_per_second"`
			} `json:"sum_received"`
		}
	}
	requireSuccess(b, err, json.Unmarshal([]byte(output), &report))
	measured.gigabitsPerSecond = report.End.Received.BitsPerSecond / 1e9
	return measured
}
