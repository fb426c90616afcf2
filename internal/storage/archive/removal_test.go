package archive_test

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/curiocloud/hoptrace/internal/storage/archive"
)

func TestAControllerWithoutAReportCountsAsFetching(t *testing.T) {
	t.Parallel()
	s := startNode(t)
	s.waitUntil("c0 can be removed", func() bool { return len(s.GetStatus().GetNodes()) == 1 && s.CheckRemoval(t.Context(), "c0") == nil })
	if err := s.CheckRemoval(t.Context(), "c0", "c0", "c1"); err == nil || !strings.Contains(err.Error(), "c1 is still fetching") {
		t.Errorf("error = %v, expected that c1 is still fetching", err)
	}
}

func TestAControllerThatWasCutOffCountsAsFetching(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3, archive.Config{})
	s, behind := cluster.nodes[0], cluster.nodes[2]
	cluster.checkConverged(s.finishTraces(1))
	s.waitUntil("c0 can be removed", func() bool { return len(s.GetStatus().GetNodes()) == 3 && s.CheckRemoval(t.Context(), "c0") == nil })
	// The third controller takes no copy, and its reads of the others' do not end.
	var isStalling atomic.Bool
	isStalling.Store(true)
	defer isStalling.Store(false)
	behind.setHandler(nil)
	for _, node := range cluster.nodes[:2] {
		handler := node.handler
		node.setHandler(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			for request.Method == http.MethodGet && isStalling.Load() && request.Context().Err() == nil {
				time.Sleep(shortInterval)
			}
			handler.ServeHTTP(writer, request)
		}))
	}
	s.finishTraces(1)
	s.waitUntilArchived()
	if err := s.CheckRemoval(t.Context(), "c0", "c0", "c1", "c2"); err == nil || !strings.Contains(err.Error(), "is still fetching") {
		t.Errorf("error = %v, expected that a controller is still fetching", err)
	}
	s.waitUntil("c2 is not ready", func() bool { return behind.CheckReady(t.Context()) != nil })
	isStalling.Store(false)
	s.waitUntil("c0 can be removed again", func() bool { return s.CheckRemoval(t.Context(), "c0", "c0", "c1", "c2") == nil })
}
