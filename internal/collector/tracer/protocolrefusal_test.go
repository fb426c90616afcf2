package tracer_test

import (
	"strings"
	"testing"

	"github.com/curiocloud/hoptrace/internal/verdict/explain"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestAgentOfProtocol1IsRefused(t *testing.T) {
	const expectedCause = "the agent has protocol version 1, expected 2 or later; upgrade it"
	for _, armAhead := range []bool{false, true} {
		for _, switchID := range []string{"s0", "s5"} {
			n := newNetwork(t, armAhead)
			n.alterStatus = func(s *chainSwitch, status *pb.HopStatus) {
				if s.id == switchID {
					status.ProtocolVersion = 0
				}
			}
			n.run()
			summary := explain.FormatSummary(&pb.Trace{Verdict: n.verdict})
			if switchID == "s0" && n.markCount != 0 {
				t.Errorf("the refused first hop marked %d packets, expected none", n.markCount)
			}
			if describe(n.verdict) != "inconclusive hop_not_armed "+switchID || !strings.Contains(summary, expectedCause) {
				t.Errorf("armAhead %t: summary = %q, expected hop_not_armed at %s with %q", armAhead, summary, switchID, expectedCause)
			}
		}
	}
}
