package archive

import (
	"context"
	"errors"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/curiocloud/hoptrace/internal/storage/archive/objects"
	"github.com/curiocloud/hoptrace/internal/storage/archive/segment"
	"github.com/curiocloud/hoptrace/internal/storage/store/kv"
	"github.com/curiocloud/hoptrace/internal/storage/store/layout"
	"github.com/curiocloud/hoptrace/internal/util/contexttime"
)

// A restore waits up to cleanupIntervalCount intervals for the other controllers to remove the segments of failed ones.
const cleanupIntervalCount = 30

// restoreAttempts has the archive IDs of the failed restores into this store, and last that of the latest restore. One that
// has recorded its own failure is both.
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

func (r restoreAttempts) encode() string { return layout.EncodeIDs(r) }

// decodeRestoreAttempts takes the value of layout.RestoreAttemptsKey.
func decodeRestoreAttempts(value []byte) restoreAttempts { return layout.DecodeIDs(value) }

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
	r.pending = append(r.pending, clientv3.OpPut(layout.RestoreAttemptsKey, append(slices.Clone(failed), r.head.GetArchiveId()).encode()))
	if err := r.flushOperations(ctx); err != nil || len(failed) == 0 {
		return err
	}
	if err := r.sweepAttempts(ctx, failed); err != nil {
		return err
	}
	return r.waitForSweeps(ctx, failed)
}

// discardSegments removes the segments of this restore, which must not have called finish. Only this process knows that for
// certain: to a later restore, the store may have been emptied or rolled back, and a verified segment may be of one that finished.
func (r *restoreSession) discardSegments(ctx context.Context) {
	if !r.hasSegments {
		return
	}
	// The caller may have left.
	cleanupContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), stepTimeout)
	defer cancel()
	own := restoreAttempts{r.head.GetArchiveId()}
	err := errors.Join(r.sweepAttempts(cleanupContext, own), r.recordFailure(cleanupContext))
	if err == nil {
		err = r.waitForSweeps(ctx, own)
	}
	if err != nil && ctx.Err() == nil {
		r.logger.Warn("cannot remove the segments of a failed restore", "error", err)
	}
}

// isDiscarded reports whether an earlier restore into this store has removed its file called name since this one listed it.
// Such a file had only copies.
func (r *restoreSession) isDiscarded(ctx context.Context, name string) bool {
	if !r.suspectAttempts.hasFile(name) {
		return false
	}
	files, err := r.files.List(ctx)
	return err == nil && !slices.ContainsFunc(files, func(file objects.Object) bool { return file.Name == name })
}

// recordFailure makes the other controllers remove the segments of this restore, unless a later one has taken over.
func (r *restoreSession) recordFailure(ctx context.Context) error {
	response, err := r.store.Execute(ctx, kv.InteractiveRead, kv.NewTxn(clientv3.OpGet(layout.RestoreAttemptsKey)))
	if err != nil {
		return err
	}
	stored := kv.GetKeyValue(response.Responses[0])
	attempts := decodeRestoreAttempts(stored.GetValue())
	if len(attempts) == 0 || attempts[len(attempts)-1] != r.head.GetArchiveId() {
		return nil
	}
	_, err = r.store.Execute(ctx, kv.InteractiveWrite, clientv3.OpTxn([]clientv3.Cmp{kv.CompareUnchanged(layout.RestoreAttemptsKey, stored.GetModRevision())},
		[]clientv3.Op{clientv3.OpPut(layout.RestoreAttemptsKey, append(attempts, r.head.GetArchiveId()).encode())}, nil))
	return err
}

// sweepAttempts removes the segments of failed from this controller's disk and the bucket.
func (r *restoreSession) sweepAttempts(ctx context.Context, failed restoreAttempts) (err error) {
	for _, location := range r.listLocations() {
		err = errors.Join(err, location.sweep(ctx, failed.hasFile))
	}
	return err
}

// waitForSweeps returns when no controller has a segment of failed, or after cleanupIntervalCount intervals.
func (r *restoreSession) waitForSweeps(ctx context.Context, failed restoreAttempts) error {
	for range cleanupIntervalCount {
		files, err := r.files.List(ctx)
		if err != nil || !slices.ContainsFunc(files, func(file objects.Object) bool { return failed.hasFile(file.Name) }) {
			return err
		}
		contexttime.Sleep(ctx, r.config.Interval)
	}
	return nil
}
