package tracer_test

import (
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/internal/verdict"
	"github.com/curiocloud/hoptrace/internal/verdict/explain"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// The lost cluster may have reported any verdict, so the records that the switches still hold must not give a second one.
func TestRestoredTraceClaimsNothingAboutItsPackets(t *testing.T) {
	for _, denies := range []bool{true, false} {
		n := newNetwork(t, true)
		n.switches[5].denies = denies
		n.AfterFunc(3*time.Second, func() {
			n.state, n.version = proto.CloneOf(n.state), n.version+1
			n.state.RequestedEnd = pb.EndCause_restored_from_backup
			n.tracer.HandleState(n.now, n.state, n.version)
			n.advance()
		})
		n.run()
		n.check(verdict.Verify(n.verdict, n.evidence))
		forward := n.verdict.GetDirections()[0]
		if forward.GetCause().GetReason() != pb.InconclusiveReason_store_restored || len(forward.GetLossSites()) > 0 || forward.GetDeliveredCount() > 0 || n.lateCount == 0 {
			t.Errorf("denies = %t: verdict %q with %d delivered packets and %d late records, expected store_restored, none and some",
				denies, describe(n.verdict), forward.GetDeliveredCount(), n.lateCount)
		}
		if summary := explain.FormatSummary(&pb.Trace{Verdict: n.verdict}); strings.Count(summary, "store_restored") != 1 {
			t.Errorf("denies = %t: summary %q, expected store_restored once", denies, summary)
		}
	}
}
