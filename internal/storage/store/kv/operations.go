package kv

import (
	"context"
	"slices"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/curiocloud/hoptrace/internal/storage/store/layout"
)

// Sizes that fit etcd's default limits. A transaction holds 128 operations, less those of the transactions around it,
// and a request holds 1.5 MiB.
const (
	MaxReadOperationCount   = 128
	MaxNestedOperationCount = 63
	MaxWriteBytes           = 1280 << 10
	// BulkWriteBytes is the size at which an import or a restore ends a request. Larger ones delay acknowledgements.
	BulkWriteBytes = 256 << 10
	ScanPageSize   = 512
)

// NewTxn returns an unconditional transaction.
func NewTxn(operations ...clientv3.Op) clientv3.Op { return clientv3.OpTxn(nil, operations, nil) }

// NestOperations groups up to the square of MaxNestedOperationCount operations so that one transaction holds them.
func NestOperations(operations []clientv3.Op) []clientv3.Op {
	if len(operations) <= MaxNestedOperationCount {
		return operations
	}
	var groups []clientv3.Op
	for group := range slices.Chunk(operations, MaxNestedOperationCount) {
		groups = append(groups, NewTxn(group...))
	}
	return groups
}

// NewPuts returns a put for each of values, and their size.
func NewPuts(values []layout.KeyValue) (operations []clientv3.Op, byteCount int) {
	for _, entry := range values {
		operations = append(operations, clientv3.OpPut(entry.Key, entry.Value))
		byteCount += len(entry.Key) + len(entry.Value)
	}
	return operations, byteCount
}

// CompareAbsent holds while key does not exist.
func CompareAbsent(key string) clientv3.Cmp {
	return clientv3.Compare(clientv3.CreateRevision(key), "=", 0)
}

// CompareValue holds while key has value.
func CompareValue(key, value string) clientv3.Cmp {
	return clientv3.Compare(clientv3.Value(key), "=", value)
}

// CompareUnchanged holds while key has modRevision, which is 0 for an absent key.
func CompareUnchanged(key string, modRevision int64) clientv3.Cmp {
	return clientv3.Compare(clientv3.ModRevision(key), "=", modRevision)
}

// GetKeyValues returns the entries that a read has found.
func GetKeyValues(response *etcdserverpb.ResponseOp) []*mvccpb.KeyValue {
	return response.GetResponseRange().GetKvs()
}

// GetKeyValue returns nil if the key is absent.
func GetKeyValue(response *etcdserverpb.ResponseOp) *mvccpb.KeyValue {
	if values := GetKeyValues(response); len(values) > 0 {
		return values[0]
	}
	return nil
}

// GetValue returns nil if the key is absent.
func GetValue(response *etcdserverpb.ResponseOp) []byte { return GetKeyValue(response).GetValue() }

// AtRevision reads revision without a round trip to the leader. A member that lacks revision returns an error, which
// the router retries.
func AtRevision(revision int64, options ...clientv3.OpOption) []clientv3.OpOption {
	return append(options, clientv3.WithRev(revision), clientv3.WithSerializable())
}

// ScanRange calls visit for each key of keys at revision. etcd counts the rest of the range for every page, so the
// range must not hold more than some hundred thousand keys.
func (db *DB) ScanRange(ctx context.Context, keys layout.KeyRange, revision int64, visit func(*mvccpb.KeyValue) error) error {
	defer db.PinRevision(revision)()
	for {
		response, err := db.Transact(ctx, BulkRead, keys.NewGet(AtRevision(revision, clientv3.WithLimit(ScanPageSize))...))
		if err != nil {
			return err
		}
		page := response.Responses[0].GetResponseRange()
		for _, entry := range page.GetKvs() {
			if err := visit(entry); err != nil {
				return err
			}
			keys.Start = string(entry.Key) + "\x00"
		}
		if !page.GetMore() {
			return nil
		}
	}
}
