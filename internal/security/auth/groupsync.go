package auth

import (
	"sync"
	"sync/atomic"
)

// groupSync lets concurrent writers share a sync.
type groupSync struct {
	syncOutput func()
	// mutex is held during syncOutput, and guards syncedCount.
	mutex        sync.Mutex
	writtenCount atomic.Uint64
	syncedCount  uint64
}

// waitForSync returns after a call of syncOutput that began after the caller's write.
func (g *groupSync) waitForSync() {
	sequence := g.writtenCount.Add(1)
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.syncedCount < sequence {
		g.syncedCount = g.writtenCount.Load()
		g.syncOutput()
	}
}
