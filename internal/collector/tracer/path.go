package tracer

import (
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/internal/verdict/proof"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	// maxHopCount bounds the switches of one trace. Further ones are never confirmed armed.
	maxHopCount = maxHintCount + 512
	// maxHintCount holds the longest lists of routers and gateways that the inventory accepts, and as many destinations.
	maxHintCount = 3 * 1024
	// likelyHintCount is how many hints are armed before any packet has gone missing.
	likelyHintCount = 16
)

// hintSet is a part of the plan's hints.
type hintSet uint8

const (
	noHints hintSet = iota
	likelyHints
	allHints
)

// pathFollower opens a session with each switch that the packets reach, or may reach.
type pathFollower struct {
	*traceProgress
	// The log's events up to eventCount have been acted on.
	eventCount  int
	openedHints hintSet
}

// followStatus follows the packets that a status of s tells of. Statuses overtake a backlog of records.
func (f *pathFollower) followStatus(s *session, status *pb.HopStatus) {
	s.isOnPath = s.isOnPath || status.GetHasDelivered() || status.GetSuspectsLoss() || len(status.GetNextSwitchIds())+len(status.GetPreviousSwitchIds()) > 0
	for _, switchID := range status.GetNextSwitchIds() {
		f.noteReceiver(switchID)
		f.addToPath(switchID, true)
		f.addToPath(s.findAddressHolder(switchID), true)
	}
	for _, switchID := range status.GetPreviousSwitchIds() {
		f.addToPath(switchID, false)
	}
	s.hasForwarded, s.hasDelivered = s.hasForwarded || len(status.GetNextSwitchIds()) > 0, s.hasDelivered || status.GetHasDelivered()
	f.loss.hasDelivery = f.loss.hasDelivery || status.GetHasDelivered()
	f.followDeliveries(s, status.GetDeliveries())
	f.followDeliveryGaps(s, status.GetDeliveryGapCount())
	if status.GetSuspectsLoss() && !f.hasSkippedIDs() {
		f.noteLossSign(f.now)
	}
}

// followRecords follows the packets of each new event.
func (f *pathFollower) followRecords() {
	events := f.log.Events()
	for _, event := range events[f.eventCount:] {
		switch {
		case event.GetKind() == pb.EventKind_error || event.GetMarkMissing():
			// The peer can have no record of packets without a mark, and may be outside the cloud.
			f.noteLossSign(f.now)
		case proof.IsTunnel(event.GetLink()):
			f.addToPath(event.GetPeer(), event.GetKind() == pb.EventKind_leave)
		case proof.IsDelivery(event):
			f.loss.hasDelivery = true
		}
	}
	f.eventCount = len(events)
}

// openHints arms the likely path while the first hop's sampler is being installed. It leaves out the unlikely hints and those
// that are known to have a standing rule, until packets go missing and they may have seen them.
func (f *pathFollower) openHints() {
	hintIDs, needsAll := f.plan.GetHintSwitchIds(), f.analysis.needsHints
	switch {
	case f.openedHints == allHints:
		return
	case needsAll:
		f.openedHints = allHints
	case f.openedHints == likelyHints || (f.config.IsArmedAhead != nil && len(f.state.GetGrants()) > 0):
		return
	case !f.hasOrigin(func(o *origin) bool {
		return f.getSharedOutage(o.session) == 0 && (f.config.IsInFailedZone == nil || !f.config.IsInFailedZone(o.session.switchID))
	}):
		// No packet can be marked yet.
		return
	default:
		f.openedHints, hintIDs = likelyHints, hintIDs[:min(len(hintIDs), likelyHintCount)]
	}
	for _, switchID := range hintIDs {
		// A hint without a session counts as arming, which withholds every claim that needs its evidence.
		if len(f.sessions) < maxHintCount && f.findSession(switchID) == nil && (needsAll || f.config.IsArmedAhead == nil || !f.config.IsArmedAhead(switchID)) {
			f.openSession(switchID)
		}
	}
}

// updateSession derives the state of s, and clears its requests.
func (t *Tracer) updateSession(s *session) {
	s.requests = noRequests
	if t.config.GetAllowance != nil && (s.unansweredSince != unset || s.fetches.unansweredCount > 0) {
		// Requests must still be repeated within the attachment period.
		s.allowance = min(t.config.GetAllowance(s.switchID), max(0, t.computeAttachmentEnd()-t.now)/4)
	}
	if s.unansweredSince != unset || s.fetches.unansweredCount > 0 {
		t.updateRepeatTime(s)
	}
	if s.unansweredSince != unset && s.failure == "" && t.config.GetBacklogTime != nil {
		// A backlog on the connection or in the collector does not make the switch unreachable.
		s.backlogTime = max(s.backlogTime, t.config.GetBacklogTime(s.switchID))
	}
	state := s.deriveState(t.now)
	s.sharedOutage, s.isDown = 0, false
	isOverdue := state != pb.ArmState_released && s.unansweredSince != unset && t.now-s.unansweredSince >= timing.answerTimeout
	if t.config.GetOutage != nil && (isOverdue || state == pb.ArmState_unreachable) {
		s.sharedOutage, s.isDown = t.config.GetOutage(s.switchID)
	}
	if s.sharedOutage > 0 {
		// No backlog holds the reply of a switch that no collector reaches. Its dial may be queued, and report no failure for long.
		state = pb.ArmState_unreachable
	}
	if state != s.state {
		s.state, s.stateTime = state, t.now
		t.analysis.noteChange(t.analyzer.classifyStateChange(s))
	}
	s.isReachedByOthers = s.state == pb.ArmState_unreachable && (s.isReachedByOthers || t.isCutOff(s))
	s.isDown = s.isDown && s.state == pb.ArmState_unreachable || t.links.isSilentOnUnderlay(s)
	if s.agentEndTime != unset {
		s.agentEndTime = min(s.agentEndTime, t.now-s.measureOutage(t.now))
	}
}

func (t *traceContext) updateRepeatTime(s *session) {
	if t.config.IsQueueing != nil && t.config.IsQueueing(s.switchID) {
		s.repeatTime = t.now + timing.answerTimeout
	}
}

// getSharedOutage returns for how long all collectors have failed to reach s, which need not have been asked yet.
func (f *pathFollower) getSharedOutage(s *session) (duration time.Duration) {
	if f.config.GetOutage != nil {
		duration, _ = f.config.GetOutage(s.switchID)
	}
	return duration
}

// describeHops returns the state of each switch of the path, and of each hint.
func (t *originTable) describeHops() []*pb.HopEvidence {
	hops := make([]*pb.HopEvidence, 0, len(t.sessions))
	for _, s := range t.sessions {
		hop := &pb.HopEvidence{
			SwitchId: s.switchID, State: s.state, Error: s.status.GetError(), CurrentEpoch: s.status.GetEpoch(),
			CounterError: s.status.GetCounterError(), Samplers: s.status.GetSamplers(),
			IsHint: s.isHint && !s.isAddressed, MayDiscardProbes: t.lacksProbeProtocol(s.status),
			IsReceptionUnknown: s.status.GetEpoch() != 0 && !s.status.GetStatesReception(),
		}
		if hop.IsHint && !s.isOnPath && s.status != nil {
			hop.IdleUntil = new(s.status.GetRequestTime())
		}
		if s.state == pb.ArmState_unreachable {
			hop.Error, hop.UnreachableDuration, hop.IsCollectorFailure = s.failure, int64(s.measureOutage(t.now)), s.hasLocalFailure()
		}
		hops = append(hops, hop)
	}
	for _, switchID := range t.plan.GetHintSwitchIds() {
		if t.findSession(switchID) == nil {
			hops = append(hops, &pb.HopEvidence{SwitchId: switchID, State: pb.ArmState_arming, IsHint: true})
		}
	}
	for index, group := range t.plan.GetFailoverGroups() {
		for _, hop := range hops {
			if _, isMember := slices.BinarySearch(group.GetSwitchIds(), hop.GetSwitchId()); isMember {
				hop.FailoverGroupMask |= 1 << (index % failoverGroupBitCount)
			}
		}
	}
	return hops
}

// IsFollowingPath reports whether the trace marks, or is about to, while a hop that its marks may reach does not count the flow yet.
func (t *traceProgress) IsFollowingPath() bool {
	if t.phase != marking || !t.hasOrigin((*origin).isOpen) {
		return false
	}
	return !t.loss.hasDelivery && t.loss.signTime == unset ||
		slices.ContainsFunc(t.silentLinks, func(link silentLink) bool { return link.liveTime == unset }) ||
		t.hasSession(func(s *session) bool { return s.isOnPath && s.state == pb.ArmState_arming })
}
