package agent

import (
	"cmp"
	"math"
	"slices"
	"time"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// subscription streams one trace to one session.
type subscription struct {
	session *Session
	trace   *trace
	// The latest Subscribe, and its time of arrival.
	driverID    uint64
	requestTime int64
	receiveTime time.Duration

	flushInterval     time.Duration
	reportsDeliveries bool
	reportsDepartures bool
	// sendsKeys is set if the collector supports Subscribe.claimed_keys. keyStatus is that of the driver.
	sendsKeys bool
	keyStatus *pb.KeyStatus
	// flushGroup and flushIndex are set while a flush is scheduled.
	flushGroup   *flushGroup
	flushIndex   int
	nextSequence uint32
	// recordLimit is the first sequence number that is not to be sent, or math.MaxUint32.
	recordLimit uint32
	// ended, if set, is an ended epoch whose records are being sent from endedSequence on.
	ended         *endedEpoch
	endedSequence uint32
	// watermark waits for the batch that sends the last of its records.
	watermark                 *pb.Watermark
	statusQueued, batchQueued bool
}

func (a *Agent) publishStatus(t *trace) {
	for _, subscription := range t.subscriptions {
		subscription.queueStatus()
	}
}

func (s *subscription) queueStatus() {
	if !s.statusQueued {
		s.statusQueued = true
		s.session.statusQueue.Push(s, s.trace.isBatch)
		s.session.agent.deferCall(s.session.notify)
	}
}

// reports is true if the statuses of s list a departure with the event leave.
func (s *subscription) reports(leave *event) bool {
	if leave.isAtPort() {
		return s.reportsDeliveries
	}
	return s.reportsDepartures || leave.hasCompactMark
}

func (s *subscription) queueBatch() {
	if !s.batchQueued {
		s.batchQueued = true
		s.session.batchQueue.Push(s, s.trace.isBatch)
		s.session.agent.deferCall(s.session.notify)
	}
}

func (s *subscription) setFlushInterval(interval time.Duration) {
	if interval < s.flushInterval {
		s.queueBatch()
	}
	s.flushInterval = interval
}

// setRecordLimit takes 0 for no limit. Records that have waited for the earlier limit are sent at once.
func (s *subscription) setRecordLimit(limit uint32) {
	if limit = cmp.Or(limit, math.MaxUint32); s.nextSequence >= s.recordLimit && s.nextSequence < limit {
		s.queueBatch()
	}
	s.recordLimit = limit
}

func (s *subscription) takeStatus() *pb.HopStatus {
	s.statusQueued = false
	a := s.session.agent
	now := a.now()
	status := &pb.HopStatus{
		Tag: uint64(s.trace.tag), ArmsAhead: !a.config.ArmPerTrace, AgentStartTime: int64(a.startTime), ProtocolVersion: ProtocolVersion,
		DriverId: s.driverID, RequestTime: s.requestTime, ReceiveTime: int64(s.receiveTime), ReplyTime: int64(now),
		FollowsDeliveries: a.config.ReportsDeliveriesFirst, CountsPrefixes: a.config.CountsPrefixes, DatapathUptime: int64(a.config.DatapathUptime),
		TracksRequests: a.tracksRequests(), AcceptsProbeProtocol: a.config.AcceptsProbeProtocol, CountsHops: a.countsHops(),
		LacksFlowCounters: !a.config.HooksAllPackets && a.config.Offload == nil, HasPredecessor: a.hasPredecessor,
	}
	a.describeTrace(s.trace, status, now)
	s.describeClaims(status)
	status.EndedEpochs = a.describeEndedEpochs(s.trace.tag)
	status.Deliveries, status.Departures = s.describeDepartures(s.trace.outline.deliveries), s.describeDepartures(s.trace.outline.departures)
	return status
}

// takeLogSlice returns up to maxCount unsent records. If more remain, s joins the end of the queue again.
func (s *subscription) takeLogSlice(maxCount uint32) logSlice {
	s.batchQueued = false
	if ended := s.ended; ended != nil {
		taken := ended.log.slice(s.endedSequence, maxCount)
		taken.tag, taken.epoch, s.endedSequence = s.trace.tag, ended.epoch, taken.endSequence
		if s.endedSequence == ended.log.nextSequence {
			s.ended, taken.watermark = nil, ended.watermark
		}
		s.queueBatch()
		return taken
	}
	s.cancelFlush()
	if s.nextSequence >= s.recordLimit {
		return logSlice{}
	}
	taken := s.trace.log.slice(s.nextSequence, min(maxCount, s.recordLimit-s.nextSequence))
	taken.tag, taken.epoch = s.trace.tag, s.trace.epoch
	s.nextSequence = taken.endSequence
	if s.nextSequence < s.trace.log.nextSequence {
		s.queueBatch()
	} else if s.watermark != nil {
		taken.watermark, taken.receipt, s.watermark = s.watermark, s.session.agent.updateReceipt(s.trace), nil
	}
	return taken
}

func (s *subscription) cancel() {
	s.cancelFlush()
	delete(s.session.subscriptions, s.trace.tag)
	s.trace.subscriptions = slices.DeleteFunc(s.trace.subscriptions, func(other *subscription) bool { return other == s })
}
