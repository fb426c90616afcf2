package vswitch_test

import (
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/flow"
	"github.com/curiocloud/hoptrace/internal/lab/packet"
	"github.com/curiocloud/hoptrace/internal/lab/vswitch"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	armedTraceCount = 5000
	tenantFlowCount = 10000
	firstSourcePort = 1024
	hostPortCount   = 74 // 3M VMs on 40,600 switches.
	// ruleChangeInterval replaces 170 traces a second, the rate of the whole fleet at peak.
	ruleChangeInterval = time.Second / 170
	// sliceDuration is short because the speed of a shared machine varies by 20% from one second to the next.
	sliceDuration = 3 * ruleChangeInterval
)

// tracingMode is the state of the agents during a measurement.
type tracingMode string

const (
	// modeOff has no agent. modeOffAgain is the same, and shows the spread of the measurement.
	modeOff      tracingMode = "off"
	modeOffAgain tracingMode = "off-again"
	// modeArmed has armedTraceCount traces of flows without traffic, and in modeMarking they mark the busiest flows.
	modeArmed   tracingMode = "armed"
	modeMarking tracingMode = "marking"
)

var tracingModes = [...]tracingMode{modeOff, modeOffAgain, modeArmed, modeMarking}

// tenantPath is two hosts that forward Zipf-distributed flows through the spoof check, an ACL, a route and Geneve.
type tenantPath struct {
	sender, receiver *vswitch.Switch
	portNames        []string
	frames           [][]byte
	schedule         []uint16 // Indexes into frames.
	// socket is nil for an underlay in memory. Otherwise each datagram passes through the kernel, back to socket.
	socket        *net.UDPConn
	receiveBuffer []byte
}

func makeTenantFlow(index int) flow.Tuple {
	portIndex := byte(index % hostPortCount)
	return flow.Tuple{
		Protocol: flow.UDP, Network: tenantNetwork, SourcePort: uint16(firstSourcePort + index), DestinationPort: 443,
		Source: netip.AddrFrom4([4]byte{10, 0, 1, portIndex}), Destination: netip.AddrFrom4([4]byte{10, 0, 2, portIndex}),
	}
}

func newTenantPath(t testing.TB) *tenantPath {
	path := &tenantPath{receiveBuffer: make([]byte, 2048)}
	clock := agent.NewSystemClock()
	path.sender = vswitch.New(vswitch.Config{ID: "a", Clock: clock, Underlay: path})
	path.receiver = vswitch.New(vswitch.Config{ID: "b", Clock: clock, Underlay: path})
	for index := range hostPortCount {
		path.portNames = append(path.portNames, fmt.Sprintf("vm-%d/eth0", index))
	}
	for subnet, s := range map[byte]*vswitch.Switch{1: path.sender, 2: path.receiver} {
		tables := newRouteTables(newRoute("10.0.0.0/16", newGeneveHop("b")))
		tables.ACLGroups = []vswitch.ACLGroup{denyWeb}
		for index, name := range path.portNames {
			tables.Ports = append(tables.Ports, vswitch.Port{
				Name: name, Network: tenantNetwork, Addresses: []netip.Addr{netip.AddrFrom4([4]byte{10, 0, subnet, byte(index)})},
				SpoofCheck: true, IngressGroups: []string{"web"}, EgressGroups: []string{"web"},
			})
		}
		if err := s.Apply(tables); err != nil {
			t.Fatal(err)
		}
	}
	for index := range tenantFlowCount {
		path.frames = append(path.frames, packet.Build(nil, &packet.Template{Flow: makeTenantFlow(index), Size: 128}))
	}
	zipf := rand.NewZipf(rand.New(rand.NewPCG(1, 2)), 1.1, 1, tenantFlowCount-1)
	for range 1 << 18 {
		path.schedule = append(path.schedule, uint16(zipf.Uint64()))
	}
	return path
}

func (p *tenantPath) Send(_ string, _ pb.Link, datagram []byte) error {
	if p.socket == nil {
		p.receiver.ReceiveFromTunnel("a", datagram, 0)
		return nil
	}
	if _, err := p.socket.WriteToUDPAddrPort(datagram, p.socket.LocalAddr().(*net.UDPAddr).AddrPort()); err != nil {
		return err
	}
	size, err := p.socket.Read(p.receiveBuffer)
	p.receiver.ReceiveFromTunnel("a", p.receiveBuffer[:size], 0)
	return err
}

// DrainReceiveQueue has no datagram to wait for, because Send returns only after the receiver has.
func (*tenantPath) DrainReceiveQueue(done func()) { done() }

func (p *tenantPath) forwardPacket(t testing.TB, packetIndex int) {
	flowIndex := int(p.schedule[packetIndex%len(p.schedule)])
	if err := p.sender.ReceiveFromPort(p.portNames[flowIndex%hostPortCount], p.frames[flowIndex]); err != nil {
		t.Fatal(err)
	}
}

// armedAgents is the agents of a tenantPath, with collectors that never read a record.
type armedAgents struct {
	path                           *tenantPath
	sender, receiver               *agent.Agent
	senderSession, receiverSession *agent.Session
	firstFlowIndex                 int
	nextTag                        mark.Tag
}

func (p *tenantPath) startAgents(t testing.TB, mode tracingMode) *armedAgents {
	newAgent := func(datapath agent.Datapath) *agent.Agent {
		return agent.New(agent.Config{Datapath: datapath, ArmPerTrace: true, HooksAllPackets: true})
	}
	agents := &armedAgents{path: p, sender: p.sender.StartAgent(newAgent), receiver: p.receiver.StartAgent(newAgent), nextTag: 1}
	agents.senderSession, agents.receiverSession = agents.sender.OpenSession(func() {}), agents.receiver.OpenSession(func() {})
	if mode == modeArmed {
		agents.firstFlowIndex = tenantFlowCount
	}
	for range armedTraceCount {
		agents.addTrace()
	}
	if senderCount, receiverCount := p.sender.RuleCount(), p.receiver.RuleCount(); senderCount != 2*armedTraceCount || receiverCount != armedTraceCount {
		t.Fatalf("rule counts are %d and %d, expected %d and %d", senderCount, receiverCount, 2*armedTraceCount, armedTraceCount)
	}
	return agents
}

func (p *tenantPath) stopAgents() {
	p.sender.StopAgent()
	p.receiver.StopAgent()
}

func (a *armedAgents) addTrace() {
	flowIndex, request := a.firstFlowIndex+int(a.nextTag-1)%armedTraceCount, newSubscribe(a.nextTag)
	a.nextTag++
	subscribe(a.receiverSession, request)
	sampler := newSampler(a.path.portNames[flowIndex%hostPortCount], makeTenantFlow(flowIndex).Selector(), subscribe(a.senderSession, request).GetEpoch(), 300)
	// The modes share the time, so this is 10 marks for each second in which the mode runs.
	sampler.MarksPerSecond, request.Samplers = 10.0/float64(len(tracingModes)), []*pb.Sampler{sampler}
	subscribe(a.senderSession, request)
}

// replaceOldestTraces makes the rule changes of one slice, at their rate.
func (a *armedAgents) replaceOldestTraces() {
	for range sliceDuration / ruleChangeInterval {
		release := &pb.CollectorMessage{Releases: []*pb.Release{{Tag: uint64(a.nextTag - armedTraceCount)}}}
		a.senderSession.Handle(release)
		a.receiverSession.Handle(release)
		a.addTrace()
		time.Sleep(ruleChangeInterval / 2)
	}
}

// modeRun accumulates the slices of one mode in one round.
type modeRun struct {
	path        *tenantPath
	agents      *armedAgents // Nil if tracing is off.
	packetCount int
	duration    time.Duration
	// delays are those of a sample of the unmarked packets.
	delays []time.Duration
}

// runSlice forwards packets for sliceDuration, or until the concurrent rule changes and garbage collection have
// ended. A switch without an agent allocates nothing, so it has no garbage collection.
func (r *modeRun) runSlice(b *testing.B, collectsGarbage bool) {
	var pendingCount atomic.Int32
	runConcurrently := func(task func()) {
		pendingCount.Add(1)
		go func() { task(); pendingCount.Add(-1) }()
	}
	if r.agents != nil {
		if runConcurrently(r.agents.replaceOldestTraces); collectsGarbage {
			runConcurrently(runtime.GC)
		}
	}
	const delaySampleInterval = 16
	start, elapsed := time.Now(), time.Duration(0)
	for elapsed < sliceDuration || pendingCount.Load() > 0 {
		for range delaySampleInterval - 1 {
			r.forwardPacket(b)
		}
		unmarkedCount, sendTime := r.path.sender.Counters().FromPorts, time.Since(start)
		r.forwardPacket(b)
		if elapsed = time.Since(start); r.path.sender.Counters().FromPorts > unmarkedCount {
			r.delays = append(r.delays, elapsed-sendTime)
		}
	}
	r.duration += elapsed
}

func (r *modeRun) forwardPacket(b *testing.B) {
	r.path.forwardPacket(b, r.packetCount)
	r.packetCount++
}

func (r *modeRun) computeRate() float64 { return float64(r.packetCount) / r.duration.Seconds() }

// runRound runs about one second of each mode, in alternating slices. It fails if an unmarked packet is lost or changed.
func runRound(b *testing.B, socket *net.UDPConn) (runs [len(tracingModes)]modeRun) {
	for index, mode := range tracingModes {
		run := &runs[index]
		run.path, run.delays = newTenantPath(b), make([]time.Duration, 0, 1<<17)
		if run.path.socket = socket; mode == modeArmed || mode == modeMarking {
			run.agents = run.path.startAgents(b, mode)
		}
	}
	runtime.GC()
	for sliceIndex := range int(time.Second / sliceDuration) {
		for _, index := range rand.Perm(len(runs)) {
			runs[index].runSlice(b, sliceIndex == 10)
		}
	}
	for index := range runs {
		path := runs[index].path
		path.stopAgents()
		if sent, received := path.sender.Counters(), path.receiver.Counters(); received.ToPorts != sent.FromPorts || received.Altered != 0 {
			b.Fatalf("mode %s: counters are %+v and %+v, expected every unmarked packet delivered unchanged", tracingModes[index], sent, received)
		}
	}
	return runs
}

// BenchmarkTenantTraffic compares the tracing modes on one forwarding goroutine. Use -benchtime 9x for 9 rounds.
func BenchmarkTenantTraffic(b *testing.B) {
	socket, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		b.Fatal(err)
	}
	defer socket.Close()
	b.Run("memory", func(b *testing.B) { compareModes(b, nil) })
	b.Run("udp", func(b *testing.B) { compareModes(b, socket) })
}

func compareModes(b *testing.B, socket *net.UDPConn) {
	var results [len(tracingModes)]struct{ rates, ratios, p99Delays, markRates []float64 }
	for b.Loop() {
		runs := runRound(b, socket)
		for index := range runs {
			run, result := &runs[index], &results[index]
			slices.Sort(run.delays)
			result.rates, result.ratios = append(result.rates, run.computeRate()), append(result.ratios, run.computeRate()/runs[0].computeRate())
			result.p99Delays = append(result.p99Delays, float64(run.delays[len(run.delays)*99/100]))
			result.markRates = append(result.markRates, float64(uint64(run.packetCount)-run.path.sender.Counters().FromPorts)/run.duration.Seconds())
		}
	}
	for index, result := range results {
		b.Logf("%-9s packets/s %s, ratio to off %s, unmarked p99 ns %s, marks/s %s", tracingModes[index], formatSpread("%.0f", result.rates),
			formatSpread("%.3f", result.ratios), formatSpread("%.0f", result.p99Delays), formatSpread("%.0f", result.markRates))
	}
}

// formatSpread returns the median of values and their range.
func formatSpread(format string, values []float64) string {
	slices.Sort(values)
	return fmt.Sprintf(format+" ("+format+" to "+format+")", values[len(values)/2], values[0], values[len(values)-1])
}

// BenchmarkHooks measures the two hooks that an unmarked packet passes in one switch.
func BenchmarkHooks(b *testing.B) {
	for _, mode := range []tracingMode{modeArmed, modeMarking} {
		path := newTenantPath(b)
		agents := path.startAgents(b, mode)
		// A switch has just written the packet, so it is in the cache. Flows of one port differ only in the source port.
		var packets [hostPortCount]agent.Packet
		for index := range packets {
			packets[index].Flow = makeTenantFlow(index)
		}
		current := packets[0]
		b.Run(string(mode)+"/port", func(b *testing.B) {
			for index := 0; b.Loop(); index++ {
				flowIndex := path.schedule[index&(len(path.schedule)-1)]
				arrived := &packets[flowIndex%hostPortCount]
				arrived.Flow.SourcePort = firstSourcePort + flowIndex
				visit := agents.sender.ArriveFromPort(agent.PortID(flowIndex%hostPortCount+1), arrived)
				agents.sender.LeaveToTunnel(visit, "b", pb.Link_geneve, nil, arrived)
			}
		})
		b.Run(string(mode)+"/tunnel", func(b *testing.B) {
			for b.Loop() {
				agents.receiver.LeaveToPort(agents.receiver.ArriveFromTunnel("a", pb.Link_geneve, nil, &current), serverPort, pb.Link_vm_port, &current)
			}
		})
		path.stopAgents()
	}
}

// BenchmarkForward measures one unmarked packet through two switches without agents.
func BenchmarkForward(b *testing.B) {
	path := newTenantPath(b)
	for index := 0; b.Loop(); index++ {
		path.forwardPacket(b, index)
	}
}

// BenchmarkHostMemory reports the heap of an idle host with its ports, its routes and its agent.
func BenchmarkHostMemory(b *testing.B) {
	var hosts []*vswitch.Switch
	var before, after runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&before)
	for b.Loop() {
		tables := newRouteTables(newRoute("0.0.0.0/0", newGeneveHop("b")), newRoute("10.0.2.9/32", newGeneveHop("c")))
		for index := range hostPortCount {
			tables.Ports = append(tables.Ports, newPort(fmt.Sprintf("vm-%07d/eth0", index), fmt.Sprint("10.0.1.", index)))
		}
		host := newUnconnectedSwitch(b, tables)
		host.StartAgent(func(datapath agent.Datapath) *agent.Agent {
			return agent.New(agent.Config{Datapath: datapath, ArmPerTrace: true, HooksAllPackets: true})
		})
		hosts = append(hosts, host)
	}
	runtime.GC()
	runtime.ReadMemStats(&after)
	b.ReportMetric(float64(after.HeapAlloc-before.HeapAlloc)/float64(len(hosts)), "bytes/host")
	runtime.KeepAlive(hosts)
}
