package evidence

import (
	"slices"

	"github.com/curiocloud/hoptrace/internal/fact"
	"github.com/curiocloud/hoptrace/internal/proof"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// findBypassedOrigins lists the origins of probes at which none of the connection's own packets entered, while they did at another.
func (s *summarizer) findBypassedOrigins() {
	origins := s.evidence.GetOrigins()
	if !s.evidence.GetProbe() || len(origins) < 2 || proof.HasWildcard(origins[0].GetSelector()) {
		return
	}
	type entryCount struct {
		last *record
		// tenantCount packets entered between the probes, if isKnown.
		tenantCount int64
		isKnown     bool
	}
	counts := make([]entryCount, len(origins))
	for packetID := range s.listPackets {
		entry, grant := &s.packets[packetID][0], fact.FindGrant(s.evidence.GetGrants(), packetID)
		if event := s.log.events[entry.eventIndex]; grant == nil || event.GetKind() != pb.EventKind_arrive || event.GetHopIndex() != 0 || entry.counterNumber == 0 {
			continue
		}
		count := &counts[grant.GetOriginIndex()]
		// The counter includes the probes, so only two with consecutive IDs show the other packets.
		if last := count.last; last != nil && last.counterNumber == entry.counterNumber && len(s.packets[packetID-1]) > 0 && last == &s.packets[packetID-1][0] {
			count.tenantCount, count.isKnown = count.tenantCount+subtractCounts(entry.flowCount, last.flowCount)-1, true
		}
		count.last = entry
	}
	if !slices.ContainsFunc(counts, func(count entryCount) bool { return count.tenantCount > 0 }) {
		return
	}
	for index, count := range counts {
		if count.isKnown && count.tenantCount == 0 {
			s.evidence.BypassedOriginIndexes = append(s.evidence.BypassedOriginIndexes, uint32(index))
		}
	}
}
