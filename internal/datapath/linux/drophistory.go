package linux

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/internal/datapath/linux/hooks"
	"github.com/curiocloud/hoptrace/internal/datapath/ovn"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	switchReasonPrefix     = "OPENVSWITCH_"
	dropCollectionInterval = time.Second
	// Counts that have waited in the kernel for over maxDropDelay may be in the wrong minute, so their period is unknown.
	maxDropDelay = 5 * time.Second
	// maxLinkEventDelay is how late the kernel may report the loss of a carrier.
	maxLinkEventDelay = time.Second
)

// dropCollector passes the kernel's drop counts to the agent's drop history.
type dropCollector struct {
	mutex   sync.Mutex // Guards the fields below. It is held during calls of the agent's drop history.
	counter *hooks.DropCounter
	// view and time are those of the last collection.
	view    *hostView
	time    time.Duration
	warning warning
	links   linkStates
	// balances has the qdisc of each interface with a role.
	balances map[uint32]*qdiscBalance
	// hasStaleRelations is set if the counter lacks some relations of view.
	hasStaleRelations bool
	// refusalCount is the part of connectionFailures.refusalCount that precedes the last collection, or that a count has explained.
	refusalCount uint64
}

// hidesSwitchDrops reports whether the host has Open vSwitch on a kernel that frees its drops like sent packets.
func (d *datapath) hidesSwitchDrops() bool {
	return !d.hooks.HasSwitchDropReasons() && d.hasOpenVSwitch()
}

func (d *datapath) hasOpenVSwitch() bool { return d.config.usesOVN || hasKernelDatapath() }

// startDropHistory sets the fields of config for the drop history, unless the kernel cannot give one.
func (d *datapath) startDropHistory(ctx context.Context, config *agent.Config) error {
	counter, err := d.hooks.LoadDropCounter(mayBeSwitchReason)
	if err != nil || d.hidesSwitchDrops() {
		return err
	}
	d.drops.counter, d.drops.view, d.drops.time = counter, d.view.Load(), d.clock.Now()
	config.CountsDrops, config.CollectDrops = true, func(tracer *agent.Agent) { d.collectDrops(ctx, tracer) }
	d.drops.balances = map[uint32]*qdiscBalance{}
	_, err = d.drops.links.listDownLinks()
	return errors.Join(err, counter.SetRelations(d.drops.view.listDropRelations()), counter.Attach(), d.compareQdiscDrops(d.drops.view, nil))
}

func (d *datapath) runDropCollections(ctx context.Context) error {
	for ticks := time.Tick(dropCollectionInterval); d.drops.counter != nil; {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-ticks:
			d.collectDrops(ctx, d.tracer)
		}
	}
	return nil
}

// collectDrops counts before it notes the changes of ports, so that no count of a detached port follows its detachment.
func (d *datapath) collectDrops(ctx context.Context, tracer *agent.Agent) {
	c := &d.drops
	c.mutex.Lock()
	defer c.mutex.Unlock()
	startTime, view, hasDrops := d.clock.Now(), d.view.Load(), false
	causes, tables := map[hooks.DropKey]*agent.DroppedPackets{}, &addressTables{}
	startFailures, _ := readConnectionFailures()
	unclassifiedCount, err := c.counter.Collect(func(key *hooks.DropKey, example *hooks.Event) {
		cause, isKnown := causes[*key]
		if !isKnown {
			cause = d.describeCountedDrops(ctx, tracer, *key, example, view, tables)
			causes[*key] = cause
		}
		if cause == nil {
			return
		}
		dropped := *cause
		dropped.Count = example.Count
		c.confirmFullTable(&dropped)
		if example.Version != 0 && example.HasOtherHeader == 0 && example.FragmentOffset == 0 {
			dropped.Flow = example.Get(0)
		}
		hasDrops = true
		tracer.CountDrops(&dropped)
	})
	tracer.CountDrops(&agent.DroppedPackets{Count: unclassifiedCount, IsOverflow: true})
	qdiscError := d.compareQdiscDrops(view, func(startTime time.Duration) {
		tracer.DeclareDropGap(pb.DropGapCause_gap_missed_drops, startTime, agent.AllPorts)
	})
	if err = errors.Join(err, qdiscError, c.declareDownPorts(tracer, view)); view != c.view || c.hasStaleRelations {
		relationError := c.counter.SetRelations(view.listDropRelations())
		err, c.hasStaleRelations = errors.Join(err, relationError), relationError != nil
	}
	c.warning.report(ctx, d.logger, "the drop history has a gap", err)
	if err != nil || d.hidesSwitchDrops() || ((hasDrops || unclassifiedCount > 0) && d.clock.Now()-c.time > maxDropDelay) {
		tracer.DeclareUncountedDrops(c.time)
	}
	if d.hasOpenVSwitch() {
		tracer.DeclareUserSpaceDrops(c.time)
	}
	if view != c.view {
		tracer.NotePortChanges(false, c.view.listPortsNotIn(view)...)
		tracer.NotePortChanges(true, view.listPortsNotIn(c.view)...)
	}
	c.view, c.time, c.refusalCount = view, startTime, startFailures.refusalCount
}

// describeCountedDrops returns the cause and the ports of the packets of key. It returns nil unless they are a tenant's and are proven
// to be lost, and declares a gap if they may be.
func (d *datapath) describeCountedDrops(ctx context.Context, tracer *agent.Agent, key hooks.DropKey, example *hooks.Event, view *hostView, tables *addressTables) *agent.DroppedPackets {
	name := d.hooks.GetReasonName(example.Reason)
	_, isProven := dropReasons[name]
	drop := &agent.Drop{}
	if name == reassemblyTimeoutReason && example.HasOtherHeader != 0 {
		// The drop comes long after the packet's visit has ended, so only the history has it.
		drop, isProven = &agent.Drop{Reason: pb.DropReason_tunnel_error, Detail: "the fragments of tunnel packets were not reassembled, because some did not arrive"}, true
	} else if isProven {
		if drop = d.findCountedCause(ctx, &key, example); drop == nil {
			return nil
		}
	}
	mayBeCopy, isSenderKnown := tables.mayBeCopy(view, &key), !view.isIFB[key.InputIndex]
	if key.IsRedirectedAtEgress != 0 && view.isIFB[key.InterfaceIndex] {
		// In an ifb, a packet has the interface that redirected it in place of the one that received it. Afterwards it has the ifb.
		key.InputIndex, key.InterfaceIndex, isSenderKnown = 0, key.InputIndex, false
	} else if view.uppers[key.InputIndex] != nil {
		key.InputIndex, isSenderKnown = tables.findSender(view, &key)
		hasRole := func(index uint32) bool { return view.interfaces[index] != nil }
		if isSenderKnown && view.uppers[key.InputIndex] == nil && view.uppers[key.RouteIndex] == nil &&
			!slices.ContainsFunc([]uint32{key.InputIndex, key.InterfaceIndex, key.RouteIndex}, hasRole) {
			// The packet is from a member of the bridge that is no port.
			return nil
		}
	}
	dropped := &agent.DroppedPackets{Drop: *drop, IsSenderUnknown: !isSenderKnown}
	if dropped.FromPort, dropped.ToPort = d.findDropPorts(&key, example, d.drops.view, view); isProven && !mayBeCopy {
		return dropped
	}
	names := []string{"", dropped.FromPort, dropped.ToPort}
	if !isSenderKnown || (dropped.FromPort+dropped.ToPort == "" && name != noTargetReason) {
		names = []string{agent.AllPorts}
	}
	tracer.DeclareDropGap(pb.DropGapCause_gap_unproven_drops, d.drops.time, names...)
	return nil
}

// declareDownPorts gives a gap to each port that has been down since the last collection, and to the switch. A bridge floods the packets for
// such a port, and a router has no route to it, so no drop has that port. Any port may have sent to the external one.
func (c *dropCollector) declareDownPorts(tracer *agent.Agent, view *hostView) error {
	wasDown, err := c.links.listDownLinks()
	var names []string
	for index := range wasDown {
		if view.isPort(index) {
			names = append(names, view.interfaces[index].Name)
		}
	}
	if slices.Contains(names, agent.ExternalPortName) {
		names = []string{agent.AllPorts}
	} else if len(names) > 0 {
		names = append(names, "")
	}
	tracer.DeclareDropGap(pb.DropGapCause_gap_port_down, c.time-maxLinkEventDelay, names...)
	return err
}

// confirmFullTable leaves dropped the reason connection_table_full only if the table has refused as many packets. A rule before
// connection tracking drops packets without a connection too, and a count has no rule.
func (c *dropCollector) confirmFullTable(dropped *agent.DroppedPackets) {
	if dropped.Drop.Reason != pb.DropReason_connection_table_full {
		return
	}
	switch failures, isCounted := readConnectionFailures(); {
	case !isCounted:
		dropped.Drop.Detail += "; a firewall rule before connection tracking gives the same drops"
	case failures.refusalCount >= c.refusalCount+dropped.Count:
		c.refusalCount += dropped.Count
	case failures.refusalCount > c.refusalCount:
		dropped.Drop = agent.Drop{Reason: pb.DropReason_netfilter, Detail: "the full connection tracking table may have refused some"}
	default:
		dropped.Drop = agent.Drop{Reason: pb.DropReason_netfilter}
	}
}

// listPortsNotIn returns the names of the ports that other lacks, or has with another interface or network.
func (v *hostView) listPortsNotIn(other *hostView) (names []string) {
	for name, index := range v.portIndexes {
		if port := other.interfaces[index]; port == nil || port.Name != name || port.Interface != v.interfaces[index].Interface {
			names = append(names, name)
		}
	}
	return names
}

// findDropPorts names each interface as the first of views that has it as a port does.
func (d *datapath) findDropPorts(key *hooks.DropKey, example *hooks.Event, views ...*hostView) (fromPort, toPort string) {
	findName := func(indexes ...uint32) string {
		for _, index := range indexes {
			for _, view := range views {
				if port := view.interfaces[index]; port != nil && port.role.IsPort() {
					return port.Name
				}
			}
		}
		return ""
	}
	inputIndex, outputIndex := key.InputIndex, key.InterfaceIndex
	if inputIndex == 0 && strings.HasPrefix(d.hooks.GetReasonName(example.Reason), switchReasonPrefix) {
		// Open vSwitch has built the packet after an upcall, with the interface that received the original.
		inputIndex = outputIndex
	}
	if outputIndex == inputIndex {
		outputIndex = 0
	}
	return findName(inputIndex), findName(outputIndex, key.RouteIndex, views[len(views)-1].findOVNPort(ovn.ParseOutputPort(key.Network, key.FirstOption)))
}

// findCountedCause is findCause for the packets of key, which have no visit and so no rule. It returns nil if they are proven to be only copies.
func (d *datapath) findCountedCause(ctx context.Context, key *hooks.DropKey, example *hooks.Event) *agent.Drop {
	name, held := d.hooks.GetReasonName(example.Reason), &heldDrop{Event: *example, packet: agent.Packet{Flow: example.Get(0)}}
	switch {
	case name == otherHostReason && !isOnlyReceiver(int(key.InterfaceIndex)):
		return nil
	case name == unspecifiedReason && example.SegmentCount > 1 && key.InterfaceIndex != key.InputIndex && strings.HasPrefix(describeShaper(int(key.InterfaceIndex)), "tbf"):
		// That shaper frees a buffer of which it has dropped every segment.
		return nil
	case name == lastActionReason || name == explicitDropReason:
		return &agent.Drop{Reason: pb.DropReason_unknown, Detail: "a flow of Open vSwitch dropped the packets, as for an ACL or port security"}
	case name == meterReason:
		return &agent.Drop{Reason: pb.DropReason_rate_limit}
	}
	v := &visit{arrival: hooks.Event{InterfaceIndex: key.InputIndex}, packet: agent.Packet{Time: d.drops.time}}
	if reason := dropReasons[name]; reason == pb.DropReason_queue_full && name != backlogReason {
		v.queuedCount = 1
	}
	drop := d.findCause(ctx, v, held)
	if drop.Reason == pb.DropReason_netfilter {
		drop.Detail = ""
	}
	return drop
}
