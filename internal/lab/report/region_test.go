package report

import (
	"strconv"
	"testing"
	"time"

	"github.com/curiocloud/hoptrace/internal/lab/checker"
	"github.com/curiocloud/hoptrace/internal/lab/faults"
	"github.com/curiocloud/hoptrace/internal/lab/history"
	"github.com/curiocloud/hoptrace/internal/lab/reference"
)

func TestZoneNoticeNeedsItsZoneAndCountsTheWorstReading(t *testing.T) {
	h := &history.History{
		Run:          history.Run{ZoneLosses: []history.ZoneLoss{{Span: history.Span{Start: at(10), End: at(190)}, Zone: "zone-1", FaultID: "loss"}}},
		TracerFaults: []*faults.Fault{{ID: "loss", Switches: []string{"host"}}},
		IncidentReadings: []history.IncidentReading{
			{Time: at(5), Zones: []string{"zone-1"}}, {Time: at(12), Zones: []string{"zone-2"}, OutageTraceCounts: []int{1, 1, 1, 1, 1}},
		},
	}
	traces := []checker.TraceResult{{Acknowledged: true, SubmitTime: at(11), Reference: reference.Result{DeadSwitchID: "host", DeadTime: at(10)}}}
	expectValues(t, h, traces, map[string]string{"zone_notice_s": "null", "incident_row_count": "null", "dead_switch_notice_s": "null"})
	h.IncidentReadings = append(h.IncidentReadings,
		history.IncidentReading{Time: at(17), Zones: []string{"zone-1"}, OutageTraceCounts: []int{1, 990}},
		history.IncidentReading{Time: at(18), Zones: []string{"zone-1"}, OutageTraceCounts: []int{5, 900, 15, 80}})
	expectValues(t, h, traces, map[string]string{"zone_notice_s": "7", "incident_row_count": "3", "dead_switch_notice_s": "6"})
}

func TestFloodCountsItsOwnMinuteAndTheRefusalsOfSmallTenants(t *testing.T) {
	h, result := &history.History{}, &checker.Result{}
	addTrace := func(tenant string, trace checker.TraceResult) {
		h.Traces, result.Traces = append(h.Traces, &history.Trace{Tenant: tenant, Groups: []string{"automation"}}), append(result.Traces, trace)
	}
	addTrace("large", checker.TraceResult{SubmitTime: at(1), HadRefusal: true, VerdictDelay: checker.Infinite})
	addTrace("small", checker.TraceResult{SubmitTime: at(2), HadRefusal: true, VerdictDelay: checker.Infinite})
	for index := range 240 {
		addTrace("large", checker.TraceResult{SubmitTime: at(100 + index/4), VerdictDelay: 15 * time.Second})
	}
	if group := Build(h, result).Groups["automation"]; group.FloodVerdictsPerSecond != 3 || group.RefusedCount != 2 || group.SmallTenantRefusedCount != 1 {
		t.Errorf("group = %+v, expected 3 verdicts a second, and 2 refusals of which 1 hit a small tenant", group)
	}
}

func TestPeaksSumBothRolesAtOneTime(t *testing.T) {
	h := &history.History{}
	for second := range 60 {
		// The collector uses 3 cores from second 10 to 20, and the controller 2 from second 15 to 40.
		h.Usage = append(h.Usage,
			history.Usage{Time: at(second), Role: history.Collector, Node: "collector", CPUSeconds: 3 * float64(min(max(second-10, 0), 10)), RSSBytes: uint64(second / 50 * 7)},
			history.Usage{Time: at(second), Role: history.Controller, Node: "controller", CPUSeconds: 2 * float64(min(max(second-15, 0), 25)), RSSBytes: uint64(second / 55 * 2)})
	}
	if cost := Build(h, &checker.Result{}).Cost; strconv.FormatFloat(cost.PeakCPUCores, 'f', 3, 64) != "5.000" || cost.PeakRSSBytes != 9 {
		t.Errorf("peaks = %g cores and %d bytes, expected 5 and 9", cost.PeakCPUCores, cost.PeakRSSBytes)
	}
}

func TestTargetsAreMetOnlyByMeasuredValuesWithinTheirBounds(t *testing.T) {
	r := &Report{Work: Work{Scale: 0.5, TraceCount: 60}, Groups: map[string]Group{"a.b": {WaitP50: Seconds(9 * time.Second), WaitP99: Seconds(checker.Infinite)}}}
	baseline := Values{"groups.a.b.wait_p50_s": 7}
	for _, test := range []struct {
		target   history.Target
		expected TargetStatus
	}{
		{history.Target{Key: "trace_count", Minimum: new(100.0)}, TargetMissed},
		{history.Target{Key: "trace_count", Minimum: new(100.0), IsScaled: true}, TargetMet},
		{history.Target{Key: "groups.a.b.wait_p50_s", Maximum: new(9.0)}, TargetMet},
		{history.Target{Key: "groups.a.b.wait_p99_s", Maximum: new(1e9)}, TargetMissed},
		{history.Target{Key: "groups.a.b.wait_p50_s", Maximum: new(1.0), IsRelative: true}, TargetMissed},
		{history.Target{Key: "groups.a.b.wait_p50_s", Maximum: new(2.0), IsRelative: true}, TargetMet},
		{history.Target{Key: "trace_count", Maximum: new(1e9), IsRelative: true}, TargetUnmeasured},
		{history.Target{Key: "groups.absent.refused_count", Maximum: new(0.0)}, TargetUnmeasured},
	} {
		if err := r.CheckTargets([]history.Target{test.target}, baseline); err != nil || r.Targets[0].Status != test.expected {
			t.Errorf("CheckTargets(%+v) gave %+v and %v, expected the status %s", test.target, r.Targets, err, test.expected)
		}
	}
}
