package proof

import (
	"fmt"
	"slices"
	"strings"

	"github.com/curiocloud/hoptrace/internal/verdict/fact"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// The details of packets that vanished on the way to a switch which may not have watched for them. All but the first are prefixes.
const (
	UnknownReceptionDetail = "its agent does not state which tunnels it watches"
	UnwatchedPortPrefix    = "its agent does not watch "
	UnderlayDownPrefix     = "its underlay interface was set down: "
	UnwatchedSourcePrefix  = "its peers did not have "
)

// UnreassembledDetail is the detail of packets that have no record after the first fragment of their tunnel packet.
const UnreassembledDetail = "the tunnel packets arrived in fragments and were not seen reassembled, so the underlay may have lost later fragments"

// explainOuterFragment returns result, that of a hop's records, with the cause that arrive gives for an unknown outcome.
func (q *packetQuestion) explainOuterFragment(result fact.Result) fact.Result {
	if result.State != fact.Fails || result.Cause == nil || !result.Cause.IsUnobserved || q.last != q.arrive || !q.GetEvent(q.arrive).GetIsOuterFragment() {
		return result
	}
	return q.failWithDetail(q.epoch.Hop, fact.Overflowed, UnreassembledDetail)
}

// A switch is armed only for the tunnel packets that its hooks see and attribute to their sender.
var tunnelWatched = premise[packetQuestion]{"TunnelWatched", pb.InconclusiveReason_hop_not_armed, func(q *packetQuestion) fact.Result {
	return q.checkTunnelWatched(q.receiverEpoch)
}}

// checkTunnelWatched checks that epoch, which may have got the packets, watched each way in which their sender sent any that vanished.
func (q *packetQuestion) checkTunnelWatched(epoch *fact.Epoch) fact.Result {
	if !q.Applies(fact.ReceptionStated) {
		return fact.Result{}
	}
	if epoch.Hop.GetIsReceptionUnknown() {
		return q.failUnwatched(epoch.Hop, UnknownReceptionDetail)
	}
	reception, leave := epoch.GetWatermark().GetReception(), q.GetEvent(q.last)
	if reception == nil {
		return fact.Result{}
	}
	tunnels := slices.DeleteFunc(slices.Clone(q.Evidence.GetSentTunnels()), func(tunnel *pb.SentTunnel) bool {
		return tunnel.GetSenderSwitchId() != q.epoch.GetSwitchId() || tunnel.GetReceiverSwitchId() != leave.GetPeer() || tunnel.GetLink() != leave.GetLink()
	})
	if len(tunnels) == 0 {
		tunnels = []*pb.SentTunnel{{Link: leave.GetLink()}}
	}
	for _, tunnel := range tunnels {
		// A standby without its underlay has got nothing, and the sender's packets for the receiver were not meant for it.
		if outage := q.findOutage(epoch, tunnel); outage != nil && epoch.Hop == q.receiver {
			return q.failUnwatched(epoch.Hop, UnderlayDownPrefix+outage.GetInterfaceName())
		}
		if !watchesPort(reception, tunnel) {
			return q.failUnwatched(epoch.Hop, describeUnwatchedPort(tunnel))
		}
		// The 16-byte mark has a record or a gap whatever its source, so it needs no known one.
		if (tunnel.GetSourceAddress() != "" || leave.GetHasCompactMark()) && !q.watchesSource(epoch, tunnel) {
			return q.failUnwatched(epoch.Hop, describeUnwatchedSource(tunnel, q.epoch.GetSwitchId()))
		}
	}
	return fact.Result{}
}

// checkListedPacketsWatched is checkTunnelWatched for unmarked packets in transit. Marks before and after them have crossed the link,
// so it suffices that nothing changed at epoch in between.
func (q *unmarkedQuestion) checkListedPacketsWatched(epoch *fact.Epoch, transit fact.Interval) fact.Result {
	reception := epoch.GetWatermark().GetReception()
	hasOutage := epoch.Hop == q.getReceiver().Hop && slices.ContainsFunc(reception.GetOutages(), func(outage *pb.ReceptionOutage) bool {
		return getOutageInterval(epoch, outage).MayOverlap(transit)
	})
	knewSender := reception == nil || slices.ContainsFunc(reception.GetSenders(), func(sender *pb.WatchedSender) bool {
		return sender.GetPeer() == q.epoch.GetSwitchId() && epoch.NewTime(sender.GetSince()).Precedes(transit.Start)
	})
	return q.require(!q.Applies(fact.ReceptionStated) || (!epoch.Hop.GetIsReceptionUnknown() && !hasOutage && knewSender))
}

func getOutageInterval(epoch *fact.Epoch, outage *pb.ReceptionOutage) fact.Interval {
	return fact.Interval{Start: epoch.NewTime(outage.GetInterval().GetStart()), End: epoch.NewTime(outage.GetInterval().GetEnd())}
}

// findOutage returns an outage of epoch that may have kept the packets of tunnel from its hooks, or nil.
func (q *packetQuestion) findOutage(epoch *fact.Epoch, tunnel *pb.SentTunnel) *pb.ReceptionOutage {
	for _, outage := range epoch.GetWatermark().GetReception().GetOutages() {
		mayHaveAddress := len(outage.GetAddresses()) == 0 || tunnel.GetDestinationAddress() == "" || slices.Contains(outage.GetAddresses(), tunnel.GetDestinationAddress())
		if mayHaveAddress && getOutageInterval(epoch, outage).MayOverlap(q.transit) {
			return outage
		}
	}
	return nil
}

func watchesPort(reception *pb.Reception, tunnel *pb.SentTunnel) bool {
	return len(reception.GetPorts()) == 0 || slices.ContainsFunc(reception.GetPorts(), func(port *pb.WatchedPort) bool {
		return port.GetUdpPort() == tunnel.GetDestinationPort() && port.GetLink() == tunnel.GetLink()
	})
}

// watchesSource reports whether epoch has attributed the source address of tunnel to the sender since before the packets left.
func (q *packetQuestion) watchesSource(epoch *fact.Epoch, tunnel *pb.SentTunnel) bool {
	return slices.ContainsFunc(epoch.GetWatermark().GetReception().GetSenders(), func(sender *pb.WatchedSender) bool {
		hasSource := slices.Contains(sender.GetAddresses(), tunnel.GetSourceAddress()) || (tunnel.GetIsSourceRecognized() && epoch.Hop == q.receiver)
		return sender.GetPeer() == q.epoch.GetSwitchId() && hasSource && epoch.NewTime(sender.GetSince()).Precedes(q.transit.Start)
	})
}

func describeUnwatchedPort(tunnel *pb.SentTunnel) string {
	name := strings.NewReplacer("geneve", "Geneve", "vxlan_gpe", "VXLAN-GPE", "vxlan", "VXLAN").Replace(tunnel.GetLink().String())
	if tunnel.GetDestinationPort() == 0 {
		return UnwatchedPortPrefix + name + " on every UDP port, and the sender does not report its port"
	}
	return fmt.Sprintf("%s%s on UDP port %d", UnwatchedPortPrefix, name, tunnel.GetDestinationPort())
}

func describeUnwatchedSource(tunnel *pb.SentTunnel, senderID string) string {
	if tunnel.GetSourceAddress() == "" {
		return UnwatchedSourcePrefix + "an address that " + senderID + " is known to send from"
	}
	return UnwatchedSourcePrefix + tunnel.GetSourceAddress() + " for " + senderID + ", which sent from that address"
}

func (p *Prover) failUnwatched(hop *fact.Hop, detail string) fact.Result {
	return p.failWithDetail(hop, fact.TunnelUnwatched, detail)
}

// failWithDetail returns one fact for all packets with hop, kind and detail, so that their conclusions are equal.
func (p *Prover) failWithDetail(hop *fact.Hop, kind fact.Kind, detail string) fact.Result {
	key := linkFactKey{kind: kind, receiver: hop, detail: detail}
	if p.linkFacts == nil {
		p.linkFacts = map[linkFactKey]*fact.Fact{}
	}
	if p.linkFacts[key] == nil {
		p.linkFacts[key] = &fact.Fact{Kind: kind, SwitchID: hop.GetSwitchId(), Valid: fact.Always, Detail: detail}
	}
	return hop.Fail(p.linkFacts[key])
}
