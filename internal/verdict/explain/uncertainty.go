package explain

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/curiocloud/hoptrace/internal/verdict/fact"
	"github.com/curiocloud/hoptrace/internal/verdict/proof"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// describeUncertainty says which evidence is missing and where the packets were last seen. It blames no switch.
func (w wording) describeUncertainty(result *pb.DirectionResult, cause *pb.Uncertainty) string {
	if cause.GetReason() == pb.InconclusiveReason_unsampled_loss {
		return Sanitize(w.describeUnsampledLoss(result, cause))
	}
	parts := splitCause(result, cause)
	if cause.GetReason() == pb.InconclusiveReason_hop_unreachable && parts.sentCount > 0 {
		text := fmt.Sprintf("%s left %s for %s, which %s%s", FormatCount(parts.sentCount, "packet"),
			listNames(parts.senderIDs, "switch"), cmp.Or(cause.GetSwitchId(), "a hop"), w.describeSilence(cause), formatDetail(cause))
		if otherCount := cause.GetPacketCount() - parts.sentCount; otherCount > 0 {
			text += fmt.Sprintf("; %s%d more unproven", parts.bound, otherCount)
		}
		return Sanitize(text)
	}
	if receiverID := cause.GetAddressedSwitchId(); receiverID != "" {
		return Sanitize(fmt.Sprintf("%s left %s for %s and did not arrive there, but %s may have taken over its address, and %s",
			FormatCount(cause.GetPacketCount(), "packet"), cause.GetLastSeenSwitchId(), receiverID, cause.GetSwitchId(), w.describeReason(cause)+formatUnwatchedDetail(cause)))
	}
	text := w.describeReason(cause) + formatDetail(cause)
	if cause.GetExitPort() != "" {
		text = describeOtherExit(result, cause)
	} else if peer := w.findUnlistedPeer(result, cause); peer.IsValid() {
		text = describeUnlistedPeer(cause.GetSwitchId(), peer)
	}
	if cause.GetPacketCount() > 0 {
		text += "; " + parts.bound + FormatCount(cause.GetPacketCount(), "packet") + " unproven"
	}
	return Sanitize(text + prefixIfSet(", last seen at ", cause.GetLastSeenSwitchId()))
}

func (w wording) describeSilence(cause *pb.Uncertainty) string {
	duration := cause.GetUnreachableDuration().AsDuration()
	switch isRunning := w.trace.GetVerdict() == nil; {
	case fact.FindCertificateRefusal(cause.GetDetail()) != "":
		return "refused the collector's certificate"
	case isRunning && duration > 0:
		return "has not answered for " + FormatDuration(duration)
	case isRunning:
		return "does not answer"
	case duration > 0:
		return "had not answered for " + FormatDuration(duration)
	default:
		return "did not answer"
	}
}

func (w wording) describeReason(cause *pb.Uncertainty) string {
	hop, times := cmp.Or(cause.GetSwitchId(), "a hop"), prefixIfSet(" ", w.formatPeriod(cause.GetPeriod()))
	switch cause.GetReason() {
	case pb.InconclusiveReason_no_traffic:
		subject := "the flow"
		if FormatFilter(w.trace.GetRequest().GetFilter()) != "" {
			subject = "the flow and its filter"
		}
		if w.trace.GetVerdict() == nil {
			return "no packet has matched " + subject + prefixIfSet(" at ", cause.GetSwitchId()) + " yet"
		}
		return "no packet matched " + subject + prefixIfSet(" at ", cause.GetSwitchId())
	case pb.InconclusiveReason_hop_not_armed:
		return hop + " was not confirmed armed"
	case pb.InconclusiveReason_hop_restarted:
		if cause.GetDetail() == proof.EarlierRestartDetail {
			return hop + " restarted shortly before the trace"
		}
		return hop + " restarted or lost its trace rule" + cmp.Or(times, " during the trace")
	case pb.InconclusiveReason_hop_stalled:
		return hop + " stalled and processed no packets of the flow" + cmp.Or(times, " for a time")
	case pb.InconclusiveReason_tracer_unavailable:
		if cause.GetDetail() == proof.UnverifiedPortDetail {
			return "hoptrace could not read its inventory, so no switch is suspected"
		}
		if cause.GetDetail() != "" {
			return "hoptrace's own collector could not open a connection, so no switch is suspected"
		}
		return "hoptrace itself had no collector for the trace or no quorum of controllers" + times + ", so no switch is suspected"
	case pb.InconclusiveReason_hop_unreachable:
		return hop + " " + w.describeSilence(cause)
	case pb.InconclusiveReason_records_incomplete:
		return "the records of " + hop + " are incomplete"
	case pb.InconclusiveReason_mark_lost:
		if cause.GetIsCausedByTracing() {
			return "tracing itself caused a loss: marked packets did not reach " + hop + " while the flow's other packets did"
		}
		text := "the trace mark was missing or corrupt"
		if cause.GetSwitchId() != cause.GetLastSeenSwitchId() {
			text += prefixIfSet(" on the way to ", cause.GetSwitchId())
		}
		return text + ", so the packets may have been delivered"
	case pb.InconclusiveReason_mark_unverified:
		if cause.GetDetail() == proof.FalseMarksDetail {
			return "the marked packets cannot be told from unmarked ones at " + hop
		}
		return "packets vanished" + prefixIfSet(" on the way to ", cause.GetSwitchId()) + " before a counter could tell lost packets from lost marks"
	case pb.InconclusiveReason_cancelled:
		return "the trace was cancelled before its sample was complete and proven" + prefixIfSet(" at ", cause.GetSwitchId())
	case pb.InconclusiveReason_transit_bound_exceeded:
		return "the underlay" + prefixIfSet(" to ", cause.GetSwitchId()) + " exceeded the transit bound, so silence proves nothing"
	case pb.InconclusiveReason_nic_not_found:
		return hop + " did not have the NIC for the whole sample"
	case pb.InconclusiveReason_sample_incomplete:
		if cause.GetDetail() != "" {
			return "the sample" + prefixIfSet(" from ", cause.GetSwitchId()) + " is incomplete"
		}
		if hasEndedEarly(w.trace.GetVerdict()) {
			return "the trace ended early, before this sample was complete"
		}
		return "marking" + prefixIfSet(" at ", cause.GetSwitchId()) + " ended before the sample was complete"
	case pb.InconclusiveReason_clock_uncertain:
		return "the clock of " + hop + " could not be related closely enough to its predecessor's"
	case pb.InconclusiveReason_delivered_elsewhere:
		if cause.GetDetail() == proof.FloodedEntryDetail {
			return hop + " discarded packets from outside that may have been flooded copies"
		}
		if cause.GetDetail() == proof.DivergedCopiesDetail {
			return hop + " flooded or copied packets to other switches or ports"
		}
		if cause.GetDetail() == proof.UnreportedFloodDetail {
			return hop + " may have flooded packets to a switch that is not on their path"
		}
		return hop + " sent packets to a port that the inventory does not have for their destination address"
	case pb.InconclusiveReason_store_restored:
		return "the verdict is unknown: the store was restored from a backup in which the trace was still running"
	default:
		return "evidence is missing"
	}
}

func formatDetail(cause *pb.Uncertainty) string {
	if cause.GetDetail() == "" {
		return ""
	}
	return " (" + cause.GetDetail() + ")"
}

func (w wording) suggestForUncertainty(result *pb.DirectionResult, cause *pb.Uncertainty) advice {
	hop, names := cmp.Or(cause.GetSwitchId(), "the hop"), w.names
	if step := suggestForUnwatchedTunnel(cause); step.text != "" {
		return step
	}
	if cause.GetDetail() == proof.FloodedEntryDetail {
		return advice{owner: switchOwner, text: "Check whether the switch outside the cloud floods the gateway's frames to " + hop + ", as after its entry has aged out. Then rerun the trace."}
	}
	if receiverID := cause.GetAddressedSwitchId(); receiverID != "" && cause.GetReason() != pb.InconclusiveReason_cancelled {
		return advice{
			switchOwner, "Check whether " + hop + " has taken over the address of " + receiverID + ". If not, have the underlay to " + receiverID + " checked.",
			fmt.Sprintf("Check whether %s has taken over the address of %s. If not, check the underlay between %s and %[2]s. "+
				"For a proof, rerun the trace while the agent of %[1]s answers and is armed.", hop, receiverID, cause.GetLastSeenSwitchId()),
		}
	}
	if cause.GetExitPort() != "" {
		return w.suggestForOtherExit(result, cause)
	}
	if peer := w.findUnlistedPeer(result, cause); peer.IsValid() {
		return suggestForUnlistedPeer(hop, peer)
	}
	if step := w.suggestForObstacle(result, cause); step.text != "" {
		return step
	}
	switch cause.GetReason() {
	case pb.InconclusiveReason_no_traffic:
		return w.suggestForNoTraffic(result)
	case pb.InconclusiveReason_hop_not_armed:
		if cause.GetDetail() == proof.UnsupportedProbesDetail {
			return advice{owner: tracerAdministrator, text: "Upgrade the agent of " + hop + ", or rerun without " + names.probe + " while the flow is active."}
		}
		if strings.HasPrefix(cause.GetDetail(), `protocol is "any"`) { // An agent of 0.3.0 has no other way to say so.
			return advice{owner: tracerAdministrator, text: "Upgrade the agent of " + hop + ", or trace a flow with one protocol."}
		}
		if w.trace.GetRequest().GetProbe() && result.GetMarkedCount() == 0 {
			return advice{owner: supportTeam, text: "Rerun without " + names.probe + " while the flow is active, or check that the agent of " + hop + " can send probes."}
		}
		return advice{owner: switchOwner, text: "Check that the agent of " + hop + " accepts trace rules, then rerun the trace."}
	case pb.InconclusiveReason_hop_restarted:
		return advice{owner: supportTeam, text: "Rerun the trace once " + hop + " stays up."}
	case pb.InconclusiveReason_hop_stalled:
		return advice{owner: switchOwner, text: "Check why " + hop + " stalled: a paused or overloaded host delays or loses the tenant's traffic."}
	case pb.InconclusiveReason_tracer_unavailable:
		if cause.GetDetail() == proof.UnverifiedPortDetail {
			return advice{owner: tracerAdministrator, text: "Check that hoptrace's controllers are running, then rerun the trace."}
		}
		if cause.GetDetail() != "" {
			return advice{owner: tracerAdministrator, text: "Fix that error on hoptrace's collectors, then rerun the trace."}
		}
		return advice{owner: tracerAdministrator, text: "Check that hoptrace's collectors are running, then rerun the trace."}
	case pb.InconclusiveReason_hop_unreachable:
		if fact.FindCertificateRefusal(cause.GetDetail()) != "" {
			return advice{
				tracerAdministrator, "Check that " + hop + " trusts the collector's certificate, and that its clock is right.",
				"Check that the ca.pem of " + hop + " trusts the collector's certificate and does not revoke it, and that the switch's clock is right. Then rerun the trace.",
			}
		}
		if strings.Contains(cause.GetDetail(), fact.UnknownSwitchDetail) {
			return advice{
				tracerAdministrator, "Add " + hop + " to the inventory if it runs an agent. Otherwise capture the flow there.",
				"If " + hop + " runs an agent, add it to the inventory and rerun the trace. If it is a tunnel endpoint without one, the trace ends there: capture the flow on it.",
			}
		}
		return advice{owner: switchOwner, text: "Check whether " + hop + " is up and its agent is reachable, then rerun the trace. It may still be forwarding."}
	case pb.InconclusiveReason_records_incomplete:
		if isAllOnLink(result, cause) && w.trace.GetVerdict().GetEndCause() == pb.EndCause_deadline_reached {
			return w.suggestForLateLink(cause)
		}
		return advice{owner: supportTeam, text: fmt.Sprintf("Rerun the trace with a lower %s or a longer %s, so that %s can hand over its records.", names.rate, names.deadline, hop)}
	case pb.InconclusiveReason_mark_lost:
		if cause.GetIsCausedByTracing() {
			return advice{
				underlayTeam, "Before another trace, find the MTU or middlebox that refuses marked packets" + prefixIfSet(" ", formatCountedLocation(cause)) + ".",
				"Before another trace, check what refuses a packet with the mark" + prefixIfSet(" ", formatCountedLocation(cause)) +
					": an MTU without 28 bytes of headroom, or a middlebox that filters tunnel options.",
			}
		}
		if cause.GetDetail() == proof.UnreadCompactMarkDetail {
			return advice{owner: tracerAdministrator, text: "Upgrade the agent of " + hop + " to one that reads the compact mark, then rerun the trace."}
		}
		return advice{
			underlayTeam, "Find the tunnel, MTU or middlebox that removes the trace mark" + prefixIfSet(" ", formatCountedLocation(cause)) + ".",
			"Check what removes or changes the mark" + prefixIfSet(" ", formatCountedLocation(cause)) +
				": a tunnel that cannot carry it, no MTU headroom, or a middlebox.",
		}
	case pb.InconclusiveReason_mark_unverified:
		if cause.GetDetail() == proof.FalseMarksDetail {
			return advice{owner: underlayTeam, text: fmt.Sprintf("Find the device on the way to %s that duplicates packets or sets their outer TTL to between %d and %d.",
				hop, mark.MinCompactTTL, mark.CompactTTL)}
		}
		return advice{
			supportTeam, "Rerun the trace with a larger packet cap while the flow is busy" + prefixIfSet(", to test the link to ", cause.GetSwitchId()) + ".",
			fmt.Sprintf("To tell lost packets from lost marks%s, rerun the trace with a larger %s and a longer %s while the flow is busy%s.",
				prefixIfSet(" ", formatCountedLocation(cause)), names.packetCap, names.window, w.formatProbeOption(result, "")),
		}
	case pb.InconclusiveReason_transit_bound_exceeded:
		return advice{owner: underlayTeam, text: "Check the underlay's latency" + prefixIfSet(" ", formatCountedLocation(cause)) + ", and rerun the trace when it is within the transit bound."}
	case pb.InconclusiveReason_nic_not_found:
		return advice{owner: tracerAdministrator, text: "Check whether the VM still runs on " + hop + ", update the inventory, and rerun the trace."}
	case pb.InconclusiveReason_unsampled_loss:
		return advice{
			supportTeam, "Rerun the trace with a larger packet cap and waiting for loss, to prove the loss" + prefixIfSet(" ", formatCountedLocation(cause)) + ".",
			joinSentences("Look first"+cmp.Or(prefixIfSet(" ", formatCountedLocation(cause)), " at the path's flow counts")+
				". Counts are no proof: only a lost marked packet names a hop and its reason.", w.suggestLargerSample(result)),
		}
	case pb.InconclusiveReason_sample_incomplete:
		if isAboutMissingPackets(cause) {
			location, _ := findMostMissing(result)
			return advice{owner: switchOwner, text: "Look first " + cmp.Or(prefixIfSet("at ", cause.GetSwitchId()), location, "at the path's flow counts") + ", and rerun the trace while the flow is active."}
		}
		if cause.GetDetail() == proof.UncountedConnectionsDetail {
			return advice{
				supportTeam, "Trace one connection by its exact ports" + prefixIfSet(", because others are not counted at ", cause.GetSwitchId()) + ".",
				"Trace one connection by its exact ports, or rerun with a short " + names.window + " and without " + names.waitForLoss + " while the fault shows.",
			}
		}
		if cause.GetDetail() == proof.UncountedDeliveriesDetail || cause.GetDetail() == proof.SharedDeliveriesDetail {
			return advice{owner: supportTeam, text: "Trace one connection by its exact ports, because the other connections are not counted at their delivery."}
		}
		if proof.IsUndeliveredDetail(cause.GetDetail()) {
			return advice{
				supportTeam, "Trace each destination or connection by itself: the marks missed packets that may be lost.",
				"The marks missed packets that may be lost, as in bursts: trace each destination or connection by itself, or rerun with a higher rate and a larger cap.",
			}
		}
		if cause.GetDetail() == proof.ResumedMarkingDetail {
			return advice{
				supportTeam, "Rerun the trace, waiting for loss if it is intermittent.",
				"The flow may have lost packets early in the trace: rerun it, with " + names.waitForLoss + " if the loss is intermittent.",
			}
		}
		if cause.GetDetail() == proof.BypassedOriginDetail {
			return advice{
				supportTeam, "Rerun the trace without probes: the flow does not use " + hop + " now.",
				"The flow does not use " + hop + " now: rerun without " + names.probe + " to trace its own path.",
			}
		}
		if cause.GetDetail() == proof.UnconfirmedSourceDetail || cause.GetDetail() == proof.StaleSourceDetail {
			return advice{owner: tracerAdministrator, text: "Check which VM has the source address: the inventory may be stale. Then probe from that VM by its name."}
		}
		if cause.GetDetail() == proof.ProbeCongestionDetail {
			return advice{
				supportTeam, "Rerun the trace without probes, or at a lower rate: the queue of " + hop + " has little spare capacity.",
				"The queue of " + hop + " has little spare capacity. Rerun without " + names.probe + " while the flow is active, or with a lower " + names.rate + ".",
			}
		}
		if strings.HasPrefix(cause.GetDetail(), proof.UnwatchedRepliesPrefix) {
			return advice{owner: supportTeam, text: "To sample the replies" + prefixIfSet(" at ", cause.GetSwitchId()) + ", trace one failing connection by its exact ports while it sends several requests."}
		}
		if strings.HasPrefix(cause.GetDetail(), proof.UnreportedMatchesPrefix) {
			return advice{owner: tracerAdministrator, text: "Upgrade the agent of " + hop + ", or trace one connection by its exact ports."}
		}
		if result.GetSampleLimit() == pb.SampleLimit_limited_by_competition {
			return advice{
				supportTeam, "Rerun the trace when the competing traces of this flow" + prefixIfSet(" at ", cause.GetSwitchId()) + " have ended.",
				w.suggestLargerSample(result),
			}
		}
		if hasEndedEarly(w.trace.GetVerdict()) {
			return advice{owner: supportTeam, text: "The early end cut the " + result.GetDirection().String() + " sample short: rerun the trace once the fault is fixed."}
		}
		if w.advisesByObstacle() && w.trace.GetVerdict().GetEndCause() != pb.EndCause_deadline_reached {
			return advice{owner: supportTeam, text: "Rerun the trace" + prefixIfSet(", and check the agent of ", cause.GetSwitchId()) + "."}
		}
		return advice{owner: supportTeam, text: "Rerun the trace with a longer " + names.deadline + prefixIfSet(", and check the agent of ", cause.GetSwitchId()) + "."}
	case pb.InconclusiveReason_delivered_elsewhere:
		if cause.GetDetail() == proof.DivergedCopiesDetail {
			check := "Check the destination's port on the switch where its VM runs"
			brief := check + prefixIfSet(", and why packets were copied at ", cause.GetSwitchId()) + "."
			if check += "."; w.advisesByObstacle() {
				check = brief
			}
			return advice{switchOwner, brief, check + " If the VM is migrating or has moved, rerun the trace once the inventory has its new switch."}
		}
		if cause.GetDetail() == proof.UnreportedFloodDetail {
			return advice{
				switchOwner, "Check whether " + hop + " has a port or a route for the destination.",
				"Check whether " + hop + " has a port or a route for the destination. If its next hop is the right one, look there: the inventory does not have it on the flow's path.",
			}
		}
		return advice{
			switchOwner, "Check the destination's port on " + hop + ". If the address has moved, update the inventory.",
			"Check the destination's port on " + hop + ": a bridge floods the packets for a port that is down, and a mirror copies those that a rule refuses. " +
				"If the address has moved or is not listed, update the inventory.",
		}
	case pb.InconclusiveReason_clock_uncertain:
		return advice{owner: switchOwner, text: "Check the management network of " + hop + ", then rerun the trace."}
	case pb.InconclusiveReason_store_restored:
		return advice{owner: supportTeam, text: "If a verdict was reported before the restore, it stands, but the store has lost it. Otherwise rerun the trace."}
	default:
		return advice{owner: supportTeam, text: "Rerun the trace" + prefixIfSet(" to get the evidence of ", cause.GetSwitchId()) + "."}
	}
}

// Notice is a provisional statement on a running trace.
type Notice struct {
	Cause *pb.Uncertainty
	Text  string
}

// ListNotices says what the running trace of update is waiting for, and what to try. All of it is provisional.
func ListNotices(update *pb.WatchTraceResponse, names OptionNames) []Notice {
	w := wording{trace: update.GetTrace(), names: names}
	var deliveredCount uint32
	for _, result := range update.GetProgress().GetDirections() {
		deliveredCount += result.GetDeliveredCount()
	}
	var notices []Notice
	for _, notice := range getLatestNotices(update) {
		if isCollectorOutage(notice) {
			notices = append(notices, Notice{notice, w.describeCollectorOutage(notice)})
			continue
		}
		text := w.describeUncertainty(findCauseDirection(update.GetProgress().GetDirections(), notice), notice)
		if notice.GetPacketCount() > 0 && deliveredCount == 0 {
			text += "; none reached the destination"
		}
		if text += "."; notice.GetReason() == pb.InconclusiveReason_no_traffic {
			text = joinSentences(capitalize(text), w.suggestForNoTraffic(findDirection(&pb.Verdict{Directions: update.GetProgress().GetDirections()}, pb.Direction_forward)).text)
		}
		notices = append(notices, Notice{notice, text})
	}
	return notices
}

// getLatestNotices prefers the collector's notices, which have counts, to those of the trace.
func getLatestNotices(update *pb.WatchTraceResponse) []*pb.Uncertainty {
	if update.GetProgress() != nil {
		return update.GetProgress().GetNotices()
	}
	return update.GetTrace().GetNotices()
}

func isCollectorOutage(notice *pb.Uncertainty) bool {
	return notice.GetReason() == pb.InconclusiveReason_tracer_unavailable
}

func (w wording) describeCollectorOutage(notice *pb.Uncertainty) string {
	since := ""
	if notice.GetPeriod() != nil {
		since = " since " + FormatClock(w.newTimeSpan(notice.GetPeriod()).start) + " UTC"
	}
	return "No collector has reported" + since + ", so the counts are not current. The trace continues when a collector is back."
}
