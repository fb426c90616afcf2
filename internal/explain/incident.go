package explain

import (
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

// DescribeUnreachable says for how long unreachable has not answered. It is provisional, and blames no switch.
func DescribeUnreachable(unreachable *pb.UnreachableSwitch) string {
	state := "unreachable"
	if unreachable.GetIsDown() {
		state = "down"
	}
	return state + ": no answer for " + FormatDuration(unreachable.GetDuration().AsDuration().Round(time.Second))
}
