package explain

import (
	"fmt"
	"strings"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// Style selects how text is laid out. The zero value gives plain, unwrapped text.
type Style struct {
	// Color adds ANSI colors.
	Color bool
	// Width is the column at which prose is wrapped, or 0.
	Width int
}

var toneCodes = map[Tone]string{ToneMuted: "2", ToneDelivered: "32", ToneLoss: "1;31", ToneUnproven: "33"}

// Paint returns text in the color of tone.
func (s Style) Paint(tone Tone, text string) string {
	if !s.Color || toneCodes[tone] == "" || text == "" {
		return text
	}
	return "\x1b[" + toneCodes[tone] + "m" + text + "\x1b[0m"
}

// writeWrapped writes text after firstPrefix, and its continuation lines after nextPrefix, which is ASCII and as
// wide as firstPrefix.
func (s Style) writeWrapped(builder *strings.Builder, firstPrefix, nextPrefix string, tone Tone, text string) {
	const minTextWidth = 30
	lines := []string{text}
	if s.Width > 0 {
		lines = wrapWords(text, max(minTextWidth, s.Width-len(nextPrefix)))
	}
	prefix := firstPrefix
	for _, line := range lines {
		builder.WriteString(strings.TrimRight(prefix+s.Paint(tone, line), " ") + "\n")
		prefix = nextPrefix
	}
}

func wrapWords(text string, width int) []string {
	var lines []string
	line := ""
	for word := range strings.SplitSeq(text, " ") {
		if line != "" && len(line)+1+len(word) > width {
			lines, line = append(lines, line), ""
		}
		if line != "" {
			line += " "
		}
		line += word
	}
	return append(lines, line)
}

// FormatText returns trace in full: the verdict, the next step, the path of each direction and the facts.
func FormatText(trace *pb.Trace, style Style) string {
	var builder strings.Builder
	fmt.Fprintf(&builder, "Trace %s: %s\n\n", Sanitize(trace.GetId()), FormatSubject(trace))
	builder.WriteString(FormatVerdictText(trace, style) + "\n")
	style.writeFacts(&builder, "%-14s", ListFacts(trace))
	return builder.String()
}

func (s Style) writeFacts(builder *strings.Builder, labelFormat string, facts []Fact) {
	for _, fact := range facts {
		label := fmt.Sprintf(labelFormat, fact.Label)
		s.writeWrapped(builder, s.Paint(ToneMuted, label), strings.Repeat(" ", len(label)), ToneNeutral, fact.Value)
	}
}

// FormatVerdictText returns the lead of trace, its headline, its next step and the path of each direction.
func FormatVerdictText(trace *pb.Trace, style Style) string {
	verdict := trace.GetVerdict()
	if verdict == nil {
		return "RUNNING: no verdict yet.\n" + formatNotices(&pb.WatchTraceResponse{Trace: trace}, style)
	}
	var builder strings.Builder
	label := strings.ToUpper(strings.ReplaceAll(FormatStatus(trace), "_", " "))
	indent, lead := strings.Repeat(" ", max(len(label), len("Customer"))+2), FormatLead(trace)
	writeLine := func(tone Tone, label, text string) {
		style.writeWrapped(&builder, style.Paint(tone, label)+indent[len(label):], indent, ToneNeutral, text)
	}
	writeLine(GetOutcomeTone(verdict.GetOutcome()), label, lead.GetWhat())
	writeLine(ToneNeutral, "Where", lead.GetWhere())
	writeLine(ToneNeutral, "Action", lead.GetAction())
	writeLine(ToneNeutral, "Customer", lead.GetCustomer())
	builder.WriteString("\n")
	writeLine(ToneMuted, "Details", FormatHeadline(trace))
	writeLine(ToneMuted, "Next", FormatNextStep(trace))
	if lost := DescribeLostFlows(trace); lost != nil {
		style.writeLostFlows(&builder, lost)
	}
	for _, report := range DescribeUnderlay(trace) {
		builder.WriteString("\n" + report.Title + "\n")
		style.writeFacts(&builder, "  %-10s", report.Facts)
	}
	for _, path := range DescribePaths(trace) {
		builder.WriteString("\n" + formatPath(path, style))
	}
	return builder.String()
}

// FormatProgressText returns the provisional state of a running trace.
func FormatProgressText(update *pb.WatchTraceResponse, style Style) string {
	text := style.Paint(ToneUnproven, "PROVISIONAL") + "  " + FormatPhase(update.GetProgress()) + "; a missing packet is not yet a loss\n"
	text += formatNotices(update, style)
	for _, path := range DescribeProgress(update) {
		text += "\n" + formatPath(path, style)
	}
	return text
}

func formatNotices(update *pb.WatchTraceResponse, style Style) string {
	var builder strings.Builder
	for _, notice := range ListNotices(update, FlagNames) {
		style.writeRemarks(&builder, "", []Remark{{Tone: ToneUnproven, Text: "provisional: " + notice.Text}})
	}
	return builder.String()
}

func formatPath(path Path, style Style) string {
	var builder strings.Builder
	style.writeWrapped(&builder, "", "  ", ToneNeutral, path.Title+": "+path.Counts)
	switchWidth, flowWidth := len("switch"), len("flow packets")
	for _, hop := range path.Hops {
		switchWidth, flowWidth = max(switchWidth, len([]rune(hop.SwitchID))), max(flowWidth, len(hop.FlowCounts))
	}
	formatRow := func(hopNumber, switchID, arrived, left, flowCounts, residence string) string {
		if path.HasFlowCounts {
			residence = fmt.Sprintf("%-*s  %s", flowWidth, flowCounts, residence)
		}
		return strings.TrimRight(fmt.Sprintf("  %3s  %-*s  %5s  %5s  %s", hopNumber, switchWidth, switchID, arrived, left, residence), " ")
	}
	if len(path.Hops) > 0 {
		builder.WriteString(style.Paint(ToneMuted, formatRow("hop", "switch", "in", "out", "flow packets", "time in hop")) + "\n")
	}
	for _, hop := range path.Hops {
		if hop.SkippedCount > 0 {
			builder.WriteString("    :  " + FormatCount(hop.SkippedCount, "more hop") + " in the loop\n")
		}
		tone := ToneNeutral
		if hop.Node.GetLostCount() > 0 {
			tone = ToneLoss
		}
		builder.WriteString(style.Paint(tone, formatRow(fmt.Sprint(hop.Node.GetHopIndex()+1), hop.SwitchID,
			fmt.Sprint(hop.Node.GetArrivedCount()), fmt.Sprint(hop.Node.GetLeftCount()), hop.FlowCounts, hop.Residence)) + "\n")
		gutter := "       "
		if len(hop.Links) > 0 {
			gutter = "    |  "
		}
		style.writeRemarks(&builder, gutter, hop.Remarks)
		for _, link := range hop.Links {
			style.writeWrapped(&builder, "    v  ", gutter, ToneMuted, link.Text)
			style.writeRemarks(&builder, gutter, link.Remarks)
		}
	}
	style.writeRemarks(&builder, "  ", path.Remarks)
	if path.Timeline != nil && len(path.Timeline.Losses) > 0 {
		builder.WriteString("  " + drawTimeline(path.Timeline, style) + "\n")
		style.writeRemarks(&builder, "  ", path.Timeline.Losses)
	}
	return builder.String()
}

var periodSymbols = map[Tone]string{ToneLoss: "X", ToneUnproven: "?", ToneNeutral: ".", ToneMuted: " "}

// drawTimeline returns one symbol for each period, between the first and the last time.
func drawTimeline(timeline *Timeline, style Style) string {
	var symbols strings.Builder
	for _, period := range timeline.Periods {
		symbols.WriteString(style.Paint(period.Tone, periodSymbols[period.Tone]))
	}
	return fmt.Sprintf("%s [%s] %s UTC", timeline.Start, symbols.String(), timeline.End)
}

// toneMarkers make the tones visible without color.
var toneMarkers = map[Tone]string{ToneLoss: "X ", ToneUnproven: "? "}

func (s Style) writeRemarks(builder *strings.Builder, gutter string, remarks []Remark) {
	for _, remark := range remarks {
		marker := toneMarkers[remark.Tone]
		s.writeWrapped(builder, gutter+s.Paint(remark.Tone, marker), gutter+strings.Repeat(" ", len(marker)), remark.Tone, remark.Text)
	}
}
