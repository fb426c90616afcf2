package agent

import "time"

const (
	// The count of a bypassLimit has bypassCountBits, and its time a resolution of 2^bypassTimeShift ns.
	bypassCountBits = 20
	bypassTimeShift = 14
	// A bypass is worth its cost from minBypassCount packets on.
	minBypassCount, maxBypassCount = 3, 1 << (bypassCountBits - 2)
)

// bypassLimit lets the packets of an even flow that cannot be marked touch only the slot of their samplerGroup, which
// saves them about ten cache misses. It packs the time and the low bits of the matched count at which that ends. The
// value 0 covers no packet. See journal/flow-counters.md.
type bypassLimit uint64

func makeBypassLimit(endTime time.Duration, endCount uint64) bypassLimit {
	return bypassLimit(uint64(endTime>>bypassTimeShift)<<bypassCountBits | endCount&(1<<bypassCountBits-1))
}

func (l bypassLimit) covers(now time.Duration, matchedCount uint64) bool {
	// Both differences wrap around, and are compared in the top bits of a word.
	const countShift = 64 - bypassCountBits
	return l != 0 && int64((uint64(l)-matchedCount)<<countShift) > 0 && int64((uint64(l)>>bypassCountBits-uint64(now>>bypassTimeShift))<<bypassCountBits) > 0
}

// startBypass lets packets pass until the next one that g could choose.
func (g *samplerGroup) startBypass(now time.Duration) {
	if !g.canBeBypassed || g.demand.isWanted.Load() || now < g.model.trustTime {
		return
	}
	endTime, count := min(g.wakeTime, now+maxGapIntervalCount*g.interval), uint32(maxBypassCount)
	if len(g.ready) > 0 {
		next := g.findFastestReady()
		endTime, count = min(endTime, next.slotTime+2*next.interval), min(count, g.remainingCount)
	}
	if min(count, g.model.countLater(endTime-now, 1)) >= minBypassCount {
		g.isBypassed = true
		g.slot.bypass.Store(uint64(makeBypassLimit(endTime, g.observedCount+uint64(count))))
	}
}
