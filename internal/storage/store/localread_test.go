package store_test

import (
	"context"
	"errors"
	"testing"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/curiocloud/hoptrace/internal/storage/store"
	"github.com/curiocloud/hoptrace/internal/storage/store/kv"
	"github.com/curiocloud/hoptrace/internal/storage/store/storetest"
	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
)

func TestLocalReadIsVerifiedAndFallsBackToARequest(t *testing.T) {
	const key, value = "/test/key", "the value"
	_, client := storetest.StartServer(t, storetest.NewConfig(t))
	for name, distort := range map[string]func(*mvccpb.KeyValue) error{
		"intact":      func(*mvccpb.KeyValue) error { return nil },
		"flipped bit": func(entry *mvccpb.KeyValue) error { entry.Value[0] ^= 1; return nil },
		"failed":      func(*mvccpb.KeyValue) error { return errors.New("the member lags") },
	} {
		localReadCount := 0
		s := storetest.OpenWithOptions(t, client, store.Options{ReadLocalKey: func(ctx context.Context, key []byte, revision int64) (*mvccpb.KeyValue, error) {
			localReadCount++
			response, err := client.Get(ctx, string(key), clientv3.WithRev(revision))
			testrequire.NoError(t, err)
			return response.Kvs[0], distort(response.Kvs[0])
		}})
		written, err := s.Transact(t.Context(), kv.InteractiveWrite, clientv3.OpPut(key, value))
		testrequire.NoError(t, err)
		values, err := s.ReadValues(t.Context(), written.Header.Revision, []string{key})
		if err != nil || len(values) != 1 || string(values[0]) != value || localReadCount != 1 {
			t.Errorf("%s: got %q with error %v after %d local reads, expected %q after 1", name, values, err, localReadCount, value)
		}
	}
}
