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

// stallMonitor tells a stalled datapath from an idle flow. One timer serves all open samplers: when one of them has
// seen no packet since the last check, it drains the datapath. A drain or a timer that is late shows a stall. While other
// samplers see packets, it concerns only those that see none, because one queue may stall alone.
type stallMonitor struct {
	// packetTime is when a sampler last saw a packet. silenceStart and silenceEnd are the latest period of at least
	// minStallDuration between two packets. The hooks write these without the mutex.
	packetTime, silenceStart, silenceEnd atomic.Int64

	// samplers are the open ones. A sampler's stallIndex is its index.
	samplers []*sampler
	// A check is pending while timer is set or isDraining is. It should finish at dueTime.
	timer      Timer
	isDraining bool
	dueTime    time.Duration
	// latest is never nil. It still grows if isStalled is set.
	latest    *stall
	isStalled bool
	// hasStalledSampler is set if the pending drain has set silence.isStalled of a sampler.
	hasStalledSampler bool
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
	s.stallCursor, s.stallIndex, s.silence = m.latest, len(m.samplers), silence{start: now}
	if m.samplers = append(m.samplers, s); m.timer == nil {
		a.scheduleStallCheck(now)
	}
}

func (a *Agent) endStallWatch(s *sampler, now time.Duration) {
	a.copyStalls(s, now)
	m, lastIndex := &a.stalls, len(a.stalls.samplers)-1
	last := m.samplers[lastIndex]
	m.samplers[s.stallIndex], last.stallIndex = last, s.stallIndex
	if m.samplers, s.stallCursor = slices.Delete(m.samplers, lastIndex, lastIndex+1), nil; lastIndex == 0 {
		stopTimer(&m.timer)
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
	if now-time.Duration(m.packetTime.Load()) >= stallCheckInterval {
		a.startStallDrain(now)
	}
	if a.scheduleStallCheck(now); a.updateSilences() {
		a.startStallDrain(a.now())
	}
}

func (a *Agent) startStallDrain(now time.Duration) {
	m := &a.stalls
	if m.isDraining {
		return
	}
	// A stall that has made the timer late goes on until the drain finishes.
	if m.isDraining = true; !m.isStalled {
		m.dueTime = now
	}
	a.deferCall(func() { a.config.Datapath.Drain(AnyTag, a.finishStallCheck) })
}

// silence is the time since start in which the matched count of a sampler has stayed at matchedCount.
type silence struct {
	start        time.Duration
	matchedCount uint64
	// isStalled is set if a drain has been pending for minStallDuration of it.
	isStalled bool
}

// updateSilences records a stall for each sampler that has seen no packet while a drain is overdue, and reports whether
// any has seen none since the previous call. It may release the mutex.
func (a *Agent) updateSilences() (hasSilentSampler bool) {
	m := &a.stalls
	a.visitOpenSamplers(func(s *sampler) {
		now, wasStalled := a.now(), s.silence.isStalled
		if matchedCount := a.countMatchedPackets(s); matchedCount != s.silence.matchedCount {
			s.silence = silence{start: now, matchedCount: matchedCount}
		} else {
			hasSilentSampler = true
		}
		if start := max(m.dueTime, s.silence.start); m.isDraining && !m.isStalled && now-start >= minStallDuration {
			a.copyStalls(s, now)
			s.addStall(start, now)
			s.silence.isStalled, m.hasStalledSampler = true, true
		}
		if s.silence.isStalled != wasStalled {
			a.publishStatus(s.trace)
		}
	})
	return hasSilentSampler
}

// visitOpenSamplers may release the mutex between two calls of visit, and may then visit a sampler twice.
func (a *Agent) visitOpenSamplers(visit func(*sampler)) {
	// A removal moves the last sampler, so a descending loop misses none.
	for index := len(a.stalls.samplers) - 1; index >= 0; index = min(index, len(a.stalls.samplers)) - 1 {
		visit(a.stalls.samplers[index])
		a.yield()
	}
}

func (a *Agent) finishStallCheck() {
	a.lock()
	defer a.unlock()
	m, now := &a.stalls, a.now()
	a.updateStalls(now)
	// The pending timer is due within one interval.
	m.isDraining, m.dueTime = false, now+stallCheckInterval
	if a.updateStalls(now); !m.hasStalledSampler {
		return
	}
	m.hasStalledSampler = false
	a.visitOpenSamplers(func(s *sampler) {
		if s.silence.isStalled {
			a.copyStalls(s, a.now())
			s.silence.isStalled = false
			a.publishStatus(s.trace)
		}
	})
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
		s.addStall(max(next.start, s.openTime), next.end)
	}
	if s.silence.isStalled {
		s.stalls[len(s.stalls)-1].end = now
	}
}

// addStall adds the period from start to end, unless it is empty. It extends the latest stall if start precedes its end.
func (s *sampler) addStall(start, end time.Duration) {
	if lastIndex := len(s.stalls) - 1; lastIndex >= 0 && start < s.stalls[lastIndex].end {
		s.stalls[lastIndex].end = max(s.stalls[lastIndex].end, end)
	} else if start < end {
		s.stalls = mergeNearestStalls(append(s.stalls, stall{start: start, end: end}))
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
