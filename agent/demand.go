package agent

import (
	"sync/atomic"
	"time"
)

const (
	// demandPollInterval is how often the agent looks for samplers without a grant that a packet has matched. Polling
	// keeps the mutex off the path of unmarked packets.
	demandPollInterval = 50 * time.Millisecond
	// awaitingDemand is the eligibleTime of a sampler without a grant, until a packet has matched it.
	awaitingDemand = never - 1
)

// demandPoller serves all samplers that await demand with one timer, whose cost does not depend on their number.
type demandPoller struct {
	// top is a lock-free stack of the samplers that have been matched, linked by demandState.next.
	top          atomic.Pointer[sampler]
	waitingCount int
	timer        Timer
}

// demandState is a sampler's part of demandPoller.
type demandState struct {
	isWaiting bool
	// isReported is set while the sampler is on the stack, or is being pushed. Whoever sets it writes next.
	isReported atomic.Bool
	next       *sampler
}

// reportDemand makes the next poll update s. It takes no lock.
func (a *Agent) reportDemand(s *sampler) {
	if s.demand.isReported.CompareAndSwap(false, true) {
		for s.demand.next = a.demand.top.Load(); !a.demand.top.CompareAndSwap(s.demand.next, s); {
			s.demand.next = a.demand.top.Load()
		}
	}
}

// setAwaitingDemand starts or ends the wait of s. After an end, the caller stores another eligibleTime.
func (a *Agent) setAwaitingDemand(s *sampler, isWaiting bool) {
	switch {
	case isWaiting && !s.demand.isWaiting:
		a.demand.waitingCount++
	case !isWaiting && s.demand.isWaiting:
		a.demand.waitingCount--
	}
	if s.demand.isWaiting = isWaiting; isWaiting {
		// A packet that is counted after this check sees awaitingDemand.
		if s.setEligibleTime(awaitingDemand); s.countSinceMark() > 0 {
			a.reportDemand(s)
		}
		a.scheduleDemandPoll()
	}
}

func (a *Agent) scheduleDemandPoll() {
	if a.demand.timer != nil || a.demand.waitingCount == 0 {
		return
	}
	a.demand.timer = a.schedule(demandPollInterval, func() {
		for next := a.demand.top.Swap(nil); next != nil; {
			reported := next
			next, reported.demand.next = reported.demand.next, nil
			reported.demand.isReported.Store(false)
			a.updateSampler(reported)
		}
		a.demand.timer = nil
		a.scheduleDemandPoll()
	})
}
