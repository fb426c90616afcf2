package archive_test

import (
	"bytes"
	"errors"
	"os"
	"testing"
	"time"

	"github.com/curiocloud/hoptrace/internal/storage/archive"
	"github.com/curiocloud/hoptrace/internal/storage/store"
	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// hookedBuffer calls beforeFirstWrite before it accepts its first bytes.
type hookedBuffer struct {
	content          bytes.Buffer
	beforeFirstWrite func()
}

func (b *hookedBuffer) Write(content []byte) (int, error) {
	if b.content.Len() == 0 {
		b.beforeFirstWrite()
	}
	return b.content.Write(content)
}

func TestBackupHasTheUnexpiredTracesOfASegmentThatIsSplitMeanwhile(t *testing.T) {
	t.Parallel()
	const shortRetention = 10*time.Hour + 30*time.Minute
	for name, retention := range map[string]time.Duration{"first part expires": shortRetention, "only its evidence expires": 100 * time.Hour} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startCluster(t, 2, archive.Config{Interval: 20 * time.Millisecond})
			archiver, source := cluster.nodes[0], cluster.nodes[1]
			var traces []*pb.Trace
			for hours := range 16 {
				verdictTime := time.Now().Add(time.Duration(hours-16) * time.Hour)
				traces = append(traces, archiver.finishTraceAt(verdictTime, verdictTime))
				archiver.restartAfter(time.Hour)
			}
			source.waitUntil("the segments are merged", func() bool { return source.GetStatus().GetSegmentCount() == 1 && len(source.listSegmentFiles()) == 1 })
			mergedPaths := append(archiver.listSegmentFiles(), source.listSegmentFiles()...)
			backup := &hookedBuffer{beforeFirstWrite: func() {
				archiver.stop()
				archiver.config.Retention, archiver.config.EvidenceRetention = retention, shortRetention
				archiver.start()
				source.waitUntil("6 traces or their evidence have expired", func() bool {
					// One read decides both, because the trace may expire between two.
					trace, err := source.GetTrace(t.Context(), mark.Tag(traces[5].GetTag()), true)
					if errors.Is(err, store.ErrNotFound) {
						return true
					}
					testrequire.NoError(t, err)
					return trace.GetEvidenceExpired()
				})
				for _, path := range mergedPaths {
					source.waitUntil("the merged segment is removed", func() bool {
						_, err := os.Stat(path)
						return os.IsNotExist(err)
					})
				}
			}}
			testrequire.NoError(t, source.Backup(t.Context(), backup))
			restored := restoreIntoNewCluster(t, backup.content.Bytes())
			if retention == shortRetention {
				traces = traces[6:]
			} else {
				for _, trace := range traces[:6] {
					trace.Evidence, trace.EvidenceExpired = nil, true
				}
			}
			restored.checkTraces(traces)
		})
	}
}
