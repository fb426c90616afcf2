package archive_test

import (
	"bytes"
	"testing"

	"github.com/curiocloud/hoptrace/internal/archive"
	"github.com/curiocloud/hoptrace/internal/store/layout"
)

func TestBackupSucceedsOnlyThoseOfItsOwnHistory(t *testing.T) {
	t.Parallel()
	s := startNode(t)
	s.finishTraces(1)
	first := s.createBackup()
	s.finishTraces(6 * layout.TagBlockSize)
	second := s.createBackup()
	if len(second) <= archive.BackupPrefixBytes {
		t.Fatalf("the backup has %d bytes, expected over %d", len(second), archive.BackupPrefixBytes)
	}
	restored := restoreIntoNewCluster(t, first).createBackup()
	for name, test := range map[string]struct {
		existing, replacement []byte
		isAllowed             bool
	}{
		"same cluster":                    {first, second[:archive.BackupPrefixBytes], true},
		"restored from it":                {first, restored, true},
		"restored from an earlier backup": {second, restored, false},
		"source of the restored cluster":  {restored, second, false},
		"truncated, of another cluster":   {second[:len(second)/2], startNode(t).createBackup(), false},
	} {
		if err := archive.CheckBackupSuccession(bytes.NewReader(test.existing), bytes.NewReader(test.replacement)); (err == nil) != test.isAllowed {
			t.Errorf("%s: error = %v, expected isAllowed = %t", name, err, test.isAllowed)
		}
	}
}
