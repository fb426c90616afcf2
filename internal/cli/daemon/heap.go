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
	// Beyond those bounds, it leaves room for as many bytes as a collection scans, or for the allocations of scanHeadroomSeconds.
	scanHeadroomSeconds = 8
	// A controller's headroom is controllerScanFactor times the bytes that a collection scans, or the allocations of 1.5 s.
	controllerScanFactor   = 3
	maxControllerGCPercent = 200
)

// heapUsage is the state of the heap. liveBytes and scannedBytes are those of the last collection.
type heapUsage struct{ liveBytes, scannedBytes, allocatedBytesPerSecond uint64 }

// chooseCollectorGCPercent returns the GOGC for heap, in steps of 10. A released backlog triples a
// collector's live heap for some seconds, and the default would double that again.
func chooseCollectorGCPercent(heap heapUsage) int {
	goalBytes := min(max(heap.liveBytes+headroomSeconds*heap.allocatedBytesPerSecond, minHeapGoalBytes), maxHeapGoalBytes)
	// A heap of pointers, as that of many waiting traces, is slow to mark. With GOGC at its minimum, that took half of the CPU time.
	goalBytes = max(goalBytes, heap.liveBytes+min(heap.scannedBytes, scanHeadroomSeconds*heap.allocatedBytesPerSecond))
	return min(max(int(10*goalBytes/max(heap.liveBytes, 1))*10-100, minGCPercent), maxGCPercent)
}

// chooseControllerGCPercent returns a GOGC, in steps of 10, whose headroom follows the work of a collection. That does not
// grow with the bytes that have no pointers, such as those of an import in etcd's log. See journal/controller-heap.md.
func chooseControllerGCPercent(heap heapUsage) int {
	// A heap of mostly pointers still only doubles, unless it allocates fast.
	headroomBytes := max(min(controllerScanFactor*heap.scannedBytes, heap.liveBytes), heap.allocatedBytesPerSecond*3/2)
	return max(int(min(10*headroomBytes/max(heap.liveBytes, 1)*10, maxControllerGCPercent)), minGCPercent)
}

// adaptGCPercent sets GOGC until ctx ends, unless the environment sets it.
func adaptGCPercent(ctx context.Context, choosePercent func(heapUsage) int) error {
	if os.Getenv("GOGC") != "" {
		return nil
	}
	ticker := time.NewTicker(heapCheckInterval)
	defer ticker.Stop()
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/scan/total:bytes"}, {Name: "/gc/cycles/total:gc-cycles"}}
	// recentBytes is a moving sum of the allocations of about a second.
	var allocatedBytes, recentBytes, scannedBytes, cycleCount uint64
	for currentPercent := 0; ; {
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
		}
		metrics.Read(samples)
		recentBytes += samples[1].Value.Uint64() - allocatedBytes - recentBytes/uint64(time.Second/heapCheckInterval)
		allocatedBytes = samples[1].Value.Uint64()
		if samples[3].Value.Uint64() != cycleCount { // Between collections, the metric also counts new objects.
			scannedBytes, cycleCount = samples[2].Value.Uint64(), samples[3].Value.Uint64()
		}
		heap := heapUsage{liveBytes: samples[0].Value.Uint64(), scannedBytes: scannedBytes, allocatedBytesPerSecond: recentBytes}
		if percent := choosePercent(heap); percent != currentPercent {
			currentPercent = percent
			debug.SetGCPercent(percent)
		}
	}
}
