package migrate

import (
	"context"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/curiocloud/hoptrace/internal/storage/store/kv"
	"github.com/curiocloud/hoptrace/internal/storage/store/layout"
)

// obsoleteKeysPerDelete bounds the time for which one removal delays the other writes of etcd.
const obsoleteKeysPerDelete = 4096

// RemoveObsoleteKeys deletes some of the keys that format 2 kept for lists and incidents. It returns false when none is left.
// There can be millions, so the conversion leaves them.
func RemoveObsoleteKeys(ctx context.Context, db *kv.DB) (hasMore bool, err error) {
	for _, prefix := range []string{"trace-outcome/", "loss/", "early-expiry", "key/"} {
		keys := layout.NewPrefixRange(layout.DataPrefix + prefix)
		response, err := db.Transact(ctx, kv.BulkRead, keys.NewGet(clientv3.WithKeysOnly(), clientv3.WithLimit(obsoleteKeysPerDelete)))
		if err != nil {
			return false, err
		}
		if page := kv.GetKeyValues(response.Responses[0]); len(page) > 0 {
			keys.End = string(page[len(page)-1].Key) + "\x00"
			_, err = db.Transact(ctx, kv.BulkWrite, keys.NewDelete())
			return true, err
		}
	}
	return false, nil
}
