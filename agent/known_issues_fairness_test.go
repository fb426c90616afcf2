//go:build !race

package agent_test

import (
	"testing"

	"github.com/curiocloud/hoptrace/internal/expectedfailure"
)

func TestSampleOfPoissonTrafficHasTheLossRateOfAShortQueue(t *testing.T) {
	const seedCount = 100
	var flowLossSum, sampleLossSum float64
	for seed := range uint64(seedCount) {
		result := runTraces(t, seed, makePoisson(20), 1, false)
		flowLossSum += result.flowLossRate
		sampleLossSum += float64(result.samples[0].lostCount) / float64(len(result.samples[0].markTimes))
	}
	expectedfailure.Run(t, "marks show only part of the loss of sparse Poisson traffic in a short queue", func(t testing.TB) {
		if share := sampleLossSum / flowLossSum; share < 0.9 {
			t.Errorf("the samples show %.2f of the flow's loss, expected at least 0.9", share)
		}
	})
}
