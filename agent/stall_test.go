package agent_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/curiocloud/hoptrace/agent"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// stallFixture has a sampler that opened at time 0, and a datapath that drains at resumeTime at the earliest.
type stallFixture struct {
	*fixture
	*manualClock
	resumeTime time.Duration
	drainCount int
}

func newStallFixture(t *testing.T) *stallFixture {
	f := &stallFixture{manualClock: &manualClock{}}
	f.fixture = newFixture(t, agent.Config{ArmPerTrace: true, Clock: f.manualClock}, &fakeDatapath{drain: func(done func()) {
		f.drainCount++
		f.AfterFunc(max(f.resumeTime-f.now, 0), done)
	}})
	f.startSampler(testTag, testPacket.Flow, 1, 300)
	return f
}

func (f *stallFixture) sendUntil(endTime time.Duration) {
	for f.now < endTime {
		f.forward(&testPacket)
		f.advanceTo(f.now + 100*millisecond)
	}
}

func (f *stallFixture) stallBetween(startTime, endTime time.Duration) {
	f.advanceTo(startTime)
	f.resumeTime = endTime
	f.advanceTo(endTime)
}

func formatStalls(status *pb.SamplerStatus) (text string) {
	for _, stall := range status.GetStalls() {
		text += fmt.Sprintf("[%s %s]", time.Duration(stall.GetStart()), time.Duration(stall.GetEnd()))
	}
	return text
}

func TestStallsAreToldFromIdleFlows(t *testing.T) {
	const second = time.Second
	for name, test := range map[string]struct {
		run      func(f *stallFixture)
		expected string
	}{
		"idle flow":        {func(*stallFixture) {}, ""},
		"short stall":      {func(f *stallFixture) { f.stallBetween(5*second, 6*second) }, ""},
		"stalled datapath": {func(f *stallFixture) { f.stallBetween(5*second, 9*second) }, "[5.5s 9s]"},
		"two stalls":       {func(f *stallFixture) { f.stallBetween(second, 3*second); f.stallBetween(5*second, 9*second) }, "[1.5s 3s][5.5s 9s]"},
		"stall in traffic": {func(f *stallFixture) { f.sendUntil(5 * second); f.stallBetween(5*second, 9*second) }, "[5.5s 9s]"},
		"slow drain while packets flow": {func(f *stallFixture) {
			f.resumeTime = 9 * second
			f.advanceTo(second)
			f.sendUntil(10 * second)
		}, ""},
		"paused process": {func(f *stallFixture) { f.sendUntil(5 * second); f.now = 9 * second }, "[5.5s 9s]"},
		"paused process, and a packet before the timers": {func(f *stallFixture) {
			f.sendUntil(5 * second)
			f.now = 9 * second
			f.sendUntil(10 * second)
		}, "[5.5s 9s]"},
		"paused timers while packets flow": {func(f *stallFixture) {
			for ; f.now < 9*second; f.now += 100 * millisecond {
				f.forward(&testPacket)
			}
		}, ""},
		"pause beyond the window": {func(f *stallFixture) { f.now = 70 * second }, "[500ms 1m10s]"},
		"stall beyond the window": {func(f *stallFixture) { f.stallBetween(50*second, 70*second) }, "[50.5s 1m0s]"},
		"many stalls": {func(f *stallFixture) {
			for _, start := range []time.Duration{0, 5, 10, 15, 18, 25, 30, 35, 40} {
				f.stallBetween(start*second, (start+2)*second)
			}
		}, "[500ms 2s][5.5s 7s][10.5s 12s][15.5s 20s][25.5s 27s][30.5s 32s][35.5s 37s][40.5s 42s]"},
	} {
		t.Run(name, func(t *testing.T) {
			f := newStallFixture(t)
			test.run(f)
			f.advanceTo(80 * second)
			f.read()
			final := f.findWatermark().GetSamplers()[0]
			if actual := formatStalls(final); actual != test.expected || final.OpenTime == nil || final.GetCloseTime() < int64(time.Minute) {
				t.Errorf("stalls = %s in {%v}, expected %s and both times", actual, final, test.expected)
			}
		})
	}
}

func TestStallIsReportedWhenItBeginsAndEnds(t *testing.T) {
	f := newStallFixture(t)
	f.resumeTime = 10 * time.Second
	for _, step := range []struct {
		readTime time.Duration
		expected string
	}{{1400 * millisecond, ""}, {1500 * millisecond, "[500ms 1.5s]"}, {9 * time.Second, "[500ms 1.5s]"}, {10 * time.Second, "[500ms 10s]"}} {
		f.advanceTo(step.readTime)
		if f.read(); formatStalls(f.status.GetSamplers()[0]) != step.expected {
			t.Errorf("at %s the last status is %v, expected the stalls %s", step.readTime, f.status, step.expected)
		}
	}
	f.startSampler(testTag+1, testPacket.Flow, 1, 300)
	if stalls := f.getSampler(testTag + 1).GetStalls(); len(stalls) > 0 {
		t.Errorf("a sampler that opened afterwards has the stalls %v", stalls)
	}
}

func TestIdleSamplersShareTheirDrains(t *testing.T) {
	f := newStallFixture(t)
	for tag := range uint64(500) {
		f.startSampler(testTag+1+tag, testPacket.Flow, 1, 300)
	}
	if f.advanceTo(10 * time.Second); f.drainCount != 20 {
		t.Errorf("%d drains in 10 s, expected 20", f.drainCount)
	}
	if f.sendUntil(20 * time.Second); f.drainCount != 20 {
		t.Errorf("%d drains while packets flow, expected 0", f.drainCount-20)
	}
}

func TestStallsAreWatchedAfterASamplerOpensDuringADrain(t *testing.T) {
	f := newStallFixture(t)
	f.resumeTime = 900 * millisecond
	f.advanceTo(600 * millisecond)
	stopped := makeSampler(testPacket.Flow, 1)
	stopped.Stop = true
	f.subscribe(testTag, stopped)
	f.startSampler(testTag+1, testPacket.Flow, 1, 300)
	f.stallBetween(5*time.Second, 9*time.Second)
	f.subscribe(testTag + 1)
	if stalls := f.status.GetSamplers()[0].GetStalls(); len(stalls) != 1 || stalls[0].GetEnd() != int64(9*time.Second) {
		t.Errorf("stalls = %v, expected one until 9s", stalls)
	}
}

func TestStalledPortIsReportedBesideABusyOne(t *testing.T) {
	for _, hasBusyFlow := range []bool{false, true} {
		f, stalledFlow := newStallFixture(t), testPacket.Flow
		stalledFlow.SourcePort++
		f.startSampler(testTag+1, stalledFlow, 1, 300)
		// The packets of stalledFlow wait in a queue until resumeTime, so no drain finishes before it.
		if f.resumeTime = 20 * time.Second; hasBusyFlow {
			f.sendUntil(f.resumeTime)
		}
		f.advanceTo(21 * time.Second)
		f.subscribe(testTag + 1)
		if stalls := formatStalls(f.getSampler(testTag + 1)); stalls != "[500ms 20s]" {
			t.Errorf("hasBusyFlow %t: the stalled flow has the stalls %q, expected [500ms 20s]", hasBusyFlow, stalls)
		}
		if stalls := formatStalls(f.getSampler(testTag)); hasBusyFlow && stalls != "" {
			t.Errorf("the busy flow has the stalls %s, expected none", stalls)
		}
	}
}
