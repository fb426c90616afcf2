package explain

import (
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/internal/testutil/apitest"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func listWordings(trace *pb.Trace) [4]string {
	return [4]string{FormatSummary(trace), FormatHeadline(trace), FormatNextStep(trace), FormatNextStepWith(trace, FormLabels)}
}

func TestStoredVerdictKeepsTheWordingOfItsRelease(t *testing.T) {
	trace := proto.CloneOf(apitest.GetExample("no-loss"))
	trace.Wording = &pb.Wording{Release: "0.0.1", Summary: "Old summary.", Headline: "Old headline.", NextStep: "Old \x1b step.", FormNextStep: "Old form."}
	expected := [4]string{"Old summary.", "Old headline.", `Old \x1b step.`, "Old form."}
	for range 2 {
		if SetWording(trace); listWordings(trace) != expected || trace.GetSummary() != expected[0] {
			t.Errorf("wordings = %q and summary = %q, expected %q", listWordings(trace), trace.GetSummary(), expected)
		}
	}
	if text := FormatText(trace, Style{}) + FormatMarkdown(trace); !strings.Contains(text, expected[0]) || !strings.Contains(text, expected[1]) {
		t.Errorf("the text and the Markdown lack the stored wording:\n%s", text)
	}
}

func TestStoredLeadNeverChanges(t *testing.T) {
	trace, expected := proto.CloneOf(apitest.GetExample("denied")), &pb.Lead{What: "Old loss.", Where: "Old site.", Action: "Old action.", Customer: "Old message."}
	trace.Wording = &pb.Wording{Lead: proto.CloneOf(expected)}
	for range 2 {
		if SetWording(trace); !proto.Equal(trace.GetLead(), expected) || !proto.Equal(FormatLead(trace), expected) || trace.GetWording().GetLead() != nil {
			t.Errorf("lead = %v and wording = %v, expected %v only in the former", trace.GetLead(), trace.GetWording(), expected)
		}
	}
}

func TestStoredWordingEqualsTheDerivedOne(t *testing.T) {
	for _, name := range []string{"denied", "counted", "eight-hops", "no-loss", "no-traffic", "unreachable", "hostile"} {
		trace := proto.CloneOf(apitest.GetExample(name))
		expected := listWordings(trace)
		trace.Wording = BuildWording(&pb.Trace{Request: trace.GetRequest(), Inbound: trace.GetInbound(), SubmitTime: trace.GetSubmitTime(), Verdict: trace.GetVerdict()}, "")
		if SetWording(trace); listWordings(trace) != expected {
			t.Errorf("%s: wordings = %q, expected %q", name, listWordings(trace), expected)
		}
	}
}
