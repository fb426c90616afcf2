package explain

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// markdownSyntax matches what starts inline markup, HTML, an entity, a table cell, a mention, an issue reference,
// math or an automatic link. An underscore between letters or digits is literal in CommonMark, and is kept.
var markdownSyntax = regexp.MustCompile("[\\\\`*\\[\\]<&|~#@$]|\\b_+|_+\\b|://|(?i:www\\.)")

// EscapeMarkdown returns text, sanitized, so that it renders literally within a line of Markdown.
func EscapeMarkdown(text string) string {
	return markdownSyntax.ReplaceAllStringFunc(Sanitize(text), func(match string) string {
		var builder strings.Builder
		for _, character := range match {
			if character != 'w' && character != 'W' {
				builder.WriteByte('\\')
			}
			builder.WriteRune(character)
		}
		return builder.String()
	})
}

// FormatMarkdownTable returns a table whose cells are escaped.
func FormatMarkdownTable(header []string, rows [][]string) string {
	var builder strings.Builder
	writeRow := func(cells []string) {
		for _, cell := range cells {
			builder.WriteString("| " + EscapeMarkdown(cell) + " ")
		}
		builder.WriteString("|\n")
	}
	writeRow(header)
	builder.WriteString(strings.Repeat("|---", len(header)) + "|\n")
	for _, row := range rows {
		writeRow(row)
	}
	return builder.String()
}

// FormatMarkdown returns trace as a summary for a ticket.
func FormatMarkdown(trace *pb.Trace) string { return FormatMarkdownWith(trace, FlagNames) }

// FormatMarkdownWith takes names as FormatNextStepWith does.
func FormatMarkdownWith(trace *pb.Trace, names OptionNames) string {
	var builder strings.Builder
	fmt.Fprintf(&builder, "### Trace %s: %s\n\n", EscapeMarkdown(trace.GetId()), FormatStatus(trace))
	fmt.Fprintf(&builder, "**Flow:** %s\n\n", EscapeMarkdown(FormatSubject(trace)))
	if trace.GetVerdict() != nil {
		lead := FormatLead(trace)
		fmt.Fprintf(&builder, "- **What:** %s\n- **Where:** %s\n- **Action:** %s\n- **Customer:** %s\n\n",
			EscapeMarkdown(lead.GetWhat()), EscapeMarkdown(lead.GetWhere()), EscapeMarkdown(lead.GetAction()), EscapeMarkdown(lead.GetCustomer()))
		fmt.Fprintf(&builder, "**Verdict:** %s\n\n**Next step:** %s\n\n", EscapeMarkdown(FormatSummary(trace)), EscapeMarkdown(FormatNextStepWith(trace, names)))
	}
	for _, notice := range ListNotices(&pb.WatchTraceResponse{Trace: trace}, names) {
		fmt.Fprintf(&builder, "**Provisional:** %s\n\n", EscapeMarkdown(notice.Text))
	}
	if lost := DescribeLostFlows(trace); lost != nil {
		writeMarkdownLostFlows(&builder, lost)
	}
	for _, report := range DescribeUnderlay(trace) {
		fmt.Fprintf(&builder, "**%s**\n\n%s\n", EscapeMarkdown(report.Title), formatMarkdownFacts(report.Facts))
	}
	for _, path := range DescribePaths(trace) {
		writeMarkdownPath(&builder, path)
	}
	return builder.String() + formatMarkdownFacts(ListFacts(trace))
}

func formatMarkdownFacts(facts []Fact) string {
	var builder strings.Builder
	for _, fact := range facts {
		fmt.Fprintf(&builder, "- %s: %s\n", fact.Label, EscapeMarkdown(fact.Value))
	}
	return builder.String()
}

func writeMarkdownPath(builder *strings.Builder, path Path) {
	var rows [][]string
	for _, hop := range path.Hops {
		if hop.SkippedCount > 0 {
			rows = append(rows, []string{"...", "", "", "", "", "", FormatCount(hop.SkippedCount, "more hop") + " in the loop"})
		}
		var remarks []string
		for _, remark := range hop.ListRemarks() {
			remarks = append(remarks, remark.Text)
		}
		rows = append(rows, []string{fmt.Sprint(hop.Node.GetHopIndex() + 1), hop.SwitchID,
			fmt.Sprint(hop.Node.GetArrivedCount()), fmt.Sprint(hop.Node.GetLeftCount()), hop.FlowCounts, hop.Residence, strings.Join(remarks, "; ")})
	}
	rows = slices.Insert(rows, 0, []string{"Hop", "Switch", "In", "Out", "Flow packets", "Time in hop", "Events"})
	if !path.HasFlowCounts {
		const flowCountsColumn = 4
		for index, row := range rows {
			rows[index] = slices.Delete(row, flowCountsColumn, flowCountsColumn+1)
		}
	}
	fmt.Fprintf(builder, "**%s:** %s\n\n%s\n", path.Title, path.Counts, FormatMarkdownTable(rows[0], rows[1:]))
	if path.Timeline != nil && len(path.Timeline.Losses) > 0 {
		fmt.Fprintf(builder, "Timeline: `%s`\n\n", drawTimeline(path.Timeline, Style{}))
		for _, remark := range path.Timeline.Losses {
			fmt.Fprintf(builder, "- %s\n", EscapeMarkdown(remark.Text))
		}
		builder.WriteString("\n")
	}
	for _, remark := range path.Remarks {
		fmt.Fprintf(builder, "%s\n\n", EscapeMarkdown(remark.Text))
	}
}

// ListRemarks returns the remarks of h, followed by each of its links with the link's remarks.
func (h Hop) ListRemarks() []Remark {
	remarks := append([]Remark(nil), h.Remarks...)
	for _, link := range h.Links {
		remarks = append(append(remarks, Remark{Tone: ToneMuted, Text: link.Text}), link.Remarks...)
	}
	return remarks
}
