package store

import (
	"slices"
	"testing"
	"time"
)

func TestLargeBackgroundWritesHoldUpNoOtherWrite(t *testing.T) {
	var b batcher
	names := map[*write]string{}
	enqueue := func(name string, byteCount int, priority priority) {
		request := &write{encoded: make([]byte, byteCount), priority: priority, ctx: t.Context()}
		names[request] = name
		b.enqueue(request)
	}
	for _, name := range []string{"late-1", "late-2", "late-3"} {
		enqueue(name, maxBatchBytes, backgroundPriority)
	}
	enqueue("creation", 100, creationPriority)
	enqueue("verdict-1", 100, updatePriority)
	enqueue("verdict-2", 100, updatePriority)
	var sent []string
	for batch, _, _ := b.takeDueBatch(time.Now()); len(batch) > 0; batch, _, _ = b.takeDueBatch(time.Now()) {
		for _, request := range batch {
			sent = append(sent, names[request])
		}
	}
	if expected := []string{"verdict-1", "verdict-2", "creation", "late-1"}; !slices.Equal(sent, expected) {
		t.Errorf("the writes in flight are %v, expected %v", sent, expected)
	}
}

func TestOnlyABurstAfterAPauseStartsBetweenTicks(t *testing.T) {
	b := &batcher{changed: make(chan struct{}, 1)}
	origin := time.Unix(1000, 0)
	var startTimes []int64
	for _, dueMilliseconds := range []time.Duration{1, 2, 3, 4, 90, 160, 410} {
		now := origin.Add(dueMilliseconds * time.Millisecond)
		b.enqueue(&write{ctx: t.Context(), encoded: []byte{0}, dueTime: now})
		for batch, _, delay := b.takeDueBatch(now); len(batch) == 0; batch, _, delay = b.takeDueBatch(now) {
			now = now.Add(delay)
		}
		b.inFlightCount, startTimes = 0, append(startTimes, now.Sub(origin).Milliseconds())
	}
	now := origin.Add(time.Second)
	b.enqueue(&write{ctx: t.Context(), encoded: []byte{0}, dueTime: now})
	if batch, _, _ := b.takeDueBatch(now); len(batch) != 1 {
		t.Errorf("the batch after a pause has %d writes, expected 1", len(batch))
	}
	if expected := []int64{1, 2, 3, 20, 100, 180, 420}; !slices.Equal(startTimes, expected) {
		t.Errorf("the batches start at %v ms, expected %v", startTimes, expected)
	}
}
