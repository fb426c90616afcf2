package verdict

import (
	"slices"
	"time"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// discoveryTolerance is the clock uncertainty up to which a packet counts as marked before a hop was armed.
const discoveryTolerance = int64(50 * time.Millisecond)

// A watermark that may lie more than watermarkTolerance past the awaited time fails for the clocks, not for being late.
const watermarkTolerance = int64(100 * time.Millisecond)

// judgeHop judges packets whose last record is an error, or an arrive that nothing follows.
// It names the hop only if the hop was confirmed armed, its predecessor logged the leave, and its watermark has passed.
func (j *Judge) judgeHop(steps []*pb.Step, last *pb.Step) Fate {
	current := j.getEpoch(last)
	arrive := j.findStep(steps, last, pb.EventKind_arrive)
	awaited := last
	if arrive != nil {
		awaited = arrive
	}
	if !current.GetConfirmed() || !current.hasPassed(computeLastTime(awaited)) {
		return current.awaitWatermark(current.clock.Earliest(awaited.GetFirstTime()), current.clock.Latest(computeLastTime(awaited)))
	}
	isSilent := j.getEvent(last).GetKind() == pb.EventKind_arrive
	if arrive == nil || (isSilent && current.hasGap(func(gap *pb.Gap) bool {
		return gap.GetLastTime() >= arrive.GetFirstTime() && (gap.PrecedingWatermarkTime == nil || gap.GetPrecedingWatermarkTime() < computeLastTime(arrive))
	})) {
		return current.hop.makeUnproven(pb.InconclusiveReason_records_incomplete)
	}
	site := Site{Kind: pb.SiteKind_at_hop, SwitchID: current.GetSwitchId(), Drop: j.getEvent(last).GetDrop()}
	if arrival := j.getEvent(arrive); IsTunnel(arrival.GetLink()) {
		site.PreviousSwitchID = arrival.GetPeer()
		if !j.hasCounterpart(steps, arrive) {
			return j.explainMissingLeave(steps, arrive)
		}
	}
	return Fate{Kind: pb.Fate_lost, Site: site}
}

// explainMissingLeave returns why the switch that arrive names has no leave for its packets.
func (j *Judge) explainMissingLeave(steps []*pb.Step, arrive *pb.Step) Fate {
	previous, current := j.findHop(j.getEvent(arrive).GetPeer()), j.getEpoch(arrive)
	earliest, latest := current.clock.Earliest(computeLastTime(arrive)), current.clock.Latest(computeLastTime(arrive))
	if j.getEvent(arrive).GetHopIndex() == 1 {
		return previous.checkWatermarkClocks(previous.explainMissingMark(current.clock.Earliest(arrive.GetFirstTime()), latest), earliest)
	}
	// The packets may have waited in the current switch long after previous had processed them.
	until := min(latest, j.findLatestArrival(steps, previous, j.getEvent(arrive).GetHopIndex()-1))
	if _, fate := j.findCoveringEpoch(previous, current.clock.Earliest(arrive.GetFirstTime()), latest, until); fate.Kind != pb.Fate_fate_unspecified {
		return previous.checkWatermarkClocks(fate, earliest)
	}
	// Without a gap or a restart, the hop was armed after the packets had entered it.
	switch {
	case slices.ContainsFunc(previous.epochs, (*epoch).hasAnyGap):
		return previous.makeUnproven(pb.InconclusiveReason_records_incomplete)
	case !previous.hasRestarted() && j.wasNotYetArmed(previous, DistantPast, latest-j.evidence.GetTransitBound()):
		return Fate{Kind: pb.Fate_discovery, Doubt: Doubt{Reason: pb.InconclusiveReason_hop_not_armed, SwitchID: previous.GetSwitchId()}}
	case previous.hasRestarted() || slices.ContainsFunc(previous.epochs, j.startsAfterFirstMark):
		return previous.makeUnproven(pb.InconclusiveReason_hop_restarted)
	}
	return previous.makeUnproven(pb.InconclusiveReason_hop_not_armed)
}

// findLatestArrival returns the collector's time by which the packets of steps had reached target at hopIndex, judging
// by the leave records of the hop before it. It is DistantFuture if there is none.
func (j *Judge) findLatestArrival(steps []*pb.Step, target *hop, hopIndex uint32) int64 {
	latest := DistantPast
	for _, step := range steps {
		if event := j.getEvent(step); event.GetKind() == pb.EventKind_leave && event.GetHopIndex()+1 == hopIndex && event.GetPeer() == target.GetSwitchId() {
			sender := j.getEpoch(step)
			transitTime, _ := j.findTransitTime(sender.GetSwitchId(), target.GetSwitchId())
			latest = max(latest, sender.clock.Latest(computeLastTime(step))+transitTime)
		}
	}
	if latest == DistantPast {
		return DistantFuture
	}
	return latest
}

// explainMissingMark returns why the first hop h has no leave for packets that it sent from since to until. It was
// armed when it marked them, however the clocks compare.
func (h *hop) explainMissingMark(since, until int64) Fate {
	current := h.findCurrentEpoch()
	if current == nil {
		return (&epoch{hop: h}).awaitWatermark(since, until)
	}
	switch {
	case current.GetConfirmed() && current.clock.Earliest(current.GetAgentStartTime()) > until:
		return h.makeUnproven(pb.InconclusiveReason_hop_restarted)
	case current.GetWatermark() == nil || current.clock.Earliest(current.GetWatermark().GetTime()) < until:
		return current.awaitWatermark(since, until)
	case h.hasRestarted():
		return h.makeUnproven(pb.InconclusiveReason_hop_restarted)
	}
	return h.makeUnproven(pb.InconclusiveReason_records_incomplete)
}

// judgeLink judges packets whose last record is a leave to a tunnel. The receiver's silence proves a loss only if
// it was armed, in one epoch, from before the sender's arrive until the transit bound after the leave, the mark
// was intact, and its watermark has passed that time.
func (j *Judge) judgeLink(steps []*pb.Step, leave *pb.Step) Fate {
	sender, event := j.getEpoch(leave), j.getEvent(leave)
	receiver := j.findHop(event.GetPeer())
	if event.GetMarkMissing() {
		fate := sender.hop.makeUnproven(pb.InconclusiveReason_mark_lost)
		fate.Doubt.Detail = "the packets left for " + event.GetPeer() + " without their mark"
		return fate
	}
	// The leave is logged after the send, so only the arrive gives a time before it.
	arrive := j.findStep(steps, leave, pb.EventKind_arrive)
	if !sender.GetConfirmed() || (arrive == nil && !sender.hasPassed(computeLastTime(leave))) {
		return sender.awaitWatermark(sender.clock.Earliest(leave.GetFirstTime()), sender.clock.Latest(computeLastTime(leave)))
	}
	if arrive == nil {
		return sender.hop.makeUnproven(pb.InconclusiveReason_records_incomplete)
	}
	if !sender.clock.IsKnown() {
		return sender.hop.makeUnproven(pb.InconclusiveReason_clock_uncertain)
	}
	transitTime, isSlowLink := j.findTransitTime(sender.GetSwitchId(), receiver.GetSwitchId())
	from := sender.clock.Earliest(j.findEarliestArrival(steps, arrive))
	until := sender.clock.Latest(computeLastTime(leave)) + transitTime
	covering, fate := j.findCoveringEpoch(receiver, from, sender.clock.Latest(computeLastTime(arrive)), until)
	switch {
	case covering == nil:
		return receiver.checkWatermarkClocks(fate, sender.clock.Earliest(computeLastTime(leave))+transitTime)
	case covering.hasGap(func(gap *pb.Gap) bool {
		return covering.clock.Latest(gap.GetLastTime()) >= from &&
			(gap.PrecedingWatermarkTime == nil || covering.clock.Earliest(gap.GetPrecedingWatermarkTime()) < until)
	}):
		return receiver.makeUnproven(pb.InconclusiveReason_records_incomplete)
	case slices.ContainsFunc(covering.GetWatermark().GetCorruptMarks(), func(span *pb.CorruptMarks) bool {
		return (span.GetFlowHash() == 0 || span.GetFlowHash() == leave.GetCorruptFlowHash()) && covering.clock.Latest(span.GetLastTime()) >= from
	}):
		fate = receiver.makeUnproven(pb.InconclusiveReason_mark_lost)
		fate.Doubt.Detail = "packets arrived with marks that failed their checksum"
		return fate
	case isSlowLink:
		return receiver.makeUnproven(pb.InconclusiveReason_transit_bound_exceeded)
	}
	return Fate{
		Kind: pb.Fate_lost, Site: Site{Kind: pb.SiteKind_before_hop, SwitchID: receiver.GetSwitchId(), PreviousSwitchID: sender.GetSwitchId()},
		MayBeStripped: !covering.hasCountedNothing(sender.GetSwitchId(), leave.GetCounterId(), from, until),
		Since:         sender.clock.Latest(leave.GetFirstTime()), Until: until,
	}
}

// findEarliestArrival returns the first time of any arrive in the visit of arrive. A duplicated packet has several.
func (j *Judge) findEarliestArrival(steps []*pb.Step, arrive *pb.Step) int64 {
	earliest := arrive.GetFirstTime()
	for _, step := range steps {
		if step.GetEpochIndex() == arrive.GetEpochIndex() && j.getEvent(step).GetHopIndex() == j.getEvent(arrive).GetHopIndex() {
			earliest = min(earliest, step.GetFirstTime())
		}
	}
	return earliest
}

// findTransitTime returns how long to wait for a packet on a link: the transit bound, or twice the longest transit
// if the link is known to exceed the bound.
func (j *Judge) findTransitTime(senderID, receiverID string) (transitTime int64, isSlowLink bool) {
	for _, link := range j.evidence.GetSlowLinks() {
		if link.GetFromSwitchId() == senderID && link.GetToSwitchId() == receiverID {
			return 2 * link.GetTransitTime(), true
		}
	}
	return j.evidence.GetTransitBound(), false
}

// judgeUnsentBytes judges the part of a datagram that has no record, because the guest itself fragmented it.
// The part is no loss if it provably never reached the first hop.
func (j *Judge) judgeUnsentBytes(first *pb.Step) Fate {
	origin := j.getEpoch(first)
	until := computeLastTime(first) + j.evidence.GetTransitBound()
	var fate Fate
	switch event := j.getEvent(first); {
	case event.GetKind() == pb.EventKind_arrive && IsTunnel(event.GetLink()):
		// The records of every earlier hop are missing.
		fate = j.explainMissingLeave(nil, first)
	case !origin.hasPassed(until):
		fate = origin.awaitWatermark(origin.clock.Earliest(first.GetFirstTime()), origin.clock.Latest(until))
	case event.GetHopIndex() != 0 || origin.hasAnyGap():
		fate = origin.hop.makeUnproven(pb.InconclusiveReason_records_incomplete)
	default:
		return Fate{Kind: pb.Fate_delivered}
	}
	fate.Doubt.LastSeenSwitchID = origin.GetSwitchId()
	return fate
}

// findCoveringEpoch returns the epoch of target that was armed before from and whose watermark has passed until.
// If there is none, it returns the fate of packets that were under way by latestStart. All times are the collector's.
func (j *Judge) findCoveringEpoch(target *hop, from, latestStart, until int64) (*epoch, Fate) {
	var armed *epoch
	for _, candidate := range target.epochs {
		if !candidate.GetConfirmed() || candidate.clock.Latest(candidate.GetArmedSince()) > from {
			continue
		}
		if candidate.GetWatermark() != nil && candidate.clock.Earliest(candidate.GetWatermark().GetTime()) >= until {
			return candidate, Fate{}
		}
		if armed == nil || candidate.isCurrent() {
			armed = candidate
		}
	}
	// An epoch that ended before the trace's first mark does not count as an arming of the path.
	if (armed == nil || !armed.isCurrent()) && j.wasNotYetArmed(target, from, latestStart) {
		return nil, Fate{Kind: pb.Fate_discovery, Doubt: Doubt{Reason: pb.InconclusiveReason_hop_not_armed, SwitchID: target.GetSwitchId()}}
	}
	if armed != nil {
		return nil, armed.awaitWatermark(from, until)
	}
	current := target.findCurrentEpoch()
	if current == nil || !current.GetConfirmed() {
		fate := target.makeUnproven(target.explainState())
		fate.Pending = target.GetState() == pb.ArmState_arming || target.GetState() == pb.ArmState_unreachable
		fate.Since, fate.Until = from, until
		return nil, fate
	}
	switch {
	case target.hasRestarted() || j.startsAfterFirstMark(current):
		return nil, target.makeUnproven(pb.InconclusiveReason_hop_restarted)
	case current.clock.Earliest(current.GetArmedSince()) > latestStart:
		return nil, target.makeUnproven(pb.InconclusiveReason_hop_not_armed)
	}
	return nil, target.makeUnproven(pb.InconclusiveReason_clock_uncertain)
}

// wasNotYetArmed reports whether target was unarmed from the trace's first mark until a time that lies between the
// collector's times earliest and latest, and armed later. The tolerance never covers a hop that was provably armed by then.
func (j *Judge) wasNotYetArmed(target *hop, earliest, latest int64) bool {
	return !j.missesFirstMark && slices.ContainsFunc(target.epochs, (*epoch).GetConfirmed) && slices.ContainsFunc(target.epochs, func(candidate *epoch) bool {
		// An epoch that ended before it was confirmed is known to be unarmed only until its last status.
		until := candidate.clock.Earliest(candidate.GetUnarmedUntil())
		if candidate.GetConfirmed() {
			if candidate.clock.Latest(candidate.GetArmedSince()) <= earliest {
				return false
			}
			until = candidate.clock.Earliest(candidate.GetArmedSince()) + discoveryTolerance
		}
		return (candidate.GetConfirmed() || candidate.UnarmedUntil != nil) && candidate.clock.Latest(candidate.GetUnarmedSince()) <= j.firstMarkTime && until > latest
	})
}

// startsAfterFirstMark reports whether the agent of candidate provably started while the trace was running.
func (j *Judge) startsAfterFirstMark(candidate *epoch) bool {
	return candidate.GetConfirmed() && candidate.clock.Earliest(candidate.GetAgentStartTime()) > j.latestFirstMarkTime
}

func (e *epoch) isCurrent() bool { return e.GetEpoch() == e.hop.GetCurrentEpoch() }

// hasPassed reports whether the epoch's watermark has passed hopTime.
func (e *epoch) hasPassed(hopTime int64) bool {
	return e.GetWatermark() != nil && e.GetWatermark().GetTime() >= hopTime
}

func (e *epoch) hasAnyGap() bool { return len(e.GetGaps()) > 0 }

// hasGap reports whether concerns is true of a gap among the records that the watermark covers.
func (e *epoch) hasGap(concerns func(*pb.Gap) bool) bool {
	return slices.ContainsFunc(e.GetGaps(), func(gap *pb.Gap) bool {
		return gap.GetFirstSequence() < e.GetWatermark().GetRecordCount() && concerns(gap)
	})
}

// awaitWatermark returns the fate of packets that need a later watermark of e.
func (e *epoch) awaitWatermark(since, until int64) Fate {
	if !e.isCurrent() && e.hop.GetCurrentEpoch() != 0 {
		if !slices.Contains(e.hop.epochs, e) && e.hop.mayHaveExpired() {
			// Only a grant names e, so no clock shows whether it ended in a restart.
			return e.hop.makeExpired()
		}
		return e.hop.makeUnproven(pb.InconclusiveReason_hop_restarted)
	}
	fate := e.hop.makeUnproven(pb.InconclusiveReason_records_incomplete)
	if e.hop.GetState() == pb.ArmState_unreachable {
		fate = e.hop.makeUnproven(pb.InconclusiveReason_hop_unreachable)
	}
	fate.Pending, fate.Since, fate.Until = true, since, until
	return fate
}

// checkWatermarkClocks returns fate with the reason clock_uncertain if it awaits a watermark of h for earliestUntil or
// later, and h has sent one that better clocks might have shown to suffice.
func (h *hop) checkWatermarkClocks(fate Fate, earliestUntil int64) Fate {
	if current := h.findCurrentEpoch(); fate.Pending && fate.Doubt.Reason == pb.InconclusiveReason_records_incomplete &&
		current != nil && current.GetWatermark() != nil && current.clock.Latest(current.GetWatermark().GetTime()) > earliestUntil+watermarkTolerance {
		fate.Doubt.Reason = pb.InconclusiveReason_clock_uncertain
	}
	return fate
}
