package evidence

import (
	"math"
	"slices"

	"github.com/curiocloud/hoptrace/internal/verdict/fact"
	"github.com/curiocloud/hoptrace/internal/verdict/proof"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// passage is a marked packet at a flow counter. It is an anchor if it has exactly one record there and one, with a
// count, at the point that the counter is compared with. Anchors delimit the counts, as in RFC 6374.
type passage struct {
	from *record
	// to is nil unless the passage is an anchor.
	to *record
	// anyCopy is a record with a count at that point, if no copy is missing there.
	anyCopy  *record
	packetID int
	// routeNumber rises with each change of the switches between the two points.
	routeNumber int
}

// anchoredRun is consecutive passages whose anchors all reach one counter. It starts with an anchor.
type anchoredRun struct {
	passages []passage
	// lastIndex is that of the last anchor.
	lastIndex int
	// deficit is the packets that went missing from the first anchor to the last. noise is the most by which that
	// number has ever fallen, which takes reordering or duplicates.
	deficit, noise int64
	anchorCount    int64
	// hasInversion is set if an anchor came out before an earlier one.
	hasInversion bool
}

func (r *anchoredRun) showsReordering() bool { return r.noise > 0 || r.hasInversion }

func (r *anchoredRun) getLastAnchor() passage { return r.passages[r.lastIndex] }

// subtractCounts returns the packets between two values of a counter, of which only the low bits are kept.
func subtractCounts(later, earlier uint32) int64 { return int64(int32(later - earlier)) }

// computeDeficit returns the packets that went missing between two anchors.
func computeDeficit(earlier, later passage) int64 {
	return subtractCounts(later.from.flowCount, earlier.from.flowCount) - subtractCounts(later.to.flowCount, earlier.to.flowCount)
}

// collectPassages sets the passages and deliveries of each counter, and returns the marks that vanished on links.
func (s *summarizer) collectPassages() (vanished []passage) {
	s.passages, s.deliveries = resetLists(s.passages, len(s.log.counters.list)+1), resetLists(s.deliveries, len(s.log.counters.list)+1)
	s.routes, s.routeSteps = slices.Grow(s.routes[:0], len(s.packets))[:len(s.packets)], s.routeSteps[:0]
	clear(s.routes)
	vanished = s.vanished[:0]
	for packetID, grant := range s.listPackets {
		records := s.packets[packetID]
		var delivery *record
		deliveryCount := 0
		for _, step := range s.findRoute(packetID) {
			from := &records[step.index]
			if step.isDelivery {
				if !from.isAtOtherPort {
					delivery, deliveryCount = from, deliveryCount+1
				}
				continue
			}
			if from.hasVanished = step.hasVanished; from.hasVanished {
				vanished = append(vanished, passage{from: from, packetID: packetID})
			}
			if step.nextCount > step.ownCount {
				s.imbalances[s.getOrigin(grant).GetDirection()].hasSurplus = true
			}
			if from.counterNumber != 0 {
				passages := &s.passages[from.counterNumber]
				*passages = append(*passages, passage{from: from, packetID: packetID})
				(*passages)[len(*passages)-1].setNextRecord(&records[step.nextIndex], int(step.ownCount), int(step.nextCount))
			}
		}
		switch first, direction := &records[0], s.getOrigin(grant).GetDirection(); {
		case first.counterNumber != 0 && s.log.traits[first.eventIndex].rank == uint16(pb.EventKind_arrive):
			// The counts of the path need not begin before the sample does.
			if delivery != nil || !fact.IsPathSearch(grant) || len(s.deliveries[first.counterNumber]) > 0 {
				added := passage{from: first, packetID: packetID}
				added.setNextRecord(delivery, 1, deliveryCount)
				s.deliveries[first.counterNumber] = append(s.deliveries[first.counterNumber], added)
			}
		case !fact.IsPathSearch(grant) && !slices.Contains(s.uncountedDirections, direction):
			s.uncountedDirections = append(s.uncountedDirections, direction)
		}
	}
	for _, passages := range slices.Concat(s.passages, s.deliveries) {
		// IDs ascend with time, except across origins and around loops.
		for index := 1; index < len(passages); index++ {
			if comparePassages(passages[index], passages[index-1]) < 0 {
				slices.SortStableFunc(passages, comparePassages)
				break
			}
		}
	}
	s.vanished = vanished
	return vanished
}

// routeStep relates the record at index of a packet to those at the next point, with the results of findNextRecord. If
// isDelivery is set, it delivers the first byte instead.
type routeStep struct {
	index, nextIndex, ownCount, nextCount uint16
	hasVanished, isDelivery               bool
}

// findRoute returns a step for each arrive, marked leave and delivery of packetID. Without copies they depend only on its shape.
func (s *summarizer) findRoute(packetID int) []routeStep {
	records, route := s.packets[packetID], &s.routes[s.shapes[packetID]]
	hasCopies := records[0].hasCopies
	if route.end > 0 && !hasCopies {
		return s.routeSteps[route.start:route.end]
	}
	start := len(s.routeSteps)
	for index := range records {
		switch traits := s.log.traits[records[index].eventIndex]; {
		case traits.carriesMark || traits.getKind() == pb.EventKind_arrive:
			nextIndex, ownCount, nextCount := s.findNextRecord(records, index)
			s.routeSteps = append(s.routeSteps, routeStep{
				index: uint16(index), nextIndex: uint16(nextIndex), ownCount: uint16(ownCount), nextCount: uint16(nextCount),
				hasVanished: traits.carriesMark && nextCount == 0 && !s.hasLaterSighting(records, index),
			})
		case traits.isDelivery && traits.fragmentOffset == 0:
			s.routeSteps = append(s.routeSteps, routeStep{index: uint16(index), isDelivery: true})
		}
	}
	if !hasCopies {
		*route = packetRoute{start, len(s.routeSteps)}
	}
	return s.routeSteps[start:]
}

// packetRoute is a range of routeSteps. end is 0 until it is known.
type packetRoute struct{ start, end int }

// setNextRecord takes next, one of nextCount records at the point after that of the ownCount copies of p.from.
func (p *passage) setNextRecord(next *record, ownCount, nextCount int) {
	if nextCount >= ownCount && next.counterNumber != 0 {
		if p.anyCopy = next; nextCount == 1 {
			p.to = next
		}
	}
}

func comparePassages(left, right passage) int {
	return int(subtractCounts(left.from.flowCount, right.from.flowCount))
}

// resetLists returns count empty lists, which reuse the memory of lists.
func resetLists(lists [][]passage, count int) [][]passage {
	lists = slices.Grow(lists[:0], count)[:count]
	for index := range lists {
		lists[index] = lists[index][:0]
	}
	return lists
}

// findNextRecord returns the index of a record of the same bytes at the point after that of records[index]: the leave after an
// arrive, or the next hop's arrive after a leave. It also counts the copies at both points.
func (s *summarizer) findNextRecord(records []record, index int) (nextIndex, ownCount, nextCount int) {
	from, own := &records[index], s.log.traits[records[index].eventIndex]
	nextRank := own.rank + 1
	if own.getKind() == pb.EventKind_leave {
		nextRank = own.rank + 3
	}
	for index > 0 && s.log.traits[records[index-1].eventIndex].rank == own.rank {
		index--
	}
	for ; index < len(records); index++ {
		switch other := s.log.traits[records[index].eventIndex]; {
		case other.rank > nextRank:
			return nextIndex, ownCount, nextCount
		case other.fragmentOffset != own.fragmentOffset || (from.hasCopies && !s.isOnSameBranch(from, &records[index])):
		case other.rank == own.rank:
			ownCount++
		case other.rank == nextRank:
			nextIndex, nextCount = index, nextCount+1
		}
	}
	return nextIndex, ownCount, nextCount
}

// hasLaterSighting reports whether a later hop logged the first byte of records[index].
func (s *summarizer) hasLaterSighting(records []record, index int) bool {
	own := s.log.events[records[index].eventIndex]
	return slices.ContainsFunc(records[index+1:], func(held record) bool {
		other := s.log.events[held.eventIndex]
		return other.GetHopIndex() > own.GetHopIndex() && proof.CoversOffset(other, own.GetFragmentOffset()) && (!records[index].hasCopies || s.isOnSameBranch(&records[index], &held))
	})
}

// isOnSameBranch reports whether other, which has at least the rank of from, is a record of the same copy of a packet
// that went to several switches. After a leave, that takes a record of its receiver, or of an arrival from there.
func (s *summarizer) isOnSameBranch(from, other *record) bool {
	own, event := s.log.events[from.eventIndex], s.log.events[other.eventIndex]
	switch {
	case own.GetKind() == pb.EventKind_arrive:
		return other.epochIndex == from.epochIndex
	case event.GetHopIndex() == own.GetHopIndex():
		return other.epochIndex == from.epochIndex && event.GetPeer() == own.GetPeer()
	}
	return s.getLoggingSwitchID(other) == own.GetPeer() || (event.GetKind() == pb.EventKind_arrive && event.GetPeer() == own.GetPeer())
}

func (p passage) hasSameRoute(other passage) bool {
	return p.to.counterNumber == other.to.counterNumber && p.routeNumber == other.routeNumber
}

// numberRoutes sets the routeNumber of deliveries. A mark on a new route overtakes any packets that the old one holds.
func (s *summarizer) numberRoutes(deliveries []passage) {
	// leaves has the event of each hop's leave on the current route, plus 1, and nextEpochs that of the record after it.
	var leaves, nextEpochs [math.MaxUint8 + 1]uint16
	// hasChanged is set if the previous packet has changed leaves. Otherwise another of its shape does not either.
	routeNumber, hasChanged := 0, false
	for index := range deliveries {
		if index > 0 && s.shapes[deliveries[index].packetID] == s.shapes[deliveries[index-1].packetID] && !hasChanged {
			deliveries[index].routeNumber = routeNumber
			continue
		}
		hasChanged = false
		records := s.packets[deliveries[index].packetID]
		for recordIndex, held := range records {
			traits := s.log.traits[held.eventIndex]
			known, nextEpoch := &leaves[uint8(traits.getHopIndex())], &nextEpochs[uint8(traits.getHopIndex())]
			if traits.getKind() != pb.EventKind_leave || *known == held.eventIndex+1 {
				continue
			}
			epochIndex := records[min(recordIndex+1, len(records)-1)].epochIndex
			if *known != 0 && !isSameExit(s.log.events[*known-1], s.log.events[held.eventIndex], epochIndex == *nextEpoch && epochIndex != held.epochIndex) {
				routeNumber++
				clear(leaves[uint8(traits.getHopIndex()):])
			}
			*known, *nextEpoch, hasChanged = held.eventIndex+1, epochIndex, true
		}
		deliveries[index].routeNumber = routeNumber
	}
}

// mergeBalancedRoutes gives deliveries one route if the counts balance exactly at each anchor, so that they also cover the packets
// between two routes. No packet of another route may have crossed the first or the last anchor.
func (s *summarizer) mergeBalancedRoutes(deliveries []passage) {
	if len(deliveries) == 0 || deliveries[len(deliveries)-1].routeNumber == deliveries[0].routeNumber {
		return
	}
	runs := splitRuns(deliveries)
	if len(runs) < 2 {
		return
	}
	first, delay := runs[0].passages[0], int64(0)
	for index := range runs {
		run := &runs[index]
		if run.passages[0].to.counterNumber != first.to.counterNumber || computeDeficit(first, run.passages[0]) != 0 || run.deficit != 0 || run.showsReordering() {
			return
		}
		delay += s.measureLongestDelay(run)
	}
	for _, run := range []*anchoredRun{&runs[0], &runs[len(runs)-1]} {
		if run.getLastAnchor().from.time-run.passages[0].from.time <= delay+maxOrderedDelay {
			return
		}
	}
	for index := range deliveries {
		deliveries[index].routeNumber = 0
	}
}

// isSameExit reports whether the leaves earlier and later went to one switch. isNextEpochSame is set if their packets were next seen
// in one epoch. Only the leaves within a period of echoes name the standby that has their address.
func isSameExit(earlier, later *pb.Event, isNextEpochSame bool) bool {
	isRenamed := later.GetAddressedSwitchId() == earlier.GetPeer() || earlier.GetAddressedSwitchId() == later.GetPeer()
	return earlier.GetPeer() == later.GetPeer() || (isRenamed && isNextEpochSame)
}

// splitRuns divides passages where their anchors change to another counter, as after a restart or a change of path.
// It returns nil if they return to an earlier one: the packets between the marks may then have taken either way.
func splitRuns(passages []passage) (runs []anchoredRun) {
	for startIndex := slices.IndexFunc(passages, func(mark passage) bool { return mark.to != nil }); 0 <= startIndex && startIndex < len(passages); {
		if slices.ContainsFunc(runs, func(earlier anchoredRun) bool { return earlier.passages[0].hasSameRoute(passages[startIndex]) }) {
			return nil
		}
		run := measureRun(passages[startIndex:])
		runs, startIndex = append(runs, run), startIndex+len(run.passages)
	}
	return runs
}

// measureRun returns the run with which passages begin. The first must be an anchor.
func measureRun(passages []passage) anchoredRun {
	run, first := anchoredRun{passages: passages}, passages[0]
	firstFromCount, firstToCount, counterNumber := first.from.flowCount, first.to.flowCount, first.to.counterNumber
	lastToCount, maxDeficit := firstToCount, int64(0)
	for index := range passages {
		current := &passages[index]
		if current.to == nil {
			continue
		}
		if current.to.counterNumber != counterNumber || current.routeNumber != first.routeNumber {
			run.passages = passages[:index]
			break
		}
		toCount := current.to.flowCount
		run.hasInversion = run.hasInversion || subtractCounts(toCount, lastToCount) < 0
		run.lastIndex, run.deficit = index, subtractCounts(current.from.flowCount, firstFromCount)-subtractCounts(toCount, firstToCount)
		run.anchorCount++
		lastToCount, maxDeficit = toCount, max(maxDeficit, run.deficit)
		run.noise = max(run.noise, maxDeficit-run.deficit)
	}
	return run
}
