package agent_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// The fixture subscribes the tags from firstBatchTag to twice that with is_batch.
const firstBatchTag = 1 << 20

func TestInteractiveTraceMarksAtItsRateBesideBatchTracesOfItsFlow(t *testing.T) {
	wildcard := testPacket.Flow
	wildcard.SourcePort = 0
	for _, isSameSelector := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t, agent.Config{ArmPerTrace: true}, &fakeDatapath{})
			tuple := wildcard
			if isSameSelector {
				tuple = testPacket.Flow
			}
			for index := range uint64(50) {
				f.startSampler(firstBatchTag+index, tuple, 10, 300)
			}
			f.startSampler(1, testPacket.Flow, 10, 300)
			counts := map[mark.Tag]int{}
			events := f.sendPackets(300, 33*time.Millisecond)
			for _, event := range events {
				counts[event.mark.Tag]++
			}
			if counts[1] < 90 || len(events) < 250 {
				t.Errorf("same selector %t: %d of %d marks in 10 s are the interactive trace's, expected 90 or more of 250 or more", isSameSelector, counts[1], len(events))
			}
		})
	}
}

func TestStatusOfAnInteractiveTraceOvertakesThoseOfBatchTraces(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, agent.Config{}, &fakeDatapath{})
		const batchCount = 100
		message := &pb.CollectorMessage{}
		for index := range uint64(batchCount + 1) {
			message.Subscribes = append(message.Subscribes, &pb.Subscribe{Tag: index + 1, DriverId: 1, Lease: int64(time.Hour), IsBatch: index < batchCount})
		}
		f.session.Handle(message)
		if tag := f.session.Next().GetStatuses()[0].GetTag(); tag != batchCount+1 {
			t.Errorf("the first status has tag %d, expected %d", tag, batchCount+1)
		}
	})
}
