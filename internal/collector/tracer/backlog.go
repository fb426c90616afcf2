package tracer

import (
	"slices"
	"time"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// maxBacklogWait bounds the wait for the remaining batches of a backlog whose first batch has arrived.
const maxBacklogWait = 10 * time.Second

// noteReplyDelay handles the arrival of a batch from h. Batches that were held up may be out of order by as long as
// they were held. Asking for the missing ones again would double the work of the drain. See journal/backlog-drain.md.
func (t *Tracer) noteReplyDelay(h *hop) {
	if h.oldestFetchTime == unset {
		return
	}
	delay := t.now - h.oldestFetchTime
	endTime := t.now + min(delay, maxBacklogWait)
	h.oldestFetchTime = unset
	if h.missingSince == unset {
		h.reorderEnd = max(h.reorderEnd, endTime)
	}
	if r := &t.review; delay >= answerTimeout && r.backlogEnd == 0 {
		r.backlogStart, r.backlogEnd = t.now, endTime
	}
}

// awaitsBacklog reports whether a backlog has begun to arrive and is not complete. Judging its parts costs more than
// judging the whole, and a verdict on them would leave the other records to be stored one by one as late records.
func (t *Tracer) awaitsBacklog() bool {
	return t.review.backlogEnd != 0 && slices.ContainsFunc(t.hops, func(h *hop) bool {
		if !h.isOnPath || h.failure != "" || h.epoch == nil {
			return false
		}
		_, isMissingRecords := h.epoch.FindFirstMissing()
		return isMissingRecords || (h.oldestFetchTime != unset && h.oldestFetchTime < t.review.backlogStart)
	}) && !t.hasReached(t.limitBacklogWait(t.review.backlogStart, t.review.backlogEnd))
}

// limitBacklogWait returns the end of a wait from startTime to endTime that takes at most a quarter of the time until
// the verdict is due. The rest is for a batch that was lost and must be sent again.
func (t *Tracer) limitBacklogWait(startTime, endTime time.Duration) time.Duration {
	dueTime := t.conclusion.dueTime
	if c := &t.conclusion; c.stopTime != unset && c.stopCause != pb.EndCause_deadline_reached {
		dueTime = min(dueTime, c.stopTime+t.chooseStopTimeout())
	}
	return min(endTime, startTime+(dueTime-startTime)/4)
}
