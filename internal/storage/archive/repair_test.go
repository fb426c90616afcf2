package archive_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/internal/storage/archive"
	"github.com/curiocloud/hoptrace/internal/storage/archive/archivetest"
	"github.com/curiocloud/hoptrace/internal/storage/archive/buckettest"
	"github.com/curiocloud/hoptrace/internal/storage/archive/index"
	"github.com/curiocloud/hoptrace/internal/storage/archive/objects"
	"github.com/curiocloud/hoptrace/internal/storage/store"
	"github.com/curiocloud/hoptrace/internal/storage/store/layout"
	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func changeFile(t testing.TB, path string, change func([]byte) []byte) {
	content, err := os.ReadFile(path)
	testrequire.NoError(t, err)
	testrequire.NoError(t, os.WriteFile(path, change(content), 0o600))
}

func flipByteAt(divisor int) func([]byte) []byte {
	return func(content []byte) []byte {
		if len(content) > 0 {
			content[len(content)/divisor] ^= 1
		}
		return content
	}
}

func (c *testCluster) restartAll(change func()) {
	for _, node := range c.nodes {
		node.stop()
	}
	change()
	for _, node := range c.nodes {
		node.start()
	}
}

// hasSameFiles reports whether n has every segment of other, with the same content.
func (n *testNode) hasSameFiles(other *testNode) bool {
	for _, path := range other.listSegmentFiles() {
		expected, _ := os.ReadFile(path) // A file that has just been merged away differs, until the next call.
		if actual, err := os.ReadFile(filepath.Join(n.getSegmentDirectory(), filepath.Base(path))); err != nil || !bytes.Equal(actual, expected) {
			return false
		}
	}
	return true
}

func TestOneDamagedDiskIsRepaired(t *testing.T) {
	t.Parallel()
	changeAll := func(pattern string, change func([]byte) []byte) func(*testNode, string) {
		return func(node *testNode, _ string) {
			paths, _ := filepath.Glob(filepath.Join(node.config.Directory, pattern)) // The patterns are valid.
			for _, path := range paths {
				changeFile(node.t, path, change)
			}
		}
	}
	for name, damage := range map[string]func(node *testNode, oldDirectory string){
		"lost": func(node *testNode, _ string) { testrequire.NoError(node.t, os.RemoveAll(node.config.Directory)) },
		"old": func(node *testNode, oldDirectory string) {
			testrequire.NoError(node.t, errors.Join(os.RemoveAll(node.config.Directory), os.Rename(oldDirectory, node.config.Directory)))
		},
		"corrupt segments":   changeAll("segments/*", flipByteAt(2)),
		"truncated segments": changeAll("segments/*", func(content []byte) []byte { return content[:len(content)/2] }),
		"corrupt index":      changeAll("index/*", flipByteAt(3)),
		"zeroed index":       changeAll("index/*", func(content []byte) []byte { return make([]byte, len(content)) }),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startCluster(t, 3, archive.Config{})
			victim, writer, oldDirectory := cluster.nodes[0], cluster.nodes[1], filepath.Join(t.TempDir(), "old")
			traces := writer.finishTraces(50)
			cluster.checkConverged(traces)
			victim.stop()
			testrequire.NoError(t, os.CopyFS(oldDirectory, os.DirFS(victim.config.Directory)))
			victim.start()
			traces = append(traces, writer.finishTraces(50)...)
			cluster.checkConverged(traces)
			victim.stop()
			damage(victim, oldDirectory)
			victim.start()
			// No request reads the copies first. An index may fail a request when it finds its damage, but gives no wrong answer.
			victim.waitUntil("the copies are intact", func() bool { return victim.hasSameFiles(writer) })
			victim.waitUntil("the index answers", func() bool {
				listed, _, err := victim.ListTraces(t.Context(), archive.Query{Limit: 1000})
				_, incidentErr := victim.ListIncidents(t.Context(), time.Time{}, nil, 1)
				if err == nil && len(listed) != len(traces) || err != nil && !errors.Is(err, store.ErrUnavailable) {
					t.Fatalf("the list has %d traces with error %v, expected %d or ErrUnavailable", len(listed), err, len(traces))
				}
				return err == nil && incidentErr == nil
			})
			cluster.checkConverged(traces)
		})
	}
}

// slowPeers delays every response of n to the other controllers.
func (n *testNode) slowPeers(delay time.Duration) {
	n.handlerMutex.Lock()
	defer n.handlerMutex.Unlock()
	handler := n.handler
	n.handler = http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		time.Sleep(delay)
		handler.ServeHTTP(writer, request)
	})
}

// replaceDisks empties the disk of each controller as soon as the previous one is ready.
func (c *testCluster) replaceDisks() {
	for _, node := range c.nodes {
		node.slowPeers(100 * time.Millisecond)
	}
	for _, node := range c.nodes {
		node.stop()
		testrequire.NoError(c.t, os.RemoveAll(node.getSegmentDirectory()))
		node.start()
		node.slowPeers(100 * time.Millisecond)
		node.waitUntil(node.config.Name+" is ready", func() bool { return node.CheckReady(c.t.Context()) == nil })
	}
}

func TestRollingDiskReplacementLosesNothing(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3, archive.Config{})
	var traces []*pb.Trace
	for range 4 {
		traces = append(traces, cluster.nodes[0].finishTraces(10)...)
		cluster.checkConverged(traces)
	}
	cluster.replaceDisks()
	cluster.nodes[0].checkTraces(traces)
	cluster.checkConverged(traces)
}

func TestRollingDiskReplacementKeepsTheIntactBlocksOfALostSegment(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3, archive.Config{})
	s := cluster.nodes[0]
	traces := s.finishTraces(1)
	cluster.checkConverged(traces)
	cluster.restartAll(func() {
		for _, node := range cluster.nodes {
			changeFile(t, node.listSegmentFiles()[0], flipByteAt(2)) // In the evidence, which is most of the file.
		}
	})
	cluster.replaceDisks()
	if trace, err := s.GetTrace(t.Context(), mark.Tag(traces[0].GetTag()), false); !proto.Equal(trace.GetVerdict(), traces[0].GetVerdict()) {
		t.Errorf("trace = %v with error %v, expected the verdict of %v", trace, err, traces[0])
	}
	s.waitUntil("the status shows the loss", func() bool { return s.GetStatus().GetLostSegmentCount() == 1 })
}

// blockedBucket stores nothing while isBlocked is set.
type blockedBucket struct {
	objects.Store
	isBlocked *atomic.Bool
}

func (b blockedBucket) Put(ctx context.Context, name string, content io.ReaderAt, size int64) error {
	if b.isBlocked.Load() {
		return objects.ErrUnavailable
	}
	return b.Store.Put(ctx, name, content, size)
}

func TestAnEmptyDiskIsNotReadyUntilTheOthersHaveUploaded(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3, archive.Config{})
	s := cluster.nodes[0]
	traces := s.finishTraces(5)
	cluster.checkConverged(traces)
	bucket := blockedBucket{archivetest.GetObjects(t), &atomic.Bool{}}
	bucket.isBlocked.Store(true)
	cluster.restartAll(func() {
		for _, node := range cluster.nodes {
			node.config.Objects = bucket
		}
	})
	s.waitUntil("a controller that uploads cannot be removed", func() bool {
		return strings.Contains(fmt.Sprint(s.CheckRemoval(t.Context(), "c1")), "uploading")
	})
	s.stop()
	testrequire.NoError(t, os.RemoveAll(s.config.Directory))
	s.start()
	// A loss would be confirmed after 60 intervals.
	ctx, cancel := context.WithTimeout(t.Context(), 100*archivetest.Interval)
	defer cancel()
	for ctx.Err() == nil {
		if s.CheckReady(ctx) == nil {
			t.Fatal("the controller is ready, expected it to wait for the upload")
		}
	}
	bucket.isBlocked.Store(false)
	s.waitUntilArchived()
	s.checkTraces(traces)
}

func TestAnEmptyDiskIsNotReadyWhileTheUploadersAreSilent(t *testing.T) {
	t.Parallel()
	const interval = 100 * time.Millisecond
	cluster := startCluster(t, 3, archive.Config{Interval: interval})
	s := cluster.nodes[0]
	cluster.checkConverged(s.finishTraces(5))
	bucket := blockedBucket{archivetest.GetObjects(t), &atomic.Bool{}}
	bucket.isBlocked.Store(true)
	cluster.restartAll(func() {
		testrequire.NoError(t, os.RemoveAll(s.config.Directory))
		for _, node := range cluster.nodes {
			node.config.Objects = bucket
		}
	})
	s.waitUntil("the controller waits for the upload", func() bool { return strings.Contains(fmt.Sprint(s.CheckReady(t.Context())), "to upload") })
	cluster.nodes[1].stopArchive()
	cluster.nodes[2].stopArchive()
	// Their reports are live for 5 intervals, and a loss would be confirmed after 60.
	ctx, cancel := context.WithTimeout(t.Context(), 15*interval)
	defer cancel()
	for ctx.Err() == nil {
		if s.CheckReady(ctx) == nil {
			t.Fatal("the controller is ready, expected it to wait for the upload")
		}
	}
}

func TestFullDisks(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3, archive.Config{})
	writer := cluster.nodes[2]
	setFull := func(node *testNode, isFull bool) {
		node.stop()
		if node.config.MinFreeBytes = 0; isFull {
			node.config.MinFreeBytes = math.MaxInt64
		}
		node.start()
	}
	setFull(cluster.nodes[0], true)
	traces := writer.finishTraces(20)
	writer.waitUntilArchived()
	writer.checkTraces(traces)
	if _, _, err := cluster.nodes[0].submitTrace(t.Context(), newSubmission("vm-1", "tenant-1", traces[0].GetRequest().GetNote())); !errors.Is(err, store.ErrUnavailable) {
		t.Errorf("a controller that cannot index: error = %v, expected ErrUnavailable", err)
	}
	writer.waitUntil("one full disk refuses nothing, and keeps the others from being removed", func() bool {
		return writer.CheckSpace() == nil && writer.CheckRemoval(t.Context(), "c0") == nil && writer.CheckRemoval(t.Context(), "c1") != nil
	})

	setFull(cluster.nodes[1], true)
	writer.waitUntil("new traces are refused", func() bool { return writer.CheckSpace() != nil })
	traces = append(traces, writer.finishTraces(20)...)
	writer.waitUntil("the status shows the stall", func() bool {
		status := writer.GetStatus()
		return status.GetWaitingTraceCount() == 20 && len(status.GetNodes()) == 3 && strings.Contains(status.GetNodes()[2].GetError(), "free bytes")
	})
	if count := cluster.countKeys(layout.TracePrefix); count != 20 {
		t.Errorf("%d traces are in etcd, expected the 20 that no majority has", count)
	}
	writer.checkTraces(traces)

	setFull(cluster.nodes[0], false)
	setFull(cluster.nodes[1], false)
	writer.waitUntil("new traces are accepted", func() bool { return writer.CheckSpace() == nil })
	cluster.checkConverged(traces)
}

func TestASegmentWithoutAnyCopyIsReportedAndBlocksNothing(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3, archive.Config{Interval: 20 * time.Millisecond})
	s := cluster.nodes[1]
	lost := s.finishTraces(1)
	cluster.checkConverged(lost)
	path := s.listSegmentFiles()[0]
	content, err := os.ReadFile(path)
	testrequire.NoError(t, err)
	cluster.restartAll(func() {
		for _, node := range cluster.nodes {
			testrequire.NoError(t, os.RemoveAll(node.config.Directory))
		}
	})
	s.waitUntilArchived()
	cluster.hasDamage = true
	var traces []*pb.Trace
	s.waitUntil("the other segments are merged", func() bool {
		traces = append(traces, s.finishTraces(1)...)
		return cluster.readHead().GetRewriteCount() > 0
	})
	s.waitUntil("the status shows the loss", func() bool { return s.GetStatus().GetLostSegmentCount() == 1 })
	if _, err := s.GetTrace(t.Context(), mark.Tag(lost[0].GetTag()), false); !errors.Is(err, store.ErrDamaged) {
		t.Errorf("error = %v, expected ErrDamaged", err)
	}
	s.checkTraces(traces)
	restoreIntoNewCluster(t, s.createIncompleteBackup("lacks 1 traces")).checkTraces(traces)

	testrequire.NoError(t, os.WriteFile(path, content, 0o600))
	for _, node := range cluster.nodes {
		node.waitUntil("the copy is found", func() bool {
			_, err := node.GetTrace(t.Context(), mark.Tag(lost[0].GetTag()), false)
			return err == nil && node.GetStatus().GetLostSegmentCount() == 0
		})
	}
	cluster.checkConverged(append(traces, lost...))
}

func TestAnIndexOfAnotherHistoryIsRebuilt(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 1, archive.Config{})
	s, otherIndex := cluster.nodes[0], filepath.Join(t.TempDir(), "index")
	traces := s.finishTraces(5)
	cluster.checkConverged(traces)
	rollBack := cluster.saveManifest()
	s.finishTraces(5)
	s.waitUntilArchived()
	// etcd is rolled back, and other traces take the same positions while this index is away.
	cluster.restartAll(func() {
		rollBack()
		testrequire.NoError(t, os.Rename(filepath.Join(s.config.Directory, "index"), otherIndex))
		// A sweep keeps the segments of the other history.
		isListed := cluster.listManifestNames()
		moveAway(t, slices.DeleteFunc(s.listSegmentFiles(), func(path string) bool { return isListed[filepath.Base(path)] })...)
	})
	traces = append(traces, s.finishTraces(7)...)
	s.waitUntilArchived()
	cluster.restartAll(func() {
		testrequire.NoError(t, errors.Join(os.RemoveAll(filepath.Join(s.config.Directory, "index")), os.Rename(otherIndex, filepath.Join(s.config.Directory, "index"))))
	})
	cluster.checkConverged(traces)
}

func TestVersionedBucketKeepsOnlyTheSegmentsOfTheManifest(t *testing.T) {
	t.Parallel()
	server, err := buckettest.Start(t.Context(), t.TempDir())
	if errors.Is(err, exec.ErrNotFound) {
		t.Skip(err)
	}
	testrequire.NoError(t, err)
	t.Cleanup(server.Stop)
	testrequire.NoError(t, server.EnableVersioning(t.Context()))
	bucket, err := objects.NewBucket(server.Config)
	testrequire.NoError(t, err)
	cluster := startCluster(t, 1, archive.Config{Interval: 20 * time.Millisecond, Objects: bucket})
	s := cluster.nodes[0]
	traces := s.finishTraces(2)
	s.waitUntilArchived()
	firstName := slices.Collect(maps.Keys(cluster.listManifestNames()))[0]
	s.waitUntil("the first segment is merged", func() bool {
		traces = append(traces, s.finishTraces(2)...)
		return !slices.Contains(slices.Collect(maps.Keys(cluster.listManifestNames())), firstName)
	})
	hasOnlyListedVersions := func() bool {
		names, err := server.ListVersions(t.Context())
		return err == nil && slices.Equal(slices.Compact(names), slices.Sorted(maps.Keys(cluster.listManifestNames())))
	}
	s.waitUntil("the merged segments are erased", hasOnlyListedVersions)
	// Release 0.3.0 left each removed segment like this.
	testrequire.NoError(t, errors.Join(bucket.Put(t.Context(), firstName, strings.NewReader("data"), 4), server.HideObject(t.Context(), firstName)))
	s.waitUntil("the hidden segment is erased", hasOnlyListedVersions)
	s.checkTraces(traces)
}

func TestSegmentsMoveToABucketAndSurviveThere(t *testing.T) {
	t.Parallel()
	server, err := buckettest.Start(t.Context(), t.TempDir())
	if errors.Is(err, exec.ErrNotFound) {
		t.Skip(err)
	}
	testrequire.NoError(t, err)
	t.Cleanup(server.Stop)
	bucket, err := objects.NewBucket(server.Config)
	testrequire.NoError(t, err)
	cluster := startCluster(t, 3, archive.Config{Interval: 20 * time.Millisecond})
	s := cluster.nodes[1]
	traces := s.finishTraces(30)
	cluster.checkConverged(traces)
	backup := s.createBackup()
	cluster.restartAll(func() {
		for _, node := range cluster.nodes {
			node.config.Objects = bucket
		}
	})
	s.waitUntilArchived()
	s.waitUntil("segments are merged, and only those of the manifest are left", func() bool {
		if cluster.readHead().GetRewriteCount() == 0 {
			traces = append(traces, s.finishTraces(2)...)
			return false
		}
		files, err := bucket.List(t.Context())
		return err == nil && len(files) == len(cluster.listManifestNames()) && len(s.listSegmentFiles()) == 0
	})
	s.waitUntilArchived()
	cluster.restartAll(func() { testrequire.NoError(t, os.RemoveAll(s.config.Directory)) })
	s.waitUntilArchived()
	s.checkTraces(traces)

	replacement := startCluster(t, 1, archive.Config{Objects: bucket}).nodes[0]
	if count := replacement.restoreBackup(backup); count != len(traces)-30 {
		t.Errorf("%d traces were recovered, expected %d", count, len(traces)-30)
	}
	replacement.waitUntilArchived()
	replacement.checkTraces(traces)
	replacement.requireListedTags(index.Query{RunningOnly: true})
}
