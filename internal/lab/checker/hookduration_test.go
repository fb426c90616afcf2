package checker

import (
	"testing"
	"time"

	"github.com/curiocloud/hoptrace/internal/lab/ledger"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// denyAtFirstHop turns a fixture with the state lostBeforeB into one in which a denies every packet.
func (f *fixture) denyAtFirstHop() {
	f.editDetails("a", ledger.Sent, func(detail *ledger.Detail) {
		*detail = ledger.Detail{Action: ledger.Dropped, Reason: pb.DropReason_acl_deny, RuleID: "rule-1", Epoch: 1}
	})
	for records, sequence := f.getEpoch("a").Records, 1; sequence < len(records); sequence += 2 {
		records[sequence].Kind = uint8(pb.EventKind_error)
	}
	site := f.getSite()
	site.Kind, site.SwitchId, site.PreviousSwitchId, site.Drop = pb.SiteKind_at_hop, "a", "", &pb.Drop{Reason: pb.DropReason_acl_deny, RuleId: "rule-1"}
	f.verdict.Outcome, f.direction.Outcome, f.direction.Nodes, f.direction.Edges = pb.Outcome_denied, pb.Outcome_denied, nil, nil
}

func TestWatermarkMayPrecedeAMarkOnlyByItsHookDuration(t *testing.T) {
	// The watermark is 50 ms older than the event of the last packet.
	makeChange := func(switchID string, hookDuration time.Duration) func(*fixture) {
		return func(f *fixture) {
			if switchID == "a" {
				f.denyAtFirstHop()
			}
			f.getEpoch(switchID).Handovers[0].WatermarkTime = at(markSecond + 0.85)
			f.editDetails("a", ledger.Marked, func(detail *ledger.Detail) { detail.HookDuration = hookDuration })
			f.editDetails("b", ledger.Arrived, func(detail *ledger.Detail) { detail.HookDuration = hookDuration })
		}
	}
	const notPassed = "packet 9: the hop's watermark had not passed"
	runGateCases(t, WrongVerdict, []gateCase{
		{"no hook duration", lostBeforeB, makeChange("a", 0), notPassed},
		{"before the hook", lostBeforeB, makeChange("a", 49*time.Millisecond), notPassed},
		{"within the hook", lostBeforeB, makeChange("a", 51*time.Millisecond), ""},
		{"later hop", deniedAtB, makeChange("b", time.Second), notPassed},
	})
}

func TestHookDurationDoesNotExcuseASustainedMarkRate(t *testing.T) {
	// At 7 marks a second, the ten marks need 1.14 s, and their events span 0.9 s.
	makeChange := func(hookDuration time.Duration) func(*fixture) {
		return func(f *fixture) {
			f.trace.Request.MarksPerSecond = 7
			f.editDetails("a", ledger.Marked, func(detail *ledger.Detail) { detail.HookDuration = hookDuration })
		}
	}
	runGateCases(t, CapViolation, []gateCase{
		{"short hooks", delivered, makeChange(200 * time.Millisecond), "the rate is 7"},
		{"long hooks", delivered, makeChange(300 * time.Millisecond), ""},
	})
}
