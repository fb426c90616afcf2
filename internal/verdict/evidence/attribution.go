package evidence

import (
	"cmp"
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

func isPrompt(leave, arrival timeRange) bool {
	return arrival.start <= leave.end && leave.start-clockMargin <= arrival.end && arrival.end-leave.start <= maxPromptTransit
}

// attributeVisits corrects the packet IDs and hop indexes of the joined visits. A link takes at most maxDelay.
func (l *Log) attributeVisits(maxDelay int64) {
	if len(l.join.ambiguousIDs) == 0 {
		return
	}
	l.findSlowArrivals()
	links := l.collectMarkedLinks()
	for _, link := range links {
		if link.isInLoop {
			continue
		}
		if loop := findLoop(link); len(loop) > 0 {
			matchLoop(loop)
		} else {
			link.leaveIndexes, link.isCertain = matchInOrder(link.leaves, link.arrivals)
		}
	}
	matches := map[visitID]*visitMatch{}
	for _, link := range links {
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

// findSlowArrivals adds to the ambiguous packets each one with an arrival that is not prompt by the latest clock samples.
func (l *Log) findSlowArrivals() {
	for _, run := range l.runs {
		epoch := l.epochs[run.epochIndex]
		for index := range run.records {
			held := &run.records[index]
			if held.visitNumber == 0 || l.traits[held.eventIndex].getKind() != pb.EventKind_arrive || l.join.isAmbiguous(held) {
				continue
			}
			leaves := l.findLeaves(l.makeLinkKey(l.events[held.eventIndex].GetPeer(), held.flowIndex, held.fingerprint))
			if len(leaves) != 1 || leaves[0].packetID != held.packetID || !epoch.clock.IsKnown() || !l.epochs[leaves[0].epochIndex].clock.IsKnown() ||
				!isPrompt(l.findLeaveTime(leaves[0]), epoch.findTimeRange(held.time)) {
				l.join.addAmbiguous(held.packetID, leaves)
			}
		}
	}
}

func (j *joinState) isAmbiguous(held *storedRecord) bool {
	return j.ambiguousIDs.Contains(int(held.packetID))
}

// addAmbiguous adds packetID, and the packets of leaves, for which it may be taken.
func (j *joinState) addAmbiguous(packetID mark.PacketID, leaves []*compactLeave) {
	j.ambiguousIDs = j.ambiguousIDs.Add(int(packetID))
	for _, leave := range leaves {
		j.ambiguousIDs = j.ambiguousIDs.Add(int(leave.packetID))
	}
}

// addMatches adds to matches each arrival of link that can be of no unknown leave.
func (l *Log) addMatches(link *markedLink, maxDelay int64, matches map[visitID]*visitMatch) {
	for index, arrival := range link.arrivals {
		leaveIndex, unattributed := link.leaveIndexes[index], l.join.unattributed[link.key.linkKey]
		if leaveIndex == noLeave {
			l.join.unattributed[link.key.linkKey] = unattributed
			continue
		}
		// In a loop, a second arrival is a duplicate only if no other leave can have caused it.
		leave, isRepeated := link.leaves[leaveIndex], link.isInLoop && index > 0 && link.leaveIndexes[index-1] == leaveIndex
		needsSender := isRepeated || !isPrompt(leave.timeRange, arrival.timeRange)
		transit := timeRange{leave.minArrivalTime + clockMargin, arrival.end}
		watermarkTime, _ := leave.epoch.WatermarkBounds()
		switch {
		case link.isInLoop && !arrival.epoch.hasAllRecords(transit):
		case needsSender && int64(watermarkTime) < arrival.end:
			unattributed = unattributedArrivals{sender: leave.epoch, dueTime: max(unattributed.dueTime, arrival.end)}
		case needsSender && (!leave.epoch.hasAllRecords(timeRange{leave.end, arrival.end}) || l.hasRestartedSince(leave.epoch, arrival.start-maxDelay)):
		case isRepeated && link.hasLeaveWithoutArrival():
		default:
			match := &visitMatch{leave: leave, hopCount: 1, isCertain: link.isCertain}
			if l.events[arrival.eventIndex].GetPeer() != link.key.senderID {
				match.hopCount = 2
			}
			matches[arrival.getVisitID()] = match
			continue
		}
		l.join.unattributed[link.key.linkKey] = unattributed
	}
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
	visit.isUnattributed = true
	id.epoch.visits.joined[id.number] = visit
	if match == nil {
		return visit
	}
	match.isResolved = true
	previous := joinedVisit{packetID: match.leave.packetID, hopIndex: l.traits[match.leave.eventIndex].getHopIndex()}
	if match.leave.visitNumber != 0 {
		previous = l.resolveVisit(match.leave.getVisitID(), matches)
	}
	if !previous.isUnattributed {
		visit.packetID, visit.hopIndex = previous.packetID, min(previous.hopIndex+match.hopCount, mark.MaxHopIndex)
		visit.isInterchangeable, visit.isUnattributed = previous.isInterchangeable || !match.isCertain, false
		id.epoch.visits.joined[id.number] = visit
	}
	return visit
}

// relabelRecord gives held the packet ID and the hop index of visit.
func (l *Log) relabelRecord(held *storedRecord, visit joinedVisit) {
	held.packetID, held.isInterchangeable, held.isUnattributed = visit.packetID, visit.isInterchangeable, visit.isUnattributed
	if event := l.events[held.eventIndex]; event.GetHopIndex() != visit.hopIndex {
		if len(l.events)+2 > maxTableSize {
			l.join.hasStaleHopIndexes = true
			return
		}
		held.eventIndex = l.internEventAt(event, visit.hopIndex)
	}
}

// collectMarkedLinks sets and returns the links of the compact leaves, with the arrivals that have joined them.
func (l *Log) collectMarkedLinks() (links []*markedLink) {
	leaves, arrivals := l.listTimedRecords()
	l.join.links, l.join.unattributed = map[equalMarksKey]*markedLink{}, map[linkKey]unattributedArrivals{}
	firstLinks := map[linkKey]*markedLink{}
	makeLeaveKey := func(leave timedRecord) equalMarksKey {
		return equalMarksKey{l.makeLinkKey(leave.epoch.facts.GetSwitchId(), leave.flowIndex, leave.fingerprint), l.events[leave.eventIndex].GetPeer()}
	}
	for _, leave := range leaves {
		key := makeLeaveKey(leave)
		if l.join.links[key] == nil {
			l.join.links[key] = &markedLink{key: key}
			links, firstLinks[key.linkKey] = append(links, l.join.links[key]), cmp.Or(firstLinks[key.linkKey], l.join.links[key])
		}
		l.join.links[key].leaves = append(l.join.links[key].leaves, leave)
	}
	entryLinks, skippingLinks := map[visitID]*markedLink{}, map[equalMarksKey]*markedLink{}
	for _, arrival := range arrivals {
		key := l.makeLinkKey(l.events[arrival.eventIndex].GetPeer(), arrival.flowIndex, arrival.fingerprint)
		// A switch to which no such packet was sent has taken over the address of the first.
		link := cmp.Or(l.join.links[equalMarksKey{key, arrival.epoch.facts.GetSwitchId()}], firstLinks[key])
		if inbound := l.findInboundLeave(key); link == nil && inbound != nil {
			inboundKey := equalMarksKey{l.makeLinkKey(l.epochs[inbound.epochIndex].facts.GetSwitchId(), inbound.flowIndex, key.fingerprint), key.senderID}
			if link = skippingLinks[inboundKey]; link == nil && l.join.links[inboundKey] != nil {
				link = &markedLink{key: inboundKey, leaves: l.join.links[inboundKey].leaves}
				links, skippingLinks[link.key] = append(links, link), link
			}
		}
		if link == nil {
			l.join.unattributed[key] = unattributedArrivals{}
			continue
		}
		link.arrivals, entryLinks[arrival.getVisitID()] = append(link.arrivals, arrival), link
	}
	for _, leave := range leaves {
		if entry, exit := entryLinks[leave.getVisitID()], l.join.links[makeLeaveKey(leave)]; entry != nil && !slices.Contains(entry.successors, exit) {
			entry.successors = append(entry.successors, exit)
		}
	}
	for _, link := range links {
		for index := len(link.leaves) - 2; index >= 0; index-- {
			link.leaves[index].minArrivalTime = min(link.leaves[index].minArrivalTime, link.leaves[index+1].minArrivalTime)
		}
	}
	return links
}

// listTimedRecords returns the compact leaves and the arrives of the joined visits of the ambiguous packets, ordered by time.
func (l *Log) listTimedRecords() (leaves, arrivals []timedRecord) {
	// A leave is logged after its send, so only the arrive of its visit gives a time before that.
	type visitKey struct {
		visitID
		packetID mark.PacketID
		hopIndex uint32
	}
	makeVisitKey := func(timed timedRecord) visitKey {
		if timed.visitNumber != 0 {
			return visitKey{visitID: timed.getVisitID()}
		}
		return visitKey{timed.getVisitID(), timed.packetID, l.traits[timed.eventIndex].getHopIndex()}
	}
	startTimes := map[visitKey]int64{}
	for _, run := range l.runs {
		epoch := l.epochs[run.epochIndex]
		for index := 0; index < len(run.records) && epoch.clock.IsKnown(); index++ {
			held := &run.records[index]
			if !l.join.isAmbiguous(held) {
				continue
			}
			timed := timedRecord{storedRecord: held, epoch: epoch, timeRange: epoch.findTimeRange(held.time)}
			if event := l.events[held.eventIndex]; event.GetHasCompactMark() {
				leaves = append(leaves, timed)
			} else if event.GetKind() == pb.EventKind_arrive {
				if known, isKnown := startTimes[makeVisitKey(timed)]; !isKnown || timed.start < known {
					startTimes[makeVisitKey(timed)] = timed.start
				}
				if held.visitNumber != 0 {
					arrivals = append(arrivals, timed)
				}
			}
		}
	}
	for index, leave := range leaves {
		startTime, isKnown := startTimes[makeVisitKey(leave)]
		if !isKnown {
			startTime = leave.start - maxJoinLead
		}
		leaves[index].minArrivalTime = startTime - clockMargin
	}
	compareTimes := func(left, right timedRecord) int {
		return cmp.Or(cmp.Compare(left.getEstimate(), right.getEstimate()), cmp.Compare(left.visitNumber, right.visitNumber))
	}
	slices.SortStableFunc(leaves, compareTimes)
	slices.SortStableFunc(arrivals, compareTimes)
	return leaves, arrivals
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
			if sequence := run.firstSequence + uint32(index); !run.records[index].isUnattributed {
				summarized = summarized.add(span{sequence, sequence + 1})
			}
		}
	}
	return summarized
}
