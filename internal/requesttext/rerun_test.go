package requesttext_test

import (
	"testing"

	"github.com/curiocloud/hoptrace/internal/requesttext"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestParseAcceptsEveryFormattedRate(t *testing.T) {
	for _, rate := range []float64{1.125, 0.125, 12.5, 1125} {
		sent := &pb.TraceRequest{MarksPerSecond: rate, Flow: &pb.Flow{Protocol: "icmp", SourceAddress: "10.0.0.1", DestinationAddress: "10.0.0.2"}}
		if parsed, _, err := requesttext.Parse(requesttext.Format(sent), &pb.TraceRequest{}); parsed.GetMarksPerSecond() != rate {
			t.Errorf("the rate %v gives {%v} with the error %v", rate, parsed, err)
		}
	}
}
