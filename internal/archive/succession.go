package archive

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/curiocloud/hoptrace/internal/store/layout"
)

// BackupPrefixBytes is the length of a prefix of a backup that suffices for CheckBackupSuccession.
const BackupPrefixBytes = 1 << 20

// CheckBackupSuccession returns an error if the backup existing may have data that the cluster of the backup replacement
// never had: it is of another cluster, or later than the backup from which that cluster was restored. It returns nil if
// existing has no data, or does not start as a backup that this release can read.
func CheckBackupSuccession(existing, replacement io.Reader) error {
	existingRanges, hasData, err := readBackupOutline(existing)
	if errors.Is(err, ErrInvalidBackup) || err == nil && !hasData {
		return nil
	} else if err != nil {
		return err
	}
	ranges, _, err := readBackupOutline(replacement)
	if err != nil {
		return fmt.Errorf("check the new backup: %w", err)
	}
	lifetime := existingRanges.GetCurrent()
	switch index := slices.IndexFunc(ranges, func(tags layout.TagRange) bool { return tags.Start == lifetime.Start }); {
	case index < 0:
		return errors.New("it is a backup of another cluster, from which this one was not restored; restore it, or move it away")
	case index < len(ranges)-1 && ranges[index].End < lifetime.End:
		return errors.New("it is later than the backup from which this cluster was restored; move it away")
	}
	return nil
}

// readBackupOutline returns the tag ranges of a backup. hasData is unset if it ends after those and the archive's head.
func readBackupOutline(input io.Reader) (ranges layout.TagRanges, hasData bool, err error) {
	reader, err := openBackup(input)
	if err != nil {
		return nil, false, err
	}
	defer reader.decompressor.Close()
	record, err := reader.readRecord()
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, false, err
	}
	if ranges = layout.ConvertTagRanges(record.GetTagSpace()); len(ranges) == 0 {
		return nil, false, fmt.Errorf("%w: its first record has no tag ranges", ErrInvalidBackup)
	}
	if record, err = reader.readRecord(); record.GetArchive() != nil {
		_, err = reader.readRecord()
	}
	return ranges, !errors.Is(err, io.EOF), nil
}
