package agent

import (
	"container/heap"
	"math/rand/v2"
	"sort"
	"sync"
	"sync/atomic"
	"time"
)

// maxBurstMarkCount bounds the marks of one group in one burst, and with them the work of one packet.
const maxBurstMarkCount = 64

// maxUnmetCount is the most expected bursts that may fail to come in two intervals before the flow counts as changed.
const maxUnmetCount = 8

// A sampler of a batch trace ranks after every interactive one: by batchPriority in its group, and by batchSlotDelay among groups.
const (
	batchPriority  = 1 << 63
	batchSlotDelay = 24 * time.Hour
)

// groupEntry is a samplerGroup in the agent's table.
type groupEntry = selectorEntry[samplerFilter, samplerGroup]

// samplerGroup chooses the packets for the open samplers that have one port, selector and filter.
//
// At the first packet of a burst it divides the predicted size into one stratum for each mark that the rate limits
// allow, and marks a random position in each. Every position is therefore equally likely. Marking the first packet
// after each interval was rejected: that is the head of a burst, and queues drop tails. See journal/fair-sample.md.
type samplerGroup struct {
	demand groupDemand

	// mutex guards the fields below and each member's contender. It is taken after the agent's mutex. An unmarked packet
	// only tries to take it, unless awaitsFirstMark is set.
	mutex sync.Mutex
	// awaitsFirstMark is set while the contender whose turn it is has no mark yet, so that the next packet is chosen.
	awaitsFirstMark atomic.Bool
	// interval scales model. It is that of the sampler that was last ready, or a shorter one.
	interval time.Duration
	// wakeTime is at most the earliest slot time in sleeping.
	wakeTime time.Duration
	plan     burstPlan
	// slot holds the group's matched count. It is nil while the group has no member.
	// The alias groupEntry here crashes the type checker of Go 1.26.
	slot *flowSlot[selectorEntry[samplerFilter, samplerGroup]]
	// observedCount is the matched count at the latest offered packet. isBypassed is set if later ones may pass unseen.
	observedCount             uint64
	canBeBypassed, isBypassed bool
	// remainingCount counts down the bursts until the next sampled one. It is 0 until that is drawn.
	remainingCount uint32
	// drawnInterval is that of the sampler for which it was drawn. hasMixedIntervals is set if members may differ in theirs.
	drawnInterval     time.Duration
	hasMixedIntervals bool
	// ready holds the samplers that may mark now, by turn, and sleeping those that wait for their slot time.
	ready, sleeping contenderHeap
	// rivalCount is the most samplers of other groups that a packet has matched since the latest entry of peaks.
	rivalCount uint32
	model      burstModel
	random     rand.PCG
	// turn is that of the latest mark.
	turn        uint64
	memberCount atomic.Uint32
	// takenCount counts the packets that were marked for any trace, or were kept unmarked by the switch's limit.
	takenCount atomic.Uint64
	// peaks has ascending matched counts and descending sampler counts.
	peaks []contentionPeak
}

// burstPlan is the positions to mark in the current burst.
type burstPlan struct {
	// nextPosition lies in the stratum with stratumIndex. The plan has ended if that equals stratumCount.
	// It counts from firstPosition.
	firstPosition, nextPosition, stratumIndex, stratumCount, burstSize uint32
}

// contentionPeak states that samplerCount samplers matched one of the group's first matchedCount packets, after those
// of the previous peak.
type contentionPeak struct {
	matchedCount uint64
	samplerCount uint32
}

// contender is a sampler's part of a group.
type contender struct {
	sampler *sampler
	// watch is set if the sampler follows deliveries. It then has a contender for each connection.
	watch *watch
	// queue is nil while the sampler cannot mark. priority is its slot time in sleeping, and its turn in ready.
	queue    *contenderHeap
	index    int
	priority uint64
	// These are copies of the sampler's fields. isFirst is set until its first mark.
	slotTime, interval time.Duration
	isFirst, isBatch   bool
	// turn has a round in its high 32 bits. The low bits are random, so no trace keeps one phase of a periodic flow.
	turn uint64
}

// contenderHeap implements heap.Interface with the lowest priority first.
type contenderHeap []*contender

func (h contenderHeap) Len() int           { return len(h) }
func (h contenderHeap) Less(a, b int) bool { return h[a].priority < h[b].priority }

func (h contenderHeap) Swap(a, b int) {
	h[a], h[b] = h[b], h[a]
	h[a].index, h[b].index = a, b
}

func (h *contenderHeap) Push(value any) {
	added := value.(*contender)
	added.queue, added.index = h, len(*h)
	*h = append(*h, added)
}

func (h *contenderHeap) Pop() any {
	lastIndex := len(*h) - 1
	removed := (*h)[lastIndex]
	(*h)[lastIndex], *h, removed.queue = nil, (*h)[:lastIndex], nil
	return removed
}

// offerPacket reports whether the packet that arrives at now, and has raised the matched count to matchedCount, should
// be marked. slotTime ranks the sampler whose turn it is. rivalCount samplers of other groups match the packet too.
func (g *samplerGroup) offerPacket(now time.Duration, matchedCount uint64, rivalCount uint32) (slotTime time.Duration, isChosen bool) {
	if !g.mutex.TryLock() {
		if !g.awaitsFirstMark.Load() {
			return 0, false
		}
		// No flow counter covers the packets before the first mark, and the status of the first delivery takes the mutex just
		// when its reply enters. A chosen packet waits for the agent's mutex anyway.
		g.mutex.Lock()
	}
	defer g.mutex.Unlock()
	if g.slot == nil {
		return 0, false
	}
	g.rivalCount = max(g.rivalCount, rivalCount)
	var position uint32
	hasMissedPackets := g.isBypassed && matchedCount > g.observedCount+1
	if hasMissedPackets {
		missedCount := uint32(min(matchedCount-g.observedCount-1, maxBypassCount))
		g.model.addPacketAfter(missedCount, now, g.interval)
		g.remainingCount -= min(missedCount, max(g.remainingCount, 1)-1)
	} else {
		position = g.model.addPacket(now, g.interval)
	}
	if g.observedCount = matchedCount; g.isBypassed {
		g.isBypassed = false
		g.slot.bypass.Store(0)
	}
	// The gap before this packet must show that it begins a burst, or a bypass would hide the bursts from the model.
	if slotTime, isChosen = g.choosePacket(now, position); !isChosen && !hasMissedPackets && position == 0 && g.plan.burstSize == 1 {
		g.startBypass(now)
	}
	return slotTime, isChosen
}

func (g *samplerGroup) choosePacket(now time.Duration, position uint32) (slotTime time.Duration, isChosen bool) {
	if now >= g.wakeTime {
		g.wakeContenders(now)
		g.updateAwaitsFirstMark()
	}
	if position == 0 {
		g.plan = burstPlan{burstSize: g.model.predictedSize}
	}
	if len(g.ready) == 0 {
		return 0, false
	}
	if position == 0 || g.plan.burstSize == 1 {
		if g.plan.firstPosition = position; position > 0 && g.model.backlogSize > position+1 {
			// The rest of a backlog is a burst of its own.
			g.plan.burstSize, g.remainingCount = g.model.backlogSize-position, 1
		}
		g.planBurst(now)
	}
	if isChosen = g.plan.stratumIndex < g.plan.stratumCount && position >= g.plan.firstPosition+g.plan.nextPosition; isChosen {
		g.plan.stratumIndex++
		g.drawPosition()
	}
	// The first mark starts the flow counters of every hop, so it waits for no plan.
	next := g.ready[0]
	if slotTime = next.slotTime; next.isBatch {
		slotTime += batchSlotDelay
	}
	return slotTime, isChosen || next.isFirst
}

func (g *samplerGroup) wakeContenders(now time.Duration) {
	for range maxBurstMarkCount {
		if len(g.sleeping) == 0 {
			g.wakeTime = never
			return
		}
		if g.wakeTime = g.sleeping[0].slotTime; now < g.wakeTime {
			return
		}
		g.makeReady(heap.Pop(&g.sleeping).(*contender))
	}
}

func (g *samplerGroup) updateAwaitsFirstMark() {
	g.awaitsFirstMark.Store(len(g.ready) > 0 && g.ready[0].isFirst)
}

func (g *samplerGroup) makeReady(woken *contender) {
	if woken.priority = 0; !woken.isFirst {
		// A sampler that has slept or paused gains no rounds by it.
		woken.turn = max(woken.turn>>32, g.turn>>32)<<32 | g.random.Uint64()>>32
		woken.priority = woken.turn
	}
	if woken.isBatch {
		woken.priority |= batchPriority
	}
	heap.Push(&g.ready, woken)
}

// findFastestReady returns the ready sampler that sets the pace of the group. If that were the one whose turn it is, a
// slow sampler would suspend the others for its own interval.
func (g *samplerGroup) findFastestReady() *contender {
	fastest := g.ready[0]
	if g.hasMixedIntervals {
		for _, other := range g.ready {
			if other.interval < fastest.interval {
				fastest = other
			}
		}
	}
	return fastest
}

// planBurst decides whether the burst that begins at now is sampled, and with how many marks. With a
// burstSize of 1, each packet is a burst.
func (g *samplerGroup) planBurst(now time.Duration) {
	next := g.findFastestReady()
	g.interval = next.interval
	// A mark after dueTime slows the sample. Each burst until then is equally likely. They are counted and not timed,
	// because a time favors the packets after a long gap.
	dueTime := next.slotTime + next.interval
	if g.remainingCount == 0 || next.interval < g.drawnInterval {
		g.drawnInterval = next.interval
		g.remainingCount = 1 + g.drawBelow(1+g.model.countLater(dueTime-now, g.plan.burstSize)/uint32(len(g.ready)+len(g.sleeping)))
	}
	if g.remainingCount--; g.remainingCount > 0 && now < dueTime+next.interval {
		return
	}
	if g.remainingCount > maxUnmetCount {
		g.model.forget()
	}
	g.remainingCount = 0
	var markCount uint32
	for _, waiting := range g.ready[:min(len(g.ready), maxBurstMarkCount/2)] {
		if markCount++; now >= waiting.slotTime+waiting.interval {
			markCount++
		}
	}
	g.plan.stratumIndex, g.plan.stratumCount = 0, min(markCount, g.plan.burstSize)
	g.drawPosition()
}

// drawPosition draws from the current stratum. Two strata may share a position, which then gets the first mark, and
// its successor the second.
func (g *samplerGroup) drawPosition() {
	if plan := &g.plan; plan.stratumIndex < plan.stratumCount {
		plan.nextPosition = uint32((uint64(plan.stratumIndex)*uint64(plan.burstSize) + uint64(g.drawBelow(plan.burstSize))) / uint64(plan.stratumCount))
	}
}

func (g *samplerGroup) drawBelow(limit uint32) uint32 {
	return uint32(g.random.Uint64() >> 32 * uint64(limit) >> 32)
}

// takeTurn returns the contender whose turn it is, or nil.
func (g *samplerGroup) takeTurn() *contender {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if len(g.ready) == 0 {
		return nil
	}
	chosen := g.ready[0]
	g.turn = max(g.turn, chosen.priority&^batchPriority)
	chosen.turn = g.turn + 1<<32
	return chosen
}

// updateContender puts c into the queue that the slot time of s calls for at now, or into none unless canMark is set.
func (g *samplerGroup) updateContender(c *contender, s *sampler, canMark, isFirst bool, now time.Duration) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.slot.bypass.Store(0)
	if c.queue != nil {
		heap.Remove(c.queue, c.index)
	}
	c.sampler, c.slotTime, c.interval, c.isFirst, c.isBatch = s, s.slotTime, s.interval, isFirst, s.trace.isBatch
	g.interval, g.hasMixedIntervals = min(g.interval, s.interval), g.hasMixedIntervals || g.interval != s.interval
	switch {
	case !canMark:
	case now >= c.slotTime:
		g.makeReady(c)
	default:
		// The offset keeps the order of negative times.
		c.priority = uint64(c.slotTime) + 1<<63
		heap.Push(&g.sleeping, c)
		g.wakeTime = min(g.wakeTime, c.slotTime)
	}
	g.updateAwaitsFirstMark()
	// An unmarked packet that wakes samplers must not allocate.
	if contenderCount := len(g.ready) + len(g.sleeping); cap(g.ready) < contenderCount {
		g.ready = append(make(contenderHeap, 0, 2*contenderCount), g.ready...)
	}
}

// addMember counts s as a member from the next packet on, and returns the number of packets that have matched so far.
// entry is that of g.
func (g *samplerGroup) addMember(s *sampler, entry *groupEntry) uint64 {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.memberCount.Load() == 0 {
		g.interval, g.slot = s.interval, entry.position.getSlot()
		g.canBeBypassed = entry.qualifier == samplerFilter{} && !entry.selector.IsAnyProtocol && entry.selector.Source.IsSingleIP() && entry.selector.Destination.IsSingleIP()
		g.hasMixedIntervals = false
		g.random.Seed(s.trace.epoch, s.id+uint64(len(s.listWatches()))<<32)
	}
	defer g.memberCount.Add(1)
	return g.recordPeak()
}

func (g *samplerGroup) removeMember() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.recordPeak()
	if g.memberCount.Add(^uint32(0)) == 0 {
		g.slot = nil
	}
}

// recordPeak accounts for the packets since its last call, and returns the matched count.
func (g *samplerGroup) recordPeak() uint64 {
	latest := contentionPeak{matchedCount: g.slot.getPacketCount(), samplerCount: g.memberCount.Load() + g.rivalCount}
	if len(g.peaks) == 0 || g.peaks[len(g.peaks)-1].matchedCount < latest.matchedCount {
		keptCount := sort.Search(len(g.peaks), func(index int) bool { return g.peaks[index].samplerCount <= latest.samplerCount })
		g.peaks, g.rivalCount = append(g.peaks[:keptCount], latest), 0
	}
	return latest.matchedCount
}

// findPeak returns the most samplers that one packet has matched, of the packets after the first initialCount.
func (g *samplerGroup) findPeak(initialCount uint64) uint32 {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.recordPeak()
	if index := sort.Search(len(g.peaks), func(index int) bool { return g.peaks[index].matchedCount > initialCount }); index < len(g.peaks) {
		return g.peaks[index].samplerCount
	}
	return 0
}
