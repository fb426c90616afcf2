// Package classqueue orders the work of interactive traces before that of batch traces.
package classqueue

// Queue is first in, first out within each class. The zero value is empty.
type Queue[Item any] struct {
	interactive, batch []*Item
}

// Push appends item, which must not be nil, to its class.
func (q *Queue[Item]) Push(item *Item, isBatch bool) {
	if isBatch {
		q.batch = append(q.batch, item)
	} else {
		q.interactive = append(q.interactive, item)
	}
}

// Len returns the number of items.
func (q *Queue[Item]) Len() int { return len(q.interactive) + len(q.batch) }

// HasInteractive reports whether any item is interactive.
func (q *Queue[Item]) HasInteractive() bool { return len(q.interactive) > 0 }

func (q *Queue[Item]) getFirstClass() *[]*Item {
	if len(q.interactive) > 0 {
		return &q.interactive
	}
	return &q.batch
}

// Peek returns the first interactive item, or else the first batch item. q must not be empty.
func (q *Queue[Item]) Peek() *Item { return (*q.getFirstClass())[0] }

// Pop removes and returns the result of Peek.
func (q *Queue[Item]) Pop() *Item {
	items := q.getFirstClass()
	first := (*items)[0]
	(*items)[0], *items = nil, (*items)[1:]
	return first
}
