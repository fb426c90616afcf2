package verdict_test

import (
	"os"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
	"github.com/curiocloud/hoptrace/internal/verdict"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// The forward sampler of this evidence was stopped after 4 marks, and the replies used the other 56 IDs of the cap.
func TestRepliesDoNotCompleteAStoppedForwardSample(t *testing.T) {
	encoded, err := os.ReadFile("testdata/replies-use-the-cap.json")
	testrequire.NoError(t, err)
	stored := &pb.Evidence{}
	testrequire.NoError(t, protojson.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(encoded, stored))
	if decided := verdict.Decide(stored); decided.GetReason() != pb.InconclusiveReason_sample_incomplete || decided.GetDirection() != pb.Direction_forward {
		t.Errorf("the verdict is %s with %s in the direction %s, expected an incomplete forward sample", decided.GetOutcome(), decided.GetReason(), decided.GetDirection())
	}
}
