package agent

import "time"

// maxFlushCount bounds the subscriptions that one critical section flushes, because marked packets wait for it.
const maxFlushCount = 128

// flushGroup holds the subscriptions that flush at one time. A timer for each was rejected: thousands fired together,
// and their goroutines held up forwarding.
type flushGroup struct {
	dueTime time.Duration
	// subscriptions has nil in place of those that were cancelled or flushed. pendingCount counts the others.
	subscriptions []*subscription
	pendingCount  int
	timer         Timer
}

// scheduleFlush sends the new records within flushInterval. All subscriptions of an agent flush at multiples of
// their interval, so that those of one session share a message.
func (s *subscription) scheduleFlush() {
	if s.flushGroup != nil || s.batchQueued {
		return
	}
	a := s.session.agent
	now := a.now()
	delay := s.flushInterval - time.Duration((uint64(now)+a.flushOffset)%uint64(s.flushInterval))
	group := a.flushGroups[now+delay]
	if group == nil {
		group = &flushGroup{dueTime: now + delay}
		group.timer = a.schedule(delay, func() { a.runFlush(group, 0) })
		a.flushGroups[group.dueTime] = group
	}
	s.flushGroup, s.flushIndex = group, len(group.subscriptions)
	group.subscriptions = append(group.subscriptions, s)
	group.pendingCount++
}

func (a *Agent) runFlush(group *flushGroup, firstIndex int) {
	endIndex := min(firstIndex+maxFlushCount, len(group.subscriptions))
	for _, due := range group.subscriptions[firstIndex:endIndex] {
		if due != nil {
			due.cancelFlush()
			due.queueBatch()
		}
	}
	if group.pendingCount > 0 {
		group.timer = a.schedule(0, func() { a.runFlush(group, endIndex) })
	}
}

func (s *subscription) cancelFlush() {
	group := s.flushGroup
	if group == nil {
		return
	}
	s.flushGroup, group.subscriptions[s.flushIndex] = nil, nil
	if group.pendingCount--; group.pendingCount == 0 {
		stopTimer(&group.timer)
		delete(s.session.agent.flushGroups, group.dueTime)
	}
}
