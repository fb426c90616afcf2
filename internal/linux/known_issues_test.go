package linux_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/curiocloud/hoptrace/agent/conformance"
	"github.com/curiocloud/hoptrace/internal/expectedfailure"
	"github.com/curiocloud/hoptrace/internal/lab/packet"
	"github.com/curiocloud/hoptrace/internal/lab/realnet/linuxhost"
	"github.com/curiocloud/hoptrace/mark"
)

// deliversPacket sends a packet with encodedMark and then one without a mark, and reports whether the guest gets the first.
func (f *fixture) deliversPacket(t *testing.T, encodedMark []byte) bool {
	const payloadOffset = packet.EthernetHeaderSize + 20 + 8
	later := conformance.ToPort.BuildFrame(2)
	requireSuccess(t, f.SendFromTunnel(encodedMark, conformance.ToPort.BuildFrame(1)), f.SendFromTunnel(nil, later))
	packetCount := 1
	for !bytes.Equal(f.receiveOutput(t).Frame[payloadOffset:], later[payloadOffset:]) {
		packetCount++
	}
	return packetCount > 1
}

func TestProbeNeverReachesAGuestBeforeTheFirstAgent(t *testing.T) {
	t.Parallel()
	isDelivered := startSwitch(t).deliversPacket(t, mark.Mark{Tag: 1, HopIndex: 1, Probe: true}.Append(nil))
	expectedfailure.Run(t, "a probe reaches the guest of a host on which no agent has run since its boot", func(t testing.TB) {
		if isDelivered {
			t.Error("the guest received the probe, expected only the packet after it")
		}
	})
}

func TestRuleOnTheAgentsMarkBitsDropsNoTracedPacket(t *testing.T) {
	t.Parallel()
	f, encodedMark := startSwitch(t), mark.Mark{Tag: 1, HopIndex: 1}.Append(nil)
	requireSuccess(t, f.host.ApplyRules(fmt.Sprintf("add rule inet lab acl meta mark & %#x != 0 drop", ^uint32(linuxhost.NetworkMask))))
	if !f.deliversPacket(t, encodedMark) {
		t.Fatal("without the agent the marked packet was dropped")
	}
	f.startAgent(t)
	isDelivered := false
	conformance.Observe(t, f, 1, func() { isDelivered = f.deliversPacket(t, encodedMark) })
	expectedfailure.Run(t, "the agent does not detect a rule that matches its bits of skb->mark", func(t testing.TB) {
		if !isDelivered {
			t.Error("the marked packet was dropped, expected it to be delivered as without the agent")
		}
	})
}

func TestMarkDropsNoPacketIfThePeerAnswersNoEcho(t *testing.T) {
	t.Parallel()
	// A tunnel adds 50 bytes to a packet. A veth also takes the 4 bytes of a VLAN tag.
	const largestSize = 1400 + 4 - 50
	f := startSwitch(t)
	requireSuccess(t, f.Peers.RunIP("link set underlay mtu 1400"), f.Peers.SetParameter("ipv4/icmp_echo_ignore_all", "1"))
	isLargestPacketForwarded := func() bool {
		largest := buildFrame(packet.Template{Flow: conformance.ToTunnel.GetFlow(), Size: largestSize, DontFragment: true})
		requireSuccess(t, f.SendFromPort(largest), f.SendFromPort(conformance.ToTunnel.BuildFrame(1)))
		if len(f.receiveOutput(t).Frame) < largestSize {
			return false
		}
		f.receiveOutput(t)
		return true
	}
	if !isLargestPacketForwarded() {
		t.Fatal("without the agent the largest packet was dropped")
	}
	f.startAgent(t)
	// Large packets get no mark until the agent has given up measuring the path.
	isForwarded, deadline := true, time.Now().Add(waitTimeout)
	for tag := uint64(2); isForwarded && time.Now().Before(deadline); tag++ {
		time.Sleep(200 * time.Millisecond)
		c := connectCollector(t, f.Dial)
		c.tag = tag
		c.subscribe()
		c.receiveUntil(func() bool { return c.status.GetTag() == tag && c.status.GetEpoch() != 0 })
		c.openSampler(conformance.ToTunnel.GetFlow().Selector(), 1, 1)
		isForwarded = isLargestPacketForwarded()
	}
	expectedfailure.Run(t, "a mark takes a packet above the underlay's MTU if the peer answers no ICMP echo", func(t testing.TB) {
		if !isForwarded {
			t.Error("the largest packet was dropped, expected it to be forwarded as without the agent")
		}
	})
}
