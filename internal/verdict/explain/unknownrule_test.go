package explain

import (
	"strings"
	"testing"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestUnknownRuleIsNotCalledAMissingAllowRule(t *testing.T) {
	site := &pb.LossSite{Kind: pb.SiteKind_at_hop, SwitchId: "hv1", PacketCount: 3, Drop: &pb.Drop{
		Reason: pb.DropReason_acl_deny, RuleGroup: "OVN to-lport", RuleText: "udp drop", IsRuleUnknown: true,
	}}
	trace := buildTrace(&pb.DirectionResult{Outcome: pb.Outcome_denied, MarkedCount: 3, LostCount: 3, LossSites: []*pb.LossSite{site}})
	for _, text := range []string{FormatSummary(trace), FormatNextStep(trace)} {
		if !strings.Contains(text, `a rule of group OVN to-lport ("udp drop")`) || strings.Contains(text+FormatFinding(trace), "allow rule") {
			t.Errorf("the text is %q and the finding %q, expected the rule's group and text, and no word of an allow rule", text, FormatFinding(trace))
		}
	}
}
