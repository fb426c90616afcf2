package tracer

import (
	"math"
	"time"

	"github.com/curiocloud/hoptrace/internal/verdict/evidence"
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
}

func (t *Tracer) getDesiredSettings(o *origin) samplerSettings {
	desired := samplerSettings{isSet: true, isStopping: o.isStopping, marksPerSecond: t.getOriginRate(o), markLimit: o.limit.desired}
	for _, grant := range t.state.GetGrants() {
		if o.holds(grant) {
			desired.grantCount++
		}
	}
	// An origin learns that it gets no IDs only once it has watched its flow.
	hasWatched := o.isOpen() && (!o.isReply() || o.hasMatched || o.getWindowUsed() >= timing.idleReplyTime)
	desired.isFinalGrant = (desired.grantCount > 0 || hasWatched) && t.hasFinalGrant(o)
	if desired.grantCount > 0 || desired.isFinalGrant {
		desired.grantEpoch = o.epoch
	}
	return desired
}

func (t *Tracer) hasUnsentSettings(o *origin) bool {
	return !o.isClosed && (o.sent != t.getDesiredSettings(o) || (o.limit.needsRequest() && o.limit.sendTime == unset))
}

// buildSampler returns the request for o, and notes that it is sent.
func (t *Tracer) buildSampler(o *origin) *pb.Sampler {
	o.sent = t.getDesiredSettings(o)
	sampler := &pb.Sampler{
		SamplerId: uint64(o.index), RateGroup: uint32(o.GetDirection()), Port: o.GetPort(), Selector: o.GetSelector(), Filter: o.GetFilter(),
		Probe: t.plan.GetProbe(), Stop: o.isStopping, MarksPerSecond: o.sent.marksPerSecond, Lease: int64(t.deadline - t.now),
		Window: int64(t.computeRemainingWindow(o)), GrantEpoch: o.sent.grantEpoch, IsFinalGrant: o.sent.isFinalGrant, EchoIdentifier: o.GetEchoIdentifier(),
		FollowsDeliveries: o.GetFollowsDeliveries(), RequiresRequest: o.requiresRequest(),
	}
	if len(t.state.GetGrants()) > 0 {
		sampler.DiscoveryCount = t.countDiscoveryIDs(o)
		sampler.FirstMarkDelay = new(int64(t.computeFirstMarkDelay(o)))
	}
	if o.discovery.epoch == o.epoch {
		sampler.Window += int64(o.discovery.windowUsed)
	}
	if o.limit.needsRequest() {
		sampler.MarkLimit = new(o.limit.desired)
		if o.limit.sendTime == unset {
			o.limit.sendTime = t.now
		}
	}
	for _, grant := range t.state.GetGrants() {
		if o.holds(grant) {
			sampler.Grants = append(sampler.Grants, grant.GetPacketIds())
		}
	}
	return sampler
}

// buildTenantCounters returns the samplers that show whether the flow's own packets enter where s sends probes.
func (t *Tracer) buildTenantCounters(s *session) (samplers []*pb.Sampler) {
	for _, o := range t.origins {
		if t.plan.GetProbe() && o.session == s && !o.isClosed {
			samplers = append(samplers, &pb.Sampler{
				SamplerId: fact.ComputeTenantCounterID(o.index), Port: o.GetPort(), Selector: o.GetSelector(), CountsOnly: true, Stop: o.isStopping,
				MarksPerSecond: t.plan.GetMarksPerSecond(), Lease: int64(t.deadline - t.now), Window: int64(t.plan.GetWindow().AsDuration()),
			})
		}
	}
	return samplers
}

// findUncountedOrigin returns an origin of a wildcard at s whose agent does not count its unmarkable packets, or nil.
func (t *Tracer) findUncountedOrigin(s *session) *origin {
	for _, o := range t.origins {
		if o.session == s && !t.plan.GetProbe() && evidence.LacksMatchCounts(o.sampler) && t.isWildcard() {
			return o
		}
	}
	return nil
}

// buildProbeCheck returns the sampler with evidence.ProbeCheckID if s needs it. Without a grant it sends no probe.
func (t *Tracer) buildProbeCheck(s *session) []*pb.Sampler {
	o := t.findUncountedOrigin(s)
	if o == nil {
		return nil
	}
	return []*pb.Sampler{{
		SamplerId: evidence.ProbeCheckID, Port: o.GetPort(), Selector: o.GetSelector(), Probe: true, Stop: t.phase >= attaching,
		MarksPerSecond: t.plan.GetMarksPerSecond(), Lease: int64(t.deadline - t.now), Window: int64(t.plan.GetWindow().AsDuration()),
	}}
}

// countDiscoveryIDs returns the IDs with which the current sampler of o searches for the path.
func (t *Tracer) countDiscoveryIDs(o *origin) uint32 {
	return sumGrants(t.state.GetGrants(), func(grant *pb.Grant) bool { return o.holds(grant) && fact.IsPathSearch(grant) })
}

// computeFirstMarkDelay keeps the trace's rate limit across a restart or a migration. The lower rate at which a trace
// waits for loss is no limit, and its counters start only with the first mark.
func (t *Tracer) computeFirstMarkDelay(o *origin) time.Duration {
	if sumGrants(t.state.GetGrants(), func(grant *pb.Grant) bool {
		return !o.holds(grant) && t.origins[grant.GetOriginIndex()].GetDirection() == o.GetDirection()
	}) == 0 {
		return 0
	}
	return computeDuration(1, t.plan.GetMarksPerSecond())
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
func (t *Tracer) paceOrigins() {
	if t.hasSession(func(s *session) bool { return s.isDown && t.mayLeakProbes(s) }) {
		t.stopMarking(pb.EndCause_path_unobservable)
	}
	keepsProbes := t.updateProbePause()
	for _, o := range t.origins {
		l := &o.limit
		if o.isClosed || o.isStopping {
			continue
		}
		if l.sendTime != unset && o.sampler != nil && o.session.hasAnswered(l.sendTime) {
			l.isAcknowledged = true
		}
		t.updateMarginPause(o)
		desired := t.chooseLimit(o, keepsProbes)
		if t.budget.isHeld {
			desired = min(desired, t.computeHeldLimit())
		}
		switch {
		case desired != l.desired:
			l.request(desired)
		case !l.isAcknowledged || o.sampler == nil || o.sampler.GetMarkLimit() >= desired:
			l.foreignTime = unset
		default:
			t.reviewForeignPause(l)
		}
	}
}

// reviewForeignPause ends a pause that another driver or a restart made, once every hop of the path has answered since.
func (t *Tracer) reviewForeignPause(l *markLimit) {
	if l.foreignTime == unset {
		l.foreignTime = t.now
	}
	isPathKnown := true
	for _, s := range t.sessions {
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
func (t *Tracer) chooseLimit(o *origin, keepsProbes bool) uint32 {
	switch {
	case t.hasSession(t.mayLeakProbes):
		return 0
	case t.mayHaveLostTuple(o):
		return 0
	case t.now >= t.computeLatestStart():
		return unlimited
	case t.isPathBlocked(o) || (t.preparation == preparationGranted && t.hasUncountedSilentLink(silentLinkPauseDelay)):
		return 0
	}
	limit := min(t.chooseCounterLimit(o.GetDirection()), o.pause.getLimit())
	if keepsProbes {
		limit = min(limit, t.computeProbeLimit(o))
	}
	return limit
}

// mayLeakProbes reports whether the trace sends probes to s, whose host answers while its agent does not run. Only an agent
// is certain to keep them from a guest.
func (t *Tracer) mayLeakProbes(s *session) bool {
	return t.plan.GetProbe() && s.isAddressed && s.state == pb.ArmState_unreachable && s.agentEndTime != unset &&
		!t.hasOrigin(func(o *origin) bool { return o.session == s })
}

// isPathBlocked reports whether packets that o marks now would pass a hop unlogged, and it is worth waiting. A hop that
// only does not answer probably logs, and keeps its records for later.
func (t *Tracer) isPathBlocked(o *origin) bool {
	return t.hasSession(func(s *session) bool {
		if !s.isOnPath || s == o.session || s.state == pb.ArmState_armed || t.mayPassUnarmed(s) || t.isDrainedHost(s) ||
			t.hasOrigin(func(other *origin) bool { return other.session == s && !other.isReply() && !other.hasMatched }) {
			return false
		}
		switch s.state {
		case pb.ArmState_arming:
			// A hop that has yet to answer may be the cause of a pause, and is not armed if the first hop arms for each trace.
			return s.status != nil || (o.sampler != nil && (o.sampler.GetMarkLimit() == 0 || !o.session.status.GetArmsAhead()))
		case pb.ArmState_refused:
			return t.now < s.stateTime+timing.refusalTimeout
		}
		// If the first hop arms for each trace, one that has never answered has no rule.
		return t.isRestarting(s) || (s.status == nil && !s.isDown && o.sampler != nil && !o.session.status.GetArmsAhead() && !s.isSilentFor(t.now, timing.restartTimeout))
	})
}

// isRearming reports whether s, a hop in the middle of the sample's path, has an agent again but no rule. It forwards marks.
func (t *Tracer) isRearming(s *session) bool {
	return (s.state == pb.ArmState_arming || s.state == pb.ArmState_refused) && s.hasForwarded && !s.hasDelivered && len(t.state.GetWindowStartAges()) > 0
}

// mayPassUnarmed reports whether marking goes on while s arms again. Deliveries need no record of s, and a pause would
// expose the trace to further faults for longer.
func (t *Tracer) mayPassUnarmed(s *session) bool {
	return t.isRearming(s) && t.loss.hasDelivery && t.loss.signTime == unset && !t.review.hasMissingPacket
}

// isRestarting reports whether s has lost its agent, and can be expected to have one again soon.
func (t *Tracer) isRestarting(s *session) bool {
	return s.state == pb.ArmState_unreachable && t.now < s.agentEndTime+timing.restartTimeout
}
