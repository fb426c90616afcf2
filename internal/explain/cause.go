package explain

import (
	"fmt"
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
	pb.DropReason_no_neighbor:     {"the destination is not known at this hop", "Check whether the destination is still attached to %s. If it migrated, the sender has a stale location."},
	pb.DropReason_ttl_expired:     {"the TTL expired", "Check the sender's TTL and the routes that lead to %s."},
	pb.DropReason_mtu_exceeded:    {"the packets exceeded the MTU", "Raise the MTU on %s or lower the sender's, and check that path MTU discovery works."},
	pb.DropReason_malformed:       {"the packets were malformed", "Capture the packets as they reach %s and check their headers."},
	pb.DropReason_tunnel_error:    {"a tunnel error", "Check the tunnel configuration of %s."},
	pb.DropReason_nat_exhausted:   {"the NAT had no free port", "Check the NAT port usage on %s, and add addresses or reduce connections."},
	pb.DropReason_lb_no_backend:   {"the load balancer had no backend", "Check the backends of the load balancer on %s and their health."},
	pb.DropReason_port_down:       {"the port was down or absent", "Check the port on %s. If the VM migrated, the sender has a stale location."},
	pb.DropReason_queue_full:      {"a queue was full", "Check the load and the queue's size on %s."},
}

var queueNames = map[pb.Queue]string{
	pb.Queue_receive: "the receive queue", pb.Queue_transmit: "the transmit queue", pb.Queue_vm_nic: "the queue of the VM's NIC",
}

// IsDenial reports whether a rule refused the packets of site.
func IsDenial(site *pb.LossSite) bool { return site.GetDrop().GetReason() == pb.DropReason_acl_deny }

// FormatSiteLocation returns "at B" or "between A and B".
func FormatSiteLocation(site *pb.LossSite) string {
	if site.GetKind() == pb.SiteKind_before_hop {
		return Sanitize("between " + site.GetPreviousSwitchId() + " and " + site.GetSwitchId())
	}
	return Sanitize("at " + site.GetSwitchId())
}

// FormatSiteCause returns what is known about why the packets of site were lost.
func FormatSiteCause(site *pb.LossSite) string {
	if site.GetKind() == pb.SiteKind_before_hop {
		cause := fmt.Sprintf("sent by %s, never seen by %s", site.GetPreviousSwitchId(), site.GetSwitchId())
		if site.GetReceiverNicDropped() {
			cause += ", whose NIC discarded packets in the same period"
		}
		return Sanitize(cause)
	}
	return Sanitize(describeDrop(site.GetDrop()))
}

func describeDrop(drop *pb.Drop) string {
	meaning := dropWording[drop.GetReason()].meaning
	switch {
	case drop.GetReason() == pb.DropReason_acl_deny && drop.GetRuleId() == "":
		return "no allow rule matched" + prefixIfSet(" in group ", drop.GetRuleGroup())
	case drop.GetReason() == pb.DropReason_acl_deny:
		return describeRule(drop)
	case meaning == "":
		return "arrived and never left, with no reason logged (unknown)"
	case queueNames[drop.GetQueue()] != "":
		meaning = queueNames[drop.GetQueue()] + " was full"
	case drop.GetMtu() != 0:
		meaning += fmt.Sprintf(" of %d bytes", drop.GetMtu())
	}
	if drop.GetRuleId() != "" {
		meaning += ", " + describeRule(drop)
	}
	return fmt.Sprintf("%s (%s)", meaning, drop.GetReason())
}

func describeRule(drop *pb.Drop) string {
	text := "rule " + drop.GetRuleId() + prefixIfSet(" of group ", drop.GetRuleGroup())
	if drop.GetRuleText() != "" {
		text += ` ("` + drop.GetRuleText() + `")`
	}
	return text
}

func prefixIfSet(prefix, text string) string {
	if text == "" {
		return ""
	}
	return prefix + text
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

func suggestForSite(site *pb.LossSite, result *pb.DirectionResult) string {
	switchID, drop := site.GetSwitchId(), site.GetDrop()
	switch {
	case site.GetKind() == pb.SiteKind_before_hop && site.GetReceiverNicDropped():
		return fmt.Sprintf("Check the NIC of %s first: its drop counter supports it as the cause, but does not prove it. "+
			"Then check the underlay from %s.", switchID, site.GetPreviousSwitchId())
	case site.GetKind() == pb.SiteKind_before_hop:
		return fmt.Sprintf("Check the underlay from %s to %s. The evidence does not show that either switch is faulty.",
			site.GetPreviousSwitchId(), switchID)
	case IsDenial(site) && drop.GetRuleId() == "":
		return "If this traffic should pass, add an allow rule" + prefixIfSet(" to group ", drop.GetRuleGroup()) + "."
	case IsDenial(site):
		return "If this traffic should pass, change rule " + drop.GetRuleId() + prefixIfSet(" of group ", drop.GetRuleGroup()) + "."
	case drop.GetReason() == pb.DropReason_ttl_expired && formatLoop(result) != "":
		return "Check the routes to the destination on " + joinList(result.GetLoopSwitchIds()) + "."
	case dropWording[drop.GetReason()].nextStep != "":
		return fmt.Sprintf(dropWording[drop.GetReason()].nextStep, switchID)
	default:
		return fmt.Sprintf("Inspect the datapath of %s: it received the packets, and logged neither a departure nor an error.", switchID)
	}
}

// FormatUncertainty says which evidence is missing and where the packets were last seen. It blames no switch.
func FormatUncertainty(cause *pb.Uncertainty) string {
	hop, sender := cause.GetSwitchId(), cause.GetLastSeenSwitchId()
	if hop == "" {
		hop = "a hop"
	}
	var text string
	switch cause.GetReason() {
	case pb.InconclusiveReason_no_traffic:
		text = "no packet matched the flow" + prefixIfSet(" at ", cause.GetSwitchId())
	case pb.InconclusiveReason_hop_not_armed:
		text = hop + " was not confirmed armed"
	case pb.InconclusiveReason_hop_restarted:
		text = hop + " restarted or lost its trace rule during the trace"
	case pb.InconclusiveReason_hop_unreachable:
		silence := "did not answer"
		if duration := cause.GetUnreachableDuration().AsDuration(); duration > 0 {
			silence = "had not answered for " + FormatDuration(duration)
		}
		text = hop + " " + silence
		if sender != "" && sender != hop && cause.GetPacketCount() > 0 {
			return Sanitize(fmt.Sprintf("%s left %s for %s, which %s%s",
				FormatCount(cause.GetPacketCount(), "packet"), sender, hop, silence, formatDetail(cause)))
		}
	case pb.InconclusiveReason_records_incomplete:
		text = "the records of " + hop + " are incomplete"
	case pb.InconclusiveReason_mark_lost:
		text = "the trace mark was missing or corrupt"
		if cause.GetSwitchId() != sender {
			text += prefixIfSet(" on the way to ", cause.GetSwitchId())
		}
		text += ", so the packets may have been delivered"
	case pb.InconclusiveReason_mark_unverified:
		text = "packets vanished" + prefixIfSet(" on the way to ", cause.GetSwitchId()) +
			" before a counter could tell lost packets from lost marks"
	case pb.InconclusiveReason_cancelled:
		text = "the trace was cancelled before its sample was complete and proven"
	case pb.InconclusiveReason_transit_bound_exceeded:
		text = "the underlay" + prefixIfSet(" to ", cause.GetSwitchId()) + " exceeded the transit bound, so silence proves nothing"
	case pb.InconclusiveReason_nic_not_found:
		text = hop + " did not have the NIC for the whole sample"
	case pb.InconclusiveReason_sample_incomplete:
		text = "marking ended before the sample was complete"
	case pb.InconclusiveReason_clock_uncertain:
		text = "the clock of " + hop + " could not be related closely enough to its predecessor's"
	case pb.InconclusiveReason_store_restored:
		text = "the store was restored from a backup while the trace was running"
	default:
		text = "evidence is missing"
	}
	text += formatDetail(cause)
	if cause.GetPacketCount() > 0 {
		text += "; " + FormatCount(cause.GetPacketCount(), "packet") + " unproven"
	}
	return Sanitize(text + prefixIfSet(", last seen at ", sender))
}

func formatDetail(cause *pb.Uncertainty) string {
	if cause.GetDetail() == "" {
		return ""
	}
	return " (" + cause.GetDetail() + ")"
}

func suggestForUncertainty(cause *pb.Uncertainty, request *pb.TraceRequest) string {
	hop := cause.GetSwitchId()
	if hop == "" {
		hop = "the hop"
	}
	switch cause.GetReason() {
	case pb.InconclusiveReason_no_traffic:
		return suggestForNoTraffic(request)
	case pb.InconclusiveReason_hop_not_armed:
		return "Check that the agent of " + hop + " accepts trace rules, then rerun the trace."
	case pb.InconclusiveReason_hop_restarted:
		return "Rerun the trace once " + hop + " stays up."
	case pb.InconclusiveReason_hop_unreachable:
		return "Check whether " + hop + " is up and its agent is reachable, then rerun the trace. It may still be forwarding."
	case pb.InconclusiveReason_records_incomplete:
		return "Rerun the trace with a lower --rate or a longer --deadline."
	case pb.InconclusiveReason_mark_lost:
		return "Check what removes or changes the mark" + prefixIfSet(" after ", cause.GetLastSeenSwitchId()) +
			": a tunnel that cannot carry it, no MTU headroom, or a middlebox."
	case pb.InconclusiveReason_mark_unverified:
		return "Rerun the trace with a larger --packet-cap and a longer --window while the flow is busy, or with --probe."
	case pb.InconclusiveReason_transit_bound_exceeded:
		return "Check the underlay's latency, and rerun the trace when it is within the transit bound."
	case pb.InconclusiveReason_nic_not_found:
		return "Check where the VM runs, update the inventory, and rerun the trace."
	default:
		return "Rerun the trace."
	}
}

func suggestForNoTraffic(request *pb.TraceRequest) string {
	if request.GetProbe() {
		return "Check the flow's addresses, and rerun the trace."
	}
	if request.GetFlow() != nil && request.GetFlow().SourcePort != nil {
		return "The source port may belong to a closed connection: rerun with * as the source port, " +
			"or with --probe if the flow is idle. Check also that source and destination are not swapped."
	}
	return "Rerun while the flow is active, or with --probe to send synthetic packets along its path."
}
