package verdict

import (
	"cmp"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/curiocloud/hoptrace/internal/verdict/proof"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// nameUnmarkedSites replaces the cause unsampled_loss of result by the sites at which that loss is proven, if it is.
func nameUnmarkedSites(analysis *proof.Analysis, result *pb.DirectionResult, sample *proof.Sample) {
	if result.GetCause().GetReason() != pb.InconclusiveReason_unsampled_loss {
		return
	}
	for _, proven := range analysis.ListUnmarkedSites(sample) {
		site := findOrAddSite(result, proven.Site)
		site.UnmarkedPacketCount = uint32(min(uint64(site.GetUnmarkedPacketCount())+proven.PacketCount, math.MaxUint32))
		if proven.Kind == pb.SiteKind_before_hop {
			site.ArrivalTimeout = getArrivalTimeout(analysis)
			site.ReceiverNicDropped = site.GetReceiverNicDropped() || hasNICDropped(analysis, proven.SwitchID, proven.Interval)
		}
	}
	if len(result.GetLossSites()) == 0 {
		return
	}
	slices.SortStableFunc(result.LossSites, func(left, right *pb.LossSite) int {
		return cmp.Compare(right.GetUnmarkedPacketCount(), left.GetUnmarkedPacketCount())
	})
	result.Outcome, result.Cause = getSiteOutcome(result.LossSites[0]), nil
}

func getArrivalTimeout(analysis *proof.Analysis) *durationpb.Duration {
	return durationpb.New(time.Duration(analysis.Evidence.GetTransitBound()) + proof.LateArrivalMargin)
}
