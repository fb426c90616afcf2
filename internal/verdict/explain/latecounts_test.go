package explain

import (
	"testing"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestLatePacketsAreShownBesideMissingOnes(t *testing.T) {
	counts := &pb.FlowCounts{Coverage: pb.CountCoverage_counts_complete, EnteredCount: 200, MissingCount: 40, LostOrLateCount: 10}
	if text, expected := formatMissing(counts), "40 of 200 packets missing and 10 lost or late (25% in all)"; text != expected {
		t.Errorf("formatMissing = %q, expected %q", text, expected)
	}
	if text, expected := formatFlowCounts(counts, 0), "200, 40 missing, 10 lost or late"; text != expected {
		t.Errorf("formatFlowCounts = %q, expected %q", text, expected)
	}
}
