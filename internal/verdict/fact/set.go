package fact

import (
	"slices"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// Set is the facts of one trace. It reads every field of an Evidence except the step groups and flows.
type Set struct {
	Evidence *pb.Evidence
	// Epochs has the order of Evidence.Epochs.
	Epochs []Epoch
	// Hints are the switches that no packet is known to have been sent to.
	Hints   []*Hop
	hops    map[string]*Hop
	outages []*Fact
}

// NewSet derives the facts of evidence, which must not change afterwards, apart from its step groups and flows.
func NewSet(evidence *pb.Evidence) *Set {
	s := &Set{Evidence: evidence, Epochs: make([]Epoch, len(evidence.GetEpochs())), hops: make(map[string]*Hop, len(evidence.GetHops()))}
	for _, reported := range evidence.GetHops() {
		hop := &Hop{HopEvidence: reported}
		if s.hops[reported.GetSwitchId()] = hop; reported.GetIsHint() {
			s.Hints = append(s.Hints, hop)
		}
	}
	// runningTime is a time at which the trace had provably been submitted.
	runningTime := DistantFuture
	for index, reported := range evidence.GetEpochs() {
		epoch := &s.Epochs[index]
		*epoch = Epoch{EpochEvidence: reported, Hop: s.GetHop(reported.GetSwitchId()), Clock: NewClock(reported.GetClockSamples(), evidence.GetClockErrorPpm())}
		epoch.Hop.Epochs = append(epoch.Hop.Epochs, epoch)
		for _, sample := range reported.GetClockSamples() {
			runningTime = min(runningTime, sample.GetRequestTime())
		}
	}
	for _, grant := range evidence.GetGrants() {
		s.addGrantedEpoch(grant)
	}
	runningTime = min(runningTime, s.findFirstRecordTime())
	for _, outage := range evidence.GetTracerOutages() {
		s.outages = append(s.outages, &Fact{Kind: TracerDown, Valid: Interval{NewCollectorTime(outage.GetStart()), NewCollectorTime(outage.GetEnd())}})
	}
	for _, hop := range s.hops {
		hop.addStateFacts()
		for _, epoch := range hop.Epochs {
			epoch.addStartFacts(runningTime)
			epoch.addStallFacts(s.Applies(AllStalls))
			epoch.addWatermarkFacts()
		}
	}
	for _, link := range evidence.GetSlowLinks() {
		s.GetHop(link.GetToSwitchId()).add(Fact{Kind: SlowLink, PeerID: link.GetFromSwitchId(), Valid: Always, Duration: link.GetTransitTime()})
	}
	return s
}

// findFirstRecordTime returns a time by which the trace had marked a packet, or DistantFuture. A claim may give a later hop the
// earlier record of an equal packet of another trace, so that counts only if the first hop's records have no date.
func (s *Set) findFirstRecordTime() int64 {
	grants, firstTime := s.Evidence.GetGrants(), DistantFuture
	isDated := func(epoch *Epoch) bool { return epoch.FirstRecordTime != nil && epoch.Clock.IsKnown() }
	needsGrant := s.Applies(EarlierClaims) && len(grants) > 0 && isDated(s.GetGrantedEpoch(grants[0]))
	for index := range s.Epochs {
		epoch := &s.Epochs[index]
		if epoch.FirstRecordTime != nil && (!needsGrant || slices.ContainsFunc(grants, func(grant *pb.Grant) bool { return grant.GetEpoch() == epoch.GetEpoch() })) {
			firstTime = min(firstTime, epoch.Clock.Latest(epoch.GetFirstRecordTime()))
		}
	}
	return firstTime
}

// GetHop returns the switch with switchID. One that the collector has not heard from counts as arming.
func (s *Set) GetHop(switchID string) *Hop {
	hop := s.hops[switchID]
	if hop == nil {
		hop = &Hop{HopEvidence: &pb.HopEvidence{SwitchId: switchID, State: pb.ArmState_arming}}
		s.hops[switchID] = hop
	}
	return hop
}

// GetGrantedEpoch returns the epoch that grant, which belongs to the evidence, is bound to.
func (s *Set) GetGrantedEpoch(grant *pb.Grant) *Epoch {
	for _, epoch := range s.GetHop(s.Evidence.Origins[grant.GetOriginIndex()].GetSwitchId()).Epochs {
		if epoch.GetEpoch() == grant.GetEpoch() {
			return epoch
		}
	}
	return nil
}

// addGrantedEpoch adds an empty epoch if the collector knows the one of grant from nothing else.
func (s *Set) addGrantedEpoch(grant *pb.Grant) {
	if s.GetGrantedEpoch(grant) == nil {
		hop := s.GetHop(s.Evidence.Origins[grant.GetOriginIndex()].GetSwitchId())
		hop.Epochs = append(hop.Epochs, &Epoch{EpochEvidence: &pb.EpochEvidence{SwitchId: hop.GetSwitchId(), Epoch: grant.GetEpoch()}, Hop: hop})
	}
}

// IsRestored reports whether the grants are those of a backup. Their IDs may have gone to other samplers since.
func (s *Set) IsRestored() bool { return s.Evidence.GetEndCause() == pb.EndCause_restored_from_backup }

// FindCause returns a fact of kind about any switch that has an epoch, or nil.
func (s *Set) FindCause(kind Kind) *Fact {
	for index := range s.Epochs {
		if cause := s.Epochs[index].Hop.FindCause(Always, kind); cause != nil {
			return cause
		}
	}
	return nil
}

// FindOutage returns the last TracerDown fact that may overlap interval, or nil.
func (s *Set) FindOutage(interval Interval) *Fact {
	for _, outage := range slices.Backward(s.outages) {
		if outage.Valid.MayOverlap(interval) {
			return outage
		}
	}
	return nil
}

// addStateFacts adds what the latest status says.
func (h *Hop) addStateFacts() {
	switch h.GetState() {
	case pb.ArmState_unreachable:
		h.add(Fact{Kind: Unreachable, Valid: Always, Duration: h.GetUnreachableDuration(), Detail: h.GetError(), IsLocal: h.GetIsCollectorFailure()})
	case pb.ArmState_refused:
		h.add(Fact{Kind: Refused, Valid: Always, Detail: h.GetError()})
	}
}

// addStartFacts adds when e was armed, and why it was not before.
func (e *Epoch) addStartFacts(runningTime int64) {
	if !e.GetConfirmed() && e.UnarmedUntil == nil {
		// No status of e is held.
		return
	}
	before := Interval{Always.Start, e.NewTime(e.GetUnarmedUntil())}
	if e.GetConfirmed() {
		before.End = e.NewTime(e.GetArmedSince())
		e.Hop.add(Fact{Kind: Armed, Epoch: e, Valid: Interval{before.End, Always.End}})
	}
	e.Hop.add(Fact{Kind: Unarmed, Epoch: e, Valid: before})
	if !e.GetConfirmed() && !e.HasEnded() {
		before = Always
	}
	hasPredecessor := !e.HasEnded() && len(e.Hop.Epochs) > 1
	hasDiscardedTrace := e.GetUnarmedSince() > e.GetAgentStartTime()
	switch {
	case e.Clock.Earliest(e.GetAgentStartTime()) > runningTime || (hasPredecessor && !hasDiscardedTrace):
		e.Hop.add(Fact{Kind: Restarted, Epoch: e, Valid: before})
	case hasPredecessor:
		e.Hop.add(Fact{Kind: Expired, Epoch: e, Valid: before, Detail: "it no longer had the trace's records when a collector asked for them"})
	}
}

// addWatermarkFacts adds what the watermark of e covers, and the exceptions that it declares.
func (e *Epoch) addWatermarkFacts() {
	watermark := e.GetWatermark()
	for _, gap := range e.GetGaps() {
		if watermark != nil && gap.GetFirstSequence() >= watermark.GetRecordCount() {
			// The gap concerns only packets that no premise is proven for yet.
			continue
		}
		valid := Interval{Always.Start, e.NewTime(gap.GetLastTime())}
		if gap.PrecedingWatermarkTime != nil {
			valid.Start = e.NewTime(gap.GetPrecedingWatermarkTime())
		}
		e.Hop.add(Fact{Kind: Overflowed, Epoch: e, Valid: valid, LacksOnlyOutcomes: gap.GetLacksOnlyOutcomes(), IsUnobserved: gap.GetIsUnobserved()})
	}
	if watermark == nil {
		return
	}
	end := e.NewTime(watermark.GetTime())
	e.Hop.add(Fact{Kind: Processed, Epoch: e, Valid: Interval{Always.Start, end}})
	if e.CorruptMarksSince != nil {
		e.Hop.add(Fact{Kind: CorruptionListed, Epoch: e, Valid: Interval{e.NewTime(e.GetCorruptMarksSince()), end}})
	}
	for _, span := range watermark.GetCorruptMarks() {
		// A packet may have waited in the switch for any time before its mark was read.
		e.Hop.add(Fact{
			Kind: CorruptMarks, Epoch: e, FlowHash: span.GetFlowHash(), Valid: Interval{Always.Start, e.NewTime(span.GetLastTime())},
			Detail: "packets arrived with marks that failed their checksum",
		})
	}
}

// addStallFacts adds the stalls of the sampler that has reported the longest time. With includesOthers it also adds
// those of other samplers at other times.
func (e *Epoch) addStallFacts(includesOthers bool) {
	var stalls, all []*pb.Interval
	for index := range len(e.GetWatermark().GetSamplers()) + len(e.Hop.GetSamplers()) {
		var sampler *pb.SamplerStatus
		if count := len(e.GetWatermark().GetSamplers()); index < count {
			sampler = e.Watermark.Samplers[index]
		} else if e.GetEpoch() == e.Hop.GetCurrentEpoch() {
			sampler = e.Hop.Samplers[index-count]
		}
		if all = append(all, sampler.GetStalls()...); sumDurations(sampler.GetStalls()) > sumDurations(stalls) {
			stalls = sampler.GetStalls()
		}
	}
	for _, other := range all {
		if includesOthers && !slices.ContainsFunc(stalls, func(stall *pb.Interval) bool {
			return stall.GetStart() <= other.GetEnd() && other.GetStart() <= stall.GetEnd()
		}) {
			stalls = append(slices.Clip(stalls), other)
		}
	}
	for _, stall := range stalls {
		e.Hop.add(Fact{
			Kind: Stalled, Epoch: e, Valid: Interval{e.NewTime(stall.GetStart()), e.NewTime(stall.GetEnd())}, Duration: stall.GetEnd() - stall.GetStart(),
		})
	}
}

func sumDurations(intervals []*pb.Interval) (sum int64) {
	for _, interval := range intervals {
		sum += interval.GetEnd() - interval.GetStart()
	}
	return sum
}
