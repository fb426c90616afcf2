package tracer_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/curiocloud/hoptrace/agent"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func newCompactNetwork(t *testing.T, armAhead bool) *network {
	n := newNetwork(t, armAhead)
	for _, s := range n.switches {
		s.sendsCompact = true
	}
	return n
}

// makeUnreachable keeps collectors from s from startTime to endTime.
func (s *chainSwitch) makeUnreachable(startTime, endTime time.Duration) {
	s.network.AfterFunc(startTime, func() { s.isUnreachable = true })
	s.network.AfterFunc(endTime, func() { s.isUnreachable = false })
}

// sendFalseMarks gives s3 a packet of the flow with a TTL in the mark's range at each interval.
func (n *network) sendFalseMarks() {
	packet := n.newPacket(testTuple)
	packet.HasCompactMark = true
	n.continueVisit(n.switches[3:], n.switches[3].ArriveFromTunnel("s2", pb.Link_geneve, nil, packet), packet)
	n.AfterFunc(flowInterval, n.sendFalseMarks)
}

func TestTraceOverCompactLinks(t *testing.T) {
	const discoveryTime = 7 * time.Second
	for _, test := range []struct {
		name, expected string
		prepare        func(n *network)
		maxWait        time.Duration
	}{
		{"healthy", "no_loss", func(*network) {}, 32 * time.Second},
		{"only one link is compact at first", "no_loss", func(n *network) {
			for _, s := range n.switches {
				s.sendsCompact = s.id == "s2"
			}
		}, 32 * time.Second},
		{"replies", "no_loss, no_loss", func(n *network) { n.plan.TraceReplies, n.replyDivisor = true, 1 }, 18 * time.Second},
		{"a short sample", "no_loss", func(n *network) { n.plan.PacketCap = 30 }, 6 * time.Second},
		{"denial", "denied at_hop s3", func(n *network) { n.switches[3].denies = true }, 9 * time.Second},
		{"dead link", "dropped before_hop s3", func(n *network) { n.switches[2].losesOnLink = true }, 14500 * time.Millisecond},
		{"lossy link", "dropped before_hop s3", func(n *network) {
			n.switches[2].dropsPacket = func() bool { return n.packetCount%7 == 0 }
		}, 18 * time.Second},
		{"an underlay that resets the TTL", "inconclusive mark_lost s3", func(n *network) { n.switches[2].stripsOnLink = true }, 15 * time.Second},
		{"a receiver that does not read the mark", "inconclusive mark_lost s3", func(n *network) {
			s := n.switches[3]
			config := s.makeConfig(true)
			config.HasCompactMarks = false
			s.Close()
			s.Agent = agent.New(config)
		}, 15 * time.Second},
		{"false marks", "no_loss", (*network).sendFalseMarks, 32 * time.Second},
		{"late records of a middle hop", "no_loss", func(n *network) { n.switches[2].recordDelay = 20 * time.Second }, 52 * time.Second},
		{"takeover", "no_loss", func(n *network) { n.AfterFunc(20*time.Second, n.startTracer) }, 32 * time.Second},
	} {
		for _, armAhead := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/ahead=%t", test.name, armAhead), func(t *testing.T) {
				n, maxWait := newCompactNetwork(t, armAhead), test.maxWait
				if !armAhead {
					maxWait += discoveryTime
				}
				test.prepare(n)
				n.run()
				t.Logf("wait %s, %d marks, %d messages", n.verdictTime, n.markCount, n.messageCount)
				if actual := describe(n.verdict); actual != test.expected || n.verdictTime > maxWait {
					t.Errorf("verdict = %q after %s, expected %q within %s", actual, n.verdictTime, test.expected, maxWait)
				}
				if n.now > n.verdictTime+time.Minute {
					t.Errorf("the trace is finished %s after its verdict, expected at most a minute", n.now-n.verdictTime)
				}
			})
		}
	}
}

// The claim comes after all marks have passed, and after watermarks that cover their time.
func TestLateClaimNamesNoHop(t *testing.T) {
	for outage, expected := range map[time.Duration]string{50 * time.Second: "no_loss", 6 * time.Minute: "inconclusive records_incomplete s3"} {
		n := newCompactNetwork(t, true)
		n.plan.Deadline.Seconds = 600
		n.plan.HintSwitchIds = []string{"s3", "s4", "s5"}
		n.dropsClaims = func(s *chainSwitch) bool { return s.id == "s3" && n.now < outage }
		// The first batch after the claim lacks all but the first record.
		isSplit := false
		n.dropsBatch = func(s *chainSwitch, batch *pb.RecordBatch) bool {
			if s.id == "s3" && len(batch.GetPacketIds()) > 1 && !isSplit {
				isSplit = true
				keepFirstRecord(batch)
			}
			return false
		}
		n.run()
		if actual := describe(n.verdict); actual != expected {
			t.Errorf("verdict after %s without a claim = %q, expected %q", outage, actual, expected)
		}
	}
}

func keepFirstRecord(batch *pb.RecordBatch) {
	batch.SequenceDeltas, batch.TimeDeltas, batch.PacketIds, batch.Sizes = batch.SequenceDeltas[:1], batch.TimeDeltas[:1], batch.PacketIds[:1], batch.Sizes[:1]
	batch.EventIndexes, batch.FlowIndexes, batch.FlowCounts, batch.Fingerprints = batch.EventIndexes[:1], batch.FlowIndexes[:1], batch.FlowCounts[:1], batch.Fingerprints[:1]
	batch.Watermark = nil
}

func TestUnreachableHopHoldsItsCompactVisits(t *testing.T) {
	n := newCompactNetwork(t, true)
	n.switches[2].makeUnreachable(0, 45*time.Second)
	n.run()
	if actual := describe(n.verdict); actual != "no_loss" {
		t.Errorf("verdict = %q, expected no_loss", actual)
	}
}

func TestVisitsOfOtherPacketsAreNotStored(t *testing.T) {
	n := newCompactNetwork(t, true)
	n.switches[2].losesOnLink, n.switches[4].denies = true, true
	n.sendFalseMarks()
	n.run()
	hasDenial := slices.ContainsFunc(n.evidence.GetEvents(), func(event *pb.Event) bool { return event.GetKind() == pb.EventKind_error })
	if hasDenial || n.lateCount > 0 || n.verdict.GetDirections()[0].GetDeliveredCount() > 0 {
		t.Errorf("events = %v with %d late records, expected none of the packets with false marks", n.evidence.GetEvents(), n.lateCount)
	}
}

func TestStreamOfEqualPacketsOverCompactLinks(t *testing.T) {
	for _, test := range []struct {
		name, expected string
		linkDelay      time.Duration
		// The link to s3 loses one in lossDivisor packets, or none if it is 0.
		lossDivisor uint32
	}{
		{"healthy", "no_loss", 0, 0},
		{"a delay of several marks", "no_loss", 700 * time.Millisecond, 0},
		{"a delay beyond the margin", "no_loss", 7 * time.Second, 0},
		{"dead link", "dropped before_hop s3", 0, 1},
		{"lossy link", "dropped before_hop s3", 0, 7},
		{"lossy link with a delay", "dropped before_hop s3", 700 * time.Millisecond, 7},
	} {
		t.Run(test.name, func(t *testing.T) {
			n := newCompactNetwork(t, true)
			n.hasEqualPackets, n.switches[2].linkDelay = true, test.linkDelay
			// While the stream goes on, its later packets can stand in for the missing ones, with either mark.
			n.flowEnd = 32 * time.Second
			var lostCount uint32
			previousMarkCount := 0
			n.switches[2].dropsPacket = func() bool {
				isLost := test.lossDivisor != 0 && n.packetCount%test.lossDivisor == 0
				if isLost && n.markCount != previousMarkCount {
					lostCount++
				}
				previousMarkCount = n.markCount
				return isLost
			}
			n.run()
			var reportedCount uint32
			for _, site := range n.verdict.GetDirections()[0].GetLossSites() {
				reportedCount += site.GetPacketCount()
			}
			// With a delay, the times do not show which packets were lost, and those before the ring stay unproven.
			isCountRight := reportedCount <= lostCount && (reportedCount >= lostCount*9/10 || test.linkDelay > 0)
			if actual := describe(n.verdict); actual != test.expected || !isCountRight {
				t.Errorf("verdict = %q with %d lost packets, expected %q with %d", actual, reportedCount, test.expected, lostCount)
			}
		})
	}
}
