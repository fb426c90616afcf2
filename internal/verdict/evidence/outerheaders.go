package evidence

import (
	"math"
	"slices"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// Outer headers are kept apart from the events. They would split a step group for each connection, and only a link that
// loses packets needs them in its evidence.

// maxOuterHeaderCount bounds the headers of a log. Further ones are unknown.
const maxOuterHeaderCount = 4096

// outerHeaderKey is a comparable pb.OuterHeader.
type outerHeaderKey struct {
	sourceAddress, destinationAddress, interfaceName string
	sourcePort, destinationPort                      uint32
}

// outerHeaderTable numbers the headers of a log from 1.
type outerHeaderTable struct {
	headers []outerHeaderKey
	numbers map[outerHeaderKey]uint16
}

// intern returns 0 if header is nil or the table is full.
func (t *outerHeaderTable) intern(header *pb.OuterHeader) uint16 {
	if header == nil {
		return 0
	}
	key := outerHeaderKey{header.GetSourceAddress(), header.GetDestinationAddress(), header.GetInterfaceName(), header.GetSourcePort(), header.GetDestinationPort()}
	number, found := t.numbers[key]
	if !found && len(t.headers) < maxOuterHeaderCount {
		if t.numbers == nil {
			t.numbers = map[outerHeaderKey]uint16{}
		}
		t.headers = append(t.headers, key)
		number = uint16(len(t.headers))
		t.numbers[key] = number
	}
	return number
}

// get returns the header with number, which is empty for 0.
func (t *outerHeaderTable) get(number uint16) outerHeaderKey {
	if number == 0 {
		return outerHeaderKey{}
	}
	return t.headers[number-1]
}

// describesPath reports whether k has more than a destination port.
func (k outerHeaderKey) describesPath() bool {
	return k != outerHeaderKey{destinationPort: k.destinationPort}
}

// addLinkHeaders adds the headers of links, and of the links that have lost unmarked packets.
func (s *summarizer) addLinkHeaders(links []*suspectLink) {
	s.addSentTunnels(links)
	s.evidence.LinkHeaders = nil
	for _, link := range links {
		s.addHeadersOf(link)
	}
	for _, loss := range s.evidence.GetUnmarkedLosses() {
		if balance := s.evidence.Balances[loss.GetBalanceIndex()]; balance.GetScope() == pb.CountScope_link_scope {
			epochs := s.evidence.GetEpochs()
			s.addHeadersOf(&suspectLink{senderID: epochs[balance.GetFromEpochIndex()].GetSwitchId(), receiverID: epochs[balance.GetToEpochIndex()].GetSwitchId()})
		}
	}
}

// addHeadersOf covers both directions of the flow. Of several leaves of a packet, one that vanished decides.
func (s *summarizer) addHeadersOf(link *suspectLink) {
	if len(s.log.outerHeaders.headers) == 0 || slices.ContainsFunc(s.evidence.GetLinkHeaders(), func(other *pb.LinkHeaders) bool {
		return other.GetSenderSwitchId() == link.senderID && other.GetReceiverSwitchId() == link.receiverID
	}) {
		return
	}
	added := &pb.LinkHeaders{SenderSwitchId: link.senderID, ReceiverSwitchId: link.receiverID, HeaderNumbers: make([]byte, len(s.packets))}
	linkNumbers := make([]byte, len(s.log.outerHeaders.headers)+1)
	for packetID := range s.listPackets {
		var logNumber uint16
		for index := range s.packets[packetID] {
			if held := &s.packets[packetID][index]; s.log.outerHeaders.get(held.outerHeaderNumber).describesPath() && (logNumber == 0 || held.hasVanished) && s.isOnLink(held, link) {
				logNumber = held.outerHeaderNumber
			}
		}
		if logNumber != 0 && linkNumbers[logNumber] == 0 && len(added.Headers) < math.MaxUint8 {
			key := s.log.outerHeaders.headers[logNumber-1]
			added.Headers = append(added.Headers, &pb.OuterHeader{
				SourceAddress: key.sourceAddress, DestinationAddress: key.destinationAddress, SourcePort: key.sourcePort, InterfaceName: key.interfaceName,
			})
			linkNumbers[logNumber] = byte(len(added.Headers))
		}
		added.HeaderNumbers[packetID] = linkNumbers[logNumber]
	}
	if len(added.Headers) > 0 {
		s.evidence.LinkHeaders = append(s.evidence.LinkHeaders, added)
	}
}
