package evidence

import (
	"cmp"
	"slices"

	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// This file groups the leaves and the arrivals that may be taken for one another. A router lowers the hop limit, so that
// separates the turns of a loop, unless an agent does not report it.

// collectMarkedLinks sets and returns the links of the compact leaves, with the arrivals that have joined them.
func (l *Log) collectMarkedLinks() (links []*markedLink) {
	leaves, arrivals := l.listTimedRecords()
	l.join.links, l.join.unattributed = map[equalMarksKey][]*markedLink{}, map[linkKey]unattributedArrivals{}
	lacksHopLimit := func(timed timedRecord) bool { return timed.hopLimit == 0 }
	hasHopLimits := !slices.ContainsFunc(leaves, lacksHopLimit) && !slices.ContainsFunc(arrivals, lacksHopLimit)
	findLink := func(candidates []*markedLink, timed timedRecord) *markedLink {
		for _, link := range candidates {
			if !hasHopLimits || link.leaves[0].hopLimit == timed.hopLimit {
				return link
			}
		}
		return nil
	}
	linksByKey, exitLinks := map[linkKey][]*markedLink{}, make([]*markedLink, len(leaves))
	for index, leave := range leaves {
		key := equalMarksKey{l.makeLinkKey(leave.epoch.facts.GetSwitchId(), leave.flowIndex, leave.fingerprint), l.events[leave.eventIndex].GetPeer()}
		link := findLink(l.join.links[key], leave)
		if link == nil {
			link = &markedLink{key: key}
			links, l.join.links[key], linksByKey[key.linkKey] = append(links, link), append(l.join.links[key], link), append(linksByKey[key.linkKey], link)
		}
		link.leaves, exitLinks[index] = append(link.leaves, leave), link
	}
	for _, link := range links {
		for index := len(link.leaves) - 2; index >= 0; index-- {
			link.leaves[index].minArrivalTime = min(link.leaves[index].minArrivalTime, link.leaves[index+1].minArrivalTime)
		}
	}
	entryLinks := map[visitID]*markedLink{}
	for _, arrival := range arrivals {
		key := l.makeLinkKey(l.events[arrival.eventIndex].GetPeer(), arrival.flowIndex, arrival.fingerprint)
		// A switch to which no such packet was sent has taken over the address of another.
		candidates := l.join.links[equalMarksKey{key, arrival.epoch.facts.GetSwitchId()}]
		if candidates == nil {
			candidates = linksByKey[key]
		}
		link := findLink(candidates, arrival)
		if candidates == nil {
			if link = l.makeSkippingLink(key); link != nil {
				links = append(links, link)
			}
		}
		if link == nil {
			l.addArrivalWithoutLeave(key, arrival, candidates)
			continue
		}
		if count := len(link.arrivals); count > 0 {
			// matchInOrder requires that an arrival may follow each leave that the previous one may.
			arrival.minReceiveDelay = max(0, min(arrival.minReceiveDelay, arrival.end-link.arrivals[count-1].getLatestReachTime()))
		}
		link.arrivals, entryLinks[arrival.getVisitID()] = append(link.arrivals, arrival), link
	}
	for index, leave := range leaves {
		if entry := entryLinks[leave.getVisitID()]; entry != nil && !slices.Contains(entry.successors, exitLinks[index]) {
			entry.successors = append(entry.successors, exitLinks[index])
		}
	}
	return links
}

// makeSkippingLink returns a link for one arrival with key, which has the result of findInboundLeave as its leave, or nil.
func (l *Log) makeSkippingLink(key linkKey) *markedLink {
	inbound := l.findInboundLeave(key)
	if inbound == nil {
		return nil
	}
	inboundKey := equalMarksKey{l.makeLinkKey(l.epochs[inbound.epochIndex].facts.GetSwitchId(), inbound.flowIndex, key.fingerprint), key.senderID}
	if known := l.join.links[inboundKey]; known != nil {
		return &markedLink{key: inboundKey, leaves: known[0].leaves}
	}
	return nil
}

// addArrivalWithoutLeave notes arrival, which has key and the hop limit of none of links. Its sender may yet report its leave.
func (l *Log) addArrivalWithoutLeave(key linkKey, arrival timedRecord, links []*markedLink) {
	unattributed := l.join.unattributed[key]
	if len(links) > 0 {
		unattributed.awaitSender(links[len(links)-1].leaves[0].epoch, arrival.end)
	}
	l.join.unattributed[key] = unattributed
}

// isInCycle reports whether packets can return to l with the same hop limit. They then pass it again sooner than the clocks can
// tell, and an arrival would be matched to a leave that it has caused.
func (l *markedLink) isInCycle() bool {
	reached := slices.Clone(l.successors)
	for index := 0; index < len(reached); index++ {
		for _, next := range reached[index].successors {
			if !slices.Contains(reached, next) {
				reached = append(reached, next)
			}
		}
	}
	return slices.Contains(reached, l)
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
				if timed.setReceiveDelays(event); held.visitNumber != 0 {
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
