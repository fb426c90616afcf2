package agent

import (
	"math/bits"
	"time"

	"github.com/curiocloud/hoptrace/mark"
)

const (
	// maxSentKeyCount bounds the keys of a switch, with those that have expired since the latest sweep. Beyond it, packets leave
	// without the compact mark.
	maxSentKeyCount = 1 << 22
	// A table that would exceed maxSingleTableLength slots is split into sentKeyTableCount, so that no hook rebuilds a large one.
	minSentKeyTableLength, maxSingleTableLength = 16, 1 << 13
	sentKeyTableBits                            = 9
	sentKeyTableCount                           = 1 << sentKeyTableBits
)

// sentKeys has the keys of the packets that left with the compact mark. Two maps for two generations were rejected: a packet
// waited for six cache misses, and for one here.
type sentKeys struct {
	// tables has no element, one, or sentKeyTableCount, among which the high bits of a key choose.
	tables    []sentKeyTable
	usedCount int
}

// sentKeyTable is a hash table with linear probing. The length of slots is a power of 2.
type sentKeyTable struct {
	slots     []sentKey
	usedCount int
}

type sentKey struct {
	key uint64
	// owner is the packet's tag, or the sender and the key with which it arrived. That sender gave the key to only one trace.
	// The owner of a fragment is its visit.
	owner uint64
	// expiryTime is the last at which the key is taken. It is 0 in a free slot.
	expiryTime time.Duration
}

// findSlot returns the slot of key, or the free one that it would take.
func (t *sentKeyTable) findSlot(key uint64) *sentKey {
	for index := key; ; index++ {
		if slot := &t.slots[index&uint64(len(t.slots)-1)]; slot.expiryTime == 0 || slot.key == key {
			return slot
		}
	}
}

func (k *sentKeys) getTable(key uint64) *sentKeyTable {
	return &k.tables[int(key>>(64-sentKeyTableBits))&(len(k.tables)-1)]
}

// put stores added, and rebuilds its table when that is three quarters full.
func (k *sentKeys) put(added sentKey, now time.Duration) {
	table := k.getTable(added.key)
	slot := table.findSlot(added.key)
	if slot.expiryTime == 0 {
		table.usedCount++
		k.usedCount++
	}
	if *slot = added; 4*table.usedCount < 3*len(table.slots) {
		return
	}
	if len(k.tables) > 1 || len(table.slots) < maxSingleTableLength {
		k.rebuildTable(table, now)
		return
	}
	k.allocateTables(sentKeyTableCount)
	for _, moved := range table.slots {
		if moved.isTaken(now) {
			k.put(moved, now)
		}
	}
}

func (s *sentKey) isTaken(now time.Duration) bool { return s.expiryTime != 0 && now <= s.expiryTime }

func (k *sentKeys) allocateTables(count int) {
	*k = sentKeys{tables: make([]sentKeyTable, count)}
	for index := range k.tables {
		k.tables[index].slots = make([]sentKey, minSentKeyTableLength)
	}
}

// rebuildTable removes the expired keys of table, and leaves it at most half full.
func (k *sentKeys) rebuildTable(table *sentKeyTable, now time.Duration) {
	previous, takenCount := table.slots, 0
	for index := range previous {
		if previous[index].isTaken(now) {
			takenCount++
		}
	}
	k.usedCount += takenCount - table.usedCount
	*table = sentKeyTable{slots: make([]sentKey, max(1<<bits.Len(uint(2*takenCount)), minSentKeyTableLength)), usedCount: takenCount}
	for _, moved := range previous {
		if moved.isTaken(now) {
			*table.findSlot(moved.key) = moved
		}
	}
}

// reserveKey reports whether owner has, or could take, key.
func (a *Agent) reserveKey(key, owner uint64) bool {
	keys, now := &a.sentKeys, a.now()
	if keys.tables == nil {
		keys.allocateTables(1)
		a.schedule(mark.CompactKeyLifetime, a.sweepSentKeys)
	}
	if earlier := keys.getTable(key).findSlot(key); earlier.isTaken(now) && earlier.owner != owner || keys.usedCount == maxSentKeyCount {
		return false
	}
	keys.put(sentKey{key, owner, max(now+mark.CompactKeyLifetime, 1)}, now)
	return true
}

// sweepSentKeys frees the memory of expired keys. It releases the mutex after each table.
func (a *Agent) sweepSentKeys() {
	keys := &a.sentKeys
	for index := 0; index < len(keys.tables); index++ {
		keys.rebuildTable(&keys.tables[index], a.now())
		a.releaseToHooks()
	}
	if keys.usedCount == 0 {
		keys.tables = nil
	} else {
		a.schedule(mark.CompactKeyLifetime, a.sweepSentKeys)
	}
}
