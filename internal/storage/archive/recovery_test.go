package archive_test

import (
	"bytes"
	"errors"
	"os"
	"testing"

	"github.com/curiocloud/hoptrace/internal/storage/archive"
	"github.com/curiocloud/hoptrace/internal/storage/store"
	"github.com/curiocloud/hoptrace/internal/storage/store/storetest"
	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
)

func TestRestoreIsRefusedWhileAControllerDoesNotAnswer(t *testing.T) {
	t.Parallel()
	original := startNode(t)
	backup := original.createBackup()
	traces := original.finishTraces(5)
	original.waitUntilArchived()
	original.stop()
	replacement := newCluster(t, storetest.NewConfig(t), 3, archive.Config{})
	s, holder := replacement.nodes[0], replacement.nodes[2]
	testrequire.NoError(t, os.CopyFS(holder.getSegmentDirectory(), os.DirFS(original.getSegmentDirectory())))
	s.start()
	replacement.nodes[1].start()
	if result, err := s.Restore(t.Context(), bytes.NewReader(backup)); !errors.Is(err, store.ErrUnavailable) {
		t.Fatalf("%d traces were recovered with error %v, expected ErrUnavailable", result.GetRecoveredTraceCount(), err)
	}
	s.waitUntilArchived() // The refusal has left the store serving.
	holder.start()
	s.restoreBackup(backup)
	s.waitUntilArchived()
	s.checkTraces(traces)
}
