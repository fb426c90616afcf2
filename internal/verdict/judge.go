package verdict

import (
	"slices"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// Fate is what the evidence proves about a set of packets.
type Fate struct {
	Kind pb.Fate
	// Site is set if Kind is lost. It is also set if the packets vanished on a link and may only have lost their marks.
	Site Site
	// MayBeStripped is set on a loss on a link if no counter shows that the packets did not arrive unmarked.
	MayBeStripped bool
	// HopIndex is that of the last record of lost or unproven packets. It tells the visits of one switch apart.
	HopIndex uint32
	// Doubt is set if Kind is unproven or discovery.
	Doubt Doubt
	// Pending is set if Kind is unproven and a watermark of Doubt.SwitchID may still change that.
	Pending bool
	// CrossedUnarmedHop is set on delivered packets that passed a hop before it was first armed.
	CrossedUnarmedHop bool
	// Since and Until, on the collector's clock, are when the first pending packet was last seen and when the
	// awaited watermark can be issued. If Site is a link, they are when the first packet had left and when the last was due.
	Since, Until int64
}

// Site is where packets were lost.
type Site struct {
	Kind                       pb.SiteKind
	SwitchID, PreviousSwitchID string
	// Drop is nil unless the hop logged the loss.
	Drop *pb.Drop
}

// Doubt is why packets are unproven.
type Doubt struct {
	Reason pb.InconclusiveReason
	// SwitchID is the hop whose evidence is missing.
	SwitchID         string
	LastSeenSwitchID string
	Detail           string
}

// Equal reports whether f and other differ at most in their times.
func (f Fate) Equal(other Fate) bool {
	f.Since, f.Until = other.Since, other.Until
	return f == other
}

// Judge decides the fate of packets from their records. It reads every field of an Evidence except the trails.
type Judge struct {
	evidence *pb.Evidence
	epochs   []epoch
	hops     map[string]*hop
	// firstMarkTime is a lower bound on the time of the trace's first mark, on the collector's clock, and
	// latestFirstMarkTime an upper bound.
	firstMarkTime, latestFirstMarkTime int64
	// missesFirstMark is set if an unknown mark may precede firstMarkTime.
	missesFirstMark bool
}

type hop struct {
	*pb.HopEvidence
	epochs []*epoch
}

type epoch struct {
	*pb.EpochEvidence
	clock Clock
	hop   *hop
}

// NewJudge indexes evidence, which must not change afterwards, apart from its trails and flows.
func NewJudge(evidence *pb.Evidence) *Judge {
	j := &Judge{
		evidence: evidence, firstMarkTime: DistantFuture, latestFirstMarkTime: DistantFuture,
		epochs: make([]epoch, len(evidence.GetEpochs())), hops: make(map[string]*hop, len(evidence.GetHops())),
	}
	for _, hopEvidence := range evidence.GetHops() {
		j.hops[hopEvidence.GetSwitchId()] = &hop{HopEvidence: hopEvidence}
	}
	for index, epochEvidence := range evidence.GetEpochs() {
		current := &j.epochs[index]
		*current = epoch{
			EpochEvidence: epochEvidence, hop: j.findHop(epochEvidence.GetSwitchId()),
			clock: NewClock(epochEvidence.GetClockSamples(), evidence.GetClockErrorPpm()),
		}
		current.hop.epochs = append(current.hop.epochs, current)
		if epochEvidence.FirstRecordTime != nil && current.clock.IsKnown() {
			j.firstMarkTime = min(j.firstMarkTime, current.clock.Earliest(epochEvidence.GetFirstRecordTime()))
			j.latestFirstMarkTime = min(j.latestFirstMarkTime, current.clock.Latest(epochEvidence.GetFirstRecordTime()))
		}
	}
	for index, origin := range evidence.GetOrigins() {
		j.missesFirstMark = j.missesFirstMark || (origin.GetDirection() == pb.Direction_forward && j.lacksFirstMarkTime(index))
	}
	return j
}

// lacksFirstMarkTime reports whether the origin with originIndex may have marked, and the first epoch in which it did
// has no first record or no clock.
func (j *Judge) lacksFirstMarkTime(originIndex int) bool {
	for _, grant := range j.evidence.GetGrants() {
		if int(grant.GetOriginIndex()) != originIndex {
			continue
		}
		// A complete epoch without a record marked nothing.
		if first := j.findEpoch(j.evidence.Origins[originIndex].GetSwitchId(), grant.GetEpoch()); !first.GetIsComplete() || first.FirstRecordTime != nil {
			mayHaveMarked := !first.isCurrent() || FindSampler(first.hop.GetSamplers(), originIndex).GetMarkedCount() > 0
			return first.GetMissesFirstRecord() || ((first.FirstRecordTime == nil || !first.clock.IsKnown()) && mayHaveMarked)
		}
	}
	return false
}

// findHop returns the hop with switchID. A switch that the collector has not heard from counts as arming.
func (j *Judge) findHop(switchID string) *hop {
	found := j.hops[switchID]
	if found == nil {
		found = &hop{HopEvidence: &pb.HopEvidence{SwitchId: switchID, State: pb.ArmState_arming}}
		j.hops[switchID] = found
	}
	return found
}

func (j *Judge) getEvent(step *pb.Step) *pb.Event { return j.evidence.Events[step.GetEventIndex()] }

func (j *Judge) getEpoch(step *pb.Step) *epoch { return &j.epochs[step.GetEpochIndex()] }

func computeLastTime(step *pb.Step) int64 { return step.GetFirstTime() + step.GetTimeSpan() }

// IsTunnel reports whether link connects two switches.
func IsTunnel(link pb.Link) bool { return link != pb.Link_vm_port && link != pb.Link_external_port }

// IsDelivery reports whether event hands a packet to a VM or to the outside of the cloud.
func IsDelivery(event *pb.Event) bool {
	return event.GetKind() == pb.EventKind_leave && !IsTunnel(event.GetLink())
}

// JudgePackets returns the fate of packets whose records are steps, which is not empty and is ordered by hop index.
// Where a step spans a time interval, a loss is proven only if it is proven for every time in the interval.
func (j *Judge) JudgePackets(steps []*pb.Step) Fate {
	var offsets []uint32
	for _, step := range steps {
		if event := j.getEvent(step); event.GetFragmentLength() != 0 {
			offsets = append(offsets, event.GetFragmentOffset(), event.GetFragmentOffset()+event.GetFragmentLength())
		} else if event.GetFragmentOffset() != 0 {
			offsets = append(offsets, event.GetFragmentOffset())
		}
	}
	if offsets == nil {
		return j.judgeBytes(steps)
	}
	// Every byte of a fragmented packet must be delivered. Bytes between two fragment boundaries share their records.
	offsets = append(offsets, 0)
	slices.Sort(offsets)
	result := Fate{Kind: pb.Fate_delivered}
	covering := make([]*pb.Step, 0, len(steps))
	for _, offset := range slices.Compact(offsets) {
		covering = covering[:0]
		for _, step := range steps {
			if coversOffset(j.getEvent(step), offset) {
				covering = append(covering, step)
			}
		}
		var fate Fate
		if len(covering) > 0 {
			fate = j.judgeBytes(covering)
		} else {
			fate = j.judgeUnsentBytes(steps[0])
		}
		if rankFate(fate) > rankFate(result) {
			result = fate
		}
	}
	return result
}

func coversOffset(event *pb.Event, offset uint32) bool {
	return offset >= event.GetFragmentOffset() && (event.GetFragmentLength() == 0 || offset < event.GetFragmentOffset()+event.GetFragmentLength())
}

// rankFate orders the fates of a packet's parts: the highest is the packet's.
func rankFate(fate Fate) int {
	switch {
	case fate.Kind == pb.Fate_lost && !fate.MayBeStripped:
		return 6
	case fate.Kind == pb.Fate_lost:
		return 5
	case fate.Pending:
		return 4
	case fate.Kind == pb.Fate_unproven:
		return 3
	case fate.Kind == pb.Fate_discovery:
		return 2
	case fate.CrossedUnarmedHop:
		return 1
	}
	return 0
}

// judgeBytes judges one byte range, which all steps cover. A sighting clears every earlier hop, so only the steps
// with the highest hop index can be where the bytes were lost.
func (j *Judge) judgeBytes(steps []*pb.Step) Fate {
	for _, step := range slices.Backward(steps) {
		if IsDelivery(j.getEvent(step)) {
			return Fate{Kind: pb.Fate_delivered, CrossedUnarmedHop: j.crossesUnarmedHop(steps, nil)}
		}
	}
	lastHopIndex := j.getEvent(steps[len(steps)-1]).GetHopIndex()
	var result Fate
	for _, step := range slices.Backward(steps) {
		event := j.getEvent(step)
		if event.GetHopIndex() != lastHopIndex {
			break
		}
		var fate Fate
		switch {
		case event.GetKind() == pb.EventKind_leave:
			fate = j.judgeLink(steps, step)
		case j.findStep(steps, step, pb.EventKind_leave) != nil:
			continue
		case event.GetKind() == pb.EventKind_error || j.findStep(steps, step, pb.EventKind_error) == nil:
			fate = j.judgeHop(steps, step)
		default:
			continue
		}
		if fate.Kind != pb.Fate_lost {
			// One copy of a duplicated packet may still be delivered.
			fate.Doubt.LastSeenSwitchID, fate.HopIndex = j.getEpoch(step).GetSwitchId(), lastHopIndex
			return fate
		}
		if !result.MayBeStripped {
			result = fate
		}
	}
	result.HopIndex = lastHopIndex
	return result
}

// findStep returns the last step of kind in the same visit as sibling: the same epoch and hop index.
func (j *Judge) findStep(steps []*pb.Step, sibling *pb.Step, kind pb.EventKind) *pb.Step {
	hopIndex := j.getEvent(sibling).GetHopIndex()
	var found *pb.Step
	for _, step := range steps {
		if event := j.getEvent(step); step.GetEpochIndex() == sibling.GetEpochIndex() && event.GetKind() == kind &&
			event.GetHopIndex() == hopIndex && (found == nil || computeLastTime(step) > computeLastTime(found)) {
			found = step
		}
	}
	return found
}

// hasCounterpart reports whether the switch at the other end of the tunnel that step names logged the packets too.
func (j *Judge) hasCounterpart(steps []*pb.Step, step *pb.Step) bool {
	event := j.getEvent(step)
	kind, hopIndex := pb.EventKind_arrive, event.GetHopIndex()+1
	if event.GetKind() == pb.EventKind_arrive {
		kind, hopIndex = pb.EventKind_leave, event.GetHopIndex()-1
	}
	return slices.ContainsFunc(steps, func(other *pb.Step) bool {
		otherEvent := j.getEvent(other)
		return otherEvent.GetHopIndex() == hopIndex && otherEvent.GetKind() == kind &&
			otherEvent.GetPeer() == j.getEpoch(step).GetSwitchId() && j.getEpoch(other).GetSwitchId() == event.GetPeer()
	})
}

// crossesUnarmedHop reports whether a hop next to one of steps missed the packets because it was not yet armed.
// Unless switchIDs is nil, only those hops count.
func (j *Judge) crossesUnarmedHop(steps []*pb.Step, switchIDs []string) bool {
	return slices.ContainsFunc(steps, func(step *pb.Step) bool {
		event, clock, lastTime := j.getEvent(step), j.getEpoch(step).clock, computeLastTime(step)
		isFromFirstHop := event.GetKind() == pb.EventKind_arrive && event.GetHopIndex() == 1
		return event.GetKind() != pb.EventKind_error && IsTunnel(event.GetLink()) && !isFromFirstHop && !j.hasCounterpart(steps, step) &&
			(switchIDs == nil || slices.Contains(switchIDs, event.GetPeer())) &&
			j.wasNotYetArmed(j.findHop(event.GetPeer()), clock.Earliest(lastTime), clock.Latest(lastTime))
	})
}
