package store

import (
	"context"

	"go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/curiocloud/hoptrace/internal/storage/etcdserver"
)

// countTermSteps returns a number that has risen with each vouch, and each restart of all embedded members, before the response with header.
func countTermSteps(header *etcdserverpb.ResponseHeader) uint64 {
	return header.GetRaftTerm() / etcdserver.RestartTermStep
}

// ReadVouchCount is a linearizable read. Each vouch may have lost writes, whose revisions are then used again.
func (s *Store) ReadVouchCount(ctx context.Context) (uint64, error) {
	response, err := s.Read(ctx)
	if err != nil {
		return 0, err
	}
	return response.Header.GetRaftTerm() / etcdserver.VouchTermStep, nil
}
