package vswitch

import (
	"cmp"
	"container/heap"
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/agent"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// stage is the pipeline stage at which a held job continues.
type stage uint8

const (
	stageArrive stage = iota
	stageFragment
	stageOutput
	stageLink // The packet has left the switch.
)

func (s *Switch) resume(j *job, next stage) {
	switch s.countOvertaking(j, next); {
	case next == stageArrive:
		s.arriveFromTunnel(j)
	case next == stageFragment:
		s.fragment(j)
	case next == stageLink:
		s.sendFromLink(j)
	case j.nextHop.Port != "":
		s.outputToPort(j)
	default:
		s.outputToTunnel(j)
	}
}

// queue schedules the departures of a bounded FIFO queue with a constant service rate. Its packets wait in heldJobs.
type queue struct {
	limit QueueLimit
	// idleTime is the time at which the queue will have served all its packets.
	idleTime time.Duration
	// probeIdleTime is the same with its probes, which are served only while no tenant packet waits.
	probeIdleTime time.Duration
	heldCount     int
}

// maxOverdueCount bounds the packets that a queue holds beyond its capacity for tenant packets and for probes. It has
// such packets only while the process cannot keep the queue's rate.
const maxOverdueCount = 1024

// admitJobLocked is admit, except that a queue with too many overdue packets is full too.
func (q *queue) admitJobLocked(j *job, now time.Duration) (delay time.Duration, isAdmitted bool) {
	if q.heldCount >= 2*q.limit.Capacity+maxOverdueCount {
		return 0, false
	}
	if delay, isAdmitted = q.admit(now, j.frame.Label.Probe); delay > 0 {
		j.waitingQueue = q
		q.heldCount++
	}
	return delay, isAdmitted
}

func (j *job) leaveQueueLocked() {
	if j.waitingQueue != nil {
		j.waitingQueue.heldCount--
		j.waitingQueue = nil
	}
}

func (q *queue) getIfLimited() *queue {
	if q.limit == (QueueLimit{}) {
		return nil
	}
	return q
}

// admit returns the time for which a packet waits, or false if the queue is full. A probe waits behind all packets and
// uses the capacity that tenant packets leave, so it never delays or displaces one.
func (q *queue) admit(now time.Duration, isProbe bool) (delay time.Duration, isAdmitted bool) {
	if q.limit.PacketsPerSecond == 0 {
		return 0, false
	}
	interval := time.Duration(float64(time.Second) / q.limit.PacketsPerSecond)
	if delay = max(q.idleTime-now, 0); isProbe {
		delay = max(q.probeIdleTime-now, 0)
	}
	if float64(delay) > float64(q.limit.Capacity)*float64(interval) {
		return 0, false
	}
	if q.probeIdleTime = max(q.probeIdleTime, now) + interval; !isProbe {
		q.idleTime = now + delay + interval
	}
	return delay, true
}

// enqueue passes j to next through the queue of a fault at position, or else through tableQueue, which may be nil.
func (s *Switch) enqueue(j *job, position pb.Queue, tableQueue *queue, next stage) {
	fault := s.drawFault(j, faultPoint{kind: FaultExhaustQueue, queue: position})
	if fault == nil && tableQueue == nil {
		s.resume(j, next)
		return
	}
	cause := loss{drop: agent.Drop{Reason: pb.DropReason_queue_full, Queue: position}, counter: lostToQueues}
	var delay time.Duration
	isAdmitted := true
	s.mutex.Lock()
	now := s.config.Clock.Now()
	if fault != nil {
		cause.counter, cause.faultID = lostToFaults, fault.ID
		delay, isAdmitted = fault.queue.admitJobLocked(j, now)
	} else if tableQueue.getIfLimited() != nil { // Apply may have removed the limit since the lookup.
		delay, isAdmitted = tableQueue.admitJobLocked(j, now)
	}
	s.mutex.Unlock()
	switch {
	case isAdmitted:
		s.holdOrResume(j, delay, next)
	case position == pb.Queue_receive:
		s.CountReceiveDrops(1)
		s.discard(j, SiteReceive, cause)
	default:
		cause.portName = j.nextHop.Port
		s.discard(j, SiteHop, cause)
	}
}

type jobRelease struct {
	holdTime, time time.Duration
	sequence       uint64 // Orders the jobs with one time.
	stage          stage
}

func compareReleases(a, b *job) int {
	return cmp.Or(cmp.Compare(a.release.time, b.release.time), cmp.Compare(a.release.sequence, b.release.sequence))
}

// releaseHeap implements heap.Interface with the earliest release first.
type releaseHeap []*job

func (h releaseHeap) Len() int           { return len(h) }
func (h releaseHeap) Less(a, b int) bool { return compareReleases(h[a], h[b]) < 0 }
func (h releaseHeap) Swap(a, b int)      { h[a], h[b] = h[b], h[a] }
func (h *releaseHeap) Push(j any)        { *h = append(*h, j.(*job)) }

func (h *releaseHeap) Pop() any {
	last := len(*h) - 1
	j := (*h)[last]
	*h = slices.Delete(*h, last, last+1)
	return j
}

// heldJobs holds the jobs of some flows that wait in a queue or in a delay, with one timer for the earliest.
type heldJobs struct {
	jobs         releaseHeap
	nextSequence uint64
	timer        agent.Timer
	// isReleasing is set while releaseJobs runs. It lets only one goroutine release, which keeps the order.
	isReleasing bool
	// backlogTail is the job of classBacklog that arrives last, or nil.
	backlogTail *job
}

// removeQueued removes and returns the jobs that have not left the switch, in the order of their release.
func (h *heldJobs) removeQueued() []*job {
	var queued []*job
	slices.SortFunc(h.jobs, compareReleases) // A sorted slice is a heap, and stays one after deletions.
	h.jobs = slices.DeleteFunc(h.jobs, func(j *job) bool {
		if j.release.stage != stageLink {
			j.leaveQueueLocked()
			queued = append(queued, j)
		}
		return j.release.stage != stageLink
	})
	return queued
}

func (s *Switch) hold(j *job, delay time.Duration, next stage) {
	class := j.getDrainClass(next)
	s.mutex.Lock()
	if s.isStopped && next != stageLink {
		j.leaveQueueLocked()
		s.mutex.Unlock()
		s.loseToStop(j)
		return
	}
	s.waiting.add(j, next)
	if next == stageArrive && j.waitingQueue != nil && j.waitingQueue.heldCount > maxListedQueueLength {
		class = classBacklog
	}
	completed := s.tracker.reclassify(j, class)
	if next == stageLink && s.config.LinkClock != nil {
		s.mutex.Unlock()
		s.config.LinkClock.AfterFunc(delay, func() { s.resume(j, next) })
		completeDrains(completed)
		return
	}
	now, held := s.config.Clock.Now(), &s.held[int(j.frame.Label.FlowID)%len(s.held)]
	j.release = jobRelease{holdTime: now, time: now + delay, sequence: held.nextSequence, stage: next}
	if held.nextSequence++; class == classBacklog {
		held.addToBacklog(j)
	}
	if heap.Push(&held.jobs, j); held.jobs[0] == j && !held.isReleasing {
		s.setReleaseTimerLocked(held, delay)
	}
	s.mutex.Unlock()
	completeDrains(completed)
}

func (s *Switch) setReleaseTimerLocked(held *heldJobs, delay time.Duration) {
	if held.timer != nil {
		held.timer.Stop()
	}
	held.timer = s.config.Clock.AfterFunc(delay, func() { s.releaseJobs(held) })
}

// releaseJobs resumes the jobs of held that are due.
func (s *Switch) releaseJobs(held *heldJobs) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if held.isReleasing {
		return
	}
	held.isReleasing = true
	for len(held.jobs) > 0 {
		j := held.jobs[0]
		now := s.config.Clock.Now()
		if now < j.release.time {
			s.setReleaseTimerLocked(held, j.release.time-now)
			break
		}
		j.leaveQueueLocked()
		if heap.Pop(&held.jobs); !j.hasArrived {
			j.receiveDelay += now - j.release.holdTime
			j.datapath = s.datapath // The agent may have restarted while j was in the receive queue.
		}
		s.mutex.Unlock()
		s.resume(j, j.release.stage)
		s.mutex.Lock()
	}
	held.isReleasing = false
}
