package tracer

import (
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/internal/verdict/fact"
	"github.com/curiocloud/hoptrace/internal/verdict/proof"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// analysisCache is what the tracer keeps of the latest analysis of the evidence.
type analysisCache struct {
	time time.Duration
	// change is the largest change of the evidence since.
	change  evidenceChange
	pending []pendingPremise
	// unreachableSwitchIDs are those that a direction's cause would give as hop_unreachable, although no premise waits for them.
	unreachableSwitchIDs []string
	// usedCounts has, for each grant, how many of its first IDs may have been used.
	usedCounts []uint32
	earlyEnd   earlyEnd
	// sampleCounts has the marks of each direction, without discovery packets. voidCounts has those of them that can prove
	// nothing, as when a reboot has destroyed their records.
	sampleCounts, voidCounts [pb.Direction_reply + 1]uint32
	// lossyReceiverIDs are those of the links on which packets have vanished.
	lossyReceiverIDs []string
	// otherReceiverIDs are the switches on the path that must have seen none of those packets.
	otherReceiverIDs []string
	// bypassedSwitchIDs is the result of proof.Analysis.ListBypassedSwitchIDs.
	bypassedSwitchIDs []string
	// unverifiedLinks lost marks that no counter covers, and have no proven loss.
	unverifiedLinks []proof.Site
	// hasLinkFailure is the result of that function.
	hasLinkFailure bool
	// probePauseDuration is that of the proof.Prover.
	probePauseDuration time.Duration
	// hasEndedPacket is set if a packet has come as far as it will, or as far as any record will show.
	hasEndedPacket, hasStrippedMarks bool
	// hasMixedFates is the result of that function.
	hasMixedFates  bool
	linkSuspicions [pb.Direction_reply + 1]linkSuspicion
	// hasProvenLoss is set if the verdict would name a site.
	hasProvenLoss bool
	// hasMissingPacket is set if a packet that was marked a transit bound before the latest round is not known to be delivered.
	hasMissingPacket bool
	// needsSighting is set if packets are unproven for good, unless a later hop has logged them.
	needsSighting bool
	// needsHints stays set once packets have gone missing that a hint may have seen. hintDueTime is from when the
	// watermarks of the hints cover those that vanished on a link.
	needsHints  bool
	hintDueTime time.Duration
	// backlogStart is when the first batch of a backlog has arrived since, and backlogEnd until when the others are
	// waited for. Both are 0 without one.
	backlogStart, backlogEnd time.Duration
}

// pendingPremise is the latest report that the premises need of one switch.
type pendingPremise struct {
	switchID string
	// dueTime is that of a fact.Result.
	dueTime time.Duration
	// hasVanished is set if it is the last step of naming a link.
	hasVanished bool
	// isAnswered is set once the switch has reported at or after dueTime.
	isAnswered bool
}

// evidenceAnalyzer requests the reports that the premises lack, and analyzes the evidence when they have come.
type evidenceAnalyzer struct{ *linkWatcher }

func (r *analysisCache) getUsedCount(grantIndex int, grant *pb.Grant) uint32 {
	if grantIndex < len(r.usedCounts) {
		return min(r.usedCounts[grantIndex], grant.GetPacketIds().GetCount())
	}
	return grant.GetPacketIds().GetCount()
}

func (r *analysisCache) isPending(switchID string) bool {
	return slices.ContainsFunc(r.pending, func(premise pendingPremise) bool { return premise.switchID == switchID })
}

// noteReport notes a status or a batch from switchID.
func (r *analysisCache) noteReport(now time.Duration, switchID string) {
	for index := range r.pending {
		if premise := &r.pending[index]; premise.switchID == switchID && premise.dueTime <= now {
			premise.isAnswered = true
		}
	}
}

func (r *analysisCache) addPending(missing *proof.Missing, hasVanished bool) {
	index := slices.IndexFunc(r.pending, func(premise pendingPremise) bool { return premise.switchID == missing.SwitchID })
	if index < 0 {
		index, r.pending = len(r.pending), append(r.pending, pendingPremise{switchID: missing.SwitchID, dueTime: unset})
	}
	premise := &r.pending[index]
	if premise.hasVanished = premise.hasVanished || hasVanished; missing.DueTime < fact.DistantFuture/2 {
		premise.dueTime = max(premise.dueTime, time.Duration(missing.DueTime))
	}
}

// summarize returns a Prover with the evidence so far, which shares messages with the tracer.
func (t *traceProgress) summarize() *proof.Prover {
	summary := &pb.Evidence{
		Tag: t.plan.GetTag(), PacketCap: t.plan.GetPacketCap(), TransitBound: int64(t.getTransitBound()),
		Probe: t.plan.GetProbe(), TraceReplies: t.plan.GetTraceReplies(), Grants: t.state.GetGrants(), DriverId: t.config.DriverID,
		SubmitTime: int64(t.config.SubmitTime), TracerOutages: t.outages, Hops: t.describeHops(),
		Window: int64(t.plan.GetWindow().AsDuration()), MarksPerSecond: t.plan.GetMarksPerSecond(), CloseTime: int64(t.now),
		Destinations: t.plan.GetDestinations(), SoleGatewayId: t.plan.GetSoleGatewayId(), WaitsForLoss: t.plan.GetWaitsForLoss(),
	}
	summary.HasResumedMarking, summary.MarginPauses = t.state.GetWithdrawnOriginCount() > 0, t.listMarginPauses()
	if t.state.GetRequestedEnd() == pb.EndCause_restored_from_backup {
		// It decides which records belong to a grant.
		summary.EndCause = pb.EndCause_restored_from_backup
	}
	if t.hasOmittedOrigins {
		summary.ReplyCoverage = &pb.ReplyCoverage{HasOmittedOrigins: true}
	}
	for _, o := range t.origins {
		summary.Origins = append(summary.Origins, o.Origin)
	}
	return t.log.Summarize(summary)
}

// updateAnalysis asks for the evidence that the trace needs, and analyzes it if it has changed and no more is about to
// come. It returns the evidence if it did.
func (a *evidenceAnalyzer) updateAnalysis() (summary *proof.Prover) {
	if a.requestEvidence(); !a.analysis.isStale() {
		return nil
	}
	if dueTime := a.computeAnalysisTime(); a.now < dueTime {
		a.wakeAt(dueTime)
		return nil
	}
	summary = a.summarize()
	a.analyze(summary)
	for _, s := range a.sessions {
		s.requests.fetchTime, s.requests.needsClockSample, s.requests.isAwaited = Never, false, false
	}
	a.requestEvidence()
	return summary
}

// analyze replaces the analysis, and stops marking if the answer is known.
func (a *evidenceAnalyzer) analyze(summary *proof.Prover) {
	analysis := summary.Analyze()
	a.analysis = analysisCache{time: a.now, needsHints: a.analysis.needsHints, hintDueTime: unset, probePauseDuration: summary.ProbePauseDuration}
	r := &a.analysis
	for index, grant := range summary.Evidence.GetGrants() {
		r.usedCounts = append(r.usedCounts, grant.GetPacketIds().GetCount()-analysis.UnusedCounts[index])
	}
	var missingCount uint64
	for _, sample := range analysis.Samples {
		r.sampleCounts[sample.Direction] = uint32(sample.MarkedCount - min(sample.MarkedCount, sample.CountPackets(pb.Fate_discovery)))
		if sample.Missing.State == fact.Pending {
			r.addPending(&sample.Missing, false)
		} else if sample.Missing.HasCause(fact.Unreachable) {
			r.unreachableSwitchIDs = append(r.unreachableSwitchIDs, sample.Missing.SwitchID)
		}
		for index := range sample.Groups {
			if group := &sample.Groups[index]; a.analyzeGroup(analysis, &sample, group) {
				missingCount += minRiseCount * uint64(group.Count)
			}
		}
	}
	r.hasLinkFailure, r.hasMixedFates = hasLinkFailure(analysis), hasMixedFates(analysis)
	if a.phase == marking && !a.isWildcard() {
		r.bypassedSwitchIDs = analysis.ListBypassedSwitchIDs()
	}
	a.awaitSilentLinks(analysis)
	a.awaitFingerprints()
	a.checkAddressHolders()
	// The path's counts omit the connections of a wildcard that have no mark, and those of its links and hops do not.
	var pathCount, sectionCount uint64
	for _, balance := range summary.Evidence.GetBalances() {
		count := balance.GetMissingCount()
		switch {
		case balance.GetScope() == pb.CountScope_path_scope:
			pathCount += count + balance.GetOverdueCount()
		case balance.GetScope() != pb.CountScope_span_scope && a.isWildcard():
			count += balance.GetUnaccountedCount()
			sectionCount += count
		default:
			continue
		}
		a.loss.hasCountedLoss[balance.GetDirection()] = a.loss.hasCountedLoss[balance.GetDirection()] || count >= minRiseCount
	}
	for direction, count := range summary.SharedLossCounts {
		sectionCount += count
		a.loss.hasCountedLoss[direction] = a.loss.hasCountedLoss[direction] || count >= minRiseCount
	}
	missingCount += max(pathCount, sectionCount)
	if a.phase == marking {
		a.noteMissingPackets(missingCount)
		a.noteBypassedPackets(summary.BypassCounts)
	}
	if a.phase == marking || a.lacksStopCause() {
		r.earlyEnd = a.findEarlyEnd(analysis)
	}
}

// awaitSilentLinks gives a link on which nothing arrives any more silentLinkTimeout to deliver its packets, although its
// premises hold. A small sample would otherwise end, and name a slow link, sooner than a full one.
func (a *evidenceAnalyzer) awaitSilentLinks(analysis *proof.Analysis) {
	firstTimes := map[string]time.Duration{}
	var silentIDs []string
	for _, sample := range analysis.Samples {
		for _, group := range sample.Groups {
			if !group.IsOnLink() || !group.HasVanished() {
				continue
			}
			last, receiverID := group.Steps[len(group.Steps)-1], group.Site.SwitchID
			leaveTime := time.Duration(analysis.GetInterval(last).Start.Latest())
			if firstTime, found := firstTimes[receiverID]; !found || leaveTime < firstTime {
				firstTimes[receiverID] = leaveTime
			}
			if last.GetMarkCheck() == pb.MarkCheck_nothing_arrived && !slices.Contains(silentIDs, receiverID) {
				silentIDs = append(silentIDs, receiverID)
			}
		}
	}
	for _, receiverID := range silentIDs {
		dueTime := firstTimes[receiverID] + a.getTransitBound() + timing.silentLinkTimeout
		if s := a.openSession(receiverID); s.state == pb.ArmState_armed && !s.hasWatermark(dueTime) &&
			// The premises must not wait for a watermark that may come too late for the verdict.
			(dueTime < a.computeDueTime()-timing.answerTimeout || !a.analysis.isPending(receiverID)) {
			a.analysis.addPending(&proof.Missing{Result: fact.Result{SwitchID: receiverID, DueTime: int64(dueTime)}}, true)
		}
	}
}

// analyzeGroup adds what group needs to the analysis, and reports whether its packets have gone missing.
func (a *evidenceAnalyzer) analyzeGroup(analysis *proof.Analysis, sample *proof.Sample, group *proof.Group) (isMissing bool) {
	r, isMarkLost := &a.analysis, group.Missing.GetReason() == pb.InconclusiveReason_mark_lost
	isMissing = group.HasVanished() || isMarkLost
	r.hasEndedPacket = r.hasEndedPacket || isMissing || group.State == pb.Fate_delivered
	r.hasProvenLoss = r.hasProvenLoss || group.State == pb.Fate_lost
	r.hasStrippedMarks = r.hasStrippedMarks || group.Missing.HasCause(fact.MarksStripped)
	if isMissing {
		a.noteLossSign(a.now)
	}
	if group.HasVanished() && group.IsOnLink() && !slices.Contains(r.lossyReceiverIDs, group.Site.SwitchID) {
		r.lossyReceiverIDs = append(r.lossyReceiverIDs, group.Site.SwitchID)
		for _, hop := range analysis.ListAlternateReceivers(group.Steps[len(group.Steps)-1]) {
			r.otherReceiverIDs = append(r.otherReceiverIDs, hop.GetSwitchId())
		}
	}
	r.hasMissingPacket = r.hasMissingPacket || isMissing || (group.State == pb.Fate_unproven && group.Steps != nil &&
		time.Duration(analysis.GetInterval(group.Steps[0]).Start.Earliest()) < a.loss.roundTime-a.getTransitBound())
	// Records that are still at the hops may show replaced packets to be lost.
	if group.State != pb.Fate_unproven && !analysis.IsReplaced(group) {
		return isMissing
	}
	if group.IsOnLink() && !isMarkLost {
		r.hintDueTime = max(r.hintDueTime, time.Duration(analysis.GetInterval(group.Steps[len(group.Steps)-1]).End.Latest())+a.getTransitBound())
	}
	switch {
	case group.IsPending():
		r.addPending(&group.Missing, group.HasVanished())
		a.awaitEchoes(analysis, group)
		r.needsHints = r.needsHints || group.HasVanished() || group.Missing.HasCause(fact.Unreachable)
	case group.IsUnverified() && slices.ContainsFunc(sample.Groups, func(other proof.Group) bool {
		return other.Site == group.Site && (other.State == pb.Fate_lost || other.AwaitsOtherReceivers())
	}):
	case !isMarkLost:
		r.needsSighting, r.needsHints = true, true
		if group.Steps != nil && group.Missing.HasCause(fact.Restarted) {
			r.voidCounts[sample.Direction] += uint32(group.Count)
		} else if group.Steps != nil && group.State == pb.Fate_unproven {
			r.hasEndedPacket = true
		}
		if group.IsUnverified() && !slices.Contains(r.unverifiedLinks, group.Site) {
			r.unverifiedLinks = append(r.unverifiedLinks, group.Site)
		}
	}
	return isMissing
}
