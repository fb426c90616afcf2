package migrate

import (
	"encoding/binary"
	"fmt"

	"github.com/curiocloud/hoptrace/internal/storage/store/layout"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// The first bytes of a backup. All headers have the same length.
const (
	BackupHeader = "hoptrace backup 2\n"
	// A backup with firstBackupHeader has no archive, and has each trace in a pb.BackupTrace.
	firstBackupHeader = "hoptrace backup 1\n"
)

// CheckBackupHeader returns nil if a backup that starts with header can be restored.
func CheckBackupHeader(header string) error {
	if header != BackupHeader && header != firstBackupHeader {
		return fmt.Errorf("it starts with %q, expected %q or %q", header, BackupHeader, firstBackupHeader)
	}
	return nil
}

// ConvertBackupRecord returns the records that a backup of the current version has for record. There is at least one.
func ConvertBackupRecord(record *pb.BackupRecord) ([]*pb.BackupRecord, error) {
	trace := record.GetTrace()
	if trace == nil {
		return []*pb.BackupRecord{record}, nil
	}
	newRecord := func(prefix string, value []byte) *pb.BackupRecord {
		key := layout.FormatTagKey(prefix, mark.Tag(trace.GetTag()))
		return &pb.BackupRecord{Content: &pb.BackupRecord_Value{Value: &pb.BackupValue{Key: []byte(key), Value: value}}}
	}
	records := []*pb.BackupRecord{newRecord(layout.TracePrefix, []byte(layout.EncodeMessage(trace.GetTrace())))}
	if trace.GetVerdict() != nil {
		records = append(records, newRecord(layout.VerdictPrefix, []byte(layout.EncodeMessage(trace.GetVerdict()))))
	}
	if trace.GetActive() != nil {
		value, err := layout.EncodeActiveValue(1, trace.GetActive()) // A restore replaces the version.
		if err != nil {
			return nil, err
		}
		records = append(records, newRecord(layout.ActivePrefix, value))
	}
	return records, nil
}

// DeriveBackupID returns an ID for a backup of 0.2.0 or earlier, which has none, from the verified checksum in its trailer.
func DeriveBackupID(trailer *pb.BackupRecord) uint64 {
	return binary.BigEndian.Uint64(trailer.GetSha256())
}
