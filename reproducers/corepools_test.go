//go:build reproducers

package reproducers_test

import (
	"runtime"
	"strconv"
	"sync"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
)

// poolSize cores are shared by a few scripts, so that each can burst while its processes start.
const poolSize = 4

// corePool is a set of CPUs that no other pool uses.
type corePool struct {
	cpus      []string
	usedCount int
}

// corePools limits the scripts of each pool to its cores, because a starved stand-in switch loses packets.
type corePools struct {
	released *sync.Cond
	pools    []corePool
}

func newCorePools(t *testing.T) *corePools {
	var allowed unix.CPUSet
	testrequire.NoError(t, unix.SchedGetaffinity(0, &allowed))
	pools := make([]corePool, max(1, runtime.NumCPU()/poolSize))
	for cpu, count := 0, 0; count < allowed.Count(); cpu++ {
		if allowed.IsSet(cpu) {
			pool := &pools[count%len(pools)]
			pool.cpus = append(pool.cpus, strconv.Itoa(cpu))
			count++
		}
	}
	return &corePools{released: sync.NewCond(&sync.Mutex{}), pools: pools}
}

// acquire waits for a pool that has coreCount unused cores, or is idle.
func (p *corePools) acquire(coreCount int) *corePool {
	p.released.L.Lock()
	defer p.released.L.Unlock()
	for {
		for index := range p.pools {
			if pool := &p.pools[index]; pool.usedCount == 0 || pool.usedCount+coreCount <= len(pool.cpus) {
				pool.usedCount += coreCount
				return pool
			}
		}
		p.released.Wait()
	}
}

func (p *corePools) release(pool *corePool, coreCount int) {
	p.released.L.Lock()
	defer p.released.L.Unlock()
	pool.usedCount -= coreCount
	p.released.Broadcast()
}
