package store_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/curiocloud/hoptrace/internal/storage/store/kv"
	"github.com/curiocloud/hoptrace/internal/storage/store/storetest"
	"github.com/curiocloud/hoptrace/internal/util/contexttime"
)

func TestReadSucceedsIfEachQuorumRoundExceedsTheOutageTimeout(t *testing.T) {
	t.Parallel()
	_, client := storetest.StartServer(t, storetest.NewConfig(t))
	var isSlow atomic.Bool
	storetest.InterceptRequests(client, func(ctx context.Context, _ bool) {
		if isSlow.Load() {
			contexttime.Sleep(ctx, kv.OutageTimeout+200*time.Millisecond)
		}
	})
	s := storetest.Open(t, client)
	isSlow.Store(true)
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	_, err := s.ReadRevision(ctx)
	requireNoError(t, err)
}
