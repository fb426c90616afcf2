package explain

import (
	"cmp"
	"strings"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// describeGroup words an incident with a common cause.
func describeGroup(incident *pb.Incident) Incident {
	site := incident.GetSite()
	return Incident{
		Status: "inferred", Tone: ToneUnproven, PacketCount: site.GetPacketCount() + incident.GetUnproven().GetPacketCount(),
		Location: Sanitize("common cause " + formatCauseLocation(incident)), Cause: Sanitize(describeSymptom(incident)),
	}
}

func formatCauseLocation(incident *pb.Incident) string {
	switch cause := incident.GetCommonCause(); cause.GetScope() {
	case pb.CauseScope_scope_link:
		return "between " + cmp.Or(incident.GetSite().GetPreviousSwitchId(), incident.GetUnproven().GetLastSeenSwitchId()) + " and " + cause.GetSwitchId()
	case pb.CauseScope_scope_receiver:
		return "on the way to " + cause.GetSwitchId()
	case pb.CauseScope_scope_sender:
		return "on the way from " + cause.GetSwitchId()
	case pb.CauseScope_scope_rack:
		if cause.GetZone() == "" {
			return "in rack " + cause.GetRack()
		}
		return "in rack " + cause.GetRack() + " of zone " + cause.GetZone()
	case pb.CauseScope_scope_zone:
		return "in zone " + cause.GetZone()
	case pb.CauseScope_scope_rule:
		return "in one rule"
	default:
		return "at " + cause.GetSwitchId()
	}
}

func describeSymptom(incident *pb.Incident) string {
	switches := FormatCount(incident.GetSwitchCount(), "switch")
	switch incident.GetCommonCause().GetSymptom() {
	case pb.CauseSymptom_symptom_outage:
		return "traces found " + switches + " " + cmp.Or(outageWording[incident.GetUnproven().GetReason()], "unreachable, restarted, stalled or without their NICs")
	case pb.CauseSymptom_symptom_link_loss:
		return FormatCount(incident.GetMemberCount(), "finding") + " of loss on links"
	default:
		if incident.GetSite() == nil {
			return "the flows' counters miss packets at " + switches
		}
		return getSiteVerb(incident.GetSite()) + " at " + switches + ": " + describeDrop(incident.GetSite().GetDrop())
	}
}

var outageWording = map[pb.InconclusiveReason]string{
	pb.InconclusiveReason_hop_unreachable: "unreachable", pb.InconclusiveReason_hop_restarted: "restarted", pb.InconclusiveReason_hop_stalled: "stalled",
	pb.InconclusiveReason_nic_not_found: "without their NICs",
}

// DescribeOmittedMembers says what a group has beside the first shownCount of its members and of its unreachable switches, or returns "".
func DescribeOmittedMembers(incident *pb.Incident, shownCount int) string {
	var parts []string
	if count := int(incident.GetMemberCount()) - min(shownCount, len(incident.GetMembers())); count > 0 {
		parts = append(parts, FormatCount(count, "more finding"))
	}
	if count := int(incident.GetUnreachableSwitchCount()) - min(shownCount, len(incident.GetUnreachableSwitches())); count > 0 {
		parts = append(parts, FormatCount(count, "more unreachable switch"))
	}
	if len(parts) == 0 {
		return ""
	}
	return "and " + strings.Join(parts, " and ")
}
