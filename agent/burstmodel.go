package agent

import "time"

// The times of a burstModel are multiples of the interval between two marks. See journal/fair-sample.md.
const (
	// The model remembers between one and two spans of spanIntervalCount intervals.
	spanIntervalCount = 80
	// A longer gap counts as maxGapIntervalCount intervals, so that an idle period does not erase the history.
	maxGapIntervalCount = 10
	// Traffic is uneven if the mean square of its gaps exceeds unevenSquareRatio times the square of their mean. The
	// ratio is 1 for periodic traffic and 2 for Poisson traffic.
	unevenSquareRatio = 3.25
	// Above maxTrustedSquareRatio the model must see every packet, to find out whether the traffic is uneven.
	maxTrustedSquareRatio = 2.25
	// A gap of these multiples of the mean gap ends a burst.
	unevenBurstGap, evenBurstGap = 0.75, 1.0 / 8
	// The bursts of Poisson traffic have a weighted mean size of 1.27, and 1 in 5,000 is larger than maxChanceBurstSize.
	minMeanBurstSize, maxChanceBurstSize = 1.6, 4
	// The bursts have stopped when none has come in the time of staleBurstCount times their packets.
	staleBurstCount = 10
	// A size is usual from minVoteCount on.
	minVoteCount, maxVoteCount = 3, 16
	// maxFirstBurstGap ends the first burst, before there is a mean gap.
	maxFirstBurstGap = 12 * time.Millisecond
	// After its start or a surprise, the model sees every packet for learningIntervalCount intervals or maxLearningTime.
	learningIntervalCount, maxLearningTime = 5, 2 * time.Second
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

// computeSquareRatio returns the mean square over the square of the mean, or 0 with too few values.
func (m moments) computeSquareRatio() float32 {
	if m.secondLargest == 0 {
		return 0
	}
	return m.computeWeightedMean() * (m.count - 1) / max(m.sum-m.largest, m.secondLargest)
}

// trafficSpan describes the traffic of one span of time. The gaps are in seconds.
type trafficSpan struct {
	// packetCount includes the packets that the model has not seen.
	duration, packetCount float32
	// packetGaps lie between packets that the model has seen, and burstGaps between the first packets of bursts.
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
	// predictedSize covers nearly all packets of the current burst. It is 0 during the first burst.
	predictedSize uint32
	// backlogSize is the number of packets that the mean rate gives for the time from the previous burst to this one.
	backlogSize uint32
	// usualSize is the size of most recent bursts if usualVoteCount is high, by Boyer and Moore's majority vote.
	usualSize, usualVoteCount uint32
	// largeBurstTime is when the latest burst of at least half its predicted size ended.
	largeBurstTime time.Duration
	// The model must see every packet until trustTime.
	trustTime         time.Duration
	current, previous trafficSpan
}

// addPacket returns the position, from 0, that a packet at now has in its burst.
func (m *burstModel) addPacket(now, interval time.Duration) uint32 {
	if m.burstSize == 0 {
		m.lastTime, m.burstTime, m.burstSize, m.endingGap = now, now, 1, min(interval/8, maxFirstBurstGap)
		m.distrust(now, interval)
		return 0
	}
	gap := max(now-m.lastTime, 0)
	m.lastTime += gap
	m.current.packetGaps.add(m.addDuration(gap, 1, interval))
	if gap < m.endingGap && now-m.burstTime < interval {
		m.burstSize++
		return m.burstSize - 1
	}
	size := m.discountBacklog()
	if 2*size >= m.predictedSize {
		m.largeBurstTime = m.lastTime
	} else if m.countLater(m.burstTime-m.largeBurstTime, 1) > staleBurstCount*m.predictedSize {
		m.forget()
	}
	m.current.burstGaps.add(toSeconds(min(m.lastTime-m.burstTime, maxGapIntervalCount*interval)))
	m.current.burstSizes.add(float32(size))
	m.backlogSize = m.countLater(m.lastTime-m.burstTime, 1)
	m.burstTime, m.lastBurstSize, m.burstSize = m.lastTime, size, 1
	m.startBurst(interval)
	return 0
}

// discountBacklog returns the size of the burst that has just ended, or the usual size if a regular sender has only
// made up for a pause. Such a burst is announced by the gap before it, and must not slow the sample of the others.
func (m *burstModel) discountBacklog() uint32 {
	size := m.burstSize
	if m.usualVoteCount >= minVoteCount && size > m.usualSize && size <= m.backlogSize+m.backlogSize/4+m.usualSize {
		size = m.usualSize
	}
	switch {
	case m.usualVoteCount == 0:
		m.usualSize, m.usualVoteCount = m.burstSize, 1
	case m.burstSize == m.usualSize:
		m.usualVoteCount = min(m.usualVoteCount+1, maxVoteCount)
	default:
		m.usualVoteCount--
	}
	return size
}

// addPacketAfter is addPacket for a packet that follows missedCount unseen ones. It is taken to begin a burst.
func (m *burstModel) addPacketAfter(missedCount uint32, now, interval time.Duration) {
	gapCount, duration := float32(missedCount+1), max(now-m.lastTime, 1)
	squareRatio := max(m.current.packetGaps.merge(m.previous.packetGaps).computeSquareRatio(), 1)
	// The limit is 3 standard deviations, and 2 packets for rounding.
	if surprise := gapCount - float32(m.countLater(duration, 1)); surprise*surprise > 9*gapCount*(squareRatio-1)+4 {
		m.distrust(now, interval)
	}
	m.addDuration(duration, gapCount, interval)
	m.lastTime, m.burstTime, m.burstSize, m.backlogSize = now, now, 1, 0
	m.startBurst(interval)
}

// addDuration adds packetCount packets that took duration, and returns the seconds for which that counts.
func (m *burstModel) addDuration(duration time.Duration, packetCount float32, interval time.Duration) float32 {
	seconds := toSeconds(min(duration, maxGapIntervalCount*interval))
	m.current.duration, m.current.packetCount = m.current.duration+seconds, m.current.packetCount+packetCount
	return seconds
}

// forget discards the history, after the traffic has changed.
func (m *burstModel) forget() { m.current, m.previous = trafficSpan{}, trafficSpan{} }

func (m *burstModel) distrust(now, interval time.Duration) {
	m.trustTime = now + min(learningIntervalCount*interval, maxLearningTime)
}

func (m *burstModel) startBurst(interval time.Duration) {
	m.predictedSize = m.predictBurstSize()
	// A float32 counts exactly up to 2^24.
	if m.current.duration >= spanIntervalCount*toSeconds(interval) || m.current.packetCount >= 1<<18 {
		m.previous, m.current = m.current, trafficSpan{}
	}
	gaps, factor := m.current.packetGaps.merge(m.previous.packetGaps), float32(evenBurstGap)
	squareRatio := gaps.computeSquareRatio()
	if squareRatio > unevenSquareRatio {
		factor = unevenBurstGap
	}
	if squareRatio > maxTrustedSquareRatio {
		m.distrust(m.lastTime, interval)
	}
	meanGap := (m.current.duration + m.previous.duration) / max(m.current.packetCount+m.previous.packetCount, 1)
	m.endingGap = min(time.Duration(factor*meanGap*float32(time.Second)), interval/2)
}

// predictBurstSize errs upwards: too low a size would leave the tails of bursts out of the sample, and too high a one
// only slows it. It returns 1 if the bursts are no larger than chance makes them in Poisson traffic.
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
	count, seconds := m.current.packetCount+m.previous.packetCount, m.current.duration+m.previous.duration
	if burstSize != 1 {
		count, seconds = m.current.burstGaps.count+m.previous.burstGaps.count, m.current.burstGaps.sum+m.previous.burstGaps.sum
	}
	if seconds == 0 || duration <= 0 {
		return 0
	}
	return uint32(min(toSeconds(duration)*count/seconds, 1<<30))
}

func toSeconds(duration time.Duration) float32 { return float32(duration) * 1e-9 }
