package realnet

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"syscall"

	"github.com/curiocloud/hoptrace/internal/lab/eventlog"
	"github.com/curiocloud/hoptrace/internal/lab/history"
	"github.com/curiocloud/hoptrace/internal/lab/packet"
	"github.com/curiocloud/hoptrace/internal/lab/realnet/linuxhost"
	"github.com/curiocloud/hoptrace/internal/lab/scenario"
)

const (
	// frameSize is that of a packet of ping or of iperf3's UDP mode, and tunnelSize what a link adds to it.
	frameSize  = packet.EthernetHeaderSize + 20 + 8 + payloadSize
	tunnelSize = packet.EthernetHeaderSize + 20 + 8 + 8
	// queueLimit is the number of packets in a full queue.
	queueLimit = 3
)

// A chain of the netdev family precedes the agent's tracing of rules, so its drops have no reason.
const silentChain = "add table netdev lab\nadd chain netdev lab silent { type filter hook ingress device " + linuxhost.TunnelInterface + " priority 0; }"

func (n *Network) startLinux(ctx context.Context, h *hop) (err error) {
	if err := h.assignAddress(); err != nil {
		return err
	}
	if h.linux, err = linuxhost.Start(h.Namespace, h.directory); err != nil {
		return err
	}
	n.addCloser(h.linux.Close)
	rules := []string{silentChain}
	switch h.Role {
	case scenario.NAT:
		rules = append(rules, "add chain inet lab nat { type nat hook postrouting priority 100; }",
			fmt.Sprintf("add rule inet lab nat ip daddr %s snat ip to %s", serverSide, natAddress))
	case scenario.LoadBalancer:
		rules = append(rules, "add chain inet lab nat { type nat hook prerouting priority -100; }")
	}
	for _, t := range n.tenants {
		if err := n.addLinuxTenant(h, t); err != nil {
			return err
		}
		rules = append(rules, listTenantRules(h, t)...)
	}
	// Packets of no class pass the root qdisc unshaped. Only a few packets can wait for an ARP reply.
	if err := errors.Join(h.linux.ApplyRules(strings.Join(rules, "\n")), h.runTC("qdisc add dev "+interfaceName+" root handle 1: htb"),
		h.RunIP(fmt.Sprintf("neighbor replace %s lladdr %s dev %s", h.gateway, routerHardwareAddress, interfaceName))); err != nil {
		return err
	}
	return n.setUpAgent(ctx, h, h.linux.BuildAgentArguments)
}

func (h *hop) runTC(commands ...string) error {
	_, err := h.Run(strings.NewReader(strings.Join(commands, "\n")+"\n"), "tc", "-batch", "-")
	return err
}

// addLinuxTenant adds the routes of t to h, and its guest if it has one there.
func (n *Network) addLinuxTenant(h *hop, t *tenant) (err error) {
	err = h.linux.AddNetwork(t.network)
	if h.index > 0 {
		err = errors.Join(err, h.linux.AddTunnelRoute(t.network, clientSide, n.hops[h.index-1].address))
	}
	if h.index < len(n.hops)-1 {
		err = errors.Join(err, h.linux.AddTunnelRoute(t.network, serverSide, n.hops[h.index+1].address))
	}
	for _, g := range t.listGuests() {
		if err == nil && g.hop == h {
			if g.Namespace, err = n.createNamespace(); err == nil {
				err = errors.Join(h.Connect(t.getTapName(), g.Namespace, guestInterface, guestMTU), h.linux.AddPort(t.getTapName(), g.getPortName(), t.network, g.addresses...))
			}
		}
	}
	return err
}

// listTenantRules keeps the connections of t apart from those of other tenants, and balances them over its backends.
func listTenantRules(h *hop, t *tenant) []string {
	match := linuxhost.FormatNetworkMatch(t.network)
	var rules []string
	if h.Role == scenario.NAT || h.Role == scenario.LoadBalancer {
		rules = append(rules, fmt.Sprintf("add rule inet lab zone %s ct zone set %d", match, t.network))
	}
	if h.Role == scenario.LoadBalancer {
		var backends []string
		for index, address := range t.server.addresses {
			backends = append(backends, fmt.Sprintf("%d : %s", index, address))
		}
		rules = append(rules, fmt.Sprintf("add rule inet lab nat %s ip daddr %s dnat ip to numgen inc mod %d map { %s }", match, virtualAddress, len(backends), strings.Join(backends, ", ")))
	}
	return rules
}

// injectLinuxFault applies fault, which is inside h, to the packets of t for destination.
func (n *Network) injectLinuxFault(t *tenant, h *hop, fault scenario.RealFault, destination netip.Prefix) error {
	match := fmt.Sprintf("%s ip daddr %s %s", linuxhost.FormatNetworkMatch(t.network), destination, formatProbability(fault.Probability))
	switch fault.Kind {
	case scenario.ACLDeny:
		return h.linux.ApplyRules(fmt.Sprintf(`add rule %s %s drop comment "%#x"`, linuxhost.RuleGroup, match, fault.RuleCookie))
	case scenario.SilentDrop:
		return h.linux.ApplyRules("add rule netdev lab silent " + match + " " + linuxhost.SilentDropAction)
	}
	formatRate := func(size int) string {
		return fmt.Sprintf("rate %.0fbit burst %d", 8*packetsPerSecond*(1-fault.Probability)*float64(size), 2*size)
	}
	if t.getReceiver(fault.Reply).hop == h {
		return h.runTC(fmt.Sprintf("qdisc add dev %s root tbf %s limit %d", t.getTapName(), formatRate(frameSize), queueLimit*frameSize))
	}
	const networkOffset = 20 + 8 + 4
	hops, class := n.listHops(fault.Reply), 2*t.network+map[bool]uint32{true: 1}[fault.Reply]
	return h.runTC(fmt.Sprintf("class add dev %s parent 1: classid 1:%x htb %s cburst %d quantum %d", interfaceName, class, formatRate(frameSize+tunnelSize), 2*(frameSize+tunnelSize), underlayMTU),
		fmt.Sprintf("qdisc add dev %s parent 1:%x pfifo limit %d", interfaceName, class, queueLimit),
		fmt.Sprintf("filter add dev %s parent 1: protocol ip priority 1 u32 match ip dst %s match u32 %#x 0xffffff00 at %d flowid 1:%x",
			interfaceName, hops[slices.Index(hops, h)+1].address, t.network<<8, networkOffset, class))
}

// applyAgentFault kills or pauses the agent of h, whose kernel goes on forwarding, and completes applied.
func (n *Network) applyAgentFault(ctx context.Context, h *hop, fault scenario.RealSwitchFault, applied *history.NodeFault) error {
	if fault.Kind == scenario.Pause {
		err := h.agent.SendSignal(syscall.SIGSTOP)
		sleep(ctx, fault.Duration)
		return errors.Join(err, h.agent.SendSignal(syscall.SIGCONT))
	}
	applied.Effect = history.AgentOutage
	h.agent.Kill()
	n.recordAgentEvent(h, eventlog.TracerEvent{Kind: eventlog.AgentStopped})
	sleep(ctx, fault.Duration)
	return n.startAgent(ctx, h)
}
