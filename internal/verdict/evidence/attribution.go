package evidence

import (
	"cmp"
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/internal/verdict/fact"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// A join is provisional: the arrival may be of an equal packet whose leave the log lacks, as after a restart of the sender. Before each
// summary this file decides which leave each visit is of. A visit that cannot be attributed is left out, with all that follow it.

const (
	// An arrival is prompt if it has not waited in its hop, and the clocks cannot tell it from its leave and put it at most maxPromptTransit later.
	maxPromptTransit = int64(100 * time.Millisecond)
	// clockMargin allows for a coarse clock at the collector.
	clockMargin = int64(20 * time.Millisecond)
	// A wait of minLongWait in a receive queue is a stall of that hop.
	minLongWait = int64(time.Second)
)

// visitID identifies a joined visit.
type visitID struct {
	epoch  *Epoch
	number mark.PacketID
}

// visitMatch is the leave of link that arrival is attributed to, hopCount hops earlier. link is nil if there is none.
type visitMatch struct {
	link           *markedLink
	leave, arrival timedRecord
	hopCount       uint32
	isResolved     bool
	// foreignEndTime is until when an equal packet that the predecessor of an earlier hop's agent marked may arrive here.
	foreignEndTime int64
	// doubt is why the visit is left out, if it is.
	doubt unattributedArrivals
}

// visitMatches has a match for each visit of an ambiguous packet. A link takes at most maxDelay.
type visitMatches struct {
	byID     map[visitID]*visitMatch
	maxDelay int64
}

// unattributedArrivals is the arrivals with one linkKey that are left out.
type unattributedArrivals struct {
	// A watermark of sender from dueTime on may attribute some. sender is nil if none can.
	sender  *Epoch
	dueTime int64
	// hasWaitedLong is set if one may have been in its receive queue for so long that it can be of another trace.
	hasWaitedLong bool
	// followsRestart is set if one may have been marked for another trace, before or after the restart of an earlier hop's agent.
	followsRestart bool
	// hasSurplus is set if they outnumber their leaves.
	hasSurplus bool
}

func (u *unattributedArrivals) merge(other unattributedArrivals) {
	u.sender, u.dueTime = cmp.Or(other.sender, u.sender), max(u.dueTime, other.dueTime)
	u.followsRestart, u.hasSurplus = u.followsRestart || other.followsRestart, u.hasSurplus || other.hasSurplus
	u.hasWaitedLong = u.hasWaitedLong || other.hasWaitedLong
}

// awaitSender reports whether the watermark of sender precedes dueTime, and then notes that in u.
func (u *unattributedArrivals) awaitSender(sender *Epoch, dueTime int64) bool {
	watermarkTime, _ := sender.WatermarkBounds()
	if int64(watermarkTime) < dueTime {
		u.sender, u.dueTime = sender, max(u.dueTime, dueTime)
	}
	return int64(watermarkTime) < dueTime
}

func isPrompt(leave timeRange, arrival timedRecord) bool {
	return arrival.maxReceiveDelay == 0 && arrival.start <= leave.end && leave.start-clockMargin <= arrival.end && arrival.end-leave.start <= maxPromptTransit
}

// attributeVisits corrects the packet IDs and hop indexes of the joined visits. A link takes at most maxDelay.
func (l *Log) attributeVisits(maxDelay int64) {
	if len(l.join.interchangeableIDs) == 0 && !l.join.hasSlowJoin {
		return
	}
	l.findAmbiguousPackets()
	matches := visitMatches{map[visitID]*visitMatch{}, maxDelay}
	for _, link := range l.collectMarkedLinks() {
		if link.leaveIndexes, link.isCertain = matchInOrder(link.leaves, link.arrivals); link.isInCycle() {
			link.leaveIndexes = slices.Repeat([]int{noLeave}, len(link.arrivals))
		}
		l.addMatches(link, matches)
		if len(link.arrivals) > len(link.leaves) && isStream(link.leaves, func(leave timedRecord) mark.PacketID { return leave.packetID }) {
			for _, leave := range link.leaves {
				l.join.surplusIDs = l.join.surplusIDs.Add(int(leave.packetID))
			}
		}
	}
	for _, run := range l.runs {
		for index := range run.records {
			if held := &run.records[index]; held.visitNumber != 0 && l.join.isAmbiguous(held) {
				l.relabelRecord(held, l.resolveVisit(visitID{l.epochs[run.epochIndex], held.visitNumber}, matches))
			}
		}
	}
}

// findAmbiguousPackets sets l.join.ambiguousIDs. Each arrival of another packet has one leave, to which addMatches would attribute it.
func (l *Log) findAmbiguousPackets() {
	j, hasRestart := &l.join, slices.ContainsFunc(l.epochs, l.hasPredecessor)
	clear(j.ambiguousIDs)
	for _, run := range l.runs {
		epoch := l.epochs[run.epochIndex]
		for index := range run.records {
			held := &run.records[index]
			if held.visitNumber == 0 || l.traits[held.eventIndex].getKind() != pb.EventKind_arrive || j.interchangeableIDs.Contains(int(held.packetID)) {
				continue
			}
			leaves := l.findLeaves(l.makeLinkKey(l.events[held.eventIndex].GetPeer(), held.flowIndex, held.fingerprint))
			if len(leaves) != 1 || leaves[0].packetID != held.packetID || leaves[0].hopLimit != held.hopLimit {
				j.addInterchangeable(held.packetID, leaves)
				continue
			}
			leave := timedRecord{epoch: l.epochs[leaves[0].epochIndex], timeRange: l.findLeaveTime(leaves[0])}
			arrival := timedRecord{timeRange: epoch.findTimeRange(held.time)}
			arrival.setReceiveDelays(l.events[held.eventIndex])
			if held.attribution == unknownPacket || !epoch.clock.IsKnown() || !leave.epoch.clock.IsKnown() || arrival.getLatestReachTime() < leave.start-clockMargin ||
				hasRestart && !isPrompt(leave.timeRange, arrival) || !isAttributable(leave, arrival, &unattributedArrivals{}) {
				j.ambiguousIDs = j.ambiguousIDs.Add(int(held.packetID))
			}
		}
	}
	j.ambiguousIDs = j.ambiguousIDs.Union(j.interchangeableIDs)
}

func (j *joinState) isAmbiguous(held *storedRecord) bool {
	return j.ambiguousIDs.Contains(int(held.packetID))
}

// addInterchangeable adds packetID, and the packets of leaves, for which it may be taken.
func (j *joinState) addInterchangeable(packetID mark.PacketID, leaves []*compactLeave) {
	j.interchangeableIDs = j.interchangeableIDs.Add(int(packetID))
	for _, leave := range leaves {
		j.interchangeableIDs = j.interchangeableIDs.Add(int(leave.packetID))
	}
}

// addMatches adds the arrivals of link to matches, each with its leave if it can be of no unreported one.
func (l *Log) addMatches(link *markedLink, matches visitMatches) {
	mayHaveFalseMarks := link.mayHaveFalseMarks()
	for index, arrival := range link.arrivals {
		match := &visitMatch{arrival: arrival, hopCount: 1, doubt: unattributedArrivals{hasSurplus: mayHaveFalseMarks}}
		matches.byID[arrival.getVisitID()] = match
		if mayHaveFalseMarks || link.leaveIndexes[index] == noLeave || !isAttributable(link.leaves[link.leaveIndexes[index]], arrival, &match.doubt) {
			l.addUnattributed(link, match.doubt)
			continue
		}
		match.link, match.leave = link, link.leaves[link.leaveIndexes[index]]
		if l.events[arrival.eventIndex].GetPeer() != link.key.senderID {
			match.hopCount = 2
		}
	}
}

// mayHaveFalseMarks reports whether more of the equal packets of l arrived with the compact mark than had left with it by then,
// while its sender also sent unmarked packets of their connection. A device may have given those a TTL in the mark's range, and
// each can then take the place of a lost mark.
func (l *markedLink) mayHaveFalseMarks() bool {
	if len(l.leaves) < 2 {
		return false
	}
	first, last := l.leaves[0], l.leaves[len(l.leaves)-1]
	if first.epoch != last.epoch || !first.epoch.hasAllRecords(timeRange{first.end, last.end}) ||
		(first.counterNumber != 0 && first.counterNumber == last.counterNumber && subtractCounts(last.flowCount, first.flowCount) < int64(len(l.leaves))) {
		return false
	}
	// The sender may not have reported the leaves of later arrivals yet.
	watermarkTime, _ := last.epoch.WatermarkBounds()
	return len(l.arrivals) > len(l.leaves) && l.arrivals[len(l.leaves)].end <= max(last.start, int64(watermarkTime))
}

// addUnattributed keeps the leaves of link from counting as lost, because an arrival that may be of any of them is left out.
func (l *Log) addUnattributed(link *markedLink, doubt unattributedArrivals) {
	unattributed := l.join.unattributed[link.key.linkKey]
	unattributed.merge(doubt)
	l.join.unattributed[link.key.linkKey] = unattributed
}

// isAttributable reports whether arrival is prompt, or its sender has reported every equal leave that it may be of. It notes in
// unattributed if that report can still come.
func isAttributable(leave, arrival timedRecord, unattributed *unattributedArrivals) bool {
	return isPrompt(leave.timeRange, arrival) ||
		!unattributed.awaitSender(leave.epoch, arrival.end) && leave.epoch.hasAllRecords(timeRange{leave.end, arrival.end})
}

// hasAllRecords reports whether e was armed from the start of period on, and has declared no gap that may concern it.
func (e *Epoch) hasAllRecords(period timeRange) bool {
	return e.facts.GetConfirmed() && e.clock.Earliest(e.facts.GetArmedSince()) <= period.start && !slices.ContainsFunc(e.facts.GetGaps(), func(gap *pb.Gap) bool {
		return e.clock.Latest(gap.GetLastTime()) >= period.start && (gap.PrecedingWatermarkTime == nil || e.clock.Earliest(gap.GetPrecedingWatermarkTime()) <= period.end)
	})
}

// hasPredecessor reports whether the agent of sender may have replaced another. It does not know the keys of that one, whose
// packets may be of another trace. Each later hop takes equal packets from sender for those of one trace, and marks them all.
func (l *Log) hasPredecessor(sender *Epoch) bool {
	return sender.hasPredecessor || slices.ContainsFunc(l.epochs[:sender.index], func(other *Epoch) bool {
		return other.facts.GetSwitchId() == sender.facts.GetSwitchId()
	})
}

// resolveVisit derives the packet ID and the hop index of a visit from its leave, and first those of that leave's visit.
func (l *Log) resolveVisit(id visitID, matches visitMatches) joinedVisit {
	visit, match := id.epoch.visits.findJoined(id.number), matches.byID[id]
	if match != nil && match.isResolved {
		return *visit
	}
	visit.attribution = unknownPacket
	if match == nil || match.link == nil {
		return *visit
	}
	match.isResolved = true
	previous := joinedVisit{packetID: match.leave.packetID, hopIndex: uint8(l.traits[match.leave.eventIndex].getHopIndex())}
	if match.leave.visitNumber != 0 {
		previous = l.resolveVisit(match.leave.getVisitID(), matches)
	}
	switch {
	case l.mayBeForeign(match, matches):
		l.addUnattributed(match.link, match.doubt)
	case previous.attribution == unknownPacket:
		match.doubt = matches.findDoubt(match.leave)
	default:
		visit.packetID, visit.hopIndex = previous.packetID, uint8(min(uint32(previous.hopIndex)+match.hopCount, mark.MaxHopIndex))
		if visit.attribution = previous.attribution; !match.link.isCertain {
			visit.attribution = interchangeablePacket
		}
	}
	return *visit
}

// findDoubt returns why the visit of leave is left out.
func (m visitMatches) findDoubt(leave timedRecord) (doubt unattributedArrivals) {
	if match := m.byID[leave.getVisitID()]; match != nil {
		doubt = match.doubt
	}
	return doubt
}

// mayBeForeign reports whether the arrival of match is late, and an equal packet that may be of another trace could have caused it:
// one from before a restart, or one whose visit at the sender is left out. It sets match.foreignEndTime, and notes the cause in match.doubt.
// The visit of match.leave must be resolved.
func (l *Log) mayBeForeign(match *visitMatch, matches visitMatches) bool {
	sender, sendTime := match.leave.epoch, fact.DistantPast
	isLate, maxDelay := !isPrompt(match.leave.timeRange, match.arrival), matches.maxDelay+min(match.arrival.maxReceiveDelay, maxJoinLag)
	if l.hasPredecessor(sender) {
		sendTime = sender.clock.Latest(sender.facts.GetAgentStartTime())
	}
	if previous := matches.byID[match.leave.getVisitID()]; previous != nil && previous.link != nil {
		forwardTime, minSendTime := previous.foreignEndTime, match.arrival.start-maxDelay
		if isLate && sendTime < minSendTime && minSendTime <= forwardTime {
			var isAwaited bool
			if forwardTime, isAwaited = l.findForeignSendTime(previous, minSendTime, match.arrival.end); isAwaited {
				match.doubt.sender = sender
			}
		}
		sendTime = max(sendTime, forwardTime)
	}
	if match.foreignEndTime = sendTime + maxDelay; !isLate {
		return false
	}
	// The hop between has lost the records that would show which packet it sent, and may have had an equal one from another switch.
	if match.hopCount > 1 && match.arrival.start > match.leave.end+clockMargin {
		return true
	}
	if match.arrival.start <= match.foreignEndTime {
		// The restart may be long past, and only the uncertainty of a long wait in the receiver reaches back to it.
		match.doubt.hasWaitedLong = match.arrival.minReceiveDelay >= minLongWait && match.arrival.start-match.arrival.minReceiveDelay > sendTime+matches.maxDelay
		match.doubt.followsRestart = !match.doubt.hasWaitedLong
		return true
	}
	unknown := l.findFirstUnknownLeave(match.link, matches)
	if unknown == nil || !match.arrival.mayFollow(*unknown) {
		return false
	}
	match.doubt = matches.findDoubt(*unknown)
	return true
}

// findFirstUnknownLeave returns the first leave of link whose visit is left out, or nil.
func (l *Log) findFirstUnknownLeave(link *markedLink, matches visitMatches) *timedRecord {
	for ; link.knownLeaveCount < len(link.leaves); link.knownLeaveCount++ {
		if leave := &link.leaves[link.knownLeaveCount]; leave.visitNumber != 0 && l.resolveVisit(leave.getVisitID(), matches).attribution == unknownPacket {
			return leave
		}
	}
	return nil
}

// relabelRecord gives held the packet ID and the hop index of visit.
func (l *Log) relabelRecord(held *storedRecord, visit joinedVisit) {
	held.packetID, held.attribution = visit.packetID, visit.attribution
	if event := l.events[held.eventIndex]; event.GetHopIndex() != uint32(visit.hopIndex) {
		if len(l.events)+2 > maxTableSize {
			l.join.hasStaleHopIndexes = true
			return
		}
		held.eventIndex = l.internEventAt(event, uint32(visit.hopIndex))
	}
}

// findTimeRange returns the bounds of hopTime on the collector's clock.
func (e *Epoch) findTimeRange(hopTime int64) timeRange {
	return timeRange{e.clock.Earliest(hopTime), e.clock.Latest(hopTime)}
}

// listSummarized returns the sequence numbers of the records of epoch that the latest summary has not left out.
func (l *Log) listSummarized(epoch *Epoch) (summarized sequenceSet) {
	if len(l.join.unattributed) == 0 {
		return epoch.held
	}
	for _, run := range l.runs {
		for index := 0; index < len(run.records) && run.epochIndex == epoch.index; index++ {
			if sequence := run.firstSequence + uint32(index); run.records[index].attribution != unknownPacket {
				summarized = summarized.add(span{sequence, sequence + 1})
			}
		}
	}
	return summarized
}
