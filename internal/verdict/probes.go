package verdict

import (
	"github.com/curiocloud/hoptrace/internal/verdict/fact"
	"github.com/curiocloud/hoptrace/internal/verdict/proof"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// findProbeObstacle returns the unreachable hop for which the collector has held back the rest of the probes, or nil.
func findProbeObstacle(analysis *proof.Analysis) *pb.Uncertainty {
	if !analysis.Applies(fact.ProbeObstacles) || !analysis.Evidence.GetProbe() {
		return nil
	}
	for _, event := range analysis.Evidence.GetEvents() {
		if event.GetKind() != pb.EventKind_leave || !proof.IsTunnel(event.GetLink()) {
			continue
		}
		hop := analysis.GetHop(event.GetPeer())
		if cause := hop.FindCause(fact.Always, fact.Unreachable); cause != nil {
			return describeMissing(analysis, proof.Missing{Result: hop.Fail(cause)})
		}
	}
	return nil
}
