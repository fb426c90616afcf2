package tracer

import (
	"errors"
	"net"
	"strings"
	"time"

	"github.com/curiocloud/hoptrace/internal/evidence"
	"github.com/curiocloud/hoptrace/internal/verdict"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	// maxHopCount bounds the switches of one trace. Further ones are never confirmed armed.
	maxHopCount = 512
	// A hop counts as unreachable when a request has gone unanswered for answerTimeout.
	answerTimeout = 2 * time.Second
)

// hop is the collector's view of one switch.
type hop struct {
	switchID string
	// isOnPath is set on an origin and on a switch that a record names. Any other hop is only a hint.
	isOnPath bool
	// status is the latest one, received at statusTime; epoch is its epoch in the log.
	status      *pb.HopStatus
	statusTime  time.Duration
	statusCount int
	epoch       *evidence.Epoch
	heardTime   time.Duration
	// unarmedSince is since when the hop has not been known to be armed.
	unarmedSince time.Duration
	// isPassed is set if a packet was delivered beyond the hop since then.
	isPassed   bool
	isReleased bool
	counters   []*pb.Counter
	// departureRequestTime, if set, is since when the hop is asked for the tuples that counters need.
	departureRequestTime *time.Duration

	// needsSubscribe is set when the hop must be told of a change, or asked for its status.
	needsSubscribe bool
	flushInterval  time.Duration
	subscribeTime  time.Duration
	// unansweredSince is the time of the oldest request without a reply, or of a connection failure.
	unansweredSince time.Duration
	// backlogTime is the latest time at which the reply may have been waiting behind other input.
	backlogTime time.Duration
	failure     string
	// downTime is when the connection last failed without a timeout: the switch's host answered, and its agent did not run.
	// An agent that keeps crashing before it is armed does not renew it.
	downTime   time.Duration
	retryCount int

	needsFetch bool
	fetchTime  time.Duration
	// unansweredFetchCount counts the fetches since the last watermark.
	unansweredFetchCount int
	// oldestFetchTime is the time of the first fetch since the last batch.
	oldestFetchTime time.Duration
	// Until reorderEnd, missing records count as reordered and not as lost.
	reorderEnd time.Duration
	// missingSince is since when the records from missingSequence on have been known to be sent and not held.
	missingSince    time.Duration
	missingSequence uint32
	// recoveryEpoch is the ended epoch whose records were last asked for, at recoveryTime.
	recoveryEpoch uint64
	recoveryTime  time.Duration
	// release is set once the hop is to be released.
	release *pb.Release
}

func (t *Tracer) findHop(switchID string) *hop {
	for _, h := range t.hops {
		if h.switchID == switchID {
			return h
		}
	}
	return nil
}

// openHop returns the hop for switchID, and subscribes to it if it is new. Beyond maxHopCount it returns a hop
// that nothing is sent to.
func (t *Tracer) openHop(switchID string) *hop {
	if h := t.findHop(switchID); h != nil {
		return h
	}
	h := &hop{
		switchID: switchID, needsSubscribe: true, unarmedSince: t.now, heardTime: t.now,
		statusTime: unset, subscribeTime: unset, unansweredSince: unset, backlogTime: unset, fetchTime: unset, missingSince: unset, downTime: unset,
		oldestFetchTime: unset, reorderEnd: unset,
	}
	if len(t.hops) < maxHopCount {
		t.hops = append(t.hops, h)
	}
	return h
}

// addToPath notes that a packet has passed between switchID and a neighbor. A hop that is not armed is asked at once:
// if it restarts before it is, only that status shows that the packet was a discovery packet.
func (t *Tracer) addToPath(switchID string) {
	h := t.openHop(switchID)
	h.needsSubscribe = h.needsSubscribe || (!h.isOnPath && h.status != nil && h.status.GetState() != pb.ArmState_armed)
	h.isOnPath = true
}

func (t *Tracer) listSwitchIDs() (allIDs, pathIDs []string) {
	for _, h := range t.hops {
		if allIDs = append(allIDs, h.switchID); h.isOnPath {
			pathIDs = append(pathIDs, h.switchID)
		}
	}
	return allIDs, pathIDs
}

// followPackets subscribes to each switch that a new record names.
func (t *Tracer) followPackets() {
	events := t.log.Events()
	for _, event := range events[t.eventCount:] {
		switch {
		case event.GetKind() == pb.EventKind_error:
			t.noteLossSign()
		case event.GetMarkMissing():
			// The peer can have no record of these packets, and may be outside the cloud.
		case verdict.IsTunnel(event.GetLink()):
			t.addToPath(event.GetPeer())
		case verdict.IsDelivery(event):
			t.hasDelivery = true
		}
	}
	t.eventCount = len(events)
}

func (h *hop) acceptStatus(now time.Duration, status *pb.HopStatus, epoch *evidence.Epoch) {
	if previous := h.status; previous != nil && (status.GetRequestTime() < previous.GetRequestTime() ||
		(status.GetEpoch() == previous.GetEpoch() && status.GetReplyTime() < previous.GetReplyTime())) {
		return
	}
	if status.GetState() != pb.ArmState_armed && h.status.GetState() == pb.ArmState_armed {
		h.unarmedSince, h.isPassed = now, false
	}
	h.status, h.statusTime, h.heardTime, h.epoch = status, now, now, epoch
	h.statusCount++
	if requestTime := time.Duration(status.GetRequestTime()); requestTime >= h.unansweredSince {
		h.unansweredSince, h.failure, h.retryCount = unset, "", 0
		if requestTime < h.subscribeTime {
			h.unansweredSince = h.subscribeTime
		}
	}
}

func (h *hop) acceptBatch(now time.Duration, batch *pb.RecordBatch) {
	h.heardTime = now
	if batch.GetWatermark() != nil {
		h.unansweredFetchCount = 0
	}
	if len(batch.GetSequenceDeltas()) > 0 {
		h.isOnPath = true
	}
}

func (h *hop) acceptFailure(now time.Duration, cause error) {
	// A restart erases a release, and the hop may then log again.
	h.isReleased = false
	if h.failure == "" && h.status.GetState() == pb.ArmState_armed {
		h.unarmedSince, h.isPassed = now, false
	}
	if networkError, isNetworkError := errors.AsType[net.Error](cause); isNetworkError && networkError.Timeout() {
		// The timeout has been the backoff, so the lost request is repeated at once.
		h.subscribeTime = unset
	} else if h.failure == "" && (h.downTime == unset || h.status.GetState() == pb.ArmState_armed) {
		h.downTime = now
	}
	// The text goes into the evidence, and protobuf refuses invalid UTF-8.
	h.failure = strings.ToValidUTF8(cause.Error(), "?")
	if h.unansweredSince == unset {
		// No reply to an earlier request shows that the subscription exists again.
		h.unansweredSince = now
	}
}

// getSilenceStart returns since when h, which has an unanswered request, is itself the cause of that.
func (h *hop) getSilenceStart() time.Duration { return max(h.unansweredSince, h.backlogTime) }

// noteBacklogs keeps a hop from counting as unreachable because of a backlog on its connection or in the collector.
func (t *Tracer) noteBacklogs() {
	for _, h := range t.hops {
		if h.unansweredSince != unset && h.failure == "" && t.getBacklogTime != nil {
			h.backlogTime = t.getBacklogTime(h.switchID)
		}
	}
}

// getState returns the hop's state at now, without waking the tracer when that changes.
func (h *hop) getState(now time.Duration) pb.ArmState {
	switch {
	case h.isReleased:
		return pb.ArmState_released
	case h.failure != "" || (h.unansweredSince != unset && now-h.getSilenceStart() >= answerTimeout):
		return pb.ArmState_unreachable
	case h.status == nil:
		return pb.ArmState_arming
	}
	return h.status.GetState()
}

func (h *hop) describe(now time.Duration) *pb.HopEvidence {
	described := &pb.HopEvidence{
		SwitchId: h.switchID, State: h.getState(now), Error: h.status.GetError(), CurrentEpoch: h.status.GetEpoch(),
		CounterError: h.status.GetCounterError(), Samplers: h.status.GetSamplers(),
	}
	if described.State == pb.ArmState_unreachable {
		described.Error, described.UnreachableDuration = h.failure, int64(now-h.unansweredSince)
	}
	return described
}
