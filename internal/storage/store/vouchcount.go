package store

import (
	"context"

	"go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/curiocloud/hoptrace/internal/storage/etcdserver"
)

// countVouches returns how often an operator had vouched for the embedded members' disks by the response with header.
func countVouches(header *etcdserverpb.ResponseHeader) uint64 {
	return header.GetRaftTerm() / etcdserver.VouchTermStep
}

// ReadVouchCount is a linearizable read. Each vouch may have lost writes, whose revisions are then used again.
func (s *Store) ReadVouchCount(ctx context.Context) (uint64, error) {
	response, err := s.Read(ctx)
	if err != nil {
		return 0, err
	}
	return countVouches(response.Header), nil
}
