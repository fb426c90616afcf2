package linux

import (
	"context"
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
)

// dropCollector passes the kernel's drop counts to the agent's drop history.
type dropCollector struct {
	mutex   sync.Mutex // Guards the fields below. It is held during calls of the agent's drop history.
	counter *hooks.DropCounter
	// view and time are those of the last collection.
	view    *hostView
	time    time.Duration
	warning warning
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
	counter, err := d.hooks.LoadDropCounter(func(name string) bool {
		_, isProven := dropReasons[name]
		return isProven
	})
	if err != nil || d.hidesSwitchDrops() {
		return err
	}
	d.drops.counter, d.drops.view, d.drops.time = counter, d.view.Load(), d.clock.Now()
	config.CountsDrops, config.CollectDrops = true, func(tracer *agent.Agent) { d.collectDrops(ctx, tracer) }
	return counter.Attach()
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
	causes := map[hooks.DropKey]*agent.Drop{}
	startFailures, _ := readConnectionFailures()
	unclassifiedCount, err := c.counter.Collect(func(key *hooks.DropKey, example *hooks.Event) {
		drop, isKnown := causes[*key]
		if !isKnown {
			drop = d.findCountedCause(ctx, key, example)
			causes[*key] = drop
		}
		if drop == nil {
			return
		}
		dropped := agent.DroppedPackets{Drop: *drop, Count: example.Count}
		c.confirmFullTable(&dropped)
		dropped.FromPort, dropped.ToPort = d.findDropPorts(key, example, c.view, view)
		if example.Version != 0 && example.HasOtherHeader == 0 && example.FragmentOffset == 0 {
			dropped.Flow = example.Get(0)
		}
		hasDrops = true
		tracer.CountDrops(&dropped)
	})
	tracer.CountDrops(&agent.DroppedPackets{Count: unclassifiedCount, IsOverflow: true})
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

// findCountedCause is findCause for the packets of key, which have no visit and so no rule. It returns nil if they were only copies.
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
