package classqueue

import (
	"slices"
	"testing"
)

func TestInteractiveItemsOvertakeBatchItems(t *testing.T) {
	var queue Queue[int]
	for item := range 6 {
		queue.Push(&item, item%2 == 0)
	}
	var actual []int
	for queue.Len() > 0 {
		actual = append(actual, *queue.Peek())
		queue.Pop()
	}
	if expected := []int{1, 3, 5, 0, 2, 4}; !slices.Equal(actual, expected) {
		t.Errorf("order = %d, expected %d", actual, expected)
	}
}
