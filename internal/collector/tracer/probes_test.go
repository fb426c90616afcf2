package tracer_test

import (
	"testing"
	"time"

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
