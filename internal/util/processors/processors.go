// Package processors adapts GOMAXPROCS to the load of the process.
package processors

import (
	"context"
	"math"
	"runtime"
	"runtime/metrics"
	"syscall"
	"time"
)

const (
	processorCheckInterval = 50 * time.Millisecond
	// The count doubles when the processors are busier than busyShare. It falls by a quarter after idleCheckCount
	// checks in a row in which one fewer would have been less busy than idleShare.
	busyShare      = 0.8
	idleShare      = 0.6
	idleCheckCount = 10
	// It also doubles above maxRunnableCount waiting goroutines for each processor: on a busy machine, no thread gets busyShare.
	maxRunnableCount = 32
	// With headroom, a process whose mean over about meanCheckCount checks exceeds heavyCores keeps headroomFactor processors for each core.
	heavyCores     = 1.5
	headroomFactor = 3
	meanCheckCount = 10
	// Above moderateCores it keeps two, so that no caller waits for a garbage collection on the only one.
	moderateCores = 0.35
)

// processorPolicy chooses GOMAXPROCS from the load.
type processorPolicy struct {
	count, minCount, maxCount, idleCount int
	hasHeadroom                          bool
	meanCores                            float64
}

// update returns the count for a process that has just used usedCores, and has runnableCount goroutines waiting.
func (p *processorPolicy) update(usedCores float64, runnableCount int) int {
	p.idleCount++
	switch {
	case usedCores > busyShare*float64(p.count), runnableCount > maxRunnableCount*p.count:
		p.count, p.idleCount = min(2*p.count, p.maxCount), 0
	case usedCores > idleShare*float64(p.count-1):
		p.idleCount = 0
	case p.idleCount == idleCheckCount:
		p.count, p.idleCount = max(p.count*3/4, min(p.minCount, p.maxCount)), 0
	}
	if p.meanCores += (usedCores - p.meanCores) / meanCheckCount; p.hasHeadroom && p.meanCores > heavyCores {
		p.count = max(p.count, min(int(math.Ceil(headroomFactor*p.meanCores)), p.maxCount))
	} else if p.hasHeadroom && p.meanCores > moderateCores {
		p.count = max(p.count, min(2, p.maxCount))
	}
	return p.count
}

// FollowLoad keeps GOMAXPROCS near the cores in use, from minCount up to its initial value, until ctx ends. A node's work
// comes as thousands of small messages a second, and the Go scheduler wakes an idle processor for each one. See
// journal/collector-cost.md.
func FollowLoad(ctx context.Context, minCount int) error {
	return followPolicy(ctx, processorPolicy{minCount: minCount})
}

// FollowLoadWithHeadroom is FollowLoad for a process whose callers wait for bursts of work. Under a heavy load it spends
// about a tenth more CPU time on idle processors, which shorten those waits. See journal/trace-log.md.
func FollowLoadWithHeadroom(ctx context.Context) error {
	return followPolicy(ctx, processorPolicy{minCount: 1, hasHeadroom: true})
}

func followPolicy(ctx context.Context, policy processorPolicy) error {
	policy.maxCount = runtime.GOMAXPROCS(0)
	ticker := time.NewTicker(processorCheckInterval)
	defer ticker.Stop()
	runnable := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	previousTime, previousCPUTime := time.Now(), readCPUTime()
	for {
		select {
		case <-ctx.Done():
			runtime.GOMAXPROCS(policy.maxCount)
			return nil
		case <-ticker.C:
		}
		now, cpuTime := time.Now(), readCPUTime()
		metrics.Read(runnable)
		policy.count = runtime.GOMAXPROCS(0) // A collector raises it for a burst.
		runtime.GOMAXPROCS(policy.update(float64(cpuTime-previousCPUTime)/float64(now.Sub(previousTime)), int(runnable[0].Value.Uint64())))
		previousTime, previousCPUTime = now, cpuTime
	}
}

func readCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for an invalid argument.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
