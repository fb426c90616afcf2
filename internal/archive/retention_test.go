package archive_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/internal/archive"
	"github.com/curiocloud/hoptrace/internal/archive/index"
	"github.com/curiocloud/hoptrace/internal/store"
	"github.com/curiocloud/hoptrace/internal/store/layout"
	"github.com/curiocloud/hoptrace/internal/store/storetest"
	"github.com/curiocloud/hoptrace/internal/testrequire"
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

func TestOnlyTracesPastTheirRetentionExpire(t *testing.T) {
	t.Parallel()
	const day = 24 * time.Hour
	s := startCluster(t, 1, archive.Config{Retention: 1000 * day}).nodes[0]
	now := time.Now()
	running := s.createTraceAt(now.Add(-90 * day))
	expired := s.finishTraceAt(now.Add(-31*day), now.Add(-31*day))
	s.stop()
	s.config.Retention = 40 * day // Its segments span less than the traces differ.
	s.start()
	withoutEvidence := s.finishTraceAt(now.Add(-60*day), now.Add(-8*day))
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
	s := startCluster(t, 1, archive.Config{Retention: 2 * time.Hour}).nodes[0]
	s.waitUntil("the retention clock is set", func() bool { return s.countKeys(layout.RetentionClockKey) == 1 })
	// To a cluster whose stored clock is a day behind, the wall clock has stepped forward.
	dayAgo := time.Now().Add(-24 * time.Hour)
	_, err := s.client.Put(t.Context(), layout.RetentionClockKey, layout.EncodeUint64(uint64(dayAgo.UnixMilli())))
	testrequire.NoError(t, err)
	s.stop()
	s.start()
	kept := s.finishTraceAt(dayAgo, dayAgo)
	s.finishTraceAt(time.Now().AddDate(5, 0, 0), time.Now())
	s.stop()
	s.start()
	s.finishTraces(1)
	s.waitUntilArchived()
	s.getTrace(mark.Tag(kept.GetTag()))
	response, err := s.client.Get(t.Context(), layout.SegmentPrefix+layout.EncodeUint64(1))
	testrequire.NoError(t, err)
	var info pb.Segment
	testrequire.NoError(t, proto.Unmarshal(response.Kvs[0].Value, &info))
	if start := time.UnixMilli(info.GetRetentionStart()); time.Until(start) > time.Hour {
		t.Errorf("the retention of a trace from the future counts from %s, expected at most an hour ahead", start)
	}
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
