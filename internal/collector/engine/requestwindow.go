package engine

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/internal/util/classqueue"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// An agent that has fallen behind must be able to catch up. So requests wait at the collector, where a repeat replaces the one that
// it repeats, and not in the socket, where it would add to the backlog. See journal/request-window.md.
const (
	// The unanswered requests may have minWindowBytes, and as many as the agent has answered in the last one to two windowPeriod.
	minWindowBytes = 8 << 10
	windowPeriod   = 2 * time.Second
	// While the window is full, one request goes out in each windowProbeInterval, because the others may be lost.
	windowProbeInterval = time.Second
	// maxCongestedMessageBytes makes the answers free the window in small steps.
	maxCongestedMessageBytes = 2 << 10
)

// sentMessage is answered by a status for tag with requestTime or a later one. That settles the earlier messages too.
type sentMessage struct {
	tag                   uint64
	requestTime, sendTime time.Duration
	byteCount             int
}

// requestWindow follows the requests on one connection. The zero value has none.
type requestWindow struct {
	unanswered []sentMessage
	// byteCount is that of unanswered, and of the later messages that cause no status, which have silentByteCount.
	byteCount, silentByteCount int
	// The answered bytes are those since periodStart, and those of the period before.
	answeredBytes, earlierAnsweredBytes int
	periodStart                         time.Duration
}

func (w *requestWindow) addMessage(now time.Duration, message *pb.CollectorMessage, byteCount int) {
	sent := sentMessage{sendTime: now, byteCount: w.silentByteCount + byteCount}
	w.byteCount += byteCount
	switch subscribes, releases := message.GetSubscribes(), message.GetReleases(); {
	case len(releases) > 0:
		sent.tag = releases[len(releases)-1].GetTag()
	case len(subscribes) > 0:
		sent.tag, sent.requestTime = subscribes[len(subscribes)-1].GetTag(), time.Duration(subscribes[len(subscribes)-1].GetRequestTime())
	default:
		w.silentByteCount += byteCount
		return
	}
	w.unanswered, w.silentByteCount = append(w.unanswered, sent), 0
}

func (w *requestWindow) addStatus(now time.Duration, status *pb.HopStatus) {
	requestTime := time.Duration(status.GetRequestTime())
	// A status of another trace shows too that the agent has read what was sent before its request was made.
	settledCount := 0
	for settledCount < len(w.unanswered) && w.unanswered[settledCount].sendTime < requestTime {
		settledCount++
	}
	settledCount += 1 + slices.IndexFunc(w.unanswered[settledCount:], func(sent sentMessage) bool { return sent.tag == status.GetTag() && sent.requestTime <= requestTime })
	w.advancePeriod(now)
	for _, sent := range w.unanswered[:settledCount] {
		w.byteCount, w.answeredBytes = w.byteCount-sent.byteCount, w.answeredBytes+sent.byteCount
	}
	w.unanswered = slices.Delete(w.unanswered, 0, settledCount)
}

func (w *requestWindow) advancePeriod(now time.Duration) {
	switch age := now - w.periodStart; {
	case age >= 2*windowPeriod:
		w.answeredBytes, w.earlierAnsweredBytes, w.periodStart = 0, 0, now
	case age >= windowPeriod:
		w.answeredBytes, w.earlierAnsweredBytes, w.periodStart = 0, w.answeredBytes, w.periodStart+windowPeriod
	}
}

func (w *requestWindow) isFull(now time.Duration) bool {
	w.advancePeriod(now)
	return len(w.unanswered) > 0 && w.byteCount >= minWindowBytes+w.answeredBytes+w.earlierAnsweredBytes
}

func (w *requestWindow) isLate(now time.Duration) bool {
	return len(w.unanswered) > 0 && now-w.unanswered[0].sendTime >= promptRoundTrip
}

// requestQueue has the requests of interactive traces first, because the agent handles those of a message in order. The zero value
// is empty.
type requestQueue struct {
	classqueue.Queue[pb.CollectorMessage]
	// replaceable has the queued message of each trace. It is nil unless the link is congested.
	replaceable map[uint64]*pb.CollectorMessage
}

// getTag takes a message with the requests of one trace.
func getTag(message *pb.CollectorMessage) uint64 {
	switch {
	case len(message.GetSubscribes()) > 0:
		return message.GetSubscribes()[0].GetTag()
	case len(message.GetFetches()) > 0:
		return message.GetFetches()[0].GetTag()
	case len(message.GetReleases()) > 0:
		return message.GetReleases()[0].GetTag()
	}
	return 0
}

// push takes ownership of message, which has the requests of one trace.
func (q *requestQueue) push(message *pb.CollectorMessage, isBatch bool) {
	queued := q.replaceable[getTag(message)]
	if queued == nil {
		if q.Push(message, isBatch); q.isCongested() {
			q.replaceable[getTag(message)] = message
		}
		return
	}
	// Each request states all that its trace needs, because any may be lost.
	if len(message.GetSubscribes()) > 0 {
		queued.Subscribes, queued.Releases = message.GetSubscribes(), nil
	}
	for _, fetch := range message.GetFetches() {
		queued.Fetches = append(slices.DeleteFunc(queued.Fetches, func(earlier *pb.Fetch) bool {
			return earlier.GetResendEpoch() == fetch.GetResendEpoch() || earlier.GetResendEpoch() == 0
		}), fetch)
	}
	if len(message.GetReleases()) > 0 {
		queued.Releases = message.GetReleases()
	}
}

// popMerged removes the start of q, and returns it as one message of about maxBytes at most.
func (q *requestQueue) popMerged(maxBytes int) (merged *pb.CollectorMessage, byteCount int) {
	for q.Len() > 0 && (merged == nil || byteCount < maxBytes) {
		next := q.Pop()
		if tag := getTag(next); q.replaceable[tag] == next {
			delete(q.replaceable, tag)
		}
		if byteCount += proto.Size(next); merged == nil {
			merged = next
			continue
		}
		merged.Subscribes = append(merged.Subscribes, next.GetSubscribes()...)
		merged.Fetches = append(merged.Fetches, next.GetFetches()...)
		merged.Releases = append(merged.Releases, next.GetReleases()...)
	}
	return merged, byteCount
}

func (q *requestQueue) isCongested() bool { return q.replaceable != nil }

// updateCongestion makes the link congested from when its window is full and late, until its queue has drained.
func (l *link) updateCongestion(now time.Duration) {
	switch isBehind := l.window.isLate(now) && l.window.isFull(now); {
	case isBehind && !l.queue.isCongested():
		l.queue.replaceable = map[uint64]*pb.CollectorMessage{}
	case l.queue.Len() == 0 && !l.window.isLate(now):
		l.queue.replaceable = nil
	}
}

// isQueueing reports whether the link to switchID is congested, and has just had an answer.
func (e *Engine) isQueueing(switchID string) bool {
	l := e.links[switchID]
	return l != nil && l.queue.isCongested() && e.config.Now()-l.answerTime < windowPeriod
}

// getMessageLimit returns the size in bytes from which the next message takes no further request, and whether that may be sent now.
func (l *link) getMessageLimit(now time.Duration) (maxBytes int, maySend bool) {
	switch {
	case !l.queue.isCongested():
		return maxMergedSize, true
	case !l.window.isFull(now):
		return maxCongestedMessageBytes, true
	}
	return 0, now >= l.sendTime+windowProbeInterval
}
