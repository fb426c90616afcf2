package agent

import (
	"math"
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/internal/util/classqueue"
	"github.com/curiocloud/hoptrace/internal/util/remoteclock"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	// maxLease bounds every lease that a collector asks for, and maxTraceAge the history of corrupt marks.
	maxLease    = 24 * time.Hour
	maxTraceAge = maxLease
	// minFlushInterval bounds the message rate of a subscription.
	minFlushInterval = 10 * time.Millisecond
	// These keep a message below wire.MaxMessageSize with the largest statuses, events and watermarks.
	maxMessageStatusCount = 32
	// A message gets no further status once their lists have maxMessageEntryCount switches and departures.
	maxMessageEntryCount  = 2048
	maxMessageBatchCount  = 32
	maxMessageRecordCount = 2048
	// maxQueuedRefusalCount bounds the replies that wait for a collector that does not read.
	maxQueuedRefusalCount = 4096
)

// Session is the agent's side of one collector connection, without I/O. Output is pulled with Next, so a slow
// collector leaves the records in the agent's bounded buffers and nothing else accumulates.
type Session struct {
	agent         *Agent
	notify        func()
	closed        bool
	subscriptions map[mark.Tag]*subscription
	statusQueue   classqueue.Queue[subscription]
	batchQueue    classqueue.Queue[subscription]
	// refusals are the replies that belong to no subscription.
	refusals []*pb.HopStatus
	// description is set from a request for it until the next message.
	description *pb.AgentDescription
	// drainingReleases has the tags whose conditional release waits for Datapath.Drain.
	drainingReleases map[mark.Tag]bool
	// connectionClock follows CollectorMessage.connection_age.
	connectionClock remoteclock.Clock
	heartbeat       heartbeat
}

// portLookup is the result of Datapath.LookupPort.
type portLookup struct {
	id    PortID
	found bool
}

// OpenSession starts a session. notify must not block; it is called when Next may have a new message.
func (a *Agent) OpenSession(notify func()) *Session {
	a.lock()
	defer a.unlock()
	session := &Session{agent: a, notify: notify, subscriptions: map[mark.Tag]*subscription{}, drainingReleases: map[mark.Tag]bool{}}
	session.connectionClock.AddReading(a.now(), 0)
	a.sessions = append(a.sessions, session)
	return session
}

// Close ends the session's subscriptions. Rules and records stay until they are released or expire.
func (s *Session) Close() {
	s.agent.lock()
	defer s.agent.unlock()
	if s.closed {
		return
	}
	s.closed = true
	s.setHeartbeatInterval(0)
	s.agent.sessions = slices.DeleteFunc(s.agent.sessions, func(other *Session) bool { return other == s })
	for _, subscription := range s.subscriptions {
		subscription.cancel()
		s.agent.yield()
	}
	s.statusQueue, s.batchQueue, s.refusals = classqueue.Queue[subscription]{}, classqueue.Queue[subscription]{}, nil
}

// Handle applies the requests in message.
func (s *Session) Handle(message *pb.CollectorMessage) {
	if message.GetRequestsDescription() {
		description := s.agent.describe()
		description.DropReport = s.agent.reportDrops(message.GetDropQuery())
		s.runLocked(func() {
			s.description = description
			s.agent.deferCall(s.notify)
		})
	}
	if message.HeartbeatInterval != nil {
		s.runLocked(func() { s.setHeartbeatInterval(message.GetHeartbeatInterval()) })
	}
	for _, request := range message.GetSubscribes() {
		ports := make([]portLookup, len(request.GetSamplers()))
		for index, sampler := range request.GetSamplers() {
			ports[index].id, ports[index].found = s.agent.config.Datapath.LookupPort(sampler.GetPort())
		}
		verified := s.agent.verifyGrants(request)
		s.runLocked(func() { s.subscribe(request, verified, ports, s.measureDelay(message)) })
	}
	for _, request := range message.GetFetches() {
		s.runLocked(func() { s.fetch(request) })
	}
	for _, request := range message.GetReleases() {
		s.runLocked(func() { s.startRelease(request) })
	}
}

func (s *Session) runLocked(handler func()) {
	s.agent.lock()
	defer s.agent.unlock()
	if !s.closed && !s.agent.closed {
		handler()
	}
}

// measureDelay returns by how much message is later than the promptest recent one, or 0 if it has no send time.
func (s *Session) measureDelay(message *pb.CollectorMessage) time.Duration {
	if message.ConnectionAge == nil {
		return 0
	}
	now, age := s.agent.now(), time.Duration(message.GetConnectionAge())
	s.connectionClock.AddReading(now, age)
	return clampLease(int64(now + s.connectionClock.GetOffset() - age))
}

// subscribe shortens the leases of request by delay. A request that has outlived its lease is treated as lost.
func (s *Session) subscribe(request *pb.Subscribe, verified verifiedGrants, ports []portLookup, delay time.Duration) {
	a, tag, lease := s.agent, mark.Tag(request.GetTag()), clampLease(request.GetLease())-delay
	if lease < 0 {
		return
	}
	t := a.traces[tag]
	if t == nil {
		if t = a.createTrace(tag, lease); t == nil {
			s.refuse(request)
			return
		}
	}
	current := s.subscriptions[tag]
	if current == nil {
		current = &subscription{session: s, trace: t, recordLimit: math.MaxUint32}
		s.subscriptions[tag] = current
		t.subscriptions = append(t.subscriptions, current)
	} else if current.driverID == request.GetDriverId() && current.requestTime > request.GetRequestTime() {
		return
	}
	if current.driverID != request.GetDriverId() {
		current.nextSequence, current.keyStatus = 0, nil
		if request.GetResumeEpoch() == t.epoch {
			current.nextSequence = request.GetResumeSequence()
		}
		if t.owesWatermark {
			a.requestWatermark(t)
		}
	}
	now := a.now()
	current.driverID, current.requestTime, current.receiveTime = request.GetDriverId(), request.GetRequestTime(), now
	t.isBatch = request.GetIsBatch()
	current.setFlushInterval(max(minFlushInterval, clampLease(request.GetFlushInterval())))
	current.setRecordLimit(request.GetRecordLimit())
	current.reportsDeliveries, current.reportsDepartures = request.GetReportsDeliveries() || request.GetCountsDeliveries(), request.GetReportsDepartures()
	if !t.hasLease && !request.GetReportsDeliveries() {
		t.ignoresReplies = true
		a.removeDeliveryPorts(t)
	}
	if current.nextSequence < t.log.nextSequence {
		current.scheduleFlush()
	}
	t.startTime = min(t.startTime, now-clampLease(request.GetTraceAge()))
	if !t.hasLease {
		// The first lease replaces Config.Retention, which would keep a count rule long after its trace.
		t.hasLease, t.expiryTime = true, now
		stopTimer(&t.expiryTimer)
	}
	a.extendLease(t, lease)
	a.armTrace(t)
	t.verifiedGrants.update(verified)
	a.applyFingerprintRequests(t, request)
	for index, sampler := range request.GetSamplers() {
		a.applySampler(t, sampler, ports[index], delay)
	}
	for _, counter := range request.GetCounters() {
		a.applyCounter(t, counter, false)
	}
	a.applyDeliveryCounters(t, request.GetDeliveryCounters())
	a.applyInitialClaims(current, request, now-delay)
	a.applyClaims(current, request)
	a.applyAddressChecks(t, request)
	current.queueStatus()
}

// refuse replies to request that the agent has no trace with its tag, and why.
func (s *Session) refuse(request *pb.Subscribe) {
	now := int64(s.agent.now())
	status := &pb.HopStatus{
		Tag: request.GetTag(), State: pb.ArmState_refused, Error: "the agent's trace table or record buffer is full",
		ArmsAhead: !s.agent.config.ArmPerTrace, ProtocolVersion: ProtocolVersion,
		DriverId: request.GetDriverId(), RequestTime: request.GetRequestTime(), ReceiveTime: now, ReplyTime: now,
	}
	if s.agent.removals.byTag[mark.Tag(request.GetTag())].released {
		status.State, status.Error = pb.ArmState_released, "the trace was released"
	}
	s.queueRefusal(status)
}

func (s *Session) queueRefusal(status *pb.HopStatus) {
	if len(s.refusals) < maxQueuedRefusalCount {
		s.refusals = append(s.refusals, status)
		s.agent.deferCall(s.notify)
	}
}

func (s *Session) fetch(request *pb.Fetch) {
	current := s.subscriptions[mark.Tag(request.GetTag())]
	if current == nil {
		return
	}
	if ended := s.agent.findEndedEpoch(current.trace.tag, request.GetResendEpoch()); ended != nil {
		current.ended, current.endedSequence = ended, request.GetResendSequence()
		current.queueBatch()
		return
	}
	if request.GetResendEpoch() == current.trace.epoch {
		current.nextSequence = min(current.nextSequence, request.GetResendSequence())
	}
	// The records go with the watermark, unless a backlog in the datapath holds it up.
	if current.trace.drainCount > 0 {
		current.queueBatch()
	} else if current.nextSequence < current.trace.log.nextSequence {
		current.scheduleFlush()
	}
	s.agent.requestWatermark(current.trace)
}

// Next returns the next message for the collector, or nil if there is none.
func (s *Session) Next() *pb.AgentMessage { return s.buildMessage(maxMessageBatchCount) }

// NextStatuses is like Next but takes no records or watermarks, for a transport whose bulk path is blocked.
func (s *Session) NextStatuses() *pb.AgentMessage { return s.buildMessage(0) }

func (s *Session) buildMessage(maxBatchCount int) *pb.AgentMessage {
	var statuses []*pb.HopStatus
	var logSlices []logSlice
	var receipts []pendingReceipt
	var description *pb.AgentDescription
	s.runLocked(func() {
		description, s.description = s.description, nil
		statuses = s.takeStatuses()
		receipts = s.agent.listPendingReceipts(statuses)
		if logSlices = s.takeLogSlices(maxBatchCount); len(statuses)+len(logSlices) > 0 {
			s.heartbeat.sendTime = s.agent.now()
		}
	})
	for _, pending := range receipts {
		pending.epoch.Receipt = pending.sign()
	}
	if len(statuses) == 0 && len(logSlices) == 0 && description == nil {
		return nil
	}
	message := &pb.AgentMessage{Statuses: statuses, Description: description}
	for index := range logSlices {
		message.Batches = append(message.Batches, logSlices[index].encode())
	}
	return message
}

func (s *Session) takeStatuses() []*pb.HopStatus {
	refusalCount := min(len(s.refusals), maxMessageStatusCount)
	statuses := slices.Clone(s.refusals[:refusalCount])
	s.refusals = s.refusals[refusalCount:]
	entryCount := 0
	for s.statusQueue.Len() > 0 && len(statuses) < maxMessageStatusCount && entryCount < maxMessageEntryCount {
		if next := s.statusQueue.Pop(); !next.trace.removed.Load() {
			status := next.takeStatus()
			statuses = append(statuses, status)
			entryCount += len(status.GetNextSwitchIds()) + len(status.GetPreviousSwitchIds()) + len(status.GetDeliveries()) + len(status.GetDepartures()) +
				len(status.GetLiveCounters()) + len(status.GetClaims())
		} else {
			s.agent.yield()
		}
	}
	return statuses
}

func (s *Session) takeLogSlices(maxCount int) []logSlice {
	var logSlices []logSlice
	remainingCount := uint32(maxMessageRecordCount)
	for s.batchQueue.Len() > 0 && len(logSlices) < maxCount && remainingCount > 0 {
		next := s.batchQueue.Pop()
		if next.trace.removed.Load() {
			s.agent.yield()
			continue
		}
		if taken := next.takeLogSlice(remainingCount); taken.endSequence > taken.firstSequence || taken.watermark != nil {
			remainingCount -= min(remainingCount, taken.records.getCount()+countAnswerValues(taken.watermark))
			logSlices = append(logSlices, taken)
		}
	}
	return logSlices
}

func popFirst[Element any](queue *[]*Element) *Element {
	first := (*queue)[0]
	(*queue)[0] = nil
	*queue = (*queue)[1:]
	return first
}

func clampLease(nanoseconds int64) time.Duration {
	return min(max(0, time.Duration(nanoseconds)), maxLease)
}
