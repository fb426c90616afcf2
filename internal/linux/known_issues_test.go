package linux_test

import (
	"bytes"
	"fmt"
	"testing"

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
