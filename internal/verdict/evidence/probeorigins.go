package evidence

import (
	"github.com/curiocloud/hoptrace/internal/verdict/fact"
	"github.com/curiocloud/hoptrace/internal/verdict/proof"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// findBypassedOrigins lists the origins of probes at which none of the flow's own packets is known to have entered, while some did at another.
func (s *summarizer) findBypassedOrigins() {
	if !s.evidence.GetProbe() {
		return
	}
	var idleIndexes []uint32
	for index, origin := range s.evidence.GetOrigins() {
		if !s.hasTenantPacketsAt(origin) {
			idleIndexes = append(idleIndexes, uint32(index))
		}
	}
	if len(idleIndexes) < len(s.evidence.GetOrigins()) {
		s.evidence.BypassedOriginIndexes = idleIndexes
	}
}

// hasTenantPacketsAt reports whether the flow's own packets entered at the port of origin. A resumed trace has several origins there.
func (s *summarizer) hasTenantPacketsAt(origin *pb.Origin) bool {
	for index, other := range s.evidence.GetOrigins() {
		if other.GetSwitchId() == origin.GetSwitchId() && proof.IsSameEntry(other, origin) && fact.HasTenantPackets(s.evidence, index) {
			return true
		}
	}
	return false
}
