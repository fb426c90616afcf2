package tracer_test

import (
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestWindowGrowsByTheTimeThatAnOverloadedSwitchCosts(t *testing.T) {
	for _, test := range []struct {
		name               string
		divisor            uint32
		overloadEnd        time.Duration
		prepare            func(n *network)
		minMarks, maxMarks int
		maxWait            time.Duration
	}{
		{"lasting overload", 4, time.Hour, func(*network) {}, 300, 300, 125 * time.Second},
		{"severe overload that ends", 64, 90 * time.Second, func(*network) {}, 300, 300, 125 * time.Second},
		{"compact mark", 4, time.Hour, func(n *network) { n.switches[2].sendsCompact = true }, 300, 300, 125 * time.Second},
		{"replies", 8, time.Hour, func(n *network) { n.plan.TraceReplies, n.replyDivisor = true, 1 }, 290, 300, 130 * time.Second},
		{"takeover", 4, time.Hour, func(n *network) { n.AfterFunc(40*time.Second, n.startTracer) }, 300, 300, 125 * time.Second},
		{"short window", 4, time.Hour, func(n *network) { n.plan.Window = durationpb.New(10 * time.Second) }, 95, 120, 50 * time.Second},
		{"deadline", 64, time.Hour, func(*network) {}, 40, 50, 295 * time.Second},
		{"sparse flow loses no time", 4, time.Hour, func(n *network) { n.packetInterval = time.Second }, 58, 70, 72 * time.Second},
	} {
		t.Run(test.name, func(t *testing.T) {
			n := newNetwork(t, true)
			n.switches[3].markRateDivisor = test.divisor
			n.AfterFunc(test.overloadEnd, func() { n.switches[3].markRateDivisor = 1 })
			test.prepare(n)
			n.run()
			if n.verdict.GetOutcome() != pb.Outcome_no_loss || n.markCount < test.minMarks || n.markCount > test.maxMarks || n.verdictTime > test.maxWait {
				t.Errorf("verdict = %q with %d marks after %s, expected no_loss with %d to %d within %s",
					describe(n.verdict), n.markCount, n.verdictTime, test.minMarks, test.maxMarks, test.maxWait)
			}
		})
	}
}

func TestRestartedSamplerGetsOnlyTheRemainderOfALengthenedWindow(t *testing.T) {
	n := newNetwork(t, true)
	n.packetInterval = 500 * time.Millisecond
	n.AfterFunc(10*time.Second, func() { n.switches[3].markRateDivisor = 64 })
	n.AfterFunc(12*time.Second, func() { n.switches[3].markRateDivisor = 1 })
	n.switches[0].scheduleRestart(50130*time.Millisecond, 2*time.Second, n.switches[0].makeConfig(true), true)
	n.run()
	// The window of 60 s grows by at most two steps of 7.5 s.
	if n.markCount < 110 || n.markCount > 150 {
		t.Errorf("verdict = %q with %d marks, expected 110 to 150", describe(n.verdict), n.markCount)
	}
}
