package agent

import (
	"time"

	"github.com/curiocloud/hoptrace/mark"
)

// AnyTag stands for all traces in DeclareLostRecords, and for no particular one in Datapath.Drain.
const AnyTag mark.Tag = 0

// DeclareLostRecords reports that the hooks may have missed packets of tag from firstTime to lastTime on Config.Clock.
// It adds a gap, so that the hop's silence about those packets proves nothing. A datapath must call it before it
// finishes a Drain that should have covered them.
func (a *Agent) DeclareLostRecords(tag mark.Tag, firstTime, lastTime time.Duration) {
	a.lock()
	defer a.unlock()
	if tag != AnyTag {
		t := a.traces[tag]
		if t == nil && a.standingRule.state == ruleLive {
			t = a.createTrace(tag, a.config.Retention)
		}
		if t != nil {
			a.appendGap(t, firstTime, lastTime)
		}
		return
	}
	// A trace that the standing rule creates later must not claim to have been armed at lastTime.
	a.removals.completeSince = max(a.removals.completeSince, lastTime+1)
	a.visitTraces(func(t *trace) { a.appendGap(t, firstTime, lastTime) })
}

func (a *Agent) appendGap(t *trace, firstTime, lastTime time.Duration) {
	if !t.isArmed() {
		return
	}
	a.stats.RecordCount++
	a.stats.DiscardedRecordCount++
	t.log.extendGap(firstTime, lastTime)
	t.log.nextSequence++
	for _, subscription := range t.subscriptions {
		subscription.scheduleFlush()
	}
}
