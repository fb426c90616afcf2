package explain

import (
	"fmt"
	"slices"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// Fact is a labelled property of a trace.
type Fact struct{ Label, Value string }

var endCauseWording = map[pb.EndCause]string{
	pb.EndCause_sample_complete:      "marking reached the cap or the window",
	pb.EndCause_total_loss:           "early, on proven total loss at one site",
	pb.EndCause_lasting_loss:         "early, on proven loss that went on",
	pb.EndCause_link_loss:            "early, on proven loss on a link",
	pb.EndCause_awaited_loss:         "early, on the proven loss that it waited for",
	pb.EndCause_path_unobservable:    "early, because the packets end at a switch that is down or on a link that carries no mark",
	pb.EndCause_write_refused:        "the store refused a write of the trace",
	pb.EndCause_deadline_reached:     "at the deadline",
	pb.EndCause_cancel_requested:     "cancelled",
	pb.EndCause_restored_from_backup: "the store was restored from a backup",
}

// FormatSubject returns the NIC and the flow of trace.
func FormatSubject(trace *pb.Trace) string {
	text := FormatPort(trace) + ", " + FormatSelection(trace.GetRequest())
	if trace.GetInbound() {
		text += " (inbound)"
	}
	return text
}

// FormatPort returns the traced NIC as "vm/nic".
func FormatPort(trace *pb.Trace) string {
	return Sanitize(trace.GetRequest().GetVm() + prefixIfSet("/", trace.GetRequest().GetNic()))
}

// ListFacts returns the circumstances of trace: who asked, its limits, how it ended and what it assumes.
func ListFacts(trace *pb.Trace) []Fact {
	var facts []Fact
	addFact := func(label, value string) {
		if value != "" {
			facts = append(facts, Fact{label, Sanitize(value)})
		}
	}
	request, verdict := trace.GetRequest(), trace.GetVerdict()
	addFact("Tenant", trace.GetTenant())
	addFact("Note", request.GetNote())
	addFact("Submitted", FormatTime(trace.GetSubmitTime().AsTime())+prefixIfSet(" by ", trace.GetSubmitter()))
	addFact("Limits", fmt.Sprintf("cap %s, %s marks/s, window %s, deadline %s",
		FormatCount(request.GetPacketCap(), "packet"), formatNumber(request.GetMarksPerSecond()),
		FormatDuration(request.GetWindow().AsDuration()), FormatDuration(request.GetDeadline().AsDuration())))
	if request.GetIsBatch() {
		addFact("Class", "batch: yields to interactive traces, and may mark below its rate")
	}
	if request.GetWaitForLoss() {
		addFact("Mode", "waits for loss: marks slowly until the flow counts show loss, then at the full rate")
	}
	if request.GetProbe() {
		addFact("Probes", "synthetic packets, discarded at the last switch: none reached a guest or left the cloud")
	}
	if verdict == nil {
		return facts
	}
	wait := max(0, trace.GetVerdictTime().AsTime().Sub(trace.GetSubmitTime().AsTime()))
	addFact("Ended", "after "+FormatDuration(wait)+prefixIfSet(": ", endCauseWording[verdict.GetEndCause()]))
	addFact("Assumes", describeAssumedDelay(verdict))
	if trace.GetEvidenceExpired() {
		addFact("Evidence", "removed at the end of its retention")
	}
	addFact("Late records", describeLateRecords(trace))
	return facts
}

// describeAssumedDelay gives the arrival_timeout of a named link, and otherwise the transit bound.
func describeAssumedDelay(verdict *pb.Verdict) string {
	for _, direction := range verdict.GetDirections() {
		for _, site := range direction.GetLossSites() {
			if timeout := site.GetArrivalTimeout(); timeout != nil {
				return "the underlay delivers a packet within " + FormatDuration(timeout.AsDuration()) + " or never"
			}
		}
	}
	if bound := verdict.GetTransitBound().AsDuration(); bound > 0 {
		return "the underlay delivers a packet within " + FormatDuration(bound) + " (the transit bound) or never"
	}
	return ""
}

func describeLateRecords(trace *pb.Trace) string {
	switch count := trace.GetLateRecordCount(); {
	case count == 0:
		return ""
	case trace.GetAttachmentFinished():
		return fmt.Sprintf("%d attached; they do not change the verdict", count)
	default:
		return fmt.Sprintf("%d attached so far; they do not change the verdict", count)
	}
}

// FormatPhase returns what a running trace is doing.
func FormatPhase(progress *pb.Progress) string {
	if slices.ContainsFunc(progress.GetNotices(), isCollectorOutage) {
		return "no collector reports on the trace"
	}
	switch progress.GetPhase() {
	case pb.Phase_arming_hops:
		return "arming hops"
	case pb.Phase_marking_packets:
		return "marking packets"
	case pb.Phase_awaiting_proof:
		return "waiting for records and watermarks"
	default:
		return "waiting for a collector's report"
	}
}
