package store

import (
	"bufio"
	"bytes"
	"context"
	cryptorand "crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/klauspost/compress/zstd"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/internal/store/kv"
	"github.com/curiocloud/hoptrace/internal/store/layout"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// Errors of Restore.
var (
	ErrNotEmpty      = errors.New("the store has traces or an inventory; restore into an empty store")
	ErrInvalidBackup = errors.New("invalid backup")
)

const (
	maxBackupRecordBytes = 4 * kv.MaxWriteBytes
	maxBackupWindowBytes = 64 << 20
)

// Restore loads a backup into a store that has no traces and no inventory, or whose last restore did not finish.
// Nothing is served from its first write until it has verified the checksum; if it fails in between, it must be run
// again. Later tags are far above those of the backup, and running traces end with restored_from_backup.
func (s *Store) Restore(ctx context.Context, input io.Reader) error {
	header := make([]byte, len(backupHeader))
	if size, err := io.ReadFull(input, header); string(header) != backupHeader {
		if err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, io.ErrUnexpectedEOF) {
			return fmt.Errorf("read the backup: %w", err)
		}
		return fmt.Errorf("%w: it starts with %q, expected %q", ErrInvalidBackup, header[:size], backupHeader)
	}
	decompressor, err := zstd.NewReader(input, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(maxBackupWindowBytes))
	if err != nil {
		return err
	}
	defer decompressor.Close()
	reader := &backupReader{input: bufio.NewReader(decompressor), checksum: sha256.New()}
	first, err := reader.readRecord()
	if err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	ranges := layout.ConvertTagRanges(first.GetTagSpace())
	if len(ranges) == 0 {
		return fmt.Errorf("%w: its first record has no tag ranges", ErrInvalidBackup)
	}
	session := &restoreSession{store: s, format: layout.RestoringFormatPrefix + cryptorand.Text()}
	usedEnd, err := session.begin(ctx)
	if err != nil {
		return err
	}
	if err = session.loadRecords(ctx, reader); err == nil {
		err = session.finish(ctx, layout.EncodeNewTagSpace(ranges, usedEnd, time.Now()))
	}
	if err != nil {
		return fmt.Errorf("%w; the store serves nothing until a restore succeeds", err)
	}
	s.discardTagBlock(ctx)
	return nil
}

type backupReader struct {
	input    *bufio.Reader
	checksum hash.Hash
}

// readRecord returns io.EOF after it has verified the checksum at the end.
func (r *backupReader) readRecord() (*pb.BackupRecord, error) {
	size, err := binary.ReadUvarint(r.input)
	if err == nil && size > maxBackupRecordBytes {
		err = fmt.Errorf("a record has %d bytes, expected at most %d", size, maxBackupRecordBytes)
	}
	var encoded []byte
	if err == nil {
		encoded = make([]byte, size)
		_, err = io.ReadFull(r.input, encoded)
	}
	record := &pb.BackupRecord{}
	if err == nil {
		err = proto.Unmarshal(encoded, record)
	}
	if err != nil { // The cause is not wrapped, because io.EOF here is not the end of a valid backup.
		return nil, fmt.Errorf("%w: it is truncated or corrupt: %s", ErrInvalidBackup, err.Error())
	}
	if record.GetSha256() == nil {
		r.checksum.Write(binary.AppendUvarint(nil, size))
		r.checksum.Write(encoded)
		return record, nil
	}
	if !bytes.Equal(record.GetSha256(), r.checksum.Sum(nil)) {
		return nil, fmt.Errorf("%w: its checksum does not match", ErrInvalidBackup)
	}
	if _, err := r.input.ReadByte(); !errors.Is(err, io.EOF) {
		return nil, fmt.Errorf("%w: it does not end after its checksum", ErrInvalidBackup)
	}
	return nil, io.EOF
}

type restoreSession struct {
	store *Store
	// format is the value of layout.FormatKey while this restore owns the store.
	format string
}

var errRestoreReplaced = errors.New("another restore has taken over the store")

// begin stops the store from serving and clears it. It returns the end of the tags that the store has reserved.
func (r *restoreSession) begin(ctx context.Context) (usedEnd mark.Tag, err error) {
	response, err := r.store.Execute(ctx, kv.InteractiveRead, kv.NewTxn(clientv3.OpGet(layout.FormatKey)))
	if err != nil {
		return 0, err
	}
	format := kv.GetKeyValue(response.Responses[0])
	conditions := []clientv3.Cmp{kv.CompareUnchanged(layout.FormatKey, format.GetModRevision())}
	if err := kv.CheckFormat(format.GetValue()); err == nil {
		// A comparison on a range reads all of it, so a store that is in use is refused by the cheaper check first.
		if err := r.store.checkEmpty(ctx); err != nil {
			return 0, err
		}
		conditions = append(conditions, kv.CompareAbsent(layout.InventoryKey), kv.CompareAbsent(layout.TracePrefix).WithPrefix())
	} else if !errors.Is(err, ErrRestoreIncomplete) {
		return 0, err
	}
	reads := append(layout.NewTagRangeReads(), clientv3.OpGet(layout.FormatKey))
	writes := []clientv3.Op{layout.NewPrefixRange(layout.DataPrefix).NewDelete(), clientv3.OpPut(layout.FormatKey, r.format)}
	if response, err = r.store.Execute(ctx, kv.BulkWrite, kv.NewTxn(append([]clientv3.Op{clientv3.OpTxn(conditions, writes, nil)}, reads...)...)); err != nil {
		return 0, err
	}
	switch string(kv.GetValue(response.Responses[3])) {
	case r.format:
		ranges, err := layout.DecodeTagRanges(response.Responses[1:])
		if err != nil {
			return 0, err
		}
		return ranges.GetCurrent().End, nil
	case layout.FormatVersion:
		return 0, ErrNotEmpty
	}
	return 0, errRestoreReplaced
}

func (s *Store) checkEmpty(ctx context.Context) error {
	current, err := s.ReadInventory(ctx)
	if err != nil {
		return err
	}
	traces, _, err := s.ListTraces(ctx, Query{Limit: 1})
	if err == nil && (current.headModRevision != 0 || len(traces) > 0) {
		return ErrNotEmpty
	}
	return err
}

func (r *restoreSession) loadRecords(ctx context.Context, reader *backupReader) error {
	writer := bulkWriter{send: func(operations []clientv3.Op) error {
		response, err := r.store.Execute(ctx, kv.BulkWrite,
			clientv3.OpTxn([]clientv3.Cmp{kv.CompareValue(layout.FormatKey, r.format)}, kv.NestOperations(operations), nil))
		if err == nil && !response.Succeeded {
			return errRestoreReplaced
		}
		return err
	}}
	version := (1+rand.Int64N(1<<30))<<layout.RestoreVersionShift + 1
	for {
		record, err := reader.readRecord()
		if errors.Is(err, io.EOF) {
			return writer.flush()
		}
		if err != nil {
			return err
		}
		values, err := listRestoredValues(record, version)
		if err != nil {
			return fmt.Errorf("%w: %w", ErrInvalidBackup, err)
		}
		if err := writer.addValues(values...); err != nil {
			return err
		}
	}
}

func listRestoredValues(record *pb.BackupRecord, version int64) ([]layout.KeyValue, error) {
	switch content := record.GetContent().(type) {
	case *pb.BackupRecord_Inventory:
		return []layout.KeyValue{
			{Key: layout.InventoryKey, Value: layout.EncodeMessage(content.Inventory)},
			{Key: layout.FormatGenerationKey(content.Inventory.GetGeneration()), Value: generationComplete},
		}, nil
	case *pb.BackupRecord_Value:
		key := string(content.Value.GetKey())
		if !hasAnyPrefix(content.Value.GetKey(), []string{layout.EvidencePrefix, layout.LatePrefix, layout.BucketPrefix}) {
			return nil, fmt.Errorf("it has the unexpected key %.60q", key)
		}
		return []layout.KeyValue{{Key: key, Value: string(content.Value.GetValue())}}, nil
	case *pb.BackupRecord_Trace:
		values, err := listPermanentValues(content.Trace)
		active := content.Trace.GetActive()
		if err != nil || active == nil {
			return values, err
		}
		if active.State == nil {
			active.State = &pb.TraceState{}
		}
		if !active.State.Decided {
			active.State.RequestedEnd = pb.EndCause_restored_from_backup
		}
		value, err := layout.EncodeActiveValue(version, active)
		return append(values, layout.KeyValue{Key: layout.FormatTagKey(layout.ActivePrefix, mark.Tag(content.Trace.GetTag())), Value: string(value)}), err
	}
	return nil, fmt.Errorf("it has an unexpected record of type %T", record.GetContent())
}

func (r *restoreSession) finish(ctx context.Context, tagSpace string) error {
	response, err := r.store.Execute(ctx, kv.BulkWrite, clientv3.OpTxn(
		[]clientv3.Cmp{kv.CompareValue(layout.FormatKey, r.format)},
		[]clientv3.Op{clientv3.OpPut(layout.TagSpaceKey, tagSpace), clientv3.OpDelete(layout.TagCounterKey), clientv3.OpPut(layout.FormatKey, layout.FormatVersion)},
		[]clientv3.Op{clientv3.OpGet(layout.TagSpaceKey)},
	))
	if err == nil && !response.Succeeded && string(kv.GetValue(response.Responses[0])) != tagSpace {
		return errRestoreReplaced
	}
	return err
}

func hasAnyPrefix(key []byte, prefixes []string) bool {
	return slices.ContainsFunc(prefixes, func(prefix string) bool { return bytes.HasPrefix(key, []byte(prefix)) })
}
