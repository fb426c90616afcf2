package proof

import (
	"slices"

	"github.com/curiocloud/hoptrace/internal/verdict/fact"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// The logged discards of a hop must be at least one in explainedLossDivisor of the packets that its counts miss. A reason that
// explains less would send the reader after the wrong cause.
const explainedLossDivisor = 2

// UnmarkedSite is a site that is proven to have lost at least PacketCount packets of the flow without a mark.
type UnmarkedSite struct {
	Site
	PacketCount uint64
	// Interval has the times at which they reached the hop, or left the link's sender.
	Interval fact.Interval
}

// unmarkedQuestion asks whether the packets of loss were lost at the hop or the link of balance.
type unmarkedQuestion struct {
	*Analysis
	loss    *pb.UnmarkedLoss
	balance *pb.CountBalance
	// epoch is that of the hop, or of the link's sender. interval is that of loss.
	epoch    *fact.Epoch
	interval fact.Interval
}

// ListUnmarkedSites returns the proven sites of a sample that has lost only unmarked packets. It is empty unless it has the hop or
// link whose counts miss most.
func (a *Analysis) ListUnmarkedSites(sample *Sample) (sites []UnmarkedSite) {
	if !a.Applies(fact.UnmarkedLosses) || !sample.Missing.HasCause(fact.CountedLoss) {
		return nil
	}
	counts, _ := a.sumBalances(sample)
	// The flow counts are a second witness: they bound each site, and rule out a change of route.
	remainingCounts := map[*pb.CountBalance]uint64{}
	for _, balance := range a.Evidence.GetBalances() {
		remainingCounts[balance] = min(fact.CountLost(balance), counts.GetMissingCount())
	}
	for _, loss := range a.Evidence.GetUnmarkedLosses() {
		q := a.newUnmarkedQuestion(loss)
		if q.balance.GetDirection() != sample.Direction {
			continue
		}
		site := q.prove()
		if site.PacketCount = min(site.PacketCount, remainingCounts[q.balance]); site.PacketCount > 0 {
			remainingCounts[q.balance] -= site.PacketCount
			sites = append(sites, site)
		}
	}
	if !slices.ContainsFunc(sites, func(site UnmarkedSite) bool { return site.isAt(sample.Missing.Cause) }) {
		return nil
	}
	return sites
}

// isAt reports whether s is the hop or the link of counted, a fact.CountedLoss.
func (s *Site) isAt(counted *fact.Fact) bool {
	if s.Kind == pb.SiteKind_at_hop {
		return s.SwitchID == counted.SwitchID && counted.PeerID == ""
	}
	return s.SwitchID == counted.SwitchID && s.PreviousSwitchID == counted.PeerID
}

func (a *Analysis) newUnmarkedQuestion(loss *pb.UnmarkedLoss) *unmarkedQuestion {
	balance := a.Evidence.Balances[loss.GetBalanceIndex()]
	epoch := &a.Epochs[balance.GetFromEpochIndex()]
	interval := fact.Interval{Start: epoch.NewTime(loss.GetInterval().GetStart()), End: epoch.NewTime(loss.GetInterval().GetEnd())}
	return &unmarkedQuestion{Analysis: a, loss: loss, balance: balance, epoch: epoch, interval: interval}
}

// prove returns a PacketCount of 0 if a premise is missing.
func (q *unmarkedQuestion) prove() UnmarkedSite {
	site, claim := UnmarkedSite{PacketCount: q.loss.GetPacketCount(), Interval: q.interval}, unmarkedDiscards
	switch q.balance.GetScope() {
	case pb.CountScope_hop_scope:
		site.Site = Site{Kind: pb.SiteKind_at_hop, SwitchID: q.epoch.GetSwitchId(), Drop: q.loss.GetDrop()}
		if senderIDs := q.listCountingSenderIDs(); len(senderIDs) == 1 {
			site.PreviousSwitchID = senderIDs[0]
		}
	case pb.CountScope_link_scope:
		site.Site, claim = Site{Kind: pb.SiteKind_before_hop, SwitchID: q.getReceiver().GetSwitchId(), PreviousSwitchID: q.epoch.GetSwitchId()}, unmarkedLostOnLink
		for _, match := range q.loss.GetMatches() {
			site.PacketCount -= min(site.PacketCount, match.GetPacketCount())
		}
	default:
		return UnmarkedSite{}
	}
	if findMissing(claim, q, q.noteUnrecorded).Premise != "" {
		return UnmarkedSite{}
	}
	return site
}

func (q *unmarkedQuestion) getReceiver() *fact.Epoch { return &q.Epochs[q.balance.GetToEpochIndex()] }

// listCountingSenderIDs returns the switches that have counted the packets which they sent to the hop of q.
func (q *unmarkedQuestion) listCountingSenderIDs() (switchIDs []string) {
	for _, link := range q.Evidence.GetBalances() {
		isIncoming := link.GetScope() == pb.CountScope_link_scope && link.GetDirection() == q.balance.GetDirection() &&
			link.GetToEpochIndex() == q.balance.GetFromEpochIndex() && link.GetHopIndex()+1 == q.balance.GetHopIndex()
		if senderID := q.Epochs[link.GetFromEpochIndex()].GetSwitchId(); isIncoming && !slices.Contains(switchIDs, senderID) {
			switchIDs = append(switchIDs, senderID)
		}
	}
	return switchIDs
}

// require returns the result of a premise that no further report can prove.
func (q *unmarkedQuestion) require(holds bool) fact.Result {
	if holds {
		return fact.Result{}
	}
	return q.epoch.Hop.Fail(nil)
}

// newUnmarkedPremise returns a premise without which the loss stays unsampled_loss.
func newUnmarkedPremise(name PremiseName, check func(*unmarkedQuestion) fact.Result) premise[unmarkedQuestion] {
	return premise[unmarkedQuestion]{name, pb.InconclusiveReason_unsampled_loss, check}
}

var countingHopArmed = newUnmarkedPremise("CountingHopArmed", func(q *unmarkedQuestion) fact.Result { return q.CheckConfirmed(q.epoch) })

var countingHopProcessed = newUnmarkedPremise("CountingHopProcessed", func(q *unmarkedQuestion) fact.Result {
	return q.CheckProcessed(q.epoch, q.interval)
})

// At the first hop, its own count of the arrivals from a port stands for the predecessor.
var predecessorCounted = newUnmarkedPremise("PredecessorCounted", func(q *unmarkedQuestion) fact.Result {
	return q.require(q.balance.GetHopIndex() == 0 || len(q.listCountingSenderIDs()) > 0)
})

var discardsExplainDeficit = newUnmarkedPremise("DiscardsExplainDeficit", func(q *unmarkedQuestion) fact.Result {
	var discardCount uint64
	for _, loss := range q.Evidence.GetUnmarkedLosses() {
		if loss.GetBalanceIndex() == q.loss.GetBalanceIndex() {
			discardCount += loss.GetPacketCount()
		}
	}
	return q.require(q.loss.GetDrop().GetReason() != pb.DropReason_drop_reason_unspecified && explainedLossDivisor*discardCount >= fact.CountLost(q.balance))
})

var listedLinkNotSlow = newUnmarkedPremise("ListedLinkNotSlow", func(q *unmarkedQuestion) fact.Result {
	return q.require(q.getReceiver().Hop.FindLinkFact(fact.SlowLink, q.epoch.GetSwitchId()) == nil)
})

var receiverMatched = newUnmarkedPremise("ReceiverMatched", func(q *unmarkedQuestion) fact.Result { return q.checkMatched(q.getReceiver().Hop) })

// The standbys are the members of the receiver's failover groups, and the switches that got marks which were sent to another.
var standbysMatched = newUnmarkedPremise("StandbysMatched", func(q *unmarkedQuestion) fact.Result {
	standbys := q.listStandbys(q.epoch.Hop)
	for _, member := range q.Evidence.GetHops() {
		if member.GetFailoverGroupMask()&q.getReceiver().Hop.GetFailoverGroupMask() != 0 && member.GetSwitchId() != q.epoch.GetSwitchId() {
			standbys = append(standbys, q.GetHop(member.GetSwitchId()))
		}
	}
	for _, standby := range standbys {
		if result := q.checkMatched(standby); result.State != fact.Holds {
			return result
		}
	}
	return fact.Result{}
})

// checkMatched checks that hop has matched the listed packets in an epoch that was armed from before they left until the
// late-arrival margin after their transit bound, and that its records of that time are complete.
func (q *unmarkedQuestion) checkMatched(hop *fact.Hop) fact.Result {
	transit := fact.Interval{Start: q.interval.Start, End: q.interval.End.Add(q.Evidence.GetTransitBound() + int64(LateArrivalMargin))}
	armed := q.CheckArmed(hop, transit, q.interval.End)
	if armed.State != fact.Holds {
		return armed
	}
	if !slices.ContainsFunc(q.loss.GetMatches(), func(match *pb.FingerprintMatch) bool {
		return match.GetSwitchId() == hop.GetSwitchId() && match.GetEpoch() == armed.Epoch.GetEpoch()
	}) {
		return hop.Fail(nil)
	}
	if result := q.checkListedPacketsWatched(armed.Epoch, transit); result.State != fact.Holds {
		return result
	}
	return q.CheckArrivalsComplete(armed.Epoch, transit)
}
