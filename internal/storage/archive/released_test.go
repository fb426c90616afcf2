package archive_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/curiocloud/hoptrace/internal/storage/archive"
	"github.com/curiocloud/hoptrace/internal/storage/archive/index"
	"github.com/curiocloud/hoptrace/internal/storage/store/storetest"
	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// TestReleasedSegmentsAreRestored reads the files of a cluster of 35bfb27: segments has those that it archived after
// earlier-backup, and restored-segments those that its restore of that backup wrote. Never regenerate them.
func TestReleasedSegmentsAreRestored(t *testing.T) {
	t.Parallel()
	const directory, finishedCount = "testdata/backup-2-35bfb27", 18
	for _, name := range []string{"segments", "restored-segments"} {
		s := newCluster(t, storetest.NewConfig(t), 1, archive.Config{Retention: fixtureRetention}).nodes[0]
		testrequire.NoError(t, os.CopyFS(s.getSegmentDirectory(), os.DirFS(filepath.Join(directory, name))))
		s.start()
		if count := s.restoreBackup(readFixture(t, directory, "earlier-backup")); count != finishedCount || len(s.listTags(index.Query{}, 50)) != count {
			t.Errorf("%s: %d traces were recovered, expected %d in the list", name, count, finishedCount)
		}
		for line := range bytes.Lines(readFixture(t, directory, "traces.jsonl")) {
			expected := &pb.Trace{}
			if testrequire.NoError(t, protojson.Unmarshal(line, expected)); expected.GetAttachmentFinished() {
				checkRestoredTrace(t, s, expected)
			}
		}
	}
}
