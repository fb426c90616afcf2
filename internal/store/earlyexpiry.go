package store

import (
	"context"
	"crypto/rand"
	"errors"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/curiocloud/hoptrace/internal/store/kv"
	"github.com/curiocloud/hoptrace/internal/store/layout"
)

// storedKeyOverheadBytes is what etcd stores for a key beside the key and the value.
const storedKeyOverheadBytes = 64

// EarlyExpiry is the state of the last call of RemoveOldestTraces, by any controller.
type EarlyExpiry struct {
	// IsCompacted is false until etcd has started to free the space of the removed traces. Usage includes it meanwhile.
	IsCompacted bool
	modRevision int64
}

// ReadEarlyExpiry returns the current state. Two equal results have no removal between them.
func (s *Store) ReadEarlyExpiry(ctx context.Context) (EarlyExpiry, error) {
	response, err := s.Read(ctx, clientv3.OpGet(layout.EarlyExpiryKey))
	if err != nil {
		return EarlyExpiry{}, err
	}
	modRevision := kv.GetKeyValue(response.Responses[0]).GetModRevision()
	if modRevision == 0 {
		return EarlyExpiry{IsCompacted: true}, nil
	}
	_, err = s.Read(ctx, clientv3.OpGet(layout.EarlyExpiryKey, kv.AtRevision(modRevision-1)...))
	if errors.Is(err, rpctypes.ErrCompacted) {
		return EarlyExpiry{IsCompacted: true, modRevision: modRevision}, nil
	}
	return EarlyExpiry{modRevision: modRevision}, err
}

// RemoveOldestTraces is RemoveExpiredTraces with minRetention, but ends once it has removed byteCount bytes. It does
// nothing unless previous is the current state, so that only one controller acts on one excess.
func (s *Store) RemoveOldestTraces(
	ctx context.Context, previous EarlyExpiry, now time.Time, minRetention time.Duration, byteCount int64,
) (removedCount int, err error) {
	removalID := rand.Text()
	putState := []clientv3.Op{clientv3.OpPut(layout.EarlyExpiryKey, removalID)}
	response, err := s.WriteIf(ctx, kv.BulkWrite,
		[]clientv3.Cmp{kv.CompareUnchanged(layout.EarlyExpiryKey, previous.modRevision)}, putState, clientv3.OpGet(layout.EarlyExpiryKey))
	if err != nil || !response.GetSucceeded() && string(kv.GetValue(response.Responses[0])) != removalID {
		return 0, err
	}
	return s.runRetentionPass(ctx, &retentionPass{now: now, cutoff: now.Add(-minRetention), remainingBytes: byteCount, extraWrites: putState})
}
