package tracer

import (
	"slices"

	"google.golang.org/protobuf/proto"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// The plan has the failover groups of its origins and hints. The packets may reveal other switches, which have standbys too.

// failoverGroupBitCount is that of HopEvidence.failover_group_mask. Further groups share a bit, which only adds premises.
const failoverGroupBitCount = 32

// addDeclaredGroups adds the group of each switch that packets were sent to, and one for each switch that has answered an echo
// at the address of another. The members become hints. Each collector derives them again, so they are not stored.
func (t *Tracer) addDeclaredGroups() {
	if t.phase >= attaching {
		return
	}
	for _, s := range t.sessions {
		if s.isAddressed && t.config.ListFailoverGroup != nil && s.groupRevision != t.config.GetGroupRevision()+1 {
			s.groupRevision = t.config.GetGroupRevision() + 1
			t.addFailoverGroup(t.config.ListFailoverGroup(s.switchID))
		}
		if !s.hasNewReport {
			continue
		}
		s.hasNewReport = false
		for _, period := range slices.Concat(s.status.GetAddressPeriods(), s.epoch.Watermark().GetAddressPeriods()) {
			if peer, holderID := period.GetPeer(), period.GetHolderSwitchId(); holderID != peer {
				t.addFailoverGroup([]string{min(peer, holderID), max(peer, holderID)})
			}
		}
	}
}

func containsAll(group *pb.FailoverGroup, switchIDs []string) bool {
	return !slices.ContainsFunc(switchIDs, func(switchID string) bool {
		_, isMember := slices.BinarySearch(group.GetSwitchIds(), switchID)
		return !isMember
	})
}

// addFailoverGroup adds the group of the sorted memberIDs, unless the plan has one with all of them.
func (t *Tracer) addFailoverGroup(memberIDs []string) {
	if len(memberIDs) < 2 || slices.ContainsFunc(t.plan.GetFailoverGroups(), func(group *pb.FailoverGroup) bool { return containsAll(group, memberIDs) }) {
		return
	}
	if t.plan == t.config.Plan {
		t.plan = proto.CloneOf(t.plan)
	}
	t.plan.FailoverGroups = append(t.plan.FailoverGroups, &pb.FailoverGroup{SwitchIds: memberIDs})
	for _, memberID := range memberIDs {
		member := t.findSession(memberID)
		isKnown := member != nil && (member.isOnPath || t.hasOrigin(func(o *origin) bool { return o.session == member }))
		if isKnown || slices.Contains(t.plan.GetHintSwitchIds(), memberID) {
			continue
		}
		t.plan.HintSwitchIds = append(t.plan.HintSwitchIds, memberID)
		// A member without a standing rule must be armed before a loss. The others are asked after one, with the other hints.
		isUrgent := len(memberIDs) <= likelyHintCount && (t.config.IsArmedAhead == nil || !t.config.IsArmedAhead(memberID))
		if member != nil || (len(t.sessions) < maxHintCount && (isUrgent || t.path.openedHints == allHints)) {
			t.openSession(memberID).isHint = true
		}
	}
	t.links.standbyRings.isNeeded = slices.ContainsFunc(t.plan.GetFailoverGroups(), isWatchedGroup)
	t.analysis.noteChange(moderateChange)
}
