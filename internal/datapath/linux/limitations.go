package linux

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/curiocloud/hoptrace/internal/datapath/linux/hooks"
	"github.com/curiocloud/hoptrace/internal/datapath/ovn"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// ListLimitations implements agent.LimitationReporter.
func (d *datapath) ListLimitations() []*pb.Limitation {
	if listed := d.limitations.Load(); listed != nil {
		return *listed
	}
	return nil
}

// refreshLimitations describes the host after a refresh, which ended with refreshError.
func (d *datapath) refreshLimitations(refreshError error) {
	var limitations []*pb.Limitation
	addIfSet := func(topic pb.LimitationTopic, detail, effect, remedy string) {
		if detail != "" {
			limitations = append(limitations, &pb.Limitation{Topic: topic, Detail: detail, Effect: effect, Remedy: remedy})
		}
	}
	view := d.view.Load()
	if hasKernelDatapath() && !d.hooks.HasSwitchDropReasons() {
		addIfSet(pb.LimitationTopic_topic_kernel, "the kernel has no drop reasons of Open vSwitch",
			"Most drops inside Open vSwitch, denials included, are not proven.", "Use Linux 6.6 or later.")
	}
	if len(view.peers) > 0 && len(view.tunnelPorts) == 0 {
		addIfSet(pb.LimitationTopic_topic_encapsulation, fmt.Sprintf("the host has %d peers, and no Geneve or VXLAN interface that the agent follows", len(view.peers)),
			"No trace gets past this host to another.", "Use Geneve or VXLAN, not GRE or STT. Give --tunnel-interface if the agent does not find the interface.")
	}
	for _, number := range slices.Sorted(maps.Keys(view.tunnelPorts)) {
		if view.tunnelPorts[number].OrdinaryLifetime == 0 {
			addIfSet(pb.LimitationTopic_topic_ttl, fmt.Sprintf("a tunnel on UDP port %d inherits its TTL, or has one that the compact mark cannot use", number),
				"Packets in plain VXLAN and full-size packets leave without a mark.", "Give the tunnel interfaces a fixed TTL from 32 to 128, such as 64.")
		} else if !hooks.CanCarryBufferMarks(view.tunnelPorts[number].OrdinaryLifetime) {
			addIfSet(pb.LimitationTopic_topic_ttl, fmt.Sprintf("a tunnel on UDP port %d has the TTL %d", number, view.tunnelPorts[number].OrdinaryLifetime),
				"TCP buffers of segmentation offload leave without a mark.", "Give the tunnel interfaces a fixed TTL from 32 to 128, such as 64.")
		}
	}
	addIfSet(pb.LimitationTopic_topic_ttl, d.lifetimeFilters.describeFilters(view.peers), "Packets in plain VXLAN and full-size packets leave for those peers without a mark.",
		"Let the underlay and the peers' firewalls pass tunnel packets and ICMP echoes with a TTL of up to 224.")
	for _, outage := range d.ListOutages() {
		if outage.End == 0 {
			addIfSet(pb.LimitationTopic_topic_host, "the underlay interface "+outage.InterfaceName+" is set down",
				"No tunnel packet reaches the host by it, and no link to it is named.", "Set the interface up, or remove it from --underlay-interface.")
		}
	}
	addIfSet(pb.LimitationTopic_topic_encapsulation, describeMulticastGroups(), "A packet whose destination the forwarding database lacks leaves without a mark.",
		"Give the forwarding database an entry for each destination, or flood to the peers' own addresses.")
	if d.nftables == nil {
		addIfSet(pb.LimitationTopic_topic_firewall, "the agent does not read nftables", "A drop by the host's firewall has no rule.",
			"Install nft, load the modules nf_tables and nft_meta_bridge, and restart the agent without --nftables=false.")
	}
	addIfSet(pb.LimitationTopic_topic_host, d.markWarning.lastText, "The agent cannot use skb->mark, so some drops have no rule or stay unproven.",
		"Give --skb-mark-mask bits that the host does not use, or --mark-safe-interface. With a multipath route, set a bit of skb->mark on all tunnel packets.")
	addIfSet(pb.LimitationTopic_topic_gateway, formatError(d.topology.externalPortError), "Traffic from or to the outside cannot be traced at this host.",
		"Give the provider bridge one interface of its own, or name the one to trace as the port external in --ports-file.")
	addIfSet(pb.LimitationTopic_topic_host, formatError(refreshError), "The agent could not read or hook all of the host, so some ports may be missing.", "Read the agent's log.")
	d.limitations.Store(&limitations)
}

func formatError(err error) string {
	if err == nil {
		return ""
	}
	return err.Error()
}

// describeRefusal returns the limitation for err, with which the agent did not start, or nil if a new attempt may succeed.
func describeRefusal(err error) *pb.Limitation {
	limitation := &pb.Limitation{IsBlocking: true, Detail: formatError(err)}
	switch {
	case errors.Is(err, hooks.ErrUnsupportedKernel):
		limitation.Topic, limitation.Effect = pb.LimitationTopic_topic_kernel, "The agent cannot run on this kernel."
		limitation.Remedy = "Use Linux 6.1 or later, built with CONFIG_DEBUG_INFO_BTF."
	case errors.Is(err, ovn.ErrOffload):
		limitation.Topic, limitation.Effect = pb.LimitationTopic_topic_offload, "The agent refuses the host, because packets bypass the kernel's hooks."
		limitation.Remedy = "Turn hardware offload off, and use neither XDP nor a user-space datapath on the traced interfaces."
	case errors.Is(err, ovn.ErrUnsupportedHost):
		limitation.Topic, limitation.Effect = pb.LimitationTopic_topic_host, "The agent refuses the host, because its records would be wrong."
		limitation.Remedy = "Change the setting or the flag that the agent's error names."
	default:
		return nil
	}
	return limitation
}
