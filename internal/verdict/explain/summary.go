package explain

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/curiocloud/hoptrace/internal/util/packetset"
	"github.com/curiocloud/hoptrace/internal/verdict/fact"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const maxListedInterruptionCount = 4

// wording words the verdict or the progress of one trace.
type wording struct {
	trace *pb.Trace
	names OptionNames
	// directions and delays are set by newVerdictWording.
	directions []directionGroups
	delays     []delay
}

// newVerdictWording finds the groups and the delays that all texts of the verdict of trace address.
func newVerdictWording(trace *pb.Trace) wording {
	if trace.GetVerdict() == nil {
		return wording{trace: trace}
	}
	return wording{trace: trace, directions: listDirections(trace.GetVerdict()), delays: listHeadlineDelays(trace.GetVerdict())}
}

func (w wording) deriveSummary() string { return w.summarizeVerdict("") }

// The prefixes of the summary of a direction whose outcome names no loss site.
var outcomePrefixes = map[pb.Outcome]string{pb.Outcome_no_loss: "no loss: ", pb.Outcome_inconclusive: "inconclusive, "}

func (w wording) deriveHeadline() string {
	return w.summarizeVerdict(outcomePrefixes[w.trace.GetVerdict().GetOutcome()])
}

func (w wording) summarizeVerdict(omittedPrefix string) string {
	verdict := w.trace.GetVerdict()
	if verdict == nil {
		return ""
	}
	var sentences []string
	directions, delays := w.directions, w.summarizeDelays()
	// A delay leads unless packets were lost, or are unproven for another reason than the delay.
	if groups := directions[0].groups; delays != "" && (len(groups) == 0 || groups[0].cause.GetReason() == pb.InconclusiveReason_transit_bound_exceeded) {
		sentences, delays, omittedPrefix = []string{delays}, "", ""
	}
	for _, direction := range directions {
		sentence := w.summarizeDirection(direction)
		shortened, isPrefixOmitted := strings.CutPrefix(sentence, omittedPrefix)
		switch {
		case len(directions) > 1:
			sentence = capitalize(direction.result.GetDirection().String()) + ": " + shortened
		case omittedPrefix != "" && isPrefixOmitted:
			sentence = shortened
		case len(direction.groups) == 0 || direction.groups[0].site != nil || strings.HasPrefix(sentence, outcomePrefixes[pb.Outcome_inconclusive]):
			sentence = capitalize(sentence)
		}
		sentences = append(sentences, sentence+".")
	}
	sentences = append(sentences, w.describeEarlyEnd(), delays)
	if filter := FormatFilter(w.trace.GetRequest().GetFilter()); filter != "" {
		sentences = append(sentences, describeFilter(filter, verdict))
	}
	if verdict.GetOutcome() == pb.Outcome_no_loss && w.trace.GetRequest().GetDirections() == pb.Directions_both_directions && findDirection(verdict, pb.Direction_reply) == nil {
		sentences = append(sentences, "Replies were not sampled.")
	}
	sentences = append(sentences, w.describeAnyProtocolScope())
	if w.trace.GetIsRedacted() {
		sentences = append(sentences, "Details that may belong to another tenant are hidden.")
	}
	if verdict.GetProbe() {
		sentences = append(sentences, "The packets were synthetic probes.", describeLookedUpSource(w.trace), describeProbeEntries(findDirection(verdict, pb.Direction_forward)))
	} else if forward := findDirection(verdict, pb.Direction_forward); forward.GetIsFromOutside() && len(forward.GetLossSites()) == 0 {
		sentences = append(sentences, "Only packets from outside the cloud were watched; for a client inside it, trace from that VM.", describeWatchedGateways(forward))
	}
	return joinSentences(append(sentences, w.describeWatchedEntries())...)
}

// describeEarlyEnd limits the sites of a trace that ended early to the period of its sample, and otherwise returns "".
func (w wording) describeEarlyEnd() string {
	verdict := w.trace.GetVerdict()
	result := findDirection(verdict, verdict.GetDirection())
	if !hasEndedEarly(verdict) || len(result.GetLossSites()) == 0 || result.GetSampleLimit() != pb.SampleLimit_limited_by_early_end {
		return ""
	}
	return "The trace ended early" + prefixIfSet(", after sampling ", w.formatPeriod(result.GetSamplePeriod())) + ", so it shows no loss that began later."
}

func describeFilter(filter string, verdict *pb.Verdict) string {
	isUncountedFirstHop := func(node *pb.PathNode) bool {
		return node.GetHopIndex() == 0 && node.GetArrivedCount() > 1 && node.GetFlowCounts().GetCoverage() == pb.CountCoverage_counts_absent
	}
	if !fact.FiltersApplied.AppliesTo(verdict.GetFormatVersion()) && slices.ContainsFunc(findDirection(verdict, pb.Direction_forward).GetNodes(), isUncountedFirstHop) {
		return "The filter " + filter + " may not have applied: the first hop reported no flow counts, and an agent of protocol 1 ignores filters."
	}
	return "Only forward packets with " + filter + " were sampled."
}

func (w wording) summarizeDirection(direction directionGroups) string {
	result := direction.result
	switch {
	case len(direction.groups) > 0:
		return joinClauses(w.summarizeGroups(direction), w.describeInterruptions(direction), describeCompetition(result))
	case hasNoReplies(result):
		return joinClauses("no replies were seen", describeReplyScope(result), w.describeInterruptions(direction))
	case hasUnmarkableReplies(result) && result.GetCause().GetDetail() == "":
		return "replies were not sampled"
	case hasUnmarkableReplies(result):
		return Sanitize("replies could not be marked at " + result.GetCause().GetSwitchId() + formatDetail(result.GetCause()))
	}
	counts := w.summarizePathCounts(result)
	if w.trace.GetVerdict().GetProbe() {
		counts = ""
	}
	interruptions := w.describeInterruptions(direction)
	if count := countLeftOutIDs(result); interruptions != "" && count > 0 {
		interruptions += " (up to " + FormatCount(count, "marked packet") + " left out)"
	}
	return outcomePrefixes[pb.Outcome_no_loss] + joinClauses(w.summarizeDelivery(result), w.describeFirstReplies(result), describeSampleRestart(result),
		describeSampleEnd(result), interruptions, describeCompetition(result), counts, describeReplyScope(result))
}

// describeReplyScope limits an all-clear to the connections that result covers, or returns "".
func describeReplyScope(result *pb.DirectionResult) string {
	if !result.GetCoversOnlyMarkedConnections() {
		return ""
	}
	return "only connections with a marked request are covered"
}

// describeSampleEnd says that the sample of result ended with a migration, or returns "".
func describeSampleEnd(result *pb.DirectionResult) string {
	if result.GetSampleEnd() == nil {
		return ""
	}
	return Sanitize("the sample ended when the NIC left " + result.GetSampleEnd().GetSwitchId() + ", and does not cover the migration or the time after it")
}

// describeSampleRestart says why the sample of result leaves out its first packets, or returns "".
func describeSampleRestart(result *pb.DirectionResult) string {
	restart := result.GetSampleRestart()
	if restart == nil {
		return ""
	}
	event := "packets were sent to " + restart.GetSwitchId() + " before it was confirmed armed"
	switch restart.GetReason() {
	case pb.InconclusiveReason_nic_not_found:
		event = "the NIC left " + restart.GetSwitchId()
	case pb.InconclusiveReason_hop_restarted:
		event = restart.GetSwitchId() + " restarted"
	case pb.InconclusiveReason_transit_bound_exceeded:
		event = "a pause for packets that reached " + restart.GetSwitchId() + " late"
	}
	return Sanitize("the sample began again after " + event + ", and does not cover the time before")
}

// describeFirstReplies says if result lacks the replies to the first requests of a flow whose every request was marked.
func (w wording) describeFirstReplies(result *pb.DirectionResult) string {
	const minDelay = 100 * time.Millisecond
	forward := findDirection(w.trace.GetVerdict(), pb.Direction_forward)
	replyCount := result.GetMatchedCount()
	if w.applies(fact.SingleMissedReply) {
		// A sampler also matches the replies that precede its first mark.
		replyCount = uint64(result.GetDeliveredCount())
	}
	if result.GetDirection() != pb.Direction_reply || forward.GetMatchedCount() != uint64(forward.GetMarkedCount()) ||
		replyCount >= uint64(forward.GetDeliveredCount()) || forward.GetSamplePeriod() == nil ||
		result.GetSamplePeriod().GetStart().AsDuration() < forward.GetSamplePeriod().GetStart().AsDuration()+minDelay {
		return ""
	}
	return "any replies to the first requests were not sampled"
}

// countLeftOutIDs returns the discovery packets of result, and the IDs that left its sample and may never have been used.
func countLeftOutIDs(result *pb.DirectionResult) int {
	count := int(result.GetDiscoveryCount())
	for _, group := range result.GetPacketGroups() {
		if group.GetMayBeUnused() {
			count += packetset.Set(group.GetPacketIds()).Count()
		}
	}
	return count
}

// summarizeGroups has a clause for each group of direction, and accounts for the other packets.
func (w wording) summarizeGroups(direction directionGroups) string {
	result := direction.result
	var clauses []string
	var describedCount uint32
	unlistedSiteCount := len(result.GetLossSites())
	for _, group := range direction.groups {
		if group.site != nil {
			clauses = append(clauses, w.summarizeSite(group, unlistedSiteCount == len(result.GetLossSites())))
			describedCount += group.unverifiedCount
			unlistedSiteCount--
		} else {
			clauses = append(clauses, group.cause.GetReason().String()+": "+w.describeUncertainty(result, group.cause))
			describedCount += group.packetCount
		}
	}
	if unlistedSiteCount > 0 {
		clauses = append(clauses, FormatCount(unlistedSiteCount, "more loss site"))
	}
	if len(result.GetLossSites()) == 0 {
		if !slices.ContainsFunc(direction.groups, func(group packetGroup) bool { return !hasUnreportedCountedLoss(result, group.cause) }) {
			clauses = append(clauses, describeCountedLoss(result))
		}
		if result.GetDeliveredCount() > 0 {
			clauses = append(clauses, fmt.Sprintf("%d delivered, none proven lost", result.GetDeliveredCount()))
		}
		return outcomePrefixes[pb.Outcome_inconclusive] + joinClauses(clauses...)
	}
	if result.GetLostCount() == 0 {
		clauses = append(clauses, "no marked packet was lost")
	}
	clauses = append(clauses, describeUnproven(result, describedCount))
	if result.GetFlowCounts().GetMissingCount() > 0 {
		counts := summarizeFlowCounts(result)
		if result.GetLostCount() == 0 {
			// No mark dates the loss.
			counts += prefixIfSet(" ", w.formatMissingTimes(result))
		}
		clauses = append(clauses, counts)
	}
	if result.GetIsLossRateUnknown() {
		clauses = append(clauses, "marks do not give the flow's loss rate")
	}
	if result.GetOutcome() == pb.Outcome_inconclusive {
		return outcomePrefixes[pb.Outcome_inconclusive] + joinClauses(clauses...)
	}
	return joinClauses(clauses...)
}

func (w wording) summarizeSite(group packetGroup, isFirstSite bool) string {
	site, result := group.site, group.result
	text := fmt.Sprintf("%d more %s", site.GetPacketCount(), FormatSite(site))
	switch {
	case group.unmarkedCount > 0:
		text = formatUnmarkedLoss(site)
	case isFirstSite:
		text = fmt.Sprintf("%d of %s %s", site.GetPacketCount(), FormatCount(result.GetMarkedCount(), "marked packet"), FormatSite(site))
	}
	var sizes, unverified string
	switch site.GetDrop().GetReason() {
	case pb.DropReason_ttl_expired:
		text += prefixIfSet(", in the loop ", formatLoop(result))
	case pb.DropReason_mtu_exceeded:
		sizes = compareSizes(site, result)
	case pb.DropReason_no_route, pb.DropReason_no_neighbor, pb.DropReason_port_down: // As after a migration.
		text += prefixIfSet(", sent there by ", Sanitize(site.GetPreviousSwitchId()))
	}
	if w.isLossBySize(site, result) {
		sizes = compareSizes(site, result)
	}
	if group.unverifiedCount > 0 {
		subject, location := fmt.Sprintf("%d more", group.unverifiedCount), FormatSiteLocation(site)
		if group.packetCount == result.GetMarkedCount() {
			subject, location = fmt.Sprintf("the other %d", group.unverifiedCount), "there too"
		}
		unverified = fmt.Sprintf("%s vanished %s, before a counter could rule out lost marks", subject, location)
	}
	return joinClauses(text+prefixIfSet(", ", w.formatSiteTimes(result, site)), describeLossPattern(site), sizes, unverified)
}

// formatUnmarkedLoss words a site that has lost no marked packet.
func formatUnmarkedLoss(site *pb.LossSite) string {
	return "at least " + FormatCount(site.GetUnmarkedPacketCount(), "unmarked packet") + " " + FormatSite(site)
}

// describeInterruptions returns a clause on the times that the sample does not cover, or "". It leaves out those that
// are the cause of a group of direction.
func (w wording) describeInterruptions(direction directionGroups) string {
	var texts, switchIDs []string
	for _, interruption := range direction.result.GetInterruptions() {
		if !slices.ContainsFunc(direction.groups, func(group packetGroup) bool {
			return group.cause.GetReason() == interruption.GetReason() && group.cause.GetSwitchId() == interruption.GetSwitchId() &&
				w.formatPeriod(group.cause.GetPeriod()) == w.formatPeriod(interruption.GetPeriod())
		}) {
			texts, switchIDs = append(texts, w.describeInterruption(interruption)), append(switchIDs, Sanitize(interruption.GetSwitchId()))
		}
	}
	if excessCount := len(texts) - maxListedInterruptionCount; excessCount > 0 {
		// Every switch is named, because the verdict holds only with each interruption disclosed.
		names := joinList(slices.Compact(slices.Sorted(slices.Values(switchIDs[maxListedInterruptionCount:]))))
		texts = append(texts[:maxListedInterruptionCount], fmt.Sprintf("%s restarted or stalled %s", names, FormatCount(excessCount, "more time")))
	}
	if len(texts) == 0 {
		return ""
	}
	return joinList(texts) + ", which the sample does not cover"
}

func (w wording) describeInterruption(interruption *pb.Interruption) string {
	return Sanitize(interruption.GetSwitchId()) + " " + getInterruptionVerb(interruption) + prefixIfSet(" ", w.formatPeriod(interruption.GetPeriod()))
}

func getInterruptionVerb(interruption *pb.Interruption) string {
	switch interruption.GetReason() {
	case pb.InconclusiveReason_hop_stalled:
		return "stalled"
	case pb.InconclusiveReason_hop_unreachable:
		return "stopped answering"
	default:
		return "restarted"
	}
}

func describeCompetition(result *pb.DirectionResult) string {
	if result.GetCompetingTraceCount() == 0 {
		return ""
	}
	return FormatCount(result.GetCompetingTraceCount(), "competing trace") + " shared the flow's packets"
}

// describeUnproven tells the marked packets without a proven state from the granted IDs that may never have been used.
// unproven_count includes both. It leaves out describedCount of them, the marked ones first.
func describeUnproven(result *pb.DirectionResult, describedCount uint32) string {
	settledCount := result.GetDeliveredCount() + result.GetLostCount() + result.GetDiscoveryCount()
	markedCount := min(result.GetUnprovenCount(), result.GetMarkedCount()-min(result.GetMarkedCount(), settledCount))
	var parts []string
	if markedCount > describedCount {
		parts = append(parts, fmt.Sprintf("%d unproven", markedCount-describedCount))
	}
	if grantedCount := result.GetUnprovenCount() - min(result.GetUnprovenCount(), max(markedCount, describedCount)); grantedCount > 0 {
		parts = append(parts, fmt.Sprintf("up to %d more marked and unproven", grantedCount))
	}
	return strings.Join(parts, ", ")
}

func compareSizes(site *pb.LossSite, result *pb.DirectionResult) string {
	if site.GetSizes().GetMaxBytes() == 0 {
		return ""
	}
	text := "lost packets had " + formatSizes(site.GetSizes())
	if passed := getPassedSizes(site, result); passed.GetMaxBytes() != 0 {
		text += ", delivered ones " + formatSizes(passed)
	}
	return text
}

func (w wording) summarizeDelivery(result *pb.DirectionResult) string {
	var ports, gateways []string
	for _, node := range result.GetNodes() {
		for _, exit := range listExits(node) {
			if exit.GetLink() == pb.Link_external_port {
				gateways = append(gateways, node.GetSwitchId())
			} else {
				ports = append(ports, exit.GetPort())
			}
		}
	}
	var exits []string
	portVerb, gatewayVerb := "reached ", "left the cloud at "
	if w.trace.GetVerdict().GetProbe() {
		portVerb, gatewayVerb = "reached the switch port of ", "reached the external port of "
	}
	if len(ports) > 0 {
		exits = append(exits, portVerb+listNames(ports, "NIC"))
	}
	if len(gateways) > 0 {
		exits = append(exits, gatewayVerb+listNames(gateways, "gateway"))
	}
	if len(exits) == 0 {
		exits = []string{"arrived"}
	}
	subject := fmt.Sprintf("all %d sampled packets", result.GetDeliveredCount())
	if result.GetDeliveredCount() == 1 {
		subject = "the only sampled packet"
	}
	subject += prefixIfSet(" ", w.formatPeriod(result.GetSamplePeriod()))
	return fmt.Sprintf("%s %s, which excludes independent loss of %s or more with 95%% confidence",
		subject, strings.Join(exits, " or "), formatRate(result.GetExcludedLossRate()))
}

// listNames lists up to three distinct names, and counts more than that as nouns.
func listNames(names []string, noun string) string {
	if names = slices.Compact(slices.Sorted(slices.Values(names))); len(names) > 3 {
		return FormatCount(len(names), noun)
	}
	return Sanitize(joinList(names))
}
