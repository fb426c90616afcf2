package archive

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/curiocloud/hoptrace/internal/storage/store/layout"
	"github.com/curiocloud/hoptrace/internal/storage/store/migrate"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// BackupPrefixBytes is the length of a prefix of a backup that suffices for CheckBackupSuccession.
const BackupPrefixBytes = 1 << 20

// ErrSuccessionUnknown is returned by CheckBackupSuccession for an existing backup of 0.2.0 or earlier whose tags precede those of
// the replacement. It has no further data unless the cluster was rolled back, which it cannot show.
var ErrSuccessionUnknown = errors.New("it is a backup of an earlier release, which the cluster has no record of")

var errNotSucceeded = errors.New("this cluster has no record of that backup, so it may have data that a restore or a rollback has lost; restore it, or move it away")

// backupOutline is the start of a backup.
type backupOutline struct {
	// reader is positioned after the outline. The caller must close its decompressor.
	reader *backupReader
	ranges layout.TagRanges
	// manifest is nil in a backup of version 1.
	manifest *pb.BackupArchive
	// hasData is unset if the backup ends after the manifest.
	hasData bool
}

// CheckBackupSuccession returns an error if the backup existing may have data that the cluster of the backup replacement
// never had, or if later backups might not succeed replacement. It returns nil if existing has no data, or does not start as a
// backup that this release can read.
func CheckBackupSuccession(existing, replacement io.Reader) error {
	earlier, err := readBackupOutline(existing)
	if errors.Is(err, ErrInvalidBackup) {
		return nil
	} else if err != nil {
		return err
	}
	defer earlier.reader.decompressor.Close()
	if !earlier.hasData {
		return nil
	}
	later, err := readBackupOutline(replacement)
	if err != nil {
		return fmt.Errorf("check the new backup: %w", err)
	}
	defer later.reader.decompressor.Close()
	index := slices.IndexFunc(later.ranges, func(tags layout.TagRange) bool { return tags.Start == earlier.ranges.GetCurrent().Start })
	if index < 0 {
		return errors.New("it is a backup of another cluster, from which this one was not restored; restore it, or move it away")
	}
	if err = earlier.checkAncestry(later, index); !errors.Is(err, errNotSucceeded) && later.manifest.GetIsUnrecorded() {
		return errors.New("the store did not accept the write that records the new backup; check `hoptrace status`, and repeat the command")
	}
	return err
}

// checkAncestry returns nil if the cluster of later has had the content of o. rangeIndex is that of o's lifetime in later.ranges.
func (o *backupOutline) checkAncestry(later *backupOutline, rangeIndex int) error {
	id, isRestored := o.manifest.GetBackupId(), rangeIndex < len(later.ranges)-1
	if id == 0 && isRestored {
		id = o.readDerivedID()
	}
	switch end, laterEnd := o.ranges.GetCurrent().End, later.ranges[rangeIndex].End; {
	case slices.Contains(later.manifest.GetEarlierBackupIds(), id):
		return nil
	case o.manifest.GetBackupId() != 0 || laterEnd < end:
		return errNotSucceeded
	case laterEnd == end && isRestored:
		if len(later.manifest.GetEarlierBackupIds()) == 0 { // A restore by 0.2.0 does not record its backup.
			return ErrSuccessionUnknown
		}
		return errNotSucceeded
	case later.manifest.GetBackupId() == 0: // A controller of 0.2.0 records no backup, so each of its backups would be kept.
		return nil
	}
	return ErrSuccessionUnknown
}

// readDerivedID reads the rest of the backup, and returns the result of migrate.DeriveBackupID, or 0 if it is truncated or corrupt.
func (o *backupOutline) readDerivedID() uint64 {
	for o.reader.trailer == nil {
		if _, err := o.reader.readRecord(); err != nil && !errors.Is(err, io.EOF) {
			return 0
		}
	}
	return migrate.DeriveBackupID(o.reader.trailer)
}

func readBackupOutline(input io.Reader) (*backupOutline, error) {
	reader, err := openBackup(input)
	if err != nil {
		return nil, err
	}
	record, err := reader.readRecord()
	outline := &backupOutline{reader: reader, ranges: layout.ConvertTagRanges(record.GetTagSpace())}
	if len(outline.ranges) == 0 {
		reader.decompressor.Close()
		if err == nil || errors.Is(err, io.EOF) {
			err = fmt.Errorf("%w: its first record has no tag ranges", ErrInvalidBackup)
		}
		return nil, err
	}
	if record, err = reader.readRecord(); record.GetArchive() != nil {
		outline.manifest = record.GetArchive()
		_, err = reader.readRecord()
	}
	outline.hasData = !errors.Is(err, io.EOF)
	return outline, nil
}
