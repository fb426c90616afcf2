package report

import (
	"cmp"
	"time"

	"github.com/curiocloud/hoptrace/internal/lab/checker"
	"github.com/curiocloud/hoptrace/internal/lab/history"
	"github.com/curiocloud/hoptrace/internal/lab/ledger"
	"github.com/curiocloud/hoptrace/internal/lab/reference"
)

// measureAllWaits sets the waits of lossy traces, and those that include the traces that are not answerable.
func (r *Report) measureAllWaits(traces []checker.TraceResult, h *history.History) {
	var allWaits, lossWaits, deadSwitchWaits []time.Duration
	// needTimes holds, for each dead switch, when it was first both unreachable and needed.
	needTimes := map[string]ledger.Time{}
	for index := range traces {
		trace := &traces[index]
		switch switchID := trace.Reference.DeadSwitchID; {
		case !trace.Acknowledged || trace.IsIdle:
		case switchID == "":
			allWaits = append(allWaits, trace.VerdictDelay)
		default:
			needTime := max(trace.SubmitTime, trace.Reference.DeadTime)
			needTimes[switchID] = min(cmp.Or(needTimes[switchID], needTime), needTime)
			wait := trace.VerdictDelay
			if wait != checker.Infinite {
				wait = max(0, wait-max(0, trace.Reference.DeadTime.Add(reference.DeadSwitchDuration).Sub(trace.SubmitTime)))
			}
			deadSwitchWaits = append(deadSwitchWaits, wait)
		}
		if trace.Answerable && trace.Reference.IsLossy {
			lossWaits = append(lossWaits, trace.Wait)
		}
	}
	for _, trace := range h.Unjudged {
		if trace.VerdictTime != 0 {
			allWaits = append(allWaits, trace.VerdictTime.Sub(trace.SubmitTime))
		} else if trace.AcknowledgementTime != 0 {
			allWaits = append(allWaits, checker.Infinite)
		}
	}
	r.AllWaitP99, r.DeadSwitchTraceCount, r.DeadSwitchWaitP99 = computePercentile(allWaits, 99), len(deadSwitchWaits), computePercentile(deadSwitchWaits, 99)
	r.LossCount, r.LossWaitP50, r.LossWaitP99 = len(lossWaits), computePercentile(lossWaits, 50), computePercentile(lossWaits, 99)
	noticeTimes := r.measureZoneLosses(h)
	for _, notice := range h.Notices {
		noticeTimes[notice.SwitchID] = min(cmp.Or(noticeTimes[notice.SwitchID], notice.Time), notice.Time)
	}
	for switchID, needTime := range needTimes {
		delay := checker.Infinite
		if noticeTime, found := noticeTimes[switchID]; found {
			delay = noticeTime.Sub(needTime)
		}
		r.DeadSwitchNotice = max(r.DeadSwitchNotice, Seconds(delay))
	}
}
