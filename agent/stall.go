package agent

import (
	"slices"
	"sync/atomic"
	"time"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	// minStallDuration is the shortest stall that is reported.
	minStallDuration = time.Second
	// stallCheckInterval separates two checks, and bounds how much of a stall's beginning goes unnoticed.
	stallCheckInterval = 500 * time.Millisecond
	// packetTimeResolution keeps the threads of a datapath from writing one cache line for each packet.
	packetTimeResolution = 10 * time.Millisecond
	// maxStallCount bounds the stalls in the status of a sampler.
	maxStallCount = 8
)

// stall is a period in which the datapath processed nothing. The stalls of an agent form a list, of which each sampler
// keeps the part that it has not copied yet.
type stall struct {
	start, end time.Duration
	next       *stall
}

// stallMonitor tells a stalled datapath from an idle flow. One timer serves all open samplers: when none of them has
// seen a packet since the last check, it drains the datapath. A drain or a timer that is late shows a stall.
type stallMonitor struct {
	// packetTime is when a sampler last saw a packet. silenceStart and silenceEnd are the latest period of at least
	// minStallDuration between two packets. The hooks write these without the mutex.
	packetTime, silenceStart, silenceEnd atomic.Int64

	openSamplerCount int
	// A check is pending while timer is set or isDraining is. It should finish at dueTime.
	timer      Timer
	isDraining bool
	dueTime    time.Duration
	// latest is never nil. It still grows if isStalled is set.
	latest    *stall
	isStalled bool
}

func (m *stallMonitor) notePacket(now time.Duration) {
	if last := time.Duration(m.packetTime.Load()); now-last >= packetTimeResolution && m.packetTime.CompareAndSwap(int64(last), int64(now)) && now-last >= minStallDuration {
		m.silenceStart.Store(int64(last))
		m.silenceEnd.Store(int64(now))
	}
}

// watchForStalls is called when s opens, and endStallWatch when it closes.
func (a *Agent) watchForStalls(s *sampler, now time.Duration) {
	m := &a.stalls
	a.updateStalls(now)
	s.stallCursor = m.latest
	if m.openSamplerCount++; m.timer == nil {
		a.scheduleStallCheck(now)
	}
}

func (a *Agent) endStallWatch(s *sampler, now time.Duration) {
	a.copyStalls(s, now)
	s.stallCursor = nil
	if a.stalls.openSamplerCount--; a.stalls.openSamplerCount == 0 {
		stopTimer(&a.stalls.timer)
	}
}

func (a *Agent) scheduleStallCheck(now time.Duration) {
	m := &a.stalls
	delay := stallCheckInterval
	if !m.isDraining {
		m.dueTime = now + delay
	}
	var timer Timer
	timer = a.schedule(delay, func() {
		if m.timer == timer {
			a.checkForStall()
		}
	})
	m.timer = timer
}

func (a *Agent) checkForStall() {
	m, now := &a.stalls, a.now()
	a.updateStalls(now)
	if !m.isDraining && now-time.Duration(m.packetTime.Load()) >= stallCheckInterval {
		// A stall that has made the timer late goes on until the drain finishes.
		if m.isDraining = true; !m.isStalled {
			m.dueTime = now
		}
		a.deferCall(func() { a.config.Datapath.Drain(AnyTag, a.finishStallCheck) })
	}
	a.scheduleStallCheck(now)
}

func (a *Agent) finishStallCheck() {
	a.lock()
	defer a.unlock()
	m, now := &a.stalls, a.now()
	a.updateStalls(now)
	// The pending timer is due within one interval.
	m.isDraining, m.dueTime = false, now+stallCheckInterval
	a.updateStalls(now)
}

// updateStalls records the time up to now in which a check has been overdue and no sampler has seen a packet. Every
// reader of the stalls calls it first, because after a pause of the process the timers run in any order.
func (a *Agent) updateStalls(now time.Duration) {
	m := &a.stalls
	wasStalled, previous := m.isStalled, m.latest
	if m.isStalled = false; m.timer != nil || m.isDraining {
		m.addStall(max(m.dueTime, time.Duration(m.silenceStart.Load())), time.Duration(m.silenceEnd.Load()))
		m.isStalled = m.addStall(max(m.dueTime, time.Duration(m.packetTime.Load())), now)
	}
	if m.isStalled != wasStalled || m.latest != previous {
		// A hook may be the caller.
		a.schedule(0, func() {
			a.visitTraces(func(t *trace) {
				if slices.ContainsFunc(t.samplers, func(s *sampler) bool { return s.stallCursor != nil }) {
					a.publishStatus(t)
				}
			})
		})
	}
}

// addStall reports whether the period from start to end is long enough to be recorded.
func (m *stallMonitor) addStall(start, end time.Duration) bool {
	switch {
	case end-start < minStallDuration:
		return false
	case start < m.latest.end:
		m.latest.end = max(m.latest.end, end)
	default:
		m.latest.next = &stall{start: start, end: end}
		m.latest = m.latest.next
	}
	return true
}

// copyStalls brings the stalls of s, if it is open, up to now.
func (a *Agent) copyStalls(s *sampler, now time.Duration) {
	if s.stallCursor == nil {
		return
	}
	a.updateStalls(now)
	for next := s.stallCursor; next != nil; next = next.next {
		s.stallCursor = next
		if start, lastIndex := max(next.start, s.openTime), len(s.stalls)-1; lastIndex >= 0 && start < s.stalls[lastIndex].end {
			s.stalls[lastIndex].end = next.end
		} else if start < next.end {
			s.stalls = mergeNearestStalls(append(s.stalls, stall{start: start, end: next.end}))
		}
	}
}

// mergeNearestStalls joins the two neighbors with the shortest time between them, if there are too many stalls.
func mergeNearestStalls(stalls []stall) []stall {
	if len(stalls) <= maxStallCount {
		return stalls
	}
	nearest := 1
	for index := 2; index < len(stalls); index++ {
		if stalls[index].start-stalls[index-1].end < stalls[nearest].start-stalls[nearest-1].end {
			nearest = index
		}
	}
	stalls[nearest-1].end = stalls[nearest].end
	return slices.Delete(stalls, nearest, nearest+1)
}

func encodeStalls(stalls []stall) (intervals []*pb.Interval) {
	for _, period := range stalls {
		intervals = append(intervals, &pb.Interval{Start: int64(period.start), End: int64(period.end)})
	}
	return intervals
}
