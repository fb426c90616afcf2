package verdict_test

import (
	"bufio"
	"errors"
	"io"
	"os"
	"slices"
	"testing"

	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/internal/verdict"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// readReleasedTraces returns verdicts with evidence of version 2, which the simulation of release 0.1.0 gave: one for
// each combination of outcome, reason and kind of site.
func readReleasedTraces(t *testing.T) (traces []*pb.Trace) {
	file, err := os.Open("testdata/evidence-2.binpb")
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	return readTraces(t, file)
}

func readTraces(t *testing.T, input io.Reader) (traces []*pb.Trace) {
	for reader := bufio.NewReader(input); ; {
		trace := &pb.Trace{}
		if err := protodelim.UnmarshalFrom(reader, trace); errors.Is(err, io.EOF) && len(traces) > 0 {
			return traces
		} else if err != nil {
			t.Fatal(err)
		}
		traces = append(traces, trace)
	}
}

func TestReleasedVerdictsVerify(t *testing.T) {
	for index, trace := range readReleasedTraces(t) {
		claimed := trace.GetVerdict()
		unrecorded, err := verdict.VerifyPremises(claimed, trace.GetEvidence())
		if err != nil {
			t.Errorf("trace %d: %v", index, err)
		}
		namesLink := slices.ContainsFunc(claimed.GetDirections()[0].GetLossSites(), func(site *pb.LossSite) bool { return site.GetKind() == pb.SiteKind_before_hop })
		if (namesLink && !slices.Contains(unrecorded, "NotStripped")) || (claimed.GetOutcome() == pb.Outcome_no_loss && !slices.Contains(unrecorded, "NoCountedLoss")) {
			t.Errorf("trace %d: unrecorded premises = %v for %s, expected those that need counters", index, unrecorded, claimed.GetOutcome())
		}
		if err := verdict.Verify(claimed, trace.GetEvidence()); !errors.Is(err, verdict.ErrMalformedEvidence) {
			t.Errorf("trace %d: the check of a new verdict gave %v, expected it to refuse the format", index, err)
		}
	}
}

func TestAlteredReleasedVerdictsAreRejected(t *testing.T) {
	for index, trace := range readReleasedTraces(t) {
		alterations := map[string]func(*pb.Trace){
			"outcome": func(altered *pb.Trace) { altered.Verdict.Outcome = altered.Verdict.Outcome%pb.Outcome_inconclusive + 1 },
			"count":   func(altered *pb.Trace) { altered.Verdict.Directions[0].MarkedCount++ },
		}
		if len(trace.GetVerdict().GetDirections()[0].GetLossSites()) > 0 {
			alterations["site"] = func(altered *pb.Trace) { altered.Verdict.Directions[0].LossSites[0].SwitchId = "other" }
			if trace.GetVerdict().GetDirections()[0].GetLossSites()[0].GetKind() == pb.SiteKind_at_hop && len(trace.GetVerdict().GetDirections()) == 1 {
				alterations["cause in place of its site"] = func(altered *pb.Trace) {
					forward := altered.Verdict.Directions[0]
					forward.LossSites, forward.LostCount, forward.Outcome = nil, 0, pb.Outcome_inconclusive
					forward.Cause = &pb.Uncertainty{Reason: pb.InconclusiveReason_hop_unreachable}
					altered.Verdict.Outcome, altered.Verdict.Reason = forward.GetOutcome(), forward.GetCause().GetReason()
				}
			}
			alterations["watermarks"] = func(altered *pb.Trace) {
				for _, epoch := range altered.Evidence.Epochs {
					epoch.Watermark = nil
				}
			}
		}
		for name, alter := range alterations {
			altered := proto.CloneOf(trace)
			alter(altered)
			if _, err := verdict.VerifyPremises(altered.GetVerdict(), altered.GetEvidence()); !errors.Is(err, verdict.ErrUnsupported) {
				t.Errorf("trace %d with another %s: error = %v, expected ErrUnsupported", index, name, err)
			}
		}
	}
}
