package archive

import (
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/curiocloud/hoptrace/internal/storage/store"
	"github.com/curiocloud/hoptrace/internal/storage/store/kv"
	"github.com/curiocloud/hoptrace/internal/storage/store/layout"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// ErrNotEmpty is returned by Restore for a store that is in use.
var ErrNotEmpty = errors.New("the store has traces or an inventory; restore into an empty store")

var errRestoreReplaced = errors.New("another restore has taken over the store")

// Restore loads a backup into a store that has no traces and no inventory, or whose last restore did not finish.
// Nothing is served from its first write until it has verified the checksum; if it fails in between, it must be run
// again. It also takes the traces that the backup lacks, or has in an earlier state, from surviving segments.
// The other running traces end with restored_from_backup, and later tags are far above those of the backup.
func (a *Archive) Restore(ctx context.Context, input io.Reader) (*pb.RestoreResponse, error) {
	reader, err := openBackup(input)
	if err != nil {
		return nil, err
	}
	defer reader.decompressor.Close()
	first, err := reader.readRecord()
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	ranges := layout.ConvertTagRanges(first.GetTagSpace())
	if len(ranges) == 0 {
		return nil, fmt.Errorf("%w: its first record has no tag ranges", ErrInvalidBackup)
	}
	clockReading, err := a.advanceClock(ctx)
	if err != nil {
		return nil, err
	}
	session := &restoreSession{
		Archive: a, format: layout.RestoringFormatPrefix + cryptorand.Text(), version: (1+rand.Int64N(1<<30))<<layout.RestoreVersionShift + 1,
		storedTraces: map[mark.Tag]storedTrace{}, archivedTags: tagSet{}, result: &pb.RestoreResponse{}, clockReading: clockReading,
	}
	if current, _ := a.view.get(); current != nil {
		session.nodes = current.nodes
	}
	if err := session.begin(ctx, ranges); err != nil {
		return nil, err
	}
	if err = session.removeFailedAttempts(ctx, session.failedAttempts); err == nil {
		err = session.loadRecords(ctx, reader)
	}
	if err == nil {
		session.isVerified = true
		err = session.recoverTraces(ctx)
	}
	if err == nil {
		err = session.flushRemainder(ctx)
	}
	// After an error of finish, the restore may have taken effect, so its segments stay.
	if err == nil {
		err = session.finish(ctx)
	} else {
		session.discardSegments(ctx)
	}
	if err != nil {
		return nil, fmt.Errorf("%w; the store serves nothing until a restore succeeds", convertError(err))
	}
	a.store.DiscardTagBlock(ctx)
	return session.result, nil
}

// IsRestored reports whether the store is known to be the result of a Restore.
func (a *Archive) IsRestored() bool {
	current, _ := a.view.get()
	return current != nil && current.head.GetSourceArchiveId() != 0
}

type restoreSession struct {
	*Archive
	// format is the value of layout.FormatKey while this restore owns the store.
	format string
	// version is that of every active trace, and tagSpace the new value of layout.TagSpaceKey.
	version  int64
	tagSpace string
	head     *pb.ArchiveHead
	// backupHistory is the new value of layout.BackupHistoryKey.
	backupHistory string
	// inventoryValues are written last. Controllers follow that key, and would keep the buckets that it precedes as empty.
	inventoryValues []layout.KeyValue
	// clockReading dates the restored traces.
	clockReading store.ClockReading
	// isVerified is set once the checksum of the backup has matched.
	isVerified bool
	// storedTraces has each trace that the restore has put into etcd.
	storedTraces map[mark.Tag]storedTrace
	// archivedTags has those of the new archive, if there are survivors.
	archivedTags tagSet
	survivors    []*survivor
	result       *pb.RestoreResponse
	// nodes has the reports of this cluster's controllers. It is nil if they are unknown.
	nodes map[string]nodeReport
	// failedAttempts has the earlier restores into this store that did not finish.
	failedAttempts restoreAttempts
	// suspectAttempts also has those whose files do not confirm it.
	suspectAttempts restoreAttempts
	// hasSegments is set before the restore writes its first segment.
	hasSegments bool
	// writtenBytes is the size of the values that the restore has put into etcd.
	writtenBytes int64

	// pending and batch are written when they are full.
	pending      []clientv3.Op
	pendingBytes int
	batch        *batch
}

// begin stops the store from serving and clears it.
func (r *restoreSession) begin(ctx context.Context, ranges layout.TagRanges) error {
	response, err := r.store.Execute(ctx, kv.InteractiveRead, kv.NewTxn(clientv3.OpGet(layout.FormatKey), clientv3.OpGet(layout.RestoreAttemptsKey)))
	if err != nil {
		return err
	}
	format := kv.GetKeyValue(response.Responses[0])
	conditions := []clientv3.Cmp{kv.CompareUnchanged(layout.FormatKey, format.GetModRevision())}
	r.failedAttempts = decodeRestoreAttempts(kv.GetValue(response.Responses[1]))
	if err := kv.CheckFormat(format.GetValue()); err == nil {
		r.failedAttempts = r.failedAttempts.listFailed() // The latest has finished.
		// A comparison on a range reads all of it, so a store that is in use is refused by the cheaper check first.
		current, err := r.readView(ctx)
		if err != nil {
			return err
		}
		if current.traces.Len() > 0 || current.segments.Len() > 0 {
			return ErrNotEmpty
		}
		conditions = append(conditions, kv.CompareAbsent(layout.InventoryKey), kv.CompareAbsent(layout.TracePrefix).WithPrefix(), current.compareHead(),
			clientv3.Compare(clientv3.ModRevision(layout.LogPrefix), "<", current.revision+1).WithPrefix())
	} else if !errors.Is(err, kv.ErrRestoreIncomplete) {
		return err
	}
	// This precedes the first write, so that a controller that does not answer leaves the store unchanged.
	if r.survivors, err = r.listSurvivors(ctx); err != nil {
		return fmt.Errorf("look for surviving segments: %w", convertError(err))
	}
	r.suspectAttempts = slices.Clone(r.failedAttempts)
	r.failedAttempts = r.failedAttempts.selectUnverified(r.survivors)
	r.survivors = selectRelatedSurvivors(r.survivors, ranges)
	reads := append(layout.NewTagRangeReads(), clientv3.OpGet(layout.FormatKey))
	writes := []clientv3.Op{layout.NewPrefixRange(layout.DataPrefix).NewDelete(), layout.NewPrefixRange(layout.EnrolmentPrefix).NewDelete(), clientv3.OpPut(layout.FormatKey, r.format)}
	if response, err = r.store.Execute(ctx, kv.BulkWrite, kv.NewTxn(append([]clientv3.Op{clientv3.OpTxn(conditions, writes, nil)}, reads...)...)); err != nil {
		return err
	}
	if format := string(kv.GetValue(response.Responses[len(reads)])); format == layout.FormatVersion {
		return ErrNotEmpty
	} else if format != r.format {
		return errRestoreReplaced
	}
	if r.config.CompactsHistory { // The keys of an earlier attempt take their space until then.
		if err := r.store.Compact(ctx, response.Header.Revision); err != nil {
			return err
		}
	}
	usedRanges, err := layout.DecodeTagRanges(response.Responses[1:])
	if err != nil {
		return err
	}
	lifetimes, usedEnd := addLifetimes(ranges, r.survivors)
	r.tagSpace = layout.EncodeNewTagSpace(lifetimes, max(usedEnd, usedRanges.GetCurrent().End), time.Now())
	var space pb.StoredTagSpace
	err = layout.DecodeMessage([]byte(r.tagSpace), &space)
	r.head = &pb.ArchiveHead{ArchiveId: space.GetBase(), SourceArchiveId: uint64(ranges.GetCurrent().Start)}
	for _, earlier := range ranges[:len(ranges)-1] {
		r.head.EarlierArchiveIds = append(r.head.EarlierArchiveIds, uint64(earlier.Start))
	}
	return err
}

func (r *restoreSession) loadRecords(ctx context.Context, reader *backupReader) error {
	var manifest *pb.BackupArchive
	for isFirst := true; ; isFirst = false {
		record, err := reader.readRecord()
		if err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		if source := record.GetArchive().GetHead(); isFirst && record.GetArchive() != nil {
			r.head.ExpiredTime, r.head.MinExpiredTag, r.head.MaxExpiredTag = source.GetExpiredTime(), source.GetMinExpiredTag(), source.GetMaxExpiredTag()
			if r.checkOtherBuckets(source) != nil {
				r.result.Warnings = append(r.result.Warnings, fmt.Sprintf("the backup's cluster kept segments in %s, which this controller does not read; later traces that are only there are missing",
					strings.Join(source.GetBucketUrls(), " or ")))
			}
			manifest = record.GetArchive()
			r.warnOfAbsentControllers(manifest.GetControllerNames())
			continue
		}
		if record == nil {
			r.backupHistory = encodeRestoredHistory(manifest, reader.trailer)
			return r.flushOperations(ctx)
		}
		if err := r.loadRecord(ctx, record); err != nil {
			return err
		}
	}
}

func (r *restoreSession) warnOfAbsentControllers(names []string) {
	names = slices.DeleteFunc(names, func(name string) bool { return name == r.config.Name || r.nodes[name].ArchiveNode != nil })
	if len(names) > 0 {
		r.result.Warnings = append(r.result.Warnings, fmt.Sprintf(
			"the backup's cluster kept segments on %s, from which this cluster has no report; later traces that are only on the disk of a controller outside this cluster are missing", strings.Join(names, ", ")))
	}
}

func (r *restoreSession) loadRecord(ctx context.Context, record *pb.BackupRecord) error {
	switch content := record.GetContent().(type) {
	case *pb.BackupRecord_Inventory:
		r.inventoryValues = store.ListInventoryValues(content.Inventory)
		return nil
	case *pb.BackupRecord_Value:
		return r.loadValue(ctx, string(content.Value.GetKey()), content.Value.GetValue())
	case *pb.BackupRecord_Archived:
		return r.appendRecord(ctx, store.Record{Trace: content.Archived.GetTrace(), Evidence: content.Archived.GetEvidence()}, content.Archived.GetAge())
	}
	return fmt.Errorf("%w: it has an unexpected record of type %T", ErrInvalidBackup, record.GetContent())
}

// loadValue stores a damaged value as it is.
func (r *restoreSession) loadValue(ctx context.Context, key string, value []byte) error {
	switch hasPrefix := func(prefix string) bool { return strings.HasPrefix(key, prefix) && len(key) >= len(prefix)+8 }; {
	case len(key)+len(value) > kv.MaxWriteBytes+kv.BulkWriteBytes:
		return fmt.Errorf("%w: the value of key %.60q has %d bytes, which is more than etcd stores", ErrInvalidBackup, key, len(value))
	case hasPrefix(layout.TracePrefix), hasPrefix(layout.VerdictPrefix), hasPrefix(layout.LatePrefix):
		r.noteStoredValue(key, value)
	case hasPrefix(layout.ActivePrefix):
		if active, err := layout.ActiveValue(value).Decode(); err == nil {
			return r.loadActiveTrace(ctx, key, active)
		}
	case !hasPrefix(layout.EvidencePrefix) && !hasPrefix(layout.BucketPrefix) && !strings.HasPrefix(key, layout.EnrolmentPrefix):
		return fmt.Errorf("%w: it has the unexpected key %.60q", ErrInvalidBackup, key)
	}
	return r.putValues(ctx, layout.KeyValue{Key: key, Value: string(value)})
}

func (r *restoreSession) loadActiveTrace(ctx context.Context, key string, active *pb.StoredActiveTrace) error {
	if active.State == nil {
		active.State = &pb.TraceState{}
	}
	if !active.State.Decided {
		active.State.RequestedEnd = pb.EndCause_restored_from_backup
	}
	value, err := layout.EncodeActiveValue(r.version, active)
	if err != nil {
		return err
	}
	return r.putValues(ctx, layout.KeyValue{Key: key, Value: string(value)})
}

func (r *restoreSession) putValues(ctx context.Context, values ...layout.KeyValue) error {
	operations, byteCount := kv.NewPuts(values)
	return r.addOperations(ctx, byteCount, operations...)
}

func (r *restoreSession) addOperations(ctx context.Context, byteCount int, operations ...clientv3.Op) (err error) {
	if r.pendingBytes+byteCount > kv.BulkWriteBytes || len(r.pending) >= 16*kv.MaxNestedOperationCount {
		err = r.flushOperations(ctx)
	}
	r.pending, r.pendingBytes = append(r.pending, operations...), r.pendingBytes+byteCount
	return err
}

// flushOperations changes the format key with each write, so that a late copy cannot put back what a later write deleted.
func (r *restoreSession) flushOperations(ctx context.Context) error {
	previous := r.format
	r.format = layout.RestoringFormatPrefix + cryptorand.Text()
	operations := append(kv.NestOperations(r.pending), clientv3.OpPut(layout.FormatKey, r.format))
	earlierBytes, byteCount := r.writtenBytes, int64(r.pendingBytes)
	r.pending, r.pendingBytes, r.writtenBytes = nil, 0, earlierBytes+byteCount
	// A write that etcd refuses under its alarm only times out, so the space is checked before each attempt.
	for {
		if err := r.store.CheckLimit(ctx, earlierBytes, byteCount); err != nil {
			return err
		}
		attemptContext, cancel := context.WithTimeout(ctx, kv.OutageTimeout)
		response, err := r.store.Execute(attemptContext, kv.BulkWrite,
			clientv3.OpTxn([]clientv3.Cmp{kv.CompareValue(layout.FormatKey, previous)}, operations, []clientv3.Op{clientv3.OpGet(layout.FormatKey)}))
		cancel()
		if err == nil && !response.Succeeded && string(kv.GetValue(response.Responses[0])) != r.format {
			return errRestoreReplaced
		}
		if !errors.Is(err, context.DeadlineExceeded) || ctx.Err() != nil {
			return err
		}
	}
}

// appendRecord archives a trace that is at least ageMilliseconds old.
func (r *restoreSession) appendRecord(ctx context.Context, record store.Record, ageMilliseconds int64) error {
	retentionStart := r.clockReading.Convert(time.Now()) - max(ageMilliseconds, 0)
	if len(r.survivors) > 0 {
		r.archivedTags.add(record.Trace.GetTag())
	}
	if r.batch != nil && r.batch.add(record, retentionStart) {
		return nil
	}
	if err := r.flushBatch(ctx); err != nil {
		return err
	}
	r.batch = r.newBatch(r.head)
	r.batch.add(record, retentionStart)
	return nil
}

func (r *restoreSession) flushBatch(ctx context.Context) error {
	if r.batch == nil {
		return nil
	}
	r.batch.info.IsUnverified, r.hasSegments = !r.isVerified, true
	file, err := r.batch.encode()
	if err == nil {
		err = file.put(ctx, r.config.Objects)
	}
	if err != nil {
		return err
	}
	r.batch, r.head.EndPosition, r.head.TagChain = nil, file.info.GetEndPosition(), file.info.GetTagChain()
	r.recordBucket(r.head)
	put := newSegmentPut(file.info)
	return r.addOperations(ctx, len(put.ValueBytes()), put)
}

func (r *restoreSession) flushRemainder(ctx context.Context) error {
	if err := r.flushBatch(ctx); err != nil {
		return err
	}
	return r.flushOperations(ctx)
}

func (r *restoreSession) finish(ctx context.Context) error {
	r.head.RestoredEndPosition = r.head.GetEndPosition()
	writes := append(newManifestPuts(r.head), clientv3.OpPut(layout.TagSpaceKey, r.tagSpace), clientv3.OpDelete(layout.TagCounterKey), clientv3.OpDelete(layout.TagSkipKey),
		clientv3.OpPut(layout.BackupHistoryKey, r.backupHistory), clientv3.OpPut(layout.FormatKey, layout.FormatVersion))
	inventoryPuts, _ := kv.NewPuts(r.inventoryValues)
	writes = append(writes, inventoryPuts...)
	for _, name := range r.config.WebhookCursorNames {
		writes = append(writes, clientv3.OpPut(layout.WebhookPrefix+name, layout.RestoredWebhookCursor))
	}
	response, err := r.store.Execute(ctx, kv.BulkWrite,
		clientv3.OpTxn([]clientv3.Cmp{kv.CompareValue(layout.FormatKey, r.format)}, writes, []clientv3.Op{clientv3.OpGet(layout.TagSpaceKey)}))
	if err == nil && !response.Succeeded && string(kv.GetValue(response.Responses[0])) != r.tagSpace {
		return errRestoreReplaced
	}
	return err
}
