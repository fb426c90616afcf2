package vswitch

import (
	"maps"
	"slices"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/flow"
	"github.com/curiocloud/hoptrace/mark"
)

// drainClass says which calls of Drain wait for a job: those for the tag with this value, or as the constants say.
type drainClass uint64

const (
	// classAny is a job that is being processed, or that waits in the receive queue with a corrupt mark.
	classAny drainClass = 0
	// classNone is a packet that has left.
	classNone = drainClass(mark.MaxTag) + 1
	// classCompact is a packet with the compact mark, which may be of any tag.
	classCompact = classNone + 1
	// classBacklog is a packet that entered the receive queue behind maxListedQueueLength others. A Drain waits for all of
	// those through the last one. A search of a full queue for each Drain would take longer than forwarding it.
	classBacklog = classNone + 2
	// classUnmarked, with a hash of its network and addresses in the other bits, is an unmarked packet. It matters to a
	// tag that counts its flow.
	classUnmarked drainClass = 1 << 63
)

const maxListedQueueLength = 128

func (c drainClass) isListed() bool { return c != classNone && c != classBacklog }

func getUnmarkedClass(tuple flow.Tuple) drainClass {
	tuple.SourcePort, tuple.DestinationPort = 0, 0
	return classUnmarked | drainClass(hashTuple(uint64(tuple.Network), &tuple))
}

// getDrainClass returns the class of j while it waits for next. It uses only what a real switch knows, not j.truth.
func (j *job) getDrainClass(next stage) drainClass {
	switch {
	case next == stageLink:
		return classNone
	case next == stageArrive && j.receivedMark != nil:
		if received, err := mark.Parse(j.receivedMark); err == nil {
			return drainClass(received.Tag)
		}
		return classAny
	case next == stageArrive && j.getReceivedMark().isCompact, j.isCompact():
		return classCompact
	case j.isMarked():
		return drainClass(j.getMark().Tag)
	}
	return getUnmarkedClass(j.frame.Flow)
}

// drainWaiter is a call of Drain that waits for jobs.
type drainWaiter struct {
	source *datapath
	tag    mark.Tag
	// countedFlows holds the flows that the agent counts for tag, by class.
	countedFlows map[drainClass][]flow.Tuple
	// waitsForAllUnmarked replaces countedFlows.
	waitsForAllUnmarked bool
	// waitsForCountedVisits adds the jobs with agent.Visit.IsCounted.
	waitsForCountedVisits bool
	// waitsForBacklog is set if it waits only for the arrival of jobs of classBacklog.
	waitsForBacklog bool
	jobCount        int
	done            func()
}

func (w *drainWaiter) setCountedFlows(flows []flow.Tuple) {
	for _, tuple := range flows {
		class := getUnmarkedClass(tuple)
		putEntry(&w.countedFlows, class, append(w.countedFlows[class], tuple))
	}
}

func (w *drainWaiter) waitsFor(j *job) bool {
	if w.waitsForBacklog {
		return false
	}
	class := j.tracking.class
	isAwaitedUnmarked := class&classUnmarked != 0 && (w.waitsForAllUnmarked || w.waitsForCountedVisits && j.tracking.isCounted)
	mayHaveTag := class == classAny || class == drainClass(w.tag) || class == classCompact && w.tag != agent.AnyTag
	return w.waitsForFingerprint(j) || mayHaveTag || isAwaitedUnmarked || slices.ContainsFunc(w.countedFlows[class], func(tuple flow.Tuple) bool {
		selector := tuple.Selector()
		return tuple.Network == j.tracking.flow.Network && selector.Matches(&j.tracking.flow)
	})
}

// waitsForFingerprint reports whether j is in the receive queue and will enter a fingerprint ring.
func (w *drainWaiter) waitsForFingerprint(j *job) bool {
	return j.tracking.awaitsArrival && w.source.agent.KeepsFingerprints(&j.tracking.flow)
}

// completeDrains is called with no lock held. A replaced agent gets no answer: packets that reached the switch before
// its call may have gone to its successor.
func completeDrains(waiters []*drainWaiter) {
	for _, waiter := range waiters {
		if !waiter.source.isRetired.Load() {
			waiter.done()
		}
	}
}

type jobTracking struct {
	class   drainClass
	index   int // In the tracker's list for class.
	waiters []*drainWaiter
	// flow and isCounted are those of an unmarked packet when it got its class.
	flow      flow.Tuple
	isCounted bool
	// awaitsArrival is set for an unmarked packet in the receive queue.
	awaitsArrival bool
	// backlog holds the job, if that has classBacklog.
	backlog *heldJobs
}

// jobTracker lists the jobs of a switch by class, so a delayed flow never delays the watermarks of other traces.
type jobTracker struct {
	jobCount   int
	anyJobs    []*job // classAny, which every packet passes, needs no map lookup.
	classified map[drainClass][]*job
	// awaitingArrivalCount is the number of jobs with awaitsArrival.
	awaitingArrivalCount int
}

func (t *jobTracker) getJobs(class drainClass) []*job {
	if class == classAny {
		return t.anyJobs
	}
	return t.classified[class]
}

func (t *jobTracker) setJobs(class drainClass, jobs []*job) {
	switch {
	case class == classAny:
		t.anyJobs = jobs
	case len(jobs) == 0:
		delete(t.classified, class)
	default:
		putEntry(&t.classified, class, jobs)
	}
}

func (t *jobTracker) link(j *job, class drainClass) {
	if class >= classUnmarked {
		j.tracking.flow, j.tracking.isCounted = j.frame.Flow, j.visit.IsCounted()
	}
	if j.tracking.awaitsArrival = class >= classUnmarked && !j.hasArrived; j.tracking.awaitsArrival {
		t.awaitingArrivalCount++
	}
	if j.tracking.class = class; class.isListed() {
		jobs := t.getJobs(class)
		j.tracking.index = len(jobs)
		t.setJobs(class, append(jobs, j))
	}
}

func (t *jobTracker) unlink(j *job) {
	if j.tracking.awaitsArrival {
		t.awaitingArrivalCount--
	}
	if held := j.tracking.backlog; held != nil {
		if j.tracking.backlog = nil; held.backlogTail == j {
			held.backlogTail = nil
		}
	}
	if class := j.tracking.class; class.isListed() {
		jobs := t.getJobs(class)
		last := len(jobs) - 1
		jobs[last].tracking.index = j.tracking.index
		jobs[j.tracking.index], jobs[last] = jobs[last], nil
		t.setJobs(class, jobs[:last])
	}
}

func (t *jobTracker) add(j *job) {
	t.jobCount++
	t.link(j, classAny)
}

// addCopy adds child, for which the waiters of parent also wait.
func (t *jobTracker) addCopy(child, parent *job) {
	t.jobCount++
	class := parent.tracking.class
	if class == classBacklog {
		class = classAny
	}
	t.link(child, class)
	child.tracking.waiters = append(child.tracking.waiters, parent.tracking.waiters...)
	for _, waiter := range parent.tracking.waiters {
		waiter.jobCount++
	}
}

// reclassify returns the waiters that have no job left, as does remove.
func (t *jobTracker) reclassify(j *job, class drainClass) (completed []*drainWaiter) {
	t.unlink(j)
	t.link(j, class)
	if len(j.tracking.waiters) == 0 {
		return nil
	}
	j.tracking.waiters = slices.DeleteFunc(j.tracking.waiters, func(waiter *drainWaiter) bool {
		if waiter.waitsFor(j) {
			return false
		}
		if waiter.jobCount--; waiter.jobCount == 0 {
			completed = append(completed, waiter)
		}
		return true
	})
	return completed
}

func (t *jobTracker) remove(j *job) []*drainWaiter {
	t.jobCount--
	return t.reclassify(j, classNone)
}

// addToBacklog notes that held has j, which is of classBacklog.
func (h *heldJobs) addToBacklog(j *job) {
	if j.tracking.backlog = h; h.backlogTail == nil || compareReleases(h.backlogTail, j) < 0 {
		h.backlogTail = j
	}
}

// drainBacklog calls done once the current jobs of classBacklog have arrived.
func (d *datapath) drainBacklog(done func()) {
	s, waiter := d.owner, &drainWaiter{source: d, waitsForBacklog: true, done: done}
	s.mutex.Lock()
	for index := range s.held {
		if tail := s.held[index].backlogTail; tail != nil {
			tail.tracking.waiters = append(tail.tracking.waiters, waiter)
			waiter.jobCount++
		}
	}
	isComplete := waiter.jobCount == 0
	s.mutex.Unlock()
	if isComplete {
		done()
	}
}

// addWaiter makes waiter wait for the current jobs that concern it.
func (t *jobTracker) addWaiter(waiter *drainWaiter) {
	addClass := func(class drainClass) {
		for _, j := range t.getJobs(class) {
			if waiter.waitsFor(j) {
				j.tracking.waiters = append(j.tracking.waiters, waiter)
				waiter.jobCount++
			}
		}
	}
	if addClass(classAny); waiter.tag != agent.AnyTag {
		addClass(drainClass(waiter.tag))
		addClass(classCompact)
	}
	classes := maps.Keys(waiter.countedFlows)
	if waiter.waitsForAllUnmarked || waiter.waitsForCountedVisits || t.awaitingArrivalCount > 0 {
		classes = maps.Keys(t.classified)
	}
	for class := range classes {
		if class&classUnmarked != 0 {
			addClass(class)
		}
	}
}
