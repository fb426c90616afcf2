package tracer

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/internal/verdict/proof"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// Nothing marks or counts the packets of a migrating port until the sampler at its new switch opens, so a sample lies on one
// side of that gap. It begins again if enough IDs are left, and the other direction leaves it those. Otherwise it ends with the
// migration, and the remaining IDs check the new path as discovery packets.

// handoverMarginDivisor: a new sample is planned with one in so many IDs beyond its minimum, because the remaining marks are estimated.
const handoverMarginDivisor = 8

// hasLostPort reports whether o has marked packets, and its port has left its switch since.
func (o *origin) hasLostPort() bool {
	return o.closeState == pb.SamplerState_sampler_port_removed && o.sampler.GetMarkedCount() > 0
}

// countMarksBeforeMigration returns the marks of the origins of direction that have lost their ports.
func (t *originTable) countMarksBeforeMigration(direction pb.Direction) (markedCount uint32) {
	for _, o := range t.origins {
		if o.GetDirection() == direction && o.hasLostPort() {
			markedCount += o.sampler.GetMarkedCount()
		}
	}
	return markedCount
}

// countRestartIDs returns the IDs with which a sample can begin again after earlierCount marks.
func countRestartIDs(earlierCount uint32) uint32 {
	// The later marks count toward the total of which proof.CountFinalPackets takes its share.
	minCount := uint32(proof.CountFinalPackets(int(earlierCount + earlierCount/2 + 1)))
	return minCount + minCount/handoverMarginDivisor
}

// isHandingOver reports whether the port of direction has left its switch, and its new one is to mark packets.
func (t *traceProgress) isHandingOver(direction pb.Direction) bool {
	return t.hasOrigin(func(o *origin) bool {
		return o.GetDirection() == direction && o.hasLostPort() && (t.isAwaitingNIC(o) || t.hasOrigin(func(later *origin) bool {
			return later.isSuccessorOf(o) && !later.isClosed && !later.isStopping
		}))
	})
}

// hasEndedSample reports whether the sample of direction has ended with a migration.
func (t *originTable) hasEndedSample(direction pb.Direction) bool {
	return t.hasOrigin(func(o *origin) bool { return o.GetDirection() == direction && o.GetFollowsSample() })
}

// computeHandoverReserve returns how many of the IDs after grants are kept for the new switch of direction. With the earlier
// marks, the direction has at least assuredCount.
func (t *traceProgress) computeHandoverReserve(grants []*pb.Grant, direction pb.Direction, assuredCount uint32) uint32 {
	if !t.isHandingOver(direction) {
		return 0
	}
	earlierCount := t.countMarksBeforeMigration(direction)
	minCount := max(assuredCount, earlierCount+countRestartIDs(earlierCount))
	return minCount - min(minCount, sumGrants(grants, func(grant *pb.Grant) bool {
		return t.origins[grant.GetOriginIndex()].GetDirection() == direction
	}))
}

// planHandovers returns the origins that await their write, with follows_sample set on those that come too late for a new sample.
func (g *grantPlanner) planHandovers(grants []*pb.Grant) []*pb.Origin {
	origins := slices.Clone(g.newOrigins)
	for index, added := range origins {
		if g.hasEndedSample(added.GetDirection()) || g.isTooLateForRestart(grants, added) {
			origins[index] = proto.CloneOf(added)
			origins[index].FollowsSample = true
		}
	}
	return origins
}

// isTooLateForRestart reports whether added takes over the only port of its direction, and cannot mark enough packets to
// replace the earlier ones.
func (g *grantPlanner) isTooLateForRestart(grants []*pb.Grant, added *pb.Origin) bool {
	direction := added.GetDirection()
	earlierCount := g.countMarksBeforeMigration(direction)
	if earlierCount == 0 || g.plan.GetWaitsForLoss() {
		return false
	}
	usableCount, hasFinalMarks := countFreeIDs(grants, g.plan.GetPacketCap()), false
	var rate, remainingSeconds float64
	for _, o := range g.origins {
		switch {
		case o.GetDirection() != direction || o.isUnusedPrediction():
		case o.GetPort() != added.GetPort() || !o.lacksPort():
			return false
		case o.hasLostPort():
			markedCount := o.sampler.GetMarkedCount()
			usableCount += max(markedCount, sumGrants(grants, o.holds)) - markedCount
			hasFinalMarks = hasFinalMarks || markedCount > sumGrants(grants, func(grant *pb.Grant) bool { return o.holds(grant) && grant.GetIsDiscovery() })
			rate, remainingSeconds = max(rate, g.measureRate(o)), g.computeRemainingWindow(o).Seconds()
		}
	}
	return hasFinalMarks || min(float64(usableCount), rate*remainingSeconds) < float64(countRestartIDs(earlierCount))
}

func (o *origin) lacksPort() bool {
	return o.closeState == pb.SamplerState_sampler_port_removed || o.sampler.GetState() == pb.SamplerState_sampler_port_not_found
}

// declarePathChecks makes each of added, which are not stored yet, a grant of discovery packets if its origin follows the sample.
func declarePathChecks(added []*pb.Grant, origins []*pb.Origin) {
	for _, grant := range added {
		if origins[grant.GetOriginIndex()].GetFollowsSample() {
			grant.IsDiscovery, grant.IsProvisional = true, false
		}
	}
}
