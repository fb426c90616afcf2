package archive_test

import (
	"slices"
	"testing"

	"github.com/curiocloud/hoptrace/internal/storage/archive/index"
	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
	"github.com/curiocloud/hoptrace/mark"
)

func TestBackupHasTheTracesOnBothSidesOfATagSkip(t *testing.T) {
	t.Parallel()
	source := startNode(t)
	var tags []mark.Tag
	for range 3 {
		tags = slices.Insert(tags, 0, source.createTrace())
		source.store.NotePossibleRollback()
		source.store.DiscardTagBlock(t.Context())
	}
	if distance := tags[0] - tags[2]; distance < 1<<40 {
		t.Fatalf("the first and the last tag are %d apart, expected at least 2^40", distance)
	}
	testrequire.NoError(t, source.store.Checkpoint(t.Context()))
	restored := restoreIntoNewCluster(t, source.createBackup())
	added, _, err := restored.submitTrace(t.Context(), newSubmission("vm-1", "tenant-1", ""))
	testrequire.NoError(t, err)
	restored.requireListedTags(index.Query{}, slices.Insert(tags, 0, mark.Tag(added.GetTag()))...)
}
