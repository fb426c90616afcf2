package explain

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// dropWording holds, for each logged reason, its meaning and the next step. %s is the switch.
var dropWording = map[pb.DropReason]struct{ meaning, nextStep string }{
	pb.DropReason_rate_limit:      {"a rate limit was exceeded", "Compare the tenant's traffic with the rate limit on %s."},
	pb.DropReason_spoof_check:     {"the source address failed the anti-spoofing check", "Check which source addresses %s allows for the port."},
	pb.DropReason_blackhole_route: {"the destination matched a blackhole route", "Check the network's route table on %s for a blackhole route."},
	pb.DropReason_nat_no_session:  {"no NAT session matched", "Check on %s whether the NAT session expired or was created on another hop."},
	pb.DropReason_no_route:        {"no route to the destination", "Check the flow's destination address, and the network's route table on %s. If the destination migrated from there, the sender has a stale location."},
	pb.DropReason_no_neighbor:     {"the address of the next hop was not resolved", "Check ARP or neighbor discovery on %s for the flow's next hop: a tunnel peer, a router or the destination. If the destination migrated from there, the sender has a stale location."},
	pb.DropReason_ttl_expired:     {"the TTL expired", "Check the sender's TTL and the routes that lead to %s."},
	pb.DropReason_mtu_exceeded:    {"the packets exceeded the MTU", "Raise the MTU on %s or lower the sender's, and check that path MTU discovery works."},
	pb.DropReason_malformed:       {"the packets were malformed", "Capture the packets as they reach %s and check their headers."},
	pb.DropReason_tunnel_error:    {"a tunnel error", "Check the tunnel configuration of %s."},
	pb.DropReason_nat_exhausted:   {"the NAT had no free port", "Check the NAT port usage on %s, and add addresses or reduce connections."},
	pb.DropReason_lb_no_backend:   {"the load balancer had no backend", "Check the backends of the load balancer on %s and their health."},
	pb.DropReason_port_down:       {"the port was down or absent", "Check the port on %s. If the VM migrated, the sender has a stale location."},
	pb.DropReason_queue_full:      {"a queue was full", "Check the load and the queue's size on %s."},

	pb.DropReason_netfilter: {
		"netfilter, the host's firewall, dropped the packets, and no rule is known",
		"Look for the rule or policy whose counter rises on %s: run `iptables-legacy-save -c`, `ebtables-legacy -L --Lc` and `nft list ruleset`, and check ingress chains too.",
	},
	pb.DropReason_connection_table_full: {
		"the connection tracking table was full",
		"Raise net.netfilter.nf_conntrack_max on %s, and find what fills the table with `conntrack -L`. New connections of all its tenants fail meanwhile.",
	},
	pb.DropReason_connection_tracking: {"connection tracking refused the packets", "Check the limits of the connection tracking zones on %s with `ovs-appctl dpctl/ct-get-limits`, and its NAT ports."},
	pb.DropReason_bad_checksum:        {"the packets had a wrong checksum", "Check the checksum offload of the sending guest, and of each host before %s (ethtool -K NIC tx off)."},
	pb.DropReason_bad_tunnel_checksum: {
		"the tunnel packets had a wrong checksum",
		"Turn checksum offload off on the tunnel interface and the NIC of the host that sends to %s (ethtool -K NIC tx off). If that does not help, the underlay damages the packets.",
	},
	pb.DropReason_reverse_path: {
		"the reverse path filter refused the source address",
		"On %s the route back to the source must use the interface on which the packets arrive. Correct that route, or set rp_filter to 2 for the interface.",
	},
	pb.DropReason_invalid_source: {"the source address was invalid, or one of the host's own", "Check the flow's source address, and whether %s has it too."},
	pb.DropReason_forwarding_database: {
		"the forwarding database gave the frames no way out",
		"Look up the frames' Ethernet addresses with `bridge fdb show` on %s: an entry is missing or stale, or its port is down or isolated.",
	},
	pb.DropReason_port_not_forwarding: {"the bridge port was not in the forwarding state", "Check the spanning tree state of the ports on %s with `bridge link show`."},
	pb.DropReason_other_mac_address: {
		"the frames had another Ethernet address, or a VLAN tag without an interface",
		"Compare the sender's neighbor entry with the address of the interface on %s. The entry may be stale, as after that interface was recreated. " +
			"If the address is right, look for a VLAN tag in a capture there.",
	},
	pb.DropReason_unknown_tunnel_source: {
		"the tunnel packets came from an address for which the switch has no tunnel",
		"Make the sender use its registered tunnel address toward %s: compare the source of its route with its ovn-encap-ip, and check for NAT in the underlay.",
	},
	pb.DropReason_taken_by_host: {
		"the host itself took the packets, and had no socket for them",
		"The destination is a local address of %s, or a rule redirects it there. If it is a service address, check its NAT or IPVS entry; otherwise start the listener, or remove the address.",
	},
	pb.DropReason_tc_filter:    {"a tc filter or policer dropped the packets", "Look for the filter whose drops rise on %s with `tc -s filter show dev INTERFACE ingress`, and with egress. An ingress rate limit is such a filter."},
	pb.DropReason_ipsec_policy: {"an IPsec policy refused the packets", "Check `ip xfrm policy` and `ip xfrm state` on %s."},
}

// briefDropSteps replace the steps of dropWording that are too long for a lead.
var briefDropSteps = map[pb.DropReason]string{
	pb.DropReason_no_route:              "Check the destination address, and the network's route table on %s.",
	pb.DropReason_no_neighbor:           "Check ARP or neighbor discovery on %s for the flow's next hop.",
	pb.DropReason_netfilter:             "Find the firewall rule or policy whose counter rises on %s.",
	pb.DropReason_connection_table_full: "Raise net.netfilter.nf_conntrack_max on %s, and find what fills the table.",
	pb.DropReason_bad_tunnel_checksum:   "Turn checksum offload off on the host that sends to %s. If that fails, have the underlay checked.",
	pb.DropReason_reverse_path:          "Correct the route back to the source on %s, or relax rp_filter.",
	pb.DropReason_forwarding_database:   "Look for a missing or stale entry in the forwarding database of %s.",
	pb.DropReason_other_mac_address:     "Compare the sender's neighbor entry with the address of the interface on %s, and look for an unexpected VLAN tag.",
	pb.DropReason_unknown_tunnel_source: "Make the sender use its registered tunnel address toward %s.",
	pb.DropReason_taken_by_host:         "Check why %s treats the destination as its own address.",
	pb.DropReason_tc_filter:             "Find the tc filter or rate limit whose drops rise on %s.",
}

var queueNames = map[pb.Queue]string{
	pb.Queue_receive: "the receive queue", pb.Queue_transmit: "the transmit queue", pb.Queue_vm_nic: "the queue of the VM's NIC",
}

// IsDenial reports whether a rule refused the packets of site.
func IsDenial(site *pb.LossSite) bool { return site.GetDrop().GetReason() == pb.DropReason_acl_deny }

// FormatSiteLocation returns "at B" or "between A and B", or "on the way to B" for an incident with several senders.
func FormatSiteLocation(site *pb.LossSite) string {
	switch {
	case site.GetKind() != pb.SiteKind_before_hop:
		return Sanitize("at " + site.GetSwitchId())
	case site.GetPreviousSwitchId() == "":
		return Sanitize("on the way to " + site.GetSwitchId())
	default:
		return Sanitize("between " + site.GetPreviousSwitchId() + " and " + site.GetSwitchId())
	}
}

// FormatSiteCause returns what is known about why the packets of site were lost.
func FormatSiteCause(site *pb.LossSite) string {
	if site.GetKind() == pb.SiteKind_before_hop {
		cause := fmt.Sprintf("sent by %s, not seen by %s %s", cmp.Or(site.GetPreviousSwitchId(), "several switches"), site.GetSwitchId(), formatArrivalTimeout(site))
		if site.GetReceiverNicDropped() {
			cause += ", whose NIC discarded packets of some flow in the same period"
		}
		return Sanitize(cause)
	}
	return Sanitize(describeDrop(site.GetDrop()))
}

// formatArrivalTimeout returns for how long the receiver of a link was watched. An incident or an old verdict does not say.
func formatArrivalTimeout(site *pb.LossSite) string {
	if site.GetArrivalTimeout() == nil {
		return "in time"
	}
	return "within " + FormatDuration(site.GetArrivalTimeout().AsDuration())
}

// describeDropReason returns "" for a denial, and for a reason that is not known.
func describeDropReason(drop *pb.Drop) string {
	switch meaning := dropWording[drop.GetReason()].meaning; {
	case meaning == "":
		return ""
	case describeTunnelDrop(drop) != "":
		return describeTunnelDrop(drop)
	case queueNames[drop.GetQueue()] != "":
		return queueNames[drop.GetQueue()] + " was full"
	case drop.GetMtu() != 0:
		return fmt.Sprintf("%s of %d bytes", meaning, drop.GetMtu())
	default:
		return meaning
	}
}

func describeDrop(drop *pb.Drop) string {
	meaning := describeDropReason(drop)
	switch {
	case drop.GetReason() == pb.DropReason_acl_deny:
		return describeDenial(drop)
	case meaning == "" && drop.GetDetail() != "":
		return drop.GetDetail() + " (unknown)"
	case meaning == "":
		return "arrived and never left, with no reason logged (unknown)"
	case isShaped(drop):
		return fmt.Sprintf("the shaper %s overflowed %s (%s)", drop.GetDetail(), cmp.Or(queueNames[drop.GetQueue()], "its queue"), drop.GetReason())
	}
	if drop.GetRuleId() != "" {
		meaning += ", " + describeRule(drop)
	}
	return fmt.Sprintf("%s (%s%s)", meaning, drop.GetReason(), prefixIfSet(": ", drop.GetDetail()))
}

func isShaped(drop *pb.Drop) bool {
	return drop.GetReason() == pb.DropReason_queue_full && drop.GetDetail() != ""
}

// FormatSite returns a loss site as "denied at B: rule 120" or "dropped between A and B: ...".
func FormatSite(site *pb.LossSite) string {
	return getSiteVerb(site) + " " + FormatSiteLocation(site) + ": " + FormatSiteCause(site)
}

func getSiteVerb(site *pb.LossSite) string {
	if IsDenial(site) {
		return "denied"
	}
	return "dropped"
}

func formatLoop(result *pb.DirectionResult) string {
	switches := result.GetLoopSwitchIds()
	if len(switches) == 0 {
		return ""
	}
	return Sanitize(strings.Join(switches, " -> ") + " -> " + switches[0])
}

func (w wording) suggestForSite(site *pb.LossSite, result *pb.DirectionResult) advice {
	step := w.suggestForCause(site, result)
	if mayBeMisdirected(site) {
		return suggestForMisdirection(site, result, step)
	}
	return step
}

func (w wording) suggestForCause(site *pb.LossSite, result *pb.DirectionResult) advice {
	switchID, drop := site.GetSwitchId(), site.GetDrop()
	switch {
	case w.isLossBySize(site, result):
		return suggestForLossBySize(site, result)
	case followsPath(site):
		return suggestForLossyPath(site)
	case site.GetKind() == pb.SiteKind_before_hop && site.GetReceiverNicDropped() && countLossyLinksInto(result, switchID) > 1:
		return advice{
			switchOwner, "Check the NIC of " + switchID + ", which discarded packets. Then have the underlay checked.",
			fmt.Sprintf("Check the NIC of %s first: it discarded packets, and several links into it lost some of this flow. "+
				"That does not prove it, so check the underlay too.", switchID),
		}
	case site.GetKind() == pb.SiteKind_before_hop && site.GetReceiverNicDropped():
		return advice{
			underlayTeam, "Check the path from " + site.GetPreviousSwitchId() + " to " + switchID + ", then the NIC of " + switchID + ", which discarded packets of some flow.",
			fmt.Sprintf("Check the underlay from %s to %s, then the NIC of %[2]s. Its drop counter covers all flows, "+
				"so it may have counted other packets.", site.GetPreviousSwitchId(), switchID),
		}
	case site.GetKind() == pb.SiteKind_before_hop:
		return advice{
			underlayTeam, "Check the path from " + site.GetPreviousSwitchId() + " to " + switchID + ". Neither switch is shown to be faulty.",
			fmt.Sprintf("Check the underlay from %s to %s for loss or a long delay, and that %[2]s still has its tunnel address. "+
				"The evidence does not show that either switch is faulty.", site.GetPreviousSwitchId(), switchID),
		}
	case IsDenial(site):
		return w.suggestForDenial(switchID, drop)
	case drop.GetReason() == pb.DropReason_ttl_expired && slices.Contains(result.GetLoopSwitchIds(), switchID):
		return advice{
			switchOwner, "Fix the forwarding loop through " + switchID + ".",
			"Check the routes to the destination on " + joinList(result.GetLoopSwitchIds()) + ".",
		}
	case w.isTunnelDrop(drop):
		return suggestForTunnelDrop(switchID, drop)
	case isShaped(drop):
		return advice{
			switchOwner, "Raise the shaper's limit on " + switchID + ", or ask the customer to send less.",
			fmt.Sprintf("The traffic exceeds the rate of a shaper on %s (%s): raise that limit, or send less. `tc -s qdisc show` counts its drops.", switchID, drop.GetDetail()),
		}
	case dropWording[drop.GetReason()].nextStep != "":
		return advice{
			switchOwner, strings.ReplaceAll(briefDropSteps[drop.GetReason()], "%s", switchID),
			fmt.Sprintf(dropWording[drop.GetReason()].nextStep, switchID),
		}
	case drop.GetDetail() != "":
		return advice{
			switchOwner, "Inspect the datapath of " + switchID + ".",
			fmt.Sprintf("Inspect the datapath of %s, which gave only this cause: %s.", switchID, drop.GetDetail()),
		}
	default:
		return advice{owner: switchOwner, text: fmt.Sprintf("Inspect the datapath of %s: it received the packets, and logged neither a departure nor an error.", switchID)}
	}
}

func countLossyLinksInto(result *pb.DirectionResult, switchID string) (linkCount int) {
	for _, site := range result.GetLossSites() {
		if site.GetKind() == pb.SiteKind_before_hop && site.GetSwitchId() == switchID {
			linkCount++
		}
	}
	return linkCount
}
