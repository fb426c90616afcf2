package explain

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/internal/verdict/fact"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	// A group is major if it has at least 1/majorGroupDivisor of its direction's packets that were not shown delivered.
	majorGroupDivisor = 10
	// minListedSiteCount loss sites of a direction are in the headline however small they are.
	minListedSiteCount = 3
)

// packetGroup is the packets of one direction that were not shown delivered for one cause. Either site or cause is set.
type packetGroup struct {
	result *pb.DirectionResult
	site   *pb.LossSite
	cause  *pb.Uncertainty
	// packetCount includes unverifiedCount.
	packetCount uint32
	// unverifiedCount packets vanished on the link of site before its counters were live. Without them, a link that
	// loses every packet would read as one that loses most.
	unverifiedCount uint32
	// unmarkedCount is the unmarked_packet_count of site. packetCount does not include it.
	unmarkedCount uint32
	// grantedCount IDs of packetCount were granted, and may never have been used.
	grantedCount uint32
	isMajor      bool
}

// listAllGroups returns the groups of result, largest first. Unproven packets with one reason and one switch form
// one group, whichever switches sent them.
func listAllGroups(result *pb.DirectionResult) []packetGroup {
	var groups []packetGroup
	for _, site := range result.GetLossSites() {
		groups = append(groups, packetGroup{result: result, site: site, packetCount: site.GetPacketCount(), unmarkedCount: site.GetUnmarkedPacketCount()})
	}
	sendersByIndex := map[int][]string{}
	for _, cause := range result.GetUncertainties() {
		if cause.GetPacketCount() == 0 || cause.GetReason() == pb.InconclusiveReason_unsampled_loss {
			continue
		}
		index := slices.IndexFunc(groups, func(group packetGroup) bool { return group.includes(cause) })
		if index < 0 {
			index, groups = len(groups), append(groups, packetGroup{result: result, cause: proto.CloneOf(cause)})
		}
		group := &groups[index]
		group.packetCount += cause.GetPacketCount()
		if group.site != nil {
			group.unverifiedCount += cause.GetPacketCount()
			continue
		}
		if sender := cause.GetLastSeenSwitchId(); sender != "" {
			sendersByIndex[index] = append(sendersByIndex[index], sender)
		} else {
			group.grantedCount += cause.GetPacketCount()
		}
		group.cause.PacketCount, group.cause.LastSeenSwitchId = group.packetCount, listNames(sendersByIndex[index], "switch")
	}
	slices.SortStableFunc(groups, compareGroups)
	return groups
}

// getSeenCount returns the packets of g that are known to have been marked.
func (g packetGroup) getSeenCount() uint32 { return g.packetCount - g.grantedCount }

// compareGroups orders the larger group first, and packets that were seen before IDs that may be unused.
func compareGroups(left, right packetGroup) int {
	return cmp.Or(cmp.Compare(right.getSeenCount(), left.getSeenCount()), cmp.Compare(right.packetCount, left.packetCount),
		cmp.Compare(right.unmarkedCount, left.unmarkedCount))
}

func (g packetGroup) includes(cause *pb.Uncertainty) bool {
	if g.site == nil {
		// The wording of store_restored names no switch.
		return g.cause.GetReason() == cause.GetReason() && g.cause.GetExitPort() == cause.GetExitPort() &&
			(g.cause.GetSwitchId() == cause.GetSwitchId() || cause.GetReason() == pb.InconclusiveReason_store_restored)
	}
	return cause.GetReason() == pb.InconclusiveReason_mark_unverified && g.site.GetKind() == pb.SiteKind_before_hop &&
		cause.GetSwitchId() == g.site.GetSwitchId() && cause.GetLastSeenSwitchId() == g.site.GetPreviousSwitchId()
}

// listGroups returns the groups of result that the headline and the next step address, largest first: the largest, the
// major ones, the largest loss sites, and the cause of an inconclusive result.
func listGroups(result *pb.DirectionResult) []packetGroup {
	allGroups := listAllGroups(result)
	var totalCount uint32
	for _, group := range allGroups {
		totalCount += group.getSeenCount()
	}
	var groups []packetGroup
	siteCount, missingCause := 0, result.GetCause()
	for index, group := range allGroups {
		group.isMajor = index == 0 || group.packetCount*majorGroupDivisor >= totalCount
		isCause := missingCause != nil && group.site == nil && group.includes(missingCause)
		if isCause {
			missingCause = nil
		}
		if group.site != nil {
			siteCount++
		}
		if group.isMajor || isCause || group.site != nil && siteCount <= minListedSiteCount {
			groups = append(groups, group)
		}
	}
	if missingCause != nil && !hasNoReplies(result) && !hasUnmarkableReplies(result) {
		groups = append(groups, packetGroup{result: result, cause: missingCause, isMajor: true})
	}
	return groups
}

// directionGroups is a direction with the result of listGroups.
type directionGroups struct {
	result *pb.DirectionResult
	groups []packetGroup
}

func (d directionGroups) getLargest() packetGroup {
	if len(d.groups) == 0 {
		return packetGroup{}
	}
	return d.groups[0]
}

// listDirections returns at least one direction. The one with the largest group comes first, or else the one that
// gave the outcome.
func listDirections(verdict *pb.Verdict) []directionGroups {
	var directions []directionGroups
	for _, result := range verdict.GetDirections() {
		directions = append(directions, directionGroups{result, listGroups(result)})
	}
	if len(directions) == 0 {
		directions = []directionGroups{{}}
	}
	if verdict.GetDirection() == pb.Direction_reply {
		slices.Reverse(directions)
	}
	if first := &directions[0]; len(first.groups) == 0 && verdict.GetOutcome() == pb.Outcome_inconclusive {
		cause := first.result.GetCause()
		if cause.GetReason() != verdict.GetReason() || cause == nil {
			cause = &pb.Uncertainty{Reason: verdict.GetReason()}
		}
		first.groups = []packetGroup{{result: first.result, cause: cause, isMajor: true}}
	}
	slices.SortStableFunc(directions, func(left, right directionGroups) int {
		return compareGroups(left.getLargest(), right.getLargest())
	})
	// Counted loss leads if it is many times as large as all that the other direction shows, unless that has a proven site.
	first, last := directions[0], directions[len(directions)-1]
	isOutweighed := first.getLargest().site == nil && float64(countMostMissing(last.result)) > majorGroupDivisor*first.estimateLargestLoss()
	if fact.AdviceByObstacle.AppliesTo(verdict.GetFormatVersion()) && len(last.groups) > 0 && isOutweighed {
		slices.Reverse(directions)
	}
	return directions
}

// mergeGroups returns the groups of all directions, largest first.
func mergeGroups(directions []directionGroups) []packetGroup {
	var groups []packetGroup
	for _, direction := range directions {
		groups = append(groups, direction.groups...)
	}
	slices.SortStableFunc(groups, compareGroups)
	return groups
}

func hasNoReplies(result *pb.DirectionResult) bool {
	return result.GetDirection() == pb.Direction_reply && result.GetCause().GetReason() == pb.InconclusiveReason_no_traffic
}

// hasUnmarkableReplies reports whether the first hop of the replies has said that it cannot mark packets, or did not
// watch while a reply could come.
func hasUnmarkableReplies(result *pb.DirectionResult) bool {
	cause := result.GetCause()
	return result.GetDirection() == pb.Direction_reply && result.GetMarkedCount() == 0 &&
		cause.GetReason() == pb.InconclusiveReason_sample_incomplete && (cause.GetDetail() != "" || result.GetMatchedCount() == 0)
}

func findDirection(verdict *pb.Verdict, direction pb.Direction) *pb.DirectionResult {
	for _, result := range verdict.GetDirections() {
		if result.GetDirection() == direction {
			return result
		}
	}
	return nil
}
