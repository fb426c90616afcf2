package verdict_test

import (
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/prototext"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// The hop b is Open vSwitch without the agent's flows. It logs nothing, and gives a packet of another flow the mark of packet 0.
func TestPacketWithTheMarkOfAnotherNamesNoHop(t *testing.T) {
	for name, isOwnPacketLogged := range map[string]bool{"beside the marked packet": true, "instead of the marked packet": false} {
		t.Run(name, func(t *testing.T) {
			s := newScript()
			next := *s.c
			next.evidence = &pb.HopEvidence{SwitchId: "d"}
			next.previous, s.c.hopIndex, s.c.next, s.hints = "c", 1, "d", []*pb.HopEvidence{next.evidence}
			s.a.arm(0, 0)
			s.c.arm(0, 0)
			next.arm(0, 0)
			if s.mark(s.a); isOwnPacketLogged {
				s.c.arrive(0)
			}
			s.tuple.SourcePort++
			s.c.forward(0)
			next.discard(0, &pb.Drop{Reason: pb.DropReason_acl_deny, RuleId: "foreign-rule"})
			s.tuple = testTuple
			s.finish(s.a, s.c, &next)
			stored := s.buildEvidence(t, s.reports)
			if actual := describe(stored); !strings.HasPrefix(actual, "inconclusive") || !strings.HasSuffix(actual, "unproven=1") {
				t.Errorf("verdict = %q, expected one unproven packet", actual)
			}
			if text := prototext.Format(stored); strings.Contains(text, "foreign-rule") || strings.Contains(text, "51515") {
				t.Errorf("the evidence has the rule or the port of the other flow:\n%s", text)
			}
		})
	}
}

func TestPacketKeepsItsIDAcrossASwitchThatOnlyLacksRecords(t *testing.T) {
	for name, test := range map[string]struct {
		hopIndex     uint32
		isTranslated bool
	}{"without the flows": {1, false}, "with the flows and a NAT": {2, true}} {
		t.Run(name, func(t *testing.T) {
			s := newScript()
			s.a.arm(0, 0)
			s.c.arm(0, 0)
			s.mark(s.a)
			if s.c.hopIndex = test.hopIndex; test.isTranslated {
				s.tuple.SourcePort++
			}
			s.c.forward(0)
			s.tuple = testTuple
			s.finish(s.a, s.c)
			if actual := describe(s.buildEvidence(t, s.reports)); !strings.HasSuffix(actual, "delivered=1") {
				t.Errorf("verdict = %q, expected one delivered packet", actual)
			}
		})
	}
}
