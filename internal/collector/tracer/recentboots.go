package tracer

import (
	"time"

	"github.com/curiocloud/hoptrace/internal/verdict/proof"
)

// For the longest delay of a link after a switch has booted, a late arrival of its compact marks may be of another trace, and proves
// nothing. Arrivals are often late then, because all flows return at once. So the sample of such a path begins afterwards.
// The restart of an agent under a running datapath delays no sample. See journal/restart-doubt.md.

// receiveDelayMargin allows for the waits in receive queues, which prolong the doubt.
const receiveDelayMargin = 500 * time.Millisecond

// hasRecentBoot reports whether the compact marks that s sends now may be in doubt, and wakes the trace when that ends.
func (t *traceContext) hasRecentBoot(s *session) bool {
	status, maxDelay := s.status, t.getTransitBound()+proof.LateArrivalMargin
	if !status.GetHasPredecessor() || !status.GetHasCompactMarks() || time.Duration(status.GetDatapathUptime()) >= maxDelay {
		return false
	}
	startTime := status.GetAgentStartTime()
	if status.GetArmsAhead() {
		// Until it was armed, it may have forwarded such packets of an earlier hop without a record.
		startTime = max(startTime, min(status.GetArmedSince(), startTime+int64(maxDelay)))
	}
	endTime := s.statusTime + time.Duration(startTime-status.GetReplyTime()) + maxDelay + receiveDelayMargin
	if t.now < endTime {
		t.wakeAt(endTime)
	}
	return t.now < endTime
}

// awaitsBootedHop reports whether the sample waits for a switch on its path that hasRecentBoot.
func (t *hopTable) awaitsBootedHop() bool {
	return t.hasSession(func(s *session) bool {
		return s.isOnPath && (s.hasForwarded || t.plan.GetTraceReplies()) && t.hasRecentBoot(s)
	}) && t.hasCompactDeparture()
}
