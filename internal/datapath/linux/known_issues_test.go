package linux_test

import (
	"bytes"
	"testing"

	"github.com/curiocloud/hoptrace/agent/conformance"
	"github.com/curiocloud/hoptrace/flow"
	"github.com/curiocloud/hoptrace/internal/lab/packet"
	"github.com/curiocloud/hoptrace/internal/testutil/expectedfailure"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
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

func TestMarkDropsNoPacketIfTheMTUFallsDuringTheTrace(t *testing.T) {
	t.Parallel()
	f, tag := startWithLargeFlow(t)
	f.AllowLoss()
	// The watermark follows the last mark's request for a check of the path, and the offer follows that check.
	conformance.Observe(t, f, mark.Tag(tag), func() {})
	f.offerMark(t, tag+1)
	requireSuccess(t, f.Peers.RunIP("link set underlay mtu 1400"))
	isForwarded := f.forwardsLargestPacket(t)
	expectedfailure.Run(t, "marks drop full-size packets for about 1 s if the underlay's MTU falls during a trace", func(t testing.TB) {
		if !isForwarded {
			t.Error("the largest packet was dropped, expected it to be forwarded as without the agent")
		}
	})
}

func TestNewProgramOnTheAgentsMarkBitsDropsNoTracedPacket(t *testing.T) {
	t.Parallel()
	f := startFixture(t, "--refresh-interval=1h")
	f.AllowLoss()
	f.expectFollowedDelivery(t, 1)
	f.attachWithTCX(t, "vm2", buildMarkBitFilter)
	isDelivered := f.deliversPacket(t, mark.Mark{Tag: 1, HopIndex: 1}.Append(nil))
	expectedfailure.Run(t, "a new reader of the agent's bits of skb->mark acts before the next refresh", func(t testing.TB) {
		if !isDelivered {
			t.Error("the marked packet was dropped, expected it to be delivered as without the agent")
		}
	})
}

// The gateway's receive offload puts the marked segment in a buffer, of which no outer TTL selects it.
func TestMarkOfAGuestWithoutSegmentationOffloadPassesAGateway(t *testing.T) {
	const markCount = 40
	requireLinuxHost(t, "ethtool")
	o := startOverlay(t, overlayConfig{hasGateway: true})
	runCommands(t, o.hosts[0].guest, "ethtool -K eth0 tso off")
	client, server := o.traceFlow(t, flow.TCP, markCount)
	o.sendUntilMarked(t, markCount, func() { transferData(t, client, server, make([]byte, 8*o.guestMTU)) })
	count := o.collectors[1].countMatchingRecords(pb.EventKind_leave, record.GetHasCompactMark)
	expectedfailure.Run(t, "a gateway cannot pass on the mark of a single segment that its receive offload has merged", func(t testing.TB) {
		if count != markCount {
			t.Errorf("%d marks left the gateway, expected %d", count, markCount)
		}
	})
}
