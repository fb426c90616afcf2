package evidence

import (
	"cmp"
	"slices"

	"github.com/curiocloud/hoptrace/internal/fact"
)

// A link strips marks if ordinary loss would take all those that vanished with at most maxLossProbability.
const maxLossProbability = 1e-7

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

// countComparison is the counts at both ends of a link since a common start, after which every mark vanished.
type countComparison struct {
	sent, received []countPoint
	// vanishTimes has the collector's times by which those marks had left.
	vanishTimes []int64
	// transitBound is how long before a reading a mark must have left for its record to be held.
	transitBound int64
	// allowance bounds the packets that were sent before the start and arrived after it.
	allowance int64
	// isFiltered is set if the marks are no fair sample of the counted packets, so that a link may lose just them.
	isFiltered bool
}

// showsStripping reports whether, at some reading of the receiver, too few packets were missing to explain the marks.
func (c *countComparison) showsStripping() bool {
	slices.SortFunc(c.sent, func(left, right countPoint) int { return cmp.Compare(left.count, right.count) })
	slices.Sort(c.vanishTimes)
	for _, received := range c.received {
		laterIndex := slices.IndexFunc(c.sent, func(sent countPoint) bool { return sent.earliest >= received.latest })
		markCount := c.countMarksUntil(received.earliest - c.transitBound)
		if laterIndex < 0 || markCount == 0 || received.count == 0 {
			continue
		}
		maxMissingCount := max(0, c.sent[laterIndex].count-received.count) + c.allowance
		if maxMissingCount < int64(markCount) {
			return true
		}
		// On a fast flow the two readings are too far apart for that. The loss rate is bounded only while marks were sent:
		// a link that recovered when the sample ended delivers many packets too.
		for _, sent := range slices.Backward(c.sent[:laterIndex]) {
			if sent.latest <= c.vanishTimes[markCount-1] {
				if !c.isFiltered && computeLossProbability(sent.count, maxMissingCount, c.countMarksUntil(sent.latest)) <= maxLossProbability {
					return true
				}
				break
			}
		}
	}
	return false
}

func (c *countComparison) countMarksUntil(collectorTime int64) int {
	count, _ := slices.BinarySearch(c.vanishTimes, collectorTime+1)
	return count
}

// computeLossProbability returns the probability that a link which lost missingCount of sentCount packets loses
// packetCount others, if any loss rate was equally likely before.
func computeLossProbability(sentCount, missingCount int64, packetCount int) float64 {
	probability := 1.0
	for index := range int64(packetCount) {
		probability *= min(1, float64(missingCount+1+index)/float64(sentCount+2+index))
	}
	return probability
}
