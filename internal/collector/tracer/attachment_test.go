package tracer_test

import (
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
)

func TestHealthyTraceIsReleasedWithItsVerdict(t *testing.T) {
	n := newNetwork(t, true)
	if n.run(); n.now-n.verdictTime > 10*messageDelay {
		t.Errorf("the trace finished %s after its verdict, expected one release and one write", n.now-n.verdictTime)
	}
}

func TestHopWithLateRecordsDelaysNoOtherRelease(t *testing.T) {
	n := newNetwork(t, false)
	n.AfterFunc(15*time.Second, func() { n.switches[2].recordDelay = time.Minute })
	ruleCount := 0
	n.AfterFunc(50*time.Second, func() { ruleCount = n.ruleCount })
	if n.run(); ruleCount != 1 || n.lateCount == 0 {
		t.Errorf("%d rules after the verdict and %d late records, expected only the rule of s2 and its records", ruleCount, n.lateCount)
	}
}

func TestPollsThinOutWhileAttachmentWaitsForAHop(t *testing.T) {
	n := newNetwork(t, true)
	n.AfterFunc(5*time.Second, func() { n.switches[5].isUnreachable = true })
	n.AfterFunc(10*time.Second, n.cancel)
	var messageCounts []int
	for _, startTime := range []time.Duration{13 * time.Second, 5 * time.Minute, 10 * time.Minute} {
		n.AfterFunc(startTime, func() { n.messageCount = 0 })
		n.AfterFunc(startTime+8*time.Second, func() { messageCounts = append(messageCounts, n.messageCount) })
	}
	// A poll of the five reachable hops takes at least 10 messages.
	if n.run(); messageCounts[0] < 60 || messageCounts[1] > 25 || messageCounts[2] < 60 {
		t.Errorf("messages in 8s = %d, expected a poll about every second at both ends of the period and at most one in its middle", messageCounts)
	}
}

func TestTraceThatNeverReachedItsFirstHopFinishesSoonAfterItsVerdict(t *testing.T) {
	n := newNetwork(t, true)
	n.plan.Deadline, n.switches[0].isUnreachable = durationpb.New(5*time.Minute), true
	if n.run(); describe(n.verdict) != "inconclusive hop_unreachable s0" || n.now-n.verdictTime > 2*time.Second {
		t.Errorf("the trace finished %s after the verdict %q, expected at most 2 s after hop_unreachable", n.now-n.verdictTime, describe(n.verdict))
	}
}
