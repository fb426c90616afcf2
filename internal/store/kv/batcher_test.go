package kv

import (
	"slices"
	"testing"
	"time"
)

func TestLargeBackgroundWritesHoldUpNoOtherWrite(t *testing.T) {
	var b batcher
	enqueue := func(key string, byteCount int, maxDelay time.Duration) {
		b.enqueue(&queuedWrite{Write: Write{ConflictKeys: []string{key}, ByteCount: byteCount, MaxDelay: maxDelay}, ctx: t.Context()})
	}
	for _, key := range []string{"late-1", "late-2", "late-3"} {
		enqueue(key, maxBatchBytes, BackgroundWriteDelay)
	}
	enqueue("verdict-1", 100, 0)
	enqueue("verdict-2", 100, 0)
	var keys []string
	for batch, _ := b.takeDueBatch(time.Now()); len(batch) > 0; batch, _ = b.takeDueBatch(time.Now()) {
		for _, queued := range batch {
			keys = append(keys, queued.ConflictKeys...)
		}
	}
	if expected := []string{"verdict-1", "verdict-2", "late-1"}; !slices.Equal(keys, expected) {
		t.Errorf("the writes in flight are %v, expected %v", keys, expected)
	}
}
