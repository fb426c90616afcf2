// Package migrate converts the stores and the backups of earlier releases. No other package knows their format versions.
//
// A store of format 2 (0.1.0) or 3 (0.2.0) is converted in one small write before it serves. AddMissingChecksums and
// RemoveObsoleteKeys do the rest while it serves. A backup of version 1 is converted record by record as it is read.
package migrate

import (
	"context"
	"errors"
	"fmt"
	"log/slog"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/curiocloud/hoptrace/internal/storage/store/kv"
	"github.com/curiocloud/hoptrace/internal/storage/store/layout"
)

// StoreConverter implements kv.Converter.
type StoreConverter struct{ Logger *slog.Logger }

// CanConvert accepts formats 2 and 3, and an unfinished restore by a release with one of them.
func (StoreConverter) CanConvert(root kv.RootValues) bool {
	format := string(root.Format.GetValue())
	return format == "2" || format == "3" || (isRestoring(root) && root.ChecksumStart == nil)
}

func isRestoring(root kv.RootValues) bool {
	return errors.Is(kv.CheckFormat(root.Format.GetValue()), kv.ErrRestoreIncomplete)
}

// Convert leaves the values that are older than layout.ChecksumStartKey without a checksum; see AddMissingChecksums.
func (c StoreConverter) Convert(ctx context.Context, db *kv.DB, root kv.RootValues) error {
	nextFormat := layout.FormatVersion
	if isRestoring(root) {
		nextFormat = layout.RestoringFormatPrefix // The new value stops the restore of the earlier release.
	}
	conditions := []clientv3.Cmp{kv.CompareUnchanged(layout.FormatKey, root.Format.ModRevision)}
	operations := []clientv3.Op{
		clientv3.OpPut(layout.FormatKey, nextFormat), clientv3.OpPut(layout.ChecksumStartKey, ""), layout.NewPrefixRange(layout.DataPrefix + "collector/").NewDelete(),
	}
	for index, key := range []string{layout.TagSpaceKey, layout.ArchiveHeadKey, layout.RemovedPositionKey} {
		stored := root.Compared[index]
		conditions = append(conditions, kv.CompareUnchanged(key, stored.GetModRevision()))
		if stored != nil {
			operations = append(operations, clientv3.OpPut(key, string(stored.Value)))
		}
	}
	if err := c.executeDespiteSpaceAlarm(ctx, db, clientv3.OpTxn(conditions, operations, nil)); err != nil {
		return fmt.Errorf("upgrade the stored format from %s to %s: %w", root.Format.Value, layout.FormatVersion, err)
	}
	return nil
}

// executeDespiteSpaceAlarm executes the small write that converts the store. A leader of release 0.2.0 has no headroom
// above the quota, so it never clears its alarm, and an upgraded follower could not start to serve.
func (c StoreConverter) executeDespiteSpaceAlarm(ctx context.Context, db *kv.DB, operation clientv3.Op) error {
	for {
		attemptContext, cancel := context.WithTimeout(ctx, kv.OutageTimeout)
		if err := db.ClearSpaceAlarms(attemptContext); err != nil {
			c.Logger.Warn("the conversion of the store waits for etcd's space alarm to end", "error", err)
		}
		_, err := db.Execute(attemptContext, kv.BulkWrite, operation)
		cancel()
		if !errors.Is(err, context.DeadlineExceeded) || ctx.Err() != nil {
			return err
		}
	}
}
