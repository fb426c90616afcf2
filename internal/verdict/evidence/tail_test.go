package evidence

import (
	"testing"
	"time"

	"github.com/curiocloud/hoptrace/internal/verdict/fact"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// The receiver lacks 39 packets of a burst. It is read once when they are due, and again after a later burst.
func TestReplacedClockSampleKeepsOverduePacketsMasked(t *testing.T) {
	const millisecond, second = int64(time.Millisecond), int64(time.Second)
	const markTime, closeTime = 2 * second, 15 * second
	buildClock := func(sampleTimes ...int64) fact.Clock {
		var samples []*pb.ClockSample
		for _, sampleTime := range sampleTimes {
			samples = append(samples, &pb.ClockSample{RequestTime: sampleTime, ReceiveTime: sampleTime, ReplyTime: sampleTime, ResponseTime: sampleTime})
		}
		return fact.NewClock(samples, ClockErrorPPM)
	}
	const dueReadTime, lastReadTime = closeTime + second + millisecond, closeTime + 5*second + millisecond
	for name, test := range map[string]struct {
		readTime      int64
		receiverClock fact.Clock
		expectedCount int64
	}{
		"sample kept":         {dueReadTime, buildClock(0, dueReadTime, lastReadTime), 39},
		"sample replaced":     {dueReadTime, buildClock(0, markTime, lastReadTime), 39},
		"packets not yet due": {dueReadTime - 100*millisecond, buildClock(0, markTime, lastReadTime), 0},
	} {
		t.Run(name, func(t *testing.T) {
			records := []record{{time: markTime, counterNumber: 1}, {time: markTime, epochIndex: 1, counterNumber: 2}}
			watermark := &pb.Watermark{Samplers: []*pb.SamplerStatus{{CloseTime: new(closeTime)}}}
			s := summarizer{evidence: &pb.Evidence{TransitBound: second}, packetTable: &packetTable{packets: [][]record{records}}, log: &Log{
				epochs: []*Epoch{{facts: &pb.EpochEvidence{Watermark: watermark}, clock: buildClock(closeTime)}, {clock: test.receiverClock}},
				counters: flowCounters{list: []flowCounter{
					{readings: []reading{newReading(buildClock(closeTime), closeTime, closeTime, 99)}},
					{readings: []reading{newReading(buildClock(test.readTime), test.readTime, test.readTime, 60), newReading(test.receiverClock, lastReadTime, lastReadTime, 121)}},
				}},
			}}
			if end := s.measureTail(&anchoredRun{passages: []passage{{from: &records[0], to: &records[1]}}}); end.maskedCount != test.expectedCount {
				t.Errorf("maskedCount is %d, expected %d", end.maskedCount, test.expectedCount)
			}
		})
	}
}
