package vswitch

import (
	"net/netip"

	"github.com/curiocloud/hoptrace/flow"
	"github.com/curiocloud/hoptrace/internal/lab/packet"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// ExternalPort is the name of a gateway's port to the outside of the cloud. Its network is 0, and it is the
// default route of that network for packets that did not arrive from it.
const ExternalPort = "external"

// Tables is the forwarding state of one switch, or a part of it (see Switch.Apply). A packet passes, in this order:
// the spoof check and the ingress ACL groups of its port, the ACL groups of its network, address translation, the
// route, the TTL check, the egress ACL groups of its output port, and the MTU check.
type Tables struct {
	Ports        []Port        `json:"ports,omitempty"`
	Routes       []Route       `json:"routes,omitempty"`
	Translations []Translation `json:"translations,omitempty"`
	ACLGroups    []ACLGroup    `json:"acl_groups,omitempty"`
	NetworkACLs  []NetworkACL  `json:"network_acls,omitempty"`
	// Settings replaces the current settings unless it is nil.
	Settings *Settings `json:"settings,omitempty"`
}

// Settings apply to a whole switch.
type Settings struct {
	// SwapIDs reverses the bytes of both ID fields of every mark that the switch sends.
	SwapIDs bool `json:"swap_ids,omitempty"`
	// ReceiveQueue holds datagrams from tunnels, and TransmitQueue holds datagrams to tunnels.
	ReceiveQueue  QueueLimit `json:"receive_queue,omitzero"`
	TransmitQueue QueueLimit `json:"transmit_queue,omitzero"`
}

// QueueLimit describes a bounded queue. In Tables the zero value means that packets pass without waiting.
type QueueLimit struct {
	// Capacity is the number of packets that the queue holds.
	Capacity         int     `json:"capacity,omitempty"`
	PacketsPerSecond float64 `json:"packets_per_second,omitempty"`
}

// Port is a VM's NIC, named "<vm>/<nic>", or ExternalPort. Its key is Name.
type Port struct {
	Name    string `json:"name"`
	Network uint32 `json:"network,omitempty"`
	// Addresses are routed to the port within Network, unless a Route for that single address matches the packet.
	Addresses []netip.Addr `json:"addresses,omitempty"`
	// SpoofCheck discards packets from the port whose source is not in Addresses.
	SpoofCheck bool `json:"spoof_check,omitempty"`
	// Down discards packets in both directions with port_down.
	Down bool `json:"down,omitempty"`
	// IngressGroups filter packets from the port and EgressGroups filter packets to it. Each group must allow the packet.
	IngressGroups []string `json:"ingress_groups,omitempty"`
	EgressGroups  []string `json:"egress_groups,omitempty"`
	// MTU is the size of the largest IP packet that is sent to the port; 0 means no limit.
	MTU int `json:"mtu,omitempty"`
	// Queue is the NIC's queue for packets to the port.
	Queue QueueLimit `json:"queue,omitzero"`
	// Flows assigns flow IDs to the packets from the port that have none: probes and the packets of real guests.
	// The first entry that matches applies.
	Flows []PortFlow `json:"flows,omitempty"`
}

// PortFlow assigns ID to the packets that match.
type PortFlow struct {
	Match Match         `json:"match"`
	ID    packet.FlowID `json:"id"`
}

// Match selects packets. Each zero field matches every packet.
type Match struct {
	Source           netip.Prefix  `json:"source,omitzero"`
	Destination      netip.Prefix  `json:"destination,omitzero"`
	SourcePorts      PortRange     `json:"source_ports,omitzero"`
	DestinationPorts PortRange     `json:"destination_ports,omitzero"`
	Protocol         flow.Protocol `json:"protocol,omitempty"`
	// PreviousHop is the switch ID or the port name from which the packet arrived.
	PreviousHop string `json:"previous_hop,omitempty"`
}

// PortRange is the transport ports from First to Last.
type PortRange struct {
	First uint16 `json:"first"`
	Last  uint16 `json:"last"`
}

// Route forwards the packets of Network that match, after address translation. Its key is (Network, Match). Of the
// routes that match, the longest destination prefix applies, then the longest source prefix, then the route with
// the most other fields set, then the oldest.
type Route struct {
	Network uint32 `json:"network"`
	Match   Match  `json:"match"`
	// NextHops are equal-cost paths, chosen by a hash of the inner five-tuple.
	NextHops []NextHop `json:"next_hops,omitempty"`
	// Drop is set instead of NextHops: blackhole_route, or nat_no_session on the route for a SourcePool's address.
	Drop pb.DropReason `json:"drop,omitempty"`
}

// NextHop is either a tunnel to Peer or the local port with the name Port.
type NextHop struct {
	Peer string `json:"peer,omitempty"`
	// Link is the encapsulation toward Peer: geneve, vxlan_gpe or vxlan.
	Link pb.Link `json:"link,omitempty"`
	// Network is the network in which Peer receives the packet; 0 keeps the current one. A path that crosses one
	// link twice in the same direction can use a different network for each pass.
	Network uint32 `json:"network,omitempty"`
	// MTU is the size of the largest tenant IP packet that the tunnel carries without a mark; 0 means no limit.
	// A 16-byte mark needs packet.GetMarkOverhead bytes of it; without them the mark is compact.
	MTU  int    `json:"mtu,omitempty"`
	Port string `json:"port,omitempty"`
	// AcceptsProbeProtocol has no effect: every probe has that protocol. The tables of 0.3.0 may set it.
	AcceptsProbeProtocol bool `json:"accepts_probe_protocol,omitempty"`
}

// Translation is a stateful NAT or load balancer rule. Its key and its precedence are those of a Route. The first
// packet of a flow creates a session. A reply that arrives in the network in which the flow left the switch (0 for
// ExternalPort) is translated back, and is then routed in the network in which the flow arrived.
type Translation struct {
	Network uint32 `json:"network"`
	Match   Match  `json:"match"`
	// SourcePool rewrites the source unless it is zero.
	SourcePool SourcePool `json:"source_pool,omitzero"`
	// Backends rewrite the destination, chosen by a hash of the five-tuple. One backend is destination NAT.
	// A Translation with neither SourcePool nor Backends discards packets with lb_no_backend.
	Backends []Backend `json:"backends,omitempty"`
	// NewNetwork is the network in which the translated packet is routed; 0 keeps Network.
	NewNetwork uint32 `json:"new_network,omitempty"`
}

// SourcePool is the addresses of source NAT. A zero Address or zero Ports keeps that part of the source. When no
// port is free for a destination, packets of new flows are discarded with nat_exhausted.
type SourcePool struct {
	Address netip.Addr `json:"address,omitzero"`
	Ports   PortRange  `json:"ports,omitzero"`
}

// Backend is a translated destination. A Port of 0 keeps the destination port.
type Backend struct {
	Address netip.Addr `json:"address"`
	Port    uint16     `json:"port,omitempty"`
}

// ACLGroup is an ordered, stateless rule list. The first rule that matches applies, and a packet that matches none
// is denied. Its key is Name. A group that is referenced and not defined has no rules.
type ACLGroup struct {
	Name  string    `json:"name"`
	Rules []ACLRule `json:"rules,omitempty"`
}

// ACLRule allows or denies the packets that match.
type ACLRule struct {
	ID    string `json:"id"`
	Allow bool   `json:"allow,omitempty"`
	Match Match  `json:"match"`
}

// NetworkACL filters every packet that arrives in Network. Each group must allow the packet. Its key is Network.
type NetworkACL struct {
	Network uint32   `json:"network"`
	Groups  []string `json:"groups,omitempty"`
}
