//go:build !race

// These tests have one goroutine, and take minutes under the race detector.

package agent_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// isInConfidenceInterval reports whether the 95% Wilson interval of measuredRate, for markCount marks, holds lossRate.
func isInConfidenceInterval(measuredRate, markCount, lossRate float64) bool {
	return math.Abs(measuredRate-lossRate) <= 1.96*math.Sqrt(lossRate*(1-lossRate)/markCount)
}

type fairnessCase struct {
	name       string
	pattern    traffic
	traceCount int
	// The slowest trace reaches the cap within maxSeconds, or else each has minMarkCount marks.
	maxSeconds   float64
	minMarkCount int
	// minSampledShare is set if no sample within the rate limit and maxSeconds can be uniform; see journal/fair-sample.md.
	// The confidence interval then applies to the flow counts, and the marks must show this share of the loss.
	minSampledShare float64
}

// check requires that the confidence interval of at least 85% of the samples holds the flow's loss rate, and that of the
// flow counts in every run. A verdict states the rate of the flow counts.
func (c fairnessCase) check(t *testing.T, isOffloaded bool) {
	const sampleCount = 100
	var seconds, markCounts []float64
	var flowLossSum, sampleLossSum, maxCountError, coveredCount float64
	for seed := uint64(0); len(seconds) < sampleCount; seed++ {
		result := runTraces(t, seed, c.pattern, max(c.traceCount, 1), isOffloaded)
		if !isOffloaded {
			if !isInConfidenceInterval(result.countedLossRate, float64(len(result.samples[0].markTimes)), result.flowLossRate) {
				t.Errorf("seed %d: the flow counts show a loss rate of %.3f, expected %.3f", seed, result.countedLossRate, result.flowLossRate)
			}
			maxCountError = max(maxCountError, math.Abs(result.countedLossRate-result.flowLossRate))
		}
		for _, taken := range result.samples {
			if len(taken.markTimes) == 0 {
				t.Fatalf("seed %d: a trace has no mark", seed)
			}
			seconds, markCounts = append(seconds, taken.markTimes[len(taken.markTimes)-1].Seconds()), append(markCounts, float64(len(taken.markTimes)))
			sampledRate := float64(taken.lostCount) / float64(len(taken.markTimes))
			flowLossSum, sampleLossSum = flowLossSum+result.flowLossRate, sampleLossSum+sampledRate
			if isInConfidenceInterval(sampledRate, float64(len(taken.markTimes)), result.flowLossRate) {
				coveredCount++
			}
		}
	}
	count := float64(len(seconds))
	t.Logf("%-36s loss of flow %4.1f%%, of sample %4.1f%%, covered %3.0f%%, counts off by at most %3.1f, marks %3.0f to %3.0f, last mark by %4.1f s", c.name,
		100*flowLossSum/count, 100*sampleLossSum/count, 100*coveredCount/count, 100*maxCountError, slices.Min(markCounts), slices.Max(markCounts), slices.Max(seconds))
	if sampleLossSum < c.minSampledShare*flowLossSum {
		t.Errorf("the samples show %.2f of the flow's loss, expected %g", sampleLossSum/flowLossSum, c.minSampledShare)
	} else if c.minSampledShare == 0 && coveredCount < 0.85*count {
		t.Errorf("%g of %g confidence intervals hold the flow's loss rate, expected 85%%", coveredCount, count)
	}
	if c.maxSeconds > 0 && (slices.Min(markCounts) < sampleCap || slices.Max(seconds) > c.maxSeconds) || slices.Min(markCounts) < float64(c.minMarkCount) {
		t.Errorf("expected the cap within %g s, or %d marks", c.maxSeconds, c.minMarkCount)
	}
}

func drawUniformSize(random *rand.Rand) int { return 1 + random.IntN(40) }

func TestSampleHasTheLossRateOfItsFlow(t *testing.T) {
	for _, test := range []fairnessCase{
		{name: "periodic 12/s", pattern: loseRandomly(makePeriodic(12, 1)), maxSeconds: 30.2},
		{name: "periodic 12/s, policed to 10/s", pattern: makePeriodic(12, 6), maxSeconds: 30.2, minSampledShare: 0.95},
		{name: "periodic 12/s, with pauses", pattern: pauseSender(loseRandomly(makePeriodic(12, 1))), maxSeconds: 32.5},
		{name: "periodic 50/s, with pauses", pattern: pauseSender(makePeriodic(50, 5)), maxSeconds: 32.5},
		{name: "12 bursts/s of 3, with pauses", pattern: pauseSender(makeBursts(time.Second/12, backToBack, fixSize(3), 2)), maxSeconds: 32.5},
		{name: "12 bursts/s of 20, with pauses", pattern: pauseSender(makeBursts(time.Second/12, backToBack, fixSize(20), 12)), maxSeconds: 32.5},
		{name: "periodic 20/s", pattern: makePeriodic(20, 2), maxSeconds: 30.2},
		{name: "periodic 50/s", pattern: makePeriodic(50, 5), maxSeconds: 30.2},
		{name: "periodic 1000/s", pattern: makePeriodic(1000, 4), maxSeconds: 30.2},
		{name: "Poisson 20/s", pattern: loseRandomly(makePoisson(20)), maxSeconds: 34.5},
		{name: "Poisson 50/s", pattern: loseRandomly(makePoisson(50)), maxSeconds: 32},
		{name: "Poisson 20/s, queue", pattern: makePoisson(20), maxSeconds: 34.5, minSampledShare: 0.45},
		{name: "Poisson 50/s, queue", pattern: makePoisson(50), maxSeconds: 32, minSampledShare: 0.6},
		{name: "Poisson 500/s, queue", pattern: makePoisson(500), maxSeconds: 30.5},
		{name: "10 bursts/s of 2", pattern: makeBursts(100*millisecond, backToBack, fixSize(2), 1), maxSeconds: 30.5},
		{name: "10 bursts/s of 20", pattern: makeBursts(100*millisecond, backToBack, fixSize(20), 6), maxSeconds: 30.5},
		{name: "10 bursts/s of 20, over 40 ms", pattern: makeBursts(100*millisecond, 2*millisecond, fixSize(20), 6), maxSeconds: 30.7},
		{name: "15 bursts/s of 10", pattern: makeBursts(time.Second/15, backToBack, fixSize(10), 5), maxSeconds: 30.5},
		{name: "50 bursts/s of 20", pattern: makeBursts(20*millisecond, backToBack, fixSize(20), 18), maxSeconds: 30.5},
		{name: "10 bursts/s of 1 to 40", pattern: makeBursts(100*millisecond, backToBack, drawUniformSize, 20), maxSeconds: 45},
		{name: "5 bursts/s of 40", pattern: makeBursts(200*millisecond, backToBack, fixSize(40), 11), maxSeconds: 40},
		{name: "a burst of 500 in 4 s", pattern: makeBursts(4*time.Second, backToBack, fixSize(500), 150), minMarkCount: 28},
		{name: "1 s on, 1 s off", pattern: makeBursts(2*time.Second, 2*millisecond, fixSize(500), 250), minMarkCount: 270},
		{name: "periodic, then bursts", pattern: switchPattern(makePeriodic(200, 4), makeBursts(100*millisecond, backToBack, fixSize(20), 15)), maxSeconds: 31},
		{name: "periodic, then bursts over 40 ms", pattern: switchPattern(makePeriodic(200, 4), makeBursts(100*millisecond, 2*millisecond, fixSize(20), 15)), maxSeconds: 32},
		{name: "periodic 2000/s, then 20/s", pattern: switchPattern(makePeriodic(2000, 4), makePeriodic(20, 4)), maxSeconds: 30.5},
		{name: "bursts, then periodic", pattern: switchPattern(makeBursts(100*millisecond, backToBack, fixSize(20), 15), makePeriodic(20, 4)), maxSeconds: 31.5},
		{name: "2 traces, periodic 10/s", pattern: makePeriodic(10, 2), traceCount: 2, minMarkCount: 295},
		{name: "4 traces, 10 bursts/s of 20", pattern: makeBursts(100*millisecond, backToBack, fixSize(20), 6), traceCount: 4, maxSeconds: 31},
		{name: "500 traces, periodic 500/s", pattern: makePeriodic(500, 5), traceCount: 500, minMarkCount: 59},
		{name: "100 traces, 5 bursts/s of 40", pattern: makeBursts(200*millisecond, backToBack, fixSize(40), 11), traceCount: 100, minMarkCount: 90},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			test.check(t, false)
		})
	}
}

func TestEveryPositionOfABurstIsEquallyLikely(t *testing.T) {
	const burstSize, seedCount = 10, 20
	for _, period := range []time.Duration{30 * millisecond, 100 * millisecond, 150 * millisecond, 200 * millisecond} {
		var markCounts [burstSize + 1]float64
		// With one seed the marks are the same, so the differences of the losses are the marks at each position.
		for keptCount := range burstSize {
			for seed := range uint64(seedCount) {
				samples := runTraces(t, seed, makeBursts(period, backToBack, fixSize(burstSize), keptCount), 1, false).samples
				markCounts[keptCount] += float64(samples[0].lostCount)
			}
		}
		for position := range burstSize {
			if share := (markCounts[position] - markCounts[position+1]) / markCounts[0]; math.Abs(share*burstSize-1) > 0.15 {
				t.Errorf("period %s: position %d has %.3f of the marks, expected 0.1", period, position, share)
			}
		}
	}
}

func TestEveryPacketOfASparseFlowIsMarked(t *testing.T) {
	for _, isOffloaded := range []bool{false, true} {
		for _, packetsPerSecond := range []time.Duration{1, 4, 9} {
			if samples := runTraces(t, 1, makePeriodic(packetsPerSecond, 2), 1, isOffloaded).samples; len(samples[0].markTimes) != min(60*int(packetsPerSecond), sampleCap) ||
				samples[0].markTimes[len(samples[0].markTimes)-1] > time.Duration(len(samples[0].markTimes))*time.Second/packetsPerSecond+millisecond {
				t.Errorf("offloaded %t, %d packets/s: the marks are at %v, expected every packet", isOffloaded, packetsPerSecond, samples[0].markTimes)
			}
		}
	}
}

func TestOffloadedSampleHasTheLossRateOfItsFlow(t *testing.T) {
	for _, test := range []fairnessCase{
		{name: "periodic 12/s", pattern: loseRandomly(makePeriodic(12, 1)), maxSeconds: 30.2},
		{name: "periodic 20/s", pattern: makePeriodic(20, 2), maxSeconds: 30.5},
		{name: "periodic 1000/s", pattern: makePeriodic(1000, 4), maxSeconds: 30.5},
		{name: "Poisson 50/s", pattern: loseRandomly(makePoisson(50)), maxSeconds: 34},
		{name: "Poisson 500/s, queue", pattern: makePoisson(500), maxSeconds: 31},
		{name: "10 bursts/s of 20", pattern: makeBursts(100*millisecond, backToBack, fixSize(20), 6), maxSeconds: 32},
		{name: "15 bursts/s of 10", pattern: makeBursts(time.Second/15, backToBack, fixSize(10), 5), maxSeconds: 31},
		{name: "5 bursts/s of 40", pattern: makeBursts(200*millisecond, backToBack, fixSize(40), 11), minMarkCount: 280},
		{name: "a burst of 500 in 4 s", pattern: makeBursts(4*time.Second, backToBack, fixSize(500), 150), minMarkCount: 14},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			test.check(t, true)
		})
	}
}
