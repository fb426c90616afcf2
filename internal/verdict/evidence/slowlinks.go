package evidence

import (
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/internal/verdict/fact"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const maxReceiveDelayExponent = 32

// findSlowLinks lists the links on which a packet arrived provably later than the transit bound after it left.
func (s *summarizer) findSlowLinks() {
	// A packet whose times differ by less than an earlier one's on the same link, plus the drift, shows nothing new.
	type measurement struct {
		senderIndex, receiverIndex uint16
		difference                 int64
	}
	measured := make([]measurement, len(s.log.events))
	for index := range measured {
		measured[index].difference = fact.DistantPast
	}
	for _, records := range s.packets {
		var leave *record
		for index := range records {
			held := &records[index]
			traits := s.log.traits[held.eventIndex]
			// Of several copies or fragments, the one that left last gives the shortest transit.
			if traits.getKind() == pb.EventKind_leave && (leave == nil || leave.epochIndex != held.epochIndex || held.time > leave.time) {
				leave = held
			}
			if traits.getKind() != pb.EventKind_arrive || leave == nil {
				continue
			}
			current, previous := measurement{leave.epochIndex, held.epochIndex, held.time - leave.time}, &measured[held.loggedEventIndex]
			if sent := s.log.traits[leave.eventIndex]; sent.getHopIndex()+1 == traits.getHopIndex() && sent.fragmentOffset == traits.fragmentOffset &&
				(current.senderIndex != previous.senderIndex || current.receiverIndex != previous.receiverIndex || current.difference > previous.difference) {
				*previous = current
				s.measureTransit(leave, held)
			}
		}
	}
}

func (s *summarizer) measureTransit(leave, arrive *record) {
	sender, receiver, event := s.log.epochs[leave.epochIndex], s.log.epochs[arrive.epochIndex], s.log.events[arrive.loggedEventIndex]
	if event.GetPeer() != sender.facts.GetSwitchId() {
		return
	}
	transitTime := receiver.clock.Earliest(arrive.time) - sender.clock.Latest(leave.time)
	s.evidence.MaxLinkLatency = max(s.evidence.MaxLinkLatency, transitTime)
	if transitTime -= min(transitTime, computeMaxReceiveDelay(event)); transitTime > s.evidence.GetTransitBound() {
		s.evidence.SlowLinks = addLink(s.evidence.SlowLinks, sender.facts.GetSwitchId(), receiver.facts.GetSwitchId(), transitTime)
	}
}

// computeMaxReceiveDelay returns a bound on the time for which arrive waited in its hop's receive queue.
func computeMaxReceiveDelay(arrive *pb.Event) int64 {
	switch exponent := arrive.GetReceiveDelayExponent(); {
	case !arrive.GetReceiveDelayed():
		return 0
	case exponent == 0 || exponent > maxReceiveDelayExponent:
		return fact.DistantFuture
	default:
		return int64(time.Millisecond) << exponent
	}
}

// addLink returns links with the one from senderID to receiverID, whose transit time is at least transitTime.
func addLink(links []*pb.SlowLink, senderID, receiverID string, transitTime int64) []*pb.SlowLink {
	index := slices.IndexFunc(links, func(link *pb.SlowLink) bool { return link.FromSwitchId == senderID && link.ToSwitchId == receiverID })
	if index < 0 {
		return append(links, &pb.SlowLink{FromSwitchId: senderID, ToSwitchId: receiverID, TransitTime: transitTime})
	}
	links[index].TransitTime = max(links[index].TransitTime, transitTime)
	return links
}
