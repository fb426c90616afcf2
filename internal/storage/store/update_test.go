package store_test

import (
	"slices"
	"testing"

	"github.com/curiocloud/hoptrace/internal/storage/store/storetest"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestOnlyOneUpdateOfAVersionIsApplied(t *testing.T) {
	t.Parallel()
	s := storetest.Start(t)
	for _, switchCount := range []int{1, 2000} {
		tag, state := createTrace(t, s), &pb.TraceState{SwitchIds: slices.Repeat([]string{"host-1"}, switchCount)}
		applyUpdates(t, s, tag, &pb.TraceUpdate{State: state})
		results := make(chan bool)
		for range 2 {
			go func() {
				_, _, applied, err := s.UpdateTrace(t.Context(), tag, 2, &pb.TraceUpdate{State: state})
				results <- applied && err == nil
			}()
		}
		if first, second := <-results, <-results; first == second {
			t.Errorf("with %d switches both updates have applied = %t, expected one of each", switchCount, first)
		}
	}
}
