package archive_test

import (
	"net/http"
	"path"
	"sync/atomic"
	"testing"
	"time"

	"github.com/curiocloud/hoptrace/internal/storage/archive"
	"github.com/curiocloud/hoptrace/internal/storage/archive/objects"
	"github.com/curiocloud/hoptrace/internal/storage/archive/segment"
	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
	"github.com/curiocloud/hoptrace/mark"
)

func TestRefusedMergesLeaveNoFiles(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 2, archive.Config{Interval: shortInterval})
	var refusalCount atomic.Int64
	var isRefusing atomic.Bool
	isRefusing.Store(true)
	for _, node := range cluster.nodes {
		handler := node.handler
		node.setHandler(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if file, _ := segment.ParseName(path.Base(request.URL.Path)); request.Method == http.MethodPut && file.GetRewriteNumber() > 0 && isRefusing.Load() {
				refusalCount.Add(1)
				http.Error(writer, "the disk is full", http.StatusServiceUnavailable)
				return
			}
			handler.ServeHTTP(writer, request)
		}))
	}
	s := cluster.nodes[0]
	traces := s.finishTraces(1)
	refusedCount := 0
	s.waitUntil("6 different merges are refused", func() bool {
		traces = append(traces, s.finishTraces(1)...)
		if s.waitUntilArchived(); refusalCount.Swap(0) > 0 {
			refusedCount++
		}
		return refusedCount == 6
	})
	s.waitUntil("at most the latest attempt is left", func() bool { return len(s.listSegmentFiles()) <= len(cluster.listManifestNames())+1 })
	isRefusing.Store(false)
	s.waitUntil("the segments are merged", func() bool { return len(cluster.listManifestNames()) < 16 })
	cluster.checkConverged(traces)
}

func TestEvidenceExpiresOnFullDisks(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 2, archive.Config{})
	s := cluster.nodes[0]
	traces := s.finishTraces(1)
	cluster.checkConverged(traces)
	freeBytes, err := objects.GetFreeBytes(s.config.Directory)
	testrequire.NoError(t, err)
	cluster.restartAll(func() {
		for _, node := range cluster.nodes {
			node.config.MinFreeBytes, node.config.EvidenceRetention = 3*freeBytes, time.Millisecond
		}
	})
	s.waitUntil("the evidence has expired", func() bool {
		trace, _ := s.GetTrace(t.Context(), mark.Tag(traces[0].GetTag()), true)
		return trace.GetEvidenceExpired()
	})
}
