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

const (
	// requestTimeout is how long a request may stay unanswered before it is repeated, or its connection is closed.
	requestTimeout = 5 * time.Second
	// retryInterval is how long a collector may wait before it repeats a request on a connection that works.
	retryInterval = 2500 * time.Millisecond
	// reactionTime is how long a collector may take to act on a verdict, and an agent to send a new record.
	reactionTime = 50 * time.Millisecond
)

// CanFetch reports whether a request for the records of tag that is sent to switchID at requestTime is answered by
// dueTime. No collector sees when a fault ends, so the answer must not depend on a request at that very instant: with
// each request as late as it may be, the answer may be later by as much, but no further fault may block it.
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
	limit := dueTime.Sub(index.Run.StartTime)
	return answerTime <= limit && h.extendOutages(sendTime).computeRetriedAnswerTime(sendTime+reactionTime) <= limit+reactionTime+requestTimeout
}

// extendOutages returns a copy of h in which each fault that can lose a request or its answer after sendTime lasts
// until the next retry.
func (h *hop) extendOutages(sendTime time.Duration) *hop {
	extended := *h
	extended.plan.Faults, extended.pauses = slices.Clone(h.plan.Faults), slices.Clone(h.pauses)
	for index, fault := range extended.plan.Faults {
		copied := *fault
		switch {
		case fault.End <= sendTime:
		case isTotalLoss(fault):
			copied.End += retryInterval
		case slices.Contains(partitionKinds, fault.Kind):
			// A connection attempt that began during the fault has to time out.
			copied.End += requestTimeout
		}
		extended.plan.Faults[index] = &copied
	}
	for index, pause := range extended.pauses {
		if pause.end > sendTime {
			extended.pauses[index].end = addDelay(pause.end, requestTimeout)
		}
	}
	return &extended
}

// computeRetriedAnswerTime is computeAnswerTime, except that a lost answer needs a new request. An answer is lost if a
// total loss is active when the request arrives, or when a fault that has blocked the answer ends.
func (h *hop) computeRetriedAnswerTime(sendTime time.Duration) time.Duration {
	arrivalTime, answerTime := h.computeArrival(faults.Requests, sendTime), h.computeAnswerTime(sendTime)
	for _, loss := range h.plan.Faults {
		if answerTime == never || !isTotalLoss(loss) || loss.Kind == faults.LoseRequests {
			continue
		}
		if loss.IsActive(arrivalTime) || slices.ContainsFunc(h.plan.Faults, func(blocker *faults.Fault) bool {
			blocksAnswer := slices.Contains(partitionKinds, blocker.Kind) || (blocker.Kind == faults.HoldRecords && loss.Kind == faults.LoseRecords)
			return blocksAnswer && arrivalTime < blocker.End && blocker.End <= answerTime && loss.IsActive(blocker.End)
		}) {
			if loss.End == 0 {
				return never
			}
			return h.computeRetriedAnswerTime(loss.End)
		}
	}
	return answerTime
}

var partitionKinds = []faults.Kind{faults.Partition, faults.PartitionToCollectors, faults.PartitionFromCollectors, faults.PauseSwitch}

// isTotalLoss reports whether fault discards every message of its class for every collector.
func isTotalLoss(fault *faults.Fault) bool {
	return slices.Contains(lossKinds[:], fault.Kind) && cmp.Or(fault.Probability, 1) == 1 && len(fault.Collectors) == 0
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
