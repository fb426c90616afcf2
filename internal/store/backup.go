package store

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"

	"github.com/klauspost/compress/zstd"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/curiocloud/hoptrace/internal/store/kv"
	"github.com/curiocloud/hoptrace/internal/store/layout"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// A backup is backupHeader and then a Zstandard stream of length-prefixed pb.BackupRecord messages.
const backupHeader = "hoptrace backup 1\n"

// Backup writes the traces and the inventory as they are at one revision. It fails if etcd compacts that revision
// first. After an error, output holds a backup that Restore rejects.
func (s *Store) Backup(ctx context.Context, output io.Writer) error {
	ranges, revision, err := s.readTagRanges(ctx)
	if err != nil {
		return fmt.Errorf("back up: %w", err)
	}
	if _, err := io.WriteString(output, backupHeader); err != nil {
		return fmt.Errorf("back up: %w", err)
	}
	compressor, err := zstd.NewWriter(output, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1))
	if err != nil {
		return err
	}
	checksum := sha256.New()
	writer := &backupWriter{store: s, revision: revision, output: io.MultiWriter(compressor, checksum)}
	err = writer.writeRecord(&pb.BackupRecord{Content: &pb.BackupRecord_TagSpace{TagSpace: ranges.ToMessage()}})
	if err == nil {
		err = writer.writeInventory(ctx)
	}
	if err == nil {
		err = s.scanTraces(ctx, ranges, revision, writer.writeTraces)
	}
	if err == nil {
		err = writer.writeRecord(&pb.BackupRecord{Content: &pb.BackupRecord_Sha256{Sha256: checksum.Sum(nil)}})
	}
	if errors.Is(err, rpctypes.ErrCompacted) {
		return fmt.Errorf("back up: etcd compacted revision %d before the backup ended; keep a longer history: %w", revision, err)
	}
	if err = errors.Join(err, compressor.Close()); err != nil {
		return fmt.Errorf("back up: %w", err)
	}
	return nil
}

type backupWriter struct {
	store    *Store
	revision int64
	output   io.Writer
}

func (w *backupWriter) writeRecord(record *pb.BackupRecord) error {
	_, err := protodelim.MarshalTo(w.output, record)
	return err
}

func (w *backupWriter) writeValues(ctx context.Context, keys layout.KeyRange) error {
	return w.store.ScanRange(ctx, keys, w.revision, func(entry *mvccpb.KeyValue) error {
		return w.writeRecord(&pb.BackupRecord{Content: &pb.BackupRecord_Value{Value: &pb.BackupValue{Key: entry.Key, Value: entry.Value}}})
	})
}

func (w *backupWriter) writeInventory(ctx context.Context) error {
	response, err := w.store.Read(ctx, clientv3.OpGet(layout.InventoryKey, kv.AtRevision(w.revision)...))
	if err != nil || kv.GetKeyValue(response.Responses[0]) == nil {
		return err
	}
	head := &pb.StoredInventory{}
	if err := layout.DecodeMessage(kv.GetValue(response.Responses[0]), head); err != nil {
		return err
	}
	if err := w.writeRecord(&pb.BackupRecord{Content: &pb.BackupRecord_Inventory{Inventory: head}}); err != nil {
		return err
	}
	return w.writeValues(ctx, layout.NewPrefixRange(layout.BucketPrefix+layout.EncodeUint64(head.GetGeneration())))
}

// writeTraces writes traces, which are a page of scanTraces.
func (w *backupWriter) writeTraces(ctx context.Context, window layout.TagRange, traces []*mvccpb.KeyValue) error {
	verdicts, err := w.store.readWindow(ctx, layout.VerdictPrefix, window, w.revision)
	if err != nil {
		return err
	}
	actives, err := w.store.readWindow(ctx, layout.ActivePrefix, window, w.revision)
	if err != nil {
		return err
	}
	for _, entry := range traces {
		tag := layout.ParseTagKey(entry.Key)
		record, err := decodeBackupTrace(tag, entry.Value, verdicts[tag], actives[tag])
		if err != nil {
			return err
		}
		if err := w.writeRecord(&pb.BackupRecord{Content: &pb.BackupRecord_Trace{Trace: record}}); err != nil {
			return err
		}
	}
	if err := w.writeValues(ctx, layout.NewTagRange(layout.EvidencePrefix, window)); err != nil {
		return err
	}
	return w.writeValues(ctx, layout.NewTagRange(layout.LatePrefix, window))
}

// decodeBackupTrace decodes the values of one trace. verdict and active are nil if absent.
func decodeBackupTrace(tag mark.Tag, trace, verdict []byte, active layout.ActiveValue) (*pb.BackupTrace, error) {
	record := &pb.BackupTrace{Tag: uint64(tag), Trace: &pb.StoredTrace{}}
	err := layout.DecodeMessage(trace, record.Trace)
	if err == nil && verdict != nil {
		record.Verdict = &pb.StoredVerdict{}
		err = layout.DecodeMessage(verdict, record.Verdict)
	}
	if err == nil && active != nil {
		record.Active, err = active.Decode()
	}
	if err != nil {
		return nil, fmt.Errorf("trace %s: %w", FormatTraceID(tag), err)
	}
	return record, nil
}

// listPermanentValues returns the values of record that stay until retention, apart from late records.
func listPermanentValues(record *pb.BackupTrace) ([]layout.KeyValue, error) {
	tag := mark.Tag(record.GetTag())
	values := layout.ListTraceValues(tag, record.GetTrace())
	if record.GetVerdict() == nil {
		return values, nil
	}
	var verdict pb.Verdict
	if err := layout.DecompressMessage(record.GetVerdict().GetVerdict(), &verdict); err != nil {
		return nil, fmt.Errorf("trace %s: %w", FormatTraceID(tag), err)
	}
	return append(values, layout.ListVerdictValues(tag, record.GetTrace().GetTenant(), record.GetVerdict(), &verdict)...), nil
}
