package tracer

import (
	"math"
	"time"

	"github.com/curiocloud/hoptrace/internal/verdict/fact"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const unlimited = math.MaxUint32

// samplerSettings is the part of a pb.Sampler whose change makes a new request due.
type samplerSettings struct {
	isSet          bool
	grantEpoch     uint64
	grantCount     int
	isFinalGrant   bool
	isStopping     bool
	marksPerSecond float64
	markLimit      uint32
	// windowExtension is that of the trace.
	windowExtension time.Duration
}

// samplerController derives the settings of each sampler, and pauses those whose marks could prove nothing.
type samplerController struct {
	*grantPlanner
	// probePauseTime is since when every sampler has kept its last probes.
	probePauseTime time.Duration
}

func (g *grantPlanner) getDesiredSettings(o *origin) samplerSettings {
	desired := samplerSettings{isSet: true, isStopping: o.isStopping, marksPerSecond: g.getOriginRate(o), markLimit: o.limit.desired, windowExtension: g.windowExtension}
	for _, grant := range g.state.GetGrants() {
		if o.holds(grant) {
			desired.grantCount++
		}
	}
	// An origin learns that it gets no IDs only once it has watched its flow.
	hasWatched := o.isOpen() && (!o.isReply() || o.hasMatched || o.getWindowUsed() >= timing.idleReplyTime)
	desired.isFinalGrant = (desired.grantCount > 0 || hasWatched) && g.hasFinalGrant(o)
	if desired.grantCount > 0 || desired.isFinalGrant {
		desired.grantEpoch = o.epoch
	}
	return desired
}

func (c *samplerController) hasUnsentSettings(o *origin) bool {
	return !o.isClosed && (o.sent != c.getDesiredSettings(o) || (o.limit.needsRequest() && o.limit.sendTime == unset))
}

// buildSampler returns the request for o, and notes that it is sent.
func (c *samplerController) buildSampler(o *origin) *pb.Sampler {
	o.sent = c.getDesiredSettings(o)
	sampler := &pb.Sampler{
		SamplerId: uint64(o.index), RateGroup: uint32(o.GetDirection()), Port: o.GetPort(), Selector: o.GetSelector(), Filter: o.GetFilter(),
		Probe: c.plan.GetProbe(), Stop: o.isStopping, MarksPerSecond: o.sent.marksPerSecond, Lease: int64(c.deadline - c.now),
		Window: int64(c.computeSamplerWindow(o)), GrantEpoch: o.sent.grantEpoch, IsFinalGrant: o.sent.isFinalGrant, EchoIdentifier: o.GetEchoIdentifier(),
		FollowsDeliveries: o.GetFollowsDeliveries(), RequiresRequest: o.requiresRequest(),
	}
	if len(c.state.GetGrants()) > 0 {
		sampler.DiscoveryCount = c.countDiscoveryIDs(o)
		sampler.FirstMarkDelay = new(int64(c.computeFirstMarkDelay(o)))
	}
	if o.discovery.epoch == o.epoch {
		sampler.Window += int64(o.discovery.windowUsed)
	}
	if o.limit.needsRequest() {
		sampler.MarkLimit = new(o.limit.desired)
		if o.limit.sendTime == unset {
			o.limit.sendTime = c.now
		}
	}
	for _, grant := range c.state.GetGrants() {
		if o.holds(grant) {
			sampler.Grants = append(sampler.Grants, grant.GetPacketIds())
		}
	}
	return sampler
}

// buildTenantCounters returns the samplers that show whether the flow's own packets enter where s sends probes.
func (c *samplerController) buildTenantCounters(s *session) (samplers []*pb.Sampler) {
	for _, o := range c.origins {
		if c.plan.GetProbe() && o.session == s && !o.isClosed {
			samplers = append(samplers, &pb.Sampler{
				SamplerId: fact.ComputeTenantCounterID(o.index), Port: o.GetPort(), Selector: o.GetSelector(), CountsOnly: true, Stop: o.isStopping,
				MarksPerSecond: c.plan.GetMarksPerSecond(), Lease: int64(c.deadline - c.now), Window: int64(c.getWindow()),
			})
		}
	}
	return samplers
}

// countDiscoveryIDs returns the IDs with which the current sampler of o searches for the path.
func (t *traceContext) countDiscoveryIDs(o *origin) uint32 {
	return sumGrants(t.state.GetGrants(), func(grant *pb.Grant) bool { return o.holds(grant) && fact.IsPathSearch(grant) })
}

// computeFirstMarkDelay keeps the trace's rate limit across a restart or a migration. The lower rate at which a trace
// waits for loss is no limit, and its counters start only with the first mark.
func (c *samplerController) computeFirstMarkDelay(o *origin) time.Duration {
	if sumGrants(c.state.GetGrants(), func(grant *pb.Grant) bool {
		return !o.holds(grant) && c.origins[grant.GetOriginIndex()].GetDirection() == o.GetDirection()
	}) == 0 {
		return 0
	}
	return computeDuration(1, c.plan.GetMarksPerSecond())
}

// markLimit is how far the sampler of one origin may run. A driver sends it when its own decision changes, and not to
// undo that of another.
type markLimit struct {
	desired uint32
	// isAcknowledged is set if the hop needs no request. sendTime is when desired was first sent.
	isAcknowledged bool
	sendTime       time.Duration
	// foreignTime is since when the sampler has had a lower limit that this driver did not set.
	foreignTime time.Duration
}

func newMarkLimit(isTakeover bool) markLimit {
	return markLimit{desired: unlimited, isAcknowledged: isTakeover, sendTime: unset, foreignTime: unset}
}

func (l *markLimit) needsRequest() bool { return !l.isAcknowledged }

func (l *markLimit) request(desired uint32) {
	*l = markLimit{desired: desired, sendTime: unset, foreignTime: unset}
}

// paceOrigins sets the mark limit of each origin.
func (c *samplerController) paceOrigins() {
	if c.hasSession(func(s *session) bool { return s.isDown && c.mayLeakProbes(s) }) {
		c.stopMarking(pb.EndCause_path_unobservable)
	}
	keepsProbes := c.updateProbePause()
	for _, o := range c.origins {
		l := &o.limit
		if o.isClosed || o.isStopping {
			continue
		}
		if l.sendTime != unset && o.sampler != nil && o.session.hasAnswered(l.sendTime) {
			l.isAcknowledged = true
		}
		c.updateMarginPause(o)
		desired := min(c.chooseLimit(o, keepsProbes), c.chooseControlLimit(o))
		c.readControlArrivals(o)
		c.updateControlRate(o)
		if c.budget.isHeld {
			desired = min(desired, c.computeHeldLimit())
		}
		switch {
		case desired != l.desired:
			l.request(desired)
		case !l.isAcknowledged || o.sampler == nil || o.sampler.GetMarkLimit() >= desired:
			l.foreignTime = unset
		default:
			c.checkForeignPause(l)
		}
	}
}

// checkForeignPause ends a pause that another driver or a restart made, once every hop of the path has answered since.
func (c *samplerController) checkForeignPause(l *markLimit) {
	if l.foreignTime == unset {
		l.foreignTime = c.now
	}
	isPathKnown := true
	for _, s := range c.sessions {
		if s.isOnPath && s.state != pb.ArmState_unreachable && !s.hasAnswered(l.foreignTime) {
			s.requestStatus(l.foreignTime)
			isPathKnown = false
		}
	}
	if isPathKnown {
		l.request(l.desired)
	}
}

// chooseLimit keeps the cap from being spent on packets that can prove nothing.
func (c *samplerController) chooseLimit(o *origin, keepsProbes bool) uint32 {
	switch {
	case c.hasSession(c.mayLeakProbes):
		return 0
	case c.mayHaveLostTuple(o):
		return 0
	case c.now >= c.computeLatestStart():
		return unlimited
	case c.isPathBlocked(o) || (c.preparation == preparationGranted && c.hasUncountedSilentLink(silentLinkPauseDelay)):
		return 0
	}
	limit := min(c.chooseCounterLimit(o.GetDirection()), o.pause.getLimit())
	if keepsProbes {
		limit = min(limit, c.computeProbeLimit(o))
	}
	return limit
}

// mayLeakProbes reports whether the trace sends probes to s, whose host answers while its agent does not run. Only an agent
// is certain to keep them from a guest.
func (c *samplerController) mayLeakProbes(s *session) bool {
	return c.plan.GetProbe() && s.isAddressed && s.state == pb.ArmState_unreachable && s.agentEndTime != unset &&
		!c.hasOrigin(func(o *origin) bool { return o.session == s })
}

// isPathBlocked reports whether packets that o marks now would pass a hop unlogged, and it is worth waiting. A hop that
// only does not answer probably logs, and keeps its records for later.
func (g *grantPlanner) isPathBlocked(o *origin) bool {
	return g.hasSession(func(s *session) bool {
		if !s.isOnPath || s == o.session || s.state == pb.ArmState_armed || g.mayPassUnarmed(s) || g.isDrainedHost(s) || g.isBypassed(s) ||
			g.hasOrigin(func(other *origin) bool { return other.session == s && !other.isReply() && !other.hasMatched }) {
			return false
		}
		switch s.state {
		case pb.ArmState_arming:
			// A hop that has yet to answer may be the cause of a pause, and is not armed if the first hop arms for each trace.
			return s.status != nil || (o.sampler != nil && (o.sampler.GetMarkLimit() == 0 || !o.session.status.GetArmsAhead()))
		case pb.ArmState_refused:
			return g.now < s.stateTime+timing.refusalTimeout
		}
		// If the first hop arms for each trace, one that has never answered has no rule.
		return g.isRestarting(s) || (s.status == nil && !s.isDown && o.sampler != nil && !o.session.status.GetArmsAhead() && !s.isSilentFor(g.now, timing.restartTimeout))
	})
}

// isRearming reports whether s, a hop in the middle of the sample's path, has an agent again but no rule. It forwards marks.
func (g *grantPlanner) isRearming(s *session) bool {
	return (s.state == pb.ArmState_arming || s.state == pb.ArmState_refused) && s.hasForwarded && !s.hasDelivered && len(g.state.GetWindowStartAges()) > 0
}

// mayPassUnarmed reports whether marking goes on while s arms again. Deliveries need no record of s, and a pause would
// expose the trace to further faults for longer. Behind the compact mark they do need one, for their claim and their join.
func (g *grantPlanner) mayPassUnarmed(s *session) bool {
	return g.isRearming(s) && !g.hasCompactDeparture() && g.loss.hasDelivery && g.loss.signTime == unset && !g.analysis.hasMissingPacket
}

// isRestarting reports whether s has lost its agent, and can be expected to have one again soon.
func (g *grantPlanner) isRestarting(s *session) bool {
	return s.state == pb.ArmState_unreachable && g.now < s.agentEndTime+timing.restartTimeout
}
