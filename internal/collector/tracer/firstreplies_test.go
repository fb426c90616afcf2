package tracer_test

import (
	"testing"
	"time"

	"github.com/curiocloud/hoptrace/agent"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// exchange is a flow of one hop that begins during its trace and has 5 requests a second.
type exchange struct {
	requestCount int
	isPredicted  bool
	// The hop records the first delivery after deliveryDelay, and no later one before that.
	armingDelay, deliveryDelay time.Duration
	// The hop denies the deniedCount replies that follow the first.
	deniedCount int
}

func (e exchange) trace(t *testing.T) *pb.Verdict {
	const startTime, interval = 10 * time.Second, 200 * time.Millisecond
	n, request := newNetwork(t, true), testTuple
	request.SourcePort++
	n.plan.TraceReplies, n.plan.MarksPerSecond, n.plan.Origins[0].Selector = true, 30, request.Selector().Proto()
	if e.isPredicted {
		n.plan.PredictedReplyOrigins = []*pb.Origin{{Direction: pb.Direction_reply, SwitchId: "s0", Port: "server/eth0", Selector: request.Reverse().Selector().Proto()}}
	}
	hop := n.switches[0]
	hop.armingDelay = e.armingDelay
	for index := range e.requestCount {
		n.AfterFunc(startTime+time.Duration(index)*interval, func() {
			sent, reply := &agent.Packet{Flow: request, Size: 100, Time: n.now}, &agent.Packet{Flow: request.Reverse(), Size: 100}
			visit := hop.ArriveFromPort(0, sent)
			n.AfterFunc(startTime+e.deliveryDelay-n.now, func() { hop.LeaveToPort(visit, "server/eth0", pb.Link_vm_port, sent) })
			n.AfterFunc(messageDelay, func() {
				if visit := hop.ArriveFromPort(0, reply); index > 0 && index <= e.deniedCount {
					hop.Discard(visit, &agent.Drop{Reason: pb.DropReason_acl_deny, RuleID: "r-1"}, reply)
				} else {
					hop.LeaveToPort(visit, "vm/eth0", pb.Link_vm_port, reply)
				}
			})
		})
	}
	n.run()
	return n.verdict
}

func TestRepliesThatPassBeforeTheyCanBeMarkedWithholdNoLoss(t *testing.T) {
	for name, test := range map[string]struct {
		exchange
		expected pb.Outcome
	}{
		"slow arming":                    {exchange{requestCount: 20, armingDelay: time.Second, deniedCount: 3}, pb.Outcome_inconclusive},
		"slow arming, more than the cap": {exchange{requestCount: 250, armingDelay: 5 * time.Second, deniedCount: 20}, pb.Outcome_inconclusive},
		"late delivery record":           {exchange{requestCount: 20, deliveryDelay: 700 * time.Millisecond, deniedCount: 3}, pb.Outcome_inconclusive},
		"prompt origin":                  {exchange{requestCount: 20, deniedCount: 3}, pb.Outcome_denied},
		"prompt origin, one missed":      {exchange{requestCount: 20}, pb.Outcome_inconclusive},
		"prompt origin, a long flow":     {exchange{requestCount: 250}, pb.Outcome_no_loss},
		"predicted origin, no denial":    {exchange{requestCount: 20, isPredicted: true, armingDelay: time.Second, deliveryDelay: 100 * time.Millisecond}, pb.Outcome_no_loss},
		"predicted origin, slow arming": {
			exchange{requestCount: 20, isPredicted: true, armingDelay: 600 * time.Millisecond, deliveryDelay: 150 * time.Millisecond, deniedCount: 3}, pb.Outcome_denied,
		},
	} {
		const incompleteReplies = "no_loss, inconclusive sample_incomplete s0"
		if verdict := test.trace(t); verdict.GetOutcome() != test.expected {
			t.Errorf("%s: outcome = %s (%s), expected %s", name, verdict.GetOutcome(), describe(verdict), test.expected)
		} else if test.expected == pb.Outcome_inconclusive && describe(verdict) != incompleteReplies {
			t.Errorf("%s: verdict = %q, expected %q", name, describe(verdict), incompleteReplies)
		}
	}
}
