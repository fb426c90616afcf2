package agent_test

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// countingClock counts the timers that are started.
type countingClock struct {
	agent.Clock
	timerCount atomic.Int64
}

func (c *countingClock) AfterFunc(delay time.Duration, callback func()) agent.Timer {
	c.timerCount.Add(1)
	return c.Clock.AfterFunc(delay, callback)
}

func TestSamplersWithoutAGrantShareOneTimerAndNoticeAPacket(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		clock := &countingClock{Clock: agent.NewSystemClock()}
		f := newFixture(t, agent.Config{ArmPerTrace: true, Clock: clock}, &fakeDatapath{})
		packet := testPacket
		for tag := range uint64(1000) {
			packet.Flow.SourcePort++
			f.startSampler(tag+1, packet.Flow, 10, 0)
			// The race detector of Go 1.26 crashes if a bubble runs timers while other goroutines start ones of zero delay.
			f.advance(time.Nanosecond)
		}
		clock.timerCount.Store(0)
		if f.advance(time.Second); clock.timerCount.Load() > 20+2 {
			t.Errorf("%d timers in 1 s, expected at most 20 polls and 2 checks for a stall", clock.timerCount.Load())
		}
		f.forward(&packet)
		f.forward(&packet)
		f.advance(time.Second)
		f.subscribe(1000)
		if sampler := f.status.GetSamplers()[0]; sampler.GetMatchedCount() != 2 || time.Duration(sampler.GetWindowUsed()) > 1050*time.Millisecond {
			t.Errorf("sampler is %v, expected 2 matches and a window that stopped by 1.05 s", sampler)
		}
		f.subscribe(1000, &pb.Sampler{Stop: true})
		f.advance(time.Minute)
		clock.timerCount.Store(0)
		if f.advance(time.Second); clock.timerCount.Load() != 0 {
			t.Errorf("%d timers after the idle windows ended, expected 0", clock.timerCount.Load())
		}
	})
}

func TestSubscriptionsShareTheirFlushTimer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		clock := &countingClock{Clock: agent.NewSystemClock()}
		f := newFixture(t, agent.Config{ArmPerTrace: true, Clock: clock}, &fakeDatapath{})
		const traceCount = 1000
		for tag := range uint64(traceCount) {
			f.subscribe(tag + 1)
		}
		clock.timerCount.Store(0)
		for tag := range mark.Tag(traceCount) {
			f.ArriveFromTunnel("peer", pb.Link_geneve, mark.Mark{Tag: tag + 1, HopIndex: 1}.Append(nil), &testPacket)
		}
		f.session.Handle(&pb.CollectorMessage{Releases: []*pb.Release{{Tag: 1}}})
		if f.advance(time.Second); len(f.listRecords()) != traceCount-1 || clock.timerCount.Load() > 10 {
			t.Errorf("%d records and %d timers, expected %d and at most 10", len(f.listRecords()), clock.timerCount.Load(), traceCount-1)
		}
	})
}
