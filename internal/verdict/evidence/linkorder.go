package evidence

import (
	"slices"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/internal/verdict/fact"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// A packet that overtakes the first anchor of a run on a link, or that the last anchor overtakes, is missing from the run's counts.
// Both ends of the link list the fingerprints next to that anchor, which shows the packets that are on different sides of it.

// maxOrderCheckCount bounds the anchors of one direction whose neighbours are listed.
const maxOrderCheckCount = 128

// anchorSide is the sign of a time minus that of an anchor.
type anchorSide int64

const (
	beforeAnchor anchorSide = -1
	afterAnchor  anchorSide = 1
)

// orderCheck asks which packets left on sentSide of anchor, which crossed a link, and arrived on its other side.
type orderCheck struct {
	anchor   passage
	sentSide anchorSide
}

// listOrderQueries returns the listings of the arrivals, of the departures on sentSide, and of those on the other side. The
// departures cover twice the time, so that they include the source of each arrival.
func (s *summarizer) listOrderQueries(check orderCheck) [3]queryKey {
	from, to := check.anchor.from, check.anchor.to
	sender, receiver := s.log.epochs[from.epochIndex], s.log.epochs[to.epochIndex]
	departures := packetClass{epoch: sender, peer: s.getAddressedID(from), isSent: true, flow: s.log.tuples[from.flowIndex]}
	arrivals := packetClass{epoch: receiver, peer: sender.facts.GetSwitchId(), flow: s.log.tuples[to.flowIndex]}
	makeKey := func(class packetClass, anchorTime int64, side anchorSide, duration int64) queryKey {
		nearTime, farTime := anchorTime+int64(side), anchorTime+int64(side)*duration
		return queryKey{class, class.epoch, min(nearTime, farTime), max(nearTime, farTime), listingQuery}
	}
	return [3]queryKey{
		makeKey(arrivals, to.time, -check.sentSide, maxOrderedDelay),
		makeKey(departures, from.time, check.sentSide, 2*maxOrderedDelay),
		makeKey(departures, from.time, -check.sentSide, 2*maxOrderedDelay),
	}
}

// countReordered returns the result of check, or 0 without its answers. Each equal packet that left on the other side, such as a
// retransmission, explains one arrival.
func (s *summarizer) countReordered(check orderCheck) (packetCount int64) {
	var lists [3][]uint32
	for index, key := range s.listOrderQueries(check) {
		query := s.log.queries[key]
		if query == nil || query.answer == nil || len(query.answer.GetFingerprints()) >= agent.MaxListedFingerprintCount {
			return 0
		}
		lists[index] = query.answer.GetFingerprints()
	}
	arrivals, departures, otherDepartures := lists[0], lists[1], lists[2]
	unexplainedCounts := make(map[uint32]int, len(arrivals))
	for _, value := range arrivals {
		unexplainedCounts[value]++
	}
	for _, value := range otherDepartures {
		unexplainedCounts[value]--
	}
	// The receiver lists a compact mark too.
	delete(unexplainedCounts, check.anchor.to.fingerprint)
	for _, value := range departures {
		if unexplainedCounts[value] > 0 {
			unexplainedCounts[value]--
			packetCount++
		}
	}
	return packetCount
}

// countReorderedOnLinks sums countReordered over the links between the two counters of anchor, which belongs to a run with scope.
// It notes the checks of a link for askForLinkOrder.
func (s *summarizer) countReorderedOnLinks(anchor passage, sentSide anchorSide, scope pb.CountScope) (packetCount int64) {
	records := s.packets[anchor.packetID]
	firstRank, lastRank := s.log.traits[anchor.from.eventIndex].rank, s.log.traits[anchor.to.eventIndex].rank
	for index := range records {
		traits := s.log.traits[records[index].eventIndex]
		if !traits.carriesMark || traits.rank < firstRank || traits.rank >= lastRank || records[index].hasCopies || records[index].fingerprint == 0 {
			continue
		}
		nextIndex, _, nextCount := s.findNextRecord(records, index)
		if nextCount != 1 {
			continue
		}
		check := orderCheck{passage{from: &records[index], to: &records[nextIndex], packetID: anchor.packetID}, sentSide}
		if checks := &s.orderChecks[s.getDirection(anchor.packetID)]; scope == pb.CountScope_link_scope && len(*checks) < maxOrderCheckCount {
			*checks = append(*checks, check)
		}
		packetCount += s.countReordered(check)
	}
	return packetCount
}

// askForLinkOrder asks for the listings of each direction in which only the counts withhold no_loss.
func (s *summarizer) askForLinkOrder() {
	for index, checks := range s.orderChecks {
		direction := pb.Direction(index)
		if len(checks) == 0 || s.prover.CheckNoCountedLoss(direction).State != fact.Fails || !s.hasDeliveredSample(direction) {
			continue
		}
		for _, check := range checks {
			keys := s.listOrderQueries(check)
			if slices.ContainsFunc(keys[:], func(key queryKey) bool { return !s.canAnswer(key.epoch) }) {
				continue
			}
			for _, key := range keys {
				s.askForListing(key)
			}
		}
	}
}
