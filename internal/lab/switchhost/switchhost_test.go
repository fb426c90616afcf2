package switchhost

import (
	"bytes"
	"errors"
	"maps"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"
	"github.com/gopacket/gopacket/pcapgo"

	"github.com/curiocloud/hoptrace/internal/lab/eventlog"
	"github.com/curiocloud/hoptrace/internal/lab/faults"
	"github.com/curiocloud/hoptrace/internal/lab/packet"
	"github.com/curiocloud/hoptrace/internal/lab/traffic"
	"github.com/curiocloud/hoptrace/internal/lab/vswitch"
	"github.com/curiocloud/hoptrace/internal/security/pki"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// startPair runs the switch a in this process and b in receiver, with a flow from a to b that has not started.
func startPair(lab *testLab, receiver *testProcess, options Setup) (sender *testProcess, pairFlow traffic.Flow, receiverSetup Setup) {
	lab.addSwitch("a", 0)
	lab.addSwitch("b", 0)
	if lab.usesTrunks {
		lab.assignTrunk("a")
		lab.assignTrunk("b")
	}
	pairFlow, tables := buildPath(1, []string{"a", "b"}, pb.Link_vxlan_gpe)
	sender, receiverSetup = lab.runInProcess(), options
	receiverSetup.Switches, receiverSetup.Initial = []string{"b"}, Update{ApplyTables: tables[1:]}
	lab.check(lab.tryStart(sender, Setup{Switches: []string{"a"}, Initial: Update{ApplyTables: tables[:1]}}))
	lab.check(lab.tryStart(receiver, receiverSetup))
	return sender, pairFlow, receiverSetup
}

func TestPausedFlowResumesForASampler(t *testing.T) {
	lab := newTestLab(t)
	sender, pairFlow, _ := startPair(lab, lab.runInProcess(), Setup{})
	pairFlow.PauseTime = 1
	lab.update(sender, Update{StartFlows: []traffic.Flow{pairFlow}})
	lab.waitUntil("packets have been skipped", func() bool { return lab.getStats(sender).SkippedPacketCount > 0 })
	if count := lab.getStats(sender).Guests.SentCount; count != 0 {
		t.Errorf("the paused flow has sent %d packets, expected 0", count)
	}
	lab.markPackets(pairFlow, 5)
}

func TestPacketsCrossProcessesAndEncapsulations(t *testing.T) {
	lab, switchIDs := newTestLab(t), []string{"a", "b", "c", "d"}
	for index, id := range switchIDs {
		lab.addSwitch(id, uint16(index%2)*13472)
	}
	pathFlow, tables := buildPath(1, switchIDs, pb.Link_geneve, pb.Link_vxlan_gpe, pb.Link_vxlan)
	pathFlow.Reply = true
	first, second := lab.runInProcess(), lab.runInProcess()
	lab.check(lab.tryStart(second, Setup{Switches: switchIDs[3:], QueueCounts: map[string]int{switchIDs[2]: 1, switchIDs[3]: 3}, Initial: Update{ApplyTables: tables[3:]}}))
	lab.check(lab.tryStart(first, Setup{
		Switches: switchIDs[:3], WorkerCount: 2, Capture: true, Initial: Update{ApplyTables: tables[:3], StartFlows: []traffic.Flow{pathFlow}},
	}))
	lab.markPackets(pathFlow, 20)
	lab.update(first, Update{StopFlows: []packet.FlowID{1}})
	var stats Stats
	lab.waitUntil("every packet has been answered", func() bool {
		stats = lab.getStats(first, second)
		return stats.FlowCount == 0 && stats.Guests.ReceivedReplyCount == stats.Guests.SentCount && stats.SentDatagramCount == 6*stats.Guests.SentCount
	})
	if stats.SwitchCount != 4 || stats.Agents.MarkedPacketCount != 20 || stats.Unmarked.Altered != 0 || !slices.Equal(stats.SwitchesWithRules, []string{"a"}) {
		t.Errorf("%d switches, agents %+v, counters %+v, rules at %v; expected 4, 20 marks, none altered and [a]",
			stats.SwitchCount, stats.Agents, stats.Unmarked, stats.SwitchesWithRules)
	}
	fetchedDirectory := t.TempDir()
	lab.check(first.FetchLedger(t.Context(), fetchedDirectory))
	expectedCounts := map[string]int{
		"a marked": 20, "a sent": 20, "b arrived": 20, "b sent": 20, "c arrived": 20, "c sent": 20, "d arrived": 20, "d delivered": 20,
	}
	if counts := lab.countActions(fetchedDirectory, second.config.OutputDirectory); !maps.Equal(counts, expectedCounts) {
		t.Errorf("ledger = %v, expected %v", counts, expectedCounts)
	}
	verifyCapture(lab, filepath.Join(first.config.OutputDirectory, CaptureFileName), int(stats.Guests.SentCount))
	// The first process has the guest that sends the requests and receives the replies.
	for _, name := range []string{SentCaptureFileName, ReceivedCaptureFileName} {
		if frameCount := len(readCapture(lab, filepath.Join(first.config.OutputDirectory, name))); frameCount != int(stats.Guests.SentCount) {
			t.Errorf("%s has %d frames, expected %d", name, frameCount, stats.Guests.SentCount)
		}
	}
}

func readCapture(lab *testLab, path string) (packets []gopacket.Packet) {
	data, err := os.ReadFile(path)
	lab.check(err)
	reader, err := pcapgo.NewReader(bytes.NewReader(data))
	lab.check(err)
	for captured := range gopacket.NewPacketSource(reader, reader.LinkType()).Packets() {
		packets = append(packets, captured)
	}
	return packets
}

// verifyCapture expects packetCount requests in each encapsulation, and replies in all but plain VXLAN.
func verifyCapture(lab *testLab, path string, packetCount int) {
	counts := map[layers.UDPPort]int{}
	for _, captured := range readCapture(lab, path) {
		counts[captured.Layer(layers.LayerTypeUDP).(*layers.UDP).DstPort]++
	}
	expectedCounts := map[layers.UDPPort]int{packet.GenevePort: 2 * packetCount, packet.VXLANGPEPort: 2 * packetCount, packet.VXLANPort: packetCount}
	if !maps.Equal(counts, expectedCounts) {
		lab.Errorf("captured datagrams by port = %v, expected %v", counts, expectedCounts)
	}
	if _, err := exec.LookPath("tshark"); err != nil {
		lab.Log("tshark is not installed, so only gopacket has decoded the capture")
		return
	}
	output, err := exec.Command("tshark", "-n", "-r", path, "-Y", "ip.src == 10.0.1.5 && udp.srcport == 51514").Output()
	if lab.check(err); bytes.Count(output, []byte("\n")) != 3*packetCount {
		lab.Errorf("tshark decoded %d inner packets, expected %d", bytes.Count(output, []byte("\n")), 3*packetCount)
	}
}

func TestWatermarkWaitsForTheKernelReceiveQueue(t *testing.T) {
	t.Run("one queue", func(t *testing.T) { verifyWatermarkAfterStall(newTestLab(t), Setup{}) })
	// The kernel chooses one of them for the sender, and the others are drained at once.
	t.Run("16 queues", func(t *testing.T) {
		verifyWatermarkAfterStall(newTestLab(t), Setup{QueueCounts: map[string]int{"b": 16}})
	})
}

func verifyWatermarkAfterStall(lab *testLab, options Setup) {
	const markCount = 2 * maxBatchCount * receiveBatchSize
	receiver := lab.runInProcess()
	sender, pairFlow, _ := startPair(lab, receiver, options)
	client, _ := lab.armAgent("b")
	lab.update(receiver, Update{TracerFaults: []faults.Fault{{ID: "stall", Kind: faults.StallDatapath}}})
	lab.getStats(receiver) // The worker has begun the stall when it answers.
	pairFlow.PacketsPerSecond = 1000
	lab.update(sender, Update{StartFlows: []traffic.Flow{pairFlow}})
	lab.markPackets(pairFlow, markCount)
	lab.update(sender, Update{StopFlows: []packet.FlowID{1}})
	client.fetch()
	time.Sleep(50 * time.Millisecond)
	if stats := lab.getStats(receiver); stats.ReceivedDatagramCount != 0 {
		lab.Fatalf("the stalled switch has read %d datagrams, expected none", stats.ReceivedDatagramCount)
	}
	lab.update(receiver, Update{ClearFaults: []string{"stall"}})
	watermark := client.receiveWatermark()
	// With a small net.core.rmem_max, the socket discards some of the packets.
	recordCount, dropCount := watermark.GetRecordCount(), watermark.GetReceiveDropCount()
	stats := lab.getStats(receiver)
	if uint64(recordCount) != stats.Agents.RecordCount || uint64(recordCount)+2*dropCount < 2*markCount || stats.MaxReceiveDelay < 50*time.Millisecond {
		lab.Errorf("first watermark covers %d of %d records with %d drops, longest wait %s; expected all records of %d packets",
			recordCount, stats.Agents.RecordCount, dropCount, stats.MaxReceiveDelay, markCount)
	}
}

func TestStoppedProcessReportsItsSocketOverflow(t *testing.T) {
	lab := newTestLab(t)
	receiver := lab.spawn(lab.newProcess(), "switch")
	sender, pairFlow, _ := startPair(lab, receiver, Setup{ReceiveBufferBytes: 8192})
	client, _ := lab.armAgent("b")
	lab.check(receiver.command.Process.Signal(syscall.SIGSTOP))
	_, err := syscall.Wait4(receiver.command.Process.Pid, nil, syscall.WUNTRACED, nil)
	lab.check(err)
	lab.update(sender, Update{StartFlows: []traffic.Flow{pairFlow}})
	lab.markPackets(pairFlow, 100)
	lab.update(sender, Update{StopFlows: []packet.FlowID{1}})
	sentCount := lab.getStats(sender).SentDatagramCount
	client.fetch()
	lab.check(receiver.command.Process.Signal(syscall.SIGCONT))
	dropCount, stats := client.receiveWatermark().GetReceiveDropCount(), lab.getStats(receiver)
	loaded, err := eventlog.LoadLedger(receiver.config.OutputDirectory)
	lab.check(err)
	if dropCount < 50 || dropCount+stats.ReceivedDatagramCount != sentCount || stats.ReceiveDropCount != dropCount || loaded.Switches[0].ReceiveDropCount != dropCount {
		t.Errorf("%d sent, %d received; drops: %d in the watermark, %d in the stats, %d in the ledger; expected the difference in each",
			sentCount, stats.ReceivedDatagramCount, dropCount, stats.ReceiveDropCount, loaded.Switches[0].ReceiveDropCount)
	}
}

func TestLedgerSurvivesKillAndTheProcessStartsAgain(t *testing.T) {
	lab := newTestLab(t)
	receiver := lab.spawn(lab.newProcess(), "switch")
	sender, pairFlow, setup := startPair(lab, receiver, Setup{})
	client, firstEpoch := lab.armAgent("b")
	lab.update(sender, Update{StartFlows: []traffic.Flow{pairFlow}})
	lab.markPackets(pairFlow, 30)
	lab.waitUntil("b has logged the sample", func() bool {
		client.fetch()
		return client.receiveWatermark().GetRecordCount() == 60
	})
	lab.check(receiver.command.Process.Kill())
	_ = receiver.command.Wait()
	lab.check(lab.tryStart(lab.spawn(receiver, "switch"), setup))
	if _, secondEpoch := lab.armAgent("b"); secondEpoch == firstEpoch {
		t.Errorf("epoch %d survived the kill", firstEpoch)
	}
	loaded, err := eventlog.LoadLedger(sender.config.OutputDirectory, receiver.config.OutputDirectory)
	lab.check(err)
	sent, hop := loaded.Hops[0].Events, loaded.Hops[1]
	if len(hop.Events) != 60 || len(hop.FindEpoch(firstEpoch).Records) != 60 || len(hop.Rules) != 2 || hop.Rules[0].EndTime == 0 || hop.Rules[1].EndTime != 0 {
		t.Fatalf("b has %d events and the rules %+v, expected 60 events and records, one lost rule and one live rule", len(hop.Events), hop.Rules)
	}
	clockError, err := receiver.MeasureClockError(t.Context())
	lab.check(err)
	for index := 0; index < len(sent); index += 2 {
		if transit := hop.Events[index].Time.Sub(sent[index].Time); transit <= 0 || transit > testTimeout || clockError <= 0 {
			t.Fatalf("packet %d arrived %s after it was marked, with a clock error of %s", index/2, transit, clockError)
		}
	}
}

func TestProcessExitsWithItsParent(t *testing.T) {
	lab := newTestLab(t)
	process := lab.spawn(lab.newProcess(), "parent")
	lab.check(lab.tryStart(process, Setup{}))
	lab.check(process.command.Process.Kill())
	lab.waitUntil("the control API is gone", func() bool {
		_, err := process.GetStats(t.Context())
		return errors.Is(err, syscall.ECONNREFUSED)
	})
}

func TestStoppedSwitchLosesPacketsAndConnections(t *testing.T) {
	lab := newTestLab(t)
	receiver := lab.runInProcess()
	sender, pairFlow, _ := startPair(lab, receiver, Setup{})
	client, firstEpoch := lab.armAgent("b")
	lab.update(receiver, Update{TracerFaults: []faults.Fault{{ID: "stop", Kind: faults.StopSwitch, Switches: []string{"elsewhere", "b"}}}})
	if err := client.Receive(&pb.AgentMessage{}); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("read from the stopped agent gave %v, expected a closed connection", err)
	}
	if _, err := lab.dialAgent("b", pki.RoleCollector); err == nil {
		t.Error("the stopped switch completed a handshake")
	}
	lab.update(sender, Update{StartFlows: []traffic.Flow{pairFlow}})
	lab.markPackets(pairFlow, 10)
	lab.waitUntil("the ledger has the losses", func() bool { return lab.countActions(receiver.config.OutputDirectory)["b lost_inbound"] == 10 })
	lab.update(receiver, Update{ClearFaults: []string{"stop"}})
	if _, secondEpoch := lab.armAgent("b"); secondEpoch == firstEpoch {
		t.Errorf("epoch %d survived the restart", firstEpoch)
	}
	lab.waitUntil("packets are delivered again", func() bool { return lab.getStats(receiver).Guests.ReceivedCount > 0 })
}

func TestPartitionStopsTheHandshakeUntilItEnds(t *testing.T) {
	lab := newTestLab(t)
	receiver := lab.runInProcess()
	startPair(lab, receiver, Setup{})
	endTime := lab.clock.Now() + 300*time.Millisecond
	lab.update(receiver, Update{TracerFaults: []faults.Fault{{ID: "cut", Kind: faults.PartitionToCollectors, End: endTime}}})
	if _, err := lab.dialAgent("b", pki.RoleCollector); err != nil || lab.clock.Now() < endTime {
		t.Errorf("handshake ended at %s with %v, expected a success after %s", lab.clock.Now(), err, endTime)
	}
}

func TestNetworkFaultsAndMigration(t *testing.T) {
	lab := newTestLab(t)
	receiver := lab.runInProcess()
	sender, pairFlow, _ := startPair(lab, receiver, Setup{})
	drop := vswitch.Fault{ID: "drop", Kind: vswitch.FaultDrop, Probability: 1}
	pending := vswitch.Fault{ID: "pending", Kind: vswitch.FaultDrop, Probability: 1}
	lab.update(receiver, Update{NetworkFaults: []NetworkFault{{Switch: "b", Fault: drop}, {Switch: "b", Fault: pending, Start: time.Hour}}})
	lab.update(sender, Update{StartFlows: []traffic.Flow{pairFlow}})
	lab.waitUntil("the fault drops packets", func() bool { return lab.getStats(receiver).Unmarked.LostToFaults > 10 })
	if count := lab.getStats(receiver).Guests.ReceivedCount; count != 0 {
		t.Errorf("%d packets passed the fault", count)
	}
	lab.update(receiver, Update{ClearFaults: []string{"drop"}})
	lab.waitUntil("packets pass", func() bool { return lab.getStats(receiver).Guests.ReceivedCount > 0 })

	_, tables := buildPath(1, []string{"a", "b"}, pb.Link_geneve)
	ports, movedFlow := vswitch.Tables{Ports: tables[0].Tables.Ports}, pairFlow
	movedFlow.Switch = "b"
	departure := Update{RemoveTables: []SwitchTables{{Switch: "a", Tables: ports}}}
	departure.StopFlows = append(departure.StopFlows, pairFlow.ID)
	lab.update(sender, departure)
	lab.update(receiver, Update{ApplyTables: []SwitchTables{{Switch: "b", Tables: ports}}, StartFlows: []traffic.Flow{movedFlow}})
	before := lab.getStats(sender)
	lab.waitUntil("the VM sends from b", func() bool { return lab.getStats(receiver).Guests.SentCount > 10 })
	if after := lab.getStats(sender); after.Guests.SentCount != before.Guests.SentCount || after.FlowCount != 0 {
		t.Errorf("a sent %d packets of %d flows after the migration, expected none", after.Guests.SentCount-before.Guests.SentCount, after.FlowCount)
	}
}

func TestLedgerCountsDropsOfAnExhaustedReceiveQueue(t *testing.T) {
	lab := newTestLab(t)
	receiver := lab.runInProcess()
	sender, pairFlow, _ := startPair(lab, receiver, Setup{})
	exhaustion := vswitch.Fault{ID: "full", Kind: vswitch.FaultExhaustQueue, Queue: pb.Queue_receive, Probability: 1}
	lab.update(receiver, Update{NetworkFaults: []NetworkFault{{Switch: "b", Fault: exhaustion}}})
	client, _ := lab.armAgent("b")
	lab.update(sender, Update{StartFlows: []traffic.Flow{pairFlow}})
	lab.markPackets(pairFlow, 10)
	lab.update(sender, Update{StopFlows: []packet.FlowID{1}})
	sentCount := lab.getStats(sender).SentDatagramCount
	lab.waitUntil("a watermark reports every drop", func() bool {
		client.fetch()
		return client.receiveWatermark().GetReceiveDropCount() == sentCount
	})
	loaded, err := eventlog.LoadLedger(receiver.config.OutputDirectory)
	if lab.check(err); len(loaded.Switches) != 1 || loaded.Switches[0].ReceiveDropCount != sentCount {
		t.Errorf("ledger has the switches %+v, expected b with %d receive drops", loaded.Switches, sentCount)
	}
}

func TestOnlyPeersAndAuthorizedClientsAreServed(t *testing.T) {
	lab := newTestLab(t)
	receiver := lab.runInProcess()
	startPair(lab, receiver, Setup{})
	if client, err := lab.dialAgent("b", pki.RoleController); err == nil {
		if err := client.Receive(&pb.AgentMessage{}); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("a controller's connection to the agent gave %v, expected a refusal", err)
		}
	}
	for _, identity := range []pki.Identity{{Role: pki.RoleCollector, Name: clientIdentity.Name}, {Role: pki.RoleController, Name: "controller-1"}} {
		credentials, err := lab.authority.Issue(pki.Request{Identity: identity})
		lab.check(err)
		transport := &http.Transport{TLSClientConfig: credentials.ClientConfig(pki.Identity{Role: pki.RoleAgent})}
		if _, err := (&Client{address: receiver.address, httpClient: &http.Client{Transport: transport}}).GetStats(t.Context()); err == nil {
			t.Errorf("%s called the control API", identity)
		}
	}
	connection, err := net.Dial("udp", lab.addresses["b"].resolveTunnel(pb.Link_geneve).String())
	lab.check(err)
	defer connection.Close()
	_, err = connection.Write(packet.Build(packet.Tunnel{Link: pb.Link_geneve, Network: 1}.Append(nil), &packet.Template{Flow: testTuple}))
	lab.check(err)
	lab.waitUntil("the datagram of an unknown sender is discarded", func() bool { return lab.getStats(receiver).Unmarked.LostToErrors == 1 })
}

func TestInvalidRequestsChangeNothing(t *testing.T) {
	lab := newTestLab(t)
	lab.addSwitch("a", 0)
	process := lab.runInProcess()
	expectError := func(err error, expectedText string) {
		t.Helper()
		if err == nil || !strings.Contains(err.Error(), expectedText) {
			t.Errorf("error = %v, expected it to contain %q", err, expectedText)
		}
	}
	expectError(lab.tryStart(process, Setup{Switches: []string{"a", "b"}}), `switches[1] is "b"`)
	expectError(lab.tryStart(process, Setup{Switches: []string{"a"}, QueueCounts: map[string]int{"a": 0}}), `queue_counts["a"] is 0`)
	expectError(lab.tryStart(process, Setup{Switches: []string{"a"}, WorkerCount: -1}), "worker_count is -1")
	_, err := process.GetStats(t.Context())
	expectError(err, "have not been started")
	lab.addresses["b"] = lab.addresses["a"]
	expectError(lab.tryStart(process, Setup{Switches: []string{"a"}}), `switches "a" and "b" both have`)
	delete(lab.addresses, "b")
	lab.check(lab.tryStart(process, Setup{Switches: []string{"a"}}))
	expectError(lab.tryStart(process, Setup{}), "already been started")
	expectError(lab.tryStart(lab.runInProcess(), Setup{Switches: []string{"a"}}), "address already in use")

	valid, _ := buildPath(1, []string{"a"})
	foreign, _ := buildPath(2, []string{"z"})
	_, err = process.Update(t.Context(), &Update{StartFlows: []traffic.Flow{valid, foreign}, TracerFaults: []faults.Fault{{ID: "f", Kind: "cut"}}})
	expectError(err, `start_flows[1]: switch is "z"`)
	expectError(err, `kind is "cut"`)
	if count := lab.getStats(process).FlowCount; count != 0 {
		t.Errorf("%d flows run after the refused update, expected none", count)
	}
	_, err = post(t.Context(), process.Client, updatePath, map[string]int{"flows": 1})
	expectError(err, `unknown field "flows"`)
	_, err = post(t.Context(), process.Client, readLogPath, "../"+pki.AuthorityFile)
	expectError(err, "expected one of")
}
