package archive_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/curiocloud/hoptrace/internal/storage/archive"
	"github.com/curiocloud/hoptrace/internal/storage/archive/index"
	"github.com/curiocloud/hoptrace/internal/storage/store"
	"github.com/curiocloud/hoptrace/internal/storage/store/kv"
	"github.com/curiocloud/hoptrace/internal/storage/store/layout"
	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
	"github.com/curiocloud/hoptrace/mark"
)

func requireOneOmitted(t *testing.T, err error) {
	t.Helper()
	if incomplete, isIncomplete := errors.AsType[*archive.IncompleteError](err); !isIncomplete || incomplete.OmittedCount != 1 {
		t.Fatalf("error = %v, expected that 1 trace is omitted", err)
	}
}

func TestALostTraceMakesListsIncompleteAndKeepsItsKey(t *testing.T) {
	t.Parallel()
	s := startCluster(t, 1, archive.Config{Interval: shortInterval}).nodes[0]
	traces := s.finishTraces(1)
	s.waitUntilArchived()
	moveBack := moveAway(t, s.listSegmentFiles()...)
	_, _, err := s.ListTraces(t.Context(), archive.Query{Limit: 10})
	requireOneOmitted(t, err)

	s.restartAll(func() { testrequire.NoError(t, os.RemoveAll(filepath.Join(s.config.Directory, "index"))) })
	s.waitUntilArchived()
	_, _, err = s.ListTraces(t.Context(), archive.Query{Limit: 10})
	requireOneOmitted(t, err)
	_, err = s.ListIncidents(t.Context(), time.Now().Add(-time.Hour), nil, 10)
	requireOneOmitted(t, err)
	s.requireListedTags(index.Query{Since: time.Now()})
	if trace, _, err := s.resubmitTrace(traces[0]); !errors.Is(err, store.ErrUnavailable) {
		t.Errorf("the key of the lost trace gives %q with error %v, expected ErrUnavailable", trace.GetId(), err)
	}
	unused := s.newKeyedSubmission()
	unused.Idempotency.IsUnused = true
	for _, submission := range []store.NewTrace{unused, newSubmission("vm-1", "tenant-1", "")} {
		if _, created, err := s.submitTrace(t.Context(), submission); !created {
			t.Errorf("a submission with an unused key or without one: error = %v, expected a trace", err)
		}
	}
	unused.Idempotency.IsUnused = false
	if _, created, err := s.submitTrace(t.Context(), unused); created || err != nil {
		t.Errorf("a key in etcd: created = %t with error %v, expected its trace", created, err)
	}

	moveBack()
	s.waitUntil("the key gives its trace", func() bool {
		trace, _, _ := s.resubmitTrace(traces[0])
		return trace.GetId() == traces[0].GetId()
	})
	s.checkTraces(traces)
}

func TestADamagedVerdictMakesFilteredListsAndIncidentsIncomplete(t *testing.T) {
	t.Parallel()
	s := startNode(t)
	tag := s.createTrace()
	s.applyUpdates(tag, newVerdictUpdate(false, 0, newHopSite("host-1")))
	testrequire.NoError(t, s.store.Checkpoint(t.Context()))
	write := func(operation clientv3.Op) {
		// A write of the format key makes every store load its keys again.
		_, err := s.store.Transact(t.Context(), kv.BulkWrite, operation, clientv3.OpPut(layout.FormatKey, layout.FormatVersion))
		testrequire.NoError(t, err)
	}
	check := func() {
		t.Helper()
		_, _, err := s.ListTraces(t.Context(), archive.Query{Query: index.Query{SwitchID: "host-1"}, Limit: 10})
		requireOneOmitted(t, err)
		_, err = s.ListIncidents(t.Context(), time.Now().Add(-time.Hour), nil, 10)
		requireOneOmitted(t, err)
	}
	write(clientv3.OpPut(layout.FormatTagKey(layout.VerdictPrefix, tag), "\xff"))
	check()
	write(clientv3.OpDelete(layout.FormatTagKey(layout.ActivePrefix, tag)))
	s.waitUntilArchived()
	check()
}

func TestADamagedRequestMakesListsOfItsTenantIncomplete(t *testing.T) {
	t.Parallel()
	s := startNode(t)
	trace, _, err := s.submitTrace(t.Context(), newSubmission("vm-1", "tenant-1", "damaged"))
	testrequire.NoError(t, err)
	tag := mark.Tag(trace.GetTag())
	testrequire.NoError(t, s.store.Checkpoint(t.Context()))
	s.requireListedTags(index.Query{Tenant: "tenant-1"}, tag)
	// A write of the format key makes every store load its keys again.
	reload := clientv3.OpPut(layout.FormatKey, layout.FormatVersion)
	_, err = s.store.Transact(t.Context(), kv.BulkWrite, clientv3.OpPut(layout.FormatTagKey(layout.TracePrefix, tag), "\xff"), reload)
	testrequire.NoError(t, err)
	checkLists := func(isRunning bool) {
		t.Helper()
		for _, query := range []index.Query{{RunningOnly: isRunning}, {Tenant: "tenant-1"}, {VM: "vm-1", RunningOnly: isRunning}, {Since: time.Now().Add(-time.Hour)}} {
			_, _, err := s.ListTraces(t.Context(), archive.Query{Query: query, Limit: 10})
			requireOneOmitted(t, err)
		}
		if trace, _, err := s.submitTrace(t.Context(), newSubmission("vm-1", "tenant-1", "damaged")); !errors.Is(err, store.ErrUnavailable) {
			t.Fatalf("its idempotency key gives trace %q with error %v, expected ErrUnavailable", trace.GetId(), err)
		}
	}
	checkLists(true)
	s.applyUpdates(tag, newVerdictUpdate(false, 0, newHopSite("host-1")))
	checkLists(false)
	testrequire.NoError(t, s.store.Checkpoint(t.Context()))
	_, err = s.store.Transact(t.Context(), kv.BulkWrite, clientv3.OpDelete(layout.FormatTagKey(layout.ActivePrefix, tag)), reload)
	testrequire.NoError(t, err)
	s.waitUntilArchived()
	checkLists(false)
	_, _, err = s.submitTrace(t.Context(), newSubmission("vm-1", "tenant-1", ""))
	testrequire.NoError(t, err)
	s.restartAfter(10 * 365 * 24 * time.Hour)
	s.waitUntil("the trace has expired", func() bool { return s.isExpired(trace) })
	_, _, err = s.submitTrace(t.Context(), newSubmission("vm-1", "tenant-1", "damaged"))
	testrequire.NoError(t, err)
}
