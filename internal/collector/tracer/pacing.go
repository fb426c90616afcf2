package tracer

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/internal/proof"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// The counts of a wildcard omit its connections without a mark, so they do not cover the time in which a sampler waits for
// a grant or for its rule. Such a trace marks below its rate limit if those waits would be much of its sample.

// One sampler takes at least minWildcardTime for the cap. That is minSmallWildcardTime if a direction gets under
// proof.MinSampleCount IDs, because a grant then has only a few.
const minWildcardTime, minSmallWildcardTime = 4 * time.Second, 8 * time.Second

// PacePlan returns plan, or a copy with the rate at which grants can keep ahead of the samplers of a wildcard.
func PacePlan(plan *pb.TracePlan) *pb.TracePlan {
	if len(plan.GetOrigins()) == 0 || !proof.HasWildcard(plan.Origins[0].GetSelector()) || plan.GetWaitsForLoss() || plan.GetProbe() ||
		(!plan.GetTraceReplies() && len(plan.GetOrigins()) == 1) || computeMaxPacedTime(plan) < minWildcardTime {
		return plan
	}
	duration := minWildcardTime
	if plan.GetPacketCap() < 2*proof.MinSampleCount {
		duration = minSmallWildcardTime
	}
	paced := proto.CloneOf(plan)
	paced.MarksPerSecond = min(plan.GetMarksPerSecond(), float64(plan.GetPacketCap())/min(duration, computeMaxPacedTime(plan)).Seconds())
	return paced
}

// computeMaxPacedTime returns how long a lowered rate may take for the cap without costing marks or time for proofs.
func computeMaxPacedTime(plan *pb.TracePlan) time.Duration {
	return min(plan.GetWindow().AsDuration()/2, plan.GetDeadline().AsDuration()/8)
}

// paceForSlowBackends halves the rate for the rest of the sample if one of several origins of replies is slow to install
// its rule. Replies are marked only on connections that are in use while forward packets are.
func (t *Tracer) paceForSlowBackends() {
	if t.spread.rate != 0 || 2*t.computeMarkingTime(t.plan.GetPacketCap()) > computeMaxPacedTime(t.plan) || t.plan.GetWaitsForLoss() || !t.hasManyReplyPorts() {
		return
	}
	for _, o := range t.origins {
		if o.isReply() && o.sampler.GetState() == pb.SamplerState_sampler_installing && !o.isUnusedPrediction() {
			if t.wakeAt(o.stateTime + timing.retryDelay); t.now >= o.stateTime+timing.retryDelay {
				t.spread.rate = t.plan.GetMarksPerSecond() / 2
			}
		}
	}
}
