package verdict_test

import (
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/prototext"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// The hop b is Open vSwitch without the agent's flows. It logs nothing, and gives another packet the mark of packet 1.
func TestPacketWithTheMarkOfAnotherNamesNoHop(t *testing.T) {
	for name, test := range map[string]struct{ isOwnPacketLogged, isOfSameFlow bool }{
		"beside the marked packet": {true, false}, "instead of the marked packet": {false, false}, "of the same flow and size": {false, true},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript()
			next := *s.c
			next.evidence = &pb.HopEvidence{SwitchId: "d"}
			next.previous, s.c.hopIndex, s.c.next, s.hints = "c", 1, "d", []*pb.HopEvidence{next.evidence}
			s.a.arm(0, 0)
			s.c.arm(0, 0)
			next.arm(0, 0)
			s.mark(s.a)
			if s.mark(s.a); test.isOwnPacketLogged {
				s.c.arrive(1)
			}
			// hasEqualPackets changes the fingerprint of packet 1.
			if s.hasEqualPackets = test.isOfSameFlow; !test.isOfSameFlow {
				s.tuple.SourcePort++
			}
			s.c.forward(1)
			next.discard(1, &pb.Drop{Reason: pb.DropReason_acl_deny, RuleId: "foreign-rule"})
			s.tuple = testTuple
			s.finish(s.a, s.c, &next)
			stored := s.buildEvidence(t, s.reports)
			if actual := describe(stored); !strings.HasPrefix(actual, "inconclusive") || !strings.HasSuffix(actual, "unproven=2") {
				t.Errorf("verdict = %q, expected two unproven packets", actual)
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
