package evidence

import (
	"cmp"
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/internal/verdict/fact"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// The sender of a link lists the fingerprints of its unmarked packets between two anchors across which the deficit rose. The
// receiver and each standby then count how many of those reached them within the longest delay. The others were lost.

const (
	// maxListingCount bounds the intervals that are tried on one link. A further one is needed if a ring began late or is overwritten.
	maxListingCount = 8
	// If the receiver lacks over maxMissingFactor times as many fingerprints as its counter lacks packets, the fingerprints may have
	// changed on the way, as when an offload divides a buffer differently.
	maxMissingFactor = 2
	// listingClockMargin allows for later clock samples, which may widen the bounds of a time.
	listingClockMargin = int64(100 * time.Millisecond)
)

// listedLink is the run of one connection on a link, and the switches that may have got its packets.
type listedLink struct {
	balance *pb.CountBalance
	anchors []passage
	sender  *Epoch
	// receivers has the link's receiver, and then its standbys.
	receivers []*Epoch
}

// collectListedPackets examines the connection with the largest deficit among runs, which cross the link of balance. The result is empty
// until every answer has come.
func (s *summarizer) collectListedPackets(balance *pb.CountBalance, runs []anchoredRun) []*pb.UnmarkedLoss {
	if len(runs) == 0 {
		return nil
	}
	run := slices.MaxFunc(runs, func(left, right anchoredRun) int { return cmp.Compare(left.deficit, right.deficit) })
	link, isObservable := s.describeListedLink(balance, &run)
	if !isObservable {
		return nil
	}
	// The receiver's ring starts with the first mark, and must cover a transit bound before the first listed packet.
	first := link.anchors[0]
	if s.log.listingStarts == nil {
		s.log.listingStarts = map[uint16][]int64{}
	}
	startTimes := s.log.listingStarts[first.from.counterNumber]
	if startTimes == nil {
		startTimes = []int64{s.computeListingStart(link, link.receivers[0], first.to.time)}
	}
	loss, laterStartTime := s.listPacketsFrom(link, startTimes[len(startTimes)-1])
	if laterStartTime != fact.DistantPast && len(startTimes) < maxListingCount {
		if len(startTimes) > 1 {
			// A ring that is being overwritten goes on losing its oldest part.
			laterStartTime += s.evidence.GetTransitBound()
		}
		startTimes = append(startTimes, laterStartTime)
		loss, _ = s.listPacketsFrom(link, laterStartTime)
	}
	s.log.listingStarts[first.from.counterNumber] = startTimes
	if loss == nil {
		return nil
	}
	return []*pb.UnmarkedLoss{loss}
}

// describeListedLink reports whether fingerprints can prove a loss in run. They cannot if a mark went to another switch than its
// sender addressed, or changed its fingerprint on the way, or if a standby has no ring.
func (s *summarizer) describeListedLink(balance *pb.CountBalance, run *anchoredRun) (link *listedLink, isObservable bool) {
	first := run.passages[0]
	link = &listedLink{balance: balance, sender: s.log.epochs[first.from.epochIndex], receivers: []*Epoch{s.log.epochs[first.to.epochIndex]}}
	senderID, receiverID := link.sender.facts.GetSwitchId(), link.receivers[0].facts.GetSwitchId()
	for _, mark := range run.passages {
		if mark.to == nil {
			continue
		}
		hasSameEnds := s.getAddressedID(mark.from) == receiverID && s.log.events[mark.to.eventIndex].GetPeer() == senderID
		if !hasSameEnds || mark.from.fingerprint == 0 || mark.from.fingerprint != mark.to.fingerprint || mark.from.flowIndex != mark.to.flowIndex {
			return nil, false
		}
		link.anchors = append(link.anchors, mark)
	}
	groupMask := s.findHop(receiverID).GetFailoverGroupMask()
	for _, member := range s.evidence.GetHops() {
		memberID := member.GetSwitchId()
		if member.GetFailoverGroupMask()&groupMask == 0 || memberID == senderID || memberID == receiverID {
			continue
		}
		standby := s.log.FindEpoch(memberID, member.GetCurrentEpoch())
		if !standby.keepsFingerprints() || (len(standby.accounted) == 0 && !slices.Contains(s.log.WatchedStandbyIDs, memberID)) {
			return nil, false
		}
		link.receivers = append(link.receivers, standby)
	}
	hasClocks := link.sender.clock.IsKnown() && !slices.ContainsFunc(link.receivers, func(receiver *Epoch) bool { return !receiver.clock.IsKnown() })
	return link, hasClocks
}

// computeListingStart returns the time, on the sender's clock, from which a ring of receiver that is complete since
// completeSince covers the listed packets.
func (s *summarizer) computeListingStart(link *listedLink, receiver *Epoch, completeSince int64) int64 {
	return link.sender.clock.FindTimeAfter(receiver.clock.Latest(completeSince) + s.evidence.GetTransitBound() + 2*listingClockMargin)
}

// listPacketsFrom asks about the best interval of link from startTime on, which is on the sender's clock. If a ring does not
// cover that interval, laterStartTime is from when it might. Otherwise it is fact.DistantPast.
func (s *summarizer) listPacketsFrom(link *listedLink, startTime int64) (loss *pb.UnmarkedLoss, laterStartTime int64) {
	laterStartTime = fact.DistantPast
	anchors := findLargestRise(link.anchors, startTime)
	if anchors == nil {
		return nil, laterStartTime
	}
	first, last := anchors[0], anchors[len(anchors)-1]
	firstTime, lastTime, sender := first.from.time, last.from.time, link.sender
	departures := packetClass{epoch: sender, peer: s.getAddressedID(first.from), isSent: true, flow: s.log.tuples[first.from.flowIndex]}
	listing := s.askForListing(queryKey{departures, sender, firstTime, lastTime, listingQuery})
	if listing == nil || listing.answer == nil {
		return nil, laterStartTime
	}
	listed := listing.answer.GetFingerprints()
	// A ring that has overwritten the whole interval does not say from when it is complete, so the rest of the run is bisected.
	middleTime := lastTime + (link.anchors[len(link.anchors)-1].from.time-lastTime)/2
	if len(listed) == 0 {
		return nil, middleTime
	}
	loss = &pb.UnmarkedLoss{PacketCount: uint64(len(listed)), Interval: &pb.Interval{Start: firstTime, End: lastTime}}
	for _, receiver := range link.receivers {
		arrivals := packetClass{epoch: receiver, peer: sender.facts.GetSwitchId(), flow: departures.flow}
		match := s.askWith(queryKey{arrivals, sender, firstTime, lastTime, matchQuery}, func(message *pb.FingerprintQuery) {
			// A departure is dated after its send.
			message.Start = receiver.clock.FindTimeBefore(sender.clock.Earliest(firstTime) - s.evidence.GetTransitBound())
			message.End = receiver.clock.FindTimeAfter(sender.clock.Latest(lastTime) + s.getMaxDelay() + listingClockMargin)
			message.MatchedFingerprints = listed
		})
		switch {
		case match == nil || match.answer == nil || match.answer.MatchedCount == nil:
		case match.answer.CompleteSince == nil:
			laterStartTime = max(laterStartTime, middleTime)
		case !match.isComplete(match.message.GetStart()):
			laterStartTime = max(laterStartTime, s.computeListingStart(link, receiver, match.answer.GetCompleteSince()))
		default:
			loss.Matches = append(loss.Matches, &pb.FingerprintMatch{
				SwitchId: receiver.facts.GetSwitchId(), Epoch: receiver.ID(), PacketCount: uint64(match.answer.GetMatchedCount()),
			})
		}
	}
	if len(loss.GetMatches()) < len(link.receivers) {
		return nil, laterStartTime
	}
	if int64(len(listed))-int64(loss.GetMatches()[0].GetPacketCount()) > maxMissingFactor*computeDeficit(first, last)+fact.MinCountedLoss {
		return nil, laterStartTime
	}
	s.withdrawRefutedLoss(link.balance, anchors, listed, loss.GetMatches())
	return loss, laterStartTime
}

// askForListing is ask for the fingerprints in the interval of key, whose sender must be its epoch.
func (s *summarizer) askForListing(key queryKey) *fingerprintQuery {
	return s.askWith(key, func(message *pb.FingerprintQuery) {
		message.Start, message.End, message.ListsFingerprints = key.firstTime, key.lastTime, true
	})
}

// withdrawRefutedLoss stops balance from calling the deficit across anchors lost, if every unmarked packet between them is in listed,
// has no equal, and is in matches. They were late, or went to a standby.
func (s *summarizer) withdrawRefutedLoss(balance *pb.CountBalance, anchors []passage, listed []uint32, matches []*pb.FingerprintMatch) {
	first, last := anchors[0], anchors[len(anchors)-1]
	var matchedCount uint64
	for _, match := range matches {
		matchedCount += match.GetPacketCount()
	}
	unmarkedCount := subtractCounts(last.from.flowCount, first.from.flowCount) + 1 - int64(len(anchors))
	if matchedCount < uint64(len(listed)) || int64(len(listed)) < unmarkedCount || len(slices.Compact(slices.Sorted(slices.Values(listed)))) < len(listed) {
		return
	}
	refutedCount := min(uint64(computeDeficit(first, last)), fact.CountLost(balance))
	balance.RecentCount += refutedCount
	// The path has lost those that a standby got and did not deliver.
	lateCount := refutedCount - min(refutedCount, matchedCount-matches[0].GetPacketCount())
	for _, path := range s.evidence.GetBalances() {
		if path.GetScope() == pb.CountScope_path_scope && path.GetDirection() == balance.GetDirection() {
			count := min(lateCount, fact.CountLost(path))
			path.RecentCount, lateCount = path.GetRecentCount()+count, lateCount-count
		}
	}
}

// findLargestRise returns the earliest consecutive anchors from startTime on across which the deficit rose most, or nil. They are
// only two, or one listing holds the packets between them.
func findLargestRise(anchors []passage, startTime int64) (rising []passage) {
	firstIndex := slices.IndexFunc(anchors, func(anchor passage) bool { return anchor.from.time >= startTime })
	var largestRise int64
	for lastIndex := firstIndex + 1; firstIndex >= 0 && lastIndex < len(anchors); lastIndex++ {
		for firstIndex+1 < lastIndex && subtractCounts(anchors[lastIndex].from.flowCount, anchors[firstIndex].from.flowCount) > agent.MaxListedFingerprintCount {
			firstIndex++
		}
		if rise := computeDeficit(anchors[firstIndex], anchors[lastIndex]); rise > largestRise {
			rising, largestRise = anchors[firstIndex:lastIndex+1], rise
		}
	}
	return rising
}
