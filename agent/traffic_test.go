package agent_test

import (
	"iter"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/agent/wire"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	millisecond = time.Millisecond
	backToBack  = 15 * time.Microsecond
	// The defaults of a trace.
	sampleRate, sampleCap, sampleWindow = 10, 300, time.Minute
)

// traffic yields the time of each packet of an endless flow, and whether a later hop loses it.
type traffic func(random *rand.Rand) iter.Seq2[time.Duration, bool]

// makeBursts sends drawSize packets, spacing apart, about once in each period. Those from keptCount on are lost.
func makeBursts(period, spacing time.Duration, drawSize func(*rand.Rand) int, keptCount int) traffic {
	return func(random *rand.Rand) iter.Seq2[time.Duration, bool] {
		return func(yield func(time.Duration, bool) bool) {
			for start := time.Duration(random.Int64N(int64(period))); ; start += period {
				jitter := time.Duration(random.Int64N(int64(min(period/50, millisecond))))
				for position := range drawSize(random) {
					if !yield(start+jitter+time.Duration(position)*spacing, position >= keptCount) {
						return
					}
				}
			}
		}
	}
}

func fixSize(size int) func(*rand.Rand) int { return func(*rand.Rand) int { return size } }

// makePeriodic loses one packet in lossPeriod, as a policer does.
func makePeriodic(packetsPerSecond time.Duration, lossPeriod int) traffic {
	return func(random *rand.Rand) iter.Seq2[time.Duration, bool] {
		return func(yield func(time.Duration, bool) bool) {
			index := random.IntN(lossPeriod)
			for now := range makeBursts(time.Second/packetsPerSecond, 0, fixSize(1), 1)(random) {
				if index++; !yield(now, index%lossPeriod == 0) {
					return
				}
			}
		}
	}
}

// makePoisson passes the packets through a queue of 4 that serves 80% of their rate.
func makePoisson(packetsPerSecond float64) traffic {
	return func(random *rand.Rand) iter.Seq2[time.Duration, bool] {
		return func(yield func(time.Duration, bool) bool) {
			var now, idleTime time.Duration
			serviceTime := time.Duration(float64(time.Second) / packetsPerSecond / 0.8)
			for isLost := false; yield(now, isLost); {
				now += time.Duration(random.ExpFloat64() / packetsPerSecond * float64(time.Second))
				if isLost = idleTime-now > 4*serviceTime; !isLost {
					idleTime = max(idleTime, now) + serviceTime
				}
			}
		}
	}
}

// loseRandomly replaces the losses of pattern by independent ones of 20%.
func loseRandomly(pattern traffic) traffic {
	return func(random *rand.Rand) iter.Seq2[time.Duration, bool] {
		return func(yield func(time.Duration, bool) bool) {
			for now := range pattern(random) {
				if !yield(now, random.IntN(5) == 0) {
					return
				}
			}
		}
	}
}

// pauseSender runs the sender for 600 ms and then holds its packets back for 80 ms, on average, as a busy host does.
func pauseSender(pattern traffic) traffic {
	return func(random *rand.Rand) iter.Seq2[time.Duration, bool] {
		return func(yield func(time.Duration, bool) bool) {
			var pauseStart, pauseEnd, sendTime time.Duration
			for now, isLost := range pattern(random) {
				for now >= pauseEnd {
					pauseStart = pauseEnd + time.Duration(random.ExpFloat64()*float64(600*millisecond))
					pauseEnd = pauseStart + time.Duration(random.ExpFloat64()*float64(80*millisecond))
				}
				if now >= pauseStart {
					now = pauseEnd
				}
				if sendTime = max(now, sendTime+backToBack); !yield(sendTime, isLost) {
					return
				}
			}
		}
	}
}

// switchPattern sends first for 5 s, and then second.
func switchPattern(first, second traffic) traffic {
	return func(random *rand.Rand) iter.Seq2[time.Duration, bool] {
		return func(yield func(time.Duration, bool) bool) {
			for now, isLost := range first(random) {
				if now >= 5*time.Second {
					break
				} else if !yield(now, isLost) {
					return
				}
			}
			for now, isLost := range second(random) {
				if !yield(now+5*time.Second, isLost) {
					return
				}
			}
		}
	}
}

// sample is what one trace has marked.
type sample struct {
	markTimes []time.Duration
	lostCount int
}

// outcome is the result of runTraces. countedLossRate is what the flow counts of the first trace give, without an Offload.
type outcome struct {
	samples                       []sample
	flowLossRate, countedLossRate float64
}

// runTraces starts traceCount traces of one flow, and sends it until all have reached the cap or the window ends.
func runTraces(t *testing.T, seed uint64, pattern traffic, traceCount int, isOffloaded bool) outcome {
	random, clock := rand.New(rand.NewPCG(seed, 0)), &manualClock{}
	config, kernel := agent.Config{ArmPerTrace: true, HooksAllPackets: !isOffloaded, Clock: clock, NewEpoch: func() uint64 { return random.Uint64() | 1 }}, newFakeKernel(clock)
	if isOffloaded {
		config.Offload = kernel
	}
	f := newFixture(t, config, &fakeDatapath{})
	for index := range traceCount {
		f.startSampler(testTag+uint64(index), testPacket.Flow, sampleRate, sampleCap)
	}
	samples := make([]sample, traceCount)
	var packetCount, lostCount, markCount int
	for now, isLost := range pattern(random) {
		if now >= sampleWindow || markCount == traceCount*sampleCap {
			break
		}
		clock.advanceTo(now)
		var visit agent.Visit
		if isOffloaded {
			visit = kernel.forward(f)
		} else if visit = f.ArriveFromPort(testPort, &testPacket); !isLost {
			f.LeaveToPort(visit, "vm-2/eth0", pb.Link_vm_port, &testPacket)
		}
		if packetCount++; isLost {
			lostCount++
		}
		if !visit.IsMarked() {
			if packetCount == 1 {
				t.Errorf("seed %d: the first packet is unmarked", seed)
			}
			continue
		}
		markCount++
		taken := &samples[visit.Mark().Tag-testTag]
		if taken.markTimes = append(taken.markTimes, now); isLost {
			taken.lostCount++
		}
	}
	for _, taken := range samples {
		requireRate(t, taken.markTimes, sampleRate)
	}
	return outcome{samples, float64(lostCount) / float64(packetCount), f.computeCountedLossRate()}
}

// computeCountedLossRate compares the flow counts of the first and the last mark of testTag that left, as a verdict does.
func (f *fixture) computeCountedLossRate() float64 {
	f.fetch()
	f.read()
	var arrivedCounts, leftCounts []float64
	var arrivedCount uint64
	for _, batch := range f.batches {
		for record := range wire.Records(batch) {
			switch {
			case batch.GetTag() != testTag:
			case batch.GetEvents()[record.EventIndex].GetKind() == pb.EventKind_arrive:
				arrivedCount = record.FlowCount
			default:
				arrivedCounts, leftCounts = append(arrivedCounts, float64(arrivedCount)), append(leftCounts, float64(record.FlowCount))
			}
		}
	}
	if len(leftCounts) < 2 {
		return math.NaN()
	}
	return 1 - (slices.Max(leftCounts)-leftCounts[0])/(slices.Max(arrivedCounts)-arrivedCounts[0])
}

func requireRate(t *testing.T, markTimes []time.Duration, rate float64) {
	t.Helper()
	for first := range markTimes {
		for last := first; last < len(markTimes); last++ {
			if seconds := (markTimes[last] - markTimes[first]).Seconds(); float64(last-first+1) > rate*seconds+2+1e-9 {
				t.Fatalf("%d marks in %g s at a rate of %g", last-first+1, seconds, rate)
			}
		}
	}
}
