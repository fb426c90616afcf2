package evidence

import (
	"cmp"
	"slices"

	"github.com/curiocloud/hoptrace/internal/fact"
)

const (
	// A link strips marks if ordinary loss would take all those that vanished with at most maxLossProbability.
	maxLossProbability = 1e-7
	// It does too if marks that no missing packet explains would be lost with at most maxCoincidenceProbability. Each of
	// them would also need a copy or a reordered packet in its place, which is about as unlikely.
	maxCoincidenceProbability = 5e-3
	// Losses are taken to be independent up to one packet in independentLossDivisor.
	independentLossDivisor = 4
)

// countPoint is the value of a counter at a time between the collector's times earliest and latest.
type countPoint struct{ earliest, latest, count int64 }

func newCountPoint(clock fact.Clock, firstTime, lastTime, count int64) countPoint {
	return countPoint{clock.Earliest(firstTime), clock.Latest(lastTime), count}
}

// subtractFirst returns points with their counts since the first.
func subtractFirst(points []countPoint) []countPoint {
	points, base := slices.Clone(points), points[0].count
	for index := range points {
		points[index].count -= base
	}
	return points
}

// countComparison is the counts at both ends of a link since a common start.
type countComparison struct {
	sent, received []countPoint
	// vanishTimes has the collector's times by which those marks had left.
	vanishTimes []int64
	// transitBound is how long before a reading a mark must have left for its record to be held.
	transitBound int64
	// allowance bounds the packets that were sent before the start and arrived after it.
	allowance int64
	// isFairSample is set if the marks that vanished are a fair sample of the counted packets.
	isFairSample bool
}

// apply notes in link whether, at some reading of the receiver, too few packets were missing to explain the marks.
func (c *countComparison) apply(link *suspectLink) {
	slices.SortFunc(c.sent, func(left, right countPoint) int { return cmp.Compare(left.count, right.count) })
	slices.Sort(c.vanishTimes)
	// lostCount packets were once missing for half the transit bound. Only copies can make up for them.
	var lostCount int64
	for _, received := range c.received {
		for _, sent := range c.sent {
			if c.transitBound > 0 && sent.latest+c.transitBound/2 <= received.earliest {
				lostCount = max(lostCount, sent.count-received.count)
			}
		}
		laterIndex := slices.IndexFunc(c.sent, func(sent countPoint) bool { return sent.earliest >= received.latest })
		markCount := countUntil(c.vanishTimes, received.earliest-c.transitBound)
		if laterIndex < 0 || markCount == 0 || received.count == 0 {
			continue
		}
		// More arrivals than departures show copies, or packets from before the start.
		deficit := c.sent[laterIndex].count - received.count
		maxMissingCount := max(deficit, -deficit, lostCount) + c.allowance
		link.mayStrip = link.mayStrip || int64(markCount) > deficit+c.allowance
		// Long after the last mark, copies of later packets may have made up for lost ones.
		if replacedCount := markCount - int(maxMissingCount); replacedCount > 0 && received.earliest <= c.vanishTimes[len(c.vanishTimes)-1]+c.transitBound+maxReadingDelay {
			link.isStripping = link.isStripping || computeLossProbability(c.sent[laterIndex].count, maxMissingCount, replacedCount) <= maxCoincidenceProbability
		}
		// On a fast flow the two readings are too far apart for that. The loss rate is bounded only while marks were sent:
		// a link may have failed just before the first, and recovered after the last.
		firstIndex := slices.IndexFunc(c.sent, func(sent countPoint) bool { return sent.latest >= c.vanishTimes[0] })
		for lastIndex := laterIndex - 1; lastIndex >= max(0, firstIndex) && c.isFairSample; lastIndex-- {
			if last := c.sent[lastIndex]; last.latest <= c.vanishTimes[markCount-1] {
				link.isStripping = link.isStripping ||
					computeLossProbability(last.count-c.sent[max(0, firstIndex)].count, maxMissingCount, countUntil(c.vanishTimes, last.latest)) <= maxLossProbability
				break
			}
		}
	}
}

// showsNoArrival reports whether the receiver counted nothing from when a mark left at point until the transit bound
// later. The first of c.sent is the first mark since the start, and left gapDuration after it.
func (c *countComparison) showsNoArrival(point countPoint, gapDuration int64, isStartPrompt bool) bool {
	index := slices.IndexFunc(c.received, func(received countPoint) bool { return received.earliest >= point.latest+c.transitBound })
	if index < 0 {
		return false
	}
	count := c.received[index].count
	if count == 0 || slices.ContainsFunc(c.received[:index], func(earlier countPoint) bool { return earlier.count >= count && earlier.latest <= point.earliest }) {
		return true
	}
	// The packets before the first mark may have arrived. After a long gap, later ones may have replaced lost ones among
	// those, unless the count has stopped. If the anchor at the start was late, they may have been counted before it.
	last := c.received[len(c.received)-1]
	return isStartPrompt && count < c.sent[0].count && (gapDuration <= c.transitBound || slices.ContainsFunc(c.received, func(earlier countPoint) bool {
		return earlier.count == last.count && earlier.latest+c.transitBound/2 <= last.earliest
	}))
}

// missesLaterPackets reports whether, at some reading, the receiver had counted fewer packets than were sent from the first
// of c.sent until the transit bound before.
func (c *countComparison) missesLaterPackets() bool {
	return slices.ContainsFunc(c.sent, func(sent countPoint) bool {
		return slices.ContainsFunc(c.received, func(received countPoint) bool {
			return sent.latest+c.transitBound <= received.earliest && received.count <= sent.count-c.sent[0].count
		})
	})
}

func countUntil(sortedTimes []int64, endTime int64) int {
	count, _ := slices.BinarySearch(sortedTimes, endTime+1)
	return count
}

// computeLossProbability returns the probability that a link which lost missingCount of sentCount packets loses
// packetCount others, if any loss rate was equally likely before. A queue that loses many may lose just every marked one.
func computeLossProbability(sentCount, missingCount int64, packetCount int) float64 {
	if missingCount*independentLossDivisor > sentCount {
		return 1
	}
	probability := 1.0
	for index := range int64(packetCount) {
		probability *= min(1, float64(missingCount+1+index)/float64(sentCount+2+index))
	}
	return probability
}
