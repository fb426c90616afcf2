package proof

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/curiocloud/hoptrace/internal/verdict/fact"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// UncountedDeliveriesDetail is the detail of the cause of a wildcard whose last hop has not counted its unmarked connections.
const UncountedDeliveriesDetail = "it did not count the deliveries of the connections without a mark"

// SharedDeliveriesDetail is the detail of the cause of a wildcard whose delivery counters match more than its own packets.
const SharedDeliveriesDetail = "the counts of its deliveries include other packets, so they do not cover the connections without a mark"

// no_loss states the loss that its marks would miss with statedMissProbability.
const statedMissProbability = 0.05

const undeliveredSuffix = " were not counted at any port that delivered a mark, and may be lost"

// IsUndeliveredDetail reports whether detail is that of a wildcard with fewer deliveries than matches.
func IsUndeliveredDetail(detail string) bool { return strings.HasSuffix(detail, undeliveredSuffix) }

// The marks of a wildcard say nothing about its connections without one. Those must be counted at their delivery.
var deliveriesBalanced = premise[directionQuestion]{"DeliveriesBalanced", pb.InconclusiveReason_sample_incomplete, func(q *directionQuestion) fact.Result {
	balance := q.findDeliveryBalance(q.sample.Direction)
	requests := q.findDeliveryBalance(pb.Direction_forward)
	switch {
	case q.sample.Direction == pb.Direction_reply && requests != nil && !isWithinStatedLimit(requests, q.Samples[0].CountPackets(pb.Fate_delivered)):
		// Those requests may have reached a port at which nothing watches for replies.
		return failUncovered(q.sample.findMarker().Hop, "those on connections without a mark, whose requests were not counted at a delivery")
	case balance == nil || isWithinStatedLimit(balance, q.sample.CountPackets(pb.Fate_delivered)):
		return fact.Result{}
	case balance.GetUncountedSwitchId() != "":
		return q.failUncounted(balance.GetUncountedSwitchId(), UncountedDeliveriesDetail)
	case balance.GetHasOtherFlows():
		return failUnlocated(SharedDeliveriesDetail)
	}
	return failUnlocated(fmt.Sprintf("about %d of the flow's %d packets%s", balance.GetUnverifiedCount(), balance.GetEnteredCount(), undeliveredSuffix))
}}

// isWithinStatedLimit reports whether no_loss on markCount packets is true even if all unverified packets of balance were lost.
func isWithinStatedLimit(balance *pb.DeliveryBalance, markCount int) bool {
	share := float64(balance.GetUnverifiedCount()) / float64(max(1, balance.GetEnteredCount()))
	return balance.GetUnverifiedCount() < fact.MinCountedLoss || (share <= maxUncoveredShare && math.Pow(1-share, float64(markCount)) >= statedMissProbability)
}

// findDeliveryBalance returns nil if the flow counters of the marked connections cover direction.
func (a *Analysis) findDeliveryBalance(direction pb.Direction) *pb.DeliveryBalance {
	balances := a.Evidence.GetDeliveryBalances()
	if index := slices.IndexFunc(balances, func(balance *pb.DeliveryBalance) bool { return balance.GetDirection() == direction }); index >= 0 && a.Applies(fact.DeliveryBalances) {
		return balances[index]
	}
	return nil
}

// areDeliveriesComplete reports whether delivery counters account for every packet of the sample's direction.
func (q *directionQuestion) areDeliveriesComplete() bool {
	balance := q.findDeliveryBalance(q.sample.Direction)
	return balance != nil && balance.GetUnverifiedCount() < fact.MinCountedLoss && balance.GetUncountedSwitchId() == "" && !balance.GetHasOtherFlows()
}

func failUnlocated(detail string) fact.Result {
	return fact.Result{State: fact.Fails, Cause: &fact.Fact{Kind: fact.Unaccounted, Valid: fact.Always, Detail: detail}}
}
