package archive

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/curiocloud/hoptrace/internal/storage/store/kv"
	"github.com/curiocloud/hoptrace/internal/storage/store/layout"
	"github.com/curiocloud/hoptrace/internal/storage/store/migrate"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// Each backup has a random ID, which the store records at a revision after that of the backup's content. A store that has the
// ID has therefore had that content: a rollback to before the content also removes the ID, and no later event repeats it.
const (
	// maxBackupHistoryLength keeps the history within a half of BackupPrefixBytes.
	maxBackupHistoryLength = 1 << 16
	// backupRecordingTimeout outlasts an election. Under etcd's space alarm, the write only times out.
	backupRecordingTimeout = 10 * time.Second
)

// identifyBackup sets the IDs in the manifest of a backup of revision. A store that refuses writes can still be backed up.
func (a *Archive) identifyBackup(ctx context.Context, revision int64, manifest *pb.BackupArchive) error {
	response, err := a.store.Read(ctx, clientv3.OpGet(layout.BackupHistoryKey, kv.AtRevision(revision)...))
	if err != nil {
		return err
	}
	stored := kv.GetKeyValue(response.Responses[0])
	manifest.BackupId, manifest.EarlierBackupIds = 1+rand.Uint64N(math.MaxUint64), layout.DecodeIDs(stored.GetValue())
	writeContext, cancel := context.WithTimeout(ctx, backupRecordingTimeout)
	defer cancel()
	for history := manifest.GetEarlierBackupIds(); !slices.Contains(history, manifest.GetBackupId()); history = layout.DecodeIDs(stored.GetValue()) {
		result, err := a.store.WriteIf(writeContext, kv.BulkWrite, []clientv3.Cmp{kv.CompareUnchanged(layout.BackupHistoryKey, stored.GetModRevision())},
			[]clientv3.Op{clientv3.OpPut(layout.BackupHistoryKey, encodeBackupHistory(history, manifest.GetBackupId()))}, clientv3.OpGet(layout.BackupHistoryKey))
		if err != nil {
			a.logger.Warn("the store has not recorded the ID of a backup, which therefore replaces no file", "error", err)
			manifest.IsUnrecorded = true
			return ctx.Err()
		}
		if result.GetSucceeded() {
			break
		}
		stored = kv.GetKeyValue(result.Responses[0])
	}
	return nil
}

// encodeBackupHistory returns the value of layout.BackupHistoryKey with latestID added. It omits the oldest IDs beyond the limit.
func encodeBackupHistory(earlierIDs []uint64, latestID uint64) string {
	history := append(slices.Clip(earlierIDs), latestID)
	return layout.EncodeIDs(history[max(len(history)-maxBackupHistoryLength, 0):])
}

// encodeRestoredHistory returns the value of layout.BackupHistoryKey after a restore. manifest is nil in a backup of version 1.
func encodeRestoredHistory(manifest *pb.BackupArchive, trailer *pb.BackupRecord) string {
	switch {
	case manifest.GetBackupId() == 0:
		return encodeBackupHistory(nil, migrate.DeriveBackupID(trailer))
	case trailer.GetIsIncomplete(): // The earlier backups may have the only copy of what it omits.
		return encodeBackupHistory(nil, manifest.GetBackupId())
	}
	return encodeBackupHistory(manifest.GetEarlierBackupIds(), manifest.GetBackupId())
}
