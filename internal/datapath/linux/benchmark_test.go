package linux_test

import (
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"net"
	"net/netip"
	"os"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/link"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/curiocloud/hoptrace/flow"
	"github.com/curiocloud/hoptrace/internal/datapath/linux/bpf"
	"github.com/curiocloud/hoptrace/internal/lab/realnet/linuxhost"
	"github.com/curiocloud/hoptrace/internal/lab/realnet/netns"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const iperfPort = 5201

var modePattern = flag.String("modes", "", "regular expression that selects the modes of BenchmarkPath, besides off and foreign")

// The modes of BenchmarkPath. With unarmedMode the agents have --arm-ahead=false, and with otherFlowMode they
// trace another flow between the same guests. countingMode is tracingMode with one mark for each flow, so that only counters and
// fingerprints run. With foreignMode only two other hosts have agents, which are idle.
const (
	offMode       = "off"
	foreignMode   = "foreign"
	emptyMode     = "empty"
	idleMode      = "idle"
	unarmedMode   = "idle-unarmed"
	otherFlowMode = "other-flow"
	countingMode  = "counting"
	tracingMode   = "tracing"
)

// cost is one measurement of the path from guest to guest, by unit.
type cost map[string]float64

// BenchmarkPath measures two hosts in each mode. An iteration is one round of all modes; use -benchtime=15x. Each figure
// is the median of the rounds, and each percentage that of the changes from offMode in the same round.
//
// The hosts share a kernel, so each agent's tracepoints also run for the guest, the router and the other host. The first
// percentage includes that cost, which separate machines do not have. The second leaves it out: foreignMode gives the cost of
// all runs of the tracepoints, and the interfaces' counts give the share of those for another namespace's packets.
func BenchmarkPath(b *testing.B) {
	requireLinuxHost(b, "iperf3", "ping")
	b.Run("Geneve", func(b *testing.B) {
		measureModes(b, startPair(b), nil, emptyMode, idleMode, unarmedMode, otherFlowMode, countingMode, tracingMode)
	})
	// Here each mark is compact. The programs see whole buffers, as they do on NICs with segmentation and receive offload.
	b.Run("VXLAN", func(b *testing.B) {
		o := buildOverlay(b, overlayConfig{})
		requireSuccess(b, o.router.RunIP("link set uplink1 gso_max_segs 65535"))
		measureModes(b, o.getEnds(), o.router, idleMode, countingMode, tracingMode)
	})
	b.Run("VXLANWithoutReceiveOffload", func(b *testing.B) {
		o := buildOverlay(b, overlayConfig{})
		measureModes(b, o.getEnds(), o.router, idleMode, countingMode, tracingMode)
	})
}

// newSender returns a function that sends size bytes from the first guest, and returns when the second has read them. The whole path
// runs in the sender's system call.
func newSender(b *testing.B, client, server net.Conn, size int) func() {
	clientSocket, serverSocket, payload := detachSocket(b, client), detachSocket(b, server), make([]byte, size)
	return func() {
		_, writeError := unix.Write(clientSocket, payload)
		if _, _, err := unix.Recvfrom(serverSocket, payload, unix.MSG_WAITALL); err != nil || writeError != nil {
			b.Fatal(writeError, err)
		}
	}
}

// countTransmissions returns the buffers that the interfaces of namespaces have sent. A namespace may be nil.
func countTransmissions(b *testing.B, namespaces ...*netns.Namespace) (count float64) {
	for _, namespace := range slices.DeleteFunc(namespaces, func(namespace *netns.Namespace) bool { return namespace == nil }) {
		requireSuccess(b, namespace.Do(func() error {
			links, err := netlink.LinkList()
			for _, listed := range links {
				count += float64(listed.Attrs().Statistics.TxPackets)
			}
			return err
		}))
	}
	return count
}

// measureModes takes a nil router for hosts that are connected directly.
func measureModes(b *testing.B, hosts [2]*pairedHost, router *netns.Namespace, modes ...string) {
	_, err := hosts[1].guest.StartLogged(os.DevNull, nil, "iperf3", "--server", "--port", fmt.Sprint(iperfPort))
	requireSuccess(b, err)
	client, server, tuple := connectGuests(b, hosts, flow.TCP)
	sendBuffer := newSender(b, client, server, 32<<10)
	// The sender awaits each datagram. The guests' own counts would include the buffers of TCP.
	tuple.Protocol = flow.UDP
	client, server = dialAddresses(b, hosts, flow.UDP, netip.AddrPortFrom(tuple.Source, tuple.SourcePort), netip.AddrPortFrom(tuple.Destination, tuple.DestinationPort))
	sendPacket, costs := newSender(b, client, server, 64), map[string][]cost{}
	foreignHosts := startPair(b)
	modes = slices.DeleteFunc(modes, func(mode string) bool { return !regexp.MustCompile(*modePattern).MatchString(mode) })
	modes = append([]string{offMode, foreignMode}, modes...)
	foreignShares := map[string]float64{}
	countRuns := func() (own, all float64) {
		own = countTransmissions(b, hosts[0].Namespace, hosts[1].Namespace)
		return own, float64(len(hosts)) * (own + countTransmissions(b, hosts[0].guest, hosts[1].guest, router))
	}
	for b.Loop() {
		for _, mode := range modes {
			agentHosts := hosts
			if mode == foreignMode {
				agentHosts = foreignHosts
			}
			stop := startMode(b, agentHosts, mode, tuple)
			measured := cost{}
			for _, measure := range []func() cost{
				func() cost { return measurePackets(sendPacket) }, func() cost { return measureBuffers(sendBuffer) }, func() cost { return measureThroughput(b, hosts[0]) },
			} {
				startOwn, startAll := countRuns()
				part := measure()
				own, all := countRuns()
				for unit, value := range part {
					measured[unit], foreignShares[unit] = value, 1-(own-startOwn)/(all-startAll)
				}
			}
			costs[mode] = append(costs[mode], measured)
			stop()
		}
	}
	for _, mode := range modes {
		line := mode
		for _, unit := range slices.Sorted(maps.Keys(costs[mode][0])) {
			var values []float64
			for _, measured := range costs[mode] {
				values = append(values, measured[unit])
			}
			slices.Sort(values)
			foreignShare := foreignShares[unit]
			if mode == offMode || mode == unarmedMode {
				foreignShare = 0
			}
			line += fmt.Sprintf("; %.2f (%.2f to %.2f) %s, %+.1f%%, %+.1f%%", values[len(values)/2], values[0], values[len(values)-1], unit,
				computeMedianChange(costs, mode, unit, 0), computeMedianChange(costs, mode, unit, foreignShare))
		}
		b.Log(line)
	}
}

// computeMedianChange returns the median, over the rounds, of the percentage by which unit in mode exceeds that in offMode. It first
// subtracts foreignShare of the time that foreignMode adds.
func computeMedianChange(costs map[string][]cost, mode, unit string, foreignShare float64) float64 {
	// This converts a rate to a time, and back.
	convert := func(value float64) float64 {
		if strings.HasSuffix(unit, "/s") {
			return 1 / value
		}
		return value
	}
	var changes []float64
	for round, measured := range costs[mode] {
		baseline := costs[offMode][round][unit]
		foreignTime := foreignShare * (convert(costs[foreignMode][round][unit]) - convert(baseline))
		changes = append(changes, 100*(convert(convert(measured[unit])-foreignTime)/baseline-1))
	}
	slices.Sort(changes)
	return changes[len(changes)/2]
}

// detachSocket replaces connection by a blocking socket, whose packets do not wake Go's poller.
func detachSocket(b *testing.B, connection net.Conn) (descriptor int) {
	socket, err := connection.(syscall.Conn).SyscallConn()
	requireSuccess(b, err)
	requireSuccess(b, socket.Control(func(original uintptr) { descriptor, err = unix.FcntlInt(original, unix.F_DUPFD_CLOEXEC, 0) }))
	if _, isUDP := connection.(*net.UDPConn); isUDP && err == nil {
		// The segments of a TCP connection are compared at the end, and the poller sees few of them.
		err = connection.Close()
	}
	requireSuccess(b, err, unix.SetNonblock(descriptor, false))
	b.Cleanup(func() { _ = unix.Close(descriptor) })
	return descriptor
}

// startMode returns the function that ends the mode.
func startMode(b *testing.B, hosts [2]*pairedHost, mode string, tuple flow.Tuple) (stop func()) {
	var stops []func() error
	for _, h := range hosts {
		switch mode {
		case offMode:
		case emptyMode:
			stops = append(stops, attachEmptyPrograms(b, h)...)
		default:
			h.startAgent(b, "--nftables=false", fmt.Sprint("--arm-ahead=", mode != unarmedMode))
			stops = append(stops, func() error { return h.agent.SendSignal(syscall.SIGTERM) }, h.agent.Wait)
			if c := connectCollector(b, h.Dial); mode == unarmedMode {
				requireSuccess(b, c.connection.Send(&pb.CollectorMessage{Releases: []*pb.Release{{Tag: c.tag}}}))
			}
		}
	}
	other := tuple.Selector()
	other.SourcePort = 0
	switch mode {
	case unarmedMode:
		// The agents detach their tracepoints within 3 s of the release.
		time.Sleep(3500 * time.Millisecond)
	case otherFlowMode:
		other.Protocol, other.DestinationPort = flow.ICMP, 0
		openBenchmarkSamplers(b, hosts[0], 1, other)
		_, err := hosts[0].guest.Run(nil, "ping", "-c", "1", guestAddresses[1].String())
		requireSuccess(b, err)
	case countingMode, tracingMode:
		other.Protocol = flow.TCP
		bulk := other
		bulk.DestinationPort = iperfPort
		openBenchmarkSamplers(b, hosts[0], map[string]uint32{countingMode: 1, tracingMode: uint32(mark.MaxPacketID)}[mode], tuple.Selector(), other, bulk)
	}
	return func() {
		for _, stop := range stops {
			requireSuccess(b, stop())
		}
	}
}

// openBenchmarkSamplers traces each of selectors at the default rate, for markCount marks.
func openBenchmarkSamplers(b *testing.B, h *pairedHost, markCount uint32, selectors ...flow.Selector) {
	for index, selector := range selectors {
		c := connectCollector(b, h.Dial)
		c.tag += uint64(index)
		c.subscribe()
		if c.openSampler(selector, markCount, 10); c.getSampler().GetState() != pb.SamplerState_sampler_open {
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

// measureDelays returns the sorted durations of count calls of send, and their sum.
func measureDelays(count int, send func()) (delays []time.Duration, elapsed time.Duration) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	for range count / 10 {
		send()
	}
	delays = make([]time.Duration, count)
	start := time.Now()
	for index := range delays {
		send()
		delays[index] = time.Since(start) - elapsed
		elapsed += delays[index]
	}
	slices.Sort(delays)
	return delays, elapsed
}

func measurePackets(sendPacket func()) cost {
	const packetCount = 50000
	delays, elapsed := measureDelays(packetCount, sendPacket)
	return cost{"kpackets/s": packetCount / elapsed.Seconds() / 1e3, "p50-µs": float64(delays[packetCount/2]) / 1e3, "p99-µs": float64(delays[packetCount*99/100]) / 1e3}
}

func measureBuffers(sendBuffer func()) cost {
	const bufferCount = 10000
	delays, _ := measureDelays(bufferCount, sendBuffer)
	return cost{"buffer-p50-µs": float64(delays[bufferCount/2]) / 1e3, "buffer-p99-µs": float64(delays[bufferCount*99/100]) / 1e3}
}

func measureThroughput(b *testing.B, sender *pairedHost) cost {
	output, err := sender.guest.Run(nil, "iperf3", "--client", guestAddresses[1].String(), "--port", fmt.Sprint(iperfPort), "--time", "1", "--json", "--affinity", formatAffinity(b))
	var report struct {
		End struct {
			Received struct {
				BitsPerSecond float64 `json:"bits_per_second"`
			} `json:"sum_received"`
		}
	}
	requireSuccess(b, err, json.Unmarshal([]byte(output), &report))
	return cost{"Gbit/s": report.End.Received.BitsPerSecond / 1e9}
}

// formatAffinity returns the first two CPUs of this process, for the client and the server of iperf3.
func formatAffinity(b *testing.B) string {
	var allowed unix.CPUSet
	requireSuccess(b, unix.SchedGetaffinity(0, &allowed))
	var cpuNumbers []int
	for number := 0; len(cpuNumbers) < allowed.Count(); number++ {
		if allowed.IsSet(number) {
			cpuNumbers = append(cpuNumbers, number)
		}
	}
	return fmt.Sprintf("%d,%d", cpuNumbers[0], cpuNumbers[1%len(cpuNumbers)])
}
