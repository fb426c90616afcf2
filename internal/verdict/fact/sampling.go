package fact

import (
	"cmp"
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/agent"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// MaxStallDuration is the time in all for which a stalled hop only delays packets, unless its NIC discards some.
const MaxStallDuration = int64(5 * time.Second)

// A gap of minDisclosedStall between two marks may be a stall that a verdict must disclose.
const minDisclosedStall = int64(1900 * time.Millisecond)

// IsClosed reports whether a sampler in state never marks again in its epoch.
func IsClosed(state pb.SamplerState) bool { return state >= pb.SamplerState_sampler_cap_reached }

// FindSampler returns the status of the origin with originIndex, or nil.
func FindSampler(samplers []*pb.SamplerStatus, originIndex int) *pb.SamplerStatus {
	for _, sampler := range samplers {
		if sampler.GetSamplerId() == uint64(originIndex) {
			return sampler
		}
	}
	return nil
}

// FindGrant returns the grant that holds packetID, or nil.
func FindGrant(grants []*pb.Grant, packetID int) *pb.Grant {
	for _, grant := range grants {
		if uint32(packetID)-grant.GetPacketIds().GetFirst() < grant.GetPacketIds().GetCount() {
			return grant
		}
	}
	return nil
}

// IsPathSearch reports whether the packets of grant search for unarmed hops, before the sample begins.
func IsPathSearch(grant *pb.Grant) bool { return grant.GetIsDiscovery() && !grant.GetIsProvisional() }

// SamplerReport is the latest status of a sampler in one epoch.
type SamplerReport struct {
	*pb.SamplerStatus
	Epoch *Epoch
}

// GetOpenInterval returns when the sampler, which has an open_time, is known to have been open.
func (r SamplerReport) GetOpenInterval() Interval {
	return Interval{r.Epoch.NewTime(r.GetOpenTime()), r.Epoch.NewTime(cmp.Or(r.GetCloseTime(), max(r.GetOpenTime(), r.Epoch.GetWatermark().GetTime())))}
}

// Sampling is what the samplers of one origin did, over all epochs.
type Sampling struct {
	*pb.Origin
	Hop     *Hop
	Reports []SamplerReport
	// Final is the status that tells how the origin ended. It is nil if there is none.
	Final                               *pb.SamplerStatus
	MatchedCount                        uint64
	DisplacedCount, CompetingTraceCount uint32
	// WindowUsed is the time in which the samplers could mark, and ReportedMarkCount the marks that they made in it.
	WindowUsed        int64
	ReportedMarkCount uint32
	// PacketRate is the packets that matched in a nanosecond, in the epochs whose times are known. It is 0 without one.
	PacketRate float64
	// LacksFinalWatermark is set if packets matched and no watermark follows the end of marking, or an epoch that held IDs ended without one.
	LacksFinalWatermark bool
	// IsSuperseded is set if a forward origin was stopped, and a later one has matched packets at its port on another switch.
	IsSuperseded bool
	// Open is from the first time at which a sampler saw the port's packets until the last. Unknown ends are distant.
	Open Interval
	// OpenBy is set instead in stored evidence of agent protocol 1. It is a time by which a sampler had opened.
	OpenBy *Time
}

// GetSampling returns what the origin with originIndex did.
func (s *Set) GetSampling(originIndex int) Sampling {
	origin := s.Evidence.Origins[originIndex]
	sampling := Sampling{Origin: origin, Hop: s.GetHop(origin.GetSwitchId()), Open: Always}
	var completed *pb.SamplerStatus
	var timedCount uint64
	var timedDuration int64
	var hasFinalWatermark bool
	for _, epoch := range sampling.Hop.Epochs {
		sampler := FindSampler(epoch.GetWatermark().GetSamplers(), originIndex)
		if IsClosed(sampler.GetState()) {
			hasFinalWatermark = true
		} else if epoch.HasEnded() && slices.ContainsFunc(s.Evidence.GetGrants(), func(grant *pb.Grant) bool {
			return int(grant.GetOriginIndex()) == originIndex && grant.GetEpoch() == epoch.GetEpoch() && grant.GetPacketIds().GetCount() > 0
		}) {
			sampling.LacksFinalWatermark = true
		}
		if sampler != nil && sampler.OpenTime != nil {
			timedCount += sampler.GetMatchedCount()
			timedDuration += cmp.Or(sampler.GetCloseTime(), epoch.Watermark.GetTime()) - sampler.GetOpenTime()
		}
		if !epoch.HasEnded() {
			if latest := FindSampler(epoch.Hop.GetSamplers(), originIndex); latest != nil && !IsClosed(sampler.GetState()) {
				sampler = latest
			}
			sampling.Final = sampler
		}
		if sampler == nil {
			continue
		}
		// A collector does not renew a sampler that has lost its port, so a later epoch has nothing to add.
		if isComplete(sampler.GetState()) || (s.Applies(Migrations) && sampler.GetState() == pb.SamplerState_sampler_port_removed &&
			FindSampler(sampling.Hop.GetSamplers(), originIndex).GetMatchedCount() == 0 && !isComplete(completed.GetState()) && epoch.HasEnded()) {
			completed = sampler
		}
		sampling.Reports = append(sampling.Reports, SamplerReport{sampler, epoch})
		sampling.MatchedCount += sampler.GetMatchedCount()
		sampling.WindowUsed += sampler.GetWindowUsed()
		sampling.ReportedMarkCount += sampler.GetMarkedCount()
		sampling.DisplacedCount += sampler.GetDisplacedCount()
		sampling.CompetingTraceCount = max(sampling.CompetingTraceCount, sampler.GetCompetingTraceCount())
		if reported := FindSampler(epoch.GetWatermark().GetSamplers(), originIndex); reported.GetWindowUsed() > 0 && reported.OpenTime == nil {
			// Protocol 1 reports no times, but its window ran before the watermark.
			sampling.OpenBy = new(epoch.NewTime(epoch.Watermark.GetTime() - reported.GetWindowUsed()))
		}
		if start := epoch.NewTime(sampler.GetOpenTime()); sampler.OpenTime != nil && (sampling.Open.Start == Always.Start || start.Precedes(sampling.Open.Start)) {
			sampling.Open.Start = start
		}
		if end := epoch.NewTime(sampler.GetCloseTime()); sampler.CloseTime != nil && sampler.OpenTime != nil &&
			(sampling.Open.End == Always.End || sampling.Open.End.Precedes(end)) {
			sampling.Open.End = end
		}
	}
	sampling.LacksFinalWatermark = sampling.LacksFinalWatermark || (sampling.MatchedCount > 0 && !hasFinalWatermark)
	sampling.Final, sampling.PacketRate = cmp.Or(completed, sampling.Final), float64(timedCount)/float64(max(1, timedDuration))
	sampling.IsSuperseded = s.Applies(Migrations) && origin.GetDirection() == pb.Direction_forward && (origin.GetPort() != agent.ExternalPortName || origin.GetFollowedPort() != "") &&
		sampling.Final.GetState() == pb.SamplerState_sampler_stopped && s.hasMatchingSuccessor(originIndex)
	return sampling
}

// hasMatchingSuccessor reports whether a forward origin after originIndex has matched a packet at the same port on another switch.
func (s *Set) hasMatchingSuccessor(originIndex int) bool {
	origin := s.Evidence.Origins[originIndex]
	for index, later := range s.Evidence.Origins {
		if index > originIndex && later.GetDirection() == pb.Direction_forward && later.GetPort() == origin.GetPort() && later.GetSwitchId() != origin.GetSwitchId() &&
			later.GetFollowedPort() == origin.GetFollowedPort() &&
			slices.ContainsFunc(s.GetHop(later.GetSwitchId()).Epochs, func(epoch *Epoch) bool {
				return FindSampler(epoch.GetWatermark().GetSamplers(), index).GetMatchedCount() > 0
			}) {
			return true
		}
	}
	return false
}

func isComplete(state pb.SamplerState) bool {
	return state == pb.SamplerState_sampler_cap_reached || state == pb.SamplerState_sampler_window_ended
}

// HasOpened reports whether a sampler is known to have seen the port's packets.
func (s *Sampling) HasOpened() bool {
	return s.Open.Start != Always.Start || s.MatchedCount > 0 || s.Final.GetWindowUsed() > 0 || isComplete(s.Final.GetState())
}

// LacksPort reports whether the switch does not have the origin's port, or has only a stale one.
func (s *Sampling) LacksPort() bool {
	return s.IsSuperseded || slices.Contains([]pb.SamplerState{pb.SamplerState_sampler_port_not_found, pb.SamplerState_sampler_port_removed}, s.Final.GetState())
}

// CheckSampling checks that the origin ran until its window ended or the cap was used.
func (s *Set) CheckSampling(sampling *Sampling) Result {
	h, final := sampling.Hop, sampling.Final
	switch state := final.GetState(); {
	case isComplete(state) || s.hasEndedWithSibling(sampling):
		return Result{}
	case sampling.LacksPort():
		return h.Fail(&Fact{Kind: PortMissing, SwitchID: h.GetSwitchId(), Valid: Always, Detail: final.GetError()})
	case state == pb.SamplerState_sampler_unsupported && sampling.GetDirection() == pb.Direction_reply && !final.GetHasRefusedGrant():
		// Like a flow without replies, this leaves the outcome to the forward sample.
		return h.Fail(&Fact{Kind: CannotMark, SwitchID: h.GetSwitchId(), Valid: Always, Detail: final.GetError()})
	case state == pb.SamplerState_sampler_refused || state == pb.SamplerState_sampler_unsupported:
		return h.Fail(&Fact{Kind: Refused, SwitchID: h.GetSwitchId(), Valid: Always, Detail: final.GetError()})
	}
	if cause := h.FindCause(Always, Unreachable, Refused); cause != nil && !IsClosed(final.GetState()) {
		return h.Fail(cause)
	}
	reported := h.FindCause(Always, Stalled, Restarted)
	if reported == nil && !sampling.HasOpened() &&
		(final.GetState() == pb.SamplerState_sampler_installing || final.GetError() != "" || (final == nil && h.GetState() == pb.ArmState_arming)) {
		reported = &Fact{Kind: Unarmed, SwitchID: h.GetSwitchId(), Valid: Always, Detail: final.GetError()}
	}
	return h.Fail(s.explainIncompleteSample(reported))
}

// hasEndedWithSibling reports whether sampling is of a gateway that was stopped because another had used its last ID, and
// together they have used at least half of theirs.
func (s *Set) hasEndedWithSibling(sampling *Sampling) bool {
	if !s.Applies(GatewaysTogether) || s.Evidence.GetEndCause() != pb.EndCause_sample_complete && s.Evidence.GetEndCause() != pb.EndCause_end_cause_unspecified ||
		sampling.GetDirection() != pb.Direction_forward || sampling.LacksPort() || sampling.Final.GetState() != pb.SamplerState_sampler_stopped ||
		sampling.Open.EstimateDuration() == 0 || len(sampling.Hop.Epochs) != 1 {
		return false
	}
	var markedCount, grantedCount uint32
	followsSibling := false
	for index, origin := range s.Evidence.Origins {
		if origin.GetDirection() == pb.Direction_forward {
			other := s.GetSampling(index)
			markedCount += other.ReportedMarkCount
			followsSibling = followsSibling || (other.Final.GetState() == pb.SamplerState_sampler_cap_reached && other.MatchedCount > 0 && !sampling.Open.End.Precedes(other.Open.End))
		}
	}
	for _, grant := range s.Evidence.GetGrants() {
		if s.Evidence.Origins[grant.GetOriginIndex()].GetDirection() == pb.Direction_forward {
			grantedCount += grant.GetPacketIds().GetCount()
		}
	}
	return followsSibling && 2*markedCount >= grantedCount
}

// explainIncompleteSample chooses between an outage and reported, the switch's own report, which may be nil. The outage
// comes first only if it left the sampler too little time to open and to report.
func (s *Set) explainIncompleteSample(reported *Fact) *Fact {
	outage := s.FindOutage(Always)
	switch {
	case outage == nil || !s.Applies(OutagesAsCauses):
	case IsEarlyEnd(s.Evidence.GetEndCause()):
		return reported
	case s.Evidence.GetCloseTime()-outage.Valid.End.Latest() >= 2*minReportWait:
		return cmp.Or(reported, outage)
	}
	return cmp.Or(outage, reported)
}

// IsEarlyEnd reports whether cause is a finding that stopped the marking in both directions.
func IsEarlyEnd(cause pb.EndCause) bool {
	return slices.Contains([]pb.EndCause{
		pb.EndCause_total_loss, pb.EndCause_lasting_loss, pb.EndCause_link_loss, pb.EndCause_awaited_loss, pb.EndCause_path_unobservable,
	}, cause)
}

// checkStallsReported checks that the switch has reported on each gap between the origin's marks that is long enough for a stall.
func (s *Set) checkStallsReported(sampling *Sampling) Result {
	index, gaps := slices.Index(s.Evidence.Origins, sampling.Origin), s.Evidence.GetUnreportedMarkGaps()
	if index >= len(gaps) || gaps[index] < minDisclosedStall {
		return Result{}
	}
	for _, epoch := range sampling.Hop.Epochs {
		if epoch.HasEnded() && !IsClosed(FindSampler(epoch.GetWatermark().GetSamplers(), index).GetState()) {
			return s.ExplainEnd(epoch)
		}
	}
	if IsClosed(sampling.Final.GetState()) {
		return Result{}
	}
	return sampling.Hop.Await(DistantPast)
}

// outranksOutage reports whether cause, which may be nil, would have kept a sampler from opening without any outage of the tracer.
func (s *Set) outranksOutage(cause *Fact) bool {
	if cause == nil {
		return false
	}
	if cause.Kind == Unreachable && !cause.IsLocal && s.Applies(UnreachableFirstHops) {
		// Between two outages the collector has run, and the switch has not answered then either.
		var longestOverlap int64
		for _, outage := range s.Evidence.GetTracerOutages() {
			longestOverlap = max(longestOverlap, outage.GetEnd()-max(outage.GetStart(), s.Evidence.GetCloseTime()-cause.Duration))
		}
		return cause.Duration-longestOverlap >= minReportWait
	}
	return cause.Kind == Unarmed && s.Applies(OutagesAsCauses)
}

// CheckUninterrupted checks that no outage or restart has left packets out of the matched count of the origin.
func (s *Set) CheckUninterrupted(sampling *Sampling) Result {
	h := sampling.Hop
	for _, outage := range s.outages {
		// The engineer asked for traffic at the submission, and the sampler may have opened long after it.
		if sampling.GetDirection() == pb.Direction_forward && (sampling.Open.Start == Always.Start || outage.Valid.End.Precedes(sampling.Open.Start)) {
			if result := s.CheckSampling(sampling); s.outranksOutage(result.Cause) {
				return result
			}
			return h.Fail(outage)
		}
	}
	for _, epoch := range h.Epochs {
		if epoch.HasEnded() && !IsClosed(FindSampler(epoch.GetWatermark().GetSamplers(), slices.Index(s.Evidence.Origins, sampling.Origin)).GetState()) {
			return s.ExplainEnd(epoch)
		}
	}
	if restart := h.FindCause(Always, Restarted); restart != nil && len(h.Epochs) == 1 {
		return h.Fail(restart)
	}
	if current := h.FindCurrentEpoch(); sampling.Final != nil && (current == nil || !current.Clock.IsKnown()) {
		return h.Fail(clockUncertain)
	}
	// The reports of an earlier agent, which may have matched packets, may all have been lost.
	if current := h.FindCurrentEpoch(); sampling.GetDirection() == pb.Direction_forward && len(h.Epochs) == 1 && current != nil && s.Applies(OriginsWatched) &&
		current.Clock.Earliest(current.GetAgentStartTime()) > s.Evidence.GetSubmitTime() {
		return h.Fail(&Fact{Kind: Restarted, SwitchID: h.GetSwitchId(), Epoch: current, Valid: Interval{Always.Start, current.NewTime(current.GetArmedSince())}})
	}
	return Result{}
}

// CheckNotStalled checks that the origin's switch did not stall for long, or while its NIC discarded packets.
func (s *Set) CheckNotStalled(sampling *Sampling) Result {
	var longest *Fact
	var totalDuration int64
	hasDiscarded := false
	for stall := range sampling.Hop.ListFacts(Stalled) {
		if totalDuration += stall.Duration; longest == nil || stall.Duration > longest.Duration {
			longest = stall
		}
		watermark := stall.Epoch.GetWatermark()
		hasDiscarded = hasDiscarded || (watermark.GetReceiveDropCount() > 0 && stall.Valid.Start.Precedes(stall.Epoch.NewTime(watermark.GetLastReceiveDropTime())))
	}
	if totalDuration >= MaxStallDuration || hasDiscarded {
		return sampling.Hop.Fail(longest)
	}
	return s.checkStallsReported(sampling)
}
