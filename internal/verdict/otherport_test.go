package verdict_test

import (
	"strings"
	"testing"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestOnlyTheDestinationsPortIsADelivery(t *testing.T) {
	copyToPort := func(h *scriptHop, link pb.Link, port string) {
		h.logAt(h.computeTime(0), 0, &pb.Event{Kind: pb.EventKind_leave, Link: link, Peer: port})
	}
	floodAtLastHop := func(link pb.Link, port string) func(*script) {
		return func(s *script) {
			s.c.arrive(s.mark(s.a, s.b))
			copyToPort(s.c, link, port)
		}
	}
	dropAtPort := func(h *scriptHop, port string, drop *pb.Drop) {
		h.logAt(h.computeTime(0), 0, &pb.Event{Kind: pb.EventKind_error, Peer: port, Drop: drop})
	}
	dropAtLastHop := func(drops map[string]*pb.Drop) func(*script) {
		return func(s *script) {
			s.c.arrive(s.mark(s.a, s.b))
			for port, drop := range drops {
				dropAtPort(s.c, port, drop)
			}
		}
	}
	fullQueue := &pb.Drop{Reason: pb.DropReason_queue_full}
	const unexplained = "dropped at_hop:c:unknown=1"
	const address, elsewhere = "10.0.2.9", "inconclusive delivered_elsewhere c unproven=1"
	for name, test := range map[string]struct {
		address  string
		run      func(*script)
		expected string
	}{
		"another VM":        {address, floodAtLastHop(pb.Link_vm_port, "other/eth0"), elsewhere},
		"the external port": {address, floodAtLastHop(pb.Link_external_port, "external"), elsewhere},
		"both ports": {address, func(s *script) {
			s.mark(s.a, s.b, s.c)
			copyToPort(s.c, pb.Link_vm_port, "other/eth0")
		}, ""},
		"a mirror before a denial": {address, func(s *script) {
			s.c.discard(s.mark(s.a, s.b), denial)
			copyToPort(s.a, pb.Link_vm_port, "other/eth0")
		}, "denied at_hop:c:acl_deny=1"},
		"another port's rule":              {address, dropAtLastHop(map[string]*pb.Drop{"other/eth0": denial}), unexplained},
		"drops at both ports":              {address, dropAtLastHop(map[string]*pb.Drop{"other/eth0": fullQueue, "vm/eth0": denial}), "denied at_hop:c:acl_deny=1"},
		"an unknown address and one drop":  {"10.0.2.10", dropAtLastHop(map[string]*pb.Drop{"other/eth0": denial}), "denied at_hop:c:acl_deny=1"},
		"an unknown address and two drops": {"10.0.2.10", dropAtLastHop(map[string]*pb.Drop{"other/eth0": fullQueue, "third/eth0": denial}), unexplained},
		"an unknown address and a mirror beside a denial": {"10.0.2.10", func(s *script) {
			s.c.discard(s.mark(s.a, s.b), denial)
			copyToPort(s.c, pb.Link_vm_port, "other/eth0")
		}, elsewhere},
		"an unknown address and a mirror before a denial": {"10.0.2.10", func(s *script) {
			s.c.discard(s.mark(s.a, s.b), denial)
			copyToPort(s.a, pb.Link_vm_port, "other/eth0")
		}, "inconclusive delivered_elsewhere a unproven=1"},
		"a translated address": {"10.0.2.10", func(s *script) {
			s.owners["other/eth0"] = pb.AddressOwner_owned_by_port
			floodAtLastHop(pb.Link_vm_port, "other/eth0")(s)
		}, ""},
		"a translated address and a bystander's rule": {"10.0.2.10", func(s *script) {
			s.owners["other/eth0"] = pb.AddressOwner_owned_by_other_nic
			dropAtLastHop(map[string]*pb.Drop{"other/eth0": denial})(s)
		}, unexplained},
		"a port without a name": {address, floodAtLastHop(pb.Link_vm_port, "tap3"), elsewhere},
		"a translated address and a duplicate that its port drops": {"10.0.2.10", func(s *script) {
			s.owners["other/eth0"] = pb.AddressOwner_owned_by_port
			floodAtLastHop(pb.Link_vm_port, "other/eth0")(s)
			dropAtPort(s.c, "other/eth0", fullQueue)
		}, ""},
		"a translated address and two ports": {"10.0.2.10", func(s *script) {
			s.owners["other/eth0"], s.owners["third/eth0"] = pb.AddressOwner_owned_by_no_nic, pb.AddressOwner_owned_by_no_nic
			floodAtLastHop(pb.Link_vm_port, "third/eth0")(s)
			copyToPort(s.c, pb.Link_vm_port, "other/eth0")
		}, elsewhere},
	} {
		t.Run(name, func(t *testing.T) {
			if test.expected == "" {
				healthy := newScript()
				healthy.armAll()
				healthy.mark(healthy.a, healthy.b, healthy.c)
				healthy.finish(healthy.a, healthy.b, healthy.c)
				test.expected = describe(healthy.buildEvidence(t, healthy.reports))
			}
			s := newScript()
			s.destinations = []*pb.Destination{{Direction: pb.Direction_forward, Addresses: []string{test.address}, Ports: []string{"vm/eth0"}}}
			s.armAll()
			test.run(s)
			s.finish(s.a, s.b, s.c)
			s.checkInAnyOrder(t, test.expected)
		})
	}
}

func TestFloodedCopyToAnUnnamedPortIsNoDelivery(t *testing.T) {
	s := newScript()
	s.destinations = []*pb.Destination{{Direction: pb.Direction_forward, Addresses: []string{"10.0.2.9"}, Ports: []string{"vm/eth0"}}}
	s.armAll()
	s.c.arrive(s.mark(s.a, s.b))
	s.c.logAt(s.c.computeTime(0), 0, &pb.Event{Kind: pb.EventKind_leave, Link: pb.Link_vm_port, Peer: "tap3"})
	s.finish(s.a, s.b, s.c)
	actual := describe(s.buildEvidence(t, s.reports))
	if strings.Contains(actual, "delivered=") {
		t.Errorf("verdict = %q, expected no delivery: nothing reached vm/eth0", actual)
	}
}

func TestFloodedCopyToTheOnlyOtherPortIsNoDelivery(t *testing.T) {
	const elsewhere, unanswered = "inconclusive delivered_elsewhere c unproven=1", "inconclusive tracer_unavailable  unproven=1"
	for _, test := range []struct {
		owner    pb.AddressOwner
		expected string
	}{
		{pb.AddressOwner_address_owner_unspecified, unanswered},
		{pb.AddressOwner_owned_by_other_nic, elsewhere},
		{pb.AddressOwner_owned_by_no_nic, elsewhere},
		{pb.AddressOwner_owned_by_port, "no_loss delivered=1"},
	} {
		s := newScript()
		if test.owner != pb.AddressOwner_address_owner_unspecified {
			s.owners["other/eth0"] = test.owner
		}
		s.armAll()
		s.c.arrive(s.mark(s.a, s.b))
		s.c.logAt(s.c.computeTime(0), 0, &pb.Event{Kind: pb.EventKind_leave, Link: pb.Link_vm_port, Peer: "other/eth0"})
		s.finish(s.a, s.b, s.c)
		s.checkInAnyOrder(t, test.expected)
	}
}
