package verdict_test

import (
	"errors"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/internal/verdict"
	"github.com/curiocloud/hoptrace/internal/verdict/evidence"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func newLinkLossScript() *script {
	s := newScript()
	s.armAll()
	loseOnLink(s)
	s.finish(s.a, s.b, s.c)
	return s
}

func TestVerifyRejectsWhatTheEvidenceDoesNotSupport(t *testing.T) {
	for name, test := range map[string]struct {
		change        func(*pb.Verdict, *pb.Evidence)
		expectedError error
	}{
		"another hop":         {func(v *pb.Verdict, _ *pb.Evidence) { v.Directions[0].LossSites[0].SwitchId = "c" }, verdict.ErrUnsupported},
		"another count":       {func(v *pb.Verdict, _ *pb.Evidence) { v.Directions[0].DeliveredCount++ }, verdict.ErrUnsupported},
		"no watermark":        {func(_ *pb.Verdict, e *pb.Evidence) { e.Epochs[1].Watermark = nil }, verdict.ErrUnsupported},
		"not confirmed":       {func(_ *pb.Verdict, e *pb.Evidence) { e.Epochs[1].Confirmed = false }, verdict.ErrUnsupported},
		"no clock samples":    {func(_ *pb.Verdict, e *pb.Evidence) { e.Epochs[1].ClockSamples = nil }, verdict.ErrUnsupported},
		"newer format":        {func(_ *pb.Verdict, e *pb.Evidence) { e.FormatVersion++ }, verdict.ErrMalformedEvidence},
		"over the cap":        {func(_ *pb.Verdict, e *pb.Evidence) { e.PacketCap = 99 }, verdict.ErrMalformedEvidence},
		"repeated step group": {func(_ *pb.Verdict, e *pb.Evidence) { e.Trails = append(e.Trails, e.Trails[1]) }, verdict.ErrMalformedEvidence},
		"unknown event":       {func(_ *pb.Verdict, e *pb.Evidence) { e.Trails[0].Steps[0].EventIndex = 99 }, verdict.ErrMalformedEvidence},
	} {
		s := newLinkLossScript()
		stored := s.buildEvidence(t, s.reports)
		claimed := proto.CloneOf(verdict.Decide(stored))
		test.change(claimed, stored)
		if err := verdict.Verify(claimed, stored); !errors.Is(err, test.expectedError) {
			t.Errorf("%s: error = %v, expected %v", name, err, test.expectedError)
		}
	}
}

func mustMarshal(tb testing.TB, message proto.Message) []byte {
	tb.Helper()
	encoded, err := proto.Marshal(message)
	if err != nil {
		tb.Fatal(err)
	}
	return encoded
}

// FuzzVerify checks that an exported file cannot crash the verifier, or pass it with an empty verdict.
func FuzzVerify(f *testing.F) {
	for _, test := range scriptTests {
		s := newScript()
		test.write(s)
		f.Add(mustMarshal(f, s.buildEvidence(f, s.reports)))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		stored := &pb.Evidence{}
		if proto.Unmarshal(encoded, stored) == nil && verdict.Verify(&pb.Verdict{}, stored) == nil {
			t.Fatal("the evidence supports a verdict without an outcome")
		}
	})
}

// FuzzRecordBatch checks that whatever an agent sends is refused or gives evidence that verifies.
func FuzzRecordBatch(f *testing.F) {
	for _, next := range newLinkLossScript().reports {
		if next.batch != nil {
			f.Add(mustMarshal(f, next.batch))
		}
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		batch := &pb.RecordBatch{}
		if proto.Unmarshal(encoded, batch) != nil || new(evidence.Log).AddBatch("b", batch) != nil {
			return
		}
		s := newLinkLossScript()
		stored := s.buildEvidence(t, append([]report{{switchID: "b", batch: batch}}, s.reports...))
		if err := verdict.Verify(verdict.Decide(stored), stored); err != nil {
			t.Fatal(err)
		}
	})
}
