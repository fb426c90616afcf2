package simulation

import (
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/internal/lab/history"
	"github.com/curiocloud/hoptrace/internal/lab/packet"
	"github.com/curiocloud/hoptrace/internal/lab/vswitch"
)

// addAttachmentFaults adds causes of late records, runs the schedule to find the time of the first trace's verdict,
// and adds faults around that time and the end of the attachment period.
func (g *generator) addAttachmentFaults() {
	f, trace := &g.Flows[0], &g.Traces[0]
	trace.Deadline = choose(g, 10*time.Second, trace.Deadline)
	if g.drawChance(0.2) {
		trace.CancelTime = max(trace.SubmitTime+time.Millisecond, g.drawTime(trace))
	}
	if g.drawChance(0.3) {
		g.NetworkFaults = append(g.NetworkFaults, &history.NetworkFault{SwitchID: g.drawPathSwitchID(f), Fault: vswitch.Fault{
			ID: "late-packets", Kind: vswitch.FaultDelay, Probability: choose(g, 1, 0.2), Flows: []packet.FlowID{f.ID},
			Delay: g.drawDuration(time.Second, attachmentPeriod+10*time.Second),
		}})
	}
	for range choose(g, 0, 1, 1, 2) {
		g.addTracerFault(g.drawTime)
		g.extendLastFault(trace.SubmitTime + g.drawDuration(5*time.Second, trace.Deadline+attachmentPeriod))
	}
	verdictTime := g.findVerdictTime()
	drawTime := func(*Trace) time.Duration {
		return verdictTime + choose(g, -g.drawDuration(time.Millisecond, 3*time.Second), g.drawDuration(time.Millisecond, 3*time.Second),
			g.drawDuration(time.Second, attachmentPeriod), attachmentPeriod-g.drawDuration(time.Second, 20*time.Second))
	}
	for range choose(g, 1, 1, 2, 3) {
		g.addTracerFault(drawTime)
		g.extendLastFault(drawTime(trace))
	}
	if g.drawChance(0.25) {
		g.addNodeFault(drawTime)
	}
}

// extendLastFault makes the last tracer fault, if it has an end, last until at least endTime or sometimes forever.
func (g *generator) extendLastFault(endTime time.Duration) {
	if fault := g.TracerFaults[len(g.TracerFaults)-1]; fault.End != 0 {
		if fault.End = max(fault.End, endTime); g.drawChance(0.15) {
			fault.End = 0
		}
	}
}

// findVerdictTime returns when the first trace gets its verdict under the faults so far, or its deadline if it gets none.
func (g *generator) findVerdictTime() time.Duration {
	w := newWorld(g.clone())
	stored, endTime := w.history.Traces[0], g.Traces[0].SubmitTime
	for stored.Final.GetVerdict() == nil && endTime < g.Traces[0].SubmitTime+g.Traces[0].Deadline && w.clock.runUntil(endTime+time.Second, maxCallbackCount) {
		endTime += time.Second
	}
	if index := slices.IndexFunc(stored.Calls, func(call history.Call) bool { return call.VerdictDigest != "" }); index >= 0 {
		return time.Duration(stored.Calls[index].ReturnTime)
	}
	return endTime
}
