package agent_test

import (
	"fmt"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/flow"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// newBusyFixture returns an agent with 5,000 samplers on one port. The first one matches testPacket and has just marked it.
func newBusyFixture(tb testing.TB) *fixture {
	f := newFixture(tb, countingConfig, &fakeDatapath{})
	for index := range uint16(5000) {
		tuple := testPacket.Flow
		tuple.SourcePort += index
		f.startSampler(uint64(index)+1, tuple, 0.001, 300)
	}
	visit := f.ArriveFromPort(testPort, &testPacket)
	if !visit.IsMarked() {
		tb.Fatal("the first packet was not marked")
	}
	f.LeaveToTunnel(visit, "next", pb.Link_geneve, nil, &testPacket)
	f.relay(encodeMark(1), testPacket)
	return f
}

func makeUntracedPacket() *agent.Packet {
	packet := testPacket
	packet.Flow.Destination = netip.MustParseAddr("10.9.9.9")
	return &packet
}

func (f *fixture) forward(packet *agent.Packet) {
	f.LeaveToTunnel(f.ArriveFromPort(testPort, packet), "next", pb.Link_geneve, nil, packet)
}

func TestHooksAllocateNothingForUnmarkedPackets(t *testing.T) {
	f, untraced := newBusyFixture(t), makeUntracedPacket()
	allocationCount := testing.AllocsPerRun(1000, func() {
		f.forward(untraced)
		f.forward(&testPacket)
		f.LeaveToPort(f.ArriveFromTunnel("peer", pb.Link_geneve, nil, &testPacket), "vm-2/eth0", pb.Link_vm_port, &testPacket)
		visit := f.ArriveFromTunnel("peer", pb.Link_geneve, nil, untraced)
		f.LeaveToPort(visit, "vm-1/eth0", pb.Link_vm_port, untraced)
		f.Discard(visit, &agent.Drop{Reason: pb.DropReason_no_route}, untraced)
	})
	if markedCount := f.Stats().MarkedPacketCount; allocationCount != 0 || markedCount != 1 {
		t.Errorf("%g allocations and %d marks, expected 0 and 1", allocationCount, markedCount)
	}
}

// The samplers of other flows come and go, so slots are reused and the table is resized while packets are counted.
func TestMatchedCountIsExactWhileRulesChange(t *testing.T) {
	const senderCount, otherTraceCount = 3, 200
	forwarder := agent.New(agent.Config{Datapath: immediateDatapath{}, ArmPerTrace: true})
	defer forwarder.Close()
	session := forwarder.OpenSession(func() {})
	// subscribe returns the status of the sampler for selector.
	subscribe := func(tag uint64, selector flow.Selector) (status *pb.SamplerStatus) {
		sampler := &pb.Sampler{SamplerId: 1, Selector: selector.Proto(), MarksPerSecond: 1000, Window: int64(time.Hour), Lease: int64(time.Hour), MarkLimit: new(uint32(300))}
		for range 2 {
			session.Handle(&pb.CollectorMessage{Subscribes: []*pb.Subscribe{{Tag: tag, DriverId: 1, Lease: int64(time.Hour), Samplers: []*pb.Sampler{sampler}}}})
			for message := session.NextStatuses(); message != nil; message = session.NextStatuses() {
				for _, reply := range message.GetStatuses() {
					if reply.GetTag() == tag {
						status, sampler.GrantEpoch, sampler.Grants = reply.GetSamplers()[0], reply.GetEpoch(), []*pb.Range{{Count: 300}}
					}
				}
			}
		}
		return status
	}
	exact, prefix := testPacket.Flow.Selector(), testPacket.Flow.Selector()
	prefix.Destination = netip.PrefixFrom(prefix.Destination.Addr(), 24).Masked()
	selectors := []flow.Selector{exact, exact, prefix}
	for index, selector := range selectors {
		subscribe(uint64(index)+1, selector)
	}

	var sentCount atomic.Uint64
	var isDone atomic.Bool
	var senders sync.WaitGroup
	for range senderCount {
		senders.Go(func() {
			for ; !isDone.Load(); sentCount.Add(1) {
				forwarder.ArriveFromPort(testPort, &testPacket)
			}
		})
	}
	for round := range uint64(10) {
		releases := &pb.CollectorMessage{}
		for index := range uint64(otherTraceCount) {
			other, tag := exact, (round+1)*otherTraceCount+index
			other.SourcePort += uint16(index) + 1
			if matchedCount := subscribe(tag, other).GetMatchedCount(); matchedCount != 0 {
				t.Errorf("%d packets matched %s, expected 0", matchedCount, other)
			}
			releases.Releases = append(releases.Releases, &pb.Release{Tag: tag})
		}
		session.Handle(releases)
	}
	isDone.Store(true)
	senders.Wait()
	for index, selector := range selectors {
		if matchedCount := subscribe(uint64(index)+1, selector).GetMatchedCount(); matchedCount != sentCount.Load() {
			t.Errorf("%d packets matched %s, expected %d", matchedCount, selector, sentCount.Load())
		}
	}
}

// immediateDatapath has only testPort, and completes each call before it returns.
type immediateDatapath struct{}

func (immediateDatapath) LookupPort(string) (agent.PortID, bool)     { return testPort, true }
func (immediateDatapath) InstallRule(_ agent.Rule, done func(error)) { done(nil) }
func (immediateDatapath) RemoveRule(agent.Rule)                      {}
func (immediateDatapath) Drain(_ mark.Tag, done func())              { done() }
func (immediateDatapath) SendProbe(agent.Probe)                      {}

func BenchmarkUnmarkedPacket(b *testing.B) {
	idle, busy := newFixture(b, agent.Config{ArmPerTrace: true}, &fakeDatapath{}), newBusyFixture(b)
	for _, test := range []struct {
		name    string
		fixture *fixture
		packet  *agent.Packet
	}{{"no rules", idle, &testPacket}, {"5000 rules, other flow", busy, makeUntracedPacket()}, {"5000 rules, traced flow", busy, &testPacket}} {
		b.Run(test.name, func(b *testing.B) {
			for b.Loop() {
				test.fixture.forward(test.packet)
			}
		})
	}
}

// BenchmarkRuleChange replaces one of 5,000 traces at their first hop: a request, a grant and a release, with their replies.
func BenchmarkRuleChange(b *testing.B) {
	const traceCount = 5000
	f, tuple, tag := newBusyFixture(b), testPacket.Flow, uint64(traceCount)
	for b.Loop() {
		tag++
		tuple.SourcePort++
		f.startSampler(tag, tuple, 10, 300)
		f.session.Handle(&pb.CollectorMessage{Releases: []*pb.Release{{Tag: tag - traceCount}}})
	}
}

// steppedClock has the time that a benchmark gives it, and runs no timer.
type steppedClock struct{ now time.Duration }

func (c *steppedClock) Now() time.Duration                          { return c.now }
func (c *steppedClock) AfterFunc(time.Duration, func()) agent.Timer { return c }
func (*steppedClock) Stop() bool                                    { return true }

// BenchmarkEvenFlows sends 5,000 flows of 100 packets a second in turn, so that their state does not stay in the cache.
// A traced flow has 1% of its packets marked. The time includes those, and no reading of a real clock.
func BenchmarkEvenFlows(b *testing.B) {
	const flowCount = 5000
	for _, hasCounters := range []bool{false, true} {
		for name, destinationPort := range map[string]uint16{"traced": testPacket.Flow.DestinationPort, "untraced": 80} {
			b.Run(fmt.Sprintf("counters=%t/%s", hasCounters, name), func(b *testing.B) {
				clock, packet := &steppedClock{}, testPacket
				f := newFixture(b, agent.Config{ArmPerTrace: true, HooksAllPackets: hasCounters, Clock: clock}, &fakeDatapath{})
				for index := range uint16(flowCount) {
					packet.Flow.SourcePort = index + 1
					f.startSampler(uint64(index)+1, packet.Flow, 1, 10000)
				}
				send := func(index int) {
					clock.now += 10 * time.Millisecond / flowCount
					packet.Flow.SourcePort = uint16(index%flowCount) + 1
					f.forward(&packet)
				}
				for index := range 300 * flowCount {
					send(index)
				}
				packet.Flow.DestinationPort = destinationPort
				for index := 0; b.Loop(); index++ {
					send(index)
				}
			})
		}
	}
}
