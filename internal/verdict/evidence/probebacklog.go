package evidence

import (
	"cmp"
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/internal/verdict/fact"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// The delays of probes show the backlog of a queue. One that the probes cause drains if and only if they pause.
const (
	// ResumedProbeCount probes after a pause are too few to fill a queue again.
	ResumedProbeCount = 3
	// A pause tests a queue if it lasts minProbePause, and pauseBacklogRatio times the longest wait in it. A shorter one
	// may end before a random load has let the backlog drain.
	minProbePause     = 3 * time.Second
	pauseBacklogRatio = 20
	// Probes that are more than maxGapIntervalCount intervals and maxProbeGap apart have paused.
	maxGapIntervalCount = 4
	maxProbeGap         = 500 * time.Millisecond
	// undatedTime is the time of a visit whose clock is unknown.
	undatedTime = time.Duration(fact.DistantPast)
)

// queueKey tells apart the queues of one switch, and the clocks that time them.
type queueKey struct {
	entryEpochIndex, exitEpochIndex uint16
	peer                            string
}

// queueVisit is a probe that entered a switch.
type queueVisit struct {
	// entryTime is on the collector's clock.
	entryTime time.Duration
	isDropped bool
	// addedDelay is how much longer it waited than the first probe with key. Neither is set if isDropped is.
	key        queueKey
	addedDelay time.Duration
}

// listQueueVisits returns the probes that entered the same switch as entry, ordered by time.
func (s *summarizer) listQueueVisits(entry *record) (visits []queueVisit) {
	firstDelays := map[queueKey]int64{}
	for _, records := range s.packets {
		index := slices.IndexFunc(records, func(held record) bool { return s.entersSameSwitch(&held, entry) })
		if index < 0 {
			continue
		}
		held := &records[index]
		visit := queueVisit{isDropped: s.findDroppingSwitch(records, index) != ""}
		nextIndex, _, nextCount := s.findNextRecord(records, index)
		if next := &records[nextIndex]; nextCount > 0 && s.log.traits[next.eventIndex].getKind() != pb.EventKind_error {
			visit = queueVisit{key: queueKey{held.epochIndex, next.epochIndex, s.log.events[next.eventIndex].GetPeer()}}
			if _, found := firstDelays[visit.key]; !found {
				firstDelays[visit.key] = next.time - held.time
			}
			// The offset between two clocks cancels out.
			visit.addedDelay = time.Duration(next.time - held.time - firstDelays[visit.key])
		} else if !visit.isDropped {
			continue
		}
		if visit.entryTime = undatedTime; s.getClock(held).IsKnown() {
			visit.entryTime = time.Duration(s.getClock(held).Earliest(held.time))
		}
		visits = append(visits, visit)
	}
	slices.SortStableFunc(visits, func(left, right queueVisit) int { return cmp.Compare(left.entryTime, right.entryTime) })
	return visits
}

// hasBacklogGrown reports whether one of visits waited for two probe intervals longer than the first.
// The backlog of tenant packets that probes cause outlasts them. One that drains while they go on has another cause.
func hasBacklogGrown(visits []queueVisit, probeInterval time.Duration) (hasGrown bool) {
	grownKeys := map[queueKey]bool{}
	for index, visit := range visits {
		if index > 0 && visit.entryTime-visits[index-1].entryTime > max(maxProbeGap, maxGapIntervalCount*probeInterval) {
			clear(grownKeys)
		}
		switch {
		case visit.isDropped:
		case grownKeys[visit.key] && visit.addedDelay < probeInterval:
			return false
		case visit.addedDelay > 2*probeInterval:
			grownKeys[visit.key], hasGrown = true, true
		}
	}
	return hasGrown
}

func findMaxAddedDelay(visits []queueVisit) (maxDelay time.Duration) {
	for _, visit := range visits {
		maxDelay = max(maxDelay, visit.addedDelay)
	}
	return maxDelay
}

// computeProbePause returns the shortest pause after visits that tests their queue.
func computeProbePause(visits []queueVisit) time.Duration {
	return max(minProbePause, pauseBacklogRatio*findMaxAddedDelay(visits))
}

// isFullAfterPause reports whether one of the first probes after a pause was dropped, or waited as long as one that
// passed right after an earlier drop.
func isFullAfterPause(visits []queueVisit) bool {
	for index := 1; index < len(visits) && visits[0].entryTime != undatedTime; index++ {
		pause := visits[index].entryTime - visits[index-1].entryTime
		if pause < minProbePause || pause < computeProbePause(visits[:index]) {
			continue
		}
		fullest := slices.MaxFunc(visits[:index], func(left, right queueVisit) int { return cmp.Compare(left.addedDelay, right.addedDelay) })
		if first := visits[index]; !first.isDropped && first.addedDelay < fullest.addedDelay/2 {
			// The next probes may fill a queue of one or two packets.
			continue
		}
		fullDelay := findFullDelay(visits[:index], fullest)
		if slices.ContainsFunc(visits[index:min(len(visits), index+ResumedProbeCount)], func(visit queueVisit) bool {
			return visit.isDropped || (visit.key == fullest.key && fullDelay > 0 && visit.addedDelay >= fullDelay)
		}) {
			return true
		}
	}
	return false
}

// findFullDelay returns the least delay at which the queue of fullest, the slowest of visits, counts as full.
func findFullDelay(visits []queueVisit, fullest queueVisit) time.Duration {
	fullDelay := fullest.addedDelay
	for index := 1; index < len(visits); index++ {
		if visits[index-1].isDropped && !visits[index].isDropped && visits[index].key == fullest.key {
			fullDelay = min(fullDelay, visits[index].addedDelay)
		}
	}
	return fullDelay
}
