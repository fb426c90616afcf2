package vswitch_test

import (
	"testing"
	"time"

	"github.com/curiocloud/hoptrace/internal/lab/packet"
	"github.com/curiocloud/hoptrace/internal/lab/vswitch"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// useCompactMarks restarts the agents with compact marks, and makes the tunnel from a to b link with mtu.
func (n *network) useCompactMarks(link pb.Link, mtu int) {
	n.hasCompactMarks = true
	for id := range n.switches {
		n.startAgent(id)
	}
	n.apply("a", vswitch.Tables{Routes: []vswitch.Route{newRoute("0.0.0.0/0", vswitch.NextHop{Peer: "b", Link: link, MTU: mtu})}})
}

func (n *network) listOuterTTLs() (outerTTLs []uint8) {
	for _, datagram := range n.datagrams {
		_, inner, err := packet.ParseTunnel(datagram.bytes)
		var frame packet.Frame
		if err != nil || frame.Parse(inner) != nil {
			n.t.Fatalf("datagram %x is malformed", datagram.bytes)
		}
		outerTTLs = append(outerTTLs, vswitch.ParseOuterTTL(inner[len(frame.Bytes):]))
	}
	return outerTTLs
}

func TestCompactMarkReplacesAMarkThatDoesNotFit(t *testing.T) {
	compact := []string{"a sent b mark=compact", "b sent c mark=compact deferred", "c delivered server/eth0 mark=compact deferred"}
	removed := []string{"b sent c mark=absent unlogged", "c delivered server/eth0 mark=absent unlogged"}
	for name, test := range map[string]struct {
		link     pb.Link
		mtu      int
		fault    vswitch.FaultKind
		expected []string
	}{
		"plain VXLAN":    {link: pb.Link_vxlan, expected: compact},
		"no headroom":    {link: pb.Link_geneve, mtu: 1419, expected: compact},
		"headroom":       {link: pb.Link_geneve, mtu: 1420, fault: vswitch.FaultResetTTL, expected: []string{"a sent b", "b sent c", "c delivered server/eth0"}},
		"reset TTL":      {link: pb.Link_vxlan, fault: vswitch.FaultResetTTL, expected: append([]string{"a sent b mark=compact link=absent"}, removed...)},
		"stripping link": {link: pb.Link_vxlan, fault: vswitch.FaultStripMark, expected: append([]string{"a sent b mark=compact link=absent"}, removed...)},
	} {
		t.Run(name, func(t *testing.T) {
			runNetwork(t, func(n *network) {
				if n.useCompactMarks(test.link, test.mtu); test.fault != "" {
					n.inject("a", vswitch.Fault{Kind: test.fault, OnLink: true})
				}
				n.startTrace(testFlow, 1, false)
				n.send(packet.Template{Flow: testFlow, Size: 1400}, 2)
				n.checkEvents(test.expected...)
				n.checkDeliveryCount(2)
			})
		})
	}
}

func TestFalseMarkSpreadsAndStaysOutOfTheLedger(t *testing.T) {
	runNetwork(t, func(n *network) {
		n.useCompactMarks(pb.Link_vxlan, 0)
		n.send(packet.Template{Flow: testFlow}, 1)
		n.inject("a", vswitch.Fault{Kind: vswitch.FaultFalseMark, OnLink: true})
		n.send(packet.Template{Flow: testFlow}, 1)
		n.checkEvents()
		outerTTLs := n.listOuterTTLs()
		if outerTTLs[0] != vswitch.OrdinaryTTL || outerTTLs[1] != vswitch.OrdinaryTTL || !mark.IsCompactTTL(outerTTLs[2]) || !mark.IsCompactTTL(outerTTLs[3]) {
			t.Errorf("outer TTLs = %v, expected two ordinary and two compact ones", outerTTLs)
		}
	})
}

func TestRetransmissionEqualsItsOriginal(t *testing.T) {
	runNetwork(t, func(n *network) {
		n.useCompactMarks(pb.Link_vxlan, 0)
		n.inject("a", vswitch.Fault{Kind: vswitch.FaultRetransmit, Delay: time.Second})
		n.startTrace(testFlow, 2, false)
		n.send(packet.Template{Flow: testFlow}, 1)
		n.checkEvents("a sent b mark=compact", "b sent c mark=compact deferred", "c delivered server/eth0 mark=compact deferred",
			"a sent b mark=compact", "b sent c mark=compact deferred", "c delivered server/eth0 mark=compact deferred")
		n.checkDeliveryCount(2)
		if first, second := n.deliveries[0].frame.ComputeFingerprint(), n.deliveries[1].frame.ComputeFingerprint(); first != second {
			t.Errorf("fingerprints = %#x and %#x, expected equal ones", first, second)
		}
	})
}

func TestDrainWaitsForACompactMarkOfAnyTag(t *testing.T) {
	runNetwork(t, func(n *network) {
		n.useCompactMarks(pb.Link_vxlan, 0)
		n.inject("b", vswitch.Fault{Kind: vswitch.FaultDelay, Delay: time.Second})
		n.startTrace(testFlow, 1, false)
		n.send(packet.Template{Flow: testFlow}, 1)
		deliveryCounts := make(chan int, 1)
		n.agents["b"].datapath.Drain(testTag+1, func() { deliveryCounts <- len(n.deliveries) })
		if count := <-deliveryCounts; count != 1 {
			t.Errorf("%d packets were delivered when the drain ended, expected 1", count)
		}
	})
}
