package etcdserver

import (
	"context"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/pkg/v3/traceutil"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
)

// ReadLocalKey returns key as this member has it at revision, or nil if it is absent. Ready must be closed.
func (s *Server) ReadLocalKey(ctx context.Context, key []byte, revision int64) (*mvccpb.KeyValue, error) {
	running := s.getRunning()
	running.readMutex.RLock()
	defer running.readMutex.RUnlock()
	if running.ctx.Err() != nil {
		return nil, errNotRunning
	}
	transaction := running.etcd.KV().Read(mvcc.SharedBufReadTxMode, traceutil.TODO())
	defer transaction.End()
	result, err := transaction.Range(ctx, key, nil, mvcc.RangeOptions{Rev: revision})
	if err != nil || len(result.KVs) == 0 {
		return nil, err
	}
	return result.KVs[0], nil
}
