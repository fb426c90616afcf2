package explain

import (
	"strings"

	"github.com/curiocloud/hoptrace/internal/verdict/proof"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// suggestForUnwatchedTunnel returns no text unless the switch of cause may not have watched the tunnel on which packets vanished,
// or got only fragments of it.
func suggestForUnwatchedTunnel(cause *pb.Uncertainty) advice {
	hop, sender := cause.GetSwitchId(), cause.GetLastSeenSwitchId()
	switch detail := cause.GetDetail(); {
	case detail == proof.UnknownReceptionDetail:
		return advice{
			tracerAdministrator, "Upgrade the agent of " + hop + ", then rerun the trace.",
			"Upgrade the agent of " + hop + ", then rerun the trace. Until then, check both the underlay from " + sender + " and the tunnel interfaces of " + hop + ".",
		}
	case detail == proof.UnreassembledDetail:
		return advice{
			underlayTeam, "Find the MTU that fragments the tunnel packets on their way to " + hop + ", and what drops later fragments.",
			"Find the MTU that fragments the tunnel packets on their way to " + hop + ", and what drops later fragments. IpReasmFails in `nstat` on " + hop + " counts those packets.",
		}
	case strings.HasPrefix(detail, proof.UnderlayDownPrefix):
		return advice{owner: switchOwner, text: "Check why " + strings.TrimPrefix(detail, proof.UnderlayDownPrefix) + " of " + hop + " was set down: no tunnel packet can reach the switch by it."}
	case strings.HasPrefix(detail, proof.UnwatchedPortPrefix):
		return advice{owner: switchOwner, text: "Check that " + sender + " and " + hop + " use the same encapsulation and UDP port, and that the agent of " + sender + " is current."}
	case strings.HasPrefix(detail, proof.UnwatchedSourcePrefix):
		return advice{owner: tracerAdministrator, text: "Give the address from which " + sender + " sends to that switch in the peers of the agent of " + hop + ", then rerun the trace."}
	}
	return advice{}
}

// formatUnwatchedDetail is formatDetail for a cause of suggestForUnwatchedTunnel, and "" for any other.
func formatUnwatchedDetail(cause *pb.Uncertainty) string {
	if suggestForUnwatchedTunnel(cause).text == "" {
		return ""
	}
	return formatDetail(cause)
}
