package tracer_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/internal/security/pki"
	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
	"github.com/curiocloud/hoptrace/internal/verdict/explain"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// No controller signs the grants of a network.
func TestRefusedGrantIsTheReasonOfTheVerdict(t *testing.T) {
	authority, err := pki.NewAuthority(0)
	testrequire.NoError(t, err)
	for switchIndex, expected := range map[int]string{0: "inconclusive hop_not_armed s0", 5: "no_loss, inconclusive hop_not_armed s5"} {
		n, switchID := newNetwork(t, true), fmt.Sprint("s", switchIndex)
		signer, err := authority.Issue(pki.Request{Identity: pki.Identity{Role: pki.RoleAgent, Name: switchID}})
		testrequire.NoError(t, err)
		s := n.switches[switchIndex]
		s.Close()
		s.Agent = agent.New(agent.Config{Datapath: s, Clock: n, HooksAllPackets: true, NewEpoch: n.newEpoch, Signer: signer})
		n.plan.TraceReplies, n.replyDivisor, n.plan.PacketCap = true, 1, 30
		n.run()
		trace := &pb.Trace{Verdict: n.verdict}
		text := explain.FormatSummary(trace) + " " + explain.FormatNextStep(trace)
		if actual := describe(n.verdict); actual != expected || !strings.Contains(text, "no controller has signed") {
			t.Errorf("the verdict is %q: %s; expected %q and the refusal", actual, text, expected)
		}
	}
}
