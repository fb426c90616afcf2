package topology

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/internal/lab/faults"
	"github.com/curiocloud/hoptrace/internal/lab/history"
	"github.com/curiocloud/hoptrace/internal/lab/ledger"
	"github.com/curiocloud/hoptrace/internal/lab/packet"
	"github.com/curiocloud/hoptrace/internal/lab/scenario"
	"github.com/curiocloud/hoptrace/internal/lab/vswitch"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// compileFlowFaults appends the occurrences of list on the flow target to compiled. Their times count from origin.
func (p *Plan) compileFlowFaults(compiled *Faults, target *Flow, list []scenario.Fault, origin time.Duration) error {
	var drawnHops []int
	for index := range list {
		fault := &list[index]
		hopIndexes := target.route.path.FindHops(fault)
		if fault.Hop != scenario.All && len(hopIndexes) > 1 {
			// The faults of one flow take different hops while there are any, so two faults make two loss sites.
			unused := slices.DeleteFunc(slices.Clone(hopIndexes), func(hopIndex int) bool { return slices.Contains(drawnHops, hopIndex) })
			if len(unused) > 0 {
				hopIndexes = unused
			}
			hopIndexes = hopIndexes[p.random.IntN(len(hopIndexes)):][:1]
		}
		if !fault.IsPartOfNetwork() {
			drawnHops = append(drawnHops, hopIndexes...)
		}

		// A tracer fault hits every trace of its switch, so in a fleet it does not begin before its flow.
		var earlyStart time.Duration
		if target.route.path.UsesFleet() && !faults.Kind(fault.Kind).ConfiguresAgent() {
			earlyStart = max(1, origin-LeadTime)
		}
		for _, hopIndex := range hopIndexes {
			for _, drawn := range p.drawOccurrences(fault, origin, earlyStart) {
				if err := p.compileHopFault(compiled, target, hopIndex, drawn); err != nil {
					return fmt.Errorf("fault %s: %w", fault.Kind, err)
				}
			}
		}
	}
	return nil
}

func (p *Plan) compileHopFault(compiled *Faults, target *Flow, hopIndex int, drawn occurrence) error {
	if drawn.To != "" && slices.Contains(target.route.listSwitchIDs(), drawn.To) {
		return fmt.Errorf("to is %q, expected a switch that is not on the path", drawn.To)
	}
	if drawn.Kind == scenario.Migrate {
		p.addMigration(compiled, target, hopIndex, drawn)
		return nil
	}
	switchIDs := target.route.hops[hopIndex].Switches
	if drawn.Branch != nil {
		switchIDs = switchIDs[min(*drawn.Branch, len(switchIDs)-1):][:1]
	} else if slices.Contains(switchIDs, drawn.Hop) {
		switchIDs = []string{drawn.Hop}
	}
	if drawn.isLastingOffload() {
		// Thousands of flows share a gateway, which would consult the fault of each for every message.
		switchIDs = slices.DeleteFunc(slices.Clone(switchIDs), func(id string) bool { return p.switchesByID[id].hasOffload })
		for _, id := range switchIDs {
			p.switchesByID[id].hasOffload = true
		}
		if len(switchIDs) == 0 {
			return nil
		}
	}
	if !drawn.IsNetworkFault() {
		p.addSwitchFault(compiled, drawn, switchIDs)
		return nil
	}
	fault := buildNetworkFault(drawn)
	fault.Flows = []packet.FlowID{target.Traffic[0].ID}
	if drawn.Direction == scenario.Reply {
		fault.Flows[0] = fault.Flows[0].Reply()
	}
	if drawn.Kind == scenario.Takeover {
		return p.addTakeover(compiled, &target.route, hopIndex, switchIDs[0], drawn, fault)
	}
	if drawn.Kind == scenario.Reroute {
		fault.NextHops = p.addDetour(compiled, &target.route, hopIndex, drawn)
	}
	for _, switchID := range switchIDs {
		fault.PreviousHop = target.route.identifyVisit(switchID, hopIndex, drawn.Direction == scenario.Reply)
		if err := p.addNetworkFault(compiled, switchID, drawn, fault); err != nil {
			return err
		}
	}
	return nil
}

// identifyVisit returns the previous hop of the packets at hopIndex if they pass switchID twice, and otherwise "".
func (r *route) identifyVisit(switchID string, hopIndex int, isReply bool) string {
	visits := slices.DeleteFunc(r.listSwitchIDs(), func(id string) bool { return id != switchID })
	previousIndex := hopIndex - 1
	if isReply {
		previousIndex = hopIndex + 1
	}
	switch {
	case len(visits) < 2:
		return ""
	case previousIndex < 0:
		return r.getEntryPort()
	case previousIndex == len(r.hops):
		return r.destinations[slices.Index(r.hops[hopIndex].Switches, switchID)].getPortName()
	case len(r.hops[previousIndex].Switches) > 1:
		return ""
	default:
		return r.hops[previousIndex].Switches[0]
	}
}

func (p *Plan) addNetworkFault(compiled *Faults, switchID string, drawn occurrence, fault vswitch.Fault) error {
	if fault.NextHop != "" && p.switchesByID[fault.NextHop] == nil {
		return fmt.Errorf("next_hop is %q, expected the name of a switch of the scenario", fault.NextHop)
	}
	if err := fault.Validate(); err != nil {
		return err
	}
	span := history.Span{Start: ledger.Time(drawn.start), End: ledger.Time(drawn.end)}
	compiled.Network = append(compiled.Network, &history.NetworkFault{Span: span, SwitchID: switchID, Fault: fault})
	return nil
}

var networkFaultKinds = map[scenario.Kind]vswitch.FaultKind{
	scenario.SilentDrop: vswitch.FaultDrop, scenario.LinkDrop: vswitch.FaultDrop,
	scenario.LoggedDrop: vswitch.FaultDrop, scenario.ACLDeny: vswitch.FaultDrop,
	scenario.ExhaustQueue: vswitch.FaultExhaustQueue, scenario.SwapIDs: vswitch.FaultSwapID,
	scenario.StripMark: vswitch.FaultStripMark, scenario.CorruptMark: vswitch.FaultCorruptMark,
	scenario.Duplicate: vswitch.FaultDuplicate, scenario.Fragment: vswitch.FaultFragment,
	scenario.HopDelay: vswitch.FaultDelay, scenario.LinkDelay: vswitch.FaultDelay,
	scenario.Rewrite: vswitch.FaultRewrite, scenario.Reroute: vswitch.FaultReroute, scenario.Loop: vswitch.FaultLoop,
	scenario.Takeover: vswitch.FaultTakeover, scenario.ResetTTL: vswitch.FaultResetTTL,
	scenario.FalseMark: vswitch.FaultFalseMark, scenario.Retransmit: vswitch.FaultRetransmit,
}

func buildNetworkFault(drawn occurrence) vswitch.Fault {
	fault := vswitch.Fault{
		ID: drawn.id, Kind: networkFaultKinds[drawn.Kind], Probability: *drawn.Probability,
		OnLink:  drawn.IsOnLink(),
		NextHop: drawn.NextHop, MinSize: drawn.MinSize, MaxSize: drawn.MaxSize, LaterFragmentsOnly: drawn.LaterFragmentsOnly,
		TCPFlags: drawn.TCPFlags.Bits(), PacketInterval: drawn.PacketInterval, MarkCount: drawn.MarkCount,
		Reason: pb.DropReason(pb.DropReason_value[drawn.Reason]), Queue: pb.Queue(pb.Queue_value[drawn.Queue]), MTU: drawn.MTU,
		QueueLimit: vswitch.QueueLimit{Capacity: drawn.Capacity, PacketsPerSecond: drawn.PacketsPerSecond},
		Delay:      max(drawn.Delay.P50, drawn.Delay.Minimum), Jitter: drawn.Delay.Maximum - drawn.Delay.Minimum,
	}
	if drawn.Kind == scenario.ACLDeny {
		fault.Reason = pb.DropReason_acl_deny
	}
	switch fault.Reason {
	case pb.DropReason_acl_deny:
		fault.RuleID, fault.RuleGroup = drawn.RuleID, cmp.Or(drawn.RuleGroup, "default")
		if fault.RuleID != "" {
			fault.RuleText = "deny all"
		}
	case pb.DropReason_mtu_exceeded:
		fault.MinSize = max(fault.MinSize, drawn.MTU+1)
	}
	return fault
}

// addDetour gives a switch that is not on r the routes of hop hopIndex, and returns the tunnel to it.
func (p *Plan) addDetour(compiled *Faults, r *route, hopIndex int, drawn occurrence) []vswitch.NextHop {
	detourID := drawn.To
	if detourID == "" {
		detourID = p.drawSwitch(r.network, scenario.Router, r.listSwitchIDs(), r.group.Name+"-detour")
	}
	p.ensureSwitch(detourID, scenario.Router)
	compiled.copyRoutes(r, hopIndex, drawn.Direction, detourID)
	linkIndex := hopIndex
	if drawn.Direction == scenario.Reply {
		linkIndex--
	}
	nextHops := r.buildNextHops(linkIndex, []string{detourID})
	nextHops[0].Network = r.network.number
	return nextHops
}

// addTakeover lists the standby drawn.To as a hint, and makes it receive the packets for activeID, a switch of hop hopIndex.
func (p *Plan) addTakeover(compiled *Faults, r *route, hopIndex int, activeID string, drawn occurrence, fault vswitch.Fault) error {
	role, senderIndex := r.hops[hopIndex].Role, hopIndex-1
	if drawn.Direction == scenario.Reply {
		senderIndex = hopIndex + 1
	}
	p.joinFailoverGroups(p.ensureSwitch(activeID, role), p.ensureSwitch(drawn.To, role))
	r.network.listSwitch(drawn.To, role == scenario.Gateway)
	if tables := compiled.copyRoutes(r, hopIndex, drawn.Direction, drawn.To); role == scenario.Gateway {
		ensureExternalPort(tables)
	}
	fault.OnLink, fault.NextHop, fault.Receiver = true, activeID, drawn.To
	for _, senderID := range r.hops[senderIndex].Switches {
		if err := p.addNetworkFault(compiled, senderID, drawn, fault); err != nil {
			return err
		}
	}
	return nil
}

// copyRoutes gives switchID the routes that hop hopIndex of r has in direction, and returns its added tables.
func (f *Faults) copyRoutes(r *route, hopIndex int, direction, switchID string) *vswitch.Tables {
	routes := r.buildForwardRoutes(hopIndex)
	if direction == scenario.Reply {
		routes = r.buildReplyRoutes(hopIndex, -1)
	}
	if f.Tables == nil {
		f.Tables = TableSet{}
	}
	tables := f.Tables.ensureTables(switchID)
	tables.Routes = append(tables.Routes, routes...)
	return tables
}
