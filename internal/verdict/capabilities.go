package verdict

import (
	"slices"

	"github.com/curiocloud/hoptrace/internal/verdict/fact"
	"github.com/curiocloud/hoptrace/internal/verdict/proof"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// describeCapabilities sets what the first hops of sample have reported that they cannot do. The cause of result must be set.
func describeCapabilities(result *pb.DirectionResult, sample *proof.Sample) {
	result.CanProbe = len(sample.Origins) > 0 && !slices.ContainsFunc(sample.Origins, func(origin fact.Sampling) bool { return !origin.Final.GetCanProbe() })
	for _, origin := range sample.Origins {
		for _, report := range origin.Reports {
			result.UnmarkableCount += report.GetDatapathUnmarkableCount()
		}
		isCause := result.GetCause().GetReason() == pb.InconclusiveReason_hop_not_armed && result.GetCause().GetSwitchId() == origin.GetSwitchId()
		if isCause && origin.Final.GetState() == pb.SamplerState_sampler_unsupported {
			result.Cause.IsUnsupported = true
		}
	}
}
