package verdict

import (
	"cmp"
	"slices"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/internal/verdict/fact"
	"github.com/curiocloud/hoptrace/internal/verdict/proof"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// describeEnds adds to result where its packets were watched, and where the inventory expected those that went elsewhere.
func describeEnds(analysis *proof.Analysis, result *pb.DirectionResult, sample *proof.Sample) {
	if !analysis.Applies(fact.ExpectedExits) {
		return
	}
	if sample.Direction == pb.Direction_forward && (result.GetIsFromOutside() || sample.HasNoTraffic) {
		result.WatchedEntries = listWatchedEntries(sample)
	}
	for _, site := range result.GetLossSites() {
		site.IsOffPath = site.GetPreviousSwitchId() != "" && slices.Contains(analysis.Evidence.GetUnlistedSwitchIds(), site.GetSwitchId()) &&
			!slices.ContainsFunc(result.GetNodes(), func(node *pb.PathNode) bool {
				return node.GetSwitchId() == site.GetSwitchId() && node.GetLeftCount() > 0
			})
	}
	if !slices.ContainsFunc(result.GetLossSites(), (*pb.LossSite).GetIsOffPath) &&
		!slices.ContainsFunc(result.GetUncertainties(), func(cause *pb.Uncertainty) bool { return cause.GetExitPort() != "" }) {
		return
	}
	for _, destination := range analysis.Evidence.GetDestinations() {
		if destination.GetDirection() == sample.Direction {
			result.Destination = &pb.Destination{Ports: slices.Clone(destination.GetPorts()), SwitchIds: slices.Clone(destination.GetSwitchIds()), IsRouted: destination.GetIsRouted()}
		}
	}
}

func listWatchedEntries(sample *proof.Sample) (entries []*pb.WatchedEntry) {
	for _, origin := range sample.Origins {
		port, address := origin.GetPort(), origin.GetSelector().GetDestinationAddress()
		if !slices.ContainsFunc(entries, func(entry *pb.WatchedEntry) bool {
			return entry.GetPort() == port && entry.GetDestinationAddress() == address
		}) {
			entries = append(entries, &pb.WatchedEntry{Port: port, DestinationAddress: address})
		}
	}
	return entries
}

// findOtherExit returns the port for which the packets of group left, if they are unproven because it is not their destination's.
func findOtherExit(analysis *proof.Analysis, group *proof.Group) string {
	if !analysis.Applies(fact.ExpectedExits) || !group.IsAtOtherPort() {
		return ""
	}
	for _, step := range slices.Backward(group.Steps) {
		if event := analysis.GetEvent(step); proof.IsDelivery(event) && step.GetIsAtOtherPort() && analysis.GetEpoch(step).GetSwitchId() == group.Site.SwitchID {
			if event.GetLink() == pb.Link_external_port {
				return agent.ExternalPortName
			}
			return event.GetPeer()
		}
	}
	return ""
}

// countExit counts the packets of group as delivered by event at node.
func (b *pathBuilder) countExit(node *pb.PathNode, event *pb.Event, group *proof.Group) {
	if !b.Applies(fact.ExpectedExits) {
		return
	}
	index := slices.IndexFunc(node.Exits, func(exit *pb.PathExit) bool { return exit.GetPort() == event.GetPeer() })
	if index < 0 {
		index, node.Exits = len(node.Exits), append(node.Exits, &pb.PathExit{Port: event.GetPeer(), Link: event.GetLink()})
	}
	b.count(&node.Exits[index].DeliveredCount, group)
}

// sortExits makes the port with most deliveries the exit of node, and leaves the list only if it has others.
func sortExits(node *pb.PathNode) {
	if len(node.Exits) == 0 {
		return
	}
	slices.SortStableFunc(node.Exits, func(left, right *pb.PathExit) int {
		return cmp.Compare(right.GetDeliveredCount(), left.GetDeliveredCount())
	})
	if node.ExitPort, node.ExitLink = node.Exits[0].GetPort(), node.Exits[0].GetLink(); len(node.Exits) == 1 {
		node.Exits = nil
	}
}
