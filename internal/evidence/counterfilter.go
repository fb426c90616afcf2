package evidence

import (
	"slices"

	"github.com/curiocloud/hoptrace/flow"
	"github.com/curiocloud/hoptrace/internal/fact"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// appliesCounterFilters reports whether a requested counter of e has left out the packets that fail its filter.
func (e *Epoch) appliesCounterFilters() bool {
	return slices.ContainsFunc(e.requestedReadings, requestedReading.GetIsFiltered)
}

// wouldCount reports whether a requested counter of receiver counts the packet of mark if it arrives without its mark.
// The counter has the filter of the packet's origin, and a hop may have changed the size since, as NAT64 does.
func (s *summarizer) wouldCount(receiver *Epoch, mark passage) bool {
	if s.log.traits[mark.from.eventIndex].fragmentOffset != 0 {
		// The receiver may not know the ports of a later fragment.
		return false
	}
	filter := s.getOrigin(fact.FindGrant(s.evidence.GetGrants(), mark.packetID)).GetFilter()
	sizes, err := flow.FilterFromProto(&pb.PacketFilter{MinSize: filter.GetMinSize(), MaxSize: filter.GetMaxSize()})
	return err == nil && sizes.Matches(0, 0, mark.from.size) || s.log.events[mark.from.eventIndex].GetFragmentLength() != 0 || !receiver.appliesCounterFilters()
}
