package tracer_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/curiocloud/hoptrace/agent"
)

// scheduleRestart replaces the agent of s at restartTime, after an outage in which s forwards and no collector reaches it.
func (s *chainSwitch) scheduleRestart(restartTime, outage time.Duration, config agent.Config, keepsRecords bool) {
	n := s.network
	config.Datapath, config.Clock, config.RecordMemory, config.NewEpoch = s, n, &agent.HeapMemory{}, n.newEpoch
	s.Close()
	s.Agent = agent.New(config)
	n.AfterFunc(restartTime, func() {
		s.Close()
		s.isUnreachable = true
		n.tracer.HandleConnectionFailure(n.now, s.id, errors.New("the switch closed the connection"))
		n.advance()
	})
	n.AfterFunc(restartTime+outage, func() {
		if !keepsRecords {
			config.RecordMemory = nil
		}
		config.DatapathUptime = time.Hour
		s.Agent, s.isUnreachable = agent.New(config), false
		s.session = s.OpenSession(func() { n.AfterFunc(messageDelay, s.deliverReports) })
	})
}

func TestRestartOnAHealthyPath(t *testing.T) {
	// The sampler marks provisional packets at provisionalTime, and final ones at finalTime.
	const provisionalTime, finalTime = 12 * time.Second, 29 * time.Second
	for _, test := range []struct {
		name, expected string
		switchIndex    int
		keepsRecords   bool
		restartTime    time.Duration
		config         agent.Config
	}{
		{"first hop", "no_loss", 0, true, provisionalTime, agent.Config{}},
		{"last hop", "no_loss", 5, true, provisionalTime, agent.Config{}},
		{"middle hop without its records", "no_loss", 2, false, provisionalTime, agent.Config{}},
		{"first hop without its records", "no_loss", 0, false, provisionalTime, agent.Config{}},
		{"last hop without its records", "no_loss", 5, false, provisionalTime, agent.Config{}},
		{"first hop without its final records", "inconclusive hop_restarted s0", 0, false, finalTime, agent.Config{}},
		{"last hop without its final records", "inconclusive hop_restarted s5", 5, false, finalTime, agent.Config{}},
		{"first hop after an overflow", "inconclusive hop_restarted s0", 0, true, provisionalTime, agent.Config{MaxTraceRecordCount: 20}},
	} {
		for _, armAhead := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/ahead=%t", test.name, armAhead), func(t *testing.T) {
				n := newNetwork(t, armAhead)
				test.config.ArmPerTrace = !armAhead
				n.switches[test.switchIndex].scheduleRestart(test.restartTime+flowInterval/2, 6*time.Second, test.config, test.keepsRecords)
				n.run()
				if actual := describe(n.verdict); actual != test.expected {
					t.Errorf("verdict = %q, expected %q", actual, test.expected)
				}
				if forward := n.verdict.GetDirections()[0]; test.keepsRecords && int(forward.GetMarkedCount()) != n.markCount {
					t.Errorf("marked_count = %d, expected %d", forward.GetMarkedCount(), n.markCount)
				}
				if forward := n.verdict.GetDirections()[0]; forward.GetMarkedCount() < forward.GetDeliveredCount()+forward.GetLostCount()+forward.GetDiscoveryCount() {
					t.Errorf("marked_count = %d, expected at least the %d delivered, %d lost and %d discovery packets",
						forward.GetMarkedCount(), forward.GetDeliveredCount(), forward.GetLostCount(), forward.GetDiscoveryCount())
				}
				if forward := n.verdict.GetDirections()[0]; test.switchIndex != 2 && len(forward.GetInterruptions()) == 0 {
					t.Errorf("interruptions is empty, expected the restart")
				}
			})
		}
	}
}

// The epoch decides when an agent flushes, and a flush just before the restart would leave no record to lose.
func TestLostFinalRecordsWithholdNoLossInEveryEpoch(t *testing.T) {
	const restartTime = 29*time.Second + flowInterval/2
	for _, switchIndex := range []int{0, 5} {
		for offset := range 20 {
			n := newNetwork(t, offset%2 == 0)
			for range 4340 + offset/2 {
				n.newEpoch()
			}
			n.AfterFunc(restartTime-time.Second, func() { n.holdEnd = restartTime + time.Second })
			n.switches[switchIndex].scheduleRestart(restartTime, 6*time.Second, agent.Config{ArmPerTrace: offset%2 != 0}, false)
			n.run()
			if actual, expected := describe(n.verdict), fmt.Sprint("inconclusive hop_restarted s", switchIndex); actual != expected {
				t.Errorf("offset %d: verdict = %q, expected %q", offset, actual, expected)
			}
		}
	}
}

// The packets that the first hop marked just before its restart are known from its own records alone.
func TestLossBeforeARestartOfTheFirstHopIsNotHidden(t *testing.T) {
	n := newNetwork(t, true)
	n.AfterFunc(11500*time.Millisecond, func() { n.switches[0].losesOnLink = true })
	n.AfterFunc(13*time.Second, func() { n.switches[0].losesOnLink = false })
	n.switches[0].scheduleRestart(12*time.Second, 2*time.Second, agent.Config{}, true)
	n.run()
	// The restart ends the sender's counter, so no count tells those packets from stripped marks.
	if actual, expected := describe(n.verdict), "inconclusive mark_unverified s1"; actual != expected {
		t.Errorf("verdict = %q, expected %q", actual, expected)
	}
}

// A gap in the IDs that later hops saw shows a loss, although the reboot has destroyed its proof.
func TestUnprovenLossBeforeARebootOfTheFirstHopIsNotReplaced(t *testing.T) {
	n := newNetwork(t, true)
	n.AfterFunc(11500*time.Millisecond, func() { n.switches[0].losesOnLink = true })
	n.AfterFunc(11800*time.Millisecond, func() { n.switches[0].losesOnLink = false })
	n.switches[0].scheduleRestart(12*time.Second, 2*time.Second, agent.Config{}, false)
	n.run()
	if actual, expected := describe(n.verdict), "inconclusive hop_restarted s0"; actual != expected {
		t.Errorf("verdict = %q, expected %q", actual, expected)
	}
}

// Packets that vanish before a restarting hop in the middle are missing from the counts, so nothing replaces them.
func TestLossAtARestartInTheMiddleIsNotReplaced(t *testing.T) {
	n := newNetwork(t, true)
	n.AfterFunc(11850*time.Millisecond, func() { n.switches[1].losesOnLink = true })
	n.AfterFunc(12*time.Second, func() { n.switches[1].losesOnLink = false })
	n.switches[2].scheduleRestart(12*time.Second, 2*time.Second, agent.Config{}, false)
	n.run()
	if actual, expected := describe(n.verdict), "inconclusive hop_restarted s2"; actual != expected {
		t.Errorf("verdict = %q, expected %q", actual, expected)
	}
}

// Marking goes on past a refusing hop that delivers, and must pause again when packets begin to vanish there.
func TestLossAtARefusingHopIsProvenOnceItIsArmed(t *testing.T) {
	n := newNetwork(t, false)
	n.plan.MarksPerSecond, n.switches[2].refuses = 20, true
	n.AfterFunc(17*time.Second, func() { n.switches[2].denies = true })
	n.AfterFunc(30*time.Second, func() { n.switches[2].refuses = false })
	n.run()
	if actual, expected := describe(n.verdict), "denied at_hop s2"; actual != expected {
		t.Errorf("verdict = %q, expected %q", actual, expected)
	}
}

// Marks whose records a reboot has destroyed do not count toward the sample that an early end needs.
func TestEarlyEndWaitsForMarksAfterAReboot(t *testing.T) {
	n := newNetwork(t, true)
	n.switches[1].losesOnLink = true
	n.switches[1].scheduleRestart(7500*time.Millisecond, time.Second, agent.Config{}, false)
	n.run()
	if actual, expected := describe(n.verdict), "dropped before_hop s2"; actual != expected {
		t.Errorf("verdict = %q, expected %q", actual, expected)
	}
	if lostCount := n.verdict.GetDirections()[0].GetLostCount(); lostCount < 60 {
		t.Errorf("lost_count = %d, expected at least 60", lostCount)
	}
}
