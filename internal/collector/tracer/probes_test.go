package tracer_test

import (
	"strings"
	"testing"
	"time"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/internal/verdict/explain"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestNoProbeIsSentToAHopWithoutAnAgent(t *testing.T) {
	n := newNetwork(t, true)
	n.plan.Probe, n.switches[5].isUnreachable = true, true
	n.run()
	// The first probes find the path.
	if n.markCount > 10 || n.verdict.GetReason() != pb.InconclusiveReason_hop_unreachable || n.verdictTime > 2*time.Minute {
		t.Errorf("%d probes were sent, and the verdict at %s is {%v}; expected at most 10, and hop_unreachable once the hop is down", n.markCount, n.verdictTime, n.verdict)
	}
}

func TestNoProbeIsTakenFromASwitchThatMaySendEthernetsProtocolType(t *testing.T) {
	for _, armAhead := range []bool{false, true} {
		n := newNetwork(t, armAhead)
		first := n.switches[0]
		first.Close()
		first.Agent, n.plan.Probe = agent.New(agent.Config{Datapath: first, Clock: n, ArmPerTrace: !armAhead, HooksAllPackets: true}), true
		n.run()
		summary := explain.FormatSummary(&pb.Trace{Verdict: n.verdict})
		if n.markCount != 0 || describe(n.verdict) != "inconclusive hop_not_armed s0" || !strings.Contains(summary, "tunnel header of probes") || n.verdictTime > 5*time.Second {
			t.Errorf("%d probes were sent, and the verdict at %s is %q; expected none, and the cause within 5s", n.markCount, n.verdictTime, summary)
		}
	}
}
