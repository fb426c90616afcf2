package realnet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/curiocloud/hoptrace/internal/lab/eventlog"
	"github.com/curiocloud/hoptrace/internal/lab/history"
	"github.com/curiocloud/hoptrace/internal/lab/packet"
	"github.com/curiocloud/hoptrace/internal/lab/realnet/linuxhost"
	"github.com/curiocloud/hoptrace/internal/lab/realnet/ovshost"
	"github.com/curiocloud/hoptrace/internal/lab/scenario"
	"github.com/curiocloud/hoptrace/internal/lab/switchhost"
	"github.com/curiocloud/hoptrace/internal/lab/vswitch"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// standInRuleGroup is the rule group of an injected denial in a stand-in. In Open vSwitch it is the bridge.
const standInRuleGroup = "injected"

func (n *Network) createLossChain() error {
	_, err := n.router.Run(strings.NewReader("table ip lab {\nchain loss {\ntype filter hook forward priority 0\n}\n}\n"), "nft", "--file", "-")
	return err
}

// InjectFaults applies each fault at its time, and returns after the last. startTime is the lab time of the
// scenario's time 0. report is called with a line for each fault of a switch.
func (n *Network) InjectFaults(ctx context.Context, startTime time.Duration, report func(line string)) error {
	group, ctx := errgroup.WithContext(ctx)
	sleepUntil := func(instant time.Duration) bool { return sleep(ctx, startTime+instant-n.config.Clock.Now()) }
	for _, t := range n.tenants {
		group.Go(func() error {
			defer close(t.faultsInjected)
			if len(t.Faults) > 0 && !sleepUntil(t.Start) {
				return ctx.Err()
			}
			var injections errgroup.Group
			for index, fault := range t.Faults {
				injections.Go(func() error { return n.injectTenantFault(ctx, t, fault, fmt.Sprintf("%s-%d", t.Name, index+1)) })
			}
			return injections.Wait()
		})
	}
	group.Go(func() error {
		for _, fault := range n.config.Network.Faults {
			if !sleepUntil(fault.Start) {
				return ctx.Err()
			}
			program := map[bool]string{false: "ovs-vswitchd", true: "the agent"}[n.config.Network.Linux]
			report(fmt.Sprintf("%s %s of %s for %s", fault.Kind, program, fault.At, fault.Duration))
			if err := n.applySwitchFault(ctx, fault); err != nil {
				return fmt.Errorf("%s %s: %w", fault.Kind, fault.At, err)
			}
		}
		return nil
	})
	return group.Wait()
}

// WaitForFaults returns when InjectFaults has injected those of the tenant with tenantName, or when ctx ends. On a busy
// machine that can take longer than a whole trace.
func (n *Network) WaitForFaults(ctx context.Context, tenantName string) {
	index := slices.IndexFunc(n.tenants, func(t *tenant) bool { return t.Name == tenantName })
	select {
	case <-n.tenants[index].faultsInjected:
	case <-ctx.Done():
	}
}

func (n *Network) applySwitchFault(ctx context.Context, fault scenario.RealSwitchFault) error {
	h := n.hops[n.config.Network.FindHop(fault.At)]
	applied := &history.NodeFault{Span: history.Span{Start: n.getTime()}, Effect: history.SwitchPause, Node: h.ID, Name: string(fault.Kind)}
	defer func() {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		applied.End, n.nodeFaults = n.getTime(), append(n.nodeFaults, applied)
	}()
	if h.linux != nil {
		return n.applyAgentFault(ctx, h, fault, applied)
	}
	if fault.Kind == scenario.Pause {
		err := h.openVSwitch.SetPaused(true)
		sleep(ctx, fault.Duration)
		return errors.Join(err, h.openVSwitch.SetPaused(false))
	}
	applied.Effect = history.SwitchRestart
	h.openVSwitch.KillSwitch()
	n.recordAgentEvent(h, eventlog.TracerEvent{Kind: eventlog.AgentStopped})
	n.recordAgentEvent(h, eventlog.TracerEvent{Kind: eventlog.AgentStarted})
	sleep(ctx, fault.Duration)
	if err := h.openVSwitch.StartSwitch(); err != nil {
		return err
	}
	return h.waitForListener(ctx, agentAddress)
}

// describeFault returns fault at h in the stand-in's terms, which are also the history's.
func describeFault(t *tenant, h *hop, fault scenario.RealFault) vswitch.Fault {
	described := vswitch.Fault{
		Kind: vswitch.FaultDrop, OnLink: fault.Kind == scenario.LinkDrop, Flows: []packet.FlowID{t.getFlowID(fault.Reply)}, Probability: fault.Probability,
	}
	if fault.Kind == scenario.ACLDeny {
		described.Reason, described.RuleID, described.RuleGroup = pb.DropReason_acl_deny, fmt.Sprintf("%#x", fault.RuleCookie), standInRuleGroup
		if h.OpenVSwitch {
			described.RuleGroup = ovshost.Bridge
		} else if h.linux != nil {
			described.RuleGroup = linuxhost.RuleGroup
		}
	}
	if fault.Kind == scenario.ExhaustQueue {
		described.Reason, described.Queue = pb.DropReason_queue_full, pb.Queue_transmit
		if t.getReceiver(fault.Reply).hop == h {
			described.Queue = pb.Queue_vm_nic
		}
	}
	return described
}

func (n *Network) injectTenantFault(ctx context.Context, t *tenant, fault scenario.RealFault, faultID string) (err error) {
	h, hops, destination := n.hops[n.config.Network.FindHop(fault.At)], n.listHops(fault.Reply), serverSide
	if fault.Reply {
		destination = clientSide
	}
	injected := &history.NetworkFault{Span: history.Span{Start: n.getTime()}, SwitchID: h.ID, Fault: describeFault(t, h, fault)}
	injected.Fault.ID = faultID
	match := fmt.Sprintf("table=1,priority=100,ip,tun_id=%d,nw_dst=%s", t.network, destination)
	switch {
	case fault.Kind == scenario.LinkDrop:
		// All three encapsulations have the network identifier at the same offset.
		_, err = n.router.Run(nil, "nft", fmt.Sprintf("add rule ip lab loss ip saddr %s ip daddr %s meta l4proto udp @th,96,24 %d %s drop",
			h.address, hops[slices.Index(hops, h)+1].address, t.network, formatProbability(fault.Probability)))
	case h.linux != nil:
		err = n.injectLinuxFault(t, h, fault, destination)
	case !h.OpenVSwitch:
		_, err = h.standIn.Update(ctx, &switchhost.Update{NetworkFaults: []switchhost.NetworkFault{{Switch: h.ID, Fault: injected.Fault}}})
	case fault.Kind == scenario.ACLDeny:
		err = h.openVSwitch.AddFlows(fmt.Sprintf("cookie=%#[1]x,%[2]s,actions=load:%#[1]x->reg15,resubmit(,242)", fault.RuleCookie, match))
	default:
		err = h.openVSwitch.AddFlows(match + ",actions=drop")
	}
	if err != nil {
		return fmt.Errorf("inject fault %s: %w", faultID, err)
	}
	for _, f := range t.flows {
		injected.Fault.Flows = append(injected.Fault.Flows, f.getID(fault.Reply))
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.networkFaults = append(n.networkFaults, injected)
	return nil
}

// formatProbability returns the nftables expression that matches packets at random.
func formatProbability(probability float64) string {
	return fmt.Sprintf("numgen random mod 1000 <= %d", int(math.Round(1000*probability))-1)
}

// findDropCause returns the fault that explains a packet of t which entered h and never left.
func findDropCause(t *tenant, h *hop, isReply bool) vswitch.Fault {
	var cause vswitch.Fault
	for _, fault := range t.Faults {
		if fault.At == h.ID && fault.Reply == isReply && fault.Kind != scenario.LinkDrop {
			cause = describeFault(t, h, fault)
		}
	}
	cause.Reason = cmp.Or(cause.Reason, pb.DropReason_unknown)
	return cause
}
