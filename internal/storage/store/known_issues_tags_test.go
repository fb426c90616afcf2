package store_test

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/curiocloud/hoptrace/internal/storage/store"
	"github.com/curiocloud/hoptrace/internal/storage/store/layout"
	"github.com/curiocloud/hoptrace/internal/storage/store/storetest"
	"github.com/curiocloud/hoptrace/internal/testutil/expectedfailure"
)

// laggingMemberKV calls beforeReply between the commit of the first reservation of tags and its reply, which hedged copies get too.
type laggingMemberKV struct {
	clientv3.KV
	beforeReply func()
	once        sync.Once
	response    clientv3.OpResponse
	err         error
}

func (k *laggingMemberKV) Do(ctx context.Context, operation clientv3.Op) (clientv3.OpResponse, error) {
	if !isTagReservation(operation) {
		return k.KV.Do(ctx, operation)
	}
	k.once.Do(func() {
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
	server, client := storetest.StartServer(t, storetest.NewConfig(t))
	current, laggingClient := storetest.Open(t, client), storetest.NewClient(t, server)
	var higher store.ReservedTag
	var higherErr error
	laggingClient.KV = &laggingMemberKV{KV: laggingClient.KV, beforeReply: func() {
		higher, higherErr = current.ReserveTag(t.Context())
		time.Sleep(1500 * time.Millisecond)
	}}
	delayed, err := storetest.Open(t, laggingClient).ReserveTag(t.Context())
	requireNoError(t, err)
	requireNoError(t, higherErr)
	expectedfailure.Run(t, "a list can be out of order if a controller's member of the store lags by over a second", func(t testing.TB) {
		if difference := delayed.Time.Sub(higher.Time); delayed.Tag < higher.Tag && difference > time.Second {
			t.Errorf("the lower tag is %s later, expected at most 1 s", difference)
		}
	})
}
