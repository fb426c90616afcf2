package proof

import (
	"iter"
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/internal/verdict/fact"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// Prover draws conclusions about packets from their records.
type Prover struct {
	// ProbePauseDuration is the pause that would show whether the probes have filled a queue, or 0. It is not stored.
	ProbePauseDuration time.Duration
	// For each direction of a wildcard, SharedLossCounts has the packets that are missing behind a source NAT, and BypassCounts
	// those that took a link without counters. They are not stored.
	SharedLossCounts, BypassCounts [pb.Direction_reply + 1]uint64

	*fact.Set
	// UnrecordedPremises lists those that were taken to hold because the evidence is too old to record them.
	UnrecordedPremises []PremiseName
	// firstVanishTimes has when the first packet that vanished on each link had left. Analyze fills it.
	firstVanishTimes map[vanishKey]fact.Time
	linkFacts        map[linkFactKey]*fact.Fact
}

// NewProver returns a Prover for evidence, which must not change afterwards, apart from its step groups and flows.
func NewProver(evidence *pb.Evidence) *Prover { return &Prover{Set: fact.NewSet(evidence)} }

// IsTunnel reports whether link connects two switches.
func IsTunnel(link pb.Link) bool { return link != pb.Link_vm_port && link != pb.Link_external_port }

// IsDelivery reports whether event hands a packet to a VM or to the outside of the cloud.
func IsDelivery(event *pb.Event) bool {
	return event.GetKind() == pb.EventKind_leave && !IsTunnel(event.GetLink())
}

// GetEvent returns the event of step.
func (p *Prover) GetEvent(step *pb.Step) *pb.Event { return p.Evidence.Events[step.GetEventIndex()] }

// GetEpoch returns the epoch that logged step.
func (p *Prover) GetEpoch(step *pb.Step) *fact.Epoch { return &p.Epochs[step.GetEpochIndex()] }

// GetInterval returns the times of the records of step.
func (p *Prover) GetInterval(step *pb.Step) fact.Interval {
	epoch := p.GetEpoch(step)
	return fact.Interval{Start: epoch.NewTime(step.GetFirstTime()), End: epoch.NewTime(step.GetFirstTime() + step.GetTimeSpan())}
}

func (p *Prover) isSameVisit(left, right *pb.Step) bool {
	return left.GetEpochIndex() == right.GetEpochIndex() && p.GetEvent(left).GetHopIndex() == p.GetEvent(right).GetHopIndex()
}

// getTransitTime returns how long to wait for a packet on a link: the transit bound, or twice the longest transit if
// the link is known to exceed the bound.
func (p *Prover) getTransitTime(sender, receiver *fact.Hop) int64 {
	if slow := receiver.FindLinkFact(fact.SlowLink, sender.GetSwitchId()); slow != nil {
		return 2 * slow.Duration
	}
	return p.Evidence.GetTransitBound()
}

type linkFactKey struct {
	kind             fact.Kind
	sender, receiver *fact.Hop
	detail           string
}

// senderDetails has the detail of each kind of fact that getLinkFact states about one switch.
var senderDetails = map[fact.Kind]string{
	fact.CopiesDiverged: DivergedCopiesDetail, fact.FloodUnreported: UnreportedFloodDetail, fact.ProbesUnsupported: UnsupportedProbesDetail,
	fact.CompactMarkUnread: UnreadCompactMarkDetail, fact.Stalled: stalledArrivalDetail, fact.RestartedEarlier: EarlierRestartDetail,
	fact.FalseMarks: FalseMarksDetail,
}

// getLinkFact returns one fact for all packets that lost their mark from sender to receiver. kind is fact.MarkRemoved or
// fact.MarksStripped. With a kind of senderDetails it is about sender alone.
func (p *Prover) getLinkFact(kind fact.Kind, sender, receiver *fact.Hop) *fact.Fact {
	key := linkFactKey{kind: kind, sender: sender, receiver: receiver}
	if p.linkFacts[key] != nil {
		return p.linkFacts[key]
	}
	if p.linkFacts == nil {
		p.linkFacts = map[linkFactKey]*fact.Fact{}
	}
	p.linkFacts[key] = &fact.Fact{Kind: kind, SwitchID: receiver.GetSwitchId(), PeerID: sender.GetSwitchId(), Valid: fact.Always, Detail: "the flow's packets arrive without their marks"}
	if kind == fact.MarkRemoved {
		p.linkFacts[key] = &fact.Fact{Kind: kind, SwitchID: sender.GetSwitchId(), Valid: fact.Always, Detail: "the packets left for " + receiver.GetSwitchId() + " without their mark"}
	}
	if detail, isAboutSender := senderDetails[kind]; isAboutSender {
		p.linkFacts[key] = &fact.Fact{Kind: kind, SwitchID: sender.GetSwitchId(), Valid: fact.Always, Detail: detail}
	}
	return p.linkFacts[key]
}

func (p *Prover) noteUnrecorded(name PremiseName) {
	if !slices.Contains(p.UnrecordedPremises, name) {
		p.UnrecordedPremises = append(p.UnrecordedPremises, name)
	}
}

// Conclude returns what happened to packets whose records are steps, which is not empty and is ordered by hop index.
// Where a step spans an interval, a loss is proven only if it is proven for every time in the interval.
func (p *Prover) Conclude(steps []*pb.Step) Conclusion {
	result := Conclusion{State: pb.Fate_delivered}
	for part := range p.ConcludeParts(steps) {
		if rankPart(&part) > rankPart(&result) {
			result = part
		}
	}
	return result
}

// ConcludeParts yields what happened to each part of fragmented packets, or once to whole ones. Every byte must be
// delivered, and the bytes between two fragment boundaries share their records.
func (p *Prover) ConcludeParts(steps []*pb.Step) iter.Seq[Conclusion] {
	return func(yield func(Conclusion) bool) {
		offsets := []uint32{0}
		for _, step := range steps {
			if event := p.GetEvent(step); event.GetFragmentLength() != 0 {
				offsets = append(offsets, event.GetFragmentOffset(), event.GetFragmentOffset()+event.GetFragmentLength())
			} else if event.GetFragmentOffset() != 0 {
				offsets = append(offsets, event.GetFragmentOffset())
			}
		}
		if len(offsets) == 1 {
			yield(p.concludeBytes(steps))
			return
		}
		slices.Sort(offsets)
		for _, offset := range slices.Compact(offsets) {
			covering := slices.DeleteFunc(slices.Clone(steps), func(step *pb.Step) bool { return !CoversOffset(p.GetEvent(step), offset) })
			part := Conclusion{State: pb.Fate_delivered}
			if len(covering) > 0 {
				part = p.concludeBytes(covering)
			} else if unsent := p.prove(neverSent, p.newQuestion(steps, steps[0])); unsent.State != pb.Fate_lost {
				part, part.Site = unsent, Site{Kind: pb.SiteKind_at_hop, SwitchID: unsent.GetLastSeenSwitchID()}
			}
			if !yield(part) {
				return
			}
		}
	}
}

// CoversOffset reports whether the record of event includes the byte of the IP payload at offset.
func CoversOffset(event *pb.Event, offset uint32) bool {
	return offset >= event.GetFragmentOffset() && (event.GetFragmentLength() == 0 || offset < event.GetFragmentOffset()+event.GetFragmentLength())
}

// rankPart orders the conclusions about a packet's parts: the highest is the packet's.
func rankPart(part *Conclusion) int {
	switch {
	case part.State == pb.Fate_lost:
		return 3
	case part.IsPending():
		return 2
	case part.State == pb.Fate_unproven:
		return 1
	}
	return 0
}

// concludeBytes concludes about one byte range, which all steps cover.
func (p *Prover) concludeBytes(steps []*pb.Step) (result Conclusion) {
	if slices.ContainsFunc(steps, (*pb.Step).GetIsCopy) {
		result = p.concludeCopies(steps)
	} else {
		result = p.concludePath(steps)
	}
	result = p.checkUnrecordedCopies(steps, result)
	if index := slices.IndexFunc(steps, (*pb.Step).GetMayBeDestination); index >= 0 && result.State == pb.Fate_lost {
		return p.prove(lostAtOtherPort, p.newQuestion(steps, steps[index]))
	}
	return result
}

// concludePath is concludeBytes for packets with one path. A sighting clears every earlier hop, so only the
// steps with the highest hop index can be where the bytes were lost. Each copy of a duplicated packet must be lost.
func (p *Prover) concludePath(steps []*pb.Step) Conclusion {
	if slices.ContainsFunc(steps, func(step *pb.Step) bool { return IsDelivery(p.GetEvent(step)) && !step.GetIsAtOtherPort() }) {
		return Conclusion{State: pb.Fate_delivered}
	}
	lastHopIndex := p.GetEvent(steps[len(steps)-1]).GetHopIndex()
	var result Conclusion
	for _, step := range slices.Backward(steps) {
		event := p.GetEvent(step)
		if event.GetHopIndex() != lastHopIndex {
			break
		}
		var claim []premise[packetQuestion]
		switch {
		case step.GetIsAtOtherPort() && event.GetKind() == pb.EventKind_leave && p.hasTunnelLeave(steps, step):
			continue
		case step.GetIsAtOtherPort() && event.GetKind() == pb.EventKind_leave:
			claim = lostAtOtherPort
		case event.GetKind() == pb.EventKind_leave:
			claim = lostOnLink
		case p.findLastStep(steps, step, pb.EventKind_leave) != nil:
			continue
		case event.GetKind() == pb.EventKind_error && !step.GetIsAtOtherPort():
			claim = loggedDrop
		case p.hasOwnDrop(steps, step):
			continue
		case event.GetKind() == pb.EventKind_error:
			claim = silentBesideCopy
		default:
			claim = silentAtHop
		}
		if result = p.prove(claim, p.newQuestion(steps, step)); result.State != pb.Fate_lost {
			break
		}
	}
	return result
}

// hasTunnelLeave reports whether the visit of sibling has a leave to a tunnel.
func (p *Prover) hasTunnelLeave(steps []*pb.Step, sibling *pb.Step) bool {
	return slices.ContainsFunc(steps, func(step *pb.Step) bool {
		return p.GetEvent(step).GetKind() == pb.EventKind_leave && IsTunnel(p.GetEvent(step).GetLink()) && p.isSameVisit(step, sibling)
	})
}

func (p *Prover) newQuestion(steps []*pb.Step, last *pb.Step) *packetQuestion {
	question := &packetQuestion{Prover: p, steps: steps, last: last, epoch: p.GetEpoch(last), arrive: p.findLastStep(steps, last, pb.EventKind_arrive)}
	if event := p.GetEvent(last); event.GetKind() == pb.EventKind_leave && IsTunnel(event.GetLink()) {
		question.receiver = p.GetHop(event.GetPeer())
	}
	return question
}

// prove returns the state lost if claim holds.
func (p *Prover) prove(claim []premise[packetQuestion], q *packetQuestion) Conclusion {
	event := p.GetEvent(q.last)
	conclusion := Conclusion{
		State: pb.Fate_lost, HopIndex: event.GetHopIndex(), Missing: findMissing(claim, q, p.noteUnrecorded),
		Site: Site{Kind: pb.SiteKind_at_hop, SwitchID: q.epoch.GetSwitchId(), Drop: event.GetDrop()},
	}
	if q.last.GetIsAtOtherPort() {
		conclusion.Site.Drop = nil
	}
	if q.receiver != nil {
		conclusion.Site = Site{Kind: pb.SiteKind_before_hop, SwitchID: q.receiver.GetSwitchId(), PreviousSwitchID: q.epoch.GetSwitchId()}
	} else if q.arrive != nil && IsTunnel(p.GetEvent(q.arrive).GetLink()) {
		conclusion.Site.PreviousSwitchID = p.GetEvent(q.arrive).GetPeer()
	}
	if conclusion.Missing.Premise != "" {
		conclusion.State = pb.Fate_unproven
	}
	if p.firstVanishTimes != nil && conclusion.IsOnLink() && conclusion.HasVanished() {
		key, start := q.getVanishKey(), p.GetInterval(q.last).Start
		if first, found := p.firstVanishTimes[key]; !found || start.Latest() < first.Latest() {
			p.firstVanishTimes[key] = start
		}
	}
	return conclusion
}

// findLastStep returns the last step of kind in the same visit as sibling, or nil.
func (p *Prover) findLastStep(steps []*pb.Step, sibling *pb.Step, kind pb.EventKind) *pb.Step {
	var found *pb.Step
	for _, step := range steps {
		if p.GetEvent(step).GetKind() == kind && p.isSameVisit(step, sibling) &&
			(found == nil || step.GetFirstTime()+step.GetTimeSpan() > found.GetFirstTime()+found.GetTimeSpan()) {
			found = step
		}
	}
	return found
}
