package evidence

import (
	"math"
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/internal/fact"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// Silence cannot tell a lost packet from a lost mark, and counts can. This file sets the pb.MarkCheck of each mark that
// vanished on a link, and finds the links that strip marks. Counters only withhold: no packet is named on their word.

// suspectLink is a link on which marks of one direction vanished.
type suspectLink struct {
	direction            pb.Direction
	senderID, receiverID string
	vanished             []passage
	// The marks that crossed have IDs from firstCrossedID to lastCrossedID, which is -1 if none did.
	firstCrossedID, lastCrossedID int
	// crossedCount counts the marks that crossed, and crossedFragmentCount those of them on later fragments.
	crossedCount, crossedFragmentCount int
	// firstLeave and lastLeave are the sender's first and last records of such marks, or nil.
	// lastArrive is the receiver's record of the last.
	firstLeave, lastLeave, lastArrive *record
	// crossedTimes has, in order, by when such marks had left. promptTimes has those that crossed within the transit bound,
	// in up to longestPromptDelay.
	crossedTimes, promptTimes []int64
	longestPromptDelay        int64
	overflow                  overflow
	// longestDelay is the longest time that a mark which crossed provably took.
	longestDelay int64
	// spanCounts are those of the nearest flow counters around a link that lacks its own.
	flowCounts, spanCounts []linkCounts
	requestedCounts        []linkCounts
	// leaveTimes holds the results of groupLeaveTimes.
	leaveTimes map[*Epoch]map[uint32]leaveTimes
	// isLossyAtAnyDelay is set if the proof of its loss does not rest on the delays of the marks.
	isLossyAtAnyDelay bool
	// backlogDuration is the result of measureBacklog, if the counts prove no loss.
	backlogDuration int64
	// hasCounts is set if both ends counted such a mark, and hasDuplicates if more copies arrived than left.
	hasCounts, hasDuplicates bool
	// mayStrip is set if more marks than packets went missing, and isStripping if only stripping explains that.
	mayStrip, isStripping bool
	// isStrippingAtAnyJitter is set if isStripping holds even if all packets that can have been under way arrived late.
	isStrippingAtAnyJitter bool
	balance                linkBalance
	// hasRequestedDeficit is set if requested counters show that it loses packets.
	hasRequestedDeficit bool
	silence             silence
	// isFiltered is set if only some of the flow's packets are marked.
	isFiltered bool
}

func (s *summarizer) checkMarks(links []*suspectLink) {
	s.log.backlogs, s.log.readingRequests = nil, nil
	s.counterIDs, s.requestedCounts = map[leaveKey]uint32{}, map[requestedCounterKey][]countPoint{}
	for _, link := range links {
		s.findCrossings(link)
		for number, passages := range s.passages {
			if len(passages) > 0 && s.isOnLink(passages[0].from, link) && s.getDirection(passages[0].packetID) == link.direction {
				runs := s.listCopyRuns(uint16(number))
				for index, run := range runs {
					s.checkBetweenAnchors(link, &run)
					s.checkAfterAnchors(link, &run)
					s.checkFailedTail(&run)
					link.flowCounts = append(link.flowCounts, s.listFlowCounts(&run, link.longestDelay, index == len(runs)-1))
				}
			}
		}
		s.checkRequestedCounters(link)
		link.doubtBriefSilence(s.getMaxDelay())
		link.overflow = s.findOverflow(link)
		isLossy := s.provesLoss(link)
		s.log.backlogs = append(s.log.backlogs, linkBacklog{link.senderID, link.receiverID, time.Duration(link.backlogDuration)})
		switch {
		case !link.hasDuplicates && (link.isStripping || link.balance.showsStripping()):
			if link.setMarkChecks(pb.MarkCheck_marks_stripped); s.mayImitateStripping(link) {
				link.setMarkChecks(pb.MarkCheck_marks_unchecked)
			}
			continue
		case s.hasUnmarkedStandby(link):
			link.setMarkChecks(pb.MarkCheck_marks_unchecked)
			continue
		case (link.mayStrip || (link.hasCounts && !link.showsLoss() && (!isLossy || !link.balance.explainsMarks()))) && !s.showsOverflowLoss(link):
			link.setMarkChecks(pb.MarkCheck_marks_unchecked)
		default:
			link.checkUncountedMarks()
		}
		if s.checkOverflowedEnds(link); !isLossy && !link.isOrdered() && !link.losesOnlyOverflowedEnds() {
			link.withdrawUnprovenLoss()
		}
		s.checkMarksBesideOutages(link)
		if !link.isLossyAtAnyDelay && !link.losesOnlyOverflowedEnds() {
			s.checkPersistence(link)
		}
		s.doubtMarksBeforeStandbyCounters(link)
	}
}

// mayImitateStripping reports whether link has so much jitter, or its receiver overflowed so early, that losses can give the
// counts of stripping.
func (s *summarizer) mayImitateStripping(link *suspectLink) bool {
	firstTime, _ := s.findLeaveTimes(link.vanished)
	hasJitter := link.longestPromptDelay > maxOrderedDelay
	return (hasJitter && link.balance.strippedCount == 0 && !link.isStrippingAtAnyJitter) || isNear(s.listDiscardPeriods(link), firstTime, 0)
}

// linkBacklog is the backlogDuration of a suspectLink.
type linkBacklog struct {
	senderID, receiverID string
	duration             time.Duration
}

// GetLinkBacklog returns the delay that a link must have had if it is lossless, as of the latest Summarize. On a lossy
// link it grows with each reading, until it is too long for a delay.
func (l *Log) GetLinkBacklog(senderID, receiverID string) (duration time.Duration) {
	for _, backlog := range l.backlogs {
		if backlog.senderID == senderID && backlog.receiverID == receiverID {
			duration = max(duration, backlog.duration)
		}
	}
	return duration
}

// silence is a time in which the receiver of a link counted nothing, from when the mark with firstID left.
type silence struct {
	firstID int
	// duration is the longest that one of its counters was seen to stay unchanged after that.
	duration           int64
	hasBegun, hasEnded bool
}

func (s silence) isBrief(maxDelay int64) bool { return s.hasEnded && s.duration < maxDelay }

// noteSilence notes that the receiver, whose readings are received, counted nothing for transitBound after mark left at leaveTime.
func (l *suspectLink) noteSilence(mark passage, leaveTime int64, received []countPoint, transitBound int64) {
	mark.from.setMarkCheck(pb.MarkCheck_nothing_arrived)
	if !l.silence.hasBegun {
		l.silence = silence{firstID: mark.packetID, hasBegun: true}
	}
	firstCount := int64(math.MaxInt64)
	for _, point := range received {
		if point.earliest < leaveTime+transitBound {
			continue
		}
		if firstCount == math.MaxInt64 {
			firstCount = point.count
		}
		if point.count > firstCount {
			l.silence.hasEnded = true
			return
		}
		l.silence.duration = max(l.silence.duration, point.earliest-leaveTime)
	}
}

// doubtBriefSilence withdraws the proof of a silence that ended before maxDelay, unless a mark has crossed l since. The
// link may be slow and strip marks, and then none would show its delay.
func (l *suspectLink) doubtBriefSilence(maxDelay int64) {
	if !l.silence.isBrief(maxDelay) || l.lastCrossedID > l.silence.firstID {
		return
	}
	for _, mark := range l.vanished {
		if pb.MarkCheck(mark.from.markCheck) == pb.MarkCheck_nothing_arrived {
			mark.from.setMarkCheck(pb.MarkCheck_marks_unchecked)
		}
	}
}

// showsLoss reports whether any counters show that l loses packets.
func (l *suspectLink) showsLoss() bool {
	silentCount := 0
	for _, mark := range l.vanished {
		if pb.MarkCheck(mark.from.markCheck) == pb.MarkCheck_nothing_arrived {
			silentCount++
		}
	}
	b := &l.balance
	return b.showsLoss() || silentCount >= fact.MinCountedLoss || (b.gainedCount == 0 && (silentCount > 0 || (l.hasRequestedDeficit && !b.mayBeReordered && len(l.vanished) >= fact.MinCountedLoss)))
}

// computeFragmentProbability returns the probability that stripping spared all packets but later fragments, which no counter
// covers. It is 1 unless only those vanished on link.
func (s *summarizer) computeFragmentProbability(link *suspectLink) float64 {
	if slices.ContainsFunc(link.vanished, func(mark passage) bool { return s.log.traits[mark.from.eventIndex].fragmentOffset == 0 }) {
		return 1
	}
	return link.computeChoiceProbability(link.crossedFragmentCount)
}

// computeChoiceProbability returns the probability that random stripping takes only marks of a class, of which
// crossedCount crossed l.
func (l *suspectLink) computeChoiceProbability(crossedCount int) float64 {
	probability := 1.0
	for index := range l.vanished {
		probability *= float64(crossedCount+index+1) / float64(l.crossedCount+index+1)
	}
	return probability
}

func (l *suspectLink) setMarkChecks(check pb.MarkCheck) {
	for _, mark := range l.vanished {
		mark.from.setMarkCheck(check)
	}
}

// checkUncountedMarks takes the marks that no counter covers for lost packets, if other marks crossed l.
func (l *suspectLink) checkUncountedMarks() {
	isUncounted := func(mark passage) bool {
		return !mark.from.isCompared && (l.isBetweenCrossings(mark) || !l.hasCounts)
	}
	// The marks from before the first crossing and after the last are most of those that a link strips.
	var uncountedCount, uncheckedCount int
	for _, mark := range l.vanished {
		if isUncounted(mark) {
			uncountedCount++
		} else if pb.MarkCheck(mark.from.markCheck) == pb.MarkCheck_marks_unchecked {
			uncheckedCount++
		}
	}
	if l.lastCrossedID < 0 || uncountedCount <= uncheckedCount/2 {
		return
	}
	for _, mark := range l.vanished {
		if isUncounted(mark) {
			mark.from.setMarkCheck(pb.MarkCheck_link_carries_marks)
		}
	}
}

// isBetweenCrossings reports whether marks crossed l both before and after mark. The order of IDs stands in for that of
// the leaves only across epochs: an earlier hop may have reordered the packets.
func (l *suspectLink) isBetweenCrossings(mark passage) bool {
	return l.firstCrossedID <= mark.packetID && mark.packetID <= l.lastCrossedID && !mark.from.precedes(l.firstLeave) && !l.lastLeave.precedes(mark.from)
}

// precedes reports whether one epoch logged r before other. Either may be nil.
func (r *record) precedes(other *record) bool {
	return r != nil && other != nil && r.epochIndex == other.epochIndex && r.time < other.time
}

func (s *summarizer) getDirection(packetID int) pb.Direction {
	return s.getOrigin(fact.FindGrant(s.evidence.GetGrants(), packetID)).GetDirection()
}

func (r *record) setMarkCheck(check pb.MarkCheck) { r.markCheck, r.isCompared = uint8(check), true }

func (s *summarizer) findSuspectLinks(vanished []passage) (links []*suspectLink) {
	for _, mark := range vanished {
		origin := s.getOrigin(fact.FindGrant(s.evidence.GetGrants(), mark.packetID))
		direction := origin.GetDirection()
		index := slices.IndexFunc(links, func(link *suspectLink) bool { return link.direction == direction && s.isOnLink(mark.from, link) })
		if index < 0 {
			index, links = len(links), append(links, &suspectLink{
				direction: direction, senderID: s.log.epochs[mark.from.epochIndex].facts.GetSwitchId(), receiverID: s.log.events[mark.from.eventIndex].GetPeer(),
				firstCrossedID: len(s.packets), lastCrossedID: -1, leaveTimes: map[*Epoch]map[uint32]leaveTimes{},
			})
		}
		links[index].vanished = append(links[index].vanished, mark)
		links[index].isFiltered = origin.GetFilter() != nil
	}
	return links
}

func (s *summarizer) isOnLink(leave *record, link *suspectLink) bool {
	event := s.log.events[leave.eventIndex]
	return event.GetKind() == pb.EventKind_leave && event.GetPeer() == link.receiverID && s.log.epochs[leave.epochIndex].facts.GetSwitchId() == link.senderID
}

// findCrossings notes the marks that the receiver of link logged. Only first fragments count, because a link may strip
// the marks of large packets only.
func (s *summarizer) findCrossings(link *suspectLink) {
	for packetID, grant := range s.listPackets {
		records := s.packets[packetID]
		for index := 0; index < len(records) && s.getOrigin(grant).GetDirection() == link.direction; index++ {
			traits := s.log.traits[records[index].eventIndex]
			if traits.getKind() != pb.EventKind_arrive || s.log.events[records[index].eventIndex].GetPeer() != link.senderID ||
				s.log.epochs[records[index].epochIndex].facts.GetSwitchId() != link.receiverID {
				continue
			}
			if link.crossedCount++; traits.fragmentOffset != 0 {
				link.crossedFragmentCount++
				continue
			}
			link.firstCrossedID, link.lastCrossedID = min(link.firstCrossedID, packetID), max(link.lastCrossedID, packetID)
			// The sender may not have been armed yet for the marks that crossed.
			link.hasCounts = link.hasCounts || (records[index].counterNumber != 0 && link.vanished[0].from.counterNumber != 0)
			if leaveIndex := s.findPreviousIndex(records, index); leaveIndex != index {
				_, leaveCount, arriveCount := s.findNextRecord(records, leaveIndex)
				leave := &records[leaveIndex]
				leaveTime := s.getLeaveTime(leave)
				link.crossedTimes = append(link.crossedTimes, leaveTime)
				delay := s.measureDelay(passage{from: leave, to: &records[index]})
				if delay <= s.evidence.GetTransitBound() {
					link.promptTimes, link.longestPromptDelay = append(link.promptTimes, leaveTime), max(link.longestPromptDelay, delay)
				}
				link.longestDelay = max(link.longestDelay, delay)
				if link.firstLeave == nil || leave.precedes(link.firstLeave) {
					link.firstLeave = leave
				}
				if !leave.precedes(link.lastLeave) {
					link.lastLeave, link.lastArrive = leave, &records[index]
				}
				link.hasCounts = link.hasCounts || (records[leaveIndex].counterNumber != 0 && records[index].counterNumber != 0)
				link.hasDuplicates = link.hasDuplicates || arriveCount > leaveCount
			}
		}
	}
	slices.Sort(link.crossedTimes)
	slices.Sort(link.promptTimes)
}

func countVanished(passages []passage) (count int64) {
	for _, mark := range passages {
		if mark.from.hasVanished {
			count++
		}
	}
	return count
}

// isSilenceReal reports whether every arrival that the hop of arrive had logged by then is held.
func (s *summarizer) isSilenceReal(arrive *record) bool {
	epoch := s.log.epochs[arrive.epochIndex]
	return !epoch.mayLackArrivals() && epoch.Watermark() != nil && epoch.Watermark().GetTime() >= arrive.time
}

// checkAfterAnchors uses the readings of the counters for the marks that vanished after the last anchor of run.
func (s *summarizer) checkAfterAnchors(link *suspectLink, run *anchoredRun) {
	anchor, later := run.getLastAnchor(), run.passages[run.lastIndex+1:]
	if countVanished(later) == 0 {
		return
	}
	senderClock, receiverClock := s.getClock(anchor.from), s.getClock(anchor.to)
	comparison := countComparison{transitBound: s.evidence.GetTransitBound(), allowance: 2 * run.noise, isFairSample: !link.isFiltered}
	for _, value := range s.log.counters.get(anchor.to.counterNumber).readings {
		if count := subtractCounts(value.count, anchor.to.flowCount); value.time >= anchor.to.time && count >= 0 {
			comparison.received = append(comparison.received, newCountPoint(receiverClock, value.time, value.readTime, count))
		}
	}
	for _, mark := range later {
		point := newCountPoint(senderClock, mark.from.time, mark.from.time, subtractCounts(mark.from.flowCount, anchor.from.flowCount))
		if comparison.sent = append(comparison.sent, point); mark.from.hasVanished {
			comparison.vanishTimes = append(comparison.vanishTimes, point.latest)
		}
	}
	for _, value := range s.log.counters.get(anchor.from.counterNumber).readings {
		if count := subtractCounts(value.count, anchor.from.flowCount); count >= 0 {
			comparison.sent = append(comparison.sent, newCountPoint(senderClock, value.time, value.readTime, count))
		}
	}
	// Packets that overtook a delayed anchor seem to be missing after it, so more than those must be.
	delay := s.measureDelay(anchor)
	isStartPrompt := delay <= maxPromptDelay || (delay <= maxOrderedDelay && comparison.missesLaterPackets())
	for index, mark := range later {
		// A mark that left while the anchor was under way may have overtaken it.
		if point := comparison.sent[index]; mark.from.hasVanished && mark.from.time >= anchor.from.time+delay &&
			comparison.showsNoArrival(point, later[0].from.time-anchor.from.time, isStartPrompt) {
			link.noteSilence(mark, point.latest, comparison.received, comparison.transitBound)
		}
	}
	isUnbroken := countVanished(later) == int64(len(later)) && !link.hasDuplicates
	if isUnbroken && s.isSilenceReal(anchor.to) {
		comparison.apply(link)
		var withLatePackets suspectLink
		comparison.allowance += s.countUnderWay(run)
		comparison.apply(&withLatePackets)
		link.isStrippingAtAnyJitter = link.isStrippingAtAnyJitter || withLatePackets.isStripping
	}
}

// countUnderWay returns how many packets left in the transit bound before the last anchor of run, and so may have arrived
// after it. If run is shorter than that, it extrapolates from the rate of the whole run.
func (s *summarizer) countUnderWay(run *anchoredRun) int64 {
	anchor, transitBound := run.getLastAnchor().from, s.evidence.GetTransitBound()
	for _, mark := range slices.Backward(run.passages[:run.lastIndex]) {
		if mark.from.time <= anchor.time-transitBound {
			return subtractCounts(anchor.flowCount, mark.from.flowCount)
		}
	}
	first, last := run.passages[0].from, run.passages[len(run.passages)-1].from
	return subtractCounts(anchor.flowCount, first.flowCount) +
		estimateCountWithin(transitBound-(anchor.time-first.time), subtractCounts(last.flowCount, first.flowCount), last.time-first.time)
}
