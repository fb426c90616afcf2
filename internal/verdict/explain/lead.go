package explain

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/curiocloud/hoptrace/internal/verdict/fact"
	"github.com/curiocloud/hoptrace/internal/verdict/proof"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	// maxLeadWordCount bounds each line of a lead, and maxNameWordCount the name of a group in it.
	maxLeadWordCount, maxNameWordCount = 25, 9
	// maxRuleNameWordCount is the length of "the nftables rule with handle H in chain FAMILY TABLE CHAIN".
	maxRuleNameWordCount = 11
	// omissionNotice ends a line that has no space for one of its sentences.
	omissionNotice = "See the details."
)

// countedLoss is the hop or link whose flow counts miss most packets.
type countedLoss struct {
	result       *pb.DirectionResult
	location     string
	missingCount uint64
}

// deriveLead returns nil while the trace runs.
func (w wording) deriveLead() *pb.Lead {
	if w.trace.GetVerdict() == nil {
		return nil
	}
	w.names = plainNames
	groups := mergeGroups(w.directions)
	if len(groups) == 0 || w.trace.GetVerdict().GetOutcome() == pb.Outcome_no_loss {
		return w.deriveNoLossLead()
	}
	largest, counted := groups[0], w.findCountedLoss(groups[0])
	lead := &pb.Lead{Customer: w.adviseCustomer(groups, counted)}
	var location, countedLocation string
	var step advice
	if largest.site != nil {
		lead.What, location, step = w.describeLoss(largest.result), w.locateSite(largest), w.suggestForSite(largest.site, largest.result)
	} else {
		lead.What, location, step = w.describeUnprovenGroup(largest), w.locateCause(largest), w.suggestForUncertainty(largest.result, largest.cause)
	}
	if counted.missingCount > 0 {
		countedLocation = "Counters miss " + getPacketNoun(counted.result) + "s " + counted.location + "."
	}
	if counted.missingCount > uint64(largest.getSeenCount()) {
		if largest.site == nil {
			lead.What = w.describeCountedLoss(counted)
		}
		if largest.cause.GetReason() == pb.InconclusiveReason_unsampled_loss && largest.result == counted.result {
			countedLocation = ""
		} else {
			step = suggestForCountedLoss(counted, largest)
		}
	}
	lead.What = fitLine(lead.GetWhat())
	lead.Where = fitLine(location, describeExpectedSwitch(largest.site, largest.result), countedLocation, describeOtherGroups(groups), w.describeProbeScope(), w.describeLongestDelay())
	lead.Action = formatAction(step)
	return lead
}

// findCountedLoss returns the zero value unless counts miss packets that neither a loss site nor largest accounts for.
func (w wording) findCountedLoss(largest packetGroup) (counted countedLoss) {
	for _, direction := range w.directions {
		location, missingCount := findMostMissing(direction.result)
		isAtSite := slices.ContainsFunc(direction.result.GetLossSites(), func(site *pb.LossSite) bool {
			return location == wholePathLocation || FormatSiteLocation(site) == location
		})
		if missingCount >= fact.MinCountedLoss && missingCount > counted.missingCount && !isAtSite && !w.trace.GetVerdict().GetProbe() &&
			!largest.cause.GetIsCausedByTracing() && (largest.site == nil || largest.isOutweighedBy(location, missingCount)) {
			counted = countedLoss{direction.result, location, missingCount}
		}
	}
	return counted
}

func suggestForCountedLoss(counted countedLoss, largest packetGroup) advice {
	step := advice{owner: switchOwner, brief: leadPhrase + counted.location + ", where counters miss most packets."}
	if strings.HasPrefix(counted.location, "between ") {
		step.owner = underlayTeam
	}
	if switchID := cmp.Or(largest.site.GetSwitchId(), largest.cause.GetSwitchId()); switchID != "" && largest.packetCount > 0 {
		step.brief += " Then see the next step for " + switchID + "."
	}
	return step
}

func getPacketNoun(result *pb.DirectionResult) string {
	if result.GetDirection() == pb.Direction_reply {
		return "reply packet"
	}
	return "packet"
}

// formatSample returns "300 sampled packets", with what limits the meaning of that sample.
func (w wording) formatSample(count uint32, result *pb.DirectionResult) string {
	if w.trace.GetVerdict().GetProbe() {
		return FormatCount(count, "synthetic probe")
	}
	return FormatCount(count, "sampled "+getPacketNoun(result)) + w.formatFilterScope(result)
}

func (w wording) formatFilterScope(result *pb.DirectionResult) string {
	if result.GetDirection() == pb.Direction_reply || FormatFilter(w.trace.GetRequest().GetFilter()) == "" {
		return ""
	}
	return " matching the filter"
}

// formatShare returns "All 300 sampled packets were" or "19 of 300 sampled packets were".
func (w wording) formatShare(count uint32, result *pb.DirectionResult) string {
	sample := w.formatSample(max(count, result.GetMarkedCount()), result)
	switch {
	case count == 1:
		return "1 of " + sample + " was"
	case count >= result.GetMarkedCount():
		return "All " + sample + " were"
	default:
		return fmt.Sprintf("%d of %s were", count, sample)
	}
}

// formatSamplePeriod returns "", or a space and the period.
func (w wording) formatSamplePeriod(result *pb.DirectionResult) string {
	return prefixIfSet(" ", w.formatPeriod(result.GetSamplePeriod()))
}

// formatCountedShare returns "1.5% of the flow's packets", or "" unless the counts of result give a loss rate.
func (w wording) formatCountedShare(result *pb.DirectionResult) string {
	counts := result.GetFlowCounts()
	if counts.GetCoverage() != pb.CountCoverage_counts_complete || counts.GetMissingCount() < uint64(max(1, result.GetLostCount())) || w.trace.GetVerdict().GetProbe() {
		return ""
	}
	if w.formatFilterScope(result) != "" && w.applies(fact.ObservedCauses) {
		// Flow counters count every packet of a connection, whatever the filter.
		return ""
	}
	share := formatLossRate(counts.GetMissingCount(), counts) + " of the flow's " + getPacketNoun(result) + "s" + w.formatFilterScope(result)
	if counts.GetLostOrLateCount() > 0 {
		return "at least " + share
	}
	return share
}

// describeLoss gives the loss of all sites of result: the rate from complete counts, and otherwise the packets of the sample.
func (w wording) describeLoss(result *pb.DirectionResult) string {
	verb, unmarkedCount := " denied", uint64(0)
	for _, site := range result.GetLossSites() {
		if unmarkedCount += uint64(site.GetUnmarkedPacketCount()); !IsDenial(site) {
			verb = " lost"
		}
	}
	period := w.formatSamplePeriod(result) + "."
	if share := w.formatCountedShare(result); share != "" && result.GetDeliveredCount() > 0 {
		return capitalize(share) + " were lost" + period
	}
	if unmarkedCount > 0 {
		return "The flow lost at least " + FormatCount(unmarkedCount, getPacketNoun(result)) + period + " Its loss rate is not known."
	}
	text := w.formatShare(result.GetLostCount(), result) + verb + period
	if result.GetUnprovenCount() > 0 && result.GetLostCount() < result.GetMarkedCount() {
		text = "At least " + text
	}
	if result.GetIsLossRateUnknown() {
		text += " The flow's loss rate may differ."
	}
	return text
}

func (w wording) describeCountedLoss(counted countedLoss) string {
	amount := cmp.Or(w.formatCountedShare(counted.result), FormatCount(counted.missingCount, getPacketNoun(counted.result)))
	return "Counters miss " + amount + w.formatSamplePeriod(counted.result) + ", which is no proof of loss."
}

func (w wording) describeUnprovenGroup(group packetGroup) string {
	result := group.result
	switch {
	case group.cause.GetReason() == pb.InconclusiveReason_no_traffic && len(w.listGatewayAddresses()) > 0:
		return "No packet for " + nameOrCount(w.listGatewayAddresses(), "watched address") + w.formatFilterScope(result) + " was seen" + w.formatSamplePeriod(result) + ". That says nothing about loss."
	case group.cause.GetReason() == pb.InconclusiveReason_no_traffic:
		return "No packet of this flow" + w.formatFilterScope(result) + " was seen" + w.formatSamplePeriod(result) + ". That says nothing about loss."
	case group.cause.GetIsCausedByTracing():
		return w.formatShare(group.getSeenCount(), result) + " lost because of tracing itself. The flow's other packets arrived."
	case group.getSeenCount() > 0:
		return w.formatShare(group.getSeenCount(), result) + " unaccounted for" + w.formatSamplePeriod(result) + ", which is no proof of loss."
	case result.GetDeliveredCount() > 0:
		return w.formatSample(result.GetDeliveredCount(), result) + " arrived, but that does not rule out loss."
	default:
		return "No " + getPacketNoun(result) + " could be followed. That says nothing about loss."
	}
}

func (w wording) locateSite(group packetGroup) string {
	site, drop := group.site, group.site.GetDrop()
	cause := describeDropReason(drop)
	switch {
	case w.isLossBySize(site, group.result):
		cause = fmt.Sprintf("only packets of %d bytes or more, as in an MTU black hole", site.GetSizes().GetMinBytes())
	case followsPath(site):
		cause = describeLostSubset(site)
	case site.GetKind() == pb.SiteKind_before_hop:
		cause = "sent into the underlay, and not received " + formatArrivalTimeout(site)
	case drop.GetIsDefaultDeny() || IsDenial(site) && drop.GetRuleId() == "" && !drop.GetIsRuleUnknown():
		cause = "no allow rule matched" + w.nameDefaultDeny(drop)
	case IsDenial(site):
		cause = "refused by " + formatShortRuleName(drop)
	case isShaped(drop):
		cause = "a shaper's rate limit was exceeded"
	case cause == "":
		cause = "the packets entered and never left, for an unknown reason"
	}
	return capitalize(FormatSiteLocation(site)) + ": " + cause + "."
}

// causeWording has what each reason says of the switch %s. It blames none.
var causeWording = map[pb.InconclusiveReason]string{
	pb.InconclusiveReason_hop_not_armed:          "%s was not ready to record packets",
	pb.InconclusiveReason_hop_restarted:          "%s restarted or lost its trace rule",
	pb.InconclusiveReason_hop_unreachable:        "%s did not answer",
	pb.InconclusiveReason_hop_stalled:            "%s stalled",
	pb.InconclusiveReason_records_incomplete:     "the records of %s are incomplete",
	pb.InconclusiveReason_mark_lost:              "the trace mark did not survive at or before %s",
	pb.InconclusiveReason_mark_unverified:        "either the packets or only their marks vanished before %s",
	pb.InconclusiveReason_cancelled:              "the trace was cancelled",
	pb.InconclusiveReason_transit_bound_exceeded: "the underlay to %s was too slow to tell late from lost",
	pb.InconclusiveReason_nic_not_found:          "%s did not have the NIC throughout",
	pb.InconclusiveReason_sample_incomplete:      "the sample from %s is incomplete",
	pb.InconclusiveReason_clock_uncertain:        "the clock of %s could not be related to its neighbor's",
	pb.InconclusiveReason_store_restored:         "hoptrace was restored from a backup",
	pb.InconclusiveReason_tracer_unavailable:     "hoptrace itself was unavailable, so no switch is suspected",
	pb.InconclusiveReason_delivered_elsewhere:    "%s sent packets elsewhere than the inventory expects",
}

func (w wording) locateCause(group packetGroup) string {
	cause, text := group.cause, cmp.Or(causeWording[group.cause.GetReason()], "evidence is missing")
	switch parts := splitCause(group.result, cause); {
	case cause.GetReason() == pb.InconclusiveReason_unsampled_loss:
		return "Not proven: counters miss most " + cmp.Or(formatCountedLocation(cause), wholePathLocation) + "."
	case cause.GetReason() == pb.InconclusiveReason_no_traffic:
		return w.locateNoTraffic(cause)
	case cause.GetDetail() == proof.FalseMarksDetail:
		return "Not known: unmarked packets may have reached " + cause.GetSwitchId() + " with a false mark."
	case cause.GetExitPort() != "":
		return "Not known: " + describeOtherExit(group.result, cause) + "."
	case w.findUnlistedPeer(group.result, cause).IsValid():
		return "Not known: " + describeUnlistedPeer(cause.GetSwitchId(), w.findUnlistedPeer(group.result, cause)) + "."
	case cause.GetIsCausedByTracing():
		return "The link to " + cause.GetSwitchId() + " refuses marked packets."
	case cause.GetAddressedSwitchId() != "":
		text = "the packets did not reach " + cause.GetAddressedSwitchId() + ", but %s may have taken over its address"
	case cause.GetReason() == pb.InconclusiveReason_hop_unreachable && parts.sentCount > 0:
		text = "the packets left " + listNames(parts.senderIDs, "switch") + " for %s, which did not answer"
	case cause.GetReason() == pb.InconclusiveReason_sample_incomplete && isLimitedByUnmarkablePackets(group.result):
		text = "%s could not sample most packets, as with segmentation offload"
	case cause.GetReason() == pb.InconclusiveReason_sample_incomplete && cause.GetSwitchId() == "":
		text = "the sample is incomplete"
	}
	return "Not known: " + strings.Replace(text, "%s", cmp.Or(cause.GetSwitchId(), "a switch"), 1) + "."
}

// describeOtherGroups locates the largest site after groups[0], or else the next major group, and counts the remaining sites.
func describeOtherGroups(groups []packetGroup) string {
	others := groups[1:]
	index := slices.IndexFunc(others, func(group packetGroup) bool { return group.site != nil })
	if index < 0 {
		if len(others) == 0 || !others[0].isMajor || others[0].getSeenCount() == 0 {
			return ""
		}
		return "Other " + getPacketNoun(others[0].result) + "s are unproven" + prefixIfSet(" at ", others[0].cause.GetSwitchId()) + "."
	}
	subject := "Also "
	if others[index].result != groups[0].result {
		subject = "Also " + others[index].result.GetDirection().String() + " packets "
	}
	text := subject + getSiteVerb(others[index].site) + " " + FormatSiteLocation(others[index].site)
	if slices.ContainsFunc(others[index+1:], func(group packetGroup) bool { return group.site != nil }) {
		text += ", and elsewhere"
	}
	return text + "."
}

func (w wording) describeProbeScope() string {
	if verdict := w.trace.GetVerdict(); !verdict.GetProbe() || describeProbeEntries(findDirection(verdict, pb.Direction_forward)) == "" {
		return ""
	}
	return "Probes from other gateways arrived."
}

func (w wording) describeLongestDelay() string {
	if len(w.delays) == 0 {
		return ""
	}
	return "Delay " + w.delays[0].formatLocation() + "."
}

func (w wording) deriveNoLossLead() *pb.Lead {
	verdict := w.trace.GetVerdict()
	forward, reply := findDirection(verdict, pb.Direction_forward), findDirection(verdict, pb.Direction_reply)
	what, excludedRate := "No loss in "+w.formatSample(forward.GetDeliveredCount(), forward), forward.GetExcludedLossRate()
	if reply.GetOutcome() == pb.Outcome_no_loss {
		if excludedRate = max(excludedRate, reply.GetExcludedLossRate()); len(w.delays) == 0 {
			what += " and " + FormatCount(reply.GetDeliveredCount(), "reply packet")
		}
	}
	what += w.formatSamplePeriod(forward)
	location, step, message := "Delivered "+w.formatExits(forward)+".", w.suggestForNoLoss(false), noLossMessage
	interruptedIDs, silence := listInterruptedSwitches(verdict), ""
	if hasNoReplies(reply) {
		silence = "No replies were seen."
	}
	switch {
	case len(w.delays) > 0:
		what += ", but " + FormatDuration(w.delays[0].mean) + " delay"
		location, step, message = w.describeLongestDelay(), w.delays[0].suggest(), delayMessage
	case len(interruptedIDs) > 0:
		step = advice{owner: switchOwner, brief: "Check the interruption of " + listNames(interruptedIDs, "switch") + ": packets may have been lost meanwhile."}
		message = openQuestionMessage
	case verdict.GetProbe():
		message = probesMessage
	case hasMissingCounts(forward) || hasMissingCounts(reply):
		message = openQuestionMessage
	case w.findUntranslatedExit() != "":
		message = untranslatedMessage
	case hasAnyProtocol(w.trace.GetRequest()):
		step, message = advice{owner: supportTeam, text: "Ask which connection fails, and trace that flow. The VM's drop history may show it."}, anyProtocolMessage
	case hasNoReplies(reply):
		message = noRepliesMessage
	case reply.GetOutcome() != pb.Outcome_no_loss:
		message = oneDirectionMessage
	}
	caveats := joinSentences(silence, w.describeUncovered(interruptedIDs))
	if hasAnyProtocol(w.trace.GetRequest()) && countWords(location)+countWords(caveats) > maxLeadWordCount {
		location = ""
	}
	return &pb.Lead{
		What:  fitLine(what + ". Loss under " + formatRate(excludedRate) + " could be missed."),
		Where: fitLine(joinSentences(location, caveats)), Action: formatAction(step), Customer: message,
	}
}

// formatExits returns where the packets of result were delivered, in at most 4 words.
func (w wording) formatExits(result *pb.DirectionResult) string {
	var ports []string
	for _, node := range result.GetNodes() {
		for _, exit := range listExits(node) {
			if exit.GetLink() != pb.Link_external_port {
				ports = append(ports, exit.GetPort())
			}
		}
	}
	if slices.ContainsFunc(result.GetNodes(), hasExternalExit) {
		if len(ports) > 0 && w.applies(fact.ExpectedExits) {
			return "inside and outside"
		}
		return "to the cloud's edge"
	}
	return "to " + cmp.Or(nameOrCount(ports, "NIC"), "the destination")
}

// nameOrCount returns the name if names has only one, and otherwise their number.
func nameOrCount(names []string, noun string) string {
	if names = slices.Compact(slices.Sorted(slices.Values(names))); len(names) > 1 {
		return FormatCount(len(names), noun)
	}
	return strings.Join(names, "")
}

func listInterruptedSwitches(verdict *pb.Verdict) (switchIDs []string) {
	for _, result := range verdict.GetDirections() {
		for _, node := range result.GetNodes() {
			if node.GetRestarted() {
				switchIDs = append(switchIDs, node.GetSwitchId())
			}
		}
		for _, interruption := range result.GetInterruptions() {
			switchIDs = append(switchIDs, interruption.GetSwitchId())
		}
	}
	return switchIDs
}

// describeUncovered lists the packets of which a verdict without loss says nothing, or returns "".
func (w wording) describeUncovered(interruptedIDs []string) string {
	verdict := w.trace.GetVerdict()
	forward, reply := findDirection(verdict, pb.Direction_forward), findDirection(verdict, pb.Direction_reply)
	var items []string
	if hasAnyProtocol(w.trace.GetRequest()) {
		if items = append(items, "small flows"); !w.trace.GetInbound() {
			items = append(items, "unanswered inbound traffic")
		}
	}
	if isWholeNIC(w.trace.GetRequest()) {
		items = append(items, "unlisted addresses")
	}
	switch {
	case verdict.GetProbe():
		items = append(items, "real traffic")
	case reply.GetOutcome() != pb.Outcome_no_loss && !hasNoReplies(reply):
		items = append(items, "replies")
	case reply.GetCoversOnlyMarkedConnections():
		items = append(items, "unsampled connections' replies")
	}
	if forward.GetIsFromOutside() {
		items = append(items, "internal clients", "unlisted gateways")
	}
	if len(interruptedIDs) > 0 {
		items = append(items, "interruptions of "+nameOrCount(interruptedIDs, "switch"))
	}
	if slices.ContainsFunc(verdict.GetDirections(), func(result *pb.DirectionResult) bool {
		return result.GetSampleEnd() != nil || result.GetSampleRestart().GetReason() == pb.InconclusiveReason_nic_not_found
	}) {
		items = append(items, "the migration")
	} else if forward.GetSampleRestart() != nil || reply.GetSampleRestart() != nil {
		items = append(items, "earlier packets")
	}
	if len(items) == 0 {
		return ""
	}
	return "Not covered: " + strings.Join(items, ", ") + "."
}

// formatAction requires a step that does not begin with an identifier.
func formatAction(step advice) string {
	text := cmp.Or(step.brief, step.text)
	return fitLine(step.owner + ": " + strings.ToLower(text[:1]) + text[1:])
}

// fitLine returns first, followed by as many of others as fit in a line. The bound cuts first only if a name in it has spaces.
func fitLine(first string, others ...string) string {
	sentences := slices.DeleteFunc(others, func(sentence string) bool { return sentence == "" })
	line := first
	for count := len(sentences); count >= 0 && len(sentences) > 0; count-- {
		if line = joinSentences(first, strings.Join(sentences[:count], " ")); count < len(sentences) {
			line += " " + omissionNotice
		}
		if countWords(line) <= maxLeadWordCount {
			break
		}
	}
	return truncateWords(Sanitize(line), maxLeadWordCount)
}

func countWords(text string) (wordCount int) {
	for range strings.FieldsSeq(text) {
		wordCount++
	}
	return wordCount
}

func truncateWords(text string, maxWordCount int) string {
	if countWords(text) <= maxWordCount {
		return text
	}
	return strings.Join(strings.Fields(text)[:maxWordCount], " ") + "…"
}
