package agent_test

import (
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/agent"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func (f *fixture) requireMatches(t *testing.T, expectedSample, expectedTail *pb.MatchCounts) {
	t.Helper()
	if status := f.getSampler(testTag); !proto.Equal(status.GetSampleMatches(), expectedSample) || !proto.Equal(status.GetTailMatches(), expectedTail) {
		t.Errorf("sample_matches = {%v} and tail_matches = {%v}, expected {%v} and {%v}", status.GetSampleMatches(), status.GetTailMatches(), expectedSample, expectedTail)
	}
}

func TestSamplerCountsPacketsThatItCouldNotMark(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, agent.Config{ArmPerTrace: true}, &fakeDatapath{})
		sampler := f.startSampler(testTag, testPacket.Flow, 100, 5)
		setLimit := func(markLimit uint32) {
			sampler.MarkLimit, sampler.DiscoveryCount = &markLimit, 1
			f.subscribe(testTag, sampler)
		}
		// The pause after the discovery packet precedes the sample.
		setLimit(1)
		f.sendPackets(8, 100*time.Millisecond)
		setLimit(3)
		f.sendPackets(2+10, 100*time.Millisecond)
		f.requireMatches(t, &pb.MatchCounts{MatchedCount: 2}, &pb.MatchCounts{MatchedCount: 10, UnmarkableCount: 10})
		// The grant ends after two more marks.
		setLimit(300)
		f.sendPackets(2+3, 100*time.Millisecond)
		f.requireMatches(t, &pb.MatchCounts{MatchedCount: 14, UnmarkableCount: 10}, &pb.MatchCounts{MatchedCount: 3, UnmarkableCount: 3})
	})
}

// segmentingKernel also matches buffers that cannot take an offer.
type segmentingKernel struct {
	*fakeKernel
	unmarkableCount uint64
}

func (k *segmentingKernel) CountUnmarkable(uint64) uint64 { return k.unmarkableCount }

func TestSamplerReportsPacketsThatTheDatapathCannotMark(t *testing.T) {
	clock := &manualClock{}
	kernel := &segmentingKernel{fakeKernel: newFakeKernel(clock)}
	f := newFixture(t, agent.Config{ArmPerTrace: true, Clock: clock, Offload: kernel}, &fakeDatapath{})
	sampler := f.startSampler(testTag, testPacket.Flow, 10, 300)
	kernel.forward(f)
	kernel.matchedCount, kernel.unmarkableCount = kernel.matchedCount+45, 40
	sampler.Stop = true
	f.subscribe(testTag, sampler)
	f.requireMatches(t, &pb.MatchCounts{MatchedCount: 1}, &pb.MatchCounts{MatchedCount: 45, UnmarkableCount: 40})
}

func TestFirstMarkWaitsOnlyForTheRequestedDelay(t *testing.T) {
	for delay, expectedIndex := range map[time.Duration]int{0: 0, 250 * time.Millisecond: 3} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t, agent.Config{ArmPerTrace: true}, &fakeDatapath{})
			sampler := f.startSampler(testTag, testPacket.Flow, 0.1, 0)
			sampler.Grants, sampler.FirstMarkDelay = []*pb.Range{{First: 1, Count: 10}}, new(int64(delay))
			f.subscribe(testTag, sampler)
			if marks := f.sendPackets(20, 100*time.Millisecond); len(marks) != 1 || marks[0].packetIndex != expectedIndex {
				t.Errorf("first_mark_delay %s: marks = %v, expected only packet %d", delay, marks, expectedIndex)
			}
		})
	}
}

func TestPauseThatEndsBeforeTheNextSlotLeavesNoPacketUnmarkable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, agent.Config{ArmPerTrace: true}, &fakeDatapath{})
		sampler := f.startSampler(testTag, testPacket.Flow, 1, 1)
		f.sendPackets(5, 100*time.Millisecond)
		sampler.Grants = append(sampler.Grants, &pb.Range{First: 1, Count: 10})
		f.subscribe(testTag, sampler)
		f.requireMatches(t, &pb.MatchCounts{MatchedCount: 1}, &pb.MatchCounts{MatchedCount: 4})
	})
}
