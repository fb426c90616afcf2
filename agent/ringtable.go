package agent

import (
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"github.com/curiocloud/hoptrace/flow"
	"github.com/curiocloud/hoptrace/internal/util/timequeue"
)

const (
	// The rings together take at most one in ringBudgetDivisor of Config.MaxBufferBytes.
	ringBudgetDivisor = 4
	// The interval between the refills of a ring doubles within these bounds, and starts again when it has used much of its reserve.
	minRefillInterval, maxRefillInterval = 10 * time.Millisecond, time.Second
)

// ringTable finds the fingerprint rings of a packet without a lock. The agent's mutex guards all else.
type ringTable struct {
	flowTable[fingerprintRing]
	// wholeNetworkCount spares a packet the second lookup while no ring covers a whole network.
	wholeNetworkCount atomic.Int32
	// queue is nil while there are few rings.
	queue atomic.Pointer[ringQueue]
	// list has each ring at its listIndex.
	list      []*fingerprintRing
	sizeBytes int
	// refills has each ring with blocks at the time of its next refill, and may have released ones. refillTimer is due at refillTime.
	refills     timequeue.Queue[*fingerprintRing]
	refillTimer Timer
	refillTime  time.Duration
}

// hashAddress is injective for IPv4, and 0 for the invalid address.
func hashAddress(address *netip.Addr) uint64 {
	words := getWords(address)
	return words[0]*firstMixConstant + words[1]
}

// computeScopeKey does not depend on the order of its address hashes.
func computeScopeKey(network uint32, firstAddress, secondAddress uint64) flowKey {
	return flowKey(mixBits(mixBits(firstAddress+secondAddress, firstAddress^secondAddress), uint64(network))) | 1
}

// computeLinkKey tells apart the FingerprintLinks that share a ring. It is the same in every run, so a simulation stays deterministic.
func computeLinkKey(end tunnelEnd, tuple *flow.Tuple) uint32 {
	const fnvPrime = 0x100000001B3
	peerHash := uint64(tuple.Network) << 1
	if end.sent {
		peerHash |= 1
	}
	for index := range len(end.peer) {
		peerHash = peerHash*fnvPrime ^ uint64(end.peer[index])
	}
	return uint32(mixBits(mixBits(hashAddress(&tuple.Source), hashAddress(&tuple.Destination)), peerHash))
}

// findRings returns the ring of the addresses of tuple and that of its network. Either may be nil.
func (t *ringTable) findRings(tuple *flow.Tuple) (rings [2]*fingerprintRing) {
	rings[0] = t.findRing(computeScopeKey(tuple.Network, hashAddress(&tuple.Source), hashAddress(&tuple.Destination)), tuple, false)
	if t.wholeNetworkCount.Load() > 0 {
		rings[1] = t.findRing(computeScopeKey(tuple.Network, 0, 0), tuple, true)
	}
	return rings
}

func (t *ringTable) findRing(key flowKey, tuple *flow.Tuple, isWholeNetwork bool) *fingerprintRing {
	filterBits := key.getFilterBits()
	for level := t.newestLevel.Load(); level != nil; level = level.next.Load() {
		if !level.mayContain(key, filterBits) {
			continue
		}
		for slot := range level.listSlots(key, key) {
			if ring := slot.entry.Load(); ring != nil && ring.scope.IsWholeNetwork() == isWholeNetwork && ring.scope.Covers(tuple) {
				return ring
			}
		}
	}
	return nil
}

// visitRings calls visit at least once for each ring that exists throughout the call, and yield between them.
func (t *ringTable) visitRings(yield func(), visit func(ring *fingerprintRing)) {
	// A removal moves the last ring, so a descending loop misses none.
	for index := len(t.list) - 1; index >= 0; index = min(index, len(t.list)) - 1 {
		visit(t.list[index])
		yield()
	}
}

// acquireRing returns the ring of scope, which lasts until user releases it. A packet hook may call it.
func (a *Agent) acquireRing(scope FingerprintScope, user *trace) *fingerprintRing {
	table, key := &a.rings, computeScopeKey(scope.Network, hashAddress(&scope.LowAddress), hashAddress(&scope.HighAddress))
	ring := table.findRing(key, &flow.Tuple{Network: scope.Network, Source: scope.LowAddress, Destination: scope.HighAddress}, scope.IsWholeNetwork())
	if ring == nil {
		ring = a.createRing(scope, key)
	}
	if ring.userCount++; ring.installation.state != ruleLive {
		ring.waitingUsers = append(ring.waitingUsers, user)
	}
	return ring
}

func (a *Agent) createRing(scope FingerprintScope, key flowKey) *fingerprintRing {
	table := &a.rings
	ring := &fingerprintRing{scope: scope, listIndex: len(table.list), reserveCount: minReserveCount}
	ring.installation.rule = Rule{Kind: FingerprintRule, Scope: scope}
	ring.missed.reset()
	table.list = append(table.list, ring)
	if a.config.FingerprintRings == nil {
		ring.oldest = &ringBlock{}
		ring.newest = ring.oldest
		ring.current.Store(ring.oldest)
		a.refillRing(ring)
		a.queueRefill(ring, minRefillInterval)
		a.scheduleRefills()
	}
	if scope.IsWholeNetwork() {
		table.wholeNetworkCount.Add(1)
	}
	ring.position = table.add(key, key, ring)
	a.updateRingQueue()
	if a.config.HooksAllPackets && a.config.FingerprintRings == nil {
		ring.installation.state, ring.installation.liveSince = ruleLive, a.now()
	} else {
		// The datapath must not be called from inside a packet hook.
		a.schedule(0, func() { a.installRing(ring) })
	}
	return ring
}

// installRing installs the rule of ring, or tries again after a refusal.
func (a *Agent) installRing(ring *fingerprintRing) {
	a.installRule(&ring.installation, func() {
		for _, user := range ring.waitingUsers {
			a.publishStatus(user)
		}
		if ring.installation.state == ruleLive {
			ring.waitingUsers = nil
		}
	})
}

func (a *Agent) releaseRing(ring *fingerprintRing, user *trace) {
	ring.waitingUsers = slices.DeleteFunc(ring.waitingUsers, func(other *trace) bool { return other == user })
	if ring.userCount--; ring.userCount > 0 {
		return
	}
	table := &a.rings
	table.remove(ring.position)
	if ring.scope.IsWholeNetwork() {
		table.wholeNetworkCount.Add(-1)
	}
	if ring.installation.rule.ID != 0 || ring.installation.state != ruleLive {
		a.uninstallRule(&ring.installation)
	}
	a.freeRingBytes(ring, ring.sizeBytes)
	lastIndex := len(table.list) - 1
	last := table.list[lastIndex]
	table.list[ring.listIndex], last.listIndex = last, ring.listIndex
	table.list[lastIndex], table.list = nil, table.list[:lastIndex]
	if lastIndex == 0 {
		stopTimer(&table.refillTimer)
		table.refills = timequeue.Queue[*fingerprintRing]{}
		a.updateRingQueue()
	}
}

// queueRefill makes the next refill of ring due after interval.
func (a *Agent) queueRefill(ring *fingerprintRing, interval time.Duration) {
	ring.refillInterval = interval
	a.rings.refills.Push(a.now()+interval, ring)
}

// scheduleRefills sets the timer for the first refill that is due.
func (a *Agent) scheduleRefills() {
	table := &a.rings
	if dueTime := table.refills.PeekTime(); dueTime != timequeue.Never && (table.refillTimer == nil || dueTime < table.refillTime) {
		stopTimer(&table.refillTimer)
		table.refillTime, table.refillTimer = dueTime, a.schedule(max(0, dueTime-a.now()), a.refillDueRings)
	}
}

// refillDueRings also refills the rings that are due within minRefillInterval, so that a switch with many wakes no more often.
func (a *Agent) refillDueRings() {
	table := &a.rings
	stopTimer(&table.refillTimer)
	for endTime := a.now() + minRefillInterval; table.refills.PeekTime() < endTime; a.yield() {
		switch ring := table.refills.Pop(); {
		case ring.userCount == 0:
		case a.refillRing(ring):
			a.queueRefill(ring, minRefillInterval)
		default:
			a.queueRefill(ring, min(2*ring.refillInterval, maxRefillInterval))
		}
	}
	a.scheduleRefills()
}
