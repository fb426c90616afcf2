package evidence

import (
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/internal/verdict/fact"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// A direction is divided into periods of at least minPeriodDuration. One that delivers everything needs only enough of
// them for a time axis.
const (
	minPeriodDuration     = int64(time.Second)
	maxPeriodCount        = 60
	maxHealthyPeriodCount = 4
)

// addMarkPeriods dates the packets of each direction by their first records on a known clock.
func (s *summarizer) addMarkPeriods() {
	s.addUnreportedMarkGaps()
	offsets := make([]int64, len(s.log.epochs))
	for index, epoch := range s.log.epochs {
		offsets[index] = epoch.clock.Estimate(epoch.facts.GetFirstRecordTime()) - epoch.facts.GetFirstRecordTime()
	}
	// periods has the period of each packet.
	periods := make([]*pb.MarkPeriod, len(s.packets))
	// lastMarkTimes has the order of the evidence's periods.
	var lastMarkTimes []int64
	for _, direction := range []pb.Direction{pb.Direction_forward, pb.Direction_reply} {
		if !slices.ContainsFunc(s.grantedRanges, func(granted grantedRange) bool { return granted.direction == direction }) {
			continue
		}
		listMarkTimes := func(yield func(int, int64) bool) {
			for packetID, grant := range s.listPackets {
				if s.getOrigin(grant).GetDirection() != direction {
					continue
				}
				if dated := s.findDatedRecord(packetID); dated != nil && !yield(packetID, dated.time+offsets[dated.epochIndex]) {
					return
				}
			}
		}
		firstTime, lastTime, periodCount := fact.DistantFuture, fact.DistantPast, int64(maxHealthyPeriodCount)
		for packetID, markTime := range listMarkTimes {
			firstTime, lastTime = min(firstTime, markTime), max(lastTime, markTime)
			if records := s.packets[packetID]; !s.log.traits[records[len(records)-1].eventIndex].isDelivery {
				periodCount = maxPeriodCount
			}
		}
		if firstTime > lastTime {
			continue
		}
		if slices.ContainsFunc(s.countChanges, func(change countChange) bool { return change.missingCount > 0 }) {
			periodCount = maxPeriodCount
		}
		duration, firstIndex := max(minPeriodDuration, (lastTime-firstTime)/periodCount+1), len(s.evidence.MarkPeriods)
		for start := firstTime; start <= lastTime; start += duration {
			s.evidence.MarkPeriods = append(s.evidence.MarkPeriods, &pb.MarkPeriod{Direction: direction, Interval: &pb.Interval{Start: start, End: min(start+duration, lastTime)}})
		}
		lastMarkTimes = append(lastMarkTimes, slices.Repeat([]int64{fact.DistantPast}, len(s.evidence.MarkPeriods)-firstIndex)...)
		for packetID, markTime := range listMarkTimes {
			index := firstIndex + int((markTime-firstTime)/duration)
			periods[packetID], lastMarkTimes[index] = s.evidence.MarkPeriods[index], max(lastMarkTimes[index], markTime)
			periods[packetID].PacketIds = appendID(periods[packetID].PacketIds, uint32(packetID))
		}
	}
	for _, change := range s.countChanges {
		if period := periods[change.packetID]; period != nil {
			period.EnteredCount, period.MissingCount = period.EnteredCount+uint64(change.enteredCount), period.MissingCount+uint64(change.missingCount)
			if change.missingCount > 0 {
				lastMarkTimes = s.widenPeriod(period, change, lastMarkTimes)
			}
		}
	}
}

// findDatedRecord returns the first record of packetID on a known clock, or nil.
func (s *summarizer) findDatedRecord(packetID int) *record {
	for index := range s.packets[packetID] {
		if held := &s.packets[packetID][index]; s.log.epochs[held.epochIndex].clock.IsKnown() {
			return held
		}
	}
	return nil
}

// widenPeriod extends period, which has the mark of change, over the time without marks in which its packets may have
// gone missing. It returns lastMarkTimes without those of the periods that it has removed.
func (s *summarizer) widenPeriod(period *pb.MarkPeriod, change countChange, lastMarkTimes []int64) []int64 {
	periods := s.evidence.MarkPeriods
	index := slices.Index(periods, period)
	if change.isTail {
		if closeTime, _, isClosed := s.findCloseTime(change.packetID); isClosed && (index == len(periods)-1 || periods[index+1].GetDirection() != period.GetDirection()) {
			period.Interval.End = max(period.Interval.GetEnd(), closeTime)
		}
		return lastMarkTimes
	}
	earlierIndex := index - 1
	for earlierIndex >= 0 && len(periods[earlierIndex].GetPacketIds()) == 0 {
		earlierIndex--
	}
	if earlierIndex < 0 || periods[earlierIndex].GetDirection() != period.GetDirection() || int(period.PacketIds[0].GetFirst()) != change.packetID {
		return lastMarkTimes
	}
	earlier := periods[earlierIndex]
	if markTime := lastMarkTimes[earlierIndex]; period.Interval.GetStart()-markTime > minPeriodDuration/2 {
		earlier.Interval.End, period.Interval.Start = markTime, markTime
		s.evidence.MarkPeriods = slices.Delete(periods, earlierIndex+1, index)
		return slices.Delete(lastMarkTimes, earlierIndex+1, index)
	}
	return lastMarkTimes
}

// addUnreportedMarkGaps measures the gaps in which a first hop may have stalled without reporting it.
func (s *summarizer) addUnreportedMarkGaps() {
	gaps := make([]int64, len(s.evidence.GetOrigins()))
	previous := make([]*record, len(gaps))
	for packetID, grant := range s.listPackets {
		first, index := &s.packets[packetID][0], grant.GetOriginIndex()
		if fact.IsPathSearch(grant) {
			continue
		}
		watermark := s.log.epochs[first.epochIndex].Watermark()
		isReported := s.log.traits[first.eventIndex].getHopIndex() == 0 && watermark != nil && first.time <= watermark.GetTime()
		if earlier := previous[index]; earlier != nil && earlier.epochIndex == first.epochIndex && !isReported {
			gaps[index] = max(gaps[index], first.time-earlier.time)
		}
		previous[index] = first
	}
	if slices.Max(gaps) > 0 {
		s.evidence.UnreportedMarkGaps = gaps
	}
}

func appendID(ranges []*pb.Range, packetID uint32) []*pb.Range {
	if last := len(ranges) - 1; last >= 0 && ranges[last].First+ranges[last].Count == packetID {
		ranges[last].Count++
		return ranges
	}
	return append(ranges, &pb.Range{First: packetID, Count: 1})
}
