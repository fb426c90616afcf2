package evidence

import (
	"slices"

	"github.com/curiocloud/hoptrace/internal/fact"
)

// If one end of a link has no flow counters, the nearest ones before and after the link are compared. Packets that are
// missing between the two were lost on the link, unless the rest of that span lost or reordered them and spared every mark.

// computeSpanProbability returns the probability that the marks which crossed link missed all packets that its span
// lacks. It is 1 if a mark went missing elsewhere in the span. If it is small enough for a proof, it sets link.spanCounts.
func (s *summarizer) computeSpanProbability(link *suspectLink) float64 {
	if link.hasCounts || link.isFiltered {
		return 1
	}
	var missingCount, unmarkedCount, crossedCount, vanishedCount int64
	var allCounts []linkCounts
	for _, number := range s.listCountersBefore(link) {
		passages := s.listSpanPassages(link, number)
		runs := splitRuns(passages)
		if passages == nil || len(runs) > 1 {
			return 1
		}
		for _, run := range runs {
			first, last := run.passages[0], run.getLastAnchor()
			// A packet that changed places with the first or the last anchor is missing too, so no mark may have.
			if slices.ContainsFunc(s.listAnchors(&run), func(anchor passage) bool {
				return subtractCounts(anchor.to.flowCount, first.to.flowCount) < 0 || subtractCounts(last.to.flowCount, anchor.to.flowCount) < 0
			}) {
				return 1
			}
			allCounts = append(allCounts, s.listFlowCounts(&run, s.measureLongestDelay(&run), true))
			missingCount, unmarkedCount = missingCount+run.deficit, unmarkedCount+subtractCounts(last.from.flowCount, first.from.flowCount)+1-run.anchorCount
			crossedCount, vanishedCount = crossedCount+max(0, run.anchorCount-2), vanishedCount+int64(run.lastIndex)+1-run.anchorCount
		}
	}
	// A link that loses only marked packets is not named, so more than the vanished marks must be missing.
	if vanishedCount == 0 || missingCount < vanishedCount+fact.MinCountedLoss {
		return 1
	}
	probability := computeMissProbability(unmarkedCount, crossedCount, missingCount)
	if probability <= maxWrongLinkProbability {
		link.spanCounts = allCounts
	}
	return probability
}

// listCountersBefore returns the last flow counter that each mark met before it left on link.
func (s *summarizer) listCountersBefore(link *suspectLink) (numbers []uint16) {
	for packetID, grant := range s.listPackets {
		var number uint16
		for _, held := range s.packets[packetID] {
			if held.counterNumber != 0 {
				number = held.counterNumber
			}
			if number != 0 && s.getOrigin(grant).GetDirection() == link.direction && s.isOnLink(&held, link) && !slices.Contains(numbers, number) {
				numbers = append(numbers, number)
			}
		}
	}
	return numbers
}

// listSpanPassages extends the passages of the counter with number to the first counter after link. It returns nil unless
// each that kept its mark vanished on link or reached a counter, without a copy.
func (s *summarizer) listSpanPassages(link *suspectLink, number uint16) (passages []passage) {
	for _, mark := range s.passages[number] {
		records := s.packets[mark.packetID]
		extended, hasVanished := passage{from: mark.from, packetID: mark.packetID}, false
		fromIndex := slices.IndexFunc(records, func(held record) bool { return held.counterNumber == number })
		for index := fromIndex; index < len(records) && extended.to == nil; index++ {
			if _, copyCount, _ := s.findNextRecord(records, index); copyCount != 1 {
				return nil
			}
			if index > fromIndex && records[index].counterNumber != 0 {
				extended.to = &records[index]
			}
			hasVanished = records[index].hasVanished && s.isOnLink(&records[index], link)
		}
		// A second translation may divide the flows that the first has merged.
		isDivided := extended.to != nil && s.isTranslated(mark.from, extended.to) && s.isTranslated(&records[0], mark.from)
		if extended.to == nil && s.log.events[records[len(records)-1].eventIndex].GetMarkMissing() && !s.evidence.GetProbe() {
			// A hop removed the mark, as for lack of headroom, and the packet went on as an unmarked one.
			continue
		}
		if isDivided || (extended.to == nil && !hasVanished) {
			return nil
		}
		passages = append(passages, extended)
	}
	return passages
}

func (s *summarizer) isTranslated(earlier, later *record) bool {
	tuple := s.log.tuples[earlier.flowIndex]
	tuple.Network = s.log.tuples[later.flowIndex].Network
	return tuple != s.log.tuples[later.flowIndex]
}
