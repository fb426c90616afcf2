package agent

import (
	"time"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// minHeartbeatInterval bounds the rate of heartbeats that a collector can ask for.
const minHeartbeatInterval = time.Second

// heartbeat shows a collector that the agent runs, so that it need not probe a quiet connection.
type heartbeat struct {
	// interval is 0 while no heartbeats are sent. sendTime is that of the session's latest message.
	interval, sendTime time.Duration
	timer              Timer
}

// setHeartbeatInterval takes CollectorMessage.heartbeat_interval.
func (s *Session) setHeartbeatInterval(nanoseconds int64) {
	h, interval := &s.heartbeat, clampLease(nanoseconds)
	if interval > 0 {
		interval = max(interval, minHeartbeatInterval)
	}
	if interval == h.interval {
		return
	}
	stopTimer(&h.timer)
	if h.interval = interval; interval > 0 {
		h.timer = s.agent.schedule(interval, s.sendHeartbeat)
	}
}

// sendHeartbeat queues a heartbeat if one is due, and schedules the next.
func (s *Session) sendHeartbeat() {
	h := &s.heartbeat
	if h.interval == 0 {
		return
	}
	delay := h.sendTime + h.interval - s.agent.now()
	if delay <= 0 {
		if delay = h.interval; len(s.refusals) == 0 {
			s.queueRefusal(&pb.HopStatus{})
		}
	}
	stopTimer(&h.timer)
	h.timer = s.agent.schedule(delay, s.sendHeartbeat)
}
