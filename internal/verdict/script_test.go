package verdict_test

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/curiocloud/hoptrace/agent/wire"
	"github.com/curiocloud/hoptrace/flow"
	"github.com/curiocloud/hoptrace/internal/verdict"
	"github.com/curiocloud/hoptrace/internal/verdict/evidence"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	second      = time.Second
	millisecond = time.Millisecond
)

var testTuple = flow.Tuple{
	Protocol: flow.TCP, Network: 7,
	Source: netip.MustParseAddr("10.0.1.5"), SourcePort: 51514, Destination: netip.MustParseAddr("10.0.2.9"), DestinationPort: 443,
}

// report is one message of a hop.
type report struct {
	switchID     string
	status       *pb.HopStatus
	responseTime time.Duration
	batch        *pb.RecordBatch
}

// script writes what the hops a, b and c report. Its times are the collector's; each hop's clock is minutes off.
// Packet i is marked at 1 s + i * 100 ms and takes 1 ms for each hop.
type script struct {
	a, b, c     *scriptHop
	reports     []report
	packetCount int
	// The first discoveryCount of the granted IDs are for discovery packets.
	grantedCount, discoveryCount uint32
	// With isCounted the hops have flow counters, and unmarkedCount packets precede each mark.
	isCounted     bool
	unmarkedCount uint64
	// With hasEqualPackets all packets have one fingerprint. With lacksFingerprints the hops keep none.
	hasEqualPackets, lacksFingerprints bool
	hints                              []*pb.HopEvidence
	outages                            []*pb.Interval
	// laterGrants follow those of the first epoch.
	laterGrants  []*pb.Grant
	filter       *pb.PacketFilter
	destinations []*pb.Destination
	// tuple is the traced one.
	tuple           flow.Tuple
	soleGatewayID   string
	listedSwitchIDs []string
	// owners are the answers of the inventory about the destination of tuple, by port.
	owners map[string]pb.AddressOwner
	// translatedOwners are its answers about packets whose destination was translated.
	translatedOwners []*pb.PortAddress
}

type scriptHop struct {
	// isAddressed is that of the arrivals of logOutcomes.
	isAddressed  bool
	script       *script
	evidence     *pb.HopEvidence
	hopIndex     uint32
	previous     string
	next         string
	clockOffset  time.Duration
	nextSequence uint32
	// The values of the flow counters, and a record of each, by event kind.
	flowCounts       [pb.EventKind_error + 1]uint64
	counterSequences [pb.EventKind_error + 1]*uint32
	ring             scriptRing
}

func newScript() *script {
	s := &script{tuple: testTuple, grantedCount: 100, owners: map[string]pb.AddressOwner{"vm/eth0": pb.AddressOwner_owned_by_port}}
	newHop := func(switchID string, hopIndex uint32, previous, next string, clockOffset time.Duration) *scriptHop {
		return &scriptHop{
			script: s, hopIndex: hopIndex, previous: previous, next: next, clockOffset: clockOffset,
			evidence: &pb.HopEvidence{SwitchId: switchID, State: pb.ArmState_unreachable},
		}
	}
	s.a, s.b, s.c = newHop("a", 0, "", "b", 7*time.Minute), newHop("b", 1, "a", "c", -3*time.Minute), newHop("c", 2, "b", "", time.Hour)
	return s
}

func (s *script) armAll() {
	s.a.arm(0, 0)
	s.b.arm(0, 0)
	s.c.arm(0, 0)
}

// arm starts an epoch of an agent that has been running since startTime.
func (h *scriptHop) arm(startTime, armTime time.Duration) {
	h.evidence.CurrentEpoch++
	h.evidence.State, h.nextSequence = pb.ArmState_armed, 0
	now := h.toHopTime(armTime + millisecond)
	h.script.reports = append(h.script.reports, report{switchID: h.evidence.GetSwitchId(), responseTime: armTime + 2*millisecond, status: &pb.HopStatus{
		State: pb.ArmState_armed, Epoch: h.evidence.GetCurrentEpoch(), ArmedSince: h.toHopTime(armTime), UnarmedSince: h.toHopTime(startTime), AgentStartTime: h.toHopTime(startTime),
		RequestTime: int64(armTime), ReceiveTime: now, ReplyTime: now, HasFingerprints: !h.script.lacksFingerprints,
	}})
}

func (h *scriptHop) toHopTime(collectorTime time.Duration) int64 {
	return int64(collectorTime + h.clockOffset)
}

func (h *scriptHop) send(batch *pb.RecordBatch) {
	batch.Epoch = h.evidence.GetCurrentEpoch()
	h.script.reports = append(h.script.reports, report{switchID: h.evidence.GetSwitchId(), batch: batch})
}

func (h *scriptHop) computeTime(packetID int) time.Duration {
	return second + time.Duration(packetID)*100*millisecond + time.Duration(h.hopIndex)*millisecond
}

func (h *scriptHop) logAt(recordTime time.Duration, packetID int, event *pb.Event) {
	event.HopIndex = h.hopIndex
	builder := wire.NewBatchBuilder(1, 0, 1, wire.Tables{
		EventCount: 1, EncodeEvent: func(uint32) *pb.Event { return event },
		FlowCount: 1, EncodeFlow: func(uint32) *pb.NetworkFlow { return h.script.tuple.Proto() },
	})
	record := wire.Record{Sequence: h.nextSequence, Time: time.Duration(h.toHopTime(recordTime)), PacketID: mark.PacketID(packetID), Size: 100}
	if kind := event.GetKind(); h.script.isCounted && kind != pb.EventKind_error {
		h.flowCounts[kind] += h.script.unmarkedCount + 1
		record.FlowCount, h.counterSequences[kind] = h.flowCounts[kind], new(h.nextSequence)
	}
	if event.GetLink() == pb.Link_geneve && !h.script.lacksFingerprints {
		record.Fingerprint = h.script.getFingerprint(packetID)
		h.ring.start(int64(record.Time))
	}
	builder.Append(record)
	h.nextSequence++
	h.send(builder.Batch)
}

func (h *scriptHop) makeEvent(kind pb.EventKind) *pb.Event {
	peer := h.next
	if kind == pb.EventKind_arrive {
		peer = h.previous
	}
	if peer == "" {
		return &pb.Event{Kind: kind, Link: pb.Link_vm_port, Peer: "vm/eth0"}
	}
	return &pb.Event{Kind: kind, Link: pb.Link_geneve, Peer: peer, IsRouted: kind == pb.EventKind_leave}
}

func (h *scriptHop) arrive(packetID int) {
	h.logAt(h.computeTime(packetID), packetID, h.makeEvent(pb.EventKind_arrive))
}

func (h *scriptHop) forward(packetID int) {
	h.arrive(packetID)
	h.logAt(h.computeTime(packetID), packetID, h.makeEvent(pb.EventKind_leave))
}

func (h *scriptHop) discard(packetID int, drop *pb.Drop) {
	h.arrive(packetID)
	h.logAt(h.computeTime(packetID), packetID, &pb.Event{Kind: pb.EventKind_error, Drop: drop})
}

// overflow declares the arrive and the leave of packetID as a gap.
func (h *scriptHop) overflow(packetID int) {
	recordTime := h.toHopTime(h.computeTime(packetID))
	h.send(&pb.RecordBatch{Gaps: []*pb.Gap{{FirstSequence: h.nextSequence, RecordCount: 2, FirstTime: recordTime, LastTime: recordTime}}})
	h.nextSequence += 2
}

// issueWatermark returns the watermark, which the script may still change.
func (h *scriptHop) issueWatermark(watermarkTime time.Duration) *pb.Watermark {
	watermark := &pb.Watermark{
		Time: h.toHopTime(watermarkTime), RecordCount: h.nextSequence, ReadTime: h.toHopTime(watermarkTime), CorruptMarksSince: new(h.toHopTime(-time.Hour)),
	}
	for kind, sequence := range h.counterSequences {
		if sequence != nil {
			watermark.FlowReadings = append(watermark.FlowReadings, &pb.FlowReading{Sequence: *sequence, PacketCount: h.flowCounts[kind]})
		}
	}
	if h.hopIndex == 0 {
		watermark.Samplers = []*pb.SamplerStatus{{
			State: pb.SamplerState_sampler_cap_reached, MarkedCount: uint32(h.script.packetCount), MatchedCount: uint64(h.script.packetCount), WindowUsed: 1,
		}}
	}
	h.send(&pb.RecordBatch{Watermark: watermark})
	return watermark
}

// mark marks the next packet, forwards it through hops and returns its ID.
func (s *script) mark(hops ...*scriptHop) int {
	s.packetCount++
	for _, h := range hops {
		h.forward(s.packetCount - 1)
	}
	return s.packetCount - 1
}

// count takes packetCount unmarked packets through hops.
func (s *script) count(packetCount uint64, hops ...*scriptHop) {
	for _, h := range hops {
		h.flowCounts[pb.EventKind_arrive] += packetCount
		h.flowCounts[pb.EventKind_leave] += packetCount
	}
}

func (s *script) finish(hops ...*scriptHop) {
	for _, h := range hops {
		h.issueWatermark(30 * second)
	}
}

// buildEvidence passes reports to a log and returns what would be stored.
func (s *script) buildEvidence(t testing.TB, reports []report) *pb.Evidence {
	t.Helper()
	log := evidence.Log{ListedSwitchIDs: s.listedSwitchIDs}
	log.Owners.AddAnswers(s.translatedOwners)
	for port, owner := range s.owners {
		log.Owners.AddAnswers([]*pb.PortAddress{{Port: port, Address: s.tuple.Destination.String(), Owner: owner}})
	}
	for _, next := range reports {
		var err error
		if next.batch != nil {
			err = log.AddBatch(next.switchID, next.batch)
		} else {
			err = log.AddStatus(next.switchID, next.status, next.responseTime)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	summary := &pb.Evidence{
		Tag: 1, PacketCap: 300, TransitBound: int64(second), EndCause: pb.EndCause_sample_complete, MarksPerSecond: 10, CloseTime: int64(time.Minute),
		Origins: []*pb.Origin{{Direction: pb.Direction_forward, SwitchId: "a", Port: "vm/eth0", Selector: s.tuple.Selector().Proto(), Filter: s.filter}},
		Hops:    append([]*pb.HopEvidence{s.a.evidence, s.b.evidence, s.c.evidence}, s.hints...), TracerOutages: s.outages, Destinations: s.destinations,
		SoleGatewayId: s.soleGatewayID,
	}
	if s.grantedCount > 0 {
		summary.Grants = []*pb.Grant{
			{Epoch: 1, PacketIds: &pb.Range{Count: s.discoveryCount}, IsDiscovery: true},
			{Epoch: 1, PacketIds: &pb.Range{First: s.discoveryCount, Count: s.grantedCount - s.discoveryCount}},
		}
	}
	summary.Grants = append(summary.Grants, s.laterGrants...)
	s.answerQueries(t, &log, summary)
	log.Summarize(summary)
	return log.Seal(summary)
}

// checkInAnyOrder checks the verdict of the reports in order, and then shuffled and repeated.
func (s *script) checkInAnyOrder(t *testing.T, expected string) {
	t.Helper()
	reports := s.reports
	for seed := range uint64(20) {
		stored := s.buildEvidence(t, reports)
		if actual := describe(stored); actual != expected {
			t.Fatalf("seed %d: verdict = %q, expected %q", seed, actual, expected)
		}
		if err := verdict.Verify(verdict.Decide(stored), stored); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		reports = slices.Concat(s.reports, s.reports[:len(s.reports)/2])
		rand.New(rand.NewPCG(seed, 0)).Shuffle(len(reports), func(left, right int) { reports[left], reports[right] = reports[right], reports[left] })
	}
}

// describe returns the verdict of stored in one line.
func describe(stored *pb.Evidence) string {
	direction := verdict.Decide(stored).GetDirections()[0]
	parts := []string{direction.GetOutcome().String()}
	if cause := direction.GetCause(); cause != nil {
		parts = append(parts, cause.GetReason().String(), cause.GetSwitchId())
	}
	for _, site := range direction.GetLossSites() {
		parts = append(parts, fmt.Sprintf("%s:%s:%s=%d", site.GetKind(), site.GetSwitchId(), site.GetDrop().GetReason(), site.GetPacketCount()))
	}
	for _, count := range []struct {
		name  string
		value uint32
	}{{"delivered", direction.GetDeliveredCount()}, {"unproven", direction.GetUnprovenCount()}, {"discovery", direction.GetDiscoveryCount()}} {
		if count.value > 0 {
			parts = append(parts, fmt.Sprintf("%s=%d", count.name, count.value))
		}
	}
	return strings.Join(parts, " ")
}
