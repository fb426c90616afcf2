package kv

import (
	"context"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// ReadValues returns the verified value of each of keys at revision, which is nil for an absent key.
func (db *DB) ReadValues(ctx context.Context, revision int64, keys []string) ([][]byte, error) {
	if len(keys) == 1 && db.readLocalKey != nil {
		// After an error, the request below waits for a member that lags, or reports the cause.
		if value, err := db.readLocalValue(ctx, revision, keys[0]); err == nil {
			return [][]byte{value}, nil
		}
	}
	values := make([][]byte, 0, len(keys))
	for chunk := range slices.Chunk(keys, MaxNestedOperationCount) {
		reads := make([]clientv3.Op, len(chunk))
		for index, key := range chunk {
			reads[index] = clientv3.OpGet(key, AtRevision(revision)...)
		}
		response, err := db.Read(ctx, reads...)
		if err != nil {
			return nil, err
		}
		for _, result := range response.Responses {
			values = append(values, GetValue(result))
		}
	}
	return values, nil
}

func (db *DB) readLocalValue(ctx context.Context, revision int64, key string) ([]byte, error) {
	release, err := AcquireSlot(ctx, db.readSlots)
	if err != nil {
		return nil, err
	}
	defer release()
	stored, err := db.readLocalKey(ctx, []byte(key), revision)
	if stored != nil && err == nil {
		stored, err = db.verifyValue(ctx, stored, revision)
	}
	return stored.GetValue(), err
}
