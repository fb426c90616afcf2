package realnet

import (
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/flow"
	"github.com/curiocloud/hoptrace/internal/lab/eventlog"
	"github.com/curiocloud/hoptrace/internal/lab/scenario"
	"github.com/curiocloud/hoptrace/internal/lab/vswitch"
)

// canCount reports whether each flow of t has a tuple of its own at every hop. Behind a NAT, pings differ only in their
// identifiers, so a switch rightly counts them together.
func (n *Network) canCount(t *tenant) bool {
	return t.Program != scenario.Ping || t.FlowCount == 1 || !slices.ContainsFunc(n.hops, func(h *hop) bool { return h.Role == scenario.NAT })
}

// countFlows adds every packet of the traced flows of t to the ledger's counts, at each point where a capture shows it.
func (b *truthBuilder) countFlows(t *tenant) {
	if !b.canCount(t) {
		return
	}
	var counts eventlog.Builder
	// The replies of a flow have the reverse of the tuple with which it was delivered.
	flows := map[flow.Tuple]*guestFlow{}
	for _, f := range t.flows {
		tuple := f.tuple
		tuple.Network = 0
		flows[tuple] = f
	}
	for _, isReply := range []bool{false, true} {
		for key, sent := range b.guestFrames[t.getReceiver(!isReply)].sent {
			if f := flows[sent.tuple]; f != nil && sent.time < b.stopTime {
				if delivery, wasDelivered := b.countPacket(&counts, t, f, key, sent); wasDelivered && !isReply {
					flows[delivery.tuple.Reverse()] = f
				}
			}
		}
	}
	b.ledger.Flows = append(b.ledger.Flows, counts.Build().Flows...)
}

func (b *truthBuilder) countPacket(counts *eventlog.Builder, t *tenant, f *guestFlow, key packetKey, sent sighting) (delivery sighting, wasDelivered bool) {
	count := func(switchID string, kind vswitch.EventKind, peer string) {
		counts.CountPacket(vswitch.FlowPoint{FlowID: f.getID(key.isReply), Switch: switchID, Kind: kind, Peer: peer}, uint32(time.Duration(sent.time)/vswitch.CountPeriod))
	}
	var switchIDs []string
	var captures []sightings
	for _, h := range b.listHops(key.isReply) {
		switchIDs, captures = append(switchIDs, h.ID), append(captures, b.hopPackets[h])
	}
	delivery, wasDelivered = b.guestFrames[t.getReceiver(key.isReply)].received[key]
	if t.VXLANServer && !key.isReply {
		switchIDs, captures = append(switchIDs, t.getVXLANPeerID()), append(captures, b.guestFrames[t.server])
	}
	count(switchIDs[0], vswitch.EventEntered, "")
	lastIndex := len(switchIDs) - 1
	for index, switchID := range switchIDs[:lastIndex] {
		if _, wasSent := captures[index].sent[key]; !wasSent {
			count(switchID, vswitch.EventLost, "")
			return delivery, wasDelivered
		}
		count(switchID, vswitch.EventSent, switchIDs[index+1])
		if _, wasReceived := captures[index+1].received[key]; !wasReceived {
			return delivery, wasDelivered
		}
		count(switchIDs[index+1], vswitch.EventArrived, switchID)
	}
	count(switchIDs[lastIndex], map[bool]vswitch.EventKind{true: vswitch.EventDelivered, false: vswitch.EventLost}[wasDelivered], "")
	return delivery, wasDelivered
}
