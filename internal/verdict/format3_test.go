package verdict_test

import (
	"compress/gzip"
	"os"
	"testing"

	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
	"github.com/curiocloud/hoptrace/internal/verdict"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// The file has verdicts that the simulation of release 0.2.0 gave: the smallest for each combination of outcome, reason,
// missing premise and coverage. It must never be generated again. A failure means that a new rule lacks its entry in fact.Rule.
func TestFormat3VerdictsVerify(t *testing.T) {
	file, err := os.Open("testdata/evidence-3.binpb.gz")
	testrequire.NoError(t, err)
	defer file.Close()
	reader, err := gzip.NewReader(file)
	testrequire.NoError(t, err)
	reasons := map[pb.InconclusiveReason]bool{}
	for index, trace := range readTraces(t, reader) {
		reasons[trace.GetVerdict().GetReason()] = true
		if version := trace.GetEvidence().GetFormatVersion(); version != 3 {
			t.Fatalf("trace %d: format_version = %d, expected 3", index, version)
		}
		// A controller checks the verdict of a collector with Verify, also of one that is not upgraded yet.
		if err := verdict.Verify(trace.GetVerdict(), trace.GetEvidence()); err != nil {
			t.Errorf("trace %d: %v", index, err)
		}
	}
	if expectedCount := int(pb.InconclusiveReason_tracer_unavailable) + 1; len(reasons) != expectedCount {
		t.Errorf("the file has %d reasons, expected %d", len(reasons), expectedCount)
	}
}

func TestUnsentFragmentOfFormat3KeepsItsVerdict(t *testing.T) {
	s := newScript()
	sendFirstFragment(s)
	s.finish(s.a)
	stored := s.buildEvidence(t, s.reports)
	stored.FormatVersion = 3
	if actual, expected := describe(stored), "no_loss delivered=1"; actual != expected {
		t.Errorf("verdict = %q, expected %q", actual, expected)
	}
}
