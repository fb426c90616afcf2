package archive

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash"
	"io"

	"github.com/klauspost/compress/zstd"
	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/internal/storage/store/migrate"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// ErrInvalidBackup is returned by Restore for input that is not a complete backup.
var ErrInvalidBackup = errors.New("invalid backup")

const (
	// maxBackupRecordBytes exceeds the largest evidence that the store decompresses.
	maxBackupRecordBytes = 512 << 20
	maxBackupWindowBytes = 64 << 20
)

// backupReader reads a backup: a header, and then a Zstandard stream of length-prefixed pb.BackupRecord messages.
type backupReader struct {
	decompressor *zstd.Decoder
	input        *bufio.Reader
	checksum     hash.Hash
	encoded      bytes.Buffer
	// converted has the records of the current version that readRecord has yet to return for the last stored one.
	converted []*pb.BackupRecord
	// trailer is the last record, once readRecord has returned io.EOF.
	trailer *pb.BackupRecord
}

// openBackup reads the header. The caller must close the decompressor.
func openBackup(input io.Reader) (*backupReader, error) {
	header := make([]byte, len(migrate.BackupHeader))
	size, err := io.ReadFull(input, header)
	if err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, io.ErrUnexpectedEOF) {
		return nil, fmt.Errorf("read the backup: %w", err)
	}
	if err := migrate.CheckBackupHeader(string(header[:size])); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidBackup, err)
	}
	decompressor, err := zstd.NewReader(input, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(maxBackupWindowBytes))
	if err != nil {
		return nil, err
	}
	return &backupReader{decompressor: decompressor, input: bufio.NewReader(decompressor), checksum: sha256.New()}, nil
}

// readRecord returns the next record as the current version has it, and io.EOF after it has verified the checksum at the end.
func (r *backupReader) readRecord() (*pb.BackupRecord, error) {
	if len(r.converted) == 0 {
		stored, err := r.readStoredRecord()
		if err != nil {
			return nil, err
		}
		if r.converted, err = migrate.ConvertBackupRecord(stored); err != nil {
			return nil, fmt.Errorf("%w: %w", ErrInvalidBackup, err)
		}
	}
	record := r.converted[0]
	r.converted = r.converted[1:]
	return record, nil
}

func (r *backupReader) readStoredRecord() (*pb.BackupRecord, error) {
	size, err := binary.ReadUvarint(r.input)
	if err == nil && size > maxBackupRecordBytes {
		err = fmt.Errorf("a record has %d bytes, expected at most %d", size, maxBackupRecordBytes)
	}
	if r.encoded.Reset(); err == nil {
		_, err = io.CopyN(&r.encoded, r.input, int64(size))
	}
	record := &pb.BackupRecord{}
	if err == nil {
		err = proto.Unmarshal(r.encoded.Bytes(), record)
	}
	if err != nil { // The cause is not wrapped, because io.EOF here is not the end of a valid backup.
		return nil, fmt.Errorf("%w: it is truncated or corrupt: %s", ErrInvalidBackup, err.Error())
	}
	if record.GetSha256() == nil {
		r.checksum.Write(binary.AppendUvarint(nil, size))
		r.checksum.Write(r.encoded.Bytes())
		return record, nil
	}
	if !bytes.Equal(record.GetSha256(), r.checksum.Sum(nil)) {
		return nil, fmt.Errorf("%w: its checksum does not match", ErrInvalidBackup)
	}
	if _, err := r.input.ReadByte(); !errors.Is(err, io.EOF) {
		return nil, fmt.Errorf("%w: it does not end after its checksum", ErrInvalidBackup)
	}
	r.trailer = record
	return nil, io.EOF
}
