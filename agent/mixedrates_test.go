package agent_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/curiocloud/hoptrace/agent"
)

func TestSlowSamplerDoesNotSuspendAFastOneOfItsFlow(t *testing.T) {
	for seed := range uint64(10) {
		random, clock := rand.New(rand.NewPCG(seed, 0)), &manualClock{}
		f := newFixture(t, agent.Config{ArmPerTrace: true, Clock: clock, NewEpoch: func() uint64 { return random.Uint64() | 1 }}, &fakeDatapath{})
		f.startSampler(testTag, testPacket.Flow, 0.1, 300)
		const startTime, endTime = 15 * time.Second, 45 * time.Second
		markTime, longestGap, slowCount := startTime, time.Duration(0), 0
		for now := time.Duration(0); now < endTime; now += 5 * millisecond {
			if clock.advanceTo(now); now == startTime {
				f.startSampler(testTag+1, testPacket.Flow, 10, 400)
			}
			switch visit := f.ArriveFromPort(testPort, &testPacket); {
			case !visit.IsMarked():
			case visit.Mark().Tag == testTag:
				slowCount++
			default:
				markTime, longestGap = now, max(longestGap, now-markTime)
			}
		}
		if longestGap = max(longestGap, endTime-markTime); longestGap > 400*millisecond || slowCount < 4 {
			t.Errorf("seed %d: the fast sampler paused for %s and the slow one made %d marks, expected at most 4 intervals and at least 4", seed, longestGap, slowCount)
		}
	}
}
