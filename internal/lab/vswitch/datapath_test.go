package vswitch_test

import (
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/internal/lab/packet"
	"github.com/curiocloud/hoptrace/internal/lab/vswitch"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestProbes(t *testing.T) {
	for _, test := range []struct {
		name           string
		configure      func(n *network)
		expectedEvents []string
	}{
		{"healthy", func(*network) {}, healthyEvents},
		{
			"fault for the flow", func(n *network) {
				n.inject("b", vswitch.Fault{Kind: vswitch.FaultDrop, Flows: []packet.FlowID{testFlowID}})
			},
			[]string{sentToB, silentDropAtB},
		},
		{
			"mark stripped", func(n *network) { n.inject("b", vswitch.Fault{Kind: vswitch.FaultStripMark, OnLink: true}) },
			[]string{sentToB, sentToC + " link=absent", deliveredNoMark},
		},
		{
			"mark corrupted", func(n *network) { n.inject("b", vswitch.Fault{Kind: vswitch.FaultCorruptMark}) },
			[]string{sentToB, sentToC + " mark=corrupt", deliveredAtC + " mark=corrupt unlogged"},
		},
		{"plain VXLAN", func(n *network) { n.apply("b", newMTUTables(pb.Link_vxlan, 0)) }, []string{sentToB, "b withheld mark=absent"}},
		{"no agent", func(n *network) { n.switches["b"].StopAgent() }, []string{sentToB, "b withheld mark=absent unlogged"}},
	} {
		t.Run(test.name, func(t *testing.T) {
			runNetwork(t, func(n *network) {
				test.configure(n)
				n.startTrace(testFlow, 1, true)
				n.checkEvents(test.expectedEvents...)
				n.checkDeliveryCount(0)
				if sum := n.sumCounters(); sum != (vswitch.Counters{}) || !n.events[0].Probe {
					n.t.Errorf("counters are %+v and the first event is %+v, expected no tenant packet and a probe", sum, n.events[0])
				}
			})
		})
	}
}

func TestProbeCreatesNoSession(t *testing.T) {
	runNetwork(t, func(n *network) {
		n.addGateway(1)
		n.startTrace(outboundFlow, 1, true)
		n.checkEvents(sentToB, "b delivered external")
		n.checkDeliveryCount(0)
		other := outboundFlow
		other.SourcePort++
		n.send(packet.Template{Flow: other}, 1)
		n.checkDeliveryCount(1) // The only public port was still free.
	})
}

// measureDrain returns the virtual time that Drain takes at the switch b, or -1 if it does not complete.
func (n *network) measureDrain(tag mark.Tag, whileWaiting func()) time.Duration {
	var duration atomic.Int64
	duration.Store(-1)
	start := time.Now()
	n.agents["b"].datapath.Drain(tag, func() { duration.Store(int64(time.Since(start))) })
	whileWaiting()
	n.waitUntilIdle()
	return time.Duration(duration.Load())
}

func TestDrainWaitsForTheQueuedPacketsOfItsTag(t *testing.T) {
	type fault = vswitch.Fault
	newQueue := func(position pb.Queue) fault {
		return fault{ID: "queue", Kind: vswitch.FaultExhaustQueue, Queue: position, QueueLimit: vswitch.QueueLimit{Capacity: 9, PacketsPerSecond: 1}}
	}
	delay := fault{Kind: vswitch.FaultDelay, Delay: 5 * time.Second}
	// Two packets arrive 20 ms and 10 ms before the call. A queue serves the first at once.
	const queueWait, delayWait = time.Second - 2*packetInterval, 5*time.Second - packetInterval
	for _, test := range []struct {
		name             string
		upstream, faults []fault
		tag              mark.Tag
		hasCounter       bool
		expectedDuration time.Duration
	}{
		{name: "idle", tag: testTag},
		{name: "delay", faults: []fault{delay}, tag: testTag, expectedDuration: delayWait},
		{name: "delay of another tag", faults: []fault{delay}, tag: testTag + 1},
		{name: "no tag", faults: []fault{delay}, tag: agent.AnyTag},
		{name: "link delay", faults: []fault{{Kind: vswitch.FaultDelay, Delay: time.Second, OnLink: true}}, tag: testTag},
		{name: "transmit queue", faults: []fault{newQueue(pb.Queue_transmit)}, tag: testTag, expectedDuration: queueWait},
		{name: "receive queue", faults: []fault{newQueue(pb.Queue_receive)}, tag: testTag, expectedDuration: queueWait},
		{name: "receive queue of another tag", faults: []fault{newQueue(pb.Queue_receive)}, tag: testTag + 1},
		{name: "receive queue and delay", faults: []fault{newQueue(pb.Queue_receive), delay}, tag: testTag, expectedDuration: queueWait + 5*time.Second},
		{
			name: "fragments made after the call", tag: testTag, expectedDuration: 8*time.Second - 2*packetInterval,
			faults: []fault{delay, {ID: "split", Kind: vswitch.FaultFragment}, newQueue(pb.Queue_transmit)},
		},
		{
			name: "corrupt mark in the receive queue", upstream: []fault{{Kind: vswitch.FaultCorruptMark}},
			faults: []fault{newQueue(pb.Queue_receive), delay}, tag: testTag + 1, expectedDuration: queueWait,
		},
		{name: "no mark in the receive queue", upstream: []fault{{Kind: vswitch.FaultStripMark}}, faults: []fault{newQueue(pb.Queue_receive)}, tag: testTag},
		{
			name: "no mark in a delay with a counter", upstream: []fault{{Kind: vswitch.FaultStripMark}},
			faults: []fault{delay}, tag: testTag, hasCounter: true, expectedDuration: delayWait,
		},
		{
			name: "no mark in the receive queue with a counter", upstream: []fault{{Kind: vswitch.FaultStripMark}},
			faults: []fault{newQueue(pb.Queue_receive)}, tag: testTag, hasCounter: true, expectedDuration: queueWait,
		},
	} {
		t.Run(test.name, func(t *testing.T) {
			runNetwork(t, func(n *network) {
				for id, faults := range map[string][]fault{"a": test.upstream, "b": test.faults} {
					for _, injected := range faults {
						n.inject(id, injected)
					}
				}
				if n.startTrace(testFlow, 100, false); test.hasCounter {
					request := newSubscribe(testTag)
					counted := testFlow
					counted.Network = tenantNetwork
					request.Counters = []*pb.Counter{{Peer: "a", Flows: []*pb.NetworkFlow{counted.Proto()}}}
					subscribe(n.agents["b"].session, request)
				}
				template := packet.Template{Flow: testFlow, Size: 500}
				n.send(template, 2)
				// Later packets must not extend the wait.
				if duration := n.measureDrain(test.tag, func() { n.send(template, 2) }); duration != test.expectedDuration {
					n.t.Errorf("Drain took %v, expected %v", duration, test.expectedDuration)
				}
			})
		})
	}
}

func TestDrainWaitsForTheWholeOfALongReceiveQueue(t *testing.T) {
	const packetCount, serviceTime = 300, 100 * time.Millisecond
	const expectedDuration = (packetCount-1)*serviceTime - packetCount*packetInterval
	for _, tag := range []mark.Tag{testTag, testTag + 1} {
		runNetwork(t, func(n *network) {
			n.apply("b", vswitch.Tables{Settings: &vswitch.Settings{ReceiveQueue: vswitch.QueueLimit{Capacity: 1000, PacketsPerSecond: 1 / serviceTime.Seconds()}}})
			n.startTrace(testFlow, packetCount, false)
			template := packet.Template{Flow: testFlow}
			n.send(template, packetCount)
			if duration := n.measureDrain(tag, func() { n.send(template, 2) }); duration != expectedDuration {
				n.t.Errorf("Drain of tag %d took %v, expected %v", tag, duration, expectedDuration)
			}
			if duration := n.measureDrain(tag, func() {}); duration != 0 {
				n.t.Errorf("Drain of tag %d took %v with an empty queue, expected 0", tag, duration)
			}
		})
	}
}

// barrierUnderlay discards datagrams, and keeps the done function of DrainReceiveQueue.
type barrierUnderlay struct{ done func() }

func (*barrierUnderlay) Send(string, pb.Link, []byte) error { return nil }
func (u *barrierUnderlay) DrainReceiveQueue(done func())    { u.done = done }

func newUnconnectedSwitch(t testing.TB, tables vswitch.Tables) *vswitch.Switch {
	t.Helper()
	s := vswitch.New(vswitch.Config{ID: "a", Clock: agent.NewSystemClock(), Underlay: &barrierUnderlay{}})
	if err := s.Apply(tables); err != nil {
		t.Fatal(err)
	}
	return s
}

func TestRuleAndDrainWaitForTheirPreconditions(t *testing.T) {
	underlay := &barrierUnderlay{}
	s := vswitch.New(vswitch.Config{ID: "a", Clock: agent.NewSystemClock(), Underlay: underlay})
	defer s.StopAgent()
	var isInstalled, isDrained bool
	s.StartAgent(func(datapath agent.Datapath) *agent.Agent {
		datapath.InstallRule(agent.Rule{FirstTag: 1, LastTag: mark.MaxTag}, func(err error) { isInstalled = err == nil })
		datapath.Drain(testTag, func() { isDrained = true })
		if isInstalled || isDrained {
			t.Errorf("isInstalled is %t and isDrained is %t before the agent and the barrier, expected false", isInstalled, isDrained)
		}
		return agent.New(agent.Config{Datapath: datapath, ArmPerTrace: true})
	})
	if underlay.done(); !isInstalled || !isDrained || s.RuleCount() != 0 {
		t.Errorf("isInstalled is %t, isDrained is %t and RuleCount is %d, expected true, true and 0", isInstalled, isDrained, s.RuleCount())
	}
}

func TestFullRuleTableRefusesRulesAndForwards(t *testing.T) {
	runNetwork(t, func(n *network) {
		b := n.switches["b"]
		b.SetMaxRuleCount(1)
		subscribe(n.agents["b"].session, newSubscribe(testTag+1))
		if status := subscribe(n.agents["b"].session, newSubscribe(testTag)); status.GetState() != pb.ArmState_refused || !strings.Contains(status.GetError(), "rule table is full") {
			n.t.Errorf("status is %v, expected a refusal by a full rule table", status)
		}
		n.checkOnePacket(packet.Template{}, []string{sentToB, sentToC + " unlogged", deliveredAtC})
		countBefore := b.RuleCount()
		n.agents["b"].session.Handle(&pb.CollectorMessage{Releases: []*pb.Release{{Tag: uint64(testTag + 1)}}})
		if countBefore != 1 || b.RuleCount() != 0 {
			n.t.Errorf("RuleCount is %d before the release and %d after it, expected 1 and 0", countBefore, b.RuleCount())
		}
	})
}

func TestReceiveQueueReportsItsDropsAndItsDelay(t *testing.T) {
	runNetwork(t, func(n *network) {
		n.apply("b", vswitch.Tables{Settings: &vswitch.Settings{ReceiveQueue: vswitch.QueueLimit{Capacity: 1, PacketsPerSecond: 1}}})
		n.startTrace(testFlow, 9, false)
		n.send(packet.Template{Flow: testFlow}, 5)
		n.waitUntilIdle()
		batches := n.readRecords("b")
		if count := batches[len(batches)-1].GetWatermark().GetReceiveDropCount(); count != 3 {
			n.t.Errorf("receive_drop_count is %d, expected 3", count)
		}
		if !slices.ContainsFunc(batches[0].GetEvents(), (*pb.Event).GetReceiveDelayed) {
			n.t.Errorf("events are %v, expected one with receive_delayed", batches[0].GetEvents())
		}
	})
}

func TestRestartWithoutAGap(t *testing.T) {
	runNetwork(t, func(n *network) {
		n.inject("b", vswitch.Fault{Kind: vswitch.FaultDelay, Delay: time.Second})
		n.startTrace(testFlow, 9, false)
		n.send(packet.Template{Flow: testFlow}, 1)
		if duration := n.measureDrain(testTag, func() { n.startAgent("b") }); duration != -1 || n.switches["b"].RuleCount() != 0 {
			n.t.Errorf("Drain of the replaced agent took %v with %d rules left, expected no completion and no rule", duration, n.switches["b"].RuleCount())
		}
		n.send(packet.Template{Flow: testFlow}, 1)
		epoch := subscribe(n.agents["b"].session, newSubscribe(testTag)).GetEpoch()
		n.send(packet.Template{Flow: testFlow}, 1)
		n.checkEvents(sentToB, sentToC+" unlogged", deliveredAtC, sentToB, sentToC+" unlogged", deliveredAtC, sentToB, sentToC, deliveredAtC)
		if last := n.events[len(n.events)-1]; last.Switch != "b" || last.Epoch != epoch {
			n.t.Errorf("last event is %+v, expected one at b in epoch %d", last, epoch)
		}
	})
}

func TestForwardingGapLosesQueuedAndArrivingPackets(t *testing.T) {
	runNetwork(t, func(n *network) {
		n.startTrace(testFlow, 9, false)
		for _, onLink := range []bool{true, false} {
			n.inject("b", vswitch.Fault{Kind: vswitch.FaultDelay, Delay: time.Second, OnLink: onLink})
			n.send(packet.Template{Flow: testFlow}, 1)
		}
		n.switches["b"].SetForwarding(false)
		n.send(packet.Template{Flow: testFlow}, 1)
		n.switches["b"].SetForwarding(true)
		n.send(packet.Template{Flow: testFlow}, 1)
		n.checkEvents(sentToB, sentToC, deliveredAtC, sentToB, "b lost hop unknown unlogged",
			sentToB, "b lost receive unknown unlogged", sentToB, sentToC, deliveredAtC)
	})
}

// Run with the race detector. The invariants of runNetwork must hold while tables and faults change under traffic.
func TestConcurrentUse(t *testing.T) {
	runNetwork(t, func(n *network) {
		n.startTrace(testFlow, 500, false)
		var group sync.WaitGroup
		var drainCount atomic.Int64
		const stepCount = 500
		repeat := func(step func(index int)) {
			group.Go(func() {
				for index := range stepCount {
					step(index)
					time.Sleep(time.Millisecond)
				}
			})
		}
		for range 4 {
			repeat(func(index int) {
				n.sendFrame("a", clientPort, packet.Build(nil, &packet.Template{Flow: testFlow, FlowID: testFlowID, Size: 500, Sequence: uint64(index)}))
			})
		}
		cases := listFaultCases()
		repeat(func(index int) {
			test := cases[index%len(cases)]
			n.inject(test.switchID, test.faults[0])
			n.inject("b", vswitch.Fault{ID: "delay", Kind: vswitch.FaultDelay, Jitter: 5 * time.Millisecond, OnLink: index%2 == 0})
		})
		repeat(func(index int) {
			n.apply("b", newMTUTables(pb.Link_geneve, 200+index))
			n.switches["c"].SetForwarding(index%10 != 0)
		})
		repeat(func(int) { n.agents["b"].datapath.Drain(testTag, func() { drainCount.Add(1) }) })
		group.Wait()
		n.waitUntilIdle()
		if synctest.Wait(); drainCount.Load() != stepCount || len(n.events) == 0 {
			n.t.Errorf("%d drains completed with %d events, expected %d with some events", drainCount.Load(), len(n.events), stepCount)
		}
	})
}
