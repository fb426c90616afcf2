package commit_test

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/internal/verdict"
	"github.com/curiocloud/hoptrace/internal/verdict/commit"
	"github.com/curiocloud/hoptrace/internal/verdict/fact"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// FuzzDecodeChecked requires the results of a whole decoding and CheckEvidence, and encodings that decode to what was checked.
func FuzzDecodeChecked(f *testing.F) {
	previous := newState(newGrant(1, 0, 100))
	evidence := &pb.Evidence{
		FormatVersion: fact.FormatVersion, Tag: 7, PacketCap: 300, TransitBound: int64(time.Second),
		EndCause: pb.EndCause_deadline_reached, Origins: testPlan.GetOrigins(), Grants: previous.GetGrants(),
	}
	encode := func(update *pb.TraceUpdate) []byte {
		encoded, _ := proto.Marshal(update)
		return encoded
	}
	decided := verdict.Decide(evidence)
	valid := encode(&pb.TraceUpdate{State: previous, Verdict: decided, Evidence: evidence, Finished: true})
	f.Add(valid)
	f.Add(encode(&pb.TraceUpdate{State: previous}))
	f.Add(encode(&pb.TraceUpdate{Verdict: &pb.Verdict{}, Evidence: evidence}))
	f.Add(encode(&pb.TraceUpdate{Verdict: decided}))
	// A repeated field is merged: into the same verdict with another encoding, into a false one, and into other evidence.
	f.Add(slices.Concat(valid, encode(&pb.TraceUpdate{Verdict: &pb.Verdict{Outcome: decided.GetOutcome()}})))
	f.Add(slices.Concat(valid, encode(&pb.TraceUpdate{Verdict: &pb.Verdict{Outcome: pb.Outcome_no_loss}})))
	f.Add(slices.Concat(valid, encode(&pb.TraceUpdate{Evidence: &pb.Evidence{Tag: 8}})))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		expected := &pb.TraceUpdate{}
		if proto.Unmarshal(encoded, expected) != nil {
			return
		}
		expectedErr := commit.CheckEvidence(testPlan, previous, expected)
		update, encodings, err := commit.DecodeChecked(testPlan, previous, encoded)
		if (err == nil) != (expectedErr == nil) || err == nil && !proto.Equal(update, expected) {
			t.Fatalf("update = %v with error %v, expected %v with error %v", update, err, expected, expectedErr)
		}
		if err != nil || expected.GetVerdict() == nil {
			return
		}
		storedVerdict, storedEvidence := &pb.Verdict{}, &pb.Evidence{}
		if proto.Unmarshal(encodings.Verdict, storedVerdict) != nil || proto.Unmarshal(encodings.Evidence, storedEvidence) != nil ||
			!proto.Equal(storedVerdict, expected.GetVerdict()) || !proto.Equal(storedEvidence, expected.GetEvidence()) {
			t.Errorf("the encodings give %v and %v, expected those of %v", storedVerdict, storedEvidence, expected)
		}
	})
}
