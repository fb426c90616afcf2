package tracer

import (
	"slices"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// Of several gateways, or of the predicted origins of replies, most may stay idle. Each holds one ID, because a burst or a
// single packet would pass before a grant could follow the first match.

// firstIDDivisor bounds the IDs that idle origins hold to about one in firstIDDivisor of the cap.
const firstIDDivisor = 8

// needsFirstID reports whether o, which has not matched, is to get an ID in advance.
func (g *grantPlanner) needsFirstID(grants []*pb.Grant, o *origin) bool {
	return !slices.ContainsFunc(grants, o.holds) && (o.GetIsPredicted() || (!o.isReply() && g.canSpareFirstIDs()))
}

func (g *grantPlanner) canSpareFirstIDs() bool {
	return g.plan.GetPacketCap() >= firstIDDivisor*uint32(len(g.plan.GetOrigins())+len(g.plan.GetPredictedReplyOrigins())-1)
}

// grantFirstID gives o one ID. A small cap spares only ID 0, which is kept for the first reply.
func (g *grantPlanner) grantFirstID(grants []*pb.Grant, o *origin) []*pb.Grant {
	allowed := g.getAllowedIDs(o)
	if !g.canSpareFirstIDs() {
		allowed.end = 1
	}
	return appendGrants(grants, uint32(o.index), o.epoch, o.isReply() && g.startsRepliesAtSecondGrant(), 1, allowed, countProvisionalIDs(g.plan.GetPacketCap()))
}

// startsRepliesAtSecondGrant reports whether the single first ID of a reply origin is a discovery ID, because the replies of a
// wildcard may be flowing already. As a part of the sample, it would begin the period with the wait for the next grant, in which
// the other connections have neither marks nor flow counters. At a low mark rate that wait ends before the second mark is due, and
// with several exits it lies in the period of the others.
func (g *grantPlanner) startsRepliesAtSecondGrant() bool {
	return g.isWildcard() && g.hasOrigin(func(o *origin) bool { return !o.isReply() && o.hasMatched }) &&
		g.computeMarkingTime(1) <= timing.statusPollInterval && !g.hasSession(g.mayBeOneOfManyExits)
}

// stopIdleSiblings stops the forward origins that have not matched once the others have used the rest of the cap.
func (g *grantPlanner) stopIdleSiblings() {
	if g.hasOrigin(func(o *origin) bool { return !o.isReply() && o.hasMatched && !o.isClosed }) ||
		!g.hasOrigin(func(o *origin) bool {
			return !o.isReply() && o.hasMatched && o.closeState == pb.SamplerState_sampler_cap_reached
		}) {
		return
	}
	for _, o := range g.origins[:len(g.plan.GetOrigins())] {
		o.isStopping = o.isStopping || (o.isOpen() && !o.hasMatched && g.countUnused(o) > 0)
	}
}
