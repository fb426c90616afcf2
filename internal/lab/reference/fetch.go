package reference

import (
	"cmp"
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/internal/lab/faults"
	"github.com/curiocloud/hoptrace/internal/lab/history"
	"github.com/curiocloud/hoptrace/internal/lab/ledger"
	"github.com/curiocloud/hoptrace/mark"
)

// requestTimeout is how long a request may stay unanswered before it is repeated, or its connection is closed.
const requestTimeout = 5 * time.Second

// CanFetch reports whether a request for the records of tag that is sent to switchID at requestTime is answered by
// dueTime.
func CanFetch(index *history.Index, switchID string, tag mark.Tag, requestTime, dueTime ledger.Time) bool {
	c := &calculation{index: index, tag: tag, hops: map[string]*hop{}}
	h, sendTime := c.getHop(switchID), requestTime.Sub(index.Run.StartTime)
	answerTime := h.computeAnswerTime(sendTime)
	// A fault that loses some messages can take any single answer, so one retry must be possible.
	if slices.ContainsFunc(h.plan.Faults, func(fault *faults.Fault) bool {
		return slices.Contains(lossKinds[:], fault.Kind) && cmp.Or(fault.Probability, 1) < 1 && fault.Start <= answerTime && sendTime < fault.EndTime()
	}) {
		answerTime = max(answerTime, h.computeAnswerTime(sendTime+requestTimeout))
	}
	return answerTime <= dueTime.Sub(index.Run.StartTime)
}

// computeAnswerTime returns when the status and the records arrive that are requested at sendTime. A connection that has
// carried no request for requestTimeout is closed, and the request is then repeated at the end of that fault.
func (h *hop) computeAnswerTime(sendTime time.Duration) time.Duration {
	arrivalTime := h.computeArrival(faults.Requests, sendTime)
	answerTime := max(h.computeArrival(faults.Statuses, arrivalTime), h.computeArrival(faults.Records, skipIntervals(h.stalls, arrivalTime)))
	for _, fault := range h.plan.Faults {
		blocksRequests := fault.Kind == faults.PartitionFromCollectors || (fault.Kind == faults.LoseRequests && cmp.Or(fault.Probability, 1) == 1)
		if blocksRequests && len(fault.Collectors) == 0 && answerTime != never && fault.IsActive(answerTime) && fault.Start+requestTimeout <= answerTime {
			return h.computeAnswerTime(fault.EndTime())
		}
	}
	return answerTime
}
