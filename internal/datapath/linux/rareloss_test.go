package linux_test

import (
	"encoding/binary"
	"fmt"
	"net"
	"net/netip"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/agent/conformance"
	"github.com/curiocloud/hoptrace/flow"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// askUntilNow returns the answer to query for the time from startTime until now.
func (c *collector) askUntilNow(query *pb.FingerprintQuery, startTime int64) *pb.FingerprintAnswer {
	c.subscribe()
	query.QueryId, query.Start, query.End = uint64(c.requestTime), startTime, c.status.GetReplyTime()
	c.fetchAfter(&pb.Subscribe{FingerprintQueries: []*pb.FingerprintQuery{query}})
	return c.watermark.GetFingerprintAnswers()[0]
}

// countListedPackets calls send, and returns how many packets of tuple the first host lists, and how many of those the second lacks.
func (o *overlay) countListedPackets(t *testing.T, tuple flow.Tuple, send func()) (listedCount, missingCount int) {
	tuple.Network = conformance.Network
	var startTimes []int64
	for _, c := range o.collectors {
		c.sendRequest(&pb.Subscribe{FingerprintScopes: []*pb.NetworkFlow{tuple.Proto()}})
		waitUntil(t, "the ring has started", func() bool {
			c.subscribe()
			return c.status.GetPendingRingCount() == 0
		})
		c.subscribe()
		startTimes = append(startTimes, c.status.GetReplyTime())
	}
	send()
	listed := o.collectors[0].askUntilNow(&pb.FingerprintQuery{Peer: "hv1", Sent: true, Flow: tuple.Proto(), ListsFingerprints: true}, startTimes[0]).GetFingerprints()
	match := o.collectors[1].askUntilNow(&pb.FingerprintQuery{Peer: "hv0", Flow: tuple.Proto(), MatchedFingerprints: listed}, startTimes[1])
	if match.MatchedCount == nil || match.CompleteSince == nil || match.GetCompleteSince() > startTimes[1] {
		t.Fatalf("the answer for %d fingerprints is {%v}, expected a matched_count that is complete since %d", len(listed), match, startTimes[1])
	}
	return len(listed), len(listed) - int(match.GetMatchedCount())
}

func (o *overlay) dialFlow(t *testing.T, tuple flow.Tuple) (client, server net.Conn) {
	return dialAddresses(t, o.getEnds(), tuple.Protocol, netip.AddrPortFrom(tuple.Source, tuple.SourcePort), netip.AddrPortFrom(tuple.Destination, tuple.DestinationPort))
}

func TestReceiverLacksExactlyTheListedPacketsThatTheLinkLost(t *testing.T) {
	const packetCount, lossInterval, lostSize = 600, 100, 777
	for _, hasFalseMarks := range []bool{false, true} {
		t.Run(fmt.Sprint("hasFalseMarks=", hasFalseMarks), func(t *testing.T) {
			o := startOverlay(t, overlayConfig{})
			// 78 bytes are the outer and the inner headers.
			rules := fmt.Sprintf("table ip loss { chain forward { type filter hook forward priority 0; ip length %d drop; }; }", lostSize+78)
			_, err := o.router.Run(strings.NewReader(rules), "nft", "--file", "-")
			requireSuccess(t, err)
			tuple, otherTuple := o.getFlow(flow.UDP), o.getFlow(flow.UDP)
			otherTuple.SourcePort, otherTuple.DestinationPort = 4001, 5001
			client, server := o.dialFlow(t, tuple)
			otherClient, _ := o.dialFlow(t, otherTuple)
			if hasFalseMarks {
				o.addFalseMarks(t)
				claimed := tuple
				claimed.Network = conformance.Network
				o.collectors[1].claimFlow("hv0", claimed)
			}
			listedCount, missingCount := o.countListedPackets(t, tuple, func() {
				for index := range uint32(packetCount) {
					if index%lossInterval != 0 {
						transferData(t, client, server, binary.BigEndian.AppendUint32(nil, index))
						continue
					}
					for _, connection := range []net.Conn{client, otherClient} {
						_, err := connection.Write(make([]byte, lostSize))
						requireSuccess(t, err)
					}
				}
			})
			if listedCount != packetCount || missingCount != packetCount/lossInterval {
				t.Errorf("%d of %d listed packets are missing, expected %d of %d", missingCount, listedCount, packetCount/lossInterval, packetCount)
			}
		})
	}
}

// The sender lists buffers, the router segments them, and the receiver may merge them again.
func TestReceiverMatchesEverySegmentOfAHealthyStream(t *testing.T) {
	const byteCount = 1 << 20
	o := startOverlay(t, overlayConfig{})
	client, server := o.dialFlow(t, o.getFlow(flow.TCP))
	listedCount, missingCount := o.countListedPackets(t, o.getFlow(flow.TCP), func() {
		for range 32 {
			transferData(t, client, server, make([]byte, byteCount/32))
		}
	})
	if listedCount < byteCount/o.guestMTU || missingCount != 0 {
		t.Errorf("%d of %d listed segments are missing, expected none of at least %d", missingCount, listedCount, byteCount/o.guestMTU)
	}
}

// A shaper with a small burst drops each large packet.
func TestFlowCounterHasTheDropsOfItsQueue(t *testing.T) {
	const dropCount = 7
	for hostIndex, test := range []struct {
		interfaceName string
		queue         pb.Queue
	}{{"eth0", pb.Queue_transmit}, {"tap0", pb.Queue_vm_nic}} {
		t.Run(test.interfaceName, func(t *testing.T) {
			o := startOverlay(t, overlayConfig{})
			_, err := o.hosts[hostIndex].Run(nil, strings.Fields("tc qdisc add dev "+test.interfaceName+" root tbf rate 1gbit burst 600 limit 10000")...)
			requireSuccess(t, err)
			tuple := o.getFlow(flow.UDP)
			client, server := o.dialFlow(t, tuple)
			sendSmall := func() { transferData(t, client, server, []byte("small")) }
			tuple.Network = conformance.Network
			o.collectors[1].claimFlow("hv0", tuple)
			o.collectors[0].openSampler(tuple.Selector(), 1, 200)
			o.sendUntilMarked(t, 1, sendSmall)
			for range dropCount {
				_, err := client.Write(make([]byte, 1000))
				requireSuccess(t, err)
			}
			sendSmall()
			var discards []*pb.DiscardCount
			o.collectors[hostIndex].fetch()
			for _, reading := range o.collectors[hostIndex].watermark.GetFlowReadings() {
				discards = append(discards, reading.GetDiscards()...)
			}
			expected := &pb.DiscardCount{Drop: &pb.Drop{Reason: pb.DropReason_queue_full, Queue: test.queue}, PacketCount: dropCount}
			if len(discards) != 1 || !proto.Equal(discards[0], expected) {
				t.Errorf("discards = %v, expected {%v}", discards, expected)
			}
		})
	}
}

func TestFirstLeaveHasThePacketsThatEnteredDuringItsVisit(t *testing.T) {
	for hostIndex, interfaceName := range []string{"eth0", "tap0"} {
		t.Run(interfaceName, func(t *testing.T) {
			o := startOverlay(t, overlayConfig{})
			tuple, c := o.getFlow(flow.UDP), o.collectors[hostIndex]
			client, server := o.dialFlow(t, tuple)
			payload := make([]byte, 1000)
			send := func() {
				_, err := client.Write(payload)
				requireSuccess(t, err)
			}
			// The first packet takes the tokens, and the queue holds all later ones.
			runCommands(t, o.hosts[hostIndex].Namespace, "tc qdisc add dev "+interfaceName+" root tbf rate 8bit burst 1600 limit 1000000")
			transferData(t, client, server, payload)
			tuple.Network = conformance.Network
			o.collectors[1].claimFlow("hv0", tuple)
			o.collectors[0].openSampler(tuple.Selector(), 1, 200)
			waitUntil(t, "a packet is marked", func() bool {
				send()
				o.collectors[0].subscribe()
				return o.collectors[0].getSampler().GetMarkedCount() == 1
			})
			const minCount = 3
			for range minCount {
				send()
			}
			runCommands(t, o.hosts[hostIndex].Namespace, "tc qdisc change dev "+interfaceName+" root tbf rate 10gbit burst 1000000 limit 1000000")
			send()
			waitUntil(t, "the mark has left", func() bool {
				c.fetch()
				return len(c.records) == 2
			})
			enteredCount := c.watermark.GetFlowReadings()[0].GetPacketCount()
			if count := uint64(c.records[1].GetConcurrentCount()); count < minCount || count >= enteredCount {
				t.Errorf("concurrent_count = %d, expected at least %d and less than the %d packets that entered", count, minCount, enteredCount)
			}
		})
	}
}
