package evidence

import (
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// A join is provisional: the arrival may be of an equal packet whose leave the log lacks, as after a restart of the sender. Before each
// summary this file decides which leave each visit is of. A visit that cannot be attributed is left out, with all that follow it.

const (
	// An arrival is prompt if the clocks cannot tell it from its leave, and put it at most maxPromptTransit later.
	maxPromptTransit = int64(100 * time.Millisecond)
	// clockMargin allows for a coarse clock at the collector.
	clockMargin = int64(20 * time.Millisecond)
)

// visitID identifies a joined visit.
type visitID struct {
	epoch  *Epoch
	number mark.PacketID
}

// visitMatch is the leave that the arrival of a visit is attributed to, hopCount hops earlier.
type visitMatch struct {
	leave                 timedRecord
	hopCount              uint32
	isCertain, isResolved bool
}

// unattributedArrivals is the arrivals with one linkKey that are left out.
type unattributedArrivals struct {
	// A watermark of sender from dueTime on may attribute some. sender is nil if none can.
	sender  *Epoch
	dueTime int64
	// hasWaitedLong is set if one has joined no leave, and may have been in its receive queue for over maxJoinLead.
	hasWaitedLong bool
}

// awaitSender reports whether the watermark of sender precedes dueTime, and then notes that in u.
func (u *unattributedArrivals) awaitSender(sender *Epoch, dueTime int64) bool {
	watermarkTime, _ := sender.WatermarkBounds()
	if int64(watermarkTime) < dueTime {
		u.sender, u.dueTime = sender, max(u.dueTime, dueTime)
	}
	return int64(watermarkTime) < dueTime
}

func isPrompt(leave, arrival timeRange) bool {
	return arrival.start <= leave.end && leave.start-clockMargin <= arrival.end && arrival.end-leave.start <= maxPromptTransit
}

// attributeVisits corrects the packet IDs and hop indexes of the joined visits. A link takes at most maxDelay.
func (l *Log) attributeVisits(maxDelay int64) {
	if len(l.join.interchangeableIDs) == 0 && !l.join.hasSlowJoin {
		return
	}
	l.findAmbiguousPackets(maxDelay)
	matches := map[visitID]*visitMatch{}
	for _, link := range l.collectMarkedLinks() {
		if link.leaveIndexes, link.isCertain = matchInOrder(link.leaves, link.arrivals); link.isInCycle() {
			link.leaveIndexes = slices.Repeat([]int{noLeave}, len(link.arrivals))
		}
		l.addMatches(link, maxDelay, matches)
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
func (l *Log) findAmbiguousPackets(maxDelay int64) {
	j := &l.join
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
			if held.attribution == unknownPacket || !epoch.clock.IsKnown() || !leave.epoch.clock.IsKnown() || arrival.end < leave.start-clockMargin ||
				!l.isAttributable(leave, arrival, maxDelay, &unattributedArrivals{}) {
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

// addMatches adds to matches each arrival of link that can be of no unknown leave.
func (l *Log) addMatches(link *markedLink, maxDelay int64, matches map[visitID]*visitMatch) {
	for index, arrival := range link.arrivals {
		unattributed := l.join.unattributed[link.key.linkKey]
		if link.leaveIndexes[index] == noLeave || !l.isAttributable(link.leaves[link.leaveIndexes[index]], arrival, maxDelay, &unattributed) {
			l.join.unattributed[link.key.linkKey] = unattributed
			continue
		}
		match := &visitMatch{leave: link.leaves[link.leaveIndexes[index]], hopCount: 1, isCertain: link.isCertain}
		if l.events[arrival.eventIndex].GetPeer() != link.key.senderID {
			match.hopCount = 2
		}
		matches[arrival.getVisitID()] = match
	}
}

// isAttributable reports whether arrival is prompt, or its sender has reported every equal leave that it may be of. It notes in
// unattributed if that report can still come.
func (l *Log) isAttributable(leave, arrival timedRecord, maxDelay int64, unattributed *unattributedArrivals) bool {
	return isPrompt(leave.timeRange, arrival.timeRange) ||
		!unattributed.awaitSender(leave.epoch, arrival.end) && leave.epoch.hasAllRecords(timeRange{leave.end, arrival.end}) && !l.hasRestartedSince(leave.epoch, arrival.start-maxDelay)
}

// hasAllRecords reports whether e was armed from the start of period on, and has declared no gap that may concern it.
func (e *Epoch) hasAllRecords(period timeRange) bool {
	return e.facts.GetConfirmed() && e.clock.Earliest(e.facts.GetArmedSince()) <= period.start && !slices.ContainsFunc(e.facts.GetGaps(), func(gap *pb.Gap) bool {
		return e.clock.Latest(gap.GetLastTime()) >= period.start && (gap.PrecedingWatermarkTime == nil || e.clock.Earliest(gap.GetPrecedingWatermarkTime()) <= period.end)
	})
}

// hasRestartedSince reports whether the agent of sender may have replaced that of another epoch at or after startTime. It does not
// know the keys of its predecessor, whose packets may be of another trace.
func (l *Log) hasRestartedSince(sender *Epoch, startTime int64) bool {
	return sender.clock.Latest(sender.facts.GetAgentStartTime()) >= startTime && slices.ContainsFunc(l.epochs[:sender.index], func(other *Epoch) bool {
		return other.facts.GetSwitchId() == sender.facts.GetSwitchId()
	})
}

// resolveVisit derives the packet ID and the hop index of a visit from its leave, and first those of that leave's visit.
func (l *Log) resolveVisit(id visitID, matches map[visitID]*visitMatch) joinedVisit {
	visit, match := id.epoch.visits.joined[id.number], matches[id]
	if match != nil && match.isResolved {
		return visit
	}
	visit.attribution = unknownPacket
	id.epoch.visits.joined[id.number] = visit
	if match == nil {
		return visit
	}
	match.isResolved = true
	previous := joinedVisit{packetID: match.leave.packetID, hopIndex: l.traits[match.leave.eventIndex].getHopIndex()}
	if match.leave.visitNumber != 0 {
		previous = l.resolveVisit(match.leave.getVisitID(), matches)
	}
	if previous.attribution != unknownPacket {
		visit.packetID, visit.hopIndex = previous.packetID, min(previous.hopIndex+match.hopCount, mark.MaxHopIndex)
		if visit.attribution = previous.attribution; !match.isCertain {
			visit.attribution = interchangeablePacket
		}
		id.epoch.visits.joined[id.number] = visit
	}
	return visit
}

// relabelRecord gives held the packet ID and the hop index of visit.
func (l *Log) relabelRecord(held *storedRecord, visit joinedVisit) {
	held.packetID, held.attribution = visit.packetID, visit.attribution
	if event := l.events[held.eventIndex]; event.GetHopIndex() != visit.hopIndex {
		if len(l.events)+2 > maxTableSize {
			l.join.hasStaleHopIndexes = true
			return
		}
		held.eventIndex = l.internEventAt(event, visit.hopIndex)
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
