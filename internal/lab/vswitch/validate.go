package vswitch

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"net/netip"
	"slices"

	"github.com/curiocloud/hoptrace/internal/lab/packet"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// minMTU leaves space for a mark and for an IPv6 fragment that holds a TCP header.
const minMTU = 100

// Validate returns an error that names the first invalid entry, its field and the value.
func (t *Tables) Validate() error {
	names := make(map[string]struct{}, len(t.Ports))
	err := validateEach("ports", t.Ports, func(port *Port) error {
		if _, found := names[port.Name]; found {
			return fmt.Errorf("name is %q, expected a name that no other port has", port.Name)
		}
		names[port.Name] = struct{}{}
		return port.validate()
	})
	if err == nil && t.Settings != nil {
		err = cmp.Or(t.Settings.ReceiveQueue.validate("settings.receive_queue"), t.Settings.TransmitQueue.validate("settings.transmit_queue"))
	}
	return cmp.Or(err,
		validateEach("routes", t.Routes, (*Route).validate),
		validateEach("translations", t.Translations, (*Translation).validate),
		validateEach("acl_groups", t.ACLGroups, (*ACLGroup).validate))
}

func validateEach[Entry any](field string, entries []Entry, validate func(*Entry) error) error {
	for index := range entries {
		if err := validate(&entries[index]); err != nil {
			return fmt.Errorf("%s[%d]: %w", field, index, err)
		}
	}
	return nil
}

func (p *Port) validate() error {
	switch {
	case p.Name == "":
		return errors.New(`name is empty, expected "<vm>/<nic>" or "external"`)
	case p.Name == ExternalPort && p.Network != 0:
		return fmt.Errorf("network is %d, expected 0 for the port %q", p.Network, ExternalPort)
	}
	return cmp.Or(validateNetwork("network", p.Network), validateMTU(p.MTU), p.Queue.validate("queue"),
		validateEach("addresses", p.Addresses, validateAddress),
		validateEach("flows", p.Flows, func(entry *PortFlow) error { return entry.Match.validate() }))
}

func (r *Route) validate() error {
	if (len(r.NextHops) == 0) == (r.Drop == pb.DropReason_drop_reason_unspecified) {
		return fmt.Errorf("next_hops has %d entries and drop is %s, expected exactly one of them to be set", len(r.NextHops), r.Drop)
	}
	return cmp.Or(validateNetwork("network", r.Network), r.Match.validate(), validateEach("next_hops", r.NextHops, (*NextHop).validate))
}

func (n *NextHop) validate() error {
	switch {
	case (n.Peer == "") == (n.Port == ""):
		return fmt.Errorf("peer is %q and port is %q, expected exactly one of them to be set", n.Peer, n.Port)
	case n.Peer != "" && n.Link != pb.Link_geneve && n.Link != pb.Link_vxlan_gpe && n.Link != pb.Link_vxlan:
		return fmt.Errorf("link is %s, expected geneve, vxlan_gpe or vxlan", n.Link)
	}
	return cmp.Or(validateNetwork("network", n.Network), validateMTU(n.MTU))
}

func (t *Translation) validate() error {
	return cmp.Or(validateNetwork("network", t.Network), validateNetwork("new_network", t.NewNetwork), t.Match.validate(),
		t.SourcePool.Ports.validate("source_pool.ports"),
		validateEach("backends", t.Backends, func(backend *Backend) error { return validateAddress(&backend.Address) }))
}

func (g *ACLGroup) validate() error {
	return validateEach("rules", g.Rules, func(rule *ACLRule) error {
		if rule.ID == "" {
			return errors.New("id is empty, expected a rule ID, because an empty one stands for the default deny")
		}
		return rule.Match.validate()
	})
}

func (m *Match) validate() error {
	return cmp.Or(m.SourcePorts.validate("match.source_ports"), m.DestinationPorts.validate("match.destination_ports"))
}

func (r PortRange) validate(field string) error {
	if r.First > r.Last {
		return fmt.Errorf("%s is %d-%d, expected first to be at most last", field, r.First, r.Last)
	}
	return nil
}

func (l QueueLimit) validate(field string) error {
	const minPacketsPerSecond = 0.001
	if l != (QueueLimit{}) && (l.Capacity < 0 || l.PacketsPerSecond < minPacketsPerSecond || math.IsNaN(l.PacketsPerSecond)) {
		return fmt.Errorf("%s has capacity %d and packets_per_second %g, expected at least 0 and at least %g",
			field, l.Capacity, l.PacketsPerSecond, minPacketsPerSecond)
	}
	return nil
}

func validateAddress(address *netip.Addr) error {
	if !address.IsValid() {
		return errors.New("address is empty, expected an IP address")
	}
	return nil
}

func validateNetwork(field string, network uint32) error {
	if network > packet.MaxNetwork {
		return fmt.Errorf("%s is %d, expected at most %d", field, network, packet.MaxNetwork)
	}
	return nil
}

func validateMTU(mtu int) error {
	if mtu != 0 && (mtu < minMTU || mtu > packet.MaxSize) {
		return fmt.Errorf("mtu is %d, expected 0 or %d to %d", mtu, minMTU, packet.MaxSize)
	}
	return nil
}

var (
	linkFaultKinds = []FaultKind{FaultDrop, FaultDelay, FaultDuplicate, FaultSwapID, FaultStripMark, FaultCorruptMark, FaultTakeover, FaultResetTTL, FaultFalseMark}
	faultKinds     = append([]FaultKind{FaultExhaustQueue, FaultFragment, FaultRewrite, FaultReroute, FaultLoop, FaultRetransmit}, linkFaultKinds...)
)

// Validate returns an error that names the first invalid field and its value.
func (f *Fault) Validate() error {
	switch {
	case f.ID == "":
		return errors.New("id is empty, expected a name for the fault")
	case !slices.Contains(faultKinds, f.Kind):
		return fmt.Errorf("kind is %q, expected one of %v", f.Kind, faultKinds)
	case f.OnLink && !slices.Contains(linkFaultKinds, f.Kind):
		return fmt.Errorf("kind is %q with on_link, expected one of %v", f.Kind, linkFaultKinds)
	case !f.OnLink && (f.Kind == FaultResetTTL || f.Kind == FaultFalseMark):
		return fmt.Errorf("on_link is false, expected true with kind %s", f.Kind)
	case math.IsNaN(f.Probability) || f.Probability <= 0 || f.Probability > 1:
		return fmt.Errorf("probability is %g, expected a value above 0 and at most 1", f.Probability)
	case min(f.StartAfter, f.Duration, f.Delay, f.Jitter) < 0:
		return fmt.Errorf("start_after, duration, delay and jitter are %s, %s, %s and %s, expected no negative value",
			f.StartAfter, f.Duration, f.Delay, f.Jitter)
	case f.MaxSize != 0 && f.MaxSize < f.MinSize:
		return fmt.Errorf("max_size is %d, expected 0 or at least min_size %d", f.MaxSize, f.MinSize)
	case f.OnLink && f.Reason > pb.DropReason_unknown:
		return fmt.Errorf("reason is %s with on_link, expected none, because a link logs nothing", f.Reason)
	case f.Kind == FaultExhaustQueue && (f.Queue < pb.Queue_receive || f.Queue > pb.Queue_vm_nic):
		return fmt.Errorf("queue is %s, expected receive, transmit or vm_nic", f.Queue)
	case min(f.PacketInterval, f.MarkCount) < 0:
		return fmt.Errorf("packet_interval is %d and mark_count is %d, expected no negative value", f.PacketInterval, f.MarkCount)
	case f.Kind == FaultTakeover && (!f.OnLink || f.NextHop == "" || f.Receiver == ""):
		return fmt.Errorf("on_link is %t, next_hop is %q and receiver is %q, expected all to be set with kind takeover", f.OnLink, f.NextHop, f.Receiver)
	case f.Kind == FaultReroute && len(f.NextHops) == 0:
		return errors.New("next_hops is empty, expected at least one with kind reroute")
	case f.NextHop != "" && (f.Kind == FaultRewrite || f.Kind == FaultRetransmit || f.Kind == FaultExhaustQueue && f.Queue == pb.Queue_receive):
		return fmt.Errorf("next_hop is %q, expected none, because this fault precedes routing", f.NextHop)
	}
	return cmp.Or(validateMTU(f.MTU), f.QueueLimit.validate("queue_limit"), f.SourcePool.Ports.validate("source_pool.ports"),
		validateEach("next_hops", f.NextHops, (*NextHop).validate))
}
