// Package checker judges a lab run against the ledger. It shares no logic with the code that computes verdicts.
// README.md defines each check.
package checker

import (
	"fmt"
	"math"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/curiocloud/hoptrace/internal/lab/history"
	"github.com/curiocloud/hoptrace/internal/lab/ledger"
	"github.com/curiocloud/hoptrace/internal/lab/reference"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// Gate is a promise that no run may break. Its value is its key in the report.
type Gate string

// The gates.
const (
	WrongVerdict       Gate = "wrong_verdict_count"
	MissingVerdict     Gate = "missing_verdict_count"
	ChangedVerdict     Gate = "changed_verdict_count"
	DuplicateTrace     Gate = "duplicate_trace_count"
	NotLinearizable    Gate = "linearizability_violation_count"
	UnattachedRecord   Gate = "unattached_late_record_count"
	CapViolation       Gate = "cap_violation_count"
	UnmarkedPacketLost Gate = "unmarked_packets_lost_to_tracing"
	LeakedRule         Gate = "leaked_rule_count"
)

// Infinite is the wait and the excess of a miss.
const Infinite = time.Duration(math.MaxInt64)

// Finding is a violation of a gate.
type Finding struct {
	Gate Gate
	// Count is what the finding adds to the gate.
	Count int
	Cause string
}

// Result is the judgement of a run.
type Result struct {
	// Traces[i] belongs to History.Traces[i].
	Traces []TraceResult
	// Findings are those that belong to no single trace.
	Findings []Finding
	// markCounts counts the arrivals of marked packets by switch ID.
	markCounts map[string]*ledger.FlowCounts
}

// TraceResult is the judgement of one trace.
type TraceResult struct {
	Findings []Finding
	// SubmitTime is that of the first submission attempt, or 0 if there was none.
	SubmitTime ledger.Time
	// Acknowledged is false for a trace that no CreateTrace call confirmed.
	Acknowledged bool
	// HadRefusal reports that an attempt got a definite refusal, even if a later one was acknowledged.
	HadRefusal bool
	// AcknowledgementDelay is counted from the first submission attempt.
	AcknowledgementDelay time.Duration
	// VerdictDelay is the time from then until the verdict was readable, whatever it says, or Infinite.
	VerdictDelay time.Duration
	// IsIdle reports that the flow sends nothing and the trace has no probes.
	IsIdle bool
	// Outcome is unspecified without a verdict.
	Outcome   pb.Outcome
	Reference reference.Result
	// Answerable is that of Reference, unless the trace was refused or cancelled.
	Answerable bool
	// Miss says why an answerable trace counts as not answered. It is empty otherwise.
	Miss string
	// Wait and Excess are Infinite for a miss and without a verdict. Excess is 0 unless the trace is answerable.
	Wait, Excess time.Duration
	// Affected reports that a tracer fault hit the trace's path, owner or controller.
	Affected bool
	// TimerTracerWrong reports that a tracer which blames silence after a timeout would have named a healthy hop.
	// StreamingTimerTracerWrong is the same if the hops had sent each record at once.
	TimerTracerWrong, StreamingTimerTracerWrong bool
	// Marking lasts from the first mark to the last. It is zero if no packet was marked.
	Marking history.Span
	// LateRecords is the change in the number of records that wait at switches, in each second from Marking.Start on.
	LateRecords []int32
}

// IsLive reports whether the trace was acknowledged, and its flow has traffic and needs no dead switch.
func (r *TraceResult) IsLive() bool {
	return r.Acknowledged && !r.IsIdle && r.Reference.DeadSwitchID == ""
}

// IsAnswered reports whether an answerable trace is no miss, or any other trace has a conclusive outcome.
func (r *TraceResult) IsAnswered() bool {
	if r.Answerable {
		return r.Miss == ""
	}
	return r.Outcome != pb.Outcome_outcome_unspecified && r.Outcome != pb.Outcome_inconclusive
}

// Check judges h.
func Check(h *history.History) *Result {
	result := &Result{Traces: make([]TraceResult, len(h.Traces))}
	result.AddPart(h, ledger.Part{Count: 1})
	return result
}

// AddPart judges the traces of part, for which h.Ledger needs only the hops of part. Traces must have the length of
// h.Traces. After all parts, r is what Check returns for the whole ledger.
func (r *Result) AddPart(h *history.History, part ledger.Part) {
	index := history.NewIndex(h)
	listedByName := map[string][]history.ListedTrace{}
	for _, listed := range h.Listed {
		listedByName[listed.Name] = append(listedByName[listed.Name], listed)
	}
	earlierFindings := map[Finding]bool{}
	for _, finding := range r.Findings {
		earlierFindings[finding] = true
	}
	r.Findings = append(r.Findings, slices.DeleteFunc(checkRun(index), func(finding Finding) bool { return earlierFindings[finding] })...)
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for traceIndex, trace := range h.Traces {
		if !part.Contains(mark.Tag(trace.Final.GetTag())) {
			continue
		}
		group.Go(func() error {
			r.Traces[traceIndex] = checkTrace(index, trace, listedByName[trace.Name])
			return nil
		})
	}
	r.addMarkLoad(h.Ledger.Hops)
	_ = group.Wait() // No function of the group returns an error.
}

// traceCheck holds what the checks of one trace share.
type traceCheck struct {
	*truth
	index   *history.Index
	run     *history.Run
	trace   *history.Trace
	limits  history.Limits
	verdict *pb.Verdict
	// submitTime is the first attempt and storeTime the acknowledgement. readableTime is the first reply with a
	// verdict, or the end of the run.
	submitTime, storeTime, readableTime ledger.Time
	// hasControlFault reports that a fault hit the trace's collector or the store before the verdict was readable, so
	// that a message which a switch handed over may not have been used. hasAttachmentFault is the same until the end of
	// the attachment period.
	hasControlFault, hasAttachmentFault bool
	result                              TraceResult
}

func checkTrace(index *history.Index, trace *history.Trace, listed []history.ListedTrace) TraceResult {
	submission := trace.FindSubmission()
	if submission == nil {
		return TraceResult{Wait: Infinite, VerdictDelay: Infinite}
	}
	c := &traceCheck{
		truth: buildTruth(index, mark.Tag(trace.Final.GetTag())), index: index, run: &index.Run, trace: trace,
		limits: trace.ResolveLimits(), verdict: trace.Final.GetVerdict(),
		submitTime: submission.CallTime, storeTime: submission.CallTime, readableTime: index.Run.EndTime,
	}
	c.result.SubmitTime, c.result.HadRefusal = c.submitTime, slices.ContainsFunc(trace.Calls, isRefusal)
	if call := trace.FindFirstCall(isAcknowledgement, getReturnTime); call != nil {
		c.storeTime, c.result.Acknowledged, c.result.AcknowledgementDelay = call.ReturnTime, true, call.ReturnTime.Sub(c.submitTime)
	}
	if call := trace.FindFirstCall(func(call *history.Call) bool { return call.VerdictDigest != "" }, getReturnTime); call != nil {
		c.readableTime = call.ReturnTime
	}
	c.hasControlFault = c.isHitByControlFault(c.readableTime)
	c.hasAttachmentFault = c.isHitByControlFault(c.readableTime.Add(c.run.AttachmentPeriod))

	c.checkCalls(listed)
	c.checkCap()
	c.checkRules()
	if c.verdict != nil {
		c.result.Outcome = c.verdict.GetOutcome()
		if err := c.checkVerdict(); err != nil {
			c.addFinding(WrongVerdict, 1, "%v", err)
		}
		c.checkAttachment()
	}
	c.score()
	c.result.TimerTracerWrong = c.isTimerTracerWrong((*event).getHandoverTime)
	c.result.StreamingTimerTracerWrong = c.isTimerTracerWrong(c.newStreamingArrival())
	c.measureLoad()
	return c.result
}

func (c *traceCheck) addFinding(gate Gate, count int, format string, arguments ...any) {
	c.result.Findings = append(c.result.Findings, Finding{Gate: gate, Count: count, Cause: fmt.Sprintf(format, arguments...)})
}

func isAcknowledgement(call *history.Call) bool {
	return call.Method == history.CreateTrace && call.Status == history.StatusOK
}

func isRefusal(call history.Call) bool {
	return call.Method == history.CreateTrace && call.Status == history.StatusRefused
}

func getCallTime(call *history.Call) ledger.Time   { return call.CallTime }
func getReturnTime(call *history.Call) ledger.Time { return call.ReturnTime }

// checkRun applies the gates that concern no single trace.
func checkRun(index *history.Index) []Finding {
	var findings []Finding
	for _, switchLedger := range index.Ledger.Switches {
		lostCount := switchLedger.UnmarkedEnteredCount - min(switchLedger.UnmarkedEnteredCount, switchLedger.UnmarkedExitedCount)
		if lostCount+switchLedger.AlteredCount > 0 {
			findings = append(findings, Finding{UnmarkedPacketLost, int(lostCount + switchLedger.AlteredCount), fmt.Sprintf(
				"%s lost %d unmarked packets without a cause and altered %d", switchLedger.SwitchID, lostCount, switchLedger.AlteredCount)})
		}
	}
	missingCount := 0
	for _, trace := range index.Unjudged {
		if trace.AcknowledgementTime != 0 && trace.VerdictTime == 0 {
			missingCount++
		}
	}
	if missingCount > 0 {
		findings = append(findings, Finding{MissingVerdict, missingCount, fmt.Sprintf("%d unjudged traces have no verdict", missingCount)})
	}
	namesByTag, hasUnreadTrace := map[mark.Tag]string{}, false
	for _, trace := range index.Traces {
		if trace.Final == nil {
			hasUnreadTrace = hasUnreadTrace || !trace.IsRefused()
			continue
		}
		tag := mark.Tag(trace.Final.GetTag())
		if other, found := namesByTag[tag]; found {
			findings = append(findings, Finding{DuplicateTrace, 1, fmt.Sprintf("traces %s and %s share tag %d", other, trace.Name, tag)})
		}
		namesByTag[tag] = trace.Name
	}
	// The tag of a trace that no client could read is unknown.
	for _, hop := range index.Ledger.Hops {
		if _, isKnown := namesByTag[hop.Tag]; !isKnown && !hasUnreadTrace && hasMarks(hop) {
			findings = append(findings, Finding{CapViolation, 1, fmt.Sprintf("%s marked packets with tag %d, which no trace has", hop.SwitchID, hop.Tag)})
		}
	}
	return findings
}

func hasMarks(hop *ledger.Hop) bool {
	for _, detail := range hop.Details {
		if detail.Action == ledger.Marked {
			return true
		}
	}
	return false
}
