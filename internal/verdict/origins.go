package verdict

import (
	"cmp"
	"slices"

	"github.com/curiocloud/hoptrace/flow"
	"github.com/curiocloud/hoptrace/internal/packetset"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// A restart of a first hop voids the rest of its grants. The sample still counts as run to its cap if it has at least
// one in maxVoidGrantRatio of the granted IDs, which a single restart always leaves.
const maxVoidGrantRatio = 3

// originSummary is what the samplers of one direction did.
type originSummary struct {
	matchedCount uint64
	// complete is set if a sampler that marked packets ran to its cap or window.
	complete bool
	// isCapRecorded shows a complete sample even if a sampler's last status was lost in a restart.
	isCapRecorded bool
	// interrupted is why a sampler that marked packets did not.
	interrupted Doubt
	// unobserved is why some origin never watched the flow.
	unobserved Doubt
	// idle is set if some origin watched the flow and no packet matched.
	idle Doubt
	// hasWildcard is set if packets of the flow can enter at several origins.
	hasWildcard bool
}

func (j *Judge) summarizeOrigins(direction pb.Direction) originSummary {
	summary := originSummary{isCapRecorded: j.countRecordedPackets() == int(j.evidence.GetPacketCap())}
	var portMissing Doubt
	for index, origin := range j.evidence.GetOrigins() {
		if origin.GetDirection() != direction {
			continue
		}
		summary.hasWildcard = summary.hasWildcard || hasWildcard(origin.GetSelector())
		target := j.findHop(origin.GetSwitchId())
		sampler, markedCount, matchedCount := findLatestSampler(target, index)
		grantedCount, recoveredCount := j.countGrantedIDs(index)
		markedCount, matchedCount = max(markedCount, recoveredCount), max(matchedCount, uint64(recoveredCount))
		summary.matchedCount += matchedCount
		doubt := Doubt{SwitchID: origin.GetSwitchId()}
		switch state := sampler.GetState(); {
		case state == pb.SamplerState_sampler_port_not_found || state == pb.SamplerState_sampler_port_removed:
			portMissing = Doubt{Reason: pb.InconclusiveReason_nic_not_found, SwitchID: origin.GetSwitchId(), Detail: sampler.GetError()}
		case markedCount > 0 && isComplete(state) &&
			(recoveredCount == 0 || state == pb.SamplerState_sampler_window_ended || markedCount >= grantedCount/maxVoidGrantRatio):
			summary.complete = true
		case markedCount > 0:
			doubt.Reason = pb.InconclusiveReason_sample_incomplete
			summary.interrupted = doubt
		case matchedCount > 0 || (sampler.GetWindowUsed() > 0 && target.GetState() != pb.ArmState_unreachable):
			// After a migration, the NIC's new switch may complete the window of a flow that has ended.
			summary.complete = summary.complete || (portMissing.Reason != 0 && state == pb.SamplerState_sampler_window_ended)
			doubt.Reason = pb.InconclusiveReason_no_traffic
			if !j.hasFinalMatchedCount(target, state) {
				doubt.Reason = pb.InconclusiveReason_sample_incomplete
			}
			// no_traffic must hold for every origin.
			if summary.idle.Reason != pb.InconclusiveReason_sample_incomplete {
				summary.idle = doubt
			}
		case state == pb.SamplerState_sampler_unsupported && direction == pb.Direction_reply:
			// Like a flow without replies, this leaves the outcome to the forward sample.
			doubt.Reason, doubt.Detail = pb.InconclusiveReason_sample_incomplete, sampler.GetError()
			summary.unobserved = cmp.Or(summary.unobserved, doubt)
		case state == pb.SamplerState_sampler_cap_reached:
			// Other origins had used the cap when this one opened.
			doubt.Reason = pb.InconclusiveReason_sample_incomplete
			summary.idle = doubt
		case state == pb.SamplerState_sampler_stopped && target.GetState() == pb.ArmState_armed && sampler.GetError() == "" &&
			(direction == pb.Direction_reply || !summary.isCapRecorded):
			// The origin was open, and the trace ended before it could mark. Another origin may have the better explanation.
			doubt.Reason = pb.InconclusiveReason_sample_incomplete
			summary.unobserved = cmp.Or(summary.unobserved, doubt)
		default:
			summary.unobserved = target.makeUnproven(target.explainState()).Doubt
			if sampler.GetError() != "" {
				summary.unobserved.Detail = sampler.GetError()
			}
		}
	}
	// A NIC that moved is no obstacle if its new switch went on with the sample, or watched an idle flow.
	if portMissing.Reason != 0 && !summary.complete && (summary.idle.Reason == 0 || summary.matchedCount > 0) {
		summary.interrupted = portMissing
	}
	return summary
}

// hasFinalMatchedCount reports whether the matched count of a sampler at target in state covers all the time that it watched.
func (j *Judge) hasFinalMatchedCount(target *hop, state pb.SamplerState) bool {
	if !IsClosed(state) && j.evidence.GetEndCause() != pb.EndCause_end_cause_unspecified {
		return false
	}
	// A restart loses the matched count, and the next sampler does not repeat the window.
	return !target.hasRestarted() && !slices.ContainsFunc(target.epochs, j.startsAfterFirstMark)
}

// countGrantedIDs returns the IDs granted to an origin. If an epoch of its grants has ended completely, it also returns
// those that have a record, because that epoch's sampler never gave its last status.
func (j *Judge) countGrantedIDs(originIndex int) (grantedCount, recoveredCount uint32) {
	hasCompleteEpoch := false
	for _, grant := range j.evidence.GetGrants() {
		if int(grant.GetOriginIndex()) == originIndex {
			grantedCount += grant.GetPacketIds().GetCount()
			hasCompleteEpoch = hasCompleteEpoch || j.findEpoch(j.evidence.Origins[originIndex].GetSwitchId(), grant.GetEpoch()).GetIsComplete()
		}
	}
	for _, trail := range j.evidence.GetTrails() {
		if packetIDs := packetset.Set(trail.GetPacketIds()); hasCompleteEpoch && int(FindGrant(j.evidence.GetGrants(), packetIDs.First()).GetOriginIndex()) == originIndex {
			recoveredCount += uint32(packetIDs.Count())
		}
	}
	return grantedCount, recoveredCount
}

func (j *Judge) countRecordedPackets() int {
	count := 0
	for _, trail := range j.evidence.GetTrails() {
		count += packetset.Set(trail.GetPacketIds()).Count()
	}
	return count
}

// findLatestSampler returns the status that tells how an origin at target ended, and its counts over all epochs.
func findLatestSampler(target *hop, originIndex int) (latest *pb.SamplerStatus, markedCount uint32, matchedCount uint64) {
	latest = FindSampler(target.GetSamplers(), originIndex)
	var completed *pb.SamplerStatus
	for _, candidate := range target.epochs {
		sampler := FindSampler(candidate.GetWatermark().GetSamplers(), originIndex)
		if !candidate.isCurrent() {
			markedCount, matchedCount = markedCount+sampler.GetMarkedCount(), matchedCount+sampler.GetMatchedCount()
			if isComplete(sampler.GetState()) {
				completed = sampler
			}
		} else if IsClosed(sampler.GetState()) {
			latest = sampler
		}
	}
	return cmp.Or(completed, latest), markedCount + latest.GetMarkedCount(), matchedCount + latest.GetMatchedCount()
}

func isComplete(state pb.SamplerState) bool {
	return state == pb.SamplerState_sampler_cap_reached || state == pb.SamplerState_sampler_window_ended
}

func hasWildcard(message *pb.Flow) bool {
	selector, err := flow.SelectorFromProto(message)
	return err != nil || !selector.IsExact()
}

// findDoubt returns why a sample of deliveredCount packets, none lost or unproven, does not support no_loss.
// The zero Doubt means that it does.
func (s originSummary) findDoubt(deliveredCount uint32) Doubt {
	switch {
	case deliveredCount > 0 && s.isCapRecorded && (s.unobserved.Reason == 0 || !s.hasWildcard):
		return Doubt{}
	case s.interrupted.Reason != 0 && (!s.isCapRecorded || deliveredCount == 0):
		return s.interrupted
	case s.unobserved.Reason != 0 && (deliveredCount == 0 || s.hasWildcard):
		return s.unobserved
	case deliveredCount > 0 && s.complete:
		return Doubt{}
	case s.matchedCount == 0 && deliveredCount == 0 && s.idle.Reason != 0:
		return s.idle
	}
	return Doubt{Reason: pb.InconclusiveReason_sample_incomplete, SwitchID: s.idle.SwitchID}
}
