package tracer

import (
	"net/netip"
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/flow"
	"github.com/curiocloud/hoptrace/internal/verdict/fact"
	"github.com/curiocloud/hoptrace/internal/verdict/proof"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// Replies are marked at the ports where forward packets are delivered. An agent that follows deliveries finds their
// connections by itself, and needs one origin for a port. Any other gets one for each service, or for each
// connection whose translated addresses other flows may share.
const (
	// maxReplyOriginCount bounds the origins of replies, and maxConnectionOriginCount those of them that have one tuple.
	maxReplyOriginCount, maxConnectionOriginCount = 128, 16
	// maxSwitchOriginCount bounds those at one switch. An agent has 64 samplers for a trace.
	maxSwitchOriginCount = 48
	// predictionDelay is how long a flow must be idle before its replies are watched at the predicted ports. A busy flow
	// shows its ports sooner, and does not depend on its first reply.
	predictionDelay = 200 * time.Millisecond
	// maxTupleIdleTime is shorter than the session timeouts of NATs, even with the time between two polls.
	maxTupleIdleTime, tuplePollInterval = 20 * time.Second, 4 * time.Second
)

// replyWatcher watches for replies at the ports that no delivery has shown.
type replyWatcher struct {
	*traceProgress
}

// followDeliveries acts on the deliveries in a status of s.
func (t *traceProgress) followDeliveries(s *session, deliveries []*pb.Departure) {
	defer t.readReplyCounters(s, s.status)
	if !t.plan.GetTraceReplies() {
		return
	}
	for _, delivery := range deliveries {
		o := t.findMarker(delivery.GetPacketId())
		if o != nil && !o.isReply() && t.phase < attaching {
			t.addReplyCounters(o, s, delivery)
		}
		switch {
		case o == nil:
		case o.isReply():
			t.loss.hasReplyDelivery = true
		case t.hasOrigin(func(other *origin) bool {
			return other.session == s && other.GetFollowsDeliveries() && other.GetPort() == delivery.GetPeer() && !t.hasPortReturned(other.index)
		}):
		case t.canFollowDeliveries(s):
			t.proposeReplyOrigin(t.buildFollower(s.switchID, delivery.GetPeer()))
		default:
			if candidate := t.buildReplyOrigin(o.Origin, s, delivery); candidate != nil {
				t.proposeReplyOrigin(candidate)
			}
		}
	}
}

// hasPortReturned reports whether the origin with originIndex has lost its port, and its switch has
// delivered a packet there since. An agent forgets the earlier deliveries with the port.
func (t *originTable) hasPortReturned(originIndex int) bool {
	if originIndex >= len(t.origins) {
		return false
	}
	o := t.origins[originIndex]
	sampler := fact.FindSampler(o.session.status.GetSamplers(), originIndex)
	// Only an agent that reports tail_matches is known to forget them.
	return sampler.GetTailMatches() != nil && sampler.GetState() == pb.SamplerState_sampler_port_removed &&
		o.firstOpenTime != unset && o.hasListedDelivery()
}

func (o *origin) hasListedDelivery() bool {
	return slices.ContainsFunc(o.session.status.GetDeliveries(), func(delivery *pb.Departure) bool { return delivery.GetPeer() == o.GetPort() })
}

func (t *traceContext) canFollowDeliveries(s *session) bool {
	return s.status.GetFollowsDeliveries() && !t.plan.GetProbe()
}

// buildFollower returns the origin that follows the deliveries at port. Its selector covers all planned ones, reversed.
func (t *originTable) buildFollower(switchID, port string) *pb.Origin {
	forward := t.origins[0].GetSelector()
	selector := &pb.Flow{
		Protocol: forward.GetProtocol(), SourceAddress: forward.GetDestinationAddress(), SourcePort: forward.DestinationPort,
		DestinationAddress: forward.GetSourceAddress(), DestinationPort: forward.SourcePort,
	}
	if parsed, err := flow.SelectorFromProto(selector); err == nil {
		anyAddress := netip.PrefixFrom(parsed.Source.Addr(), 0).Masked().String()
		for _, planned := range t.plan.GetOrigins() {
			if parsed.IsAnyProtocol && planned.GetSelector().GetSourceAddress() != forward.GetSourceAddress() {
				// The agent counts the replies to a NIC's further addresses as it does translated ones. A prefix would include other VMs.
				continue
			}
			if planned.GetSelector().GetDestinationAddress() != forward.GetDestinationAddress() {
				selector.SourceAddress = anyAddress
			}
			if planned.GetSelector().GetSourceAddress() != forward.GetSourceAddress() {
				selector.DestinationAddress = anyAddress
			}
		}
	}
	return &pb.Origin{Direction: pb.Direction_reply, SwitchId: switchID, Port: port, Selector: selector, FollowsDeliveries: true}
}

// buildReplyOrigin returns the origin for the reversed tuple of delivery, or nil if a message is malformed.
func (t *traceContext) buildReplyOrigin(marker *pb.Origin, s *session, delivery *pb.Departure) *pb.Origin {
	tuple, tupleErr := flow.TupleFromProto(delivery.GetFlow())
	forward, selectorErr := flow.SelectorFromProto(marker.GetSelector())
	if tupleErr != nil || selectorErr != nil {
		return nil
	}
	selector, echoIdentifier := tuple.Reverse().Selector(), delivery.GetEchoIdentifier()
	// A prefix may contain the address of a NAT or of a backend, so only single addresses show that neither translated
	// the packet. Behind one, a wildcard port or echo identifier would match other flows too.
	if forward.Source.IsSingleIP() && forward.Destination.IsSingleIP() && forward.Matches(&tuple) {
		selector.SourcePort, selector.DestinationPort = forward.DestinationPort, forward.SourcePort
		// At any other agent, only the identifier separates the replies from the destination's own pings.
		if s.status.GetTracksRequests() {
			echoIdentifier = 0
		}
	} else if !forward.IsExact() && tuple.Protocol.HasPorts() && t.hasOwnSource(forward, tuple) {
		// An origin for one short connection would open after its last reply.
		selector = widenToService(forward, tuple).Reverse()
	}
	return &pb.Origin{Direction: pb.Direction_reply, SwitchId: s.switchID, Port: delivery.GetPeer(), Selector: selector.Proto(), EchoIdentifier: echoIdentifier}
}

// hasOwnSource reports whether delivered, a packet of forward, has an address of the client as its source: the traced one, or a
// public address of its NIC. Behind any other NAT address or a load balancer's, a wildcard would match other flows.
func (t *traceContext) hasOwnSource(forward flow.Selector, delivered flow.Tuple) bool {
	if !forward.Source.IsSingleIP() || !forward.Destination.Contains(delivered.Destination) || (forward.DestinationPort != 0 && forward.DestinationPort != delivered.DestinationPort) {
		return false
	}
	return forward.Matches(&delivered) || (forward.SourcePort == 0 && slices.ContainsFunc(t.plan.GetDestinations(), func(client *pb.Destination) bool {
		return client.GetDirection() == pb.Direction_reply && len(client.GetPorts()) == 1 && slices.Contains(client.GetPublicAddresses(), delivered.Source.String())
	}))
}

// widenToService returns the connections of forward that have the addresses and the service of delivered.
func widenToService(forward flow.Selector, delivered flow.Tuple) flow.Selector {
	service := delivered.Selector().OmitClientPort()
	if forward.SourcePort != 0 || forward.DestinationPort != 0 {
		service.SourcePort, service.DestinationPort = forward.SourcePort, forward.DestinationPort
	}
	return service
}

// proposeReplyOrigin queues candidate for the store, or records that a limit leaves it out.
func (t *traceProgress) proposeReplyOrigin(candidate *pb.Origin) {
	isConnection := func(o *pb.Origin) bool { return !o.GetFollowsDeliveries() && !proof.HasWildcard(o.GetSelector()) }
	var originCount, connectionCount, switchCount int
	for index, other := range slices.Concat(t.plan.GetOrigins(), t.state.GetAddedOrigins(), t.newOrigins) {
		if other.GetDirection() != pb.Direction_reply {
			continue
		}
		if other.GetSwitchId() == candidate.GetSwitchId() {
			isEqual := proof.IsSameEntry(other, candidate) && other.GetEchoIdentifier() == candidate.GetEchoIdentifier() && !candidate.GetFollowsDeliveries()
			if (isEqual || (other.GetFollowsDeliveries() && other.GetPort() == candidate.GetPort())) && !t.hasPortReturned(index) {
				return
			}
			switchCount++
		}
		if originCount++; isConnection(other) {
			connectionCount++
		}
	}
	if originCount >= maxReplyOriginCount || switchCount >= maxSwitchOriginCount || (isConnection(candidate) && connectionCount >= maxConnectionOriginCount) {
		t.hasOmittedOrigins = t.hasOmittedOrigins || !candidate.GetIsPredicted()
	} else if t.termination.stopTime == unset {
		t.newOrigins = append(t.newOrigins, candidate)
	}
}

// mayHaveLostTuple reports whether o has the translated tuple of a connection that has been idle for so long that a NAT
// may give it to another flow. It asks for the statuses that show that. Only an agent that follows deliveries can tell itself.
func (t *originTable) mayHaveLostTuple(o *origin) bool {
	if !o.isReply() || o.GetFollowsDeliveries() || o.isWildcard {
		return false
	}
	forward := t.origins[0].GetSelector()
	if own := o.GetSelector(); own.GetDestinationAddress() == forward.GetSourceAddress() && own.GetSourceAddress() == forward.GetDestinationAddress() &&
		own.GetDestinationPort() == forward.GetSourcePort() {
		return false
	}
	// The forward samplers count a wildcard's connections together, so only its replies show that one of them is in use.
	isWildcard, activeTime := t.isWildcard(), o.createTime
	for _, other := range t.origins {
		// The replies that match after the pause has begun may be another flow's.
		if (other == o && !o.hasLostTuple) || (!isWildcard && !other.isReply()) {
			if activeTime = max(activeTime, other.matchTime); other.isOpen() {
				other.session.pollStatus(tuplePollInterval)
			}
		}
	}
	o.hasLostTuple = t.now >= activeTime+maxTupleIdleTime && (o.hasMatched || !isWildcard)
	return o.hasLostTuple
}

// predictReplyOrigins watches for the replies of an idle flow where the inventory expects its packets to be delivered.
// An origin that waits for a delivery opens after the reply to it.
func (w *replyWatcher) predictReplyOrigins() {
	if !w.plan.GetTraceReplies() || w.plan.GetPacketCap() < 2 || w.loss.hasDelivery || w.phase != marking {
		return
	}
	if !w.wasIdle {
		index := slices.IndexFunc(w.origins, (*origin).isOpen)
		if index < 0 || w.hasOrigin(func(o *origin) bool { return o.hasMatched }) {
			return
		}
		dueTime := w.origins[index].stateTime + predictionDelay
		w.wakeAt(dueTime)
		if w.wasIdle = w.now >= dueTime; !w.wasIdle {
			return
		}
	}
	for _, predicted := range w.plan.GetPredictedReplyOrigins() {
		w.predictReplyCounter(predicted)
		switch s := w.openSession(predicted.GetSwitchId()); {
		case w.canFollowDeliveries(s):
			candidate := w.buildFollower(predicted.GetSwitchId(), predicted.GetPort())
			candidate.IsPredicted = true
			w.proposeReplyOrigin(candidate)
		case s.state == pb.ArmState_armed && predicted.GetSelector() != nil && !w.plan.GetProbe() &&
			(s.status.GetTracksRequests() || !isICMP(predicted.GetSelector())):
			w.proposeReplyOrigin(&pb.Origin{
				Direction: pb.Direction_reply, SwitchId: s.switchID, Port: predicted.GetPort(), Selector: predicted.GetSelector(), IsPredicted: true,
			})
		}
	}
}

func (o *origin) isPredictedSelector() bool { return o.GetIsPredicted() && !o.GetFollowsDeliveries() }

// mayPrecedeRequests reports whether the packets that o has matched so far may be no replies. They must not get further IDs.
func (o *origin) mayPrecedeRequests() bool {
	return o.isPredictedSelector() && !o.session.status.GetTracksRequests() && !o.hasListedDelivery()
}

// requiresRequest reports whether the selector of o also matches packets that answer no request of the flow: those before the
// first, and the pings that the destination starts.
func (o *origin) requiresRequest() bool {
	return (o.isPredictedSelector() && !o.hasMatched) || (o.isReply() && !o.GetFollowsDeliveries() && isICMP(o.GetSelector()))
}

func isICMP(selector *pb.Flow) bool {
	parsed, err := flow.SelectorFromProto(selector)
	return err == nil && (parsed.Protocol == flow.ICMP || parsed.Protocol == flow.ICMPv6)
}

// isUnusedPrediction reports whether o is predicted, and no packet is known to have been delivered at its port.
func (o *origin) isUnusedPrediction() bool {
	return o.GetIsPredicted() && !o.hasMatched && !o.hasListedDelivery()
}

// computeLastReplyTime returns until when a predicted origin waits for the reply to the last forward packet.
func (w *replyWatcher) computeLastReplyTime() time.Duration {
	lastTime := unset
	for _, o := range w.origins {
		if !o.isReply() && o.hasMatched {
			lastTime = max(lastTime, o.stateTime+timing.idleReplyTime)
		}
	}
	return lastTime
}
