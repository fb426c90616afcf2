package timequeue

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func TestQueueEqualsStableSort(t *testing.T) {
	type item struct {
		dueTime time.Duration
		step    int
	}
	random := rand.New(rand.NewPCG(1, 2))
	var queue Queue[item]
	var expected []item
	for step := 0; step < 3000 || len(expected) > 0; step++ {
		if step < 3000 && (len(expected) == 0 || random.IntN(5) < 3) {
			pushed := item{dueTime: time.Duration(random.IntN(40)), step: step}
			queue.Push(pushed.dueTime, pushed)
			expected = append(expected, pushed)
			slices.SortStableFunc(expected, func(left, right item) int { return int(left.dueTime - right.dueTime) })
			continue
		}
		if queue.Len() != len(expected) || queue.PeekTime() != expected[0].dueTime || queue.Peek() != expected[0] || queue.Pop() != expected[0] {
			t.Fatalf("step %d: the first value is not %+v", step, expected[0])
		}
		expected = expected[1:]
	}
	if queue.PeekTime() != Never {
		t.Errorf("PeekTime of an empty queue = %s, expected Never", queue.PeekTime())
	}
}
