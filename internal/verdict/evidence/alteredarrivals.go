package evidence

import (
	"slices"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/internal/verdict/fact"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// Flow counters need a mark that crossed before a vanished one, and one after it. For other marks, such as those of short connections,
// both ends list the fingerprints of the connection. An arrival that the sender did not send shows that the link alters packets.

// maxComparedMarkCount bounds the marks of one link whose listings are compared.
const maxComparedMarkCount = 4

// listingResult is what the listings around one vanished mark show.
type listingResult uint8

const (
	listingsUnknown listingResult = iota
	listingsAwaited
	arrivalsUnaltered
	arrivalsAltered
)

// checkAlteredArrivals compares the listings of the first marks of link that are a transit bound apart. One without an altered
// arrival is a lost packet, and decides.
func (s *summarizer) checkAlteredArrivals(link *suspectLink) (result listingResult) {
	receiver := s.log.FindEpoch(link.receiverID, s.findHop(link.receiverID).GetCurrentEpoch())
	comparedCount, nextTime := 0, fact.DistantPast
	for _, mark := range link.vanished {
		if receiver == nil || comparedCount == maxComparedMarkCount {
			break
		}
		if s.getLeaveTime(mark.from) < nextTime || s.log.traits[mark.from.eventIndex].fragmentOffset != 0 || !s.isOverdue(link, receiver, mark) {
			continue
		}
		comparedCount, nextTime = comparedCount+1, s.getLeaveTime(mark.from)+s.evidence.GetTransitBound()
		switch compared := s.compareListings(link, receiver, mark); compared {
		case listingsAwaited, arrivalsUnaltered:
			return compared
		case arrivalsAltered:
			result = compared
		}
	}
	return result
}

// compareListings compares the packets of the connection of mark that reached receiver within the transit bound with those that left.
func (s *summarizer) compareListings(link *suspectLink, receiver *Epoch, mark passage) listingResult {
	sender, tuple, transitBound := s.log.epochs[mark.from.epochIndex], s.log.tuples[mark.from.flowIndex], s.evidence.GetTransitBound()
	key := queryKey{packetClass{epoch: receiver, peer: link.senderID, flow: tuple}, sender, mark.from.time, mark.from.time, listingQuery}
	received := s.askWith(key, makeListing(receiver.clock.FindTimeBefore(s.findVisitStart(mark)), receiver.clock.FindTimeAfter(s.getLeaveTime(mark.from)+transitBound)))
	key.packetClass = packetClass{epoch: sender, peer: s.getAddressedID(mark.from), isSent: true, flow: tuple}
	sent := s.askWith(key, makeListing(mark.from.time-transitBound-listingClockMargin, mark.from.time+transitBound+listingClockMargin))
	switch {
	case received == nil || sent == nil:
		return listingsUnknown
	case received.answer == nil || sent.answer == nil:
		return listingsAwaited
	case !received.isComplete(received.message.GetStart()) || isTruncated(received):
		return listingsUnknown
	}
	isSent := map[uint32]bool{}
	for _, fingerprint := range sent.answer.GetFingerprints() {
		isSent[fingerprint] = true
	}
	for _, other := range s.passages[mark.from.counterNumber] {
		isSent[other.from.fingerprint] = true
	}
	if !slices.ContainsFunc(received.answer.GetFingerprints(), func(fingerprint uint32) bool { return !isSent[fingerprint] }) {
		return arrivalsUnaltered
	}
	// A packet that has waited in the receiver may have left before the sender's interval.
	if !sent.isComplete(sent.message.GetStart()) || isTruncated(sent) || s.measureLongestWait(link) > transitBound+listingClockMargin {
		return listingsUnknown
	}
	return arrivalsAltered
}

// makeListing returns the argument of askWith for the fingerprints from start to end.
func makeListing(start, end int64) func(*pb.FingerprintQuery) {
	return func(message *pb.FingerprintQuery) {
		message.Start, message.End, message.ListsFingerprints = start, end, true
	}
}

func isTruncated(listing *fingerprintQuery) bool {
	return len(listing.answer.GetFingerprints()) >= agent.MaxListedFingerprintCount
}
