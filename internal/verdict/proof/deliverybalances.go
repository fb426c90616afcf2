package proof

import (
	"fmt"
	"slices"
	"strings"

	"github.com/curiocloud/hoptrace/internal/verdict/fact"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// UncountedDeliveriesDetail is the detail of the cause of a wildcard whose last hop has not counted its unmarked connections.
const UncountedDeliveriesDetail = "it did not count the deliveries of the connections without a mark"

// SharedDeliveriesDetail is the detail of the cause of a wildcard whose delivery counters match more than its own packets.
const SharedDeliveriesDetail = "the counts of its deliveries include other packets, so they do not cover the connections without a mark"

const undeliveredSuffix = " were not counted at any port that delivered a mark: they were lost, or went elsewhere"

// IsUndeliveredDetail reports whether detail is that of a wildcard with fewer deliveries than matches.
func IsUndeliveredDetail(detail string) bool { return strings.HasSuffix(detail, undeliveredSuffix) }

// The marks of a wildcard say nothing about its connections without one. Those must be counted at their delivery.
var deliveriesBalanced = premise[directionQuestion]{"DeliveriesBalanced", pb.InconclusiveReason_sample_incomplete, func(q *directionQuestion) fact.Result {
	balance := q.findDeliveryBalance(q.sample.Direction)
	switch {
	case balance == nil || isCovered(float64(balance.GetUnverifiedCount()), float64(balance.GetEnteredCount()), q.sample.CountPackets(pb.Fate_delivered)):
		return fact.Result{}
	case balance.GetUncountedSwitchId() != "":
		return q.failUncounted(balance.GetUncountedSwitchId(), UncountedDeliveriesDetail)
	case balance.GetHasOtherFlows():
		return failUnlocated(SharedDeliveriesDetail)
	}
	return failUnlocated(fmt.Sprintf("about %d of the flow's %d packets%s", balance.GetUnverifiedCount(), balance.GetEnteredCount(), undeliveredSuffix))
}}

// findDeliveryBalance returns nil if the flow counters of the marked connections cover direction.
func (a *Analysis) findDeliveryBalance(direction pb.Direction) *pb.DeliveryBalance {
	balances := a.Evidence.GetDeliveryBalances()
	if index := slices.IndexFunc(balances, func(balance *pb.DeliveryBalance) bool { return balance.GetDirection() == direction }); index >= 0 && a.Applies(fact.DeliveryBalances) {
		return balances[index]
	}
	return nil
}

func failUnlocated(detail string) fact.Result {
	return fact.Result{State: fact.Fails, Cause: &fact.Fact{Kind: fact.Unaccounted, Valid: fact.Always, Detail: detail}}
}
