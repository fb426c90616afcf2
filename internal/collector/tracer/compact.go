package tracer

import (
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/flow"
	"github.com/curiocloud/hoptrace/internal/verdict/evidence"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// compactLinks follows the links on which packets have the compact mark. Their receivers log them only for a claim.
type compactLinks struct {
	// isUsed is set once a status has listed such a departure, and hasNewStatus until the claims reflect the latest statuses.
	isUsed, hasNewStatus bool
	claimed              map[claimedDeparture]bool
	check                deliveryCheck
}

// claimedDeparture is the compact departure with index in the statuses of sender.
type claimedDeparture struct {
	sender, receiver *evidence.Epoch
	index            int
}

// noteStatus notes that a status has come at now.
func (c *compactLinks) noteStatus(now time.Duration, status *pb.HopStatus) {
	for _, departure := range status.GetDepartures() {
		if departure.GetHasCompactMark() && !c.isUsed {
			c.isUsed, c.claimed = true, map[claimedDeparture]bool{}
			c.check = deliveryCheck{startTime: now, stateTime: now}
		}
	}
	c.hasNewStatus = c.isUsed
}

// hasCompactDeparture reports whether a packet is known to have left a switch with the compact mark.
func (t *hopTable) hasCompactDeparture() bool {
	return t.hasSession(func(s *session) bool {
		return slices.ContainsFunc(s.status.GetDepartures(), (*pb.Departure).GetHasCompactMark)
	})
}

// claimDepartures claims the flow of each compact departure at its receiver, and replaces the watermarks that claims have outdated.
func (t *Tracer) claimDepartures() {
	if !t.compact.isUsed {
		return
	}
	for _, s := range t.sessions {
		if t.compact.hasNewStatus {
			t.claimDeparturesOf(s)
		}
		if s.epoch.HasStaleWatermark() {
			s.requestWatermark(t.now, s.claimTime, false)
		}
	}
	t.compact.hasNewStatus = false
}

func (t *Tracer) claimDeparturesOf(sender *session) {
	index := 0
	for _, departure := range sender.status.GetDepartures() {
		if !departure.GetHasCompactMark() {
			continue
		}
		index++
		key := claimedDeparture{sender.epoch, t.openSession(sender.findAddressHolder(departure.GetPeer())).epoch, index}
		if key.sender == nil || key.receiver == nil || t.compact.claimed[key] {
			continue
		}
		o := t.findMarker(departure.GetPacketId())
		tuple, err := flow.TupleFromProto(departure.GetFlow())
		startTime, hasClock := sender.epoch.FindEarliestTime(departure.GetArrivalTime())
		if o == nil || err != nil || !hasClock {
			continue
		}
		t.compact.claimed[key] = true
		key.receiver.RequestClaim(&evidence.CompactDeparture{
			Origin: o.Origin, SenderID: sender.switchID, Flow: tuple, PacketID: departure.GetPacketId(), HopIndex: departure.GetHopIndex(), StartTime: startTime,
		})
	}
}
