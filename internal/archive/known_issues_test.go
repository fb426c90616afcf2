package archive_test

import (
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/curiocloud/hoptrace/internal/archive"
	"github.com/curiocloud/hoptrace/internal/archive/index"
	"github.com/curiocloud/hoptrace/internal/expectedfailure"
	"github.com/curiocloud/hoptrace/internal/store/kv"
	"github.com/curiocloud/hoptrace/internal/store/layout"
	"github.com/curiocloud/hoptrace/internal/testrequire"
)

func TestADamagedRequestMakesListsOfItsTenantIncomplete(t *testing.T) {
	t.Parallel()
	s := startNode(t)
	tag := s.createTrace()
	s.applyUpdates(tag, newVerdictUpdate(false, 0, newHopSite("host-1")))
	testrequire.NoError(t, s.store.Checkpoint(t.Context()))
	query := archive.Query{Query: index.Query{Tenant: "tenant-1"}, Limit: 10}
	if traces, _, err := s.ListTraces(t.Context(), query); len(traces) != 1 || err != nil {
		t.Fatalf("the list has %d traces and the error %v, expected 1 trace", len(traces), err)
	}
	// A write of the format key makes every store load its keys again.
	_, err := s.store.Transact(t.Context(), kv.BulkWrite,
		clientv3.OpPut(layout.FormatTagKey(layout.TracePrefix, tag), "\xff"), clientv3.OpPut(layout.FormatKey, layout.FormatVersion))
	testrequire.NoError(t, err)
	traces, _, err := s.ListTraces(t.Context(), query)
	expectedfailure.Run(t, "a list by tenant silently omits a trace whose request has no intact copy", func(t testing.TB) {
		if len(traces) == 0 && err == nil {
			t.Error("the list is empty and has no error, expected that it is incomplete")
		}
	})
}
