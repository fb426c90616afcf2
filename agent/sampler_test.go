package agent_test

import (
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

type markEvent struct {
	mark        mark.Mark
	time        time.Time
	packetIndex int
}

// sendPackets offers packetCount packets, interval apart, and returns those that were marked.
func (f *fixture) sendPackets(packetCount int, interval time.Duration) (marks []markEvent) {
	for index := range packetCount {
		if visit := f.ArriveFromPort(testPort, &testPacket); visit.IsMarked() {
			marks = append(marks, markEvent{visit.Mark(), time.Now(), index})
		}
		f.advance(interval)
	}
	return marks
}

func listMarkTimes(marks []markEvent) (markTimes []time.Duration) {
	for _, event := range marks {
		markTimes = append(markTimes, event.time.Sub(marks[0].time))
	}
	return markTimes
}

func (f *fixture) getSampler(tag uint64) *pb.SamplerStatus {
	f.subscribe(tag)
	return f.status.GetSamplers()[0]
}

func TestSamplerKeepsItsRateAndReachesIt(t *testing.T) {
	for _, interval := range []time.Duration{time.Millisecond, 30 * time.Millisecond, 70 * time.Millisecond, 99 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t, agent.Config{ArmPerTrace: true}, &fakeDatapath{})
			f.startSampler(testTag, testPacket.Flow, 10, 300)
			f.advance(5 * time.Second)
			marks := f.sendPackets(int(10*time.Second/interval), interval)
			if len(marks) < 99 {
				t.Errorf("interval %s: %d marks in 10 s, expected at least 99", interval, len(marks))
			}
			requireRate(t, listMarkTimes(marks), 10)
		})
	}
}

func TestSamplerDoesNotLockOntoAPeriodicPattern(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, agent.Config{ArmPerTrace: true}, &fakeDatapath{})
		f.startSampler(testTag, testPacket.Flow, 10, 300)
		var counts [4]int
		for _, event := range f.sendPackets(20000, time.Millisecond) {
			counts[event.packetIndex%len(counts)]++
		}
		if slices.Min(counts[:]) < 15 {
			t.Errorf("marks by position in a cycle of 4 packets = %v, expected about 50 each", counts)
		}
	})
}

func TestGrantCountsOnceAndOnlyInItsEpoch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, agent.Config{ArmPerTrace: true}, &fakeDatapath{})
		sampler := f.startSampler(testTag, testPacket.Flow, 100, 3)
		marks := f.sendPackets(10, 10*time.Millisecond)
		sampler.Grants = append(sampler.Grants, &pb.Range{First: 2, Count: 4}, &pb.Range{First: 10, Count: 2})
		sampler.IsFinalGrant = true
		f.subscribe(testTag, sampler)
		f.subscribe(testTag, sampler)
		var packetIDs []mark.PacketID
		marks = append(marks, f.sendPackets(10, 10*time.Millisecond)...)
		for _, event := range marks {
			packetIDs = append(packetIDs, event.mark.PacketID)
		}
		if expected := []mark.PacketID{0, 1, 2, 10, 11}; !slices.Equal(packetIDs, expected) {
			t.Fatalf("packet IDs = %v, expected %v", packetIDs, expected)
		}
		if state := f.findWatermark().GetSamplers()[0].GetState(); state != pb.SamplerState_sampler_cap_reached || !marks[4].mark.Flush || marks[2].mark.Flush {
			t.Errorf("state = %s with marks %+v, expected the cap, and the flush flag on the last mark only", state, marks)
		}

		restarted := newFixture(t, agent.Config{ArmPerTrace: true}, &fakeDatapath{})
		restarted.subscribe(testTag, sampler)
		if marks := restarted.sendPackets(10, 10*time.Millisecond); len(marks) != 0 {
			t.Errorf("a replayed grant marked %d packets in a new epoch", len(marks))
		}
	})
}

func TestWindowDoesNotRunWhilePaused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, agent.Config{ArmPerTrace: true}, &fakeDatapath{})
		sampler := f.startSampler(testTag, testPacket.Flow, 10, 300)
		sampler.MarkLimit = new(uint32(1))
		f.subscribe(testTag, sampler)
		if marks := f.sendPackets(100, time.Second); len(marks) != 1 {
			t.Fatalf("%d marks with a limit of 1", len(marks))
		}
		sampler.MarkLimit = new(uint32(300))
		f.subscribe(testTag, sampler)
		if marks := f.sendPackets(100, time.Second); len(marks) != 60 || f.status.GetSamplers()[0].GetState() != pb.SamplerState_sampler_window_ended {
			t.Errorf("%d marks and status %v, expected 60 marks in the window of 60 s", len(marks), f.status)
		}
	})
}

func TestTracesOfOneFlowShareItsPackets(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, agent.Config{ArmPerTrace: true}, &fakeDatapath{})
		f.startSampler(1, testPacket.Flow, 10, 300)
		wildcard := testPacket.Flow
		wildcard.SourcePort = 0
		f.startSampler(2, wildcard, 10, 300)
		counts := map[mark.Tag]int{}
		for _, event := range f.sendPackets(20, time.Second) {
			counts[event.mark.Tag]++
		}
		if counts[1] != 10 || counts[2] != 10 {
			t.Errorf("marks by tag = %v, expected 10 each", counts)
		}
		if status := f.getSampler(1); status.GetCompetingTraceCount() != 1 || status.GetDisplacedCount() != 10 {
			t.Errorf("status = %v, expected 1 competing trace and 10 displaced marks", status)
		}
	})
}

func TestSwitchMarkRateIsLimited(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, agent.Config{ArmPerTrace: true, MaxMarksPerSecond: 20}, &fakeDatapath{})
		f.startSampler(testTag, testPacket.Flow, 1000, 10000)
		if markCount := len(f.sendPackets(5000, time.Millisecond)); markCount < 95 || markCount > 104 {
			t.Errorf("%d marks in 5 s, expected 100 and a burst of 100 ms", markCount)
		}
		if status := f.getSampler(testTag); status.GetDisplacedCount() < 4500 || status.GetCompetingTraceCount() != 0 {
			t.Errorf("status = %v, expected about 4,900 displaced marks and no competing trace", status)
		}
	})
}

func TestCompetitorsAreCountedOnlyWhilePacketsMatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, agent.Config{ArmPerTrace: true}, &fakeDatapath{})
		stop := func(firstTag, lastTag uint64) {
			for tag := firstTag; tag <= lastTag; tag++ {
				f.subscribe(tag, &pb.Sampler{Stop: true})
			}
		}
		for tag := range uint64(9) {
			f.startSampler(tag+1, testPacket.Flow, 10, 300)
		}
		stop(4, 9)
		f.sendPackets(1000, time.Millisecond)
		stop(2, 3)
		f.startSampler(10, testPacket.Flow, 10, 300)
		f.sendPackets(1000, time.Millisecond)
		for tag, expectedCount := range map[uint64]uint32{1: 2, 2: 2, 4: 0, 10: 1} {
			if status := f.getSampler(tag); status.GetCompetingTraceCount() != expectedCount || status.GetDisplacedCount() != 0 {
				t.Errorf("tag %d: status = %v, expected %d competing traces and no displaced mark", tag, status, expectedCount)
			}
		}
	})
}

func TestRateCanChange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, agent.Config{ArmPerTrace: true}, &fakeDatapath{})
		sampler := f.startSampler(testTag, testPacket.Flow, 0.01, 1000)
		for _, rate := range []float64{0.01, 100, 2} {
			sampler.MarksPerSecond = rate
			f.subscribe(testTag, sampler)
			marks := f.sendPackets(3000, time.Millisecond)
			if requireRate(t, listMarkTimes(marks), rate); float64(len(marks)) < 3*rate-2 {
				t.Errorf("%d marks in 3 s at a rate of %g", len(marks), rate)
			}
		}
	})
}

func TestSamplerOfAnyProtocolNeedsTheDatapathsSupport(t *testing.T) {
	for _, isSupported := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t, agent.Config{ArmPerTrace: true, MatchesAnyProtocol: isSupported}, &fakeDatapath{})
			sampler := makeSampler(testPacket.Flow, 10)
			sampler.Selector.Protocol = "any"
			f.subscribe(testTag, sampler)
			if status := f.getSampler(testTag); (status.GetState() == pb.SamplerState_sampler_refused) == isSupported {
				t.Errorf("MatchesAnyProtocol %t: status = %v, expected a refusal only without it", isSupported, status)
			}
		})
	}
}

func TestFilterSelectsThePacketsOfASampler(t *testing.T) {
	const syn, ack = 0x02, 0x10
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, agent.Config{ArmPerTrace: true}, &fakeDatapath{})
		sampler := makeSampler(testPacket.Flow, 10)
		sampler.Filter = &pb.PacketFilter{TcpFlagMask: syn | ack, TcpFlags: syn}
		f.grant(testTag, sampler, 300)
		for index := range 3000 {
			packet := testPacket
			if packet.TCPFlags = ack; index%300 == 7 {
				packet.TCPFlags = syn
			}
			if isMarked := f.ArriveFromPort(testPort, &packet).IsMarked(); isMarked != (packet.TCPFlags == syn) {
				t.Fatalf("packet %d with the flags %#x: IsMarked = %t", index, packet.TCPFlags, isMarked)
			}
			time.Sleep(time.Millisecond)
		}
		if status := f.getSampler(testTag); status.GetMatchedCount() != 10 {
			t.Errorf("status = %v, expected 10 matches", status)
		}
		sampler.Filter.TcpFlagMask = ack
		if f.subscribe(testTag+1, sampler); !strings.Contains(f.getSampler(testTag+1).GetError(), "tcp_flags is 0x2") {
			t.Errorf("status = %v, expected a refusal of the filter", f.status)
		}
	})
}

func TestProbesOfAllTracesShareTheLimitOfTheSwitch(t *testing.T) {
	const traceCount = 100
	clock, datapath := &manualClock{}, &fakeDatapath{}
	f := newFixture(t, agent.Config{ArmPerTrace: true, Clock: clock}, datapath)
	var probeTimes []time.Duration
	datapath.sendProbe = func(probe agent.Probe) {
		if probeTimes = append(probeTimes, clock.now); !f.ArriveAsProbe(probe, &testPacket).IsMarked() {
			t.Errorf("the probe at %s was built in vain", clock.now)
		}
	}
	for tag := range uint64(traceCount) {
		sampler := makeSampler(testPacket.Flow, 1000)
		sampler.Probe = true
		f.grant(tag+1, sampler, 300)
	}
	clock.advanceTo(time.Second)
	clock.now += time.Second
	clock.advanceTo(3 * time.Second)
	for index := range len(probeTimes) - 5 {
		if probeTimes[index+5]-probeTimes[index] < 2*time.Second/agent.DefaultMaxProbesPerSecond {
			t.Fatalf("6 probes at %v, expected a burst of at most 4", probeTimes[index:index+6])
		}
	}
	for tag := range uint64(traceCount) {
		if status := f.getSampler(tag + 1); status.GetMarkedCount() < 10 || status.GetMarkedCount() > 11 || status.GetDisplacedCount() < 1000 {
			t.Fatalf("status = %v, expected a 100th of 1,000 probes, and the others displaced", status)
		}
	}
}
