package daemon

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const (
	// A collector's heap goal leaves room for the allocations of headroomSeconds, within these bounds and the percentages.
	minHeapGoalBytes  = 256 << 20
	maxHeapGoalBytes  = 384 << 20
	headroomSeconds   = 2
	minGCPercent      = 40
	maxGCPercent      = 300
	heapCheckInterval = 200 * time.Millisecond
)

// chooseCollectorGCPercent returns the GOGC for a live heap of liveBytes, in steps of 10. A released backlog triples a
// collector's live heap for some seconds, and the default would double that again.
func chooseCollectorGCPercent(liveBytes, allocatedBytesPerSecond uint64) int {
	goalBytes := min(max(liveBytes+headroomSeconds*allocatedBytesPerSecond, minHeapGoalBytes), maxHeapGoalBytes)
	return min(max(int(10*goalBytes/max(liveBytes, 1))*10-100, minGCPercent), maxGCPercent)
}

// chooseControllerGCPercent spends memory on fewer collections only if the default would collect about once a second.
// See journal/trace-log.md.
func chooseControllerGCPercent(liveBytes, allocatedBytesPerSecond uint64) int {
	if allocatedBytesPerSecond > liveBytes*2/3 {
		return 200
	}
	return 100
}

// adaptGCPercent sets GOGC until ctx ends, unless the environment sets it.
func adaptGCPercent(ctx context.Context, choosePercent func(liveBytes, allocatedBytesPerSecond uint64) int) error {
	if os.Getenv("GOGC") != "" {
		return nil
	}
	ticker := time.NewTicker(heapCheckInterval)
	defer ticker.Stop()
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/allocs:bytes"}}
	// recentBytes is a moving sum of the allocations of about a second.
	var allocatedBytes, recentBytes uint64
	for currentPercent := 0; ; {
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
		}
		metrics.Read(samples)
		recentBytes += samples[1].Value.Uint64() - allocatedBytes - recentBytes/uint64(time.Second/heapCheckInterval)
		allocatedBytes = samples[1].Value.Uint64()
		if percent := choosePercent(samples[0].Value.Uint64(), recentBytes); percent != currentPercent {
			currentPercent = percent
			debug.SetGCPercent(percent)
		}
	}
}
