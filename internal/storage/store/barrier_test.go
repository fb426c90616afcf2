package store_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/curiocloud/hoptrace/internal/storage/store"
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

func TestReadUsesNoQuorumRoundFromBeforeItsCall(t *testing.T) {
	t.Parallel()
	server, client := storetest.StartServer(t, storetest.NewConfig(t))
	reader, writer := storetest.Open(t, client), storetest.Open(t, storetest.NewClient(t, server))
	earlierCall := store.WithCallStart(t.Context(), time.Now())
	_, err := reader.ReadRevision(earlierCall)
	requireNoError(t, err)
	createTrace(t, writer)
	writtenRevision := writer.GetAppliedRevision()
	if revision, err := reader.ReadRevision(store.WithCallStart(t.Context(), time.Now())); revision < writtenRevision {
		t.Errorf("revision = %d with error %v, expected at least %d", revision, err, writtenRevision)
	}
}
