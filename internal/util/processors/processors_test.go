package processors

import "testing"

func TestProcessorCountFollowsTheLoad(t *testing.T) {
	policy := processorPolicy{count: 32, minCount: 2, maxCount: 32}
	for _, phase := range []struct {
		demandCores               float64
		checkCount, expectedCount int
	}{{0.9, 200, 2}, {100, 4, 32}, {5, 200, 9}, {0, 9, 9}, {0, 200, 2}} {
		for range phase.checkCount {
			policy.update(min(phase.demandCores, float64(policy.count)), 0)
		}
		if policy.count != phase.expectedCount {
			t.Fatalf("count = %d after %d checks at %g cores, expected %d", policy.count, phase.checkCount, phase.demandCores, phase.expectedCount)
		}
	}
	if count := policy.update(0.5, 100); count != 4 {
		t.Fatalf("count = %d with 100 goroutines waiting on a busy machine, expected 4", count)
	}
	single := processorPolicy{count: 1, minCount: 2, maxCount: 1}
	for check := range 100 {
		if count := single.update(float64(check/50), 0); count != 1 {
			t.Fatalf("count = %d, expected the maximum of 1", count)
		}
	}
}

func TestHeadroomIsKeptOnlyUnderAHeavyLoad(t *testing.T) {
	policy := processorPolicy{count: 16, minCount: 1, maxCount: 16, hasHeadroom: true}
	for _, phase := range []struct {
		demandCores   float64
		expectedCount int
	}{{0.9, 2}, {2.9, 9}, {8, 16}, {0.9, 2}, {0.5, 2}, {0.2, 1}} {
		for range 200 {
			policy.update(min(phase.demandCores, float64(policy.count)), 0)
		}
		if policy.count != phase.expectedCount {
			t.Errorf("count = %d at %g cores, expected %d", policy.count, phase.demandCores, phase.expectedCount)
		}
	}
}
