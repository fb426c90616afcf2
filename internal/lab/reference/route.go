package reference

import (
	"cmp"
	"strings"
	"time"

	"github.com/curiocloud/hoptrace/internal/lab/history"
	"github.com/curiocloud/hoptrace/internal/lab/ledger"
	"github.com/curiocloud/hoptrace/internal/lab/packet"
	"github.com/curiocloud/hoptrace/internal/lab/traffic"
	"github.com/curiocloud/hoptrace/internal/lab/vswitch"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// route is one history.Path of one flow, with the faults that select it.
type route struct {
	path  *history.Path
	flow  *traffic.Flow
	span  interval
	steps []step
}

type step struct {
	hop *hop
	// receiveFaults precede the hooks of the hop, and linkFaults follow its leave record.
	receiveFaults, hopFaults, linkFaults []timedFault
}

type timedFault struct {
	*vswitch.Fault
	span interval
	// overflowShare is the share of the flow's packets that a queue with a service rate discards.
	overflowShare float64
}

func (r *route) carries(flow *traffic.Flow, reply bool, instant time.Duration) bool {
	return r.flow == flow && r.path.Reply == reply && r.span.contains(instant)
}

func (c *calculation) buildRoutes() {
	for flowIndex := range c.trace.Flows {
		for pathIndex := range c.trace.Paths {
			flow, path := &c.trace.Flows[flowIndex], &c.trace.Paths[pathIndex]
			if (path.FlowID == 0 || packet.FlowID(path.FlowID) == flow.ID) && len(path.SwitchIDs) > 0 {
				c.routes = append(c.routes, c.buildRoute(flow, path))
			}
		}
	}
}

func (c *calculation) buildRoute(flow *traffic.Flow, path *history.Path) *route {
	built := &route{path: path, flow: flow, span: c.convertSpan(path.Span)}
	flowID := flow.ID
	if path.Reply {
		flowID = flowID.Reply()
	}
	for index, switchID := range path.SwitchIDs {
		added := step{hop: c.getHop(switchID)}
		for _, injected := range c.index.ListNetworkFaults(switchID, flowID) {
			fault := timedFault{Fault: &injected.Fault, span: c.convertSpan(injected.Span)}
			if fault.QueueLimit.PacketsPerSecond > 0 {
				fault.overflowShare = c.computeOverflowShare(fault.Fault, flow, path.Reply, switchID)
			}
			switch {
			case !matchesNeighbor(fault.PreviousHop, path.SwitchIDs, index-1) || !matchesNeighbor(fault.NextHop, path.SwitchIDs, index+1):
			case fault.OnLink:
				added.linkFaults = append(added.linkFaults, fault)
			case fault.Kind != vswitch.FaultExhaustQueue:
				added.hopFaults = append(added.hopFaults, fault)
			case fault.Queue == pb.Queue_receive:
				added.receiveFaults = append(added.receiveFaults, fault)
			case (fault.Queue == pb.Queue_vm_nic) == (index == len(path.SwitchIDs)-1):
				added.hopFaults = append(added.hopFaults, fault)
			}
		}
		built.steps = append(built.steps, added)
	}
	return built
}

// computeOverflowShare returns the share of the packets of flow that the queue of fault at switchID discards.
func (c *calculation) computeOverflowShare(fault *vswitch.Fault, flow *traffic.Flow, reply bool, switchID string) float64 {
	if len(fault.Flows) == 0 && flow.IsCounted {
		// The load of a shared queue depends on when the other traces end.
		flows, start := c.index.ListFlowCounts(c.trace, reply), c.index.Run.StartTime.Add(c.submitTime)
		span := history.Span{Start: start, End: start.Add(c.limits.Window)}
		if fault.Queue == pb.Queue_receive {
			return float64(flows.CountLostOnLink(span, "", switchID)) / float64(max(1, flows.Sum(span, ledger.Sent, "", switchID)))
		}
		return float64(flows.CountLostAtHop(span, switchID)) / float64(max(1, flows.CountReceived(span, switchID)))
	}
	admittedShare := fault.QueueLimit.PacketsPerSecond / (fault.Probability * flow.PacketsPerSecond)
	if flow.Pattern == traffic.Burst { // The queue takes its capacity from each burst, and serves one more packet at once.
		admittedShare = min(admittedShare, float64(fault.QueueLimit.Capacity+1)/(fault.Probability*float64(flow.BurstSize)))
	}
	return max(0, 1-admittedShare)
}

// matchesNeighbor reports whether the PreviousHop or NextHop name of a fault selects position index of switchIDs. Beyond
// either end lies a port.
func matchesNeighbor(name string, switchIDs []string, index int) bool {
	if index >= 0 && index < len(switchIDs) {
		return name == "" || name == switchIDs[index]
	}
	return name == "" || name == vswitch.ExternalPort || strings.Contains(name, "/")
}

// fate is the shares of one packet that are delivered, marked or not, and that are proven lost.
type fate struct{ deliveredShare, provenLostShare float64 }

// walk is the share of one packet that is on its way along one route.
type walk struct {
	*calculation
	fate
	taken    *sample
	route    *route
	size     int
	tcpFlags uint8
	// markedShare and unmarkedShare are the probabilities that the packet is under way with and without its mark.
	markedShare, unmarkedShare float64
	fragmentedShare            float64
	packetIndex                int
	// isCompact is set once the packet has left a hop with the compact mark.
	isCompact bool
	now       time.Duration
	// sender is the previous hop, at which the packet arrived at senderArrivalTime and left at leaveTime.
	sender                       *hop
	senderArrivalTime, leaveTime time.Duration
	// senderReportTime is when the reference holds the record that stands for the predecessor's leave.
	senderReportTime time.Duration
}

// followPacket adds to taken what happens to emission on each route in the direction.
func (c *calculation) followPacket(taken *sample, flow *traffic.Flow, reply bool, emission traffic.Emission) fate {
	if reply && emission.TCPFlags != 0 {
		emission.TCPFlags = packet.DefaultTCPFlags
	}
	var totalWeight float64
	for _, candidate := range c.routes {
		if candidate.carries(flow, reply, emission.Time) {
			totalWeight += cmp.Or(candidate.path.Weight, 1)
		}
	}
	var total fate
	for _, candidate := range c.routes {
		if !candidate.carries(flow, reply, emission.Time) {
			continue
		}
		w := walk{
			calculation: c, taken: taken, route: candidate, size: int(emission.Size), tcpFlags: emission.TCPFlags, now: emission.Time,
			markedShare: cmp.Or(candidate.path.Weight, 1) / totalWeight, packetIndex: taken.ForwardMarkCount + taken.ReplyMarkCount,
		}
		for index := 0; index < len(candidate.steps) && w.markedShare+w.unmarkedShare > 0; index++ {
			if index > 0 {
				w.crossLink(&candidate.steps[index-1], &candidate.steps[index])
			}
			w.crossHop(&candidate.steps[index], index == len(candidate.steps)-1)
		}
		total.deliveredShare += w.markedShare + w.unmarkedShare
		total.provenLostShare += w.provenLostShare
	}
	return total
}

// effects are what the faults at one position do to a packet.
type effects struct {
	lostShare, markLostShare float64
	delay                    time.Duration
}

func (w *walk) applyFaults(injected []timedFault, result *effects) {
	for _, fault := range injected {
		if !fault.span.contains(w.now) || w.size < fault.MinSize || (fault.MaxSize != 0 && w.size > fault.MaxSize) ||
			w.tcpFlags&fault.TCPFlags != fault.TCPFlags || (fault.MarkCount != 0 && w.packetIndex >= fault.MarkCount) {
			continue
		}
		share := fault.Probability / float64(max(1, fault.PacketInterval))
		if fault.LaterFragmentsOnly {
			share *= w.fragmentedShare
		}
		switch fault.Kind {
		case vswitch.FaultExhaustQueue:
			if limit := fault.QueueLimit; limit.PacketsPerSecond > 0 {
				if share *= fault.overflowShare; share > 0 {
					result.delay += time.Duration(float64(limit.Capacity) / limit.PacketsPerSecond * float64(time.Second))
				}
			}
			fallthrough
		case vswitch.FaultDrop, vswitch.FaultLoop:
			if share > 0 {
				result.lostShare += (1 - result.lostShare) * share
			}
		case vswitch.FaultStripMark, vswitch.FaultCorruptMark, vswitch.FaultResetTTL:
			if w.isMarkHitBy(fault.Kind) {
				result.markLostShare += (1 - result.markLostShare) * share
			}
		case vswitch.FaultDelay:
			result.delay += fault.Delay + fault.Jitter/2
		case vswitch.FaultFragment:
			if w.size > fault.MTU {
				w.fragmentedShare += (1 - w.fragmentedShare) * share
			}
		}
	}
}

// isMarkHitBy reports whether a fault of kind, which is one that damages marks, applies to the packet's kind of mark.
func (w *walk) isMarkHitBy(kind vswitch.FaultKind) bool {
	return kind == vswitch.FaultStripMark || w.isCompact == (kind == vswitch.FaultResetTTL)
}

func (w *walk) crossLink(from, to *step) {
	var link, receiver effects
	w.applyFaults(from.linkFaults, &link)
	if w.isCompact && (w.limits.Probe || !from.hop.hasCompactMarks(w.now) || !to.hop.hasCompactMarks(w.now)) {
		w.loseMark(1, from.hop)
	}
	w.now += link.delay
	w.applyFaults(to.receiveFaults, &receiver)
	if w.markedShare > 0 {
		w.noteReached(w.taken, to.hop, w.now)
	}
	lostShare := 1 - (1-link.lostShare)*(1-receiver.lostShare)
	if skipIntervals(to.hop.gaps, w.now) != w.now {
		lostShare = 1
	}
	if lostShare > 0 {
		proofTime := max(w.senderReportTime, to.hop.computeReportTime(w.senderArrivalTime, w.leaveTime+w.index.Run.TransitBound, w.packetIndex))
		if link.markLostShare > 0 || link.delay > w.index.Run.TransitBound {
			proofTime = never
		}
		w.lose(lostShare, Site{Reply: w.route.path.Reply, SwitchID: to.hop.switchID, PreviousSwitchID: from.hop.switchID}, proofTime)
	}
	w.loseMark(link.markLostShare, from.hop)
	if w.now = skipIntervals(to.hop.stalls, w.now+receiver.delay); w.now == never {
		w.now = w.leaveTime
		w.lose(1, Site{SwitchID: to.hop.switchID}, never)
	}
}

func (w *walk) crossHop(at *step, isLast bool) {
	var inside effects
	path := w.route.path
	w.isCompact = w.isCompact || path.CompactAfter == at.hop.switchID
	w.applyFaults(at.hopFaults, &inside)
	if (isLast && path.EndsInDrop) || (path.MaxSizeSwitchID == at.hop.switchID && path.MaxSize != 0 && w.size > path.MaxSize) {
		inside.lostShare = 1
	}
	arrivalTime := w.now
	w.now += inside.delay
	reportTime := at.hop.computeReportTime(arrivalTime, w.now, w.packetIndex)
	if w.sender == nil {
		w.senderReportTime = reportTime
	}
	if w.markedShare > 0 && reportTime <= w.latestTime {
		w.taken.recordTime = max(w.taken.recordTime, reportTime)
	}
	w.lose(inside.lostShare, Site{Reply: path.Reply, SwitchID: at.hop.switchID}, max(w.senderReportTime, reportTime))
	switch {
	case isLast && reportTime > w.latestTime:
		if recoveryTime := at.hop.computeRecoveryTime(w.now, w.packetIndex); recoveryTime > w.latestTime {
			w.taken.noteUnproven(w.markedShare, at.hop.switchID, "does not report a delivery")
		} else if w.markedShare > 0 {
			w.taken.recordTime = max(w.taken.recordTime, recoveryTime)
		}
	case !isLast && (path.LosesMarkAfter == at.hop.switchID || skipIntervals(at.hop.outages, arrivalTime) != arrivalTime):
		// A switch without an agent forwards no marks.
		w.loseMark(1, at.hop)
	case !isLast:
		w.loseMark(inside.markLostShare, at.hop)
	}
	w.sender, w.senderArrivalTime, w.leaveTime, w.senderReportTime = at.hop, arrivalTime, w.now, reportTime
}

// lose removes share of the packet at site. The loss is proven at proofTime.
func (w *walk) lose(share float64, site Site, proofTime time.Duration) {
	lostShare := w.markedShare * share
	w.markedShare, w.unmarkedShare = w.markedShare*(1-share), w.unmarkedShare*(1-share)
	switch {
	case lostShare == 0:
	case proofTime > w.latestTime:
		w.taken.noteUnproven(lostShare, site.SwitchID, "cannot prove a loss")
	default:
		w.taken.LostCounts[site] += lostShare
		w.taken.proofTime = max(w.taken.proofTime, proofTime)
		w.provenLostShare += lostShare
	}
}

func (w *walk) loseMark(share float64, after *hop) {
	lostShare := w.markedShare * share
	w.markedShare, w.unmarkedShare = w.markedShare*(1-share), w.unmarkedShare+lostShare
	w.taken.noteUnproven(lostShare, after.switchID, "or its link loses the mark")
}
