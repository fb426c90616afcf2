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
