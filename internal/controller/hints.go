package controller

import (
	"context"
	"maps"
	"slices"

	"connectrpc.com/connect"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	// maxFailoverGroupCount is the number of bits in HopEvidence.failover_group_mask.
	maxFailoverGroupCount = 32
	// maxFailoverGroupSize is the limit of a network's router_ids, because every member becomes a hint too.
	maxFailoverGroupSize = 1024
)

// addHints makes each of switchIDs a hint, unless it has an origin and is armed anyway.
func (r *resolver) addHints(switchIDs []string) {
	for _, switchID := range switchIDs {
		if !r.listedSwitchIDs[switchID] {
			r.listedSwitchIDs[switchID], r.plan.HintSwitchIds = true, append(r.plan.HintSwitchIds, switchID)
		}
	}
}

// completeHints omits the removed switches, and sets the plan's groups. It follows the last origin and hint of the request.
func (r *resolver) completeHints(ctx context.Context) error {
	switches, err := r.view.FindSwitches(ctx, slices.Collect(maps.Keys(r.listedSwitchIDs)))
	if err != nil {
		return err
	}
	// A network or a NIC may still name a removed switch. No collector can ask that, so a group with it would never give its evidence.
	isRemoved := func(switchID string) bool { return switches[switchID] == nil }
	r.omitSwitches(isRemoved)
	isRemovedOrDeclared := func(switchID string) bool { return isRemoved(switchID) || switches[switchID].GetFailoverGroup() != "" }
	declaredGroups, err := r.listDeclaredGroups(ctx, switches)
	if err != nil {
		return err
	}
	// NICs that share an address take it over from each other, whatever their switches declare.
	groups := appendGroups(nil, isRemoved, r.destinationSwitchIDs)
	if len(declaredGroups) > 0 {
		r.plan.ExitGroups = appendGroups(slices.Clone(groups), isRemoved, r.network.GetRouterIds(), r.network.GetGatewayIds())
	}
	groups = appendGroups(groups, isRemovedOrDeclared, r.network.GetRouterIds(), r.network.GetGatewayIds())
	for _, memberIDs := range declaredGroups {
		r.addHints(memberIDs)
		groups = appendGroup(groups, memberIDs)
	}
	r.plan.FailoverGroups = mergeExcessGroups(groups)
	return nil
}

func (r *resolver) omitSwitches(isOmitted func(switchID string) bool) {
	r.plan.HintSwitchIds = slices.DeleteFunc(r.plan.HintSwitchIds, isOmitted)
	r.plan.PredictedReplyOrigins = slices.DeleteFunc(r.plan.PredictedReplyOrigins, func(origin *pb.Origin) bool { return isOmitted(origin.GetSwitchId()) })
	for _, destination := range r.plan.Destinations {
		destination.SwitchIds = slices.DeleteFunc(destination.SwitchIds, isOmitted)
	}
}

// listDeclaredGroups returns the sorted members of each failover_group of switches, in order of the groups' names. They
// include those that the network does not list, because a tunnel address moves for all networks at once.
func (r *resolver) listDeclaredGroups(ctx context.Context, switches map[string]*pb.Switch) (groups [][]string, err error) {
	listedIDsByGroup := map[string][]string{}
	for switchID, entry := range switches {
		if name := entry.GetFailoverGroup(); name != "" {
			listedIDsByGroup[name] = append(listedIDsByGroup[name], switchID)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(listedIDsByGroup)) {
		memberIDs, err := r.view.ListFailoverGroup(ctx, name)
		if err != nil {
			return nil, err
		}
		if len(memberIDs) > maxFailoverGroupSize {
			return nil, newError(connect.CodeFailedPrecondition, "failover_group %q has %d switches, expected at most %d", name, len(memberIDs), maxFailoverGroupSize)
		}
		groups = append(groups, sortUnique(slices.Concat(listedIDsByGroup[name], memberIDs)))
	}
	return groups, nil
}

// appendGroups appends a group for each of lists, without the switches that isOmitted.
func appendGroups(groups []*pb.FailoverGroup, isOmitted func(switchID string) bool, lists ...[]string) []*pb.FailoverGroup {
	for _, switchIDs := range lists {
		groups = appendGroup(groups, slices.DeleteFunc(sortUnique(switchIDs), isOmitted))
	}
	return groups
}

// appendGroup appends the group of the sorted memberIDs, unless it has fewer than two.
func appendGroup(groups []*pb.FailoverGroup, memberIDs []string) []*pb.FailoverGroup {
	if len(memberIDs) < 2 {
		return groups
	}
	return append(groups, &pb.FailoverGroup{SwitchIds: memberIDs})
}

// mergeExcessGroups returns at most maxFailoverGroupCount groups, of which one contains each of groups. A larger group
// adds premises to the loss on a link, so it can only withhold a verdict.
func mergeExcessGroups(groups []*pb.FailoverGroup) []*pb.FailoverGroup {
	for index := maxFailoverGroupCount; index < len(groups); index++ {
		merged := &groups[index%maxFailoverGroupCount]
		*merged = &pb.FailoverGroup{SwitchIds: sortUnique(slices.Concat((*merged).GetSwitchIds(), groups[index].GetSwitchIds()))}
	}
	return groups[:min(len(groups), maxFailoverGroupCount)]
}

func sortUnique(switchIDs []string) []string {
	return slices.Compact(slices.Sorted(slices.Values(switchIDs)))
}
