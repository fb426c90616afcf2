package agent

import (
	"sync/atomic"
	"time"
)

// demandPollInterval is how often the agent looks for samplers without a grant that a packet has matched. Polling
// keeps the mutex off the path of unmarked packets.
const demandPollInterval = 50 * time.Millisecond

// demandPoller serves all samplers that await demand with one timer, whose cost does not depend on their number.
type demandPoller struct {
	// top is a lock-free stack of the groups that have been matched, linked by groupDemand.next.
	top          atomic.Pointer[samplerGroup]
	waitingCount int
	timer        Timer
}

// groupDemand is a samplerGroup's part of demandPoller.
type groupDemand struct {
	// isWanted makes the next packet report the group.
	isWanted atomic.Bool
	// isReported is set while the group is on the stack, or is being pushed. Whoever sets it writes next.
	isReported atomic.Bool
	next       *samplerGroup
	// waiting is guarded by the agent's mutex. A sampler's demandNumber is 1 more than its index.
	waiting []*sampler
}

// reportDemand makes the next poll update the waiting samplers of g. It takes no lock.
func (a *Agent) reportDemand(g *samplerGroup) {
	if g.demand.isReported.CompareAndSwap(false, true) {
		for g.demand.next = a.demand.top.Load(); !a.demand.top.CompareAndSwap(g.demand.next, g); {
			g.demand.next = a.demand.top.Load()
		}
	}
}

// setAwaitingDemand starts or ends the wait of s, which is in a group, for a packet.
func (a *Agent) setAwaitingDemand(s *sampler, isWaiting bool) {
	g := &s.entry.value
	switch {
	case isWaiting && s.demandNumber == 0:
		g.demand.waiting = append(g.demand.waiting, s)
		s.demandNumber = len(g.demand.waiting)
		a.demand.waitingCount++
	case !isWaiting && s.demandNumber != 0:
		lastIndex := len(g.demand.waiting) - 1
		last := g.demand.waiting[lastIndex]
		g.demand.waiting[s.demandNumber-1], last.demandNumber = last, s.demandNumber
		g.demand.waiting[lastIndex], g.demand.waiting, s.demandNumber = nil, g.demand.waiting[:lastIndex], 0
		a.demand.waitingCount--
	}
	// A packet that is counted after the check below sees isWanted.
	if g.demand.isWanted.Store(len(g.demand.waiting) > 0); isWaiting {
		if a.countMatchedPackets(s) > s.matchedCountAtMark {
			a.reportDemand(g)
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
			demand := &next.demand
			next, demand.next = demand.next, nil
			demand.isReported.Store(false)
			// A removal moves the last sampler, so a descending loop misses none.
			for index := len(demand.waiting) - 1; index >= 0; index = min(index, len(demand.waiting)) - 1 {
				a.updateSampler(demand.waiting[index])
				a.yield()
			}
		}
		a.demand.timer = nil
		a.scheduleDemandPoll()
	})
}
