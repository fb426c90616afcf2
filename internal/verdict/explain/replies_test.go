package explain

import (
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/curiocloud/hoptrace/internal/verdict/fact"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestSummarySaysThatTheFirstRepliesWereNotSampled(t *testing.T) {
	newResult := func(direction pb.Direction, packetCount uint32) *pb.DirectionResult {
		return &pb.DirectionResult{
			Direction: direction, Outcome: pb.Outcome_no_loss, MatchedCount: uint64(packetCount), MarkedCount: packetCount, DeliveredCount: packetCount,
			SamplePeriod: &pb.Period{Start: durationpb.New(time.Duration(5-packetCount) * time.Second), End: durationpb.New(5 * time.Second)},
		}
	}
	for replyCount, expected := range map[uint32]bool{3: true, 4: false} {
		trace := buildTrace(newResult(pb.Direction_forward, 4))
		trace.Verdict.Directions = append(trace.Verdict.Directions, newResult(pb.Direction_reply, replyCount))
		if summary := FormatSummary(trace); strings.Contains(summary, "replies to the first requests were not sampled") != expected {
			t.Errorf("with %d replies to 4 requests, the summary is %q", replyCount, summary)
		}
	}
}

func TestSummarySaysThatAMatchedFirstReplyWasNotSampled(t *testing.T) {
	trace := buildTrace(&pb.DirectionResult{
		Outcome: pb.Outcome_no_loss, MatchedCount: 4, MarkedCount: 4, DeliveredCount: 4,
		SamplePeriod: &pb.Period{Start: durationpb.New(time.Second), End: durationpb.New(5 * time.Second)},
	})
	trace.Verdict.FormatVersion = fact.FormatVersion
	trace.Verdict.Directions = append(trace.Verdict.Directions, &pb.DirectionResult{
		Direction: pb.Direction_reply, Outcome: pb.Outcome_no_loss, MatchedCount: 4, MarkedCount: 3, DeliveredCount: 3,
		SamplePeriod: &pb.Period{Start: durationpb.New(2 * time.Second), End: durationpb.New(5 * time.Second)},
	})
	if summary := FormatSummary(trace); !strings.Contains(summary, "replies to the first requests were not sampled") {
		t.Errorf("the summary is %q, expected it to name the unsampled replies", summary)
	}
}
