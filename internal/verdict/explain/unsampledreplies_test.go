package explain

import (
	"strings"
	"testing"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestHeadlineSaysThatRequestedRepliesWereNotSampled(t *testing.T) {
	trace := buildTrace(&pb.DirectionResult{Direction: pb.Direction_forward, Outcome: pb.Outcome_no_loss, MarkedCount: 1, DeliveredCount: 1})
	for directions, isExpected := range map[pb.Directions]bool{pb.Directions_both_directions: true, pb.Directions_forward_only: false} {
		trace.Request = &pb.TraceRequest{Directions: directions}
		if summary := FormatSummary(trace); strings.Contains(summary, "Replies were not sampled.") != isExpected {
			t.Errorf("the summary for %s is %q, expected a sentence on the replies: %t", directions, summary, isExpected)
		}
	}
}
