package archive

import (
	"context"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/curiocloud/hoptrace/internal/storage/store"
	"github.com/curiocloud/hoptrace/internal/storage/store/layout"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// AppendRecords archives records that were never in etcd. No finished trace may be in etcd meanwhile.
func (a *Archive) AppendRecords(ctx context.Context, records []store.Record) error {
	for len(records) > 0 {
		current, err := a.readView(ctx)
		if err != nil {
			return err
		}
		appended := a.newBatch(current.head)
		for len(records) > 0 && appended.add(records[0], getWallTime(records[0].Trace)) {
			records = records[1:]
		}
		file, err := appended.encode()
		if err == nil {
			err = file.put(ctx, a.config.Objects)
		}
		if err != nil {
			return err
		}
		if _, err := a.changeManifest(ctx, current, func(_ *view, head *pb.ArchiveHead) []clientv3.Op {
			head.EndPosition, head.TagChain = file.info.GetEndPosition(), file.info.GetTagChain()
			return []clientv3.Op{newSegmentPut(file.info), clientv3.OpPut(layout.RemovedPositionKey, layout.EncodeRemovedPosition(head.GetEndPosition(), head.GetArchiveId()))}
		}); err != nil {
			return err
		}
	}
	return nil
}

// MaxBackupHistoryLength is the number of backups that a store remembers.
const MaxBackupHistoryLength = maxBackupHistoryLength
