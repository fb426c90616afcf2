package daemon

import "testing"

func TestGCPercentKeepsTheHeapGoalWithinItsBounds(t *testing.T) {
	for liveBytes, expected := range map[uint64]int{0: 300, 20 << 20: 300, 192 << 20: 100, 250 << 20: 50, 8 << 30: 40} {
		if actual := chooseCollectorGCPercent(heapUsage{liveBytes: liveBytes, allocatedBytesPerSecond: 1 << 30}); actual != expected {
			t.Errorf("GOGC for %d live bytes = %d, expected %d", liveBytes, actual, expected)
		}
	}
	for bytesPerSecond, expected := range map[uint64]int{0: 100, 64 << 20: 100, 96 << 20: 150} {
		if actual := chooseCollectorGCPercent(heapUsage{liveBytes: 128 << 20, allocatedBytesPerSecond: bytesPerSecond}); actual != expected {
			t.Errorf("GOGC for 128 MiB and %d allocated bytes a second = %d, expected %d", bytesPerSecond, actual, expected)
		}
	}
}

func TestCollectorHeadroomGrowsWithTheScannedHeapWhileItAllocates(t *testing.T) {
	for bytesPerSecond, expected := range map[uint64]int{0: 40, 64 << 20: 50, 256 << 20: 70} {
		if actual := chooseCollectorGCPercent(heapUsage{liveBytes: 1 << 30, scannedBytes: 768 << 20, allocatedBytesPerSecond: bytesPerSecond}); actual != expected {
			t.Errorf("GOGC for %d allocated bytes a second = %d, expected %d", bytesPerSecond, actual, expected)
		}
	}
}

func TestControllerHeadroomFollowsTheWorkOfACollection(t *testing.T) {
	for _, testCase := range []struct {
		name     string
		heap     heapUsage
		expected int
	}{
		{"before the first collection", heapUsage{allocatedBytesPerSecond: 5 << 20}, 200},
		{"an import is in etcd's log", heapUsage{liveBytes: 170 << 20, scannedBytes: 20 << 20, allocatedBytesPerSecond: 10 << 20}, 40},
		{"a light load", heapUsage{liveBytes: 110 << 20, scannedBytes: 37 << 20, allocatedBytesPerSecond: 35 << 20}, 100},
		{"a burst of allocations", heapUsage{liveBytes: 110 << 20, scannedBytes: 37 << 20, allocatedBytesPerSecond: 90 << 20}, 120},
		{"a heavy load", heapUsage{liveBytes: 190 << 20, scannedBytes: 60 << 20, allocatedBytesPerSecond: 260 << 20}, 200},
	} {
		if actual := chooseControllerGCPercent(testCase.heap); actual != testCase.expected {
			t.Errorf("%s: GOGC = %d, expected %d", testCase.name, actual, testCase.expected)
		}
	}
}
