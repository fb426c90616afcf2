package controller

import (
	"fmt"
	"slices"
	"testing"

	"connectrpc.com/connect"

	"github.com/curiocloud/hoptrace/internal/security/auth"
	"github.com/curiocloud/hoptrace/mark"
)

func TestWaitersAreLimitedInTotalAndSharedAmongCallers(t *testing.T) {
	limiter := newWaiterLimiter("streams", maxStreamsPerCaller)
	var releases []func()
	acquireAll := func(caller string) (count int) {
		for ctx := auth.NewContext(t.Context(), auth.Identity{Name: caller}); ; count++ {
			release, err := limiter.acquire(ctx, mark.Tag(count))
			if err != nil {
				if connect.CodeOf(err) != connect.CodeResourceExhausted {
					t.Errorf("error = %v, expected resource_exhausted", err)
				}
				return count
			}
			releases = append(releases, release)
		}
	}
	var counts []int
	for index := range 13 {
		counts = append(counts, acquireAll(fmt.Sprint("caller-", index)))
	}
	if expected := []int{1000, 1000, 500, 250, 125, 63, 31, 16, 8, 4, 2, 1, 0}; !slices.Equal(counts, expected) {
		t.Errorf("streams by caller = %v, expected %v", counts, expected)
	}
	for _, release := range releases {
		release()
	}
	if count := acquireAll("caller-12"); count != maxStreamsPerCaller {
		t.Errorf("%d streams after all have ended, expected %d", count, maxStreamsPerCaller)
	}
}
