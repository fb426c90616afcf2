package verdict_test

import (
	"net/netip"
	"testing"

	"github.com/curiocloud/hoptrace/internal/verdict"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestExternalPortIsADeliveryOnlyForAnAddressOutsideTheCloud(t *testing.T) {
	const address, elsewhere = "203.0.113.7", "inconclusive delivered_elsewhere c unproven=1"
	for name, test := range map[string]struct {
		destination *pb.Destination
		owner       pb.AddressOwner
		expected    string
	}{
		"no NIC has the address": {nil, pb.AddressOwner_owned_by_no_nic, "no_loss delivered=1"},
		"a public address":       {&pb.Destination{Addresses: []string{"10.0.2.9"}, PublicAddresses: []string{address}}, 0, "inconclusive mark_lost c unproven=1"},
		"a wrong translation":    {&pb.Destination{Addresses: []string{"10.0.2.9"}}, 0, elsewhere},
		"a routed global address": {
			&pb.Destination{Addresses: []string{address}, PublicAddresses: []string{address}, IsRouted: true}, pb.AddressOwner_owned_in_other_network, "inconclusive mark_lost c unproven=1",
		},
		"another network of theirs": {&pb.Destination{Addresses: []string{address}, IsRouted: true}, pb.AddressOwner_owned_in_other_network, elsewhere},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript()
			s.tuple.Destination, s.owners["external"] = netip.MustParseAddr(address), test.owner
			if test.destination != nil {
				test.destination.Direction, test.destination.Ports = pb.Direction_forward, []string{"db/eth0"}
				s.destinations = []*pb.Destination{test.destination}
			}
			s.armAll()
			s.c.arrive(s.mark(s.a, s.b))
			s.c.logAt(s.c.computeTime(0), 0, &pb.Event{Kind: pb.EventKind_leave, Link: pb.Link_external_port, Peer: "external"})
			s.finish(s.a, s.b, s.c)
			s.checkInAnyOrder(t, test.expected)
			if cause := verdict.Decide(s.buildEvidence(t, s.reports)).GetDirections()[0].GetCause(); cause != nil && cause.GetExitPort() != "external" {
				t.Errorf("exit_port = %q, expected external", cause.GetExitPort())
			}
		})
	}
}

func TestPublicAddressIsDeliveredOnlyToANICThatListsIt(t *testing.T) {
	const publicAddress, otherAddress = "203.0.113.7", "10.0.2.10"
	for owner, expected := range map[pb.AddressOwner]string{
		pb.AddressOwner_owned_by_port: "no_loss delivered=1", pb.AddressOwner_owned_as_public_address: "inconclusive delivered_elsewhere c unproven=1",
	} {
		s := newScript()
		s.tuple.Destination = netip.MustParseAddr(publicAddress)
		s.destinations = []*pb.Destination{{Direction: pb.Direction_forward, Addresses: []string{"10.0.2.9"}, PublicAddresses: []string{publicAddress}, Ports: []string{"db/eth0"}}}
		s.translatedOwners = []*pb.PortAddress{
			{Port: "vm/eth0", Address: publicAddress, IsTranslated: true, Owner: owner},
			{Port: "vm/eth0", Address: otherAddress, IsTranslated: true, Owner: pb.AddressOwner_owned_by_port},
		}
		s.armAll()
		packetID := s.mark(s.a)
		s.b.arrive(packetID)
		s.tuple.Destination = netip.MustParseAddr(otherAddress)
		s.b.logAt(s.b.computeTime(packetID), packetID, s.b.makeEvent(pb.EventKind_leave))
		s.c.forward(packetID)
		s.tuple.Destination = netip.MustParseAddr(publicAddress)
		s.finish(s.a, s.b, s.c)
		s.checkInAnyOrder(t, expected)
	}
}

func TestEachExitPortHasItsOwnCount(t *testing.T) {
	s := newScript()
	s.owners["db/eth0"] = pb.AddressOwner_owned_by_port
	s.armAll()
	s.mark(s.a, s.b, s.c)
	s.mark(s.a, s.b, s.c)
	packetID := s.mark(s.a, s.b)
	s.c.arrive(packetID)
	s.c.logAt(s.c.computeTime(packetID), packetID, &pb.Event{Kind: pb.EventKind_leave, Link: pb.Link_vm_port, Peer: "db/eth0"})
	s.finish(s.a, s.b, s.c)
	node := verdict.Decide(s.buildEvidence(t, s.reports)).GetDirections()[0].GetNodes()[2]
	if exits := node.GetExits(); len(exits) != 2 || node.GetExitPort() != "vm/eth0" || exits[0].GetDeliveredCount() != 2 || exits[1].GetDeliveredCount() != 1 {
		t.Errorf("the last node is {%v}, expected 2 packets for vm/eth0 and 1 for db/eth0", node)
	}
}

func TestSiteIsOffPathOnlyIfTheInventoryLacksItAndNoPacketPassed(t *testing.T) {
	for name, test := range map[string]struct {
		listedIDs              []string
		hasDelivery, isOffPath bool
	}{"unlisted": {nil, false, true}, "a listed router": {[]string{"b"}, false, false}, "an unlisted router that forwards": {nil, true, false}} {
		s := newScript()
		s.listedSwitchIDs = test.listedIDs
		s.destinations = []*pb.Destination{{Direction: pb.Direction_forward, Addresses: []string{"10.0.2.9"}, Ports: []string{"vm/eth0"}, SwitchIds: []string{"c"}}}
		s.armAll()
		s.b.arrive(s.mark(s.a))
		if test.hasDelivery {
			s.mark(s.a, s.b, s.c)
		}
		s.finish(s.a, s.b, s.c)
		result := verdict.Decide(s.buildEvidence(t, s.reports)).GetDirections()[0]
		if site := result.GetLossSites()[0]; site.GetIsOffPath() != test.isOffPath || (result.GetDestination() != nil) != test.isOffPath {
			t.Errorf("%s: the site is {%v} and the destination {%v}, expected is_off_path %t", name, site, result.GetDestination(), test.isOffPath)
		}
	}
}

func TestPortThatIsNotReadIsNoDelivery(t *testing.T) {
	for _, destinations := range [][]*pb.Destination{nil, {{Direction: pb.Direction_forward, Addresses: []string{"10.0.2.9"}, Ports: []string{"vm/eth0"}}}} {
		s := newScript()
		s.destinations = destinations
		s.armAll()
		s.c.arrive(s.mark(s.a, s.b))
		s.c.logAt(s.c.computeTime(0), 0, &pb.Event{Kind: pb.EventKind_leave, Link: pb.Link_vm_port, Peer: "vm/eth0", IsUnread: true})
		s.finish(s.a, s.b, s.c)
		s.checkInAnyOrder(t, "inconclusive records_incomplete c unproven=1")
	}
}

func TestUnreadPortOfAnotherNICIsNotTheCause(t *testing.T) {
	s := newScript()
	s.owners["db/eth0"] = pb.AddressOwner_owned_by_other_nic
	s.armAll()
	s.c.arrive(s.mark(s.a, s.b))
	s.c.logAt(s.c.computeTime(0), 0, &pb.Event{Kind: pb.EventKind_leave, Link: pb.Link_vm_port, Peer: "db/eth0", IsUnread: true})
	s.finish(s.a, s.b, s.c)
	s.checkInAnyOrder(t, "inconclusive delivered_elsewhere c unproven=1")
}
