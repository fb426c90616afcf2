package evidence

import "github.com/curiocloud/hoptrace/internal/verdict/fact"

// findBypassedOrigins lists the origins of probes at which none of the flow's own packets is known to have entered, while some did at another.
func (s *summarizer) findBypassedOrigins() {
	if !s.evidence.GetProbe() {
		return
	}
	var idleIndexes []uint32
	for index := range s.evidence.GetOrigins() {
		if !fact.HasTenantPackets(s.evidence, index) {
			idleIndexes = append(idleIndexes, uint32(index))
		}
	}
	if len(idleIndexes) < len(s.evidence.GetOrigins()) {
		s.evidence.BypassedOriginIndexes = idleIndexes
	}
}
