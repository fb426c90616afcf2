package evidence

import (
	"cmp"
	"slices"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// A delivery counter counts all packets of a wildcard that leave for one port, on marked connections or not. It starts one round
// trip to the collector after the first marked delivery there.

const (
	// maxArmingDelay is for how long after the first marked delivery at a port the marks may stand for its counter.
	maxArmingDelay = maxReadingDelay
	// At most maxUnmarkedIntervalCount marks' worth of packets are assumed to have reached a port before its first mark.
	maxUnmarkedIntervalCount = 4
)

func (c *flowCounters) addDeliveryReadings(epoch *Epoch, watermark *pb.Watermark) {
	for _, value := range watermark.GetDeliveryReadings() {
		if c.deliveryReadings == nil {
			c.deliveryReadings = map[deliveryKey][]*pb.CounterReading{}
		}
		key := deliveryKey{epoch.index, value.GetPeer(), value.GetCounterId()}
		c.deliveryReadings[key] = insertReading(c.deliveryReadings[key], value,
			func(left, right *pb.CounterReading) int { return cmp.Compare(left.GetReadTime(), right.GetReadTime()) }, func(*pb.CounterReading) bool { return true })
	}
}

// deliveryKey identifies a delivery counter.
type deliveryKey struct {
	epochIndex uint16
	port       string
	counterID  uint32
}

// markedDelivery is the record of a delivered mark, and its time at the first hop on the clock of entryCounts.
type markedDelivery struct {
	*record
	entryTime int64
	packetID  int
}

// countedPort is one delivery counter, and the marks that it covers in the order of their entry. It has no readings if the
// agent does not count deliveries, or was asked too late.
type countedPort struct {
	deliveryKey
	marks    []markedDelivery
	readings []*pb.CounterReading
}

// listCountedPorts returns the ports that delivered marks of direction in the period of entry.
func (s *summarizer) listCountedPorts(direction pb.Direction, entry *entryCounts) (ports []countedPort) {
	keys := map[leaveKey]deliveryKey{}
	for packetID, grant := range s.listPackets {
		records := s.packets[packetID]
		entryTime := s.convertEntryTime(records[0].epochIndex, records[0].time)
		if s.getOrigin(grant).GetDirection() != direction || s.log.traits[records[0].eventIndex].getHopIndex() != 0 || entryTime < entry.start {
			continue
		}
		held := s.findDelivery(packetID)
		if held == nil {
			continue
		}
		leave := leaveKey{uint16(grant.GetOriginIndex()), held.epochIndex, held.eventIndex, held.flowIndex}
		key, found := keys[leave]
		if !found {
			key = s.computeDeliveryKey(leave)
			keys[leave] = key
		}
		portIndex := slices.IndexFunc(ports, func(port countedPort) bool { return port.deliveryKey == key })
		if portIndex < 0 {
			portIndex, ports = len(ports), append(ports, countedPort{deliveryKey: key, readings: s.log.counters.deliveryReadings[key]})
		}
		ports[portIndex].marks = append(ports[portIndex].marks, markedDelivery{held, entryTime, packetID})
	}
	for _, port := range ports {
		slices.SortStableFunc(port.marks, func(left, right markedDelivery) int { return cmp.Compare(left.entryTime, right.entryTime) })
	}
	return ports
}

// findDelivery returns the first delivery of packetID, or nil. A second one is of a copy, whose counter would hide as many lost packets.
func (s *summarizer) findDelivery(packetID int) *record {
	records := s.packets[packetID]
	for index := range records {
		if traits := s.log.traits[records[index].eventIndex]; traits.isDelivery && traits.fragmentOffset == 0 && !records[index].isAtOtherPort {
			return &records[index]
		}
	}
	return nil
}

func (s *summarizer) computeDeliveryKey(leave leaveKey) deliveryKey {
	origin, tuple := s.evidence.Origins[leave.originIndex], s.log.tuples[leave.flowIndex]
	key := deliveryKey{epochIndex: leave.epochIndex, port: s.log.events[leave.eventIndex].GetPeer()}
	if _, key.counterID = BuildPrefixCounter(origin, tuple); len(s.log.counters.deliveryReadings[key]) == 0 {
		_, key.counterID = BuildCounter(origin, tuple)
	}
	return key
}

// deliveryCount is the packets that ports have accepted. estimatedCount of them lie between a reading and an end of the period.
type deliveryCount struct{ packetCount, estimatedCount float64 }

// interpolateCount returns the value of the counter of p at hopTime. After the last reading it goes on at its mean rate.
func (p *countedPort) interpolateCount(hopTime int64) deliveryCount {
	earlier, last := &pb.CounterReading{ReadTime: p.readings[0].GetArmedSince()}, p.readings[len(p.readings)-1]
	meanRate := float64(last.GetPacketCount()) / float64(max(1, last.GetReadTime()-last.GetArmedSince()))
	for _, later := range p.readings {
		if later.GetReadTime() < hopTime {
			earlier = later
			continue
		}
		// The mean rate keeps a burst from being spread over the short time to the nearest reading.
		rate := min(meanRate, float64(later.GetPacketCount()-earlier.GetPacketCount())/float64(max(1, later.GetReadTime()-earlier.GetReadTime())))
		if distance := later.GetReadTime() - hopTime; distance < hopTime-earlier.GetReadTime() {
			return deliveryCount{float64(later.GetPacketCount()) - rate*float64(distance), rate * float64(distance)}
		}
		meanRate = rate
		break
	}
	estimatedCount := meanRate * float64(hopTime-earlier.GetReadTime())
	return deliveryCount{float64(earlier.GetPacketCount()) + estimatedCount, estimatedCount}
}

// countMarks returns the marks that p delivered from start to end.
func (p *countedPort) countMarks(start, end int64) (count float64) {
	for _, mark := range p.marks {
		if start <= mark.time && mark.time <= end {
			count++
		}
	}
	return count
}

// addDeliveries adds the packets of entry that the port p has accepted to total. It returns false if its counter started too late, or
// was not read for too long, to cover the period.
func (s *summarizer) addDeliveries(total *deliveryCount, p *countedPort, entry *entryCounts) (isCounted bool) {
	// The first and the last mark relate the two clocks, and account for the delay of the path.
	first, last := p.marks[0], p.marks[len(p.marks)-1]
	startTime, endTime := first.time-(first.entryTime-entry.start), last.time+(entry.end-last.entryTime)
	for _, mark := range p.marks {
		// Later packets may have overtaken a first mark that was delayed.
		startTime = min(startTime, mark.time-(mark.entryTime-entry.start))
	}
	countedStart, countedEnd, hasEnded := endTime, endTime, s.hasEnded(s.log.epochs[p.epochIndex])
	var countedCount float64
	if len(p.readings) > 0 {
		armedTime, readTime := p.readings[0].GetArmedSince(), p.readings[len(p.readings)-1].GetReadTime()
		if !hasEnded {
			readTime += min(maxReadingDelay, readTime-armedTime)
		}
		countedStart = min(max(startTime, armedTime), endTime)
		countedEnd = max(countedStart, min(endTime, readTime))
		startCount, endCount := p.interpolateCount(max(countedStart, armedTime)), p.interpolateCount(max(countedEnd, armedTime))
		countedCount, total.estimatedCount = endCount.packetCount-startCount.packetCount, total.estimatedCount+startCount.estimatedCount+endCount.estimatedCount
	}
	armingEnd, packetsPerMark := min(countedStart, first.time+maxArmingDelay), (entry.packetCount+entry.unmatchedCount)/entry.markCount
	var estimatedCount float64
	if hasEnded {
		// The premises about restarts judge the time whose counts a restart has destroyed.
		armingEnd, estimatedCount = countedStart, packetsPerMark*p.countMarks(countedEnd+1, endTime)
	}
	if countedDuration, armingDuration := countedEnd-countedStart, max(0, armingEnd-first.time); countedDuration > armingDuration {
		rate := countedCount / float64(countedDuration)
		estimatedCount += max(rate*float64(armingDuration), s.countEarlyDeliveries(p, armingEnd)) +
			min(rate*float64(min(first.time, countedStart)-startTime), maxUnmarkedIntervalCount*packetsPerMark)
	} else {
		estimatedCount += packetsPerMark * p.countMarks(startTime, armingEnd)
	}
	total.packetCount, total.estimatedCount = total.packetCount+countedCount+estimatedCount, total.estimatedCount+estimatedCount
	return hasEnded || (armingEnd == countedStart && countedEnd == endTime)
}

// countEarlyDeliveries returns the packets that the flow counters of p had counted by armedTime.
func (s *summarizer) countEarlyDeliveries(p *countedPort, armedTime int64) (packetCount float64) {
	var counterNumbers []uint16
	for _, mark := range p.marks {
		if mark.time < armedTime && mark.counterNumber != 0 && !slices.Contains(counterNumbers, mark.counterNumber) {
			counterNumbers = append(counterNumbers, mark.counterNumber)
			packetCount += s.countFlowPackets(mark.record, mark.record, armedTime)
		}
	}
	return packetCount
}

// countFlowPackets returns the packets that one flow counter has counted from its record first until endTime, which follows
// its record last.
func (s *summarizer) countFlowPackets(first, last *record, endTime int64) float64 {
	earlier := reading{time: last.time, count: last.flowCount}
	for _, value := range s.log.counters.get(first.counterNumber).readings {
		if value.time >= endTime {
			share := min(1, float64(endTime-earlier.time)/float64(max(1, value.time-earlier.time)))
			return float64(subtractCounts(earlier.count, first.flowCount)+1) + max(0, share*float64(subtractCounts(value.count, earlier.count)))
		}
		if value.time > earlier.time {
			earlier = value
		}
	}
	return float64(subtractCounts(earlier.count, first.flowCount) + 1)
}
