package tracer

import (
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/internal/verdict/fact"
	"github.com/curiocloud/hoptrace/internal/verdict/proof"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// origin is the collector's view of one sampler.
type origin struct {
	*pb.Origin
	index      int
	session    *session
	createTime time.Duration
	// isWildcard is set if the selector matches several connections.
	isWildcard bool
	// epoch and sampler are from the hop's latest status; sampler is nil until a status has it.
	epoch   uint64
	sampler *pb.SamplerStatus
	// baseWindow is the window, without an extension, of the sampler in windowEpoch.
	baseWindow  time.Duration
	windowEpoch uint64
	// stateTime is when the sampler was first seen in its state.
	stateTime time.Duration
	// firstOpenTime is when it was first seen open, in any epoch, and matchTime when its matched count last changed.
	firstOpenTime, matchTime time.Duration
	hasMatched               bool
	isStopping               bool
	// firstMatchTime is when its current sampler was first seen to have matched a packet.
	firstMatchTime time.Duration
	// markTime is when its marked count last changed, or it was last seen unable to mark.
	markTime time.Duration
	// rateShare is the share of the trace's rate limit at which it marks.
	rateShare float64
	// hasLostTuple is the latest result of mayHaveLostTuple.
	hasLostTuple bool
	// isMisplaced is set while the inventory has the port on another switch.
	isMisplaced bool
	// isClosed is set permanently once the sampler has closed in some epoch. That was seen at closeTime.
	isClosed   bool
	closeState pb.SamplerState
	closeTime  time.Duration

	// sent is what the hop's latest request said.
	sent      samplerSettings
	limit     markLimit
	pause     marginPause
	discovery discovery
	control   controlPause
	// controlRate, unless it is 0, bounds its marks a second.
	controlRate float64
}

// originTable has the origins of a trace.
type originTable struct {
	hopTable
	origins []*origin
	// newOrigins await their write to the store.
	newOrigins []*pb.Origin
	// hasOmittedOrigins is set once a limit has left replies unwatched.
	hasOmittedOrigins bool
}

// adoptOrigins creates the origins of the plan and the state that the tracer does not have yet.
func (t *traceProgress) adoptOrigins() {
	planned, added := t.plan.GetOrigins(), t.state.GetAddedOrigins()
	for _, message := range slices.Concat(planned, added)[len(t.origins):] {
		if !message.GetIsPredicted() {
			t.addToPath(message.GetSwitchId(), true)
		}
		o := &origin{Origin: message, index: len(t.origins), session: t.openSession(message.GetSwitchId()), createTime: t.now, stateTime: t.now, firstOpenTime: unset, matchTime: t.now, rateShare: 1}
		o.isWildcard = proof.HasWildcard(message.GetSelector())
		// Another driver may have paused a sampler that has marked.
		o.limit = newMarkLimit(t.countGranted(o, t.config.State.GetGrants()) > 0)
		o.discovery = discovery{grantTime: t.now, useTime: unset}
		t.origins = append(t.origins, o)
	}
	// Under older grants, a reply whose ID was granted again passed for a forward packet. A write is conditional on the
	// state, so origins of replies are proposed anew from each.
	t.newOrigins = slices.DeleteFunc(t.newOrigins, func(proposed *pb.Origin) bool {
		return proposed.GetDirection() == pb.Direction_reply || !t.needsSuccessor(proposed)
	})
	for _, s := range t.sessions {
		t.followDeliveries(s, s.status.GetDeliveries())
	}
}

func (o *origin) update(now time.Duration) {
	status := o.session.status
	sampler := fact.FindSampler(status.GetSamplers(), o.index)
	if passed := fact.FindSampler(o.session.epoch.Watermark().GetSamplers(), o.index); fact.IsClosed(passed.GetState()) {
		sampler = passed
	}
	if sampler.GetState() != o.sampler.GetState() || o.epoch != status.GetEpoch() {
		o.stateTime = now
	}
	if sampler.GetMatchedCount() != o.sampler.GetMatchedCount() {
		o.matchTime = now
	}
	if sampler.GetMarkedCount() != o.sampler.GetMarkedCount() {
		o.markTime = now
	}
	if o.sampler.GetMatchedCount() == 0 || o.epoch != status.GetEpoch() {
		o.firstMatchTime = now
	}
	if o.sampler.GetMarkedCount() == 0 {
		o.discovery.idleTime = time.Duration(sampler.GetWindowUsed())
	}
	o.epoch, o.sampler = status.GetEpoch(), sampler
	if o.firstOpenTime == unset && sampler.GetState() == pb.SamplerState_sampler_open {
		o.firstOpenTime = now
	}
	o.hasMatched = o.hasMatched || (sampler.GetMatchedCount() > 0 && !o.mayPrecedeRequests())
	if !o.isClosed && (fact.IsClosed(sampler.GetState()) || o.session.isReleased) {
		o.isClosed, o.closeState, o.closeTime = true, sampler.GetState(), now
	}
}

// isWildcard reports whether the traced flow has several connections.
func (t *originTable) isWildcard() bool { return t.origins[0].isWildcard }

func (o *origin) isOpen() bool {
	return !o.isClosed && !o.isStopping && o.sampler.GetState() == pb.SamplerState_sampler_open
}

func (o *origin) isReply() bool { return o.GetDirection() == pb.Direction_reply }

func (o *origin) getWindowUsed() time.Duration { return time.Duration(o.sampler.GetWindowUsed()) }

// findMarker returns the origin that packetID was granted to, or nil.
func (t *originTable) findMarker(packetID uint32) *origin {
	if grant := fact.FindGrant(t.state.GetGrants(), int(packetID)); grant != nil {
		return t.origins[grant.GetOriginIndex()]
	}
	return nil
}

// hasOpenTimedOut reports whether the trace has waited long enough for o, which is not open.
func (t *originTable) hasOpenTimedOut(o *origin) bool {
	switch state := o.sampler.GetState(); {
	case state == pb.SamplerState_sampler_port_not_found:
		return t.now >= o.stateTime+timing.migrationTimeout || t.hasOrigin(func(later *origin) bool { return later.index > o.index && proof.IsSameEntry(later.Origin, o.Origin) })
	case state == pb.SamplerState_sampler_refused:
		return t.now >= o.stateTime+timing.refusalTimeout
	case o.session.state == pb.ArmState_refused:
		return t.now >= o.session.stateTime+timing.refusalTimeout
	}
	// The sample came from another origin of the direction.
	return t.now >= o.createTime+timing.siblingTimeout && t.countGranted(o, t.state.GetGrants()) == 0 && t.hasOrigin(func(other *origin) bool {
		return other.GetDirection() == o.GetDirection() && other.isClosed && other.hasMatched && other.closeState != pb.SamplerState_sampler_port_removed
	})
}

// hasEnded reports whether o will mark no further packet that the trace waits for.
func (t *originTable) hasEnded(o *origin) bool {
	state := o.session.state
	return o.isClosed || (o.isStopping && (o.session.isDown || o.isUnusedPrediction() || state == pb.ArmState_refused ||
		(state == pb.ArmState_unreachable && t.countGranted(o, t.state.GetGrants()) == 0)))
}

// awaitsLastMarks reports whether o has closed and the watermark that accounts for its IDs is on its way.
func (t *originTable) awaitsLastMarks(o *origin) bool {
	return fact.IsClosed(o.sampler.GetState()) && o.session.state == pb.ArmState_armed && slices.ContainsFunc(t.state.GetGrants(), o.holds) &&
		!fact.IsClosed(fact.FindSampler(o.session.epoch.Watermark().GetSamplers(), o.index).GetState())
}

// isOneOfManyConnections reports whether o marks the replies of one connection of a wildcard.
func (t *originTable) isOneOfManyConnections(o *origin) bool {
	return o.isReply() && t.isWildcard() && !o.isWildcard
}

// hasRunOutOfRequests reports whether o, the one origin of a wildcard's replies, has stopped using its IDs after the forward
// sample. It marks replies only in the share of the marked requests, and its counters would run on beyond its period.
func (t *originTable) hasRunOutOfRequests(o *origin) bool {
	const idleIntervalCount = 4
	if !o.GetFollowsDeliveries() || !o.isWildcard || o.sampler.GetMarkedCount() == 0 || t.hasManyReplyPorts() {
		return false
	}
	if t.countUnused(o) == 0 || o.sampler.GetMarkedCount() >= o.sampler.GetMarkLimit() {
		o.markTime = t.now
	}
	o.session.pollStatus(minTopUpInterval)
	idleTime := o.markTime + max(timing.idleReplyTime, t.computeMarkingTime(idleIntervalCount))
	if o.session.statusTime < idleTime {
		o.session.requestStatus(idleTime)
	}
	return o.session.statusTime >= idleTime
}

func (t *originTable) hasOrigin(isMatch func(*origin) bool) bool {
	return slices.ContainsFunc(t.origins, isMatch)
}
