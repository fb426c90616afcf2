package agent

import (
	"time"

	"github.com/curiocloud/hoptrace/mark"
)

// AnyTag stands for all traces in DeclareLostRecords, and for no particular one in Datapath.Drain.
const AnyTag mark.Tag = 0

// DeclareLostRecords reports that the hooks may have missed packets of tag from firstTime to lastTime on Config.Clock.
// It adds a gap, so that the hop's silence about those packets proves nothing. A datapath must call it before it
// finishes a Drain that should have covered them. AnyTag is for events that an overload has discarded; with another tag,
// the gap says that the hooks do not observe those packets.
func (a *Agent) DeclareLostRecords(tag mark.Tag, firstTime, lastTime time.Duration) {
	a.lock()
	defer a.unlock()
	if tag != AnyTag {
		if t := a.findGapTrace(tag); t != nil {
			a.appendGap(t, firstTime, lastTime, gapKind{isUnobserved: true})
		}
		return
	}
	// A trace that the standing rule creates later must not claim to have been armed at lastTime.
	a.removals.completeSince = max(a.removals.completeSince, lastTime+1)
	a.visitTraces(func(t *trace) { a.appendGap(t, firstTime, lastTime, gapKind{}) })
}

// DeclareUnknownOutcome reports that the hooks may have missed a leave or a discard of visit from arrivalTime to lastTime.
// Unlike the gap of DeclareLostRecords, its gap still lets the hop's silence prove that other packets never arrived, so
// each fragment and copy that reached the switch must have had its Arrive hook.
func (a *Agent) DeclareUnknownOutcome(visit Visit, arrivalTime, lastTime time.Duration) {
	if !visit.IsLogged() {
		return
	}
	a.lock()
	defer a.unlock()
	if visit.IsCompact() {
		a.declareUnknownCompactOutcome(a.findHeldVisit(visit), arrivalTime, lastTime)
		return
	}
	// A later epoch of the trace lacks the arrive.
	if t := a.findGapTrace(visit.tag); t != nil {
		a.appendGap(t, arrivalTime, lastTime, gapKind{lacksOnlyOutcomes: t == visit.trace, isUnobserved: true})
	}
}

// findGapTrace returns the trace with tag, which the standing rule may create, or nil.
func (a *Agent) findGapTrace(tag mark.Tag) *trace {
	if a.traces[tag] == nil && a.standingRule.state == ruleLive {
		return a.createTrace(tag, a.config.Retention)
	}
	return a.traces[tag]
}

func (a *Agent) appendGap(t *trace, firstTime, lastTime time.Duration, kind gapKind) {
	if !t.isArmed() {
		return
	}
	a.stats.RecordCount++
	a.stats.DiscardedRecordCount++
	t.log.extendGap(firstTime, lastTime, kind)
	t.log.nextSequence++
	for _, subscription := range t.subscriptions {
		subscription.scheduleFlush()
	}
}
