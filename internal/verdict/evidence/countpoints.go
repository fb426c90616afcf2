package evidence

import (
	"slices"

	"github.com/curiocloud/hoptrace/internal/verdict/fact"
)

// timeRange is the collector's times from start to end, both included.
type timeRange struct{ start, end int64 }

// countPoint is the value of a counter at a time between the collector's times earliest and latest.
type countPoint struct{ earliest, latest, count int64 }

func newCountPoint(clock fact.Clock, firstTime, lastTime, count int64) countPoint {
	return countPoint{clock.Earliest(firstTime), clock.Latest(lastTime), count}
}

// countUntil returns how many of sortedTimes are at most endTime.
func countUntil(sortedTimes []int64, endTime int64) int {
	count, _ := slices.BinarySearch(sortedTimes, endTime+1)
	return count
}
