package tracer

import (
	"slices"

	"github.com/curiocloud/hoptrace/flow"
	"github.com/curiocloud/hoptrace/internal/verdict/evidence"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// countsDeliveries reports whether the flow may have connections without a mark, which only delivery counters cover.
func (t *traceProgress) countsDeliveries() bool { return t.isWildcard() && !t.plan.GetProbe() }

// countDeliveries asks each last hop to count all packets of a wildcard that leave for the ports of its marks. It reads those
// counters when a sampler closes, because they are compared with the sampler's count.
func (k *linkWatcher) countDeliveries() {
	if !k.countsDeliveries() {
		return
	}
	for _, s := range k.sessions {
		for _, delivery := range s.status.GetDeliveries() {
			k.addDeliveryCounter(s, delivery)
		}
		for _, o := range k.origins {
			if o.isClosed && o.hasMatched && slices.ContainsFunc(s.deliveryCounters, func(counter *pb.Counter) bool {
				return evidence.GetCounterDirection(counter.GetCounterId()) == o.GetDirection()
			}) && !k.hasOrigin(func(other *origin) bool {
				return other.GetDirection() == o.GetDirection() && other.hasMatched && !other.isClosed
			}) {
				k.readOnce(s, o.closeTime)
			}
		}
	}
}

// addDeliveryCounter adds a counter at s for the packets that are like delivery, unless it has one. The evidence withholds no_loss
// for a port beyond maxCounterCount.
func (k *linkWatcher) addDeliveryCounter(s *session, delivery *pb.Departure) {
	o := k.findMarker(delivery.GetPacketId())
	delivered, err := flow.TupleFromProto(delivery.GetFlow())
	if o == nil || !o.isWildcard || err != nil || len(s.deliveryCounters) == maxCounterCount {
		return
	}
	counted, counterID := evidence.BuildPrefixCounter(o.Origin, delivered)
	if counted == nil || !s.status.GetCountsPrefixes() {
		delivered, counterID = evidence.BuildCounter(o.Origin, delivered)
		counted = delivered.Proto()
	}
	if !slices.ContainsFunc(s.deliveryCounters, func(counter *pb.Counter) bool {
		return counter.GetPeer() == delivery.GetPeer() && counter.GetCounterId() == counterID
	}) {
		s.deliveryCounters = append(s.deliveryCounters, &pb.Counter{CounterId: counterID, Peer: delivery.GetPeer(), Flows: []*pb.NetworkFlow{counted}, Filter: o.GetFilter()})
	}
}
