package verdict_test

import (
	"compress/gzip"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
	"github.com/curiocloud/hoptrace/internal/verdict"
	"github.com/curiocloud/hoptrace/internal/verdict/explain"
)

// The file has verdicts that the simulation of release 0.3.0 gave, with its wording. It must never be generated again.
// A failure means that a new rule lacks its entry in fact.Rule.
func TestFormat4VerdictsVerifyAndKeepTheirWording(t *testing.T) {
	file, err := os.Open("testdata/evidence-4.binpb.gz")
	testrequire.NoError(t, err)
	defer file.Close()
	reader, err := gzip.NewReader(file)
	testrequire.NoError(t, err)
	traces := readTraces(t, reader)
	if len(traces) != 1688 {
		t.Fatalf("the file has %d traces, expected 1688", len(traces))
	}
	for index, trace := range traces {
		if err := verdict.Verify(trace.GetVerdict(), trace.GetEvidence()); err != nil {
			t.Errorf("trace %d: %v", index, err)
		}
		if lead := explain.FormatLead(trace); slices.ContainsFunc([]string{lead.GetWhat(), lead.GetWhere(), lead.GetAction(), lead.GetCustomer()}, func(line string) bool {
			return !strings.HasSuffix(line, ".")
		}) {
			t.Errorf("trace %d: lead = %v, expected four lines of whole sentences", index, lead)
		}
		if summary := explain.FormatSummary(trace); summary != trace.GetSummary() {
			t.Errorf("trace %d: summary = %q, expected %q", index, summary, trace.GetSummary())
		}
		if nextStep := explain.FormatNextStep(trace); nextStep != trace.GetNextStep() {
			t.Errorf("trace %d: next step = %q, expected %q", index, nextStep, trace.GetNextStep())
		}
	}
}
