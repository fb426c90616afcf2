package explain

import (
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/flow"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// Tone is the meaning of a piece of text, from which a renderer chooses its color.
type Tone string

// The tones. ToneLoss is used only for proven loss.
const (
	ToneNeutral   Tone = "neutral"
	ToneMuted     Tone = "muted"
	ToneDelivered Tone = "delivered"
	ToneLoss      Tone = "loss"
	ToneUnproven  Tone = "unproven"
)

// GetOutcomeTone returns the tone of outcome.
func GetOutcomeTone(outcome pb.Outcome) Tone {
	switch outcome {
	case pb.Outcome_denied, pb.Outcome_dropped:
		return ToneLoss
	case pb.Outcome_no_loss:
		return ToneDelivered
	case pb.Outcome_inconclusive:
		return ToneUnproven
	default:
		return ToneNeutral
	}
}

// Remark is a statement about a hop or a link.
type Remark struct {
	Tone Tone
	Text string
	// Label is the statement in a few words, for a drawing. It may be empty.
	Label string
}

// Hop describes one node of a path.
type Hop struct {
	Node *pb.PathNode
	// NodeIndex is the index of Node in its DirectionResult.
	NodeIndex int
	SwitchID  string
	// Residence is the mean time in the hop, or "".
	Residence string
	// FlowCounts gives the flow's packets, marked or not, that entered the hop and that are missing. See Path.HasFlowCounts.
	FlowCounts string
	Remarks    []Remark
	// Links are the edges that leave the hop.
	Links []Link
	// SkippedCount is the number of nodes before this one that repeat a loop and are left out.
	SkippedCount int
}

// Link describes one edge of a path.
type Link struct {
	Edge *pb.PathEdge
	// Text has the link's counts and its transit time.
	Text    string
	Remarks []Remark
}

// Path describes one direction.
type Path struct {
	Result *pb.DirectionResult
	// Title is "Forward" or "Reply".
	Title string
	// Counts gives the states of the marked packets.
	Counts string
	Hops   []Hop
	// Remarks concern the direction as a whole.
	Remarks []Remark
	// IsLeading says that the headline begins with this direction.
	IsLeading bool
	// HasFlowCounts is false for probes, and for a verdict from before flow counters.
	HasFlowCounts bool
	// Timeline is nil if the verdict has none.
	Timeline *Timeline
}

// DescribePaths words each direction of the verdict of trace that has a path to show.
func DescribePaths(trace *pb.Trace) []Path {
	verdict := trace.GetVerdict()
	paths, leading := wording{trace: trace}.describePaths(verdict.GetDirections(), verdict.GetProbe()), listDirections(verdict)[0].result
	for index := range paths {
		paths[index].IsLeading = paths[index].Result == leading
	}
	return paths
}

// DescribeProgress words each direction of a running trace.
func DescribeProgress(update *pb.WatchTraceResponse) []Path {
	return wording{trace: update.GetTrace()}.describePaths(update.GetProgress().GetDirections(), update.GetTrace().GetRequest().GetProbe())
}

func (w wording) describePaths(results []*pb.DirectionResult, isProbe bool) []Path {
	var paths []Path
	for _, result := range results {
		if len(result.GetNodes()) > 0 && !hasNoReplies(result) && !hasUnmarkableReplies(result) {
			paths = append(paths, w.describePath(result, isProbe))
		}
	}
	return paths
}

func (w wording) describePath(result *pb.DirectionResult, isProbe bool) Path {
	path := Path{
		Result: result, Title: capitalize(result.GetDirection().String()), Counts: describeCounts(result),
		HasFlowCounts: hasFlowCounts(result) && !isProbe, Timeline: w.describeTimeline(result),
	}
	if path.HasFlowCounts && !omitsLoss(result.GetFlowCounts(), result.GetLostCount()) {
		path.Counts = joinClauses(path.Counts, w.summarizePathCounts(result))
	}
	nodes, outliers := result.GetNodes(), listOutlierDelays(result)
	hops := make([]Hop, len(nodes))
	for index, node := range nodes {
		hops[index] = w.describeHop(node, index, isProbe)
		hops[index].Remarks = append(hops[index].Remarks, listAnomalies(outliers, newHopDelay(node), node.GetFlowCounts(), node.GetLostCount())...)
	}
	arrivalLinks := make([][]pb.Link, len(nodes))
	for _, edge := range result.GetEdges() {
		if from, to := int(edge.GetFromNodeIndex()), int(edge.GetToNodeIndex()); from < len(nodes) && to < len(nodes) {
			transit := newLinkDelay(edge, nodes[from], nodes[to])
			hops[from].Links = append(hops[from].Links, Link{
				Edge: edge, Text: w.describeEdge(transit, path.HasFlowCounts), Remarks: listAnomalies(outliers, transit, edge.GetFlowCounts(), edge.GetLostCount()),
			})
			arrivalLinks[to] = append(arrivalLinks[to], edge.GetLink())
		}
	}
	for index := range hops {
		hops[index].noteEncapsulationChanges(arrivalLinks[index])
	}
	headlineGroups := listGroups(result)
	for _, site := range result.GetLossSites() {
		for _, part := range splitSite(result, site) {
			remark := w.describeSite(part.site, result)
			if !slices.ContainsFunc(headlineGroups, func(group packetGroup) bool { return group.site == site }) {
				remark.Text += ". " + Sanitize(w.suggestForSite(site, result).text)
			}
			if !attachSite(hops, part, remark) {
				path.Remarks = append(path.Remarks, remark)
			}
		}
	}
	if loop := formatLoop(result); loop != "" {
		path.Remarks = append(path.Remarks, Remark{Tone: ToneLoss, Text: "forwarding loop: " + loop})
	}
	for _, cause := range result.GetUncertainties() {
		path.Remarks = append(path.Remarks, Remark{Tone: ToneUnproven, Text: cause.GetReason().String() + ": " + w.describeUncertainty(result, cause)})
	}
	for _, interruption := range result.GetInterruptions() {
		path.Remarks = append(path.Remarks, Remark{Tone: ToneUnproven, Text: w.describeInterruption(interruption)})
	}
	if result.GetDiscoveryCount() > 0 {
		path.Remarks = append(path.Remarks, Remark{Tone: ToneMuted, Text: FormatCount(result.GetDiscoveryCount(), "discovery packet") +
			", marked before the path was armed or around a restart: counted against the cap, not part of the sample"})
	}
	path.Hops = collapseLoop(hops, result.GetLoopSwitchIds())
	return path
}

func describeCounts(result *pb.DirectionResult) string {
	text := fmt.Sprintf("%d marked", result.GetMarkedCount())
	if result.GetMatchedCount() > uint64(result.GetMarkedCount()) {
		text += fmt.Sprintf(" of %d matching", result.GetMatchedCount())
	}
	text += fmt.Sprintf(", %d delivered", result.GetDeliveredCount())
	if result.GetOutcome() == pb.Outcome_outcome_unspecified {
		return text + " so far"
	}
	text += fmt.Sprintf(", %d lost", result.GetLostCount())
	text += prefixIfSet(", ", describeUnproven(result, 0))
	if result.GetDiscoveryCount() > 0 {
		text += fmt.Sprintf(", %d discovery", result.GetDiscoveryCount())
	}
	return text
}

func (w wording) describeHop(node *pb.PathNode, nodeIndex int, isProbe bool) Hop {
	hop := Hop{
		Node: node, NodeIndex: nodeIndex, SwitchID: Sanitize(node.GetSwitchId()),
		Residence: newHopDelay(node).formatTimes(), FlowCounts: w.formatSectionCounts(node.GetFlowCounts(), node.GetLostCount()),
	}
	addLabelled := func(tone Tone, text, label string) {
		hop.Remarks = append(hop.Remarks, Remark{tone, Sanitize(text), Sanitize(label)})
	}
	addRemark := func(tone Tone, text string) { addLabelled(tone, text, text) }
	if node.GetEntryPort() != "" {
		addRemark(ToneNeutral, "from "+node.GetEntryPort())
	}
	for _, rewrite := range describeRewrites(node) {
		addLabelled(ToneNeutral, rewrite, strings.Join(strings.Fields(rewrite)[:2], " "))
	}
	for _, exit := range listExits(node) {
		switch count := exit.GetDeliveredCount(); {
		case isProbe:
			text := FormatCount(count, "probe") + " reached the port"
			addLabelled(ToneDelivered, text+" "+exit.GetPort()+", and ended there", text)
		case exit.GetLink() == pb.Link_external_port:
			addRemark(ToneDelivered, fmt.Sprintf("%d left the cloud", count))
		default:
			addLabelled(ToneDelivered, fmt.Sprintf("%d delivered to %s", count, exit.GetPort()), fmt.Sprintf("%d to %s", count, exit.GetPort()))
		}
	}
	if state := describeState(node.GetState()); state != "" {
		addRemark(ToneUnproven, state)
	}
	if node.GetRestarted() {
		addRemark(ToneUnproven, "restarted or lost its trace rule")
	}
	if node.GetGapRecordCount() > 0 {
		addRemark(ToneUnproven, "gap of "+FormatCount(node.GetGapRecordCount(), "record"))
	}
	return hop
}

func describeState(state pb.ArmState) string {
	switch state {
	case pb.ArmState_arming:
		return "not yet armed"
	case pb.ArmState_refused:
		return "refused the trace rule"
	case pb.ArmState_unreachable:
		return "agent unreachable"
	default:
		return ""
	}
}

func isRewriting(node *pb.PathNode) bool {
	return node.GetFlowIn() != nil && node.GetFlowOut() != nil && !proto.Equal(node.GetFlowIn(), node.GetFlowOut())
}

func describeRewrites(node *pb.PathNode) []string {
	if !isRewriting(node) {
		return nil
	}
	before, beforeError := flow.SelectorFromProto(node.GetFlowIn())
	after, afterError := flow.SelectorFromProto(node.GetFlowOut())
	if beforeError != nil || afterError != nil || before.Protocol != after.Protocol {
		return []string{"rewrites flow " + FormatFlow(node.GetFlowIn()) + " to " + FormatFlow(node.GetFlowOut())}
	}
	var rewrites []string
	beforeSource, beforeDestination := splitEndpoints(before)
	afterSource, afterDestination := splitEndpoints(after)
	if beforeSource != afterSource {
		rewrites = append(rewrites, "rewrites source "+beforeSource+" to "+afterSource)
	}
	if beforeDestination != afterDestination {
		rewrites = append(rewrites, "rewrites destination "+beforeDestination+" to "+afterDestination)
	}
	return rewrites
}

func splitEndpoints(selector flow.Selector) (source, destination string) {
	fields := strings.Fields(selector.String())
	return fields[1], fields[3]
}

func (w wording) describeEdge(transit delay, includesFlowCounts bool) string {
	edge := transit.edge
	text := fmt.Sprintf("%s to %s: %d sent", GetLinkName(edge.GetLink()), Sanitize(transit.switchID), edge.GetSentCount())
	if edge.GetArrivedCount() != edge.GetSentCount() {
		text += fmt.Sprintf(", %d seen there", edge.GetArrivedCount())
	}
	if includesFlowCounts {
		text += "; flow " + w.formatSectionCounts(edge.GetFlowCounts(), edge.GetLostCount())
	}
	return joinClauses(text, prefixIfSet("took ", transit.formatTimes()))
}

// listAnomalies returns remarks on the hop or link of measured, if it is among outliers or if only its counts show loss.
func listAnomalies(outliers []delay, measured delay, counts *pb.FlowCounts, lostCount uint32) []Remark {
	var remarks []Remark
	if slices.ContainsFunc(outliers, func(outlier delay) bool { return outlier.node == measured.node && outlier.edge == measured.edge }) {
		remarks = append(remarks, Remark{ToneUnproven, "delay of " + measured.formatTimes(), FormatDuration(measured.mean) + " delay"})
	}
	if counts.GetMissingCount() > 0 && lostCount == 0 {
		remarks = append(remarks, Remark{ToneUnproven, "flow counts show " + formatMissing(counts), fmt.Sprintf("%d missing", counts.GetMissingCount())})
	}
	return remarks
}

func (h *Hop) noteEncapsulationChanges(arrivalLinks []pb.Link) {
	for _, link := range h.Links {
		if len(arrivalLinks) == 0 || slices.Contains(arrivalLinks, link.Edge.GetLink()) {
			continue
		}
		remark := Remark{Tone: ToneNeutral, Text: "changes " + GetLinkName(arrivalLinks[0]) + " to " + GetLinkName(link.Edge.GetLink())}
		if !slices.Contains(h.Remarks, remark) {
			h.Remarks = append(h.Remarks, remark)
		}
	}
}

func (w wording) describeSite(site *pb.LossSite, result *pb.DirectionResult) Remark {
	if count := site.GetUnmarkedPacketCount(); count > 0 {
		return Remark{ToneLoss, formatUnmarkedLoss(site), fmt.Sprintf("%d unmarked %s: %s", count, getSiteVerb(site), labelSite(site))}
	}
	text := fmt.Sprintf("%d %s", site.GetPacketCount(), FormatSite(site)) + prefixIfSet(", ", w.formatSiteTimes(result, site))
	if !proto.Equal(site.GetSizes(), result.GetDeliveredSizes()) &&
		(result.GetDeliveredSizes().GetMaxBytes() != 0 || site.GetDrop().GetReason() == pb.DropReason_mtu_exceeded) {
		text += prefixIfSet("; ", compareSizes(site, result))
	}
	return Remark{ToneLoss, text, fmt.Sprintf("%d %s: %s", site.GetPacketCount(), getSiteVerb(site), labelSite(site))}
}

// collapseLoop leaves out the repeated visits to the switches of a loop at which no packet is lost or delivered.
func collapseLoop(hops []Hop, loopSwitchIDs []string) []Hop {
	var kept []Hop
	visited := map[string]bool{}
	skippedCount := 0
	for _, hop := range hops {
		switchID := hop.Node.GetSwitchId()
		hasLinkLoss := slices.ContainsFunc(hop.Links, func(link Link) bool { return link.Edge.GetLostCount() > 0 })
		if visited[switchID] && slices.Contains(loopSwitchIDs, switchID) && len(hop.Links) > 0 &&
			hop.Node.GetLostCount() == 0 && hop.Node.GetDeliveredCount() == 0 && !hasLinkLoss {
			skippedCount++
			continue
		}
		visited[switchID] = true
		hop.SkippedCount, skippedCount = skippedCount, 0
		kept = append(kept, hop)
	}
	return kept
}
