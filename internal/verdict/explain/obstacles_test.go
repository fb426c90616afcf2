package explain

import (
	"testing"

	"github.com/curiocloud/hoptrace/internal/controller/redaction"
	"github.com/curiocloud/hoptrace/internal/verdict/proof"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func buildFormat5Trace(results ...*pb.DirectionResult) *pb.Trace {
	trace := buildTrace(results[0])
	trace.Verdict.FormatVersion, trace.Verdict.Directions, trace.Verdict.EndCause = 5, results, pb.EndCause_deadline_reached
	trace.Request = &pb.TraceRequest{Flow: &pb.Flow{Protocol: "tcp", SourceAddress: "10.0.1.5", DestinationAddress: "10.0.2.9", DestinationPort: new(uint32(443))}}
	return trace
}

func buildDeniedTrace(drop *pb.Drop) *pb.Trace {
	drop.Reason = pb.DropReason_acl_deny
	site := &pb.LossSite{Kind: pb.SiteKind_at_hop, SwitchId: "hv1", PacketCount: 3, Drop: drop}
	return buildFormat5Trace(&pb.DirectionResult{Outcome: pb.Outcome_denied, MarkedCount: 3, LostCount: 3, LossSites: []*pb.LossSite{site}})
}

func TestNoAdviceChangesADefaultDeny(t *testing.T) {
	for _, drop := range []*pb.Drop{{RuleId: "e2a84fcb", RuleName: "OVN ACL e2a84fcb"}, {IsRuleUnknown: true, RuleText: "ip drop"}, {RuleGroup: "OVN to-lport"}} {
		drop.IsDefaultDeny, drop.AllowGroups = true, "security group web, security group ssh"
		trace := buildDeniedTrace(drop)
		checkText(t, FormatSummary(trace), "no allow rule matched in security group web, security group ssh", true)
		checkText(t, FormatFinding(trace), "no allow rule", true)
		checkText(t, FormatNextStep(trace), "add an allow rule to one of security group web, security group ssh.", true)
		for _, phrase := range []string{"change", "look for", "e2a84fcb"} {
			checkText(t, FormatNextStep(trace), phrase, false)
		}
		hidden := buildDeniedTrace(redaction.HideRule(drop))
		for _, phrase := range []string{"change", "security group"} {
			checkText(t, FormatSummary(hidden)+FormatNextStep(hidden), phrase, false)
		}
	}
}

func TestRuleIsNamedAsItsOwnersToolDoes(t *testing.T) {
	const name = `iptables rule 1 of chain FORWARD in table filter, with the comment "ticket"`
	trace := buildDeniedTrace(&pb.Drop{RuleId: "2", RuleGroup: "ip filter FORWARD", RuleName: name})
	checkText(t, FormatSummary(trace), name, true)
	checkText(t, FormatNextStep(trace), "change "+name, true)
	checkText(t, FormatSummary(trace)+FormatNextStep(trace)+FormatFinding(trace), "rule 2", false)
}

func TestLeadHasTheTableAndChainOfAnNftablesRule(t *testing.T) {
	const name = "the nftables rule with handle 2 in chain bridge firewall forward"
	lead := FormatLead(buildDeniedTrace(&pb.Drop{RuleId: "2", RuleName: name + `, with the comment "no ping"`}))
	checkText(t, lead.GetWhere(), "refused by "+name+".", true)
	checkText(t, lead.GetAction(), "change "+name+", which hv1 enforces.", true)
}

func TestOnlyDiscardedRecordsAskForALowerRate(t *testing.T) {
	for _, detail := range []string{proof.DiscardedRecordsDetail, proof.UnknownOutcomeDetail, proof.UnobservedPathDetail, ""} {
		cause := &pb.Uncertainty{Reason: pb.InconclusiveReason_records_incomplete, SwitchId: "hv1", Detail: detail}
		nextStep := FormatNextStep(buildFormat5Trace(buildInconclusiveResult(pb.Direction_forward, cause)))
		checkText(t, nextStep, "hv1", true)
		checkText(t, nextStep, "--rate", detail == proof.DiscardedRecordsDetail)
		checkText(t, nextStep, "--deadline", detail == "")
	}
}

func TestProbesAreOfferedOnlyWhereTheFirstHopSendsThem(t *testing.T) {
	for _, canProbe := range []bool{false, true} {
		for _, reason := range []pb.InconclusiveReason{pb.InconclusiveReason_no_traffic, pb.InconclusiveReason_mark_unverified} {
			result := buildInconclusiveResult(pb.Direction_forward, &pb.Uncertainty{Reason: reason, SwitchId: "hv1"})
			result.CanProbe = canProbe
			checkText(t, FormatNextStep(buildFormat5Trace(result)), "--probe", canProbe)
		}
		notices := ListNotices(&pb.WatchTraceResponse{Trace: &pb.Trace{}, Progress: &pb.Progress{
			Notices: []*pb.Uncertainty{{Reason: pb.InconclusiveReason_no_traffic}}, Directions: []*pb.DirectionResult{{Direction: pb.Direction_forward, CanProbe: canProbe}},
		}}, FlagNames)
		checkText(t, notices[0].Text, "--probe", canProbe)
	}
}

func TestFirstHopThatCannotMarkIsNotTriedAgain(t *testing.T) {
	cause := &pb.Uncertainty{Reason: pb.InconclusiveReason_hop_not_armed, SwitchId: "hv1", IsUnsupported: true}
	checkText(t, FormatNextStep(buildFormat5Trace(buildInconclusiveResult(pb.Direction_forward, cause))), "a rerun from there cannot help", true)
}

func TestUnmarkableBuffersAskForNoLongerTrace(t *testing.T) {
	for _, reason := range []pb.InconclusiveReason{pb.InconclusiveReason_sample_incomplete, pb.InconclusiveReason_unsampled_loss} {
		for _, unmarkableCount := range []uint64{0, 537900} {
			result := buildInconclusiveResult(pb.Direction_forward, &pb.Uncertainty{Reason: reason, SwitchId: "hv1"})
			result.MatchedCount, result.UnmarkableCount = 537960, unmarkableCount
			nextStep := FormatNextStep(buildFormat5Trace(result))
			checkText(t, nextStep, "segmentation offload", unmarkableCount > 0)
			checkText(t, nextStep, "longer --", unmarkableCount == 0)
		}
	}
}

func TestNoLossAsksForChecksumsBeforeTheFirewall(t *testing.T) {
	reply := buildInconclusiveResult(pb.Direction_reply, &pb.Uncertainty{Reason: pb.InconclusiveReason_no_traffic})
	trace := buildFormat5Trace(&pb.DirectionResult{Outcome: pb.Outcome_no_loss, MarkedCount: 9, DeliveredCount: 9}, reply)
	checkText(t, "^"+FormatNextStep(trace), "^Payloads and checksums were not checked", true)
	trace.Verdict.FormatVersion = 0
	checkText(t, FormatNextStep(trace), "checksum", false)
}

func TestAdviceBeginsWhereMostPacketsAreMissing(t *testing.T) {
	makeCounts := func(missingCount uint64) *pb.FlowCounts {
		return &pb.FlowCounts{Coverage: pb.CountCoverage_counts_complete, EnteredCount: 27000, MissingCount: missingCount}
	}
	// The shaper of hv2 drops 376 packets, and the link back to hv1 misses one.
	buildForward := func() *pb.DirectionResult {
		result := buildInconclusiveResult(pb.Direction_forward, &pb.Uncertainty{Reason: pb.InconclusiveReason_unsampled_loss, SwitchId: "hv2"})
		result.Nodes, result.FlowCounts = []*pb.PathNode{{SwitchId: "hv1"}, {SwitchId: "hv2", FlowCounts: makeCounts(376)}}, makeCounts(376)
		return result
	}
	cause := &pb.Uncertainty{Reason: pb.InconclusiveReason_records_incomplete, SwitchId: "hv2", LastSeenSwitchId: "hv2", PacketCount: 2}
	reply := buildInconclusiveResult(pb.Direction_reply, cause)
	reply.Uncertainties, reply.Nodes, reply.Edges = []*pb.Uncertainty{cause}, []*pb.PathNode{{SwitchId: "hv2"}, {SwitchId: "hv1"}}, []*pb.PathEdge{{ToNodeIndex: 1, FlowCounts: makeCounts(1)}}
	trace := buildFormat5Trace(buildForward(), reply)
	checkText(t, "^"+FormatNextStep(trace), "^Look first at hv2", true)
	checkText(t, FormatNextStep(trace), "Look first between", false)
	checkText(t, "^"+FormatSummary(trace), "^Forward: ", true)

	// The one packet is a marked one, on the link before the shaper.
	forward := buildForward()
	forward.Outcome, forward.Cause, forward.Edges = pb.Outcome_dropped, nil, []*pb.PathEdge{{ToNodeIndex: 1, FlowCounts: makeCounts(1)}}
	forward.LossSites = []*pb.LossSite{{Kind: pb.SiteKind_before_hop, PreviousSwitchId: "hv1", SwitchId: "hv2", PacketCount: 1}}
	checkText(t, "^"+FormatNextStep(buildFormat5Trace(forward)), "^Look first at hv2, where the flow counts miss 376 packets", true)
}
