package evidence

import (
	"slices"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// addSentTunnels lists how the marks that vanished on links were sent. The proof compares that with what their receivers watched.
func (s *summarizer) addSentTunnels(links []*suspectLink) {
	s.evidence.SentTunnels = nil
	for _, link := range links {
		for _, mark := range link.vanished {
			header, encapsulation := s.log.outerHeaders.get(mark.from.outerHeaderNumber), s.log.events[mark.from.eventIndex].GetLink()
			if !slices.ContainsFunc(s.evidence.GetSentTunnels(), func(known *pb.SentTunnel) bool {
				return known.GetSenderSwitchId() == link.senderID && known.GetReceiverSwitchId() == link.receiverID && known.GetLink() == encapsulation &&
					known.GetSourceAddress() == header.sourceAddress && known.GetDestinationAddress() == header.destinationAddress && known.GetDestinationPort() == header.destinationPort
			}) {
				s.evidence.SentTunnels = append(s.evidence.SentTunnels, &pb.SentTunnel{
					SenderSwitchId: link.senderID, ReceiverSwitchId: link.receiverID, Link: encapsulation,
					SourceAddress: header.sourceAddress, DestinationAddress: header.destinationAddress, DestinationPort: header.destinationPort,
					IsSourceRecognized: s.isSourceRecognized(link, header.sourceAddress),
				})
			}
		}
	}
}

// isSourceRecognized reports whether the receiver of link has attributed a mark that was sent from address to its sender.
func (s *summarizer) isSourceRecognized(link *suspectLink, address string) bool {
	if address == "" {
		return false
	}
	for packetID := range s.listPackets {
		records := s.packets[packetID]
		for index := range records {
			leave := &records[index]
			if s.log.outerHeaders.get(leave.outerHeaderNumber).sourceAddress == address && s.isOnLink(leave, link) &&
				slices.ContainsFunc(records[index+1:], func(held record) bool {
					event := s.log.events[held.eventIndex]
					return event.GetKind() == pb.EventKind_arrive && event.GetPeer() == link.senderID && s.getLoggingSwitchID(&held) == link.receiverID
				}) {
				return true
			}
		}
	}
	return false
}
