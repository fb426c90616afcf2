package archive

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/klauspost/compress/zstd"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/curiocloud/hoptrace/internal/storage/archive/segment"
	"github.com/curiocloud/hoptrace/internal/storage/store"
	"github.com/curiocloud/hoptrace/internal/storage/store/kv"
	"github.com/curiocloud/hoptrace/internal/storage/store/layout"
	"github.com/curiocloud/hoptrace/internal/storage/store/migrate"
	"github.com/curiocloud/hoptrace/internal/util/contexttime"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// ErrIncompleteBackup is returned by Backup after it has written a valid backup that lacks damaged data.
var ErrIncompleteBackup = errors.New("the backup is incomplete")

var errLossUnconfirmed = errors.New("the loss of a block is not confirmed yet")

// Backup writes the traces, the inventory and the enrolments as they are at one revision. If it has to omit what has no intact copy, it
// writes the rest and returns ErrIncompleteBackup. After any other error, output holds a backup that Restore rejects.
func (a *Archive) Backup(ctx context.Context, output io.Writer) error {
	current, err := a.readView(ctx)
	if err == nil { // Just after a start the clock has not been read, and every trace would have the age 0.
		err = a.clock.Observe(ctx)
	}
	if err == nil {
		_, err = io.WriteString(output, migrate.BackupHeader)
	}
	if err != nil {
		return fmt.Errorf("back up: %w", err)
	}
	compressor, err := zstd.NewWriter(output, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(2))
	if err != nil {
		return err
	}
	checksum := sha256.New()
	writer := &backupWriter{Archive: a, view: current, output: io.MultiWriter(compressor, checksum)}
	if err = writer.writeStore(ctx); errors.Is(err, rpctypes.ErrCompacted) {
		err = fmt.Errorf("etcd compacted revision %d before its content was sent; use a faster connection, or raise --store-history or the quota: %w", current.revision, err)
	}
	if err == nil {
		err = writer.writeArchive(ctx)
	}
	if err == nil {
		err = writer.writeRecord(&pb.BackupRecord{Content: &pb.BackupRecord_Sha256{Sha256: checksum.Sum(nil)}, IsIncomplete: writer.checkComplete() != nil})
	}
	if err = errors.Join(err, compressor.Close()); err != nil {
		return fmt.Errorf("back up: %w", convertError(err))
	}
	return writer.checkComplete()
}

type backupWriter struct {
	*Archive
	view   *view
	output io.Writer

	omittedTraceCount, omittedEvidenceCount, lostValueCount uint64
	isInventoryOmitted                                      bool
}

func (w *backupWriter) writeRecord(record *pb.BackupRecord) error {
	_, err := protodelim.MarshalTo(w.output, record)
	return err
}

func (w *backupWriter) writeValue(entry *mvccpb.KeyValue) error {
	if string(entry.Value) == layout.LostValue {
		w.lostValueCount++
	}
	return w.writeRecord(&pb.BackupRecord{Content: &pb.BackupRecord_Value{Value: &pb.BackupValue{Key: entry.Key, Value: entry.Value}}})
}

// writeStore copies the values of traces without decoding them, so that a damaged one cannot stop it.
func (w *backupWriter) writeStore(ctx context.Context) error {
	revision := w.view.revision
	defer w.store.PinRevision(revision)()
	snapshot, err := w.store.ReadSnapshot(ctx, revision)
	if err != nil {
		return err
	}
	ranges, err := snapshot.ReadTagRanges(ctx)
	if err != nil {
		return err
	}
	manifest := &pb.BackupArchive{Head: w.view.head, EndPosition: w.view.removedPosition}
	for _, name := range w.listLiveNodes(w.view) {
		if w.view.nodes[name].GetHasLocalSegments() {
			manifest.ControllerNames = append(manifest.ControllerNames, name)
		}
	}
	if err := w.identifyBackup(ctx, revision, manifest); err != nil {
		return err
	}
	if err := errors.Join(
		w.writeRecord(&pb.BackupRecord{Content: &pb.BackupRecord_TagSpace{TagSpace: ranges.ToMessage()}}),
		w.writeRecord(&pb.BackupRecord{Content: &pb.BackupRecord_Archive{Archive: manifest}}),
		w.writeInventory(ctx),
		w.store.ScanRange(ctx, layout.NewPrefixRange(layout.EnrolmentPrefix), revision, w.writeValue),
	); err != nil {
		return err
	}
	return snapshot.ScanValues(ctx, []string{layout.VerdictPrefix, layout.ActivePrefix, layout.EvidencePrefix, layout.LatePrefix}, w.writeValue)
}

func (w *backupWriter) writeInventory(ctx context.Context) error {
	response, err := w.store.Read(ctx, clientv3.OpGet(layout.InventoryKey, kv.AtRevision(w.view.revision)...))
	if err != nil || kv.GetKeyValue(response.Responses[0]) == nil {
		return err
	}
	head := &pb.StoredInventory{}
	if err := layout.DecodeMessage(kv.GetValue(response.Responses[0]), head); err != nil {
		w.logger.Error("the inventory is damaged, and is left out of the backup", "error", err)
		w.isInventoryOmitted = true
		return nil
	}
	if err := w.writeRecord(&pb.BackupRecord{Content: &pb.BackupRecord_Inventory{Inventory: head}}); err != nil {
		return err
	}
	return w.store.ScanRange(ctx, layout.NewPrefixRange(layout.BucketPrefix+layout.EncodeUint64(head.GetGeneration())), w.view.revision, w.writeValue)
}

// writeArchive writes the traces that writeStore did not find. Positions never change, so it needs no old revision.
// It omits traces only after confirmLoss.
func (w *backupWriter) writeArchive(ctx context.Context) error {
	nextPosition := w.view.head.GetStartPosition()
	writePart := func(reader *segment.Reader, first, end uint64) error {
		return scanRecords(ctx, reader, first, end, func(position uint64, record store.Record) error {
			if position < nextPosition { // The part is being repeated.
				return nil
			}
			if record.Evidence == lostEvidence {
				if err := w.checkLoss(ctx, w.view, reader.Info()); err != nil {
					return err
				}
				if w.confirmLoss() != nil {
					return errLossUnconfirmed
				}
				w.omittedEvidenceCount++
			}
			nextPosition = position + 1
			age := max(w.computeCutoff(reader.Info(), 0)-getRetentionStart(record.Trace, reader.Info()), 0)
			return w.writeRecord(&pb.BackupRecord{Content: &pb.BackupRecord_Archived{Archived: &pb.BackupArchivedTrace{Trace: record.Trace, Evidence: record.Evidence, Age: &age}}})
		})
	}
	omitPart := func(first, end uint64) error {
		if first = max(first, nextPosition); first >= end {
			return nil
		}
		if w.confirmLoss() != nil {
			return errLossUnconfirmed
		}
		w.logger.Error("traces without an intact copy are left out of the backup", "first_position", first, "trace_count", end-first)
		w.omittedTraceCount, nextPosition = w.omittedTraceCount+end-first, end
		return nil
	}
	for {
		if err := w.scanPositions(ctx, w.view, nextPosition, w.view.removedPosition, writePart, omitPart); !errors.Is(err, errLossUnconfirmed) {
			return err
		}
		if contexttime.Sleep(ctx, w.config.Interval); ctx.Err() != nil {
			return ctx.Err()
		}
	}
}

// checkComplete returns ErrIncompleteBackup with what was omitted, or nil.
func (w *backupWriter) checkComplete() error {
	var omissions []string
	if w.omittedTraceCount > 0 {
		omissions = append(omissions, fmt.Sprintf("%d traces", w.omittedTraceCount))
	}
	if w.omittedEvidenceCount > 0 {
		omissions = append(omissions, fmt.Sprintf("the evidence of %d traces", w.omittedEvidenceCount))
	}
	if w.lostValueCount > 0 {
		omissions = append(omissions, fmt.Sprintf("%d values of traces, of the inventory or of enrolments", w.lostValueCount))
	}
	if w.isInventoryOmitted {
		omissions = append(omissions, "the inventory")
	}
	if len(omissions) == 0 {
		return nil
	}
	return fmt.Errorf("%w: it lacks %s, of which no intact copy was found", ErrIncompleteBackup, strings.Join(omissions, " and "))
}
