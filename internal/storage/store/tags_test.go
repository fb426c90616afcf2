package store_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/curiocloud/hoptrace/internal/storage/store/layout"
	"github.com/curiocloud/hoptrace/internal/storage/store/storetest"
)

func TestTheTimeOfAWriteDoesNotExtendABlockOfTags(t *testing.T) {
	t.Parallel()
	_, client := storetest.StartServer(t, storetest.NewConfig(t))
	var isSlow atomic.Bool
	storetest.InterceptRequests(client, func(_ context.Context, isWrite bool) {
		if isWrite && isSlow.Load() {
			time.Sleep(1100 * time.Millisecond)
		}
	})
	s := storetest.Open(t, client)
	isSlow.Store(true)
	first, err := s.ReserveTag(t.Context())
	requireNoError(t, err)
	second, err := s.ReserveTag(t.Context())
	requireNoError(t, err)
	if second.Tag-first.Tag < layout.TagBlockSize {
		t.Errorf("the tags are %d and %d, expected a new block over a second after the first was requested", first.Tag, second.Tag)
	}
}
