package fact_test

import (
	"testing"
	"time"

	"github.com/curiocloud/hoptrace/internal/verdict/fact"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const millisecond = int64(time.Millisecond)

// makeSample returns an exchange in which the hop answers at once, at hopTime. All times are milliseconds.
func makeSample(requestTime, hopTime, responseTime int64) *pb.ClockSample {
	return &pb.ClockSample{RequestTime: requestTime * millisecond, ReceiveTime: hopTime * millisecond, ReplyTime: hopTime * millisecond, ResponseTime: responseTime * millisecond}
}

func TestClockBoundsATimeOfTheHop(t *testing.T) {
	for _, testCase := range []struct {
		name                             string
		samples                          []*pb.ClockSample
		hopTime                          int64
		expectedEarliest, expectedLatest int64
	}{
		{"at the sample", []*pb.ClockSample{makeSample(100, 5000, 110)}, 5000, 100, 110},
		{"the clocks drift by 1 ms a second", []*pb.ClockSample{makeSample(100, 5000, 110)}, 15000, 10090, 10120},
		{"also before the sample", []*pb.ClockSample{makeSample(100, 5000, 110)}, 3000, -1902, -1888},
		{"each bound comes from the best sample", []*pb.ClockSample{makeSample(100, 5000, 110), makeSample(104, 5000, 130)}, 5000, 104, 110},
	} {
		clock := fact.NewClock(testCase.samples, 1000)
		earliest, latest := clock.Earliest(testCase.hopTime*millisecond), clock.Latest(testCase.hopTime*millisecond)
		// The bounds are rounded outward by up to a microsecond.
		if earliest != testCase.expectedEarliest*millisecond-1000 || latest != testCase.expectedLatest*millisecond+1000 {
			t.Errorf("%s: bounds = %d to %d ns, expected %d to %d ms", testCase.name, earliest, latest, testCase.expectedEarliest, testCase.expectedLatest)
		}
		if before, after := clock.FindTimeBefore(earliest), clock.FindTimeAfter(latest); before > testCase.hopTime*millisecond || after < testCase.hopTime*millisecond {
			t.Errorf("%s: the inverse bounds are %d to %d ns, expected them around %d ms", testCase.name, before, after, testCase.hopTime)
		}
	}
}

func TestClockIsUnknownWithoutConsistentSamples(t *testing.T) {
	for name, samples := range map[string][]*pb.ClockSample{
		"no sample":               nil,
		"the hop's clock stopped": {makeSample(100, 5000, 110), makeSample(2100, 5000, 2110)},
		"it runs 1% fast":         {makeSample(100, 5000, 110), makeSample(10100, 15100, 10110)},
	} {
		if clock := fact.NewClock(samples, 1000); clock.IsKnown() || clock.Earliest(0) != fact.DistantPast || clock.Latest(0) != fact.DistantFuture {
			t.Errorf("%s: bounds = %d to %d, expected none", name, clock.Earliest(0), clock.Latest(0))
		}
	}
}
