package store_test

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/curiocloud/hoptrace/internal/storage/store"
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

// delayedReservationKV calls its functions around the commit of the first reservation of tags. Hedged copies get the same reply.
type delayedReservationKV struct {
	clientv3.KV
	beforeCommit, beforeReply func()
	once                      sync.Once
	response                  clientv3.OpResponse
	err                       error
}

func (k *delayedReservationKV) Do(ctx context.Context, operation clientv3.Op) (clientv3.OpResponse, error) {
	if !isTagReservation(operation) {
		return k.KV.Do(ctx, operation)
	}
	k.once.Do(func() {
		k.beforeCommit()
		k.response, k.err = k.KV.Do(context.WithoutCancel(ctx), operation)
		k.beforeReply()
	})
	return k.response, k.err
}

func isTagReservation(operation clientv3.Op) bool {
	_, nested, _ := operation.Txn()
	return operation.IsPut() && string(operation.KeyBytes()) == layout.TagCounterKey || slices.ContainsFunc(nested, isTagReservation)
}

func TestTagsAreInOrderAlthoughAMemberLags(t *testing.T) {
	t.Parallel()
	const lag = 1500 * time.Millisecond
	for name, delays := range map[string]struct{ request, reply time.Duration }{"request": {request: lag}, "reply": {reply: lag}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			server, client := storetest.StartServer(t, storetest.NewConfig(t))
			current, laggingClient := storetest.Open(t, client), storetest.NewClient(t, server)
			var lower, higher store.ReservedTag
			var lowerErr, higherErr error
			laggingClient.KV = &delayedReservationKV{
				KV: laggingClient.KV,
				beforeCommit: func() {
					time.Sleep(delays.request)
					lower, lowerErr = current.ReserveTag(t.Context())
				},
				beforeReply: func() {
					current.DiscardTagBlock(t.Context())
					higher, higherErr = current.ReserveTag(t.Context())
					time.Sleep(delays.reply)
				},
			}
			delayed, err := storetest.Open(t, laggingClient).ReserveTag(t.Context())
			requireNoError(t, errors.Join(err, lowerErr, higherErr))
			for _, pair := range [][2]store.ReservedTag{{lower, delayed}, {delayed, higher}} {
				if difference := pair[0].Time.Sub(pair[1].Time); pair[0].Tag >= pair[1].Tag || difference > time.Second {
					t.Errorf("tag %d is %s later than tag %d, expected a lower tag that is at most 1 s later", pair[0].Tag, difference, pair[1].Tag)
				}
			}
		})
	}
}

func TestTimeOfATagIsDuringItsCallAfterAWrongClock(t *testing.T) {
	t.Parallel()
	_, client := storetest.StartServer(t, storetest.NewConfig(t))
	s := storetest.Open(t, client)
	for _, offset := range []time.Duration{time.Hour, 0, -time.Hour} {
		s.SetClusterClock(func() time.Time { return time.Now().Add(offset) })
		s.DiscardTagBlock(t.Context())
		callTime := time.Now()
		reserved, err := s.ReserveTag(t.Context())
		requireNoError(t, err)
		if returnTime := time.Now(); reserved.Time.Before(callTime) || reserved.Time.After(returnTime) {
			t.Errorf("with a clock offset of %s, the time is %s, expected from %s to %s", offset, reserved.Time, callTime, returnTime)
		}
	}
}
