package agent_test

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// listDiscards returns the discard counts of the next watermark as text.
func (f *fixture) listDiscards() (texts []string) {
	f.ask()
	for _, reading := range f.findWatermark().GetFlowReadings() {
		for _, discard := range reading.GetDiscards() {
			texts = append(texts, fmt.Sprint(discard.GetPacketCount(), " ", discard.GetDrop().GetReason(), discard.GetPort()))
		}
	}
	return texts
}

func TestFlowCounterCountsTheDiscardsOfItsTupleByCause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, fingerprintingConfig, &fakeDatapath{})
		f.startRing()
		queueFull := &agent.Drop{Reason: pb.DropReason_queue_full}
		f.Discard(agent.Visit{}, queueFull, &testPacket)
		f.receiveMarked(0)
		otherConnection, laterFragment, buffer := testPacket, testPacket, testPacket
		otherConnection.Flow.SourcePort++
		laterFragment.FragmentOffset, buffer.SegmentCount = 8, 3
		for _, packet := range []*agent.Packet{&testPacket, &otherConnection, &laterFragment, &buffer} {
			f.Discard(agent.Visit{}, queueFull, packet)
		}
		f.DiscardAtPort(agent.Visit{}, "/port", queueFull, &testPacket)
		for _, reason := range []pb.DropReason{pb.DropReason_no_route, pb.DropReason_malformed, pb.DropReason_port_down} {
			f.Discard(agent.Visit{}, &agent.Drop{Reason: reason}, &testPacket)
		}
		if actual, expected := f.listDiscards(), []string{"4 queue_full", "1 queue_full/port", "1 no_route", "1 malformed"}; !slices.Equal(actual, expected) {
			t.Errorf("discards = %q, expected %q", actual, expected)
		}
		if count := testing.AllocsPerRun(100, func() { f.Discard(agent.Visit{}, queueFull, &testPacket) }); count != 0 {
			t.Errorf("a discard for a known cause allocates %v times, expected 0", count)
		}
	})
}

func TestTraceOmitsTheDiscardsBeforeItSharedACounter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, fingerprintingConfig, &fakeDatapath{})
		f.subscribe(testTag + 1)
		f.startRing()
		drop := &agent.Drop{Reason: pb.DropReason_rate_limit}
		f.ArriveFromTunnel("peer", pb.Link_geneve, mark.Mark{Tag: testTag + 1, HopIndex: 1}.Append(nil), &testPacket)
		f.Discard(agent.Visit{}, drop, &testPacket)
		f.receiveMarked(0)
		f.Discard(agent.Visit{}, drop, &testPacket)
		if actual, expected := f.listDiscards(), []string{"1 rate_limit"}; !slices.Equal(actual, expected) {
			t.Errorf("discards = %q, expected %q", actual, expected)
		}
	})
}
