package explain

import (
	"slices"
	"time"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// Incident describes what the traces of one incident have in common.
type Incident struct {
	// Status is "denied", "dropped", "not proven" or, for a group, "inferred".
	Status string
	Tone   Tone
	// Location is "at B" or "between A and B".
	Location, Cause string
	PacketCount     uint32
}

var unprovenWording = map[pb.InconclusiveReason]string{
	pb.InconclusiveReason_hop_unreachable: "the switch was unreachable",
	pb.InconclusiveReason_hop_restarted:   "the switch restarted",
	pb.InconclusiveReason_hop_stalled:     "the switch was stalled",
	pb.InconclusiveReason_nic_not_found:   "the switch did not have the NIC",
	pb.InconclusiveReason_unsampled_loss:  "the flow's counters miss packets there",
}

// DescribeIncident words incident.
func DescribeIncident(incident *pb.Incident) Incident {
	if incident.GetCommonCause() != nil {
		return describeGroup(incident)
	}
	if cause := incident.GetUnproven(); cause != nil {
		location := "at " + cause.GetSwitchId()
		if senderID := cause.GetLastSeenSwitchId(); senderID != "" && senderID != cause.GetSwitchId() {
			location = "between " + senderID + " and " + cause.GetSwitchId()
		}
		return Incident{"not proven", ToneUnproven, Sanitize(location), unprovenWording[cause.GetReason()] + " (" + cause.GetReason().String() + ")", cause.GetPacketCount()}
	}
	site := incident.GetSite()
	return Incident{getSiteVerb(site), ToneLoss, FormatSiteLocation(site), FormatSiteCause(site), site.GetPacketCount()}
}

func (i Incident) String() string { return i.Status + " " + i.Location + ": " + i.Cause }

// DescribeUnreachable says for how long unreachable has not answered, or that it refuses a certificate. It is provisional, and blames no switch.
func DescribeUnreachable(unreachable *pb.UnreachableSwitch) string {
	if refusal := unreachable.GetCertificateRefusal(); refusal != "" {
		return "refusing a collector's certificate (" + Sanitize(refusal) + ")"
	}
	state := "unreachable"
	if unreachable.GetIsDown() {
		state = "down"
	}
	return state + ": no answer for " + FormatDuration(unreachable.GetDuration().AsDuration().Round(time.Second))
}

// MaxIncidentCount is the most incidents, and the most unreachable switches, that a controller returns.
const MaxIncidentCount = 1000

// LimitIncidents shortens the lists of response to limit rows, and returns a notice for each that is incomplete.
// response must have been requested with limit + 1.
func LimitIncidents(response *pb.ListIncidentsResponse, limit int) []string {
	var notices []string
	if response.GetIsGroupingPartial() {
		notices = append(notices, "This period has too many loss sites to group them all, so a group may count too few traces. Choose a shorter period.")
	}
	return slices.Concat(notices, DescribeOmission(response.GetOmittedTraceCount()),
		limitRows(&response.Incidents, limit, "incident"), limitRows(&response.UnreachableSwitches, limit, "unreachable switch"))
}

func limitRows[Row any](rows *[]Row, limit int, noun string) []string {
	switch {
	case len(*rows) > limit:
		*rows = (*rows)[:limit]
		return []string{"This list is incomplete: it has only the " + FormatCount(limit, noun) + " with the most traces."}
	case len(*rows) == MaxIncidentCount:
		return []string{"This list may be incomplete: it has only the " + FormatCount(MaxIncidentCount, noun) + " with the most traces."}
	}
	return nil
}
