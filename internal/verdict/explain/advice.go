package explain

import (
	"slices"

	"github.com/curiocloud/hoptrace/flow"
	"github.com/curiocloud/hoptrace/internal/verdict/fact"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// The owners of an advice.
const (
	supportTeam         = "Support"
	switchOwner         = "Switch owner"
	underlayTeam        = "Underlay team"
	ruleOwner           = "Rule owner"
	tracerAdministrator = "hoptrace administrator"
	customer            = "Customer"
)

// advice is a next step. The lead of a verdict has owner and brief, or text if brief is empty.
type advice struct{ owner, brief, text string }

func getSiteOwner(site *pb.LossSite) string {
	if site.GetKind() == pb.SiteKind_before_hop {
		return underlayTeam
	}
	return switchOwner
}

// hasUnreportedCountedLoss reports whether the counts of result, which has no loss site, miss packets that cause does not account for.
func hasUnreportedCountedLoss(result *pb.DirectionResult, cause *pb.Uncertainty) bool {
	return len(result.GetLossSites()) == 0 && hasMissingCounts(result) && !isAboutMissingPackets(cause) && !cause.GetIsCausedByTracing() &&
		!slices.Contains([]pb.InconclusiveReason{pb.InconclusiveReason_unsampled_loss, pb.InconclusiveReason_transit_bound_exceeded}, cause.GetReason())
}

// describeCountedLoss returns a clause on the packets that the counts of result miss, and where most are missing.
func describeCountedLoss(result *pb.DirectionResult) string {
	location, missingCount := findMostMissing(result)
	if result.GetFlowCounts().GetMissingCount() == 0 {
		return Sanitize("flow counts miss " + FormatCount(missingCount, "packet") + " " + location)
	}
	return Sanitize(summarizeFlowCounts(result) + ", most " + location)
}

func hasEndedEarly(verdict *pb.Verdict) bool { return fact.IsEarlyEnd(verdict.GetEndCause()) }

// allowsProbe is false for a flow that a controller refuses with probe.
func allowsProbe(request *pb.TraceRequest) bool {
	selector, err := flow.SelectorFromProto(request.GetFlow())
	return !hasAnyProtocol(request) && (err != nil || selector.Source.IsSingleIP() && selector.Destination.IsSingleIP() && (!selector.Protocol.HasPorts() || selector.DestinationPort != 0))
}

// formatProbeOption returns the clause that offers a probe for purpose, or "" if the flow or its first hops allow none.
func (w wording) formatProbeOption(forward *pb.DirectionResult, purpose string) string {
	if !allowsProbe(w.trace.GetRequest()) || (w.advisesByObstacle() && !forward.GetCanProbe()) {
		return ""
	}
	return ", or with " + w.names.probe + prefixIfSet(" ", purpose)
}

func (w wording) suggestForNoTraffic(forward *pb.DirectionResult) advice {
	brief := "Check the flow's addresses, and rerun the trace while the customer sends this traffic."
	var step, translation string
	switch request := w.trace.GetRequest(); {
	case request.GetProbe():
		return advice{owner: supportTeam, text: "Check the flow's addresses, and rerun the trace."}
	case FormatFilter(request.GetFilter()) != "":
		step = "Rerun while such packets are sent, with a longer " + w.names.window + ", or without " + w.names.filter + "."
		if w.applies(fact.ExpectedExits) {
			brief = "Rerun without the filter, which selects only forward packets. For a download, swap source and destination instead."
			step += " The filter selects only forward packets: for the large packets of a download, swap source and destination."
		}
	case hasAnyProtocol(request) && !w.trace.GetInbound() && request.GetFlow().GetDestinationPort() == 0:
		return advice{owner: supportTeam, text: "Rerun the trace while the VM sends traffic. If packets may not reach it, read its drops, or trace them from the client."}
	case request.GetFlow() != nil && request.GetFlow().SourcePort != nil:
		brief = "Check the flow's addresses, and rerun the trace with * as the source port while the customer sends this traffic."
		step = "The source port may belong to a closed connection: rerun with * as the source port" + w.formatProbeOption(forward, "if the flow is idle") +
			". Check also that source and destination are not swapped."
	default:
		step = "Rerun while the flow is active" + w.formatProbeOption(forward, "to send synthetic packets along its path") + "."
	}
	if w.trace.GetInbound() {
		translation = "If the NIC does receive this flow, a load balancer or NAT may translate it on the way: trace it from the client's VM, with the address that the client uses."
	}
	if w.mayLackNeighbor() {
		step += " If the customer was sending, check `ip neighbor` in the guest and the port of its next hop: without an answer to ARP or neighbor discovery, a guest sends no packet."
	}
	return advice{supportTeam, brief, joinSentences(step, translation)}
}
