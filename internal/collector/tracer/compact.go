package tracer

import (
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/flow"
	"github.com/curiocloud/hoptrace/internal/verdict/evidence"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	// manyDepartureCount tuples at one hop, of both directions, suggest that the flow's connections are short.
	manyDepartureCount = 5
	// A hop copies up to visitsPerPacket visits for each packet of the cap, and minVisitCount more, before it requires keys.
	// Fragments, loops and the marks of a second trace of the flow need more than one.
	visitsPerPacket, minVisitCount = 4, 256
)

// compactLinks follows the links on which packets have the compact mark. Their receivers log them only for a claim.
type compactLinks struct {
	// isUsed is set once a status has listed such a departure, and mayHaveUnclaimed while the claims may not reflect the latest statuses.
	isUsed, mayHaveUnclaimed bool
	claimed                  map[claimedDeparture]bool
	check                    deliveryCheck
	// needsKeys is set once a hop waits for the keys of the trace's leaves, and hasManyConnections is as in pb.Subscribe.
	needsKeys, hasManyConnections bool
}

// claimedDeparture is the compact departure with index in the statuses of sender.
type claimedDeparture struct {
	sender, receiver *evidence.Epoch
	index            int
}

// noteStatus notes that status has come at now, after previous, which may be nil.
func (c *compactLinks) noteStatus(now time.Duration, previous, status *pb.HopStatus) {
	for _, departure := range status.GetDepartures() {
		if departure.GetHasCompactMark() && !c.isUsed {
			c.isUsed, c.claimed = true, map[claimedDeparture]bool{}
			c.check = deliveryCheck{startTime: now, stateTime: now}
		}
	}
	// An epoch only adds departures.
	c.mayHaveUnclaimed = c.mayHaveUnclaimed || status.GetEpoch() != previous.GetEpoch() || len(status.GetDepartures()) != len(previous.GetDepartures()) ||
		len(status.GetAddressPeriods())+len(previous.GetAddressPeriods()) > 0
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
	if t.compact.mayHaveUnclaimed {
		t.compact.mayHaveUnclaimed = false
		for _, s := range t.sessions {
			t.claimDeparturesOf(s)
		}
	}
	for _, s := range t.sessions {
		if s.epoch.RequiresKeys() || s.hasDelivered && t.plan.GetTraceReplies() && t.phase < attaching && s.epoch.HasSharedClaim() {
			t.compact.needsKeys = true
			t.log.ClaimKeys(s.epoch)
		}
		if s.epoch.HasStaleWatermark() {
			s.requestWatermark(t.now, s.claimTime, false)
		}
	}
}

// addClaims adds the claims and the keys that s has not confirmed to request.
func (t *Tracer) addClaims(s *session, request *pb.Subscribe) {
	request.MaxVisitCount = visitsPerPacket*t.plan.GetPacketCap() + minVisitCount
	if s.epoch == nil {
		request.InitialClaims, request.HasManyConnections = t.log.ListInitialClaims(s.switchID, t.now), t.compact.hasManyConnections
	}
	if s.epoch == nil || !t.compact.isUsed && !s.epoch.HasOpenClaims() {
		return
	}
	request.ClaimEpoch, request.Claims, request.HasManyConnections = s.epoch.ID(), s.epoch.ListOpenClaims(), t.compact.hasManyConnections
	request.ClaimedKeys, request.ClaimedKeyCount = t.log.ListOpenKeys(s.epoch)
}

func (t *Tracer) claimDeparturesOf(sender *session) {
	index := 0
	for _, departure := range sender.status.GetDepartures() {
		if !departure.GetHasCompactMark() {
			continue
		}
		index++
		t.compact.hasManyConnections = t.compact.hasManyConnections || index >= manyDepartureCount
		receiver := t.openSession(sender.findAddressHolder(departure.GetPeer()))
		key := claimedDeparture{sender.epoch, receiver.epoch, index}
		if key.sender == nil || t.compact.claimed[key] || key.receiver == nil && receiver.subscribeTime != unset {
			continue
		}
		o := t.findMarker(departure.GetPacketId())
		tuple, err := flow.TupleFromProto(departure.GetFlow())
		startTime, hasClock := sender.epoch.FindEarliestTime(departure.GetArrivalTime())
		if o == nil || err != nil || !hasClock {
			t.compact.mayHaveUnclaimed = true
			continue
		}
		described := &evidence.CompactDeparture{
			Origin: o.Origin, SenderID: sender.switchID, Flow: tuple, PacketID: departure.GetPacketId(), HopIndex: departure.GetHopIndex(), StartTime: startTime,
			Sender: sender.epoch,
		}
		if key.receiver == nil {
			t.log.RequestInitialClaim(receiver.switchID, described)
		} else {
			t.compact.claimed[key] = true
			key.receiver.RequestClaim(described)
		}
	}
}
