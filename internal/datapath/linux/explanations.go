package linux

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/internal/datapath/ovn"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// connectionStates translates hooks.Event.ConnectionState. A packet without a connection is invalid if it was tracked.
var connectionStates = [...]string{"trk,inv", "trk,est", "trk,rel", "trk,new", "trk,est,rpl", "trk,rel,rpl", "trk,inv", "trk,inv", "trk,new"}

// untrackedState is the hooks.Event.ConnectionState of IP_CT_UNTRACKED.
const untrackedState = 8

// explanationQueue has the settled visits whose drops OVN must explain. Its servers may not answer for a minute, and only
// the watermarks of those visits' traces wait for that.
type explanationQueue struct {
	// Only runRounds uses waiting and running. It sends running on requests, and leaves the drops of those visits to
	// runExplanations until a receive from completions.
	waiting, running []*visit
	// unnamed have their explanations, and wait for the name of a port.
	unnamed     []*visit
	requests    chan []*visit
	completions chan struct{}
}

func newExplanationQueue() explanationQueue {
	return explanationQueue{requests: make(chan []*visit, 1), completions: make(chan struct{}, 1)}
}

func (d *datapath) isOVNDrop(held heldDrop) bool {
	name := d.hooks.GetReasonName(held.Reason)
	return d.config.usesOVN && !held.hasMixedReasons && (held.isInferred || name == lastActionReason || name == explicitDropReason || name == meterReason)
}

func (d *datapath) needsExplanation(held heldDrop) bool {
	return d.isOVNDrop(held) || d.isFailedOutput(held)
}

// takeExplainedVisits queues those of settled that need an explanation. It returns the others, after the visits that have
// got theirs, and adds the arrivals of the queued ones to earliestArrivals.
func (d *datapath) takeExplainedVisits(settled []*visit, earliestArrivals map[mark.Tag]time.Duration) (explained []*visit) {
	q := &d.explanations
	explained, q.unnamed = q.unnamed, nil
	select {
	case <-q.completions:
		explained, q.running = append(explained, q.running...), nil
	default:
	}
	for _, v := range settled {
		if v.lastCopy != nil && !v.isForeign && len(v.drops) == 0 && (v.hasOVNCopies || v.queuedCount+v.dropCount == 0 && v.routeFailure == nil) {
			v.drops = []heldDrop{*v.lastCopy}
		}
		// A drop without an explanation becomes a gap.
		if !v.isForeign && len(q.waiting) < maxVisitCount && (v.hasOVNCopies || (!v.hasLeft() && slices.ContainsFunc(v.drops, d.needsExplanation))) {
			q.waiting = append(q.waiting, v)
		} else {
			explained = append(explained, v)
		}
	}
	if q.running == nil && q.waiting != nil {
		q.running, q.waiting = q.waiting, nil
		q.requests <- q.running
	}
	explained = slices.DeleteFunc(explained, func(v *visit) bool {
		isPending := d.awaitsPortName(v)
		if isPending {
			q.unnamed = append(q.unnamed, v)
		}
		return isPending
	})
	for _, v := range slices.Concat(q.running, q.waiting, q.unnamed) {
		earliestArrivals[v.tag] = min(cmp.Or(earliestArrivals[v.tag], v.packet.Time), v.packet.Time)
	}
	return explained
}

func (d *datapath) findLogicalPort(key ovn.PortKey) string {
	view := d.view.Load()
	if port := view.interfaces[view.findOVNPort(key)]; port != nil {
		return port.LogicalName
	}
	return ""
}

func (d *datapath) runExplanations(ctx context.Context) error {
	d.explainer.FindLogicalPort = d.findLogicalPort
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case visits := <-d.explanations.requests:
			d.explainVisits(ctx, visits)
			d.explanations.completions <- struct{}{}
		}
	}
}

// explainVisits sets the explanation of each drop, and asks once about each kind of packet. After a timeout it leaves the
// remaining drops without one, because each would wait as long.
func (d *datapath) explainVisits(ctx context.Context, visits []*visit) {
	explanations := map[ovn.Packet]ovn.Explanation{}
	explainDrop := func(v *visit, held *heldDrop) (hasTimedOut bool) {
		packet := d.describeOVNPacket(v, held)
		if _, found := explanations[packet]; !found {
			explanation, err := d.explainer.Explain(ctx, &packet)
			if d.explainWarning.report(ctx, d.logger, "a drop could not be explained, and stays unproven", err); ovn.IsTimeout(err) {
				return true
			}
			if explanation.Drop != nil {
				d.ruleIDWarning.report(ctx, d.logger, "denials have no rule ID or no groups", explanation.RuleIDError)
			}
			explanations[packet] = explanation
		}
		held.explanation, held.isExplained, v.portDrops = explanations[packet], true, explanations[packet].PortDrops
		return false
	}
	for _, v := range visits {
		// A copy that was dropped without any event has passed no connection tracking of its own.
		if !slices.ContainsFunc(v.drops, d.needsExplanation) && explainDrop(v, &heldDrop{packet: v.latest[0].packet}) {
			return
		}
		for index, held := range v.drops {
			if d.needsExplanation(held) && explainDrop(v, &v.drops[index]) {
				return
			}
			if d.isFailedOutput(held) {
				d.locateFailedOutput(v, &v.drops[index])
			}
		}
	}
}

func (d *datapath) describeOVNPacket(v *visit, held *heldDrop) ovn.Packet {
	packet := ovn.Packet{
		HardwareAddresses: v.arrival.HardwareAddresses, FirstOption: v.arrival.FirstOption, Flow: held.packet.Flow, TCPFlags: v.arrival.TCPFlags,
		Lifetime: v.arrival.Lifetime, ICMPType: v.arrival.ICMPType, ConnectionState: connectionStates[held.ConnectionState],
		TrafficClass: v.arrival.TrafficClass, IsFragment: isFragment(&held.packet), IsLaterFragment: held.packet.FragmentOffset != 0,
		HasConnection: held.ConnectionState != 0, ConnectionZone: held.ConnectionZone, HasCopies: v.hasOVNCopies,
		IsUntracked: held.ConnectionState == untrackedState,
	}
	if packet.ArrivalFlow = v.packet.Flow; packet.IsLaterFragment || v.packet.FragmentOffset != 0 {
		// One of the two has no ports.
		packet.ArrivalFlow.SourcePort, packet.ArrivalFlow.DestinationPort = packet.Flow.SourcePort, packet.Flow.DestinationPort
	}
	if v.arrival.Link != 0 {
		packet.Peer = v.arrival.Peer.Get()
	} else if port := d.view.Load().interfaces[v.arrival.InterfaceIndex]; port != nil {
		packet.InterfaceName = port.InterfaceName
	}
	return packet
}

// mayBeMeteredCopy reports whether held, a drop of v, may be that of a copy for ovn-controller by its meter.
func (d *datapath) mayBeMeteredCopy(v *visit, held *heldDrop) bool {
	meters := held.explanation.Meters
	return d.hooks.GetReasonName(held.Reason) == meterReason && meters.LimitsCopy && (!meters.LimitsOutput || v.queuedCount > 0)
}

// findOVNCause returns nil unless the flows confirm held, a drop of v, because Open vSwitch also frees a packet of which it
// has given a copy to ovn-controller.
func (d *datapath) findOVNCause(v *visit, held *heldDrop) *agent.Drop {
	explanation := held.explanation
	isMetered, mayLackConnection := !held.isInferred && d.hooks.GetReasonName(held.Reason) == meterReason, held.ConnectionState == 0 && held.WasReinjected != 0
	switch {
	case isMetered && held.isExplained && !d.mayBeMeteredCopy(v, held) && explanation.Drop == nil && (!explanation.IsDropped || !mayLackConnection):
		return &agent.Drop{Reason: pb.DropReason_rate_limit}
	case !explanation.IsDropped || (held.isInferred && explanation.Drop == nil):
		return nil
	case explanation.IsUnaddressed && v.arrival.Link == 0 && v.arrival.InterfaceIndex == d.view.Load().portIndexes[agent.ExternalPortName]:
		return &agent.Drop{Reason: pb.DropReason_other_mac_address, Detail: "no port of this chassis has that address, as on a standby gateway"}
	case explanation.Drop == nil && mayLackConnection:
		// The flows drop an invalid packet, but this one may have lost its connection in an upcall.
		return nil
	case explanation.Drop == nil:
		return &agent.Drop{Reason: pb.DropReason_unknown}
	case !d.isOlderThanVisit(&explanation, v):
		return nil
	}
	return explanation.Drop
}
