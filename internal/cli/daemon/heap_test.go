package daemon

import "testing"

func TestGCPercentKeepsTheHeapGoalWithinItsBounds(t *testing.T) {
	for liveBytes, expected := range map[uint64]int{0: 300, 20 << 20: 300, 192 << 20: 100, 250 << 20: 50, 8 << 30: 40} {
		if actual := chooseCollectorGCPercent(liveBytes, 1<<30); actual != expected {
			t.Errorf("GOGC for %d live bytes = %d, expected %d", liveBytes, actual, expected)
		}
	}
	for bytesPerSecond, expected := range map[uint64]int{0: 100, 64 << 20: 100, 96 << 20: 150} {
		if actual := chooseCollectorGCPercent(128<<20, bytesPerSecond); actual != expected {
			t.Errorf("GOGC for 128 MiB and %d allocated bytes a second = %d, expected %d", bytesPerSecond, actual, expected)
		}
	}
}

func TestControllerTriplesItsHeapOnlyWhileItAllocatesFast(t *testing.T) {
	if light, heavy := chooseControllerGCPercent(110<<20, 35<<20), chooseControllerGCPercent(190<<20, 250<<20); light != 100 || heavy != 200 {
		t.Errorf("GOGC = %d under a light load and %d under a heavy one, expected 100 and 200", light, heavy)
	}
}
