package tracer

import (
	"errors"
	"net"
	"strings"
	"time"

	"github.com/curiocloud/hoptrace/internal/verdict/evidence"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// session is the collector's exchange with one switch: what the switch has acknowledged, and what the trace needs of it.
type session struct {
	switchID string
	// isOnPath is set on an origin, and on a switch that has logged packets or that a neighbour names. isAddressed is set
	// only on an origin and on a switch that packets were sent to.
	isOnPath, isAddressed bool
	// isHint is set if the plan lists the switch as one.
	isHint bool
	// hasForwarded and hasDelivered are set once a status of any epoch has told of marks that left for a tunnel or a port.
	hasForwarded, hasDelivered bool
	// hasLostDeliveryCounts is set once the switch has restarted after a delivery.
	hasLostDeliveryCounts bool
	// isCountingStandby is set if it counts because it may have taken over the address of another switch.
	isCountingStandby bool
	// groupRevision is 1 more than the Config.GetGroupRevision at which its failover group was last looked up, or 0.
	groupRevision int
	// hasNewReport is set from a status or a batch until its address periods have been followed.
	hasNewReport bool
	// hasUnsupportedProtocol is set if the latest status had a version below minAgentProtocolVersion.
	hasUnsupportedProtocol bool
	replyCounterCount      int
	// ringScopes are the flows whose fingerprints it keeps as a standby.
	ringScopes    []*pb.NetworkFlow
	addressChecks []*pb.AddressCheck
	// holderCheckTime is when the latest of those without a silent switch was added.
	holderCheckTime time.Duration

	// status is the latest one, received at statusTime; epoch is its epoch in the log.
	status          *pb.HopStatus
	statusTime      time.Duration
	statusCount     int
	epoch           *evidence.Epoch
	lastReceiveTime time.Duration
	// state is derived at each Advance, and has been the same since stateTime.
	state      pb.ArmState
	stateTime  time.Duration
	isReleased bool
	// armTime is when the switch was last seen to become armed.
	armTime time.Duration
	// claimTime is when it last confirmed a claim.
	claimTime time.Duration

	// unansweredSince is the time of the oldest request without a reply, or of a connection failure.
	unansweredSince time.Duration
	// backlogTime is the latest time at which the reply may have been waiting behind other input.
	backlogTime time.Duration
	// allowance extends the timeouts of an unanswered request.
	allowance time.Duration
	// No request is repeated before repeatTime, because the earlier one is waiting for a busy switch, or went to a dead one.
	repeatTime time.Duration
	failure    string
	// localFailureTime is since when connections have failed with a LocalError.
	localFailureTime time.Duration
	// agentEndTime is since when connections have failed without a timeout: the host answers, and its agent does not run.
	// An agent that keeps crashing before it is armed renews it only until timing.refusalTimeout after firstAgentEndTime.
	agentEndTime, firstAgentEndTime time.Duration
	// sharedOutage is for how long all collectors have failed to reach the switch, while it is unreachable.
	sharedOutage time.Duration
	// isDown is set while the switch is unreachable and all collectors have given it up.
	isDown bool
	// isReachedByOthers is set if another collector has reached the switch since it became unreachable for this one.
	isReachedByOthers bool
	retryCount        int

	// deliveryGapCount is that of the latest status.
	deliveryGapCount uint32

	// counters and release are desired. departureTime is since when the tuples that counters need are asked for.
	counters, deliveryCounters []*pb.Counter
	departureTime              time.Duration
	release                    *pb.Release
	// sent is what the request at subscribeTime said.
	sent          subscription
	subscribeTime time.Duration
	requests      reportRequests
	fetches       fetchState
}

// reportRequests are the reports that the trace asks for. Each Advance states them anew.
type reportRequests struct {
	// statusTime and fetchTime are when the next request for each is due.
	statusTime, fetchTime time.Duration
	// needsClockSample makes a status go with the fetch, so that the watermark is provably that late.
	needsClockSample bool
	// isAwaited is set if a watermark that the switch can already have issued is missing.
	isAwaited bool
}

var noRequests = reportRequests{statusTime: Never, fetchTime: Never}

// fetchState follows the requests for records.
type fetchState struct {
	time time.Duration
	// unansweredCount counts the fetches since the last watermark, and oldestTime is that of the first since the last batch.
	unansweredCount int
	oldestTime      time.Duration
	// Until reorderEnd, missing records count as reordered and not as lost.
	reorderEnd time.Duration
	// missingSince is since when the records from missingSequence on have been known to be sent and not held.
	missingSince    time.Duration
	missingSequence uint32
	// recoveryEpoch is the ended epoch whose records were last asked for, at recoveryTime.
	recoveryEpoch uint64
	recoveryTime  time.Duration
}

func newSession(switchID string, now time.Duration) *session {
	return &session{
		switchID: switchID, state: pb.ArmState_arming, stateTime: now, lastReceiveTime: now, requests: noRequests,
		statusTime: unset, armTime: unset, unansweredSince: unset, backlogTime: unset, agentEndTime: unset, departureTime: unset, subscribeTime: unset,
		localFailureTime: unset,
		fetches:          fetchState{time: unset, oldestTime: unset, reorderEnd: unset, missingSince: unset},
	}
}

// needsWatermarks reports whether the switch has more to report than a status says: records, or answers about fingerprints.
func (s *session) needsWatermarks() bool { return s.isOnPath || len(s.epoch.ListOpenQueries()) > 0 }

// requestStatus asks for the reply to a request that is sent at or after dueTime.
func (s *session) requestStatus(dueTime time.Duration) {
	if s.subscribeTime < dueTime {
		s.requests.statusTime = min(s.requests.statusTime, dueTime)
	}
}

// pollStatus asks for a new status when the latest is maxAge old.
func (s *session) pollStatus(maxAge time.Duration) {
	if s.unansweredSince == unset {
		s.requests.statusTime = min(s.requests.statusTime, s.statusTime+maxAge)
	}
}

// requestWatermark asks for a watermark that is issued at or after dueTime, and again for as long as the caller does.
func (s *session) requestWatermark(now, dueTime time.Duration, needsClockSample bool) {
	s.requests.isAwaited = s.requests.isAwaited || dueTime <= now
	if s.fetches.time >= dueTime {
		dueTime = s.fetches.time + computeBackoff(timing.fetchRetryDelay, max(0, s.fetches.unansweredCount-1), timing.maxFetchRetryDelay)
		needsClockSample = true
	}
	s.requests.fetchTime = min(s.requests.fetchTime, dueTime)
	s.requests.needsClockSample = s.requests.needsClockSample || (needsClockSample && dueTime <= now)
}

// mayHaveWatermark reports whether the watermark that has passed may have been issued at or after minTime.
func (s *session) mayHaveWatermark(minTime time.Duration) bool {
	_, latest := s.epoch.WatermarkBounds()
	return s.epoch.Watermark() != nil && latest >= minTime
}

// hasWatermark reports whether the watermark that has passed was provably issued at or after minTime.
func (s *session) hasWatermark(minTime time.Duration) bool {
	earliest, _ := s.epoch.WatermarkBounds()
	return earliest >= minTime
}

// hasAnswered reports whether the switch has replied to a request from requestTime or later.
func (s *session) hasAnswered(requestTime time.Duration) bool {
	return s.status != nil && time.Duration(s.status.GetRequestTime()) >= requestTime
}

// getSilenceStart returns since when the switch, which has an unanswered request, is itself the cause of that.
func (s *session) getSilenceStart() time.Duration {
	return max(s.unansweredSince+s.allowance, s.backlogTime)
}

func (s *session) isSilentFor(now, duration time.Duration) bool {
	return s.unansweredSince != unset && now-s.getSilenceStart() >= duration
}

func (s *session) acceptStatus(now time.Duration, status *pb.HopStatus, epoch *evidence.Epoch) {
	previous := s.status
	if previous != nil && (status.GetRequestTime() < previous.GetRequestTime() ||
		(status.GetEpoch() == previous.GetEpoch() && status.GetReplyTime() < previous.GetReplyTime())) {
		return
	}
	if status.GetState() == pb.ArmState_armed && (previous != nil || !status.GetArmsAhead()) &&
		(previous.GetState() != pb.ArmState_armed || previous.GetEpoch() != status.GetEpoch()) {
		s.armTime = now
	}
	s.hasLostDeliveryCounts = s.hasLostDeliveryCounts || (s.hasDelivered && previous != nil && previous.GetEpoch() != status.GetEpoch())
	s.status, s.statusTime, s.lastReceiveTime, s.epoch = status, now, now, epoch
	s.statusCount, s.hasNewReport = s.statusCount+1, true
	if !s.hasAnswered(s.unansweredSince) {
		return
	}
	s.unansweredSince, s.failure, s.retryCount = unset, "", 0
	if !s.hasAnswered(s.subscribeTime) {
		s.unansweredSince = s.subscribeTime
	}
	if status.GetState() == pb.ArmState_armed {
		s.agentEndTime = unset
	}
}

// acceptBatch returns how long the batch was waited for. Batches that were held up may be out of order by as long as
// they were held, and asking for the missing ones again would double the work of the drain. See journal/backlog-drain.md.
func (s *session) acceptBatch(now time.Duration, batch *pb.RecordBatch) (delay time.Duration) {
	s.lastReceiveTime, s.isOnPath = now, s.isOnPath || len(batch.GetSequenceDeltas()) > 0
	// Records can let an earlier watermark pass.
	s.hasNewReport = true
	f := &s.fetches
	if batch.GetWatermark() != nil {
		f.unansweredCount = 0
	}
	if f.oldestTime == unset {
		return 0
	}
	delay, f.oldestTime = now-f.oldestTime, unset
	if f.missingSince == unset {
		f.reorderEnd = max(f.reorderEnd, now+min(delay, timing.maxBacklogWait))
	}
	return delay
}

func (s *session) acceptFailure(now time.Duration, cause error) {
	// A restart erases a release, and the hop may then log again.
	s.isReleased = false
	if IsLocalError(cause) {
		if s.localFailureTime == unset {
			s.localFailureTime = now
		}
	} else if networkError, isNetworkError := errors.AsType[net.Error](cause); isNetworkError && networkError.Timeout() {
		if !s.hasLongOutage() {
			// The timeout has been the backoff, so the lost request is repeated at once.
			s.subscribeTime = unset
		}
	} else if s.agentEndTime == unset {
		s.agentEndTime, s.firstAgentEndTime = now, now
	} else if s.failure == "" && now < s.firstAgentEndTime+timing.refusalTimeout {
		s.agentEndTime = now
	}
	// The text goes into the evidence, and protobuf refuses invalid UTF-8.
	s.failure = strings.ToValidUTF8(cause.Error(), "?")
	if s.unansweredSince == unset {
		// No reply to an earlier request shows that the subscription exists again.
		s.unansweredSince = now
	}
}

// measureOutage returns for how long the switch has been unreachable, for this collector or for all.
func (s *session) measureOutage(now time.Duration) time.Duration {
	if s.state != pb.ArmState_unreachable {
		return 0
	}
	return max(s.sharedOutage, now-s.unansweredSince)
}

func (s *session) hasLongOutage() bool { return s.sharedOutage >= timing.longOutage }

// hasLocalFailure reports whether only the collector's own failure makes the switch unreachable.
func (s *session) hasLocalFailure() bool { return s.localFailureTime != unset && !s.isDown }

func (s *session) deriveState(now time.Duration) pb.ArmState {
	switch {
	case s.isReleased:
		return pb.ArmState_released
	case s.failure != "" || s.isSilentFor(now, timing.answerTimeout):
		return pb.ArmState_unreachable
	case s.status == nil:
		return pb.ArmState_arming
	}
	return s.status.GetState()
}
