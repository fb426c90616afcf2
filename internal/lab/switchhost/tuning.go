package switchhost

import (
	"os"
	"runtime"
	"time"

	"golang.org/x/sys/unix"

	"github.com/curiocloud/hoptrace/internal/util/processors"
)

// The cost of a process with many switches is mostly cache misses, TLB misses and thread wake-ups. See journal/lab-cpu.md.
const (
	// A process with fewer than minTunedSwitchCount switches is not tuned. A machine can run thousands of those, and
	// each would wake up to measure its load.
	minTunedSwitchCount = 256
	// hugeHeapBytesPerSwitch is about twice the peak heap at the reference load. Only the part in use takes memory.
	hugeHeapBytesPerSwitch = 128 << 10
	// tunedPollInterval adds 2 ms to a hop on average. It must stay well below the 20 ms from which agents report a delay.
	tunedPollInterval = 4 * time.Millisecond
	// tunedGCPercent halves the collections, which took 5% of the CPU time of a saturated machine.
	tunedGCPercent = 200
	// A process lowers its niceness by nicenessPerQueue for each further receive queue of its busiest switch.
	nicenessPerQueue = 3
	// A worker that has been backlogged for maxBacklogDuration takes all processors.
	maxBacklogDuration = 100 * time.Millisecond
)

// requestHugePages makes the next size bytes of the heap use transparent huge pages, if the kernel offers them on request.
// The runtime has no setting for that, but it reuses the lowest free addresses, and they keep the advice.
func requestHugePages(size int) {
	// The call fails only if the kernel has no huge pages. A large object starts at a page boundary.
	_ = unix.Madvise(make([]byte, size), unix.MADV_HUGEPAGE)
	runtime.GC()
}

// prioritizeBusySwitch raises the priority of the process group if the process has a switch that a large share of all flows cross.
// The threads of that switch share locks, so on a busy machine each preemption of one stops all, and its sockets overflow.
func prioritizeBusySwitch(setup *Setup) {
	queueCount := 1
	for _, id := range setup.Switches {
		queueCount = max(queueCount, setup.QueueCounts[id])
	}
	if queueCount > 1 {
		// The call fails only without CAP_SYS_NICE. The priority of a process belongs to one thread, and that of a group to all.
		_ = unix.Setpriority(unix.PRIO_PGRP, os.Getpid(), -nicenessPerQueue*(queueCount-1))
	}
}

// followLoad runs the process on as few threads as its load needs, until f stops.
func (f *fleet) followLoad() {
	f.maxProcessorCount = runtime.GOMAXPROCS(0)
	f.workerGroup.Go(func() error { return processors.FollowLoad(f.context, 1) })
}

// takeAllProcessors undoes followLoad for a while. On a busy machine, a backlog does not show in the CPU time.
func (f *fleet) takeAllProcessors() {
	if runtime.GOMAXPROCS(0) < f.maxProcessorCount {
		runtime.GOMAXPROCS(f.maxProcessorCount)
	}
}
