package store

import (
	"cmp"
	"context"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/curiocloud/hoptrace/internal/store/kv"
	"github.com/curiocloud/hoptrace/internal/store/layout"
	"github.com/curiocloud/hoptrace/mark"
)

// obsoleteKeysPerDelete bounds the time for which one removal delays the other writes of etcd.
const obsoleteKeysPerDelete = 4096

// Removal identifies the keys of a finished trace.
type Removal struct {
	Tag             mark.Tag
	IdempotencyHash []byte
}

// NewRemovals returns the operations that delete the keys of finished traces. It sorts removals.
func NewRemovals(removals []Removal) (operations []clientv3.Op) {
	slices.SortFunc(removals, func(a, b Removal) int { return cmp.Compare(a.Tag, b.Tag) })
	var run layout.TagRange
	for index, removal := range removals {
		if len(removal.IdempotencyHash) > 0 {
			operations = append(operations, clientv3.OpDelete(layout.IdempotencyPrefix+string(removal.IdempotencyHash)))
		}
		if removal.Tag != run.End {
			run.Start = removal.Tag
		}
		if run.End = removal.Tag + 1; index+1 == len(removals) || removals[index+1].Tag != run.End {
			for _, prefix := range []string{layout.TracePrefix, layout.VerdictPrefix, layout.EvidencePrefix, layout.LatePrefix} {
				operations = append(operations, layout.NewTagRange(prefix, run).NewDelete())
			}
		}
	}
	return operations
}

// RemoveObsoleteKeys deletes some of the keys that format 2 kept for lists and incidents. It returns false when none is left.
func (s *Store) RemoveObsoleteKeys(ctx context.Context) (hasMore bool, err error) {
	for _, keys := range layout.ListObsoleteRanges() {
		response, err := s.Transact(ctx, kv.BulkRead, keys.NewGet(clientv3.WithKeysOnly(), clientv3.WithLimit(obsoleteKeysPerDelete)))
		if err != nil {
			return false, err
		}
		if page := kv.GetKeyValues(response.Responses[0]); len(page) > 0 {
			keys.End = string(page[len(page)-1].Key) + "\x00"
			_, err = s.Transact(ctx, kv.BulkWrite, keys.NewDelete())
			return true, err
		}
	}
	return false, nil
}
