// Package verdict words the conclusions of package proof as a verdict, and checks a stored one against its evidence.
// It has no I/O, clock or goroutine.
package verdict

import (
	"cmp"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/internal/util/packetset"
	"github.com/curiocloud/hoptrace/internal/verdict/fact"
	"github.com/curiocloud/hoptrace/internal/verdict/proof"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	// missProbability is the chance with which a clean sample misses independent loss at its excluded_loss_rate.
	missProbability = 0.05
	// An unproven group decides the outcome if it is more than minorLossDivisor times as large as all proven losses.
	minorLossDivisor = 10
	// An agent that polls the counters of its NIC learns of a discard up to maxDiscardReportDelay later.
	maxDiscardReportDelay = int64(2 * time.Second)
)

// Decide returns the verdict of evidence, which must be well formed (see Verify).
func Decide(evidence *pb.Evidence) *pb.Verdict { return Build(proof.Analyze(evidence)) }

// Build returns the verdict of analysis.
func Build(analysis *proof.Analysis) *pb.Verdict {
	evidence := analysis.Evidence
	result := &pb.Verdict{
		EndCause: evidence.GetEndCause(), Probe: evidence.GetProbe(), TransitBound: durationpb.New(time.Duration(evidence.GetTransitBound())),
	}
	if analysis.Applies(fact.QualifiedResults) {
		result.FormatVersion = evidence.GetFormatVersion()
	}
	for index := range analysis.Samples {
		result.Directions = append(result.Directions, buildDirection(analysis, &analysis.Samples[index]))
	}
	deciding := result.Directions[0]
	if replies := result.Directions[len(result.Directions)-1]; rankDirection(replies) > rankDirection(deciding) && !analysis.LeavesOutcomeToForward(&analysis.Samples[1]) {
		deciding = replies
	}
	result.Outcome, result.Reason, result.Direction = deciding.GetOutcome(), deciding.GetCause().GetReason(), deciding.GetDirection()
	if len(deciding.GetLossSites()) == 0 {
		return result
	}
	result.Outcome, result.Reason = getSiteOutcome(deciding.LossSites[0]), pb.InconclusiveReason_inconclusive_reason_unspecified
	var lostCount uint32
	for _, direction := range result.Directions {
		lostCount += direction.GetLostCount()
	}
	for _, direction := range result.Directions {
		if findDominantUncertainty(direction, lostCount) != nil {
			result.Outcome, result.Reason, result.Direction = pb.Outcome_inconclusive, direction.GetCause().GetReason(), direction.GetDirection()
			break
		}
	}
	return result
}

// rankDirection orders directions by how much they decide the outcome: the largest loss, then unproven packets or a
// missing sample, then no loss.
func rankDirection(direction *pb.DirectionResult) int {
	switch {
	case len(direction.GetLossSites()) > 0:
		return math.MaxUint16 + int(countLargestSite(direction))
	case direction.GetOutcome() == pb.Outcome_no_loss:
		return 1
	}
	return 2 + int(direction.GetCause().GetPacketCount())
}

func countLargestSite(direction *pb.DirectionResult) uint32 {
	if len(direction.GetLossSites()) == 0 {
		return 0
	}
	return direction.LossSites[0].GetPacketCount()
}

func getSiteOutcome(site *pb.LossSite) pb.Outcome {
	if site.GetDrop().GetReason() == pb.DropReason_acl_deny {
		return pb.Outcome_denied
	}
	return pb.Outcome_dropped
}

// findDominantUncertainty returns a group of packets beside which lostCount proven losses are minor, or nil. IDs that may
// be unused are no packets, and those that vanished at a proven site are no other group.
func findDominantUncertainty(direction *pb.DirectionResult, lostCount uint32) *pb.Uncertainty {
	for _, group := range direction.GetUncertainties() {
		if group.GetPacketCount() > minorLossDivisor*lostCount && group.GetLastSeenSwitchId() != "" && !slices.ContainsFunc(direction.GetLossSites(), func(site *pb.LossSite) bool {
			return group.GetReason() == pb.InconclusiveReason_mark_unverified && site.GetKind() == pb.SiteKind_before_hop &&
				site.GetSwitchId() == group.GetSwitchId() && site.GetPreviousSwitchId() == group.GetLastSeenSwitchId()
		}) {
			return group
		}
	}
	return nil
}

func buildDirection(analysis *proof.Analysis, sample *proof.Sample) *pb.DirectionResult {
	result := &pb.DirectionResult{Direction: sample.Direction, MatchedCount: sample.MatchedCount, MarkedCount: uint32(sample.MarkedCount)}
	sites, uncertainties := make([]*pb.LossSite, len(sample.Groups)), make([]*pb.Uncertainty, len(sample.Groups))
	for index := range sample.Groups {
		switch group := &sample.Groups[index]; group.State {
		case pb.Fate_delivered:
			result.DeliveredCount += uint32(group.Count)
			result.DeliveredSizes = extendSizes(result.DeliveredSizes, group.Steps[0])
		case pb.Fate_discovery:
			if !isUnusedDiscovery(analysis, group) {
				result.DiscoveryCount += uint32(group.Count)
			}
		case pb.Fate_lost:
			result.LostCount += uint32(group.Count)
			sites[index] = addLossSite(analysis, result, group)
		default:
			result.UnprovenCount += uint32(group.Count)
			uncertainties[index] = addUncertainty(analysis, result, group)
		}
	}
	slices.SortStableFunc(result.LossSites, func(left, right *pb.LossSite) int { return cmp.Compare(right.PacketCount, left.PacketCount) })
	slices.SortStableFunc(result.Uncertainties, func(left, right *pb.Uncertainty) int { return cmp.Compare(right.PacketCount, left.PacketCount) })
	for index, nodeIndexes := range buildPath(analysis, result, sample) {
		group := &sample.Groups[index]
		causeIndex := max(0, slices.Index(result.LossSites, sites[index]), slices.Index(result.Uncertainties, uncertainties[index]))
		addPacketGroup(result, &pb.PacketGroup{Fate: group.State, NodeIndexes: nodeIndexes, CauseIndex: uint32(causeIndex), MayBeUnused: isUnusedDiscovery(analysis, group)}, group.PacketIDs)
	}
	result.LostFlows = listLostFlows(analysis, result)
	decideOutcome(analysis, result, sample)
	nameUnmarkedSites(analysis, result, sample)
	describeUnderlay(analysis, result, sample)
	if analysis.Applies(fact.QualifiedResults) {
		describeCapabilities(result, sample)
	}
	result.IsFromOutside = analysis.Applies(fact.DetailedResults) && sample.Direction == pb.Direction_forward &&
		slices.ContainsFunc(sample.Origins, func(origin fact.Sampling) bool { return origin.GetPort() == agent.ExternalPortName })
	describeEnds(analysis, result, sample)
	compareSizes(analysis, result, sample)
	result.KeepsDestinationAddresses = keepsDestinationAddresses(analysis, sample)
	if analysis.Applies(fact.SampleDescribed) {
		describeSample(analysis, result, sample)
	}
	return result
}

// isUnusedDiscovery reports whether group has left the sample and is IDs that may never have been used, which marked_count leaves out.
func isUnusedDiscovery(analysis *proof.Analysis, group *proof.Group) bool {
	return analysis.Applies(fact.DetailedResults) && group.State == pb.Fate_discovery && group.MayBeUnused
}

func decideOutcome(analysis *proof.Analysis, result *pb.DirectionResult, sample *proof.Sample) {
	result.Outcome = pb.Outcome_inconclusive
	dominant, endCause := findDominantUncertainty(result, result.GetLostCount()), analysis.Evidence.GetEndCause()
	switch {
	case len(result.LossSites) > 0 && dominant == nil:
		result.Outcome = getSiteOutcome(result.LossSites[0])
	case len(result.LossSites) > 0:
		result.Cause = proto.CloneOf(dominant)
	case endCause == pb.EndCause_restored_from_backup:
		result.Cause = &pb.Uncertainty{Reason: pb.InconclusiveReason_store_restored}
	case sample.Missing.Premise == "" && !sample.HasNoTraffic:
		result.Outcome = pb.Outcome_no_loss
		// Rounding keeps the value equal on processors whose math.Pow differs in the last bit.
		result.ExcludedLossRate = math.Ceil(1e6*(1-math.Pow(missProbability, 1/float64(result.GetDeliveredCount())))) / 1e6
	case endCause == pb.EndCause_cancel_requested && !isUnreachable(dominant):
		result.Cause = &pb.Uncertainty{Reason: pb.InconclusiveReason_cancelled}
	case len(result.Uncertainties) > 0:
		result.Cause = proto.CloneOf(result.Uncertainties[0])
	case sample.HasNoTraffic:
		result.Cause = &pb.Uncertainty{Reason: pb.InconclusiveReason_no_traffic, SwitchId: sample.Origins[len(sample.Origins)-1].GetSwitchId()}
	default:
		result.Cause = cmp.Or(findProbeObstacle(analysis), describeMissing(analysis, sample.Missing))
	}
}

func isUnreachable(group *pb.Uncertainty) bool {
	return group.GetReason() == pb.InconclusiveReason_hop_unreachable
}

func isSameSite(left, right *pb.LossSite) bool {
	return left.GetKind() == right.GetKind() && left.GetSwitchId() == right.GetSwitchId() && proto.Equal(left.GetDrop(), right.GetDrop()) &&
		(left.GetKind() == pb.SiteKind_at_hop || left.GetPreviousSwitchId() == right.GetPreviousSwitchId())
}

func newLossSite(site proof.Site) *pb.LossSite {
	if site.Drop.GetReason() == pb.DropReason_drop_reason_unspecified {
		site.Drop = &pb.Drop{Reason: pb.DropReason_unknown}
	}
	return &pb.LossSite{Kind: site.Kind, SwitchId: site.SwitchID, PreviousSwitchId: site.PreviousSwitchID, Drop: site.Drop}
}

func findOrAddSite(result *pb.DirectionResult, proven proof.Site) *pb.LossSite {
	site := newLossSite(proven)
	if index := slices.IndexFunc(result.LossSites, func(other *pb.LossSite) bool { return isSameSite(other, site) }); index >= 0 {
		site = result.LossSites[index]
	} else {
		result.LossSites = append(result.LossSites, site)
	}
	if site.PreviousSwitchId != proven.PreviousSwitchID {
		site.PreviousSwitchId = ""
	}
	return site
}

func addLossSite(analysis *proof.Analysis, result *pb.DirectionResult, group *proof.Group) *pb.LossSite {
	site := findOrAddSite(result, group.Site)
	if group.IsOnLink() && analysis.Applies(fact.DetailedResults) {
		site.ArrivalTimeout = getArrivalTimeout(analysis)
	}
	if site.RefusedPacket == nil {
		site.RefusedPacket = findRefusedPacket(analysis, group)
	}
	site.PacketCount += uint32(group.Count)
	site.PacketIds = packetset.Set(site.PacketIds).Union(group.PacketIDs)
	site.Sizes = extendSizes(site.Sizes, group.Steps[0])
	sent := fact.Interval{Start: analysis.GetInterval(group.Steps[0]).Start, End: analysis.GetInterval(group.Steps[len(group.Steps)-1]).End}
	site.ReceiverNicDropped = site.ReceiverNicDropped || (group.IsOnLink() && hasNICDropped(analysis, group.Site.SwitchID, sent))
	return site
}

// hasNICDropped reports whether the NIC of receiverID discarded packets between the start of sent and the latest time at which a
// packet from its end could arrive.
func hasNICDropped(analysis *proof.Analysis, receiverID string, sent fact.Interval) bool {
	markTime, reportTime := sent.Start, sent.End.Add(analysis.Evidence.GetTransitBound()+maxDiscardReportDelay)
	return slices.ContainsFunc(analysis.GetHop(receiverID).Epochs, func(receiving *fact.Epoch) bool {
		watermark := receiving.GetWatermark()
		periods := watermark.GetReceiveDropPeriods()
		if len(periods) == 0 && watermark.GetReceiveDropCount() > 0 {
			periods = []*pb.Interval{{Start: watermark.GetLastReceiveDropTime(), End: watermark.GetLastReceiveDropTime()}}
		}
		return slices.ContainsFunc(periods, func(period *pb.Interval) bool {
			return !receiving.NewTime(period.GetEnd()).Precedes(markTime) && (!analysis.Applies(fact.DetailedResults) || !reportTime.Precedes(receiving.NewTime(period.GetStart())))
		})
	})
}

func addUncertainty(analysis *proof.Analysis, result *pb.DirectionResult, group *proof.Group) *pb.Uncertainty {
	missing := group.Missing
	if analysis.Applies(fact.DetailedResults) && missing.State == fact.Pending && group.Steps != nil {
		// The report on the first packet of the group has been due for that much longer.
		missing.DueTime -= group.Steps[len(group.Steps)-1].GetTimeSpan()
	}
	added := describeMissing(analysis, missing)
	added.LastSeenSwitchId, added.ExitPort = group.GetLastSeenSwitchID(), findOtherExit(analysis, group)
	if analysis.Applies(fact.DetailedResults) && group.AwaitsOtherReceivers() && added.GetSwitchId() != "" && added.GetSwitchId() != group.Site.SwitchID &&
		(added.GetReason() == pb.InconclusiveReason_hop_not_armed ||
			analysis.GetHop(added.GetSwitchId()).GetFailoverGroupMask()&analysis.GetHop(group.Site.SwitchID).GetFailoverGroupMask() != 0) {
		added.AddressedSwitchId = group.Site.SwitchID
	}
	if group.MayBeUnused {
		added.Detail = cmp.Or(added.Detail, "it has not reported which of its granted packet IDs it used")
	} else if group.Steps == nil {
		// The first hop has reported that it marked them.
		added.LastSeenSwitchId = analysis.Evidence.Origins[group.OriginIndex].GetSwitchId()
	}
	index := slices.IndexFunc(result.Uncertainties, func(other *pb.Uncertainty) bool {
		return other.Reason == added.Reason && other.SwitchId == added.SwitchId && other.LastSeenSwitchId == added.LastSeenSwitchId && other.Detail == added.Detail &&
			other.IsCausedByTracing == added.IsCausedByTracing && other.ExitPort == added.ExitPort &&
			other.AddressedSwitchId == added.AddressedSwitchId
	})
	if index < 0 {
		index, result.Uncertainties = len(result.Uncertainties), append(result.Uncertainties, added)
	}
	result.Uncertainties[index].PacketCount += uint32(group.Count)
	return result.Uncertainties[index]
}

// describeMissing returns the reason for missing, without a packet count.
func describeMissing(analysis *proof.Analysis, missing proof.Missing) *pb.Uncertainty {
	switch endCause := analysis.Evidence.GetEndCause(); {
	case missing.Cause != nil:
	case missing.State == fact.Pending && endCause == pb.EndCause_cancel_requested:
		// A request to end the trace is why a report was not waited for.
		return &pb.Uncertainty{Reason: pb.InconclusiveReason_cancelled, SwitchId: missing.SwitchID}
	case endCause == pb.EndCause_restored_from_backup:
		return &pb.Uncertainty{Reason: pb.InconclusiveReason_store_restored, SwitchId: missing.SwitchID}
	case missing.State == fact.Pending:
		missing.Cause = analysis.ExplainShortWait(missing.Result)
	}
	uncertainty, cause := &pb.Uncertainty{Reason: missing.GetReason(), SwitchId: missing.SwitchID, IsCausedByTracing: missing.IsCausedByTracing()}, missing.Cause
	if missing.IsProbeCongestion() {
		uncertainty.Detail = proof.ProbeCongestionDetail
	}
	if cause == nil {
		return uncertainty
	}
	uncertainty.Detail = cause.Detail
	switch cause.Kind {
	case fact.Unreachable:
		if cause.IsLocal {
			return &pb.Uncertainty{Reason: pb.InconclusiveReason_tracer_unavailable, Detail: cause.Detail}
		}
		uncertainty.UnreachableDuration = durationpb.New(time.Duration(cause.Duration))
	case fact.Overflowed:
		if analysis.Applies(fact.QualifiedResults) {
			uncertainty.Detail = cmp.Or(cause.Detail, proof.DescribeGap(cause))
		}
	case fact.CountedLoss:
		uncertainty.LastSeenSwitchId = cause.PeerID
	case fact.Restarted:
		uncertainty.Period = newPeriod(analysis, analysis.FindRestartInterval(cause))
	case fact.Stalled:
		uncertainty.Period = newPeriod(analysis, cause.Valid)
	case fact.TracerDown:
		uncertainty.SwitchId, uncertainty.Period = "", newPeriod(analysis, cause.Valid)
	}
	return uncertainty
}

func addPacketGroup(result *pb.DirectionResult, added *pb.PacketGroup, packetIDs packetset.Set) {
	index := slices.IndexFunc(result.PacketGroups, func(other *pb.PacketGroup) bool {
		return other.Fate == added.Fate && other.MayBeUnused == added.MayBeUnused && other.CauseIndex == added.CauseIndex && slices.Equal(other.NodeIndexes, added.NodeIndexes)
	})
	if index < 0 {
		index = len(result.PacketGroups)
		result.PacketGroups = append(result.PacketGroups, added)
	}
	result.PacketGroups[index].PacketIds = packetset.Set(result.PacketGroups[index].PacketIds).Union(packetIDs)
}

// extendSizes adds the sizes of step to sizes, which may be nil.
func extendSizes(sizes *pb.SizeRange, step *pb.Step) *pb.SizeRange {
	if sizes == nil {
		return &pb.SizeRange{MinBytes: step.GetMinSize(), MaxBytes: step.GetMaxSize()}
	}
	sizes.MinBytes, sizes.MaxBytes = min(sizes.MinBytes, step.GetMinSize()), max(sizes.MaxBytes, step.GetMaxSize())
	return sizes
}
