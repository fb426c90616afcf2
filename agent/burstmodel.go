package agent

import (
	"math"
	"time"
)

// The times of a burstModel are multiples of the interval between two marks. See journal/fair-sample.md.
const (
	// The model remembers between one and two spans of spanIntervalCount intervals.
	spanIntervalCount = 80
	// A longer gap counts as maxGapIntervalCount intervals, so that an idle period does not erase the history.
	maxGapIntervalCount = 10
	// Traffic is uneven if the mean square of its gaps exceeds unevenSquareRatio times the square of their mean. The
	// ratio is 1 for periodic traffic and 2 for Poisson traffic.
	unevenSquareRatio = 3.25
	// A gap of these multiples of the mean gap ends a burst.
	unevenBurstGap, evenBurstGap = 2, 1.0 / 8
	// The bursts of Poisson traffic have a weighted mean size of 1.27, and 1 in 5,000 is larger than maxChanceBurstSize.
	minMeanBurstSize, maxChanceBurstSize = 1.6, 4
)

// moments summarizes positive values. One outlier must not change the model, so its methods leave out the largest.
type moments struct {
	count, sum, squareSum  float32
	largest, secondLargest float32
}

func (m *moments) add(value float32) {
	m.count, m.sum, m.squareSum = m.count+1, m.sum+value, m.squareSum+value*value
	if value > m.secondLargest {
		m.largest, m.secondLargest = max(m.largest, value), min(m.largest, value)
	}
}

func (m moments) merge(other moments) moments {
	return moments{
		count: m.count + other.count, sum: m.sum + other.sum, squareSum: m.squareSum + other.squareSum, largest: max(m.largest, other.largest),
		secondLargest: max(m.secondLargest, other.secondLargest, min(m.largest, other.largest)),
	}
}

// computeWeightedMean returns the mean in which each value has its own size as its weight, or 0 with too few values.
func (m moments) computeWeightedMean() float32 {
	if m.secondLargest == 0 {
		return 0
	}
	// Rounding can cancel the small values beside a very large one.
	return min(max(m.squareSum-m.largest*m.largest, 0)/max(m.sum-m.largest, m.secondLargest), m.secondLargest)
}

func (m moments) isUneven() bool {
	return m.computeWeightedMean()*(m.count-1) > unevenSquareRatio*(m.sum-m.largest)
}

// trafficSpan describes the traffic of one span of time. The gaps are in seconds.
type trafficSpan struct {
	// burstGaps lie between the first packets of consecutive bursts.
	packetGaps, burstGaps, burstSizes moments
}

// burstModel divides the packets of a flow into bursts, and predicts the next burst. A packet that is far from its
// neighbors is a burst of 1. A burst ends after one interval at the latest.
type burstModel struct {
	lastTime, burstTime time.Duration
	// endingGap is the least gap that ends the current burst.
	endingGap time.Duration
	// burstSize is the number of packets of the current burst, and lastBurstSize that of the one before.
	burstSize, lastBurstSize uint32
	current, previous        trafficSpan
}

// addPacket returns the position, from 0, that a packet at now has in its burst.
func (m *burstModel) addPacket(now, interval time.Duration) uint32 {
	if m.burstSize == 0 {
		m.lastTime, m.burstTime, m.burstSize, m.endingGap = now, now, 1, time.Duration(evenBurstGap*float64(interval))
		return 0
	}
	gap := max(now-m.lastTime, 0)
	m.lastTime += gap
	m.current.packetGaps.add(toSeconds(min(gap, maxGapIntervalCount*interval)))
	if gap < m.endingGap && now-m.burstTime < interval {
		m.burstSize++
		return m.burstSize - 1
	}
	m.current.burstGaps.add(toSeconds(min(m.lastTime-m.burstTime, maxGapIntervalCount*interval)))
	m.current.burstSizes.add(float32(m.burstSize))
	m.burstTime, m.lastBurstSize, m.burstSize = m.lastTime, m.burstSize, 1
	// A float32 counts exactly up to 2^24.
	if gaps := &m.current.packetGaps; gaps.sum >= spanIntervalCount*toSeconds(interval) || gaps.count >= 1<<18 {
		m.previous, m.current = m.current, trafficSpan{}
	}
	gaps, factor := m.current.packetGaps.merge(m.previous.packetGaps), float32(evenBurstGap)
	if gaps.isUneven() {
		factor = unevenBurstGap
	}
	m.endingGap = min(time.Duration(factor*gaps.sum/gaps.count*float32(time.Second)), interval/2)
	return 0
}

// predictBurstSize returns a size that covers nearly all packets of the current burst, or 0 during the first burst.
// An estimate that is too low would leave the tails of bursts out of the sample; one that is too high only slows it.
// It returns 1 if the bursts are no larger than chance makes them in Poisson traffic.
func (m *burstModel) predictBurstSize() uint32 {
	sizes := m.current.burstSizes.merge(m.previous.burstSizes)
	meanSize := sizes.computeWeightedMean()
	if meanSize != 0 && meanSize < minMeanBurstSize && m.lastBurstSize <= maxChanceBurstSize {
		return 1
	}
	// This is the maximum if the sizes are constant or uniform, and three times their mean if they are exponential.
	return max(m.lastBurstSize, uint32(min(1.5*meanSize, sizes.secondLargest)))
}

// countLater returns how many more bursts are expected to begin within duration, or how many packets if burstSize is 1.
func (m *burstModel) countLater(duration time.Duration, burstSize uint32) uint32 {
	gaps := m.current.burstGaps.merge(m.previous.burstGaps)
	if burstSize == 1 {
		gaps = m.current.packetGaps.merge(m.previous.packetGaps)
	}
	if gaps.sum == 0 || duration <= 0 {
		return 0
	}
	return uint32(min(toSeconds(duration)*gaps.count/gaps.sum, math.MaxInt32))
}

func toSeconds(duration time.Duration) float32 { return float32(duration) * 1e-9 }
