package realnet

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/flow"
	"github.com/curiocloud/hoptrace/internal/lab/eventlog"
	"github.com/curiocloud/hoptrace/internal/lab/ledger"
	"github.com/curiocloud/hoptrace/internal/lab/packet"
	"github.com/curiocloud/hoptrace/internal/lab/vswitch"
)

// flowKey identifies a flow at its sender. Only the replies to a ping have an echoID, because a NAT gives several one tuple.
type flowKey struct {
	tuple  flow.Tuple
	echoID uint16
}

// passage is one packet's way through a hop or a link.
type passage struct {
	startTime, endTime ledger.Time
	period             uint32
	isMarked           bool
	// previousWay is the point of the hop or link before, if there is one.
	previousWay vswitch.FlowPoint
}

// flowCounter counts packets at each point where a capture shows them.
type flowCounter struct {
	eventlog.Builder
	// passages is indexed by the point at which a displaced packet is counted.
	passages map[vswitch.FlowPoint][]passage
}

// countFlows adds every packet of the traced flows of t to the ledger's counts.
func (b *truthBuilder) countFlows(t *tenant) {
	counter := &flowCounter{passages: map[vswitch.FlowPoint][]passage{}}
	// The replies of a flow have the reverse of the tuple with which it was delivered.
	flows := map[flowKey]*guestFlow{}
	for _, f := range t.flows {
		tuple := f.tuple
		tuple.Network = 0
		flows[flowKey{tuple: tuple}] = f
	}
	for _, isReply := range []bool{false, true} {
		switchIDs, captures := b.listCaptures(t, isReply)
		for key, sent := range captures[0] {
			if f := cmp.Or(flows[flowKey{tuple: sent.tuple}], flows[flowKey{sent.tuple, sent.echoID}]); f != nil && sent.time < b.stopTime {
				counter.countPacket(f.getID(isReply), key, switchIDs, captures)
				if delivery, wasDelivered := captures[len(captures)-1][key]; wasDelivered && !isReply {
					flows[flowKey{delivery.tuple.Reverse(), delivery.echoID}] = f
				}
			}
		}
	}
	var possible eventlog.Builder
	for point, passages := range counter.passages {
		for _, displaced := range listDisplaced(passages) {
			counter.CountPacket(point, displaced.period)
			// A hook runs after the capture at its interface, so the change may have come before it, at the end of the previous way.
			if displaced.previousWay.Switch != "" {
				possible.CountPacket(displaced.previousWay, displaced.period)
			}
		}
	}
	b.ledger.Flows = append(b.ledger.Flows, counter.Build().Flows...)
	for _, counts := range possible.Build().Flows {
		counts.Action, b.ledger.Flows = ledger.PossiblyDisplaced, append(b.ledger.Flows, counts)
	}
}

// listCaptures returns the switches of a direction, and for each the packets that entered it and those that left it.
func (b *truthBuilder) listCaptures(t *tenant, isReply bool) (switchIDs []string, captures []map[packetKey]sighting) {
	for _, h := range b.listHops(isReply) {
		switchIDs, captures = append(switchIDs, h.ID), append(captures, b.hopPackets[h].received, b.hopPackets[h].sent)
	}
	delivered := b.guestFrames[t.getReceiver(isReply)].received
	if t.VXLANServer && !isReply {
		switchIDs, captures = append(switchIDs, t.getVXLANPeerID()), append(captures, delivered, nil)
	}
	captures[0], captures[len(captures)-1] = b.guestFrames[t.getReceiver(!isReply)].sent, delivered
	return switchIDs, captures
}

func (c *flowCounter) countPacket(flowID packet.FlowID, key packetKey, switchIDs []string, captures []map[packetKey]sighting) {
	previous, previousWay := captures[0][key], vswitch.FlowPoint{}
	period, isMarked := uint32(time.Duration(previous.time)/vswitch.CountPeriod), captures[1][key].carried.Tag != 0
	c.CountPacket(vswitch.FlowPoint{FlowID: flowID, Switch: switchIDs[0], Kind: vswitch.EventEntered}, period)
	for index := 1; index < len(captures); index++ {
		seen, wasSeen := captures[index][key]
		point := vswitch.FlowPoint{FlowID: flowID, Switch: switchIDs[index/2]}
		way := point
		switch isArrival := index%2 == 0; {
		case isArrival && !wasSeen:
			return
		case isArrival:
			point.Kind, point.Peer, way.Peer = vswitch.EventArrived, switchIDs[index/2-1], switchIDs[index/2-1]
		case !wasSeen:
			point.Kind = vswitch.EventLost
			c.CountPacket(point, period)
			return
		case index == len(captures)-1:
			point.Kind = vswitch.EventDelivered
		default:
			point.Kind, point.Peer = vswitch.EventSent, switchIDs[index/2+1]
		}
		c.CountPacket(point, period)
		way.Kind = vswitch.EventDisplaced
		c.passages[way] = append(c.passages[way], passage{previous.time, seen.time, period, isMarked, previousWay})
		previous, previousWay = seen, way
	}
}

// listDisplaced returns the passages that overtook a marked one or that a marked one overtook. A kernel reorders packets
// that different CPUs process.
func listDisplaced(passages []passage) (displaced []passage) {
	slices.SortFunc(passages, func(left, right passage) int {
		return cmp.Or(cmp.Compare(left.startTime, right.startTime), cmp.Compare(left.endTime, right.endTime))
	})
	isOvertaken, earliestMarkedEnd := make([]bool, len(passages)), ledger.Time(math.MaxInt64)
	for index, current := range slices.Backward(passages) {
		if isOvertaken[index] = earliestMarkedEnd < current.endTime; current.isMarked {
			earliestMarkedEnd = min(earliestMarkedEnd, current.endTime)
		}
	}
	var latestMarkedEnd ledger.Time
	for index, current := range passages {
		if isOvertaken[index] || current.endTime < latestMarkedEnd {
			displaced = append(displaced, current)
		}
		if current.isMarked {
			latestMarkedEnd = max(latestMarkedEnd, current.endTime)
		}
	}
	return displaced
}
