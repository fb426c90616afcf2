package tracer_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func describe(result *pb.Verdict) string {
	var parts []string
	for _, direction := range result.GetDirections() {
		text := direction.GetOutcome().String()
		if sites := direction.GetLossSites(); len(sites) > 0 {
			text += fmt.Sprintf(" %s %s", sites[0].GetKind(), sites[0].GetSwitchId())
		} else if cause := direction.GetCause(); cause != nil {
			text += strings.TrimRight(fmt.Sprintf(" %s %s", cause.GetReason(), cause.GetSwitchId()), " ")
		}
		parts = append(parts, text)
	}
	return strings.Join(parts, ", ")
}

// The times are virtual, so their limits do not depend on the machine. Per-trace arming first discovers four hops.
func TestTraceReachesItsVerdict(t *testing.T) {
	const discoveryTime = 6 * time.Second
	for _, test := range []struct {
		name, expected     string
		prepare            func(n *network)
		maxWait            time.Duration
		minMarks, maxMarks int
		expectedLateCount  int
	}{
		{"healthy", "no_loss", func(*network) {}, 32 * time.Second, 300, 300, 0},
		{"total denial ends early", "denied at_hop s3", func(n *network) { n.switches[3].denies = true }, 4 * time.Second, 16, 24, 0},
		{"total loss on a link ends early", "dropped before_hop s3", func(n *network) { n.switches[2].losesOnLink = true }, 14500 * time.Millisecond, 66, 90, 0},
		{"stripped marks", "inconclusive mark_lost s3", func(n *network) { n.switches[2].stripsOnLink = true }, 15 * time.Second, 66, 90, 0},
		{"loss that starts late", "dropped before_hop s2", func(n *network) {
			n.AfterFunc(25*time.Second, func() { n.switches[1].losesOnLink = true })
		}, 37 * time.Second, 300, 300, 0},
		{"refusal at the last hop", "inconclusive hop_not_armed s5", func(n *network) { n.switches[5].refuses = true }, 66 * time.Second, 300, 300, 0},
		{"unreachable last hop", "inconclusive hop_unreachable s5", func(n *network) { n.switches[5].isUnreachable = true }, 62 * time.Second, 300, 300, 0},
		{"late records of a middle hop", "no_loss", func(n *network) {
			n.AfterFunc(15*time.Second, func() { n.switches[2].recordDelay = time.Minute })
		}, 33600 * time.Millisecond, 300, 300, 300},
		{"takeover", "no_loss", func(n *network) { n.AfterFunc(20*time.Second, n.startTracer) }, 32 * time.Second, 300, 300, 0},
		{"takeover at the deadline", "inconclusive hop_unreachable s5", func(n *network) {
			n.switches[5].isUnreachable, n.plan.Deadline = true, durationpb.New(55*time.Second)
			n.AfterFunc(54400*time.Millisecond, n.startTracer)
		}, 60 * time.Second, 300, 300, 0},
		{"cancellation", "inconclusive cancelled", func(n *network) { n.AfterFunc(10*time.Second, n.cancel) }, 12 * time.Second, 1, 90, 0},
		{"replies share the cap", "no_loss, no_loss", func(n *network) { n.plan.TraceReplies, n.replyDivisor = true, 1 }, 18 * time.Second, 300, 300, 0},
		{"slow replies take less of the cap", "no_loss, no_loss", func(n *network) { n.plan.TraceReplies, n.replyDivisor = true, 5 }, 24 * time.Second, 295, 300, 0},
		{"rare replies do not hold up the sample", "no_loss, no_loss", func(n *network) { n.plan.TraceReplies, n.replyDivisor = true, 20 }, 31 * time.Second, 300, 300, 0},
		{"replies do not wait for late records", "no_loss, no_loss", func(n *network) {
			n.plan.TraceReplies, n.replyDivisor, n.switches[5].recordDelay = true, 1, 4*time.Second
		}, 22500 * time.Millisecond, 300, 300, 0},
		{"idle replies leave the cap", "no_loss, inconclusive no_traffic s5", func(n *network) { n.plan.TraceReplies = true }, 32 * time.Second, 299, 299, 0},
	} {
		for _, armAhead := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/ahead=%t", test.name, armAhead), func(t *testing.T) {
				n, maxWait := newNetwork(t, armAhead), test.maxWait
				if !armAhead {
					maxWait += discoveryTime
				}
				test.prepare(n)
				n.run()
				t.Logf("wait %s, %d marks, %d messages, %d writes, finished at %s", n.verdictTime, n.markCount, n.messageCount, n.version-1, n.now)
				if actual := describe(n.verdict); actual != test.expected || n.verdictTime > maxWait {
					t.Errorf("verdict = %q after %s, expected %q within %s", actual, n.verdictTime, test.expected, maxWait)
				}
				if n.markCount < test.minMarks || n.markCount > test.maxMarks || n.ruleCount != 0 || n.lateCount < test.expectedLateCount {
					t.Errorf("%d marks, %d rules left and %d late records, expected %d to %d, 0 and at least %d",
						n.markCount, n.ruleCount, n.lateCount, test.minMarks, test.maxMarks, test.expectedLateCount)
				}
			})
		}
	}
}

// BenchmarkHealthyTrace includes the six agents.
func BenchmarkHealthyTrace(b *testing.B) {
	for b.Loop() {
		n := newNetwork(b, true)
		n.run()
		b.ReportMetric(float64(n.messageCount), "messages")
	}
}

func TestRepliesThatStartLateTakeLessOfTheCap(t *testing.T) {
	n := newNetwork(t, true)
	n.plan.TraceReplies, n.replyDivisor = true, 1
	n.AfterFunc(time.Millisecond, func() { n.switches[5].armingDelay = 7 * time.Second })
	n.run()
	// Forward packets have the first 7 s, and half of the remaining 230 IDs.
	if replyCount := n.verdict.GetDirections()[1].GetDeliveredCount(); replyCount < 110 || replyCount > 120 || n.verdictTime > 21*time.Second {
		t.Errorf("%d replies are delivered after %s, expected about 115 within 21s", replyCount, n.verdictTime)
	}
}

func TestLinkThatStripsMarksIsBlamedOnlyForLostPackets(t *testing.T) {
	for lossTime := time.Second; lossTime < 6*time.Second; lossTime += 250 * time.Millisecond {
		n := newNetwork(t, true)
		n.switches[2].stripsOnLink = true
		deliveredCount := 0
		n.AfterFunc(lossTime, func() { n.switches[2].losesOnLink, deliveredCount = true, n.markCount })
		n.run()
		if lostCount := int(n.verdict.GetDirections()[0].GetLostCount()); lostCount > n.markCount-deliveredCount {
			t.Errorf("loss from %s: lost_count = %d, but %d of %d packets were delivered", lossTime, lostCount, deliveredCount, n.markCount)
		}
	}
}

func TestSmallSampleWaitsForCounters(t *testing.T) {
	n := newNetwork(t, true)
	n.plan.PacketCap, n.switches[2].losesOnLink = 6, true
	n.run()
	if actual := describe(n.verdict); actual != "dropped before_hop s3" {
		t.Errorf("verdict = %q, expected a loss before s3", actual)
	}
}

func TestShortDeadlineAccountsForEveryID(t *testing.T) {
	for _, deadline := range []time.Duration{time.Second, 2 * time.Second, 3 * time.Second} {
		n := newNetwork(t, true)
		// Marking would outlast the deadline.
		n.plan.Deadline, n.plan.Window = durationpb.New(deadline), durationpb.New(deadline)
		for _, s := range n.switches {
			s.armingDelay, s.recordDelay = 10*time.Millisecond, 10*time.Millisecond
		}
		n.run()
		if forward := n.verdict.GetDirections()[0]; n.markCount == 0 || int(forward.GetDeliveredCount()) != n.markCount || forward.GetUnprovenCount() > 0 || n.verdictTime > deadline {
			t.Errorf("deadline %s: %d marks, and after %s the result %v, expected all delivered in time", deadline, n.markCount, n.verdictTime, forward)
		}
	}
}

// An election in the store can delay the assignment by most of a short deadline, or by more than all of it.
func TestLateStartBlamesOnlyAnUnreachableOrigin(t *testing.T) {
	for startTime := 600 * time.Millisecond; startTime < 2*time.Second; startTime += 50 * time.Millisecond {
		for isUnreachable, expected := range map[bool]string{true: "inconclusive hop_unreachable s0", false: "inconclusive tracer_unavailable"} {
			n := newNetwork(t, true)
			n.plan.Deadline, n.plan.Window = durationpb.New(time.Second), durationpb.New(500*time.Millisecond)
			for _, s := range n.switches {
				s.armingDelay, s.recordDelay = 10*time.Millisecond, 10*time.Millisecond
			}
			n.now, n.switches[0].isUnreachable = startTime, isUnreachable
			n.run()
			if actual, maxWait := describe(n.verdict), max(time.Second, startTime+100*time.Millisecond); actual != expected || n.verdictTime > maxWait {
				t.Errorf("start at %s: verdict = %q after %s, expected %q within %s", startTime, actual, n.verdictTime, expected, maxWait)
			}
		}
	}
}

func TestTraceFollowsItsPathOnlyUntilTheFirstDelivery(t *testing.T) {
	n := newNetwork(t, true)
	var followingTimes []time.Duration
	for checkTime := 10 * time.Millisecond; checkTime < 20*time.Second; checkTime += 10 * time.Millisecond {
		n.AfterFunc(checkTime, func() {
			if n.tracer.IsFollowingPath() {
				followingTimes = append(followingTimes, n.now)
			}
		})
	}
	if n.run(); len(followingTimes) == 0 || followingTimes[len(followingTimes)-1] > n.verdictTime/2 {
		t.Errorf("IsFollowingPath was true at %v, expected only in the first half of the %s until the verdict", followingTimes, n.verdictTime)
	}
}
