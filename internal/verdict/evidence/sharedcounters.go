package evidence

import (
	"net/netip"

	"github.com/curiocloud/hoptrace/internal/verdict/fact"
	"github.com/curiocloud/hoptrace/internal/verdict/proof"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// A requested counter matches addresses. Where other flows can have those, its values say nothing of the traced flow by themselves.

// isCounterShared reports whether the requested counter on a tunnel for held, a record of packetID, can match packets that
// entered at no origin of the trace: those of another VM behind a source NAT, or of any sender that a source prefix contains.
func (s *summarizer) isCounterShared(held *record, packetID int) bool {
	origin := s.getOrigin(fact.FindGrant(s.evidence.GetGrants(), packetID))
	source, err := netip.ParsePrefix(origin.GetSelector().GetSourceAddress())
	hasSourcePrefix := err == nil && !source.IsSingleIP() && source.Contains(s.log.tuples[held.flowIndex].Source) && !s.entersAtVM(origin, packetID)
	return hasSourcePrefix || !s.hasClientAddress(held, packetID)
}

// entersAtVM reports whether packetID, a mark of origin, is a request from a VM. The source prefix is then that of its NIC.
func (s *summarizer) entersAtVM(origin *pb.Origin, packetID int) bool {
	return origin.GetDirection() == pb.Direction_forward && s.log.events[s.packets[packetID][0].eventIndex].GetLink() == pb.Link_vm_port
}

// isLinkCounterShared is isCounterShared for the marks that vanished on link. The counter of one connection has its ports.
func (s *summarizer) isLinkCounterShared(link *suspectLink) bool {
	last := link.vanished[len(link.vanished)-1]
	selector, tuple := s.getOrigin(fact.FindGrant(s.evidence.GetGrants(), last.packetID)).GetSelector(), &s.log.tuples[last.from.flowIndex]
	return (proof.HasWildcard(selector) || !tuple.Protocol.HasPorts()) && s.isCounterShared(last.from, last.packetID)
}

// estimateUnmarkedShare returns how many unmarked packets the samplers of direction have matched for each mark.
func (s *summarizer) estimateUnmarkedShare(direction pb.Direction) float64 {
	var matchedCount, markedCount uint64
	for _, epoch := range s.log.epochs {
		for _, sampler := range epoch.Watermark().GetSamplers() {
			if index := sampler.GetSamplerId(); index < uint64(len(s.evidence.GetOrigins())) && s.evidence.Origins[index].GetDirection() == direction {
				matchedCount += sampler.GetSampleMatches().GetMatchedCount()
				markedCount += uint64(sampler.GetMarkedCount())
			}
		}
	}
	return max(0, float64(matchedCount)/float64(max(markedCount, 1))-1)
}
