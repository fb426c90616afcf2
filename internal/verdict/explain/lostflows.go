package explain

import (
	"fmt"
	"net/url"
	"strings"

	"github.com/curiocloud/hoptrace/flow"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// LostFlowsTitle precedes the flows of DescribeLostFlows.
const LostFlowsTitle = "Flows that lost packets"

// LostFlow is a flow of a wildcard that lost packets.
type LostFlow struct {
	// Flow includes the trace's filter. Loss says how many packets were lost, and where.
	Flow, Loss string
	// Command traces the flow by itself. FormURL is the path of the page's form for that.
	Command, FormURL string
}

// LostFlows is the flows of a wildcard that lost packets, most first in each direction.
type LostFlows struct {
	Flows []LostFlow
	// Omission counts the lost packets that no flow has, or is empty.
	Omission string
}

// DescribeLostFlows returns nil if the verdict of trace lists no flow.
func DescribeLostFlows(trace *pb.Trace) *LostFlows {
	var described LostFlows
	var omittedCount int64
	request := trace.GetRequest()
	for _, result := range trace.GetVerdict().GetDirections() {
		omittedCount += int64(result.GetLostCount())
		for _, lost := range result.GetLostFlows() {
			if int(lost.GetSiteIndex()) >= len(result.GetLossSites()) {
				continue
			}
			omittedCount -= int64(lost.GetLostCount())
			site, selection := result.GetLossSites()[lost.GetSiteIndex()], FormatSelection(&pb.TraceRequest{Flow: lost.GetFlow(), Filter: request.GetFilter()})
			loss := fmt.Sprintf("%d of %s %s %s", lost.GetLostCount()-lost.GetOtherSiteCount(), FormatCount(lost.GetMarkedCount(), "sampled "+getPacketNoun(result)),
				getSiteVerb(site), FormatSiteLocation(site))
			if lost.GetOtherSiteCount() > 0 {
				loss += fmt.Sprintf(", and %d lost elsewhere", lost.GetOtherSiteCount())
			}
			described.Flows = append(described.Flows, LostFlow{
				Flow:    selection,
				Loss:    Sanitize(loss),
				Command: FormatTraceCommand(request.GetVm(), request.GetNic(), selection),
				FormURL: "/?" + url.Values{"vm": {request.GetVm()}, "nic": {request.GetNic()}, "flow": {selection}}.Encode(),
			})
		}
	}
	if len(described.Flows) == 0 {
		return nil
	}
	if omittedCount > 0 {
		described.Omission = "Not listed: " + FormatCount(uint64(omittedCount), "other lost packet") + "."
	}
	return &described
}

// FormatTraceCommand returns the shell command that traces flowText at a NIC. It omits an empty value.
func FormatTraceCommand(vm, nic, flowText string) string {
	command := "hoptrace trace"
	for _, option := range [][2]string{{"vm", vm}, {"nic", nic}, {"flow", flowText}} {
		if option[1] != "" {
			command += fmt.Sprintf(" --%s '%s'", option[0], strings.ReplaceAll(Sanitize(option[1]), "'", `'\''`))
		}
	}
	return command
}

func (s Style) writeLostFlows(builder *strings.Builder, lost *LostFlows) {
	builder.WriteString("\n" + LostFlowsTitle + "\n")
	for _, listed := range lost.Flows {
		s.writeWrapped(builder, "  ", "  ", ToneLoss, listed.Flow+": "+listed.Loss)
		builder.WriteString("    " + listed.Command + "\n")
	}
	if lost.Omission != "" {
		builder.WriteString("  " + lost.Omission + "\n")
	}
}

func writeMarkdownLostFlows(builder *strings.Builder, lost *LostFlows) {
	var rows [][]string
	for _, listed := range lost.Flows {
		rows = append(rows, []string{listed.Flow, listed.Loss})
	}
	fmt.Fprintf(builder, "**%s.**%s\n\n%s\n", LostFlowsTitle, prefixIfSet(" ", lost.Omission), FormatMarkdownTable([]string{"Flow", "Loss"}, rows))
}

// isWholeNIC reports whether request traces all that a NIC sends.
func isWholeNIC(request *pb.TraceRequest) bool {
	return request.GetFlow() == nil && request.GetVm() != ""
}

func hasAnyProtocol(request *pb.TraceRequest) bool {
	return isWholeNIC(request) || request.GetFlow().GetProtocol() == flow.AnyProtocolName
}

// describeAnyProtocolScope says which traffic a trace of any protocol covers. It returns "" for another trace.
func (w wording) describeAnyProtocolScope() string {
	const smallFlows = "A flow with a small share of the packets may have none in the sample."
	switch request := w.trace.GetRequest(); {
	case !hasAnyProtocol(request):
		return ""
	case w.trace.GetInbound():
		return smallFlows
	case isWholeNIC(request):
		return "The trace is of the unicast packets that " + FormatPort(w.trace) + " sent from its addresses in the inventory; traffic to it is covered only as replies to those. " + smallFlows
	default:
		return "The trace is of packets that " + FormatPort(w.trace) + " sent; traffic to it is covered only as replies to those. " + smallFlows
	}
}
