package store

import (
	"context"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/curiocloud/hoptrace/internal/storage/store/kv"
	"github.com/curiocloud/hoptrace/internal/storage/store/layout"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// RemoveTraces removes tags, which the archive has, and changes the value of layout.RemovedPositionKey to nextPosition, if
// that is position. The condition keeps a late copy from removing a trace of a restored store. It returns the revision after the attempt.
func (s *Store) RemoveTraces(ctx context.Context, tags []mark.Tag, position, nextPosition string) (revision int64, err error) {
	removal := &pb.StoredRemoval{Tags: make([]uint64, len(tags))}
	for index, tag := range tags {
		removal.Tags[index] = uint64(tag)
	}
	request, err := newWrite(&pb.StoredCommand{Content: &pb.StoredCommand_Removal{Removal: removal}}, backgroundPriority)
	if err != nil {
		return 0, err
	}
	_, put := newEntryPut(request.encoded)
	response, err := s.Transact(ctx, kv.BulkWrite, clientv3.OpTxn(
		[]clientv3.Cmp{kv.CompareValue(layout.RemovedPositionKey, position)}, []clientv3.Op{put, clientv3.OpPut(layout.RemovedPositionKey, nextPosition)}, nil))
	if err != nil {
		return 0, err
	}
	return response.Header.Revision, nil
}
