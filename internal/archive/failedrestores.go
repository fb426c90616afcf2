package archive

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/curiocloud/hoptrace/internal/archive/objects"
	"github.com/curiocloud/hoptrace/internal/archive/segment"
	"github.com/curiocloud/hoptrace/internal/contexttime"
	"github.com/curiocloud/hoptrace/internal/store/kv"
	"github.com/curiocloud/hoptrace/internal/store/layout"
)

// A restore waits up to cleanupIntervalCount intervals for the other controllers to remove the segments of failed ones.
const cleanupIntervalCount = 30

// restoreAttempts has the archive IDs of the failed restores into this store, and last that of the latest restore.
type restoreAttempts []uint64

func (r restoreAttempts) listFailed() restoreAttempts { return r[:max(len(r)-1, 0)] }

// selectUnverified returns the attempts whose files confirm that they did not finish. A store that was rolled back may
// have forgotten that one did, and then archived further traces.
func (r restoreAttempts) selectUnverified(files []*survivor) restoreAttempts {
	return slices.DeleteFunc(r, func(archiveID uint64) bool {
		return slices.ContainsFunc(files, func(file *survivor) bool {
			return file.info.GetArchiveId() == archiveID && (file.isDamaged || file.isVerified())
		})
	})
}

func (r restoreAttempts) hasFile(name string) bool {
	named, isValid := segment.ParseName(name)
	return isValid && slices.Contains(r, named.GetArchiveId())
}

// decodeRestoreAttempts takes the value of layout.RestoreAttemptsKey.
func decodeRestoreAttempts(value []byte) (attempts restoreAttempts) {
	for string(value) != layout.LostValue && len(value) >= 8 {
		attempts, value = append(attempts, binary.BigEndian.Uint64(value)), value[8:]
	}
	return attempts
}

// runFailedRestoreSweeps needs no view, because it must also work during a restore.
func (a *Archive) runFailedRestoreSweeps(ctx context.Context, location fileLocation) {
	for !location.isBucket && contexttime.Sleep(ctx, diskSweepIntervalCount*a.config.Interval) {
		response, err := a.store.Execute(ctx, kv.BulkRead, kv.NewTxn(clientv3.OpGet(layout.RestoreAttemptsKey, clientv3.WithSerializable())))
		if err != nil { // The store logs its own outages.
			continue
		}
		if failed := decodeRestoreAttempts(kv.GetValue(response.Responses[0])).listFailed(); len(failed) > 0 {
			if err := location.sweep(ctx, failed.hasFile); err != nil {
				a.logger.Warn("cannot remove the segments of a failed restore", "error", err)
			}
		}
	}
}

// removeFailedAttempts records this restore, which must not have written a segment yet, and frees the space of failed.
func (r *restoreSession) removeFailedAttempts(ctx context.Context, failed restoreAttempts) error {
	var encoded []byte
	for _, archiveID := range append(slices.Clone(failed), r.head.GetArchiveId()) {
		encoded = binary.BigEndian.AppendUint64(encoded, archiveID)
	}
	r.pending = append(r.pending, clientv3.OpPut(layout.RestoreAttemptsKey, string(encoded)))
	err := r.flushOperations(ctx)
	if err != nil || len(failed) == 0 {
		return err
	}
	for _, location := range r.listLocations() {
		err = errors.Join(err, location.sweep(ctx, failed.hasFile))
	}
	for waitCount := 0; err == nil && waitCount < cleanupIntervalCount; waitCount++ {
		var files []objects.Object
		if files, err = r.files.List(ctx); !slices.ContainsFunc(files, func(file objects.Object) bool { return failed.hasFile(file.Name) }) {
			break
		}
		contexttime.Sleep(ctx, r.config.Interval)
	}
	return err
}
