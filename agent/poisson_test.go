//go:build !race

package agent_test

import "testing"

// No sampler within the rate limit is uniform here, so a verdict gives no loss rate without flow counts. The marks must still find the loss.
func TestSampleOfPoissonTrafficShowsPartOfTheLossOfAShortQueue(t *testing.T) {
	const seedCount = 100
	var flowLossSum, sampleLossSum float64
	for seed := range uint64(seedCount) {
		result := runTraces(t, seed, makePoisson(20), 1, false)
		flowLossSum += result.flowLossRate
		sampleLossSum += float64(result.samples[0].lostCount) / float64(len(result.samples[0].markTimes))
	}
	if share := sampleLossSum / flowLossSum; share < 0.45 {
		t.Errorf("the samples show %.2f of the flow's loss, expected about half", share)
	}
}
