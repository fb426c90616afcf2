package explain

import (
	"slices"
	"time"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// Incident describes what the traces of one incident have in common.
type Incident struct {
	// Status is "denied", "dropped" or "not proven".
	Status string
	Tone   Tone
	// Location is "at B" or "between A and B".
	Location, Cause string
	PacketCount     uint32
}

// DescribeIncident words incident.
func DescribeIncident(incident *pb.Incident) Incident {
	if cause := incident.GetUnproven(); cause != nil {
		return Incident{
			Status: "not proven", Tone: ToneUnproven, Location: Sanitize("at " + cause.GetSwitchId()), PacketCount: cause.GetPacketCount(),
			Cause: "the switch was unreachable (" + cause.GetReason().String() + ")",
		}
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
	return slices.Concat(DescribeOmission(response.GetOmittedTraceCount()),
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
