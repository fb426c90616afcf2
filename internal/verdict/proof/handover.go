package proof

import (
	"slices"

	"github.com/curiocloud/hoptrace/internal/verdict/fact"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// endSampleAtMigration ends sample when its port left, if the new switch marked only discovery packets, and the last of those
// was delivered or the cap left none. The earlier packets must be a sample by themselves, and every premise of no_loss applies to their period.
func (a *Analysis) endSampleAtMigration(sample *Sample) {
	if !a.Applies(fact.Handovers) || a.IsRestored() {
		return
	}
	ended := *sample
	if ended.End = sample.findFinalMigration(); ended.End == nil {
		return
	}
	// The packets that have replaced unproven ones must stay in the sample.
	if slices.ContainsFunc(sample.Groups, func(group Group) bool { return a.IsReplaced(&group) }) {
		return
	}
	ended.Groups = slices.Clone(sample.Groups)
	lastID, lastDeliveredID := -1, -1
	for index := range ended.Groups {
		group := &ended.Groups[index]
		if !a.Evidence.Origins[group.OriginIndex].GetFollowsSample() {
			continue
		}
		for packetID := range group.PacketIDs.All() {
			if !fact.IsPathSearch(fact.FindGrant(a.Evidence.GetGrants(), packetID)) {
				return
			}
		}
		lastID = max(lastID, findLastID(group.PacketIDs))
		if group.State == pb.Fate_delivered {
			group.State, lastDeliveredID = pb.Fate_discovery, max(lastDeliveredID, findLastID(group.PacketIDs))
		}
	}
	isNewPathChecked := lastDeliveredID == lastID && (lastID >= 0 || sample.IsCapUsed)
	if !isNewPathChecked || ended.CountPackets(pb.Fate_delivered) < max(1, CountFinalPackets(sample.MarkedCount)) {
		return
	}
	a.concludeDirection(&ended)
	if ended.Missing.State == fact.Holds {
		*sample = ended
	}
}

// findFinalMigration returns the migration after which every origin of s follows the sample. It returns nil if there is none, if
// its time is unknown, or if an earlier origin still has its port.
func (s *Sample) findFinalMigration() (migration *SampleRestart) {
	firstIndex := slices.IndexFunc(s.Origins, func(origin fact.Sampling) bool { return origin.GetFollowsSample() })
	if firstIndex < 0 || slices.ContainsFunc(s.Origins[firstIndex:], func(origin fact.Sampling) bool { return !origin.GetFollowsSample() }) {
		return nil
	}
	for _, origin := range s.Origins[:firstIndex] {
		_, isDated := origin.Open.End.Estimate()
		if !origin.LacksPort() || (origin.MatchedCount > 0 && !isDated) {
			return nil
		}
		if origin.MatchedCount > 0 {
			migration = new(newMigration(&origin))
		}
	}
	return migration
}

// newMigration returns the event at which the port of origin left its switch.
func newMigration(origin *fact.Sampling) SampleRestart {
	return SampleRestart{pb.InconclusiveReason_nic_not_found, origin.GetSwitchId(), fact.Interval{Start: origin.Open.End, End: origin.Open.End}}
}

// findLateSuccessor returns the origin that took over from origin, if that kept a stale port and its last mark may precede the
// other's opening. Its sampler was then still open while the flow passed unwatched.
func (a *Analysis) findLateSuccessor(sample *Sample, origin *fact.Sampling) *fact.Sampling {
	if !a.Applies(fact.ExpectedExits) || !origin.IsSuperseded || origin.MatchedCount == 0 || len(origin.Reports) == 0 {
		return nil
	}
	lastMarkTime := a.findReportMarks(sample, origin, origin.Reports[len(origin.Reports)-1]).End
	for index := range sample.Origins {
		later := &sample.Origins[index]
		isLater := slices.Index(a.Evidence.Origins, later.Origin) > slices.Index(a.Evidence.Origins, origin.Origin)
		if isLater && later.MatchedCount > 0 && IsSameEntry(later.Origin, origin.Origin) {
			if later.Open.Start.Precedes(lastMarkTime) {
				return nil
			}
			return later
		}
	}
	return nil
}

// isOutsidePeriod reports whether origin watched its port only before s began again, or only after s ended.
func (s *Sample) isOutsidePeriod(origin *fact.Sampling) bool {
	if s.End != nil {
		return origin.GetFollowsSample()
	}
	return s.Restart != nil && origin.LacksPort() && origin.MatchedCount > 0
}

// Discovery packets at a new switch stand for no period, so they give no_loss only to a sample that has ended before them.
var handoverComplete = premise[directionQuestion]{"HandoverComplete", pb.InconclusiveReason_sample_incomplete, func(q *directionQuestion) fact.Result {
	for _, origin := range q.sample.Origins {
		if origin.GetFollowsSample() && q.sample.End == nil && q.Applies(fact.Handovers) {
			return origin.Hop.Fail(&fact.Fact{
				Kind: fact.MarkingPaused, SwitchID: origin.GetSwitchId(), Valid: fact.Always, Detail: "the NIC migrated to it too late for a new sample",
			})
		}
		if successor := q.findLateSuccessor(q.sample, &origin); successor != nil && q.sample.End == nil &&
			(q.sample.Restart == nil || !successor.Open.Start.Precedes(q.sample.Restart.Interval.End)) {
			return successor.Hop.Fail(&fact.Fact{
				Kind: fact.MarkingPaused, SwitchID: successor.GetSwitchId(), Valid: fact.Always, Detail: "the NIC migrated to it before it watched the flow",
			})
		}
	}
	return fact.Result{}
}}
