package verdict_test

import (
	"net/netip"
	"strings"
	"testing"

	"github.com/curiocloud/hoptrace/internal/verdict"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// logOutcomes logs the arrival of packetID from the hop a, and each of outcomes: ">SWITCH" for a leave to a tunnel, "PORT" for
// a delivery, and "REASON@PORT" or "REASON:RULE@PORT" for a drop. A flood is ">>SWITCH" or "*external".
// ">?SWITCH" is a leave that may be a flood. With "absent" the hop logs nothing.
func (h *scriptHop) logOutcomes(packetID int, outcomes string) {
	if h != h.script.a {
		h.hopIndex, h.previous = 1, "a"
	}
	if outcomes == "absent" {
		return
	}
	arrival := h.makeEvent(pb.EventKind_arrive)
	arrival.IsAddressed = h.isAddressed
	h.logAt(h.computeTime(packetID), packetID, arrival)
	for outcome := range strings.FieldsSeq(outcomes) {
		event := &pb.Event{Kind: pb.EventKind_leave, Link: pb.Link_vm_port, Peer: outcome}
		if peer, isTunnel := strings.CutPrefix(outcome, ">"); isTunnel {
			event.Link = pb.Link_geneve
			peer, isUnexplained := strings.CutPrefix(peer, "?")
			event.Peer, event.IsFlooded = strings.CutPrefix(peer, ">")
			event.IsRouted = !isUnexplained && !event.GetIsFlooded()
		} else if port, isFlooded := strings.CutPrefix(outcome, "*"); isFlooded {
			event.Peer, event.Link, event.IsFlooded = port, pb.Link_external_port, true
		} else if reason, port, isDrop := strings.Cut(outcome, "@"); isDrop {
			reason, ruleID, _ := strings.Cut(reason, ":")
			event = &pb.Event{Kind: pb.EventKind_error, Peer: port, Drop: &pb.Drop{Reason: pb.DropReason(pb.DropReason_value[reason]), RuleId: ruleID}}
		}
		h.logAt(h.computeTime(packetID), packetID, event)
	}
}

func TestCopyForTheDestinationDecides(t *testing.T) {
	const ambiguous, delivered = "inconclusive delivered_elsewhere a unproven=5", "no_loss delivered=5"
	for name, test := range map[string]struct{ destinationSwitchID, atA, atB, atC, expected string }{
		"a blocked migration target":          {"a", "queue_full@db/eth0 >b", "", "absent", "dropped at_hop:a:queue_full=5"},
		"an ACL on both switches":             {"a", "acl_deny@db/eth0 >b", "acl_deny@db/eth0", "absent", "denied at_hop:a:acl_deny=5"},
		"a paused migration target":           {"a", "queue_full@db/eth0 >b", "db/eth0", "absent", ambiguous},
		"a paused target of a backend":        {"", "queue_full@db/eth0 >b", "db/eth0", "absent", ambiguous},
		"a blocked target of a backend":       {"", "queue_full@db/eth0 >b", "", "absent", "dropped at_hop:a:queue_full=5"},
		"a paused target and a silent drop":   {"b", ">b >c", "", "db/eth0", ambiguous},
		"a backend's drop without a port":     {"", ">b >c", "port_down@", "db/eth0", ambiguous},
		"a healthy flood to a backend":        {"", ">b >c", "other/eth0", "db/eth0", delivered},
		"a backend's dropped duplicate":       {"", ">b queue_full@", "db/eth0", "absent", delivered},
		"a healthy flood":                     {"b", ">b >c", "db/eth0 other/eth0", "other/eth0", delivered},
		"a healthy migration":                 {"b", ">b >c", "db/eth0", "queue_full@db/eth0", delivered},
		"a flood that finds a moved NIC":      {"a", ">b >c", "", "db/eth0", delivered},
		"a bystander's ACL":                   {"a", "acl_deny@db/eth0 >b", "acl_deny@other/eth0", "absent", "denied at_hop:a:acl_deny=5"},
		"a bystander's delivery":              {"c", ">b >c", "other/eth0", "acl_deny@db/eth0", "denied at_hop:c:acl_deny=5"},
		"a local mirror":                      {"b", ">b", "other/eth0 acl_deny@db/eth0", "absent", "denied at_hop:b:acl_deny=5"},
		"drops without ports":                 {"c", ">b >c", "acl_deny@", "queue_full@", "dropped at_hop:c:queue_full=5"},
		"drops without a known destination":   {"", ">b >c", "acl_deny@", "queue_full@", ambiguous},
		"a flood for a missing port":          {"a", ">b >c", "", "", ambiguous},
		"a flood to one bystander":            {"a", ">b", "acl_deny@other/eth0", "absent", ambiguous},
		"a flood that one bystander drops":    {"a", ">>b", "", "absent", ambiguous},
		"a flood that a host's rule denies":   {"a", ">>b", "acl_deny@", "absent", ambiguous},
		"a flood that omits the destination":  {"c", ">>b", "acl_deny@other/eth0", "absent", ambiguous},
		"a flood to the destination's switch": {"b", ">>b", "acl_deny@", "absent", "denied at_hop:b:acl_deny=5"},
		"a delivered flood":                   {"b", ">>b", "db/eth0", "absent", delivered},
		"a flood beside a port that is down":  {"a", "port_down@db/eth0 >>b", "", "absent", "dropped at_hop:a:port_down=5"},
		"a router between two local NICs":     {"a", ">b", "", "absent", "dropped at_hop:b:unknown=5"},
		"one rule on both hosts of a NIC":     {"b", "acl_deny:7@db/eth0 >b", "acl_deny:7@", "absent", "denied at_hop:b:acl_deny=5"},
		"two rules on the hosts of a NIC":     {"b", "acl_deny:7@db/eth0 >b", "acl_deny:8@", "absent", ambiguous},
		"two denials of an outside address":   {"", "acl_deny:7@external acl_deny:8@other/eth0", "absent", "absent", "denied at_hop:a:acl_deny=5"},
		"a NIC that may have left its switch": {"b", ">b >c", "", "acl_deny@db/eth0", ambiguous},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript()
			if s.owners["db/eth0"] = pb.AddressOwner_owned_by_port; test.destinationSwitchID != "" {
				s.destinations = []*pb.Destination{{
					Direction: pb.Direction_forward, Addresses: []string{"10.0.2.9"}, Ports: []string{"db/eth0"}, SwitchIds: []string{test.destinationSwitchID},
				}}
			}
			s.armAll()
			for range 5 {
				packetID := s.mark()
				s.a.logOutcomes(packetID, test.atA)
				s.b.logOutcomes(packetID, test.atB)
				s.c.logOutcomes(packetID, test.atC)
			}
			s.finish(s.a, s.b, s.c)
			s.checkInAnyOrder(t, test.expected)
			for _, node := range verdict.Decide(s.buildEvidence(t, s.reports)).GetDirections()[0].GetNodes() {
				if node.GetExitPort() == "other/eth0" {
					t.Errorf("the exit port of %s is that of a bystander", node.GetSwitchId())
				}
			}
		})
	}
}

func TestFloodToTheOnlyGatewayIsOnThePathOfAnOutsideAddress(t *testing.T) {
	const outside, ambiguous, denied = "198.51.100.1", "inconclusive delivered_elsewhere a unproven=5", "denied at_hop:b:acl_deny=5"
	for name, test := range map[string]struct{ address, gatewayID, atA, atB, atC, expected string }{
		"a denial":                     {outside, "b", ">>b", "acl_deny@", "absent", denied},
		"a denial at its port":         {outside, "b", ">>b", "acl_deny@external", "absent", denied},
		"a delivery":                   {outside, "b", ">>b", "external", "absent", "no_loss delivered=5"},
		"a NIC that is down":           {outside, "b", "port_down@other/eth0 >>b", "acl_deny@", "absent", ambiguous},
		"an exit beside that NIC":      {outside, "b", "port_down@other/eth0 >>b", "external", "absent", "inconclusive delivered_elsewhere b unproven=5"},
		"a public source":              {"203.0.113.9", "b", ">>b", "acl_deny@", "absent", ambiguous},
		"a private address":            {"10.0.2.9", "b", ">>b", "acl_deny@", "absent", ambiguous},
		"an IPv6 address outside":      {"2001:db8:1::9", "b", ">>b", "acl_deny@", "absent", denied},
		"an IPv6 address on the link":  {"2001:db8::9", "b", ">>b", "acl_deny@", "absent", ambiguous},
		"no single gateway":            {outside, "", ">>b", "acl_deny@", "absent", ambiguous},
		"a flood that omits it":        {outside, "c", ">>b", "acl_deny@", "absent", ambiguous},
		"a drop at a NIC of its host":  {outside, "b", ">>b", "acl_deny@other/eth0", "absent", ambiguous},
		"an exit at the source's host": {outside, "b", "port_down@external >>b", "acl_deny@", "absent", ambiguous},
		"a copy for another host":      {outside, "b", ">>b >>c", "", "acl_deny@", ambiguous},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript()
			s.tuple.Destination, s.soleGatewayID = netip.MustParseAddr(test.address), test.gatewayID
			s.b.isAddressed = true
			if s.tuple.Destination.Is6() {
				s.tuple.Source = netip.MustParseAddr("2001:db8::5")
			} else if name == "a public source" {
				s.tuple.Source = netip.MustParseAddr("203.0.113.5")
			}
			s.armAll()
			for range 5 {
				packetID := s.mark()
				s.a.logOutcomes(packetID, test.atA)
				s.b.logOutcomes(packetID, test.atB)
				s.c.logOutcomes(packetID, test.atC)
			}
			s.finish(s.a, s.b, s.c)
			s.checkInAnyOrder(t, test.expected)
		})
	}
}

func TestCopyAtAnotherSwitchDoesNotClearTheLinkToTheDestination(t *testing.T) {
	for name, test := range map[string]struct {
		atB         string
		isStripping bool
		expected    string
	}{
		"a bystander's ACL":         {"acl_deny@", false, "dropped before_hop:c:unknown=10 delivered=10"},
		"a paused migration target": {"db/eth0", false, "inconclusive delivered_elsewhere a delivered=10 unproven=10"},
		"a link that strips marks":  {"acl_deny@", true, "inconclusive mark_lost c delivered=10 unproven=10"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript()
			s.destinations = []*pb.Destination{{Direction: pb.Direction_forward, Addresses: []string{"10.0.2.9"}, Ports: []string{"db/eth0"}, SwitchIds: []string{"c"}}}
			s.armAll()
			for packetID := range 20 {
				s.mark()
				s.isCounted = true
				if s.a.logOutcomes(packetID, ">c"); packetID < 10 {
					s.c.logOutcomes(packetID, "db/eth0")
				} else if test.isStripping {
					s.count(1, s.c)
					s.c.keepEqual(packetID, 0, false)
				}
				s.isCounted = false
				s.a.logAt(s.a.computeTime(packetID), packetID, s.a.makeEvent(pb.EventKind_leave))
				s.b.logOutcomes(packetID, test.atB)
			}
			s.finish(s.a, s.b, s.c)
			s.checkInAnyOrder(t, test.expected)
		})
	}
}

func TestUnrecordedCopyDoesNotBlameTheOtherSwitch(t *testing.T) {
	const ambiguous, dropped = "inconclusive delivered_elsewhere a unproven=5", "dropped at_hop:b:unknown=5"
	for name, test := range map[string]struct{ destinationSwitchID, listedSwitchID, atB, expected string }{
		"from the destination's switch":             {"a", "", "", ambiguous},
		"from the destination's switch to a router": {"a", "b", "", ambiguous},
		"to an unlisted switch":                     {"c", "c", "", ambiguous},
		"to an unlisted switch with a rule":         {"", "", "acl_deny@", ambiguous},
		"to an unlisted switch with the NIC":        {"", "", "acl_deny@db/eth0", "denied at_hop:b:acl_deny=5"},
		"to an unlisted switch that delivers":       {"", "", "db/eth0", "no_loss delivered=5"},
		"to a router":                               {"c", "b", "", dropped},
		"to the destination's switch":               {"b", "", "", dropped},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript()
			s.owners["db/eth0"], s.listedSwitchIDs = pb.AddressOwner_owned_by_port, []string{test.listedSwitchID}
			if test.destinationSwitchID != "" {
				s.destinations = []*pb.Destination{{
					Direction: pb.Direction_forward, Addresses: []string{"10.0.2.9"}, Ports: []string{"db/eth0"}, SwitchIds: []string{test.destinationSwitchID},
				}}
			}
			s.armAll()
			for range 5 {
				packetID := s.mark()
				s.a.logOutcomes(packetID, ">?b")
				s.b.logOutcomes(packetID, test.atB)
			}
			s.finish(s.a, s.b, s.c)
			s.checkInAnyOrder(t, test.expected)
		})
	}
}

func TestUnlistedSwitchIsNamedIfPacketsShowThatItIsOnThePath(t *testing.T) {
	for expected, outcomesAtB := range map[string][]string{
		"dropped at_hop:b:unknown=1 delivered=1": {"db/eth0", ""},
		"denied at_hop:c:acl_deny=1":             {">c"},
	} {
		s := newScript()
		s.owners["db/eth0"] = pb.AddressOwner_owned_by_port
		s.armAll()
		for _, outcomes := range outcomesAtB {
			packetID := s.mark()
			s.a.logOutcomes(packetID, ">?b")
			if s.b.logOutcomes(packetID, outcomes); outcomes == ">c" {
				s.c.discard(packetID, denial)
			}
		}
		s.finish(s.a, s.b, s.c)
		s.checkInAnyOrder(t, expected)
	}
}

func TestVerdictWaitsForTheCopiesAtTheDestinationsSwitch(t *testing.T) {
	s := newScript()
	s.destinations = []*pb.Destination{{Direction: pb.Direction_forward, Addresses: []string{"10.0.2.9"}, Ports: []string{"db/eth0"}, SwitchIds: []string{"a"}}}
	s.armAll()
	s.b.discard(s.mark(s.a), denial)
	s.finish(s.b, s.c)
	if actual := describe(s.buildEvidence(t, s.reports)); !strings.HasPrefix(actual, "inconclusive") {
		t.Errorf("verdict = %q before the watermark of a, expected inconclusive", actual)
	}
	s.finish(s.a)
	s.checkInAnyOrder(t, "denied at_hop:b:acl_deny=1")
}

// No switch knows the frame's destination, unlike that of a flood whose next hop is the gateway.
func TestFloodAfterTheNextHopsPortWasDeletedIsInconclusive(t *testing.T) {
	for _, test := range []struct{ atSource, atGateway string }{{">>b", "acl_deny@"}, {">>b", "external"}, {"*external", "absent"}} {
		s := newScript()
		s.tuple.Destination, s.soleGatewayID = netip.MustParseAddr("198.51.100.1"), "b"
		s.armAll()
		for range 5 {
			packetID := s.mark()
			s.a.logOutcomes(packetID, test.atSource)
			s.b.logOutcomes(packetID, test.atGateway)
		}
		s.finish(s.a, s.b, s.c)
		if result := verdict.Decide(s.buildEvidence(t, s.reports)); result.GetReason() != pb.InconclusiveReason_delivered_elsewhere {
			t.Errorf("%+v gives %s %s, expected delivered_elsewhere", test, result.GetOutcome(), result.GetReason())
		}
	}
}
