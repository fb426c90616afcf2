package verdict_test

import (
	"compress/gzip"
	"os"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
	"github.com/curiocloud/hoptrace/internal/verdict"
	"github.com/curiocloud/hoptrace/internal/verdict/explain"
)

// The files have verdicts that the simulations of releases 0.3.0 and 0.4.0 gave, with their wording: the smallest for each combination
// of outcomes, reasons and kinds of site. They must never be generated again. A failure means that a new rule lacks its entry in fact.Rule.
func TestFormat4VerdictsVerifyAndKeepTheirWording(t *testing.T) {
	checkReleasedVerdicts(t, "testdata/evidence-4.binpb.gz", 1688)
}

// A caller who is limited to tenants gets the wording of a redacted verdict from the present program, and not the stored one.
func TestFormat5VerdictsVerifyAndKeepTheirWording(t *testing.T) {
	checkReleasedVerdicts(t, "testdata/evidence-5.binpb.gz", 1067)
}

func checkReleasedVerdicts(t *testing.T, path string, traceCount int) {
	file, err := os.Open(path)
	testrequire.NoError(t, err)
	defer file.Close()
	reader, err := gzip.NewReader(file)
	testrequire.NoError(t, err)
	traces := readTraces(t, reader)
	if len(traces) != traceCount {
		t.Fatalf("the file has %d traces, expected %d", len(traces), traceCount)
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
		if stored := trace.GetLead(); stored != nil && !proto.Equal(explain.FormatLead(trace), stored) {
			t.Errorf("trace %d: lead = %v, expected %v", index, explain.FormatLead(trace), stored)
		}
		if summary := explain.FormatSummary(trace); summary != trace.GetSummary() {
			t.Errorf("trace %d: summary = %q, expected %q", index, summary, trace.GetSummary())
		}
		if nextStep := explain.FormatNextStep(trace); nextStep != trace.GetNextStep() {
			t.Errorf("trace %d: next step = %q, expected %q", index, nextStep, trace.GetNextStep())
		}
	}
}
