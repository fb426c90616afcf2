package engine

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func newSubscription(tag uint64, requestTime time.Duration) *pb.CollectorMessage {
	return &pb.CollectorMessage{Subscribes: []*pb.Subscribe{{Tag: tag, RequestTime: int64(requestTime)}}}
}

func TestCongestedQueueKeepsOneRequestForEachTrace(t *testing.T) {
	queue := requestQueue{replaceable: map[uint64]*pb.CollectorMessage{}}
	queue.push(&pb.CollectorMessage{Releases: []*pb.Release{{Tag: 1}}}, false)
	for requestTime := range time.Duration(100) {
		queue.push(newSubscription(1, requestTime), false)
		queue.push(&pb.CollectorMessage{Fetches: []*pb.Fetch{{Tag: 1, ResendEpoch: 7, ResendSequence: uint32(requestTime)}}}, false)
		queue.push(newSubscription(2, requestTime), false)
	}
	expected := &pb.CollectorMessage{
		Subscribes: []*pb.Subscribe{{Tag: 1, RequestTime: 99}, {Tag: 2, RequestTime: 99}}, Fetches: []*pb.Fetch{{Tag: 1, ResendEpoch: 7, ResendSequence: 99}},
	}
	if merged, _ := queue.popMerged(maxMergedSize); !proto.Equal(merged, expected) || len(queue.replaceable) > 0 {
		t.Errorf("the queue gives %v and keeps %v, expected %v and nothing", merged, queue.replaceable, expected)
	}
}

func TestWindowFollowsTheAnswers(t *testing.T) {
	var l link
	for tag := range uint64(4) {
		l.sendTime = time.Duration(tag+1) * time.Millisecond
		l.window.addMessage(l.sendTime, newSubscription(tag+1, l.sendTime), minWindowBytes)
	}
	expectSending := func(now time.Duration, expectedBytes int, expected bool) {
		t.Helper()
		l.updateCongestion(now)
		if maxBytes, maySend := l.getMessageLimit(now); maxBytes != expectedBytes || maySend != expected {
			t.Errorf("at %s the limit is %d bytes and maySend %t, expected %d and %t", now, maxBytes, maySend, expectedBytes, expected)
		}
	}
	expectSending(promptRoundTrip/2, maxMergedSize, true)
	expectSending(promptRoundTrip+2*time.Millisecond, 0, false)
	expectSending(2*time.Second, 0, true)
	// The first two messages, or their answers, were lost.
	l.window.addStatus(2*time.Second, &pb.HopStatus{Tag: 3, RequestTime: int64(3 * time.Millisecond)})
	expectSending(2*time.Second, maxCongestedMessageBytes, true)
	l.window.addStatus(2*time.Second, &pb.HopStatus{Tag: 4, RequestTime: int64(4 * time.Millisecond)})
	expectSending(2*time.Second, maxMergedSize, true)
}
