package simulation

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// TestHealthyFlowsGetATimelyAnswer runs the scripts that once were needlessly inconclusive, short of marks or slow.
func TestHealthyFlowsGetATimelyAnswer(t *testing.T) {
	const maxWait = 13 * time.Second
	paths, err := filepath.Glob("testdata/timely/*.txt")
	if err != nil || len(paths) == 0 {
		t.Fatalf("testdata/timely has %d schedules, error %v", len(paths), err)
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			file, err := os.Open(path)
			if err != nil {
				t.Fatal(err)
			}
			defer file.Close()
			script, err := ReadScript(file)
			if err != nil {
				t.Fatal(err)
			}
			outcome := Run(script.Schedule)
			if len(outcome.Failures) > 0 {
				t.Fatalf("failures = %v, expected none", outcome.Failures)
			}
			var markedCount, discoveryCount uint32
			for _, direction := range outcome.History.Traces[0].Final.GetVerdict().GetDirections() {
				markedCount, discoveryCount = markedCount+direction.GetMarkedCount(), discoveryCount+direction.GetDiscoveryCount()
			}
			if packetCap := script.Schedule.Traces[0].PacketCap; 5*markedCount < 4*packetCap || discoveryCount > max(5, packetCap/4) {
				t.Errorf("marked_count = %d and discovery_count = %d, expected at least 80%% and at most 25%% of packet_cap %d", markedCount, discoveryCount, packetCap)
			}
			final := outcome.History.Traces[0].Final
			if forward := final.GetVerdict().GetDirections()[0]; len(forward.GetInterruptions()) > 0 && forward.GetDiscoveryCount() > 0 && !strings.Contains(final.GetSummary(), "left out") {
				t.Errorf("summary = %q, expected the number of packets that were left out", final.GetSummary())
			}
			if trace := outcome.Result.Traces[0]; trace.Outcome != pb.Outcome_no_loss || trace.VerdictDelay > maxWait {
				t.Errorf("outcome = %s after %s, expected no_loss within %s", trace.Outcome, trace.VerdictDelay, maxWait)
			}
		})
	}
}
