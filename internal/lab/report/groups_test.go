package report

import (
	"testing"
	"time"

	"github.com/curiocloud/hoptrace/internal/lab/checker"
	"github.com/curiocloud/hoptrace/internal/lab/history"
	"github.com/curiocloud/hoptrace/internal/lab/reference"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestGroupsCountLiveTracesThatTheReferenceCannotAnswer(t *testing.T) {
	h, result := &history.History{}, &checker.Result{}
	addTrace := func(trace checker.TraceResult, groups ...string) {
		h.Traces, result.Traces = append(h.Traces, &history.Trace{Groups: groups}), append(result.Traces, trace)
	}
	addTrace(checker.TraceResult{Acknowledged: true, Answerable: true, Outcome: pb.Outcome_denied, Wait: time.Second, VerdictDelay: time.Second}, "engineer", "geneve")
	addTrace(checker.TraceResult{Acknowledged: true, Outcome: pb.Outcome_inconclusive, Wait: 2 * time.Second, VerdictDelay: 2 * time.Second}, "engineer", "vxlan")
	addTrace(checker.TraceResult{Acknowledged: true, Outcome: pb.Outcome_no_loss, Wait: 3 * time.Second, VerdictDelay: 3 * time.Second}, "engineer", "vxlan")
	addTrace(checker.TraceResult{
		Acknowledged: true, AcknowledgementDelay: time.Second, HadRefusal: true, Answerable: true, Outcome: pb.Outcome_dropped, Miss: "omits a site",
		Wait: checker.Infinite, VerdictDelay: 4 * time.Second,
	}, "engineer", "geneve")
	addTrace(checker.TraceResult{HadRefusal: true, Wait: checker.Infinite, VerdictDelay: checker.Infinite}, "engineer")
	addTrace(checker.TraceResult{Acknowledged: true, IsIdle: true, Outcome: pb.Outcome_inconclusive}, "engineer")
	addTrace(checker.TraceResult{Acknowledged: true, Outcome: pb.Outcome_inconclusive, Reference: reference.Result{DeadSwitchID: "router"}}, "engineer")

	r := Build(h, result)
	expected := Group{
		TraceCount: 7, RefusedCount: 2, LiveCount: 4, ConclusiveShareOfLive: 0.5, WaitP50: Seconds(2 * time.Second), WaitP99: Seconds(checker.Infinite),
		FloodVerdictsPerSecond: 0.1, AllWaitP99: Seconds(4 * time.Second), AcknowledgementP99: Seconds(time.Second),
	}
	if r.Groups["engineer"] != expected {
		t.Errorf("groups.engineer = %+v, expected %+v", r.Groups["engineer"], expected)
	}
	if r.ConclusiveShareOfLive != 0.5 || r.Groups["vxlan"].ConclusiveShareOfLive != 0.5 || r.Groups["vxlan"].TraceCount != 2 {
		t.Errorf("conclusive_share_of_live = %g and groups.vxlan = %+v, expected shares of 0.5 and 2 traces", r.ConclusiveShareOfLive, r.Groups["vxlan"])
	}
}
