package explain

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestAssumedDelayIsTheArrivalTimeoutOfANamedLink(t *testing.T) {
	facts := ListFacts(&pb.Trace{Verdict: &pb.Verdict{
		TransitBound: durationpb.New(time.Second),
		Directions:   []*pb.DirectionResult{{LossSites: []*pb.LossSite{{Kind: pb.SiteKind_before_hop, ArrivalTimeout: durationpb.New(5 * time.Second)}}}},
	}})
	if expected := (Fact{"Assumes", "the underlay delivers a packet within 5 s or never"}); !slices.Contains(facts, expected) {
		t.Errorf("the facts are %q, expected %q among them", facts, expected)
	}
}
