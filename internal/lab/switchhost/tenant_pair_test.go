package switchhost

import (
	"fmt"
	"os"
	"strconv"
	"time"

	"golang.org/x/sys/unix"

	"github.com/curiocloud/hoptrace/internal/lab/packet"
	"github.com/curiocloud/hoptrace/internal/lab/traffic"
	"github.com/curiocloud/hoptrace/internal/security/pki"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// tenantPair is a process with two switches, across which tenantFlowCount flows run.
type tenantPair struct {
	*testProcess
	lab       *testLab
	switchIDs []string
	flows     []traffic.Flow

	mode tracingMode
	// collectors has a connection for each switch if there are traces. Nothing reads from them.
	collectors []*agentClient
	// marksPerSecond is the mean of the traces. All marks go to those whose tag is a multiple of markingStride.
	marksPerSecond float64
	markingStride  uint64
	// The tenantFlowCount traces from firstTag on stay. lastTag is the one that changeRules replaces.
	firstTag, lastTag uint64
}

// startTenantPairs returns as many pairs as there are tracingModes. The flows of each offer packetsPerSecond.
func startTenantPairs(lab *testLab, packetsPerSecond float64) (pairs []*tenantPair) {
	for range tracingModes {
		process := lab.spawn(lab.newProcess(), "switch")
		pair := &tenantPair{testProcess: process, lab: lab, switchIDs: []string{process.config.Name + "-a", process.config.Name + "-b"}}
		setup := Setup{Switches: pair.switchIDs, PollInterval: 1, MeasureWorkers: true, ArmAhead: !*armPerTrace}
		for _, id := range pair.switchIDs {
			lab.addSwitch(id, packet.GenevePort)
		}
		for id := packet.FlowID(1); id <= tenantFlowCount; id++ {
			pathFlow, tables := buildPath(id, pair.switchIDs, pb.Link_geneve)
			pathFlow.PacketsPerSecond = packetsPerSecond / tenantFlowCount
			pair.flows, setup.Initial.ApplyTables = append(pair.flows, pathFlow), append(setup.Initial.ApplyTables, tables...)
		}
		lab.check(lab.tryStart(process, setup))
		pairs = append(pairs, pair)
	}
	for _, pair := range pairs {
		lab.update(pair.testProcess, Update{StartFlows: pair.flows})
	}
	return pairs
}

// setMode releases the traces of the previous mode, and arms those of mode.
func (p *tenantPair) setMode(mode tracingMode, marksPerSecond float64, markingStride uint64) {
	releases := &pb.CollectorMessage{Releases: []*pb.Release{{Tag: p.lastTag}}}
	for index := range uint64(tenantFlowCount) {
		releases.Releases = append(releases.Releases, &pb.Release{Tag: p.firstTag + index})
	}
	for _, collector := range p.collectors {
		p.lab.check(collector.Send(releases))
	}
	p.lab.waitUntil("the traces are released", func() bool { return p.getStats().Agents.TraceCount == 0 })
	for _, collector := range p.collectors {
		p.lab.check(collector.Close())
	}
	p.mode, p.marksPerSecond, p.markingStride, p.collectors = mode, marksPerSecond, markingStride, nil
	p.firstTag, p.lastTag = p.lastTag+1, p.lastTag+1+tenantFlowCount
	if !mode.isOff() {
		p.collectors = []*agentClient{p.armFlows(0), p.armFlows(1)}
	}
}

func (p *tenantPair) getStats() Stats { return p.lab.getStats(p.testProcess) }

func (p *tenantPair) sendSignal(signal unix.Signal) { p.lab.check(p.command.Process.Signal(signal)) }

// buildSubscribe returns the request for tag at the hop with hopIndex. The first hop gets a sampler.
func (p *tenantPair) buildSubscribe(tag uint64, hopIndex int, epoch uint64) *pb.Subscribe {
	request := &pb.Subscribe{Tag: tag, DriverId: 1, Lease: int64(time.Hour), FlushInterval: int64(time.Second)}
	if hopIndex == 0 {
		selector := testTuple.Selector()
		if p.mode != modeTraced {
			selector.SourcePort++
		}
		marksPerSecond := p.marksPerSecond * float64(p.markingStride)
		if tag%p.markingStride != 0 {
			marksPerSecond = 1 / time.Hour.Seconds()
		}
		request.Samplers = []*pb.Sampler{{
			SamplerId: 1, Port: p.flows[tag%tenantFlowCount].Port, Selector: selector.Proto(), MarksPerSecond: marksPerSecond,
			Window: int64(time.Hour), Lease: int64(time.Hour), GrantEpoch: epoch, Grants: []*pb.Range{{Count: 300}}, MarkLimit: new(uint32(300)),
		}}
	}
	return request
}

// armFlows arms one trace for each flow at the hop with hopIndex, and grants its marks. It then reads no more.
func (p *tenantPair) armFlows(hopIndex int) *agentClient {
	lab := p.lab
	client, err := lab.dialAgent(p.switchIDs[hopIndex], pki.RoleCollector)
	lab.check(err)
	requests, epochs := &pb.CollectorMessage{}, map[uint64]uint64{}
	for tag := p.firstTag; tag < p.firstTag+tenantFlowCount; tag++ {
		requests.Subscribes = append(requests.Subscribes, p.buildSubscribe(tag, hopIndex, 0))
	}
	lab.check(client.Send(requests))
	for len(epochs) < tenantFlowCount {
		for _, status := range client.receiveMessage().GetStatuses() {
			if status.GetState() == pb.ArmState_armed {
				epochs[status.GetTag()] = status.GetEpoch()
			}
		}
	}
	for index, request := range requests.Subscribes {
		requests.Subscribes[index] = p.buildSubscribe(request.GetTag(), hopIndex, epochs[request.GetTag()])
	}
	if p.mode != modeUngranted {
		lab.check(client.Send(requests))
	}
	lab.check(client.SetDeadline(time.Time{}))
	return client
}

// changeRules arms a new trace and releases the previous one at each switch of pairs that has traces, once each
// ruleChangeInterval for duration.
func changeRules(duration time.Duration, pairs ...*tenantPair) {
	startTime := time.Now()
	for elapsed := ruleChangeInterval; elapsed <= duration; elapsed += ruleChangeInterval {
		for _, p := range pairs {
			p.lastTag++
			for hopIndex, collector := range p.collectors {
				p.lab.check(collector.Send(&pb.CollectorMessage{
					Subscribes: []*pb.Subscribe{p.buildSubscribe(p.lastTag, hopIndex, 0)}, Releases: []*pb.Release{{Tag: p.lastTag - 1}},
				}))
			}
		}
		time.Sleep(elapsed - time.Since(startTime))
	}
}

// pinToOneCPU moves every thread of the process to the last CPU that this one may use.
func (p *tenantPair) pinToOneCPU() {
	lab := p.lab
	var allowed, pinned unix.CPUSet
	lab.check(unix.SchedGetaffinity(0, &allowed))
	for cpu, seenCount := 0, 0; seenCount < allowed.Count(); cpu++ {
		if allowed.IsSet(cpu) {
			seenCount++
			pinned.Zero()
			pinned.Set(cpu)
		}
	}
	threads, err := os.ReadDir(fmt.Sprintf("/proc/%d/task", p.command.Process.Pid))
	lab.check(err)
	for _, thread := range threads {
		threadID, err := strconv.Atoi(thread.Name())
		lab.check(err)
		lab.check(unix.SchedSetaffinity(threadID, &pinned))
	}
}

func (p *tenantPair) verifyNoLoss() {
	lab := p.lab
	var stop Update
	for index := range p.flows {
		stop.StopFlows = append(stop.StopFlows, p.flows[index].ID)
	}
	lab.update(p.testProcess, stop)
	lab.waitUntil("every packet of "+p.config.Name+" has been delivered", func() bool {
		stats := p.getStats()
		return stats.Guests.ReceivedCount == stats.Guests.SentCount && stats.Unmarked.Altered == 0
	})
}
