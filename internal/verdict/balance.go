package verdict

import (
	"slices"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	// minCountedPackets is the least count of sent packets that ends the check. A sender counts a packet after the send,
	// so one of them may have left before the reading that starts the interval.
	minCountedPackets = 2
	// A link strips marks if ordinary loss would take all its marked packets with at most maxLossProbability.
	maxLossProbability = 1e-4
)

// silentLink is a link on which vanishedCount marked packets of direction vanished, and none arrived.
type silentLink struct {
	direction        pb.Direction
	sender, receiver *hop
	vanishedCount    int
	// firstLeaveTime is the collector's time by which the first of them had left.
	firstLeaveTime int64
}

// compareCounters reports whether so many unmarked packets crossed link that loss cannot explain the marked ones, and
// whether none of several did. The result selects the reason, and proves no loss.
func (j *Judge) compareCounters(link silentLink) (isStripping, noneArrived bool) {
	// interval is the part of a counter's readings that is compared. Its times are the receiver's.
	type interval struct {
		startTime, lastReadTime int64
		startCount              uint64
	}
	transitBound := j.evidence.GetTransitBound()
	hasArrival, hasTraffic := false, false
	for _, receiving := range link.receiver.epochs {
		intervals, clock := map[uint32]interval{}, receiving.clock
		for _, reading := range receiving.GetCounterReadings() {
			if !IsReceiveReading(reading, link.sender.GetSwitchId(), link.direction) {
				continue
			}
			compared, found := intervals[reading.GetCounterId()]
			if !found {
				compared.startTime = reading.GetArmedSince()
			}
			// Packets that may have been sent before the link failed, or before the sender counted, are left out. So are
			// those of the first reading, which may have waited in the receiver for any time.
			sent := link.listSendCounts(reading.GetCounterId())
			isEarly := !found || clock.Earliest(compared.lastReadTime) < max(link.firstLeaveTime+transitBound, sent.getStartTime())
			if isEarly && reading.GetPacketCount() > compared.startCount {
				compared.startTime, compared.startCount = reading.GetReadTime(), reading.GetPacketCount()
			}
			compared.lastReadTime = reading.GetReadTime()
			intervals[reading.GetCounterId()] = compared

			arrivedCount := reading.GetPacketCount() - min(reading.GetPacketCount(), compared.startCount)
			hasArrival = hasArrival || arrivedCount > 0
			hasTraffic = hasTraffic || sent.countAtLeast(clock.Latest(compared.startTime), clock.Earliest(reading.GetReadTime())-transitBound) >= minCountedPackets
			if sentCount, found := sent.countAtMost(clock.Earliest(compared.startTime), clock.Latest(reading.GetReadTime())); found && arrivedCount > 0 {
				isStripping = isStripping || computeLossProbability(sentCount, arrivedCount, link.vanishedCount) <= maxLossProbability
			}
		}
	}
	return isStripping, hasTraffic && !hasArrival
}

// computeLossProbability returns the probability that a link which delivered arrivedCount of sentCount packets loses
// packetCount others, if any loss rate was equally likely before.
func computeLossProbability(sentCount, arrivedCount uint64, packetCount int) float64 {
	sentCount = max(sentCount, arrivedCount)
	probability := 1.0
	for index := range uint64(packetCount) {
		probability *= float64(sentCount-arrivedCount+1+index) / float64(sentCount+2+index)
	}
	return probability
}

// sendCount is the value of a sender's counter at a time between the collector's times earliest and latest.
type sendCount struct {
	earliest, latest int64
	packetCount      uint64
}

// sendCounts is the values of one counter in one epoch, oldest first. The first is 0, from when the counter was armed.
type sendCounts []sendCount

// listSendCounts returns the values of the sender's counter with counterID, in the last epoch that has read it.
func (l silentLink) listSendCounts(counterID uint32) sendCounts {
	var newest sendCounts
	for _, sending := range l.sender.epochs {
		var counts sendCounts
		add := func(hopTime int64, packetCount uint64) {
			counts = append(counts, sendCount{sending.clock.Earliest(hopTime), sending.clock.Latest(hopTime), packetCount})
		}
		for _, reading := range sending.GetCounterReadings() {
			if reading.GetSent() && reading.GetCounterId() == counterID && reading.GetPeer() == l.receiver.GetSwitchId() {
				if counts == nil {
					add(reading.GetArmedSince(), 0)
				}
				add(reading.GetReadTime(), reading.GetPacketCount())
			}
		}
		if counts != nil && (newest == nil || counts[0].earliest > newest[0].earliest) {
			newest = counts
		}
	}
	return newest
}

// getStartTime returns the time by which the counter was armed. It is DistantFuture if that is unknown.
func (s sendCounts) getStartTime() int64 {
	if len(s) == 0 {
		return DistantFuture
	}
	return s[0].latest
}

// countAtLeast returns a lower bound on the packets that were counted between from and until.
func (s sendCounts) countAtLeast(from, until int64) uint64 {
	return s.subtract(slices.IndexFunc(s, func(c sendCount) bool { return c.earliest >= from }), s.findLastBefore(until))
}

// countAtMost returns an upper bound on the packets that were counted between from and until, if a reading follows until.
func (s sendCounts) countAtMost(from, until int64) (packetCount uint64, found bool) {
	lastIndex := slices.IndexFunc(s, func(c sendCount) bool { return c.earliest >= until })
	return s.subtract(max(0, s.findLastBefore(from)), lastIndex), lastIndex >= 0
}

// findLastBefore returns the index of the last value from collectorTime or earlier, or -1.
func (s sendCounts) findLastBefore(collectorTime int64) int {
	if index := slices.IndexFunc(s, func(c sendCount) bool { return c.latest > collectorTime }); index >= 0 {
		return index - 1
	}
	return len(s) - 1
}

// subtract returns the increase from firstIndex to lastIndex, or 0 if either is -1 or there is none.
func (s sendCounts) subtract(firstIndex, lastIndex int) uint64 {
	if firstIndex < 0 || lastIndex < 0 {
		return 0
	}
	return s[lastIndex].packetCount - min(s[lastIndex].packetCount, s[firstIndex].packetCount)
}
