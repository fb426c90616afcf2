package evidence

import (
	"cmp"
	"slices"

	"github.com/curiocloud/hoptrace/internal/verdict/fact"
)

// A packet in a loop passes a link again sooner than the clocks can tell, so the nearest leave in time may be one that the
// arrival itself has caused. This file follows the packets around the loop instead: a leave can be matched only after the arrival of its visit.

// findLoop returns the links that packets can reach from first, and from which they can return to it.
func findLoop(first *markedLink) []*markedLink {
	reached := listReachableLinks(first)
	if !slices.Contains(reached, first) {
		return nil
	}
	return slices.DeleteFunc(reached, func(other *markedLink) bool { return !slices.Contains(listReachableLinks(other), first) })
}

func listReachableLinks(first *markedLink) []*markedLink {
	reached := slices.Clone(first.successors)
	for index := 0; index < len(reached); index++ {
		for _, next := range reached[index].successors {
			if !slices.Contains(reached, next) {
				reached = append(reached, next)
			}
		}
	}
	return reached
}

// loopLink is a markedLink whose first arrivals have been matched.
type loopLink struct {
	*markedLink
	// freeIndexes has the leaves that can be matched next, in ascending order.
	freeIndexes []int
}

// matchLoop sets the leaveIndexes of each link of loop.
func matchLoop(loop []*markedLink) {
	type leavePosition struct {
		link  *loopLink
		index int
	}
	links, waitingLeaves := make([]*loopLink, len(loop)), map[visitID][]leavePosition{}
	for _, link := range loop {
		link.isInLoop, link.isCertain = true, len(link.arrivals) == len(link.leaves)
		for _, arrival := range link.arrivals {
			waitingLeaves[arrival.getVisitID()] = nil
		}
	}
	for linkIndex, link := range loop {
		links[linkIndex] = &loopLink{markedLink: link}
		for index, leave := range link.leaves {
			if waiting, hasReturned := waitingLeaves[leave.getVisitID()]; hasReturned {
				waitingLeaves[leave.getVisitID()] = append(waiting, leavePosition{links[linkIndex], index})
			} else {
				links[linkIndex].freeIndexes = append(links[linkIndex].freeIndexes, index)
			}
		}
	}
	for {
		if links = slices.DeleteFunc(links, func(link *loopLink) bool { return len(link.leaveIndexes) == len(link.arrivals) }); len(links) == 0 {
			return
		}
		link, leaveIndex := chooseNextMatch(links)
		for _, caused := range waitingLeaves[link.getNextArrival().getVisitID()] {
			position, _ := slices.BinarySearch(caused.link.freeIndexes, caused.index)
			caused.link.freeIndexes = slices.Insert(caused.link.freeIndexes, position, caused.index)
		}
		link.freeIndexes = slices.DeleteFunc(link.freeIndexes, func(index int) bool { return index == leaveIndex })
		link.leaveIndexes = append(link.leaveIndexes, leaveIndex)
	}
}

func (l *loopLink) getNextArrival() timedRecord { return l.arrivals[len(l.leaveIndexes)] }

// chooseNextMatch returns, of the next arrivals of links that may be the earliest, the one with the shortest provable transit from a
// free leave, and the index of that leave. If none has a free leave, the earliest is a duplicate of the arrival before it.
func chooseNextMatch(links []*loopLink) (best *loopLink, leaveIndex int) {
	best = slices.MinFunc(links, func(left, right *loopLink) int {
		return cmp.Compare(left.getNextArrival().end, right.getNextArrival().end)
	})
	maxStart, minTransit, leaveIndex := best.getNextArrival().end, fact.DistantFuture, noLeave
	if count := len(best.leaveIndexes); count > 0 {
		leaveIndex = best.leaveIndexes[count-1]
	}
	for _, link := range links {
		// A link keeps the order, so an arrival can skip only as many leaves as have none.
		arrival, maxIndex := link.getNextArrival(), len(link.leaveIndexes)+max(0, len(link.leaves)-len(link.arrivals))
		for _, index := range link.freeIndexes {
			if arrival.start > maxStart || index > maxIndex || !arrival.mayFollow(link.leaves[index]) {
				break
			}
			if transit := max(0, arrival.start-link.leaves[index].end); transit < minTransit {
				best, leaveIndex, minTransit = link, index, transit
			}
		}
	}
	return best, leaveIndex
}

func (l *markedLink) hasLeaveWithoutArrival() bool {
	indexes := slices.Compact(slices.Sorted(slices.Values(l.leaveIndexes)))
	return len(slices.DeleteFunc(indexes, func(index int) bool { return index == noLeave })) < len(l.leaves)
}
