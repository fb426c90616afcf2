// Package timequeue is a priority queue ordered by time, in which values with equal times keep their order.
package timequeue

import (
	"math"
	"time"
)

// Never is the time of the first value of an empty queue.
const Never = time.Duration(math.MaxInt64)

// Queue is a binary heap whose zero value is empty. container/heap was rejected: it allocates for each Push and Pop.
type Queue[Value any] struct {
	entries   []entry[Value]
	pushCount uint64
}

type entry[Value any] struct {
	time  time.Duration
	order uint64
	value Value
}

func (e *entry[Value]) precedes(other *entry[Value]) bool {
	return e.time < other.time || e.time == other.time && e.order < other.order
}

// Len returns the number of values.
func (q *Queue[Value]) Len() int { return len(q.entries) }

// Push adds value at dueTime.
func (q *Queue[Value]) Push(dueTime time.Duration, value Value) {
	q.pushCount++
	q.entries = append(q.entries, entry[Value]{time: dueTime, order: q.pushCount, value: value})
	for index := len(q.entries) - 1; index > 0; {
		parent := (index - 1) / 2
		if !q.entries[index].precedes(&q.entries[parent]) {
			return
		}
		q.entries[index], q.entries[parent] = q.entries[parent], q.entries[index]
		index = parent
	}
}

// PeekTime returns the time of the first value, or Never.
func (q *Queue[Value]) PeekTime() time.Duration {
	if len(q.entries) == 0 {
		return Never
	}
	return q.entries[0].time
}

// Peek returns the first value of a queue that is not empty.
func (q *Queue[Value]) Peek() Value { return q.entries[0].value }

// Pop removes and returns the first value of a queue that is not empty.
func (q *Queue[Value]) Pop() Value {
	first, lastIndex := q.entries[0].value, len(q.entries)-1
	q.entries[0], q.entries[lastIndex] = q.entries[lastIndex], entry[Value]{}
	q.entries = q.entries[:lastIndex]
	for index, child := 0, 1; child < lastIndex; index, child = child, 2*child+1 {
		if child+1 < lastIndex && q.entries[child+1].precedes(&q.entries[child]) {
			child++
		}
		if !q.entries[child].precedes(&q.entries[index]) {
			break
		}
		q.entries[index], q.entries[child] = q.entries[child], q.entries[index]
	}
	return first
}
