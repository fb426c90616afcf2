package tracer_test

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/curiocloud/hoptrace/internal/testutil/slowtest"
)

// forEachStartTime runs a trace for each time of the sample at which prepare's fault can start, and passes it to check.
func forEachStartTime(t *testing.T, prepare func(n *network, startTime time.Duration), check func(n *network) error) {
	for _, armAhead := range []bool{false, true} {
		for startTime := time.Duration(0); startTime < 20*time.Second; startTime += 230 * time.Millisecond {
			n := newNetwork(t, armAhead)
			n.plan.PacketCap = 100
			prepare(n, startTime)
			n.run()
			if err := check(n); err != nil {
				t.Errorf("ahead=%t, start at %s: verdict = %q: %v", armAhead, startTime, describe(n.verdict), err)
			}
		}
	}
}

func TestLinkThatOnlyDelaysPacketsIsNotNamed(t *testing.T) {
	slowtest.Skip(t)
	for name, prepare := range map[string]func(n *network, startTime time.Duration){
		"sample ends": func(*network, time.Duration) {},
		"early end":   func(n *network, _ time.Duration) { n.plan.MarksPerSecond = 100 },
		"deadline": func(n *network, _ time.Duration) {
			n.plan.PacketCap, n.plan.Deadline = 300, durationpb.New(24*time.Second)
		},
		"cancellation": func(n *network, startTime time.Duration) { n.AfterFunc(startTime+startTime/8, n.cancel) },
		"cancellation between two reviews": func(n *network, startTime time.Duration) {
			n.AfterFunc(startTime, func() { n.switches[1].recordDelay = time.Minute })
			n.AfterFunc(startTime+500*time.Millisecond, n.cancel)
		},
	} {
		t.Run(name, func(t *testing.T) {
			forEachStartTime(t, func(n *network, startTime time.Duration) {
				prepare(n, startTime)
				n.AfterFunc(startTime, func() { n.switches[2].linkDelay = 4900 * time.Millisecond })
			}, func(n *network) error {
				if lostCount := n.verdict.GetDirections()[0].GetLostCount(); lostCount > 0 {
					return fmt.Errorf("lost_count = %d, expected 0", lostCount)
				}
				return nil
			})
		})
	}
}

func TestLatePacketsDoNotCountAsLostAfterHighLatency(t *testing.T) {
	const lossTime = 8 * time.Second
	var maxLostCount int
	forEachStartTime(t, func(n *network, startTime time.Duration) {
		link := n.switches[2]
		link.linkDelay = 600 * time.Millisecond
		n.AfterFunc(lossTime, func() { link.losesOnLink, maxLostCount = true, n.markCount })
		n.AfterFunc(lossTime+2*flowInterval, func() { link.losesOnLink, maxLostCount = false, n.markCount-maxLostCount })
		n.AfterFunc(lossTime+startTime, func() { link.linkDelay = 4900 * time.Millisecond })
	}, func(n *network) error {
		if lostCount := n.verdict.GetDirections()[0].GetLostCount(); int(lostCount) > maxLostCount {
			return fmt.Errorf("lost_count = %d, expected at most %d", lostCount, maxLostCount)
		}
		return nil
	})
}

// The times are virtual.
func TestWaitForLatePacketsEnds(t *testing.T) {
	for _, test := range []struct {
		name, expected string
		isUnreachable  bool
		maxWait        time.Duration
	}{
		{"receiver answers", "dropped before_hop s3", false, 39 * time.Second},
		{"receiver fails within the margin", "inconclusive hop_unreachable s3", true, 100 * time.Second},
	} {
		t.Run(test.name, func(t *testing.T) {
			n := newNetwork(t, true)
			n.AfterFunc(31*time.Second, func() { n.switches[2].losesOnLink = true })
			n.AfterFunc(34*time.Second, func() { n.switches[3].isUnreachable = test.isUnreachable })
			n.run()
			if actual := describe(n.verdict); actual != test.expected || n.verdictTime > test.maxWait {
				t.Errorf("verdict = %q after %s, expected %q within %s", actual, n.verdictTime, test.expected, test.maxWait)
			}
		})
	}
}

func TestSmallSampleDoesNotNameASlowLink(t *testing.T) {
	n := newNetwork(t, true)
	n.plan.PacketCap, n.switches[2].linkDelay = 12, 6*time.Second
	n.run()
	if actual := describe(n.verdict); actual != "no_loss" || n.verdict.GetDirections()[0].GetEdges()[2].GetMaxTransit().AsDuration() < 5900*time.Millisecond {
		t.Errorf("verdict = %q with edges %v, expected no_loss and a transit of 6s", actual, n.verdict.GetDirections()[0].GetEdges())
	}
}
