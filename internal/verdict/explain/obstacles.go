package explain

import (
	"cmp"
	"fmt"

	"github.com/curiocloud/hoptrace/internal/verdict/fact"
	"github.com/curiocloud/hoptrace/internal/verdict/proof"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// A verdict of 0.3.0 or earlier has no stored wording and must keep its own, so the advice of this file is given only from evidence format 5 on.

// advisesByObstacle is true for a running trace, which has no verdict yet.
func (w wording) advisesByObstacle() bool {
	return w.trace.GetVerdict() == nil || fact.AdviceByObstacle.AppliesTo(w.trace.GetVerdict().GetFormatVersion())
}

// suggestForObstacle returns the step for a cause that a rerun with other limits would not remove, and otherwise "".
func (w wording) suggestForObstacle(result *pb.DirectionResult, cause *pb.Uncertainty) advice {
	hop, reason := cmp.Or(cause.GetSwitchId(), "the hop"), cause.GetReason()
	isIncomplete := reason == pb.InconclusiveReason_sample_incomplete
	switch {
	case !w.advisesByObstacle():
		return advice{}
	case cause.GetIsUnsupported() && w.trace.GetRequest().GetProbe():
		return advice{owner: supportTeam, text: fmt.Sprintf("The agent of %s cannot send probes: rerun without %s while the flow is active.", hop, w.names.probe)}
	case cause.GetIsUnsupported():
		return advice{
			supportTeam, "Trace from the flow's other end, if that is a VM on another kind of switch: " + hop + " cannot mark packets.",
			fmt.Sprintf("The agent of %s cannot mark packets, so a rerun from there cannot help. Trace from the flow's other end, if that is a VM on another kind of switch.", hop),
		}
	case reason == pb.InconclusiveReason_records_incomplete:
		return w.suggestForIncompleteRecords(result, cause, hop)
	case isIncomplete && isLimitedByUnmarkablePackets(result) && (cause.GetDetail() == "" || proof.IsUncoveredDetail(cause.GetDetail())):
		return advice{
			customer, "Turn segmentation offload off in the sending guest, so that a new trace can sample packets at " + hop + ".",
			suggestForUnmarkablePackets(result, hop),
		}
	}
	return advice{}
}

func (w wording) suggestForIncompleteRecords(result *pb.DirectionResult, cause *pb.Uncertainty, hop string) advice {
	hasReachedDeadline := w.trace.GetVerdict().GetEndCause() == pb.EndCause_deadline_reached
	switch detail := cause.GetDetail(); {
	case detail == proof.UnknownOutcomeDetail:
		return advice{
			switchOwner, "Capture the packets on " + hop + " to see what becomes of them. A rerun would probably not help.",
			fmt.Sprintf("Inspect the datapath of %s with a packet capture: the host itself may have taken the packets, or sent them on by an interface "+
				"or a tunnel that its agent does not follow. A rerun would probably end in the same way.", hop),
		}
	case detail == proof.UnobservedPathDetail:
		return advice{
			tracerAdministrator, "Read the agent's log on " + hop + ", and check that it supports this flow's interfaces and tunnel.",
			fmt.Sprintf("Read the log of the agent of %s, and check that it supports the interfaces and the tunnel of this flow: "+
				"its datapath did not report the packets, and no option of a trace changes that.", hop),
		}
	case detail == proof.DiscardedRecordsDetail:
		return advice{owner: supportTeam, text: fmt.Sprintf("Rerun the trace with a lower %s, so that %s can hand over its records.", w.names.rate, hop)}
	case hasReachedDeadline && isAllOnLink(result, cause):
		return w.suggestForLateLink(cause)
	case hasReachedDeadline:
		return advice{
			switchOwner, "Check the load of " + hop + " and its management network, then rerun the trace with a longer deadline.",
			fmt.Sprintf("Check the load of %s and its management network, and rerun the trace with a longer %s: its records were late.", hop, w.names.deadline),
		}
	default:
		return advice{owner: tracerAdministrator, text: fmt.Sprintf("Read the log of the agent of %s to learn why records are missing, then rerun the trace.", hop)}
	}
}

// isAllOnLink reports whether every packet of cause was last seen leaving for its switch.
func isAllOnLink(result *pb.DirectionResult, cause *pb.Uncertainty) bool {
	return splitCause(result, cause).sentCount == cause.GetPacketCount() && isOnLink(cause)
}

func (w wording) suggestForLateLink(cause *pb.Uncertainty) advice {
	return advice{
		supportTeam, "Rerun the trace with a longer deadline, to test the link " + formatCountedLocation(cause) + ".",
		fmt.Sprintf("Rerun the trace with a longer %s: the packets may have been late or lost %s, or the records late.", w.names.deadline, formatCountedLocation(cause)),
	}
}

// isLimitedByUnmarkablePackets reports whether the first hops could not have marked most of the packets that they did not mark.
func isLimitedByUnmarkablePackets(result *pb.DirectionResult) bool {
	unmarkedCount := result.GetMatchedCount() - min(result.GetMatchedCount(), uint64(result.GetMarkedCount()))
	return 2*result.GetUnmarkableCount() > unmarkedCount
}

func suggestForUnmarkablePackets(result *pb.DirectionResult, hop string) string {
	return fmt.Sprintf("%d of the %s at %s could not take a mark, as in buffers of segmentation offload, so a longer or larger trace cannot sample them. "+
		"Turn that offload off in the sending guest (ethtool -K NIC tso off gso off), and trace again.",
		result.GetUnmarkableCount(), FormatCount(result.GetMatchedCount(), "packet"), hop)
}

// suggestChecksumCheck returns the step that must precede a check of the guests after no_loss.
func (w wording) suggestChecksumCheck() string {
	if !w.advisesByObstacle() {
		return ""
	}
	return "Payloads and checksums were not checked, so first run `nstat -az | grep Csum` twice in the receiving guest: " +
		"if a count rises, the network or an offload damages the packets."
}
