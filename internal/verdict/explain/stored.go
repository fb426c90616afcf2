package explain

import (
	"cmp"
	"strings"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// BuildWording returns the wording to store with the verdict of trace, by the rules of this program, whose version is release.
// It reads only the verdict and the fields of trace that are fixed at the submission.
func BuildWording(trace *pb.Trace, release string) *pb.Wording {
	w := newVerdictWording(trace)
	built := &pb.Wording{Release: release, Summary: w.deriveSummary(), NextStep: w.deriveNextStep(FlagNames), Lead: w.deriveLead()}
	if outcomePrefixes[trace.GetVerdict().GetOutcome()] != "" {
		built.Headline = w.deriveHeadline()
	}
	if strings.Contains(built.GetNextStep(), "--") {
		built.FormNextStep = w.deriveNextStep(FormLabels)
	}
	return built
}

// SetWording fills in the lead, the summary and the next step of trace. It moves them out of trace.Wording, or derives them if that is nil.
func SetWording(trace *pb.Trace) {
	stored := trace.GetWording()
	if stored == nil {
		w := newVerdictWording(trace)
		trace.Lead, trace.Summary, trace.NextStep = w.deriveLead(), w.deriveSummary(), w.deriveNextStep(FlagNames)
		return
	}
	trace.Summary, trace.NextStep = cmp.Or(stored.GetSummary(), trace.GetSummary()), cmp.Or(stored.GetNextStep(), trace.GetNextStep())
	trace.Lead = getLead(trace)
	stored.Lead, stored.Summary, stored.NextStep = nil, "", ""
}

func getLead(trace *pb.Trace) *pb.Lead {
	if stored := cmp.Or(trace.GetWording().GetLead(), trace.GetLead()); stored != nil && trace.GetWording() != nil {
		return stored
	}
	return newVerdictWording(trace).deriveLead()
}

// FormatLead returns the verdict of trace in four lines, which are empty while it runs.
func FormatLead(trace *pb.Trace) *pb.Lead {
	lead := getLead(trace)
	return &pb.Lead{What: Sanitize(lead.GetWhat()), Where: Sanitize(lead.GetWhere()), Action: Sanitize(lead.GetAction()), Customer: Sanitize(lead.GetCustomer())}
}

// FormatSummary returns the verdict of trace in a few sentences, or "" while it runs. Like the other functions of this file,
// it returns the stored wording if trace has one.
func FormatSummary(trace *pb.Trace) string {
	if trace.GetWording() == nil {
		return newVerdictWording(trace).deriveSummary()
	}
	return Sanitize(cmp.Or(trace.GetWording().GetSummary(), trace.GetSummary()))
}

// FormatHeadline returns FormatSummary for display next to the outcome, which it does not repeat.
func FormatHeadline(trace *pb.Trace) string {
	if trace.GetWording() == nil {
		return newVerdictWording(trace).deriveHeadline()
	}
	return cmp.Or(Sanitize(trace.GetWording().GetHeadline()), FormatSummary(trace))
}

// FormatNextStep returns FormatNextStepWith for FlagNames.
func FormatNextStep(trace *pb.Trace) string { return FormatNextStepWith(trace, FlagNames) }

// FormatNextStepWith returns what to do about the verdict of trace, or "" while it runs. names is FlagNames or FormLabels.
func FormatNextStepWith(trace *pb.Trace, names OptionNames) string {
	switch stored := trace.GetWording(); {
	case stored == nil:
		return newVerdictWording(trace).deriveNextStep(names)
	case names == FormLabels && stored.GetFormNextStep() != "":
		return Sanitize(stored.GetFormNextStep())
	default:
		return Sanitize(cmp.Or(stored.GetNextStep(), trace.GetNextStep()))
	}
}
