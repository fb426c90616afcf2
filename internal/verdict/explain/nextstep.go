package explain

import (
	"fmt"
	"slices"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// OptionNames are the names that an interface gives to the options of a trace.
type OptionNames struct {
	rate, deadline, packetCap, window, probe, waitForLoss, filter, bothDirections, forwardOnly string
}

// The names of the command line, which the API's next_step uses too, and those of the web page's form.
var (
	FlagNames = OptionNames{
		rate: "--rate", deadline: "--deadline", packetCap: "--packet-cap", window: "--window", probe: "--probe", waitForLoss: "--wait-for-loss",
		filter: "--tcp-flags and --packet-size", bothDirections: "--direction both", forwardOnly: "--direction forward",
	}
	FormLabels = OptionNames{
		rate: "“Marks per second”", deadline: "“Deadline”", packetCap: "“Packet cap”", window: "“Window”", probe: "“Send probes”", waitForLoss: "“Wait for loss”",
		filter: "“TCP flags” and “Packet size”", bothDirections: "“Forward and reply”", forwardOnly: "“Forward only”",
	}
	// plainNames are for the lead, which is the same in every interface.
	plainNames = OptionNames{rate: "rate", deadline: "deadline", packetCap: "packet cap", window: "window", probe: "probes"}
)

// deriveNextStep has a step for each group of packets and each delay in the headline, in the same order.
func (w wording) deriveNextStep(names OptionNames) string {
	verdict := w.trace.GetVerdict()
	if w.names = names; verdict == nil {
		return ""
	}
	var delaySteps []string
	groups := mergeGroups(w.directions)
	steps := w.listGroupSteps(groups)
	for _, current := range w.delays {
		// The step for a full queue, or for a link that exceeded the transit bound, covers its delay.
		if !slices.ContainsFunc(groups, func(group packetGroup) bool {
			return group.cause.GetReason() == pb.InconclusiveReason_transit_bound_exceeded && group.cause.GetSwitchId() == current.switchID ||
				group.site.GetDrop().GetReason() == pb.DropReason_queue_full && group.site.GetSwitchId() == current.switchID && current.node != nil
		}) {
			delaySteps = append(delaySteps, current.suggest().text)
		}
	}
	steps = append(steps, delaySteps...)
	if verdict.GetOutcome() == pb.Outcome_no_loss {
		steps = append(steps, suggestForInterruptions(verdict)...)
		if hasAnyProtocol(w.trace.GetRequest()) {
			steps = append(steps, "Trace the flow that fails by itself, or read the VM's drops.")
		}
		steps = append(steps, w.suggestForNoLoss(len(delaySteps) > 0).text)
	}
	var distinctSteps []string
	for _, step := range steps {
		if !slices.Contains(distinctSteps, step) {
			distinctSteps = append(distinctSteps, step)
		}
	}
	return Sanitize(joinSentences(distinctSteps...))
}

// suggestForInterruptions covers the times of which a sample without loss says nothing.
func suggestForInterruptions(verdict *pb.Verdict) []string {
	var restartedIDs, stalledIDs, silentIDs, steps []string
	for _, result := range verdict.GetDirections() {
		for _, node := range result.GetNodes() {
			if node.GetRestarted() {
				restartedIDs = append(restartedIDs, node.GetSwitchId())
			}
		}
		for _, interruption := range result.GetInterruptions() {
			switch interruption.GetReason() {
			case pb.InconclusiveReason_hop_stalled:
				stalledIDs = append(stalledIDs, interruption.GetSwitchId())
			case pb.InconclusiveReason_hop_unreachable:
				silentIDs = append(silentIDs, interruption.GetSwitchId())
			default:
				restartedIDs = append(restartedIDs, interruption.GetSwitchId())
			}
		}
	}
	if len(restartedIDs) > 0 {
		steps = append(steps, "Check why "+listNames(restartedIDs, "switch")+" restarted or lost the trace rule: unmarked packets may have been lost meanwhile.")
	}
	if len(stalledIDs) > 0 {
		steps = append(steps, "Check why "+listNames(stalledIDs, "switch")+" stalled: packets may have been delayed or lost meanwhile.")
	}
	if len(silentIDs) > 0 {
		steps = append(steps, "Check why "+listNames(silentIDs, "switch")+" stopped answering: packets that enter there may be lost.")
	}
	return steps
}

// suggestForNoLoss points to the guests only if the path has no delay and no missing packets that explain the ticket.
func (w wording) suggestForNoLoss(hasDelay bool) advice {
	verdict := w.trace.GetVerdict()
	forward, reply := findDirection(verdict, pb.Direction_forward), findDirection(verdict, pb.Direction_reply)
	leavesCloud := slices.ContainsFunc(forward.GetNodes(), hasExternalExit)
	var steps []string
	owner, brief := supportTeam, "Rerun the trace, waiting for loss: the flow counts miss a few packets."
	isForwardOnly := w.trace.GetRequest().GetDirections() == pb.Directions_forward_only
	switch {
	case verdict.GetProbe():
		return advice{
			supportTeam, "Rerun the trace without probes while the customer sends this traffic.",
			"The path carried the probes up to its last switch. Rerun without " + w.names.probe + " while the flow is active to trace real packets.",
		}
	case w.advisesByObstacle() && countMostMissing(reply) > countMostMissing(forward):
		steps = append(steps, suggestForMissingCounts(reply))
	case hasMissingCounts(forward):
		steps = append(steps, suggestForMissingCounts(forward))
	case hasMissingCounts(reply):
		steps = append(steps, suggestForMissingCounts(reply))
	case hasDelay:
		return advice{}
	case w.findUntranslatedExit() != "":
		return suggestForUntranslatedExit(w.findUntranslatedExit())
	case leavesCloud:
		owner, brief = customer, "Check the path outside the cloud, which was not traced."
		steps = append(steps, "Check the path outside the cloud, which was not traced.")
	case hasNoReplies(reply):
		const step = "If replies are expected, check the destination guest: its firewall, and whether the service listens."
		return advice{customer, step, joinSentences(w.suggestChecksumCheck(), step)}
	case reply.GetOutcome() != pb.Outcome_no_loss && !isForwardOnly:
		owner, brief = customer, "Check whether replies arrive, then the guests' checksum errors and the application."
		steps = append(steps, w.suggestChecksumCheck(), "Check the replies, which were not sampled, and the guests.")
	default:
		owner, brief = customer, "Check the guests' checksum errors and the application. If the loss is intermittent, support can trace for longer."
		steps = append(steps, w.suggestChecksumCheck(), "Check the guests and the application.")
	}
	if isForwardOnly {
		owner, brief = supportTeam, "Rerun the trace in both directions."
		steps = append(steps, "Only the forward direction was traced: rerun with "+w.names.bothDirections+".")
	}
	return advice{owner, brief, joinSentences(append(steps, w.suggestLargerSample(forward))...)}
}

// suggestLargerSample names what limited the sample of result, and the option that lifts that limit.
func (w wording) suggestLargerSample(result *pb.DirectionResult) string {
	request, names := w.trace.GetRequest(), w.names
	if isLimitedByUnmarkablePackets(result) {
		return suggestForUnmarkablePackets(result, "the first hop")
	}
	intermittent := "For intermittent loss, use " + names.waitForLoss + "."
	switch limit := result.GetSampleLimit(); {
	case !request.GetWaitForLoss():
	case limit == pb.SampleLimit_limited_by_cap:
		return fmt.Sprintf("The cap of %s ended the wait for loss: rerun with a larger %s.", FormatCount(request.GetPacketCap(), "packet"), names.packetCap)
	case limit == pb.SampleLimit_limited_by_early_end:
		return "The wait for loss ended before its window did: rerun the trace."
	default:
		return fmt.Sprintf("The trace waited for loss for its window of %s: rerun with a longer %s or a larger %s.",
			FormatDuration(request.GetWindow().AsDuration()), names.window, names.packetCap)
	}
	switch result.GetSampleLimit() {
	case pb.SampleLimit_limited_by_competition:
		return fmt.Sprintf("Competing traces of the same flow (%d) thinned the sample: read their verdicts, or rerun when they have ended.", result.GetCompetingTraceCount())
	case pb.SampleLimit_limited_by_window:
		option := "a longer " + names.window
		if defaulted := request.GetDefaultedFields(); slices.Contains(defaulted, "marks_per_second") && !slices.Contains(defaulted, "window") &&
			result.GetMatchedCount() > 2*uint64(result.GetMarkedCount()) {
			option = "a larger " + names.packetCap + ", which is spread over it"
		} else if result.GetMatchedCount() > 2*uint64(result.GetMarkedCount()) {
			option += " or a higher " + names.rate
		}
		return fmt.Sprintf("The window of %s limited the sample to %s: for rarer loss, rerun with %s. %s",
			FormatDuration(request.GetWindow().AsDuration()), FormatCount(result.GetMarkedCount(), "packet"), option, intermittent)
	case pb.SampleLimit_limited_by_cap:
		option := "a larger " + names.packetCap
		if result.GetDirection() == pb.Direction_forward && findDirection(w.trace.GetVerdict(), pb.Direction_reply).GetMarkedCount() > 0 {
			option += " or with " + names.forwardOnly + ", because the replies shared it"
		}
		return fmt.Sprintf("The cap of %s limited the sample: for rarer loss, rerun with %s. %s", FormatCount(request.GetPacketCap(), "packet"), option, intermittent)
	default:
		return fmt.Sprintf("For rarer loss, rerun with a larger %s and a longer %s. %s", names.packetCap, names.window, intermittent)
	}
}
