package tracer_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/internal/verdict/explain"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// loggingDatapath logs packets and cannot mark them, like Open vSwitch.
type loggingDatapath struct{ *chainSwitch }

func (d loggingDatapath) InstallRule(rule agent.Rule, done func(error)) {
	if rule.Kind == agent.SampleRule {
		done(errors.ErrUnsupported)
		return
	}
	d.chainSwitch.InstallRule(rule, done)
}

func runWithoutMarkingAt(t *testing.T, switchIndex int, armAhead, tracesReplies bool) *network {
	n := newNetwork(t, armAhead)
	s := n.switches[switchIndex]
	s.Close()
	s.Agent = agent.New(agent.Config{Datapath: loggingDatapath{s}, Clock: n, ArmPerTrace: !armAhead})
	n.plan.TraceReplies, n.replyDivisor, n.plan.PacketCap = tracesReplies, 1, 30
	n.run()
	return n
}

// The times are virtual.
func TestSwitchThatCannotMarkDelaysNoVerdict(t *testing.T) {
	for _, armAhead := range []bool{false, true} {
		t.Run(fmt.Sprint("ahead=", armAhead), func(t *testing.T) {
			forward, both := runWithoutMarkingAt(t, 5, armAhead, false), runWithoutMarkingAt(t, 5, armAhead, true)
			summary := explain.FormatSummary(&pb.Trace{Verdict: both.verdict})
			if both.verdict.GetOutcome() != pb.Outcome_no_loss || both.markCount != 29 || !strings.Contains(summary, "replies could not be marked at s5") {
				t.Errorf("%d marks gave %s: %s; expected 29, no_loss and a sentence on the replies", both.markCount, both.verdict.GetOutcome(), summary)
			}
			if both.verdictTime > forward.verdictTime+time.Second {
				t.Errorf("the verdict came after %s, expected at most a second after the %s of a forward trace", both.verdictTime, forward.verdictTime)
			}
			first := runWithoutMarkingAt(t, 0, armAhead, true)
			if actual, expected := describe(first.verdict), "inconclusive hop_not_armed s0"; actual != expected || first.verdictTime > 5*time.Second {
				t.Errorf("at the first hop the verdict is %q after %s, expected %q within 5s", actual, first.verdictTime, expected)
			}
		})
	}
}
