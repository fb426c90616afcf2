package tracer_test

import (
	"testing"
	"time"

	"github.com/curiocloud/hoptrace/internal/testutil/expectedfailure"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestDriverThatMayLackRecordsWritesItsVerdictLast(t *testing.T) {
	for name, end := range map[string]func(*network){
		"down":      func(*network) {},
		"deadline":  func(n *network) { n.plan.Deadline.Seconds = 40 },
		"cancelled": func(n *network) { n.AfterFunc(20*time.Second, n.cancel) },
	} {
		measureVerdictTime := func(isSecondDriver bool, reachingNames ...string) time.Duration {
			n := newNetwork(t, true)
			n.switches[2].denies, n.switches[2].isUnreachable = true, true
			n.state.NeedsSecondDriver, n.reachingNames = isSecondDriver, reachingNames
			end(n)
			n.run()
			return n.verdictTime
		}
		ownerTime := measureVerdictTime(false)
		if secondTime, cutOffTime := measureVerdictTime(true), measureVerdictTime(false, "other"); min(secondTime, cutOffTime) < ownerTime+200*time.Millisecond {
			t.Errorf("%s: verdicts at %s for a second driver and %s for one that is cut off, expected both after the owner's at %s", name, secondTime, cutOffTime, ownerTime)
		}
	}
}

func TestCollectorThatIsCutOffUntilTheDeadlineAccusesNoSwitch(t *testing.T) {
	n := newNetwork(t, true)
	n.plan.Deadline.Seconds, n.switches[0].isUnreachable, n.reachingNames = 3, true, []string{"other"}
	n.run()
	expectedfailure.Run(t, "a collector that is cut off reports hop_unreachable before another has taken over", func(t testing.TB) {
		if n.verdict.GetReason() == pb.InconclusiveReason_hop_unreachable {
			t.Errorf("verdict = %q, expected no accusation of a switch that another collector reaches", describe(n.verdict))
		}
	})
}

func TestDownSwitchThatForwardsDoesNotEndATrace(t *testing.T) {
	n := newNetwork(t, true)
	n.plan.MarksPerSecond, n.plan.Window.Seconds = 3, 120
	n.AfterFunc(5*time.Second, func() { n.switches[2].isUnreachable = true })
	n.switches[2].linkDelay = 400 * time.Millisecond
	if n.run(); n.verdict.GetEndCause() != pb.EndCause_sample_complete || n.verdict.GetOutcome() != pb.Outcome_no_loss {
		t.Errorf("verdict = %q by %s, expected no_loss by sample_complete", describe(n.verdict), n.verdict.GetEndCause())
	}
}

func TestPauseOfTheCollectorExtendsTheAttachmentPeriod(t *testing.T) {
	n := newNetwork(t, true)
	n.AfterFunc(10*time.Second, func() { n.switches[2].isUnreachable = true })
	n.dropsBatch = func(s *chainSwitch, _ *pb.RecordBatch) bool { return s.isUnreachable }
	n.pauseStart, n.pauseEnd = 5*time.Minute, 20*time.Minute
	n.AfterFunc(n.pauseEnd+5*time.Second, func() { n.switches[2].isUnreachable = false })
	if n.run(); n.lateCount != 2*n.markCount {
		t.Errorf("%d late records at the end at %s, expected 2 for each of %d marks", n.lateCount, n.now, n.markCount)
	}
}
