package switchhost

import (
	"testing"
	"time"

	"github.com/curiocloud/hoptrace/internal/lab/faults"
	"github.com/curiocloud/hoptrace/internal/lab/packet"
	"github.com/curiocloud/hoptrace/internal/lab/traffic"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// assignTrunk gives switchIDs the trunk address of a new process.
func (l *testLab) assignTrunk(switchIDs ...string) {
	trunkAddress := l.allocateAddress(13472)
	for _, id := range switchIDs {
		address := l.addresses[id]
		address.Trunk = trunkAddress
		l.addresses[id] = address
	}
}

func newTrunkLab(t *testing.T) *testLab {
	lab := newTestLab(t)
	lab.usesTrunks = true
	return lab
}

func TestTrunksCarryEveryPacketWithinAndBetweenProcesses(t *testing.T) {
	lab, switchIDs := newTestLab(t), []string{"a", "b", "c", "d"}
	for _, id := range switchIDs {
		lab.addSwitch(id, 0)
	}
	lab.assignTrunk("a", "b", "d")
	lab.assignTrunk("c")
	pathFlow, tables := buildPath(1, switchIDs, pb.Link_geneve, pb.Link_vxlan_gpe, pb.Link_vxlan)
	// Each burst is more than one payload holds.
	pathFlow.Pattern, pathFlow.BurstSize, pathFlow.PacketsPerSecond, pathFlow.Sizes = traffic.Burst, 100, 2000, []traffic.SizeRange{{Minimum: 1400}}
	outer, inner := lab.runInProcess(), lab.runInProcess()
	lab.check(lab.tryStart(outer, Setup{Switches: []string{"a", "b", "d"}, Initial: Update{ApplyTables: []SwitchTables{tables[0], tables[1], tables[3]}}}))
	lab.check(lab.tryStart(inner, Setup{Switches: []string{"c"}, Initial: Update{ApplyTables: tables[2:3]}}))
	lab.update(outer, Update{StartFlows: []traffic.Flow{pathFlow}})
	lab.waitUntil("500 packets are delivered", func() bool { return lab.getStats(outer).Guests.ReceivedCount >= 500 })
	lab.update(outer, Update{StopFlows: []packet.FlowID{1}})
	lab.waitUntil("every datagram has arrived, and every packet is delivered unaltered", func() bool {
		stats := lab.getStats(outer, inner)
		return stats.Guests.ReceivedCount == stats.Guests.SentCount && stats.ReceivedDatagramCount == stats.SentDatagramCount && stats.Unmarked.Altered == 0
	})
}

func TestWatermarkWaitsForTheInbox(t *testing.T) {
	t.Run("one queue", func(t *testing.T) { verifyWatermarkAfterStall(newTrunkLab(t), Setup{}) })
	t.Run("16 queues", func(t *testing.T) {
		verifyWatermarkAfterStall(newTrunkLab(t), Setup{QueueCounts: map[string]int{"b": 16}})
	})
}

func TestWatermarkCoversWhatWaitsInATrunkSocket(t *testing.T) {
	const markCount = 100
	lab := newTrunkLab(t)
	receiver := lab.runInProcess()
	// The receiver reads its trunk by itself once a second, halfway between the rounds of its worker.
	sender, pairFlow, _ := startPair(lab, receiver, Setup{PollInterval: time.Second})
	client, _ := lab.armAgent("b")
	lab.update(sender, Update{StartFlows: []traffic.Flow{pairFlow}})
	lab.waitUntil("the receiver has just read its trunk", func() bool {
		phase := lab.clock.Now() % time.Second
		return phase > 520*time.Millisecond && phase < 600*time.Millisecond
	})
	lab.markPackets(pairFlow, markCount)
	client.fetch()
	// The last packets may not have been flushed by the sender yet.
	if recordCount := client.receiveWatermark().GetRecordCount(); recordCount < markCount {
		t.Errorf("the watermark covers %d records, expected about %d", recordCount, 2*markCount)
	}
}

func TestFullInboxReportsItsDrops(t *testing.T) {
	lab := newTrunkLab(t)
	receiver := lab.runInProcess()
	sender, pairFlow, _ := startPair(lab, receiver, Setup{ReceiveBufferBytes: 2048})
	client, _ := lab.armAgent("b")
	lab.update(receiver, Update{TracerFaults: []faults.Fault{{ID: "stall", Kind: faults.StallDatapath}}})
	lab.getStats(receiver) // The worker has begun the stall when it answers.
	lab.update(sender, Update{StartFlows: []traffic.Flow{pairFlow}})
	lab.markPackets(pairFlow, 100)
	lab.update(sender, Update{StopFlows: []packet.FlowID{1}})
	sentCount := lab.getStats(sender).SentDatagramCount
	lab.update(receiver, Update{ClearFaults: []string{"stall"}})
	lab.waitUntil("every datagram is received or dropped", func() bool {
		stats := lab.getStats(receiver)
		return stats.ReceiveDropCount+stats.ReceivedDatagramCount == sentCount
	})
	client.fetch()
	if dropCount, stats := client.receiveWatermark().GetReceiveDropCount(), lab.getStats(receiver); dropCount < 50 || stats.ReceiveDropCount != dropCount {
		t.Errorf("%d drops in the watermark and %d in the stats, expected the same number, at least 50", dropCount, stats.ReceiveDropCount)
	}
}
