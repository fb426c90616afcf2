package archive_test

import (
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/internal/storage/archive"
	"github.com/curiocloud/hoptrace/internal/storage/archive/index"
	"github.com/curiocloud/hoptrace/internal/storage/store"
	"github.com/curiocloud/hoptrace/internal/storage/store/kv"
	"github.com/curiocloud/hoptrace/internal/storage/store/layout"
	"github.com/curiocloud/hoptrace/internal/storage/store/storetest"
	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// finishTraceAt returns a finished trace that was submitted at submitTime and has its verdict at verdictTime.
func (n *testNode) finishTraceAt(submitTime, verdictTime time.Time) *pb.Trace {
	tag := n.createTraceAt(submitTime)
	proposal := store.Proposal{Tag: tag, Previous: n.waitForActiveTrace(tag), Update: newVerdictUpdate(true, 100, newHopSite("host-1")), Time: verdictTime}
	results := make(chan error, 1)
	n.store.SubmitUpdate(n.t.Context(), proposal, func(err error) { results <- err })
	testrequire.NoError(n.t, <-results)
	n.waitUntil("the trace is finished", func() bool { return n.getTrace(tag).GetAttachmentFinished() })
	n.waitUntilArchived()
	return n.getTrace(tag)
}

// passTime advances the retention clock as if duration had passed.
func (c *testCluster) passTime(duration time.Duration) {
	for isApplied := false; !isApplied; {
		response, err := c.observer.Read(c.t.Context(), clientv3.OpGet(layout.RetentionClockKey))
		testrequire.NoError(c.t, err)
		if stored := kv.GetKeyValue(response.Responses[0]); stored != nil {
			result, err := c.observer.WriteIf(c.t.Context(), kv.BulkWrite, []clientv3.Cmp{kv.CompareUnchanged(layout.RetentionClockKey, stored.ModRevision)},
				[]clientv3.Op{clientv3.OpPut(layout.RetentionClockKey, layout.EncodeUint64(binary.BigEndian.Uint64(stored.Value)+uint64(duration.Milliseconds())))})
			testrequire.NoError(c.t, err)
			isApplied = result.GetSucceeded()
		}
	}
}

// restartAfter stops n, advances the retention clock by duration, and starts n again.
func (n *testNode) restartAfter(duration time.Duration) {
	n.waitUntil("the retention clock is set", func() bool { return n.countKeys(layout.RetentionClockKey) == 1 })
	n.stop()
	n.passTime(duration)
	n.start()
}

func (n *testNode) isExpired(trace *pb.Trace) bool {
	_, err := n.GetTrace(n.t.Context(), mark.Tag(trace.GetTag()), false)
	return errors.Is(err, store.ErrNotFound)
}

func TestOnlyTracesPastTheirRetentionExpire(t *testing.T) {
	t.Parallel()
	const day = 24 * time.Hour
	s := startCluster(t, 1, archive.Config{Retention: 1000 * day}).nodes[0]
	now := time.Now()
	running := s.createTraceAt(now.Add(-90 * day))
	expired := s.finishTraceAt(now.Add(-31*day), now.Add(-31*day))
	s.config.Retention = 40 * day // Its segments span less than the traces differ.
	s.restartAfter(23 * day)
	withoutEvidence := s.finishTraceAt(now.Add(-60*day), now.Add(-8*day))
	s.restartAfter(8 * day)
	recent := s.finishTraceAt(now.Add(-time.Hour), now.Add(-90*day)) // The verdict's clock was behind.
	s.stop()
	s.config.Retention, s.config.EvidenceRetention = 30*day, 7*day
	s.start()

	s.waitUntil("evidence has expired", func() bool { return s.getTrace(mark.Tag(withoutEvidence.GetTag())).GetEvidenceExpired() })
	withoutEvidence.Evidence, withoutEvidence.EvidenceExpired = nil, true
	for _, node := range []*testNode{s, restoreIntoNewCluster(t, s.createBackup())} {
		for _, expected := range []*pb.Trace{withoutEvidence, recent} {
			if actual := node.getTrace(mark.Tag(expected.GetTag())); !proto.Equal(actual, expected) {
				t.Errorf("trace = %v, expected %v", actual, expected)
			}
		}
		node.requireListedTags(index.Query{}, mark.Tag(recent.GetTag()), mark.Tag(withoutEvidence.GetTag()), running)
		for tag, isExpired := range map[uint64]bool{expired.GetTag(): true, 12345: false, recent.GetTag() + 1000: false} {
			if _, err := node.GetTrace(t.Context(), mark.Tag(tag), false); !errors.Is(err, store.ErrNotFound) || strings.Contains(err.Error(), "has expired") != isExpired {
				t.Errorf("tag %d: error = %v, expected ErrNotFound with expired = %t", tag, err, isExpired)
			}
		}
	}
	s.waitUntil("only the files of the manifest are left", func() bool { return len(s.listSegmentFiles()) == 2 })
	if trace, created, err := s.submitTrace(t.Context(), newSubmission("vm-1", "tenant-1", expired.GetRequest().GetNote())); !created || trace.GetTag() <= recent.GetTag() {
		t.Errorf("the key of an expired trace gave %v with error %v, expected a new trace", trace, err)
	}
}

func TestAWrongClockNeitherExpiresNorKeepsTraces(t *testing.T) {
	t.Parallel()
	config := archive.Config{Retention: 2 * time.Hour, Interval: 20 * time.Millisecond}
	s := startCluster(t, 1, config).nodes[0]
	var traces []*pb.Trace
	for _, years := range []int{-5, 5, 0} {
		traces = append(traces, s.finishTraceAt(time.Now().AddDate(years, 0, 0), time.Now().AddDate(years, 0, 0)))
	}
	s.restartAfter(time.Hour)
	s.finishTraces(1)
	s.waitUntilArchived()
	// The clock of the cluster that the backup is restored into has started years ahead.
	restored := startCluster(t, 1, config).nodes[0]
	restored.restartAfter(10 * 365 * 24 * time.Hour)
	restored.restoreBackup(s.createBackup())
	restored.keyCount.Store(s.keyCount.Load())
	for _, node := range []*testNode{s, restored} {
		node.restartAfter(55 * time.Minute)
		latest := node.finishTraces(1)[0]
		node.waitUntilArchived()
		for _, trace := range traces {
			node.getTrace(mark.Tag(trace.GetTag()))
		}
		node.restartAfter(6 * time.Minute)
		node.waitUntil("the traces have expired", func() bool {
			return node.isExpired(traces[0]) && node.isExpired(traces[1]) && node.isExpired(traces[2])
		})
		node.getTrace(mark.Tag(latest.GetTag()))
	}
}

func TestTracesExpireWhileEveryDiskIsLow(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3, archive.Config{Interval: 20 * time.Millisecond})
	s := cluster.nodes[0]
	trace := s.finishTraces(1)[0]
	s.waitUntilArchived()
	for _, node := range cluster.nodes {
		node.stop()
		node.config.Retention, node.config.EvidenceRetention, node.config.MinFreeBytes = 8*time.Second, 8*time.Second, 1<<62
	}
	for _, node := range cluster.nodes {
		node.start()
	}
	s.waitUntil("the trace has expired", func() bool { return s.isExpired(trace) })
}

func TestShortenedRetentionSplitsAMergedSegment(t *testing.T) {
	t.Parallel()
	s := startCluster(t, 1, archive.Config{Interval: 20 * time.Millisecond}).nodes[0]
	var traces []*pb.Trace
	for hours := range 16 {
		verdictTime := time.Now().Add(time.Duration(hours-16) * time.Hour)
		traces = append(traces, s.finishTraceAt(verdictTime, verdictTime))
		s.restartAfter(time.Hour)
	}
	s.waitUntil("the segments are merged", func() bool { return s.GetStatus().GetSegmentCount() == 1 })
	s.config.Retention, s.config.EvidenceRetention = 10*time.Hour+30*time.Minute, 5*time.Hour+30*time.Minute
	s.restartAfter(0)
	s.waitUntil("6 traces, and the evidence of 5 more, have expired", func() bool {
		return s.isExpired(traces[5]) && s.getTrace(mark.Tag(traces[10].GetTag())).GetEvidenceExpired()
	})
	for _, trace := range traces[6:11] {
		trace.Evidence, trace.EvidenceExpired = nil, true
	}
	s.checkTraces(traces[6:])
	// An index that is rebuilt checks the tag chains of the parts.
	s.restartAll(func() { testrequire.NoError(t, os.RemoveAll(filepath.Join(s.config.Directory, "index"))) })
	s.waitUntilArchived()
	s.checkTraces(traces[6:])
}

func TestEtcdStaysSmallAndSegmentsAreMerged(t *testing.T) {
	t.Parallel()
	config := storetest.NewConfig(t)
	config.QuotaBackendBytes = 4 << 20
	cluster := newCluster(t, config, 3, archive.Config{CompactsHistory: true, Interval: 20 * time.Millisecond})
	for _, node := range cluster.nodes {
		node.start()
	}
	s := cluster.nodes[0]
	var traces []*pb.Trace
	for range 60 { // Each trace takes about 2 KB.
		traces = append(traces, s.finishTraces(50)...)
		s.waitUntilArchived()
	}
	for _, node := range cluster.nodes {
		node.waitUntil("few files are left", func() bool { return len(node.listSegmentFiles()) < 32 })
	}
	if cluster.readHead().GetRewriteCount() == 0 {
		t.Error("no segments were merged")
	}
	cluster.nodes[2].checkTraces(traces)
}
