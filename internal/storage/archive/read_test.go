package archive_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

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

func TestListTracesMatchesModel(t *testing.T) {
	t.Parallel()
	s, random := startNode(t), rand.New(rand.NewPCG(1, 2))
	type modelTrace struct {
		tag                  mark.Tag
		vm, tenant, switchID string
		outcome              pb.Outcome
	}
	var model []*modelTrace
	// The traces span a restore, and are running, attaching, finished or archived.
	for lifetime := range 2 {
		var group errgroup.Group
		group.SetLimit(200)
		for range 2500 {
			trace := &modelTrace{vm: fmt.Sprint("vm-", random.IntN(300)), tenant: fmt.Sprint("tenant-", random.IntN(10)/9)}
			model = append(model, trace)
			var update *pb.TraceUpdate
			switch isFinished := random.IntN(4) > 0; random.IntN(10) {
			case 0:
			case 1, 2:
				trace.switchID = fmt.Sprint("host-", random.IntN(12))
				update = newVerdictUpdate(isFinished, 0, newHopSite(trace.switchID))
			default:
				update = newVerdictUpdate(isFinished, 0)
			}
			trace.outcome = update.GetVerdict().GetOutcome()
			group.Go(func() error {
				created, _, err := s.submitTrace(t.Context(), newSubmission(trace.vm, trace.tenant, ""))
				if trace.tag = mark.Tag(created.GetTag()); err == nil && update != nil {
					_, _, _, err = s.store.UpdateTrace(t.Context(), trace.tag, 1, update)
				}
				return err
			})
		}
		testrequire.NoError(t, group.Wait())
		if lifetime == 0 {
			s = restoreIntoNewCluster(t, s.createBackup())
		}
	}
	for _, query := range []index.Query{
		{}, {VM: "vm-1"}, {VM: "vm"}, {Tenant: "tenant-1"}, {Submitter: "nobody"}, {RunningOnly: true}, {SwitchID: "host-1"},
		{Tenant: "tenant-0", Outcome: pb.Outcome_no_loss}, {Tenant: "tenant-0", RunningOnly: true},
		{VM: "vm-2", Tenant: "tenant-0", Submitter: "support"}, {SwitchID: "host-1", Outcome: pb.Outcome_no_loss},
	} {
		var expectedTags []mark.Tag
		for _, trace := range model {
			if (query.VM == "" || query.VM == trace.vm) && (query.Tenant == "" || query.Tenant == trace.tenant) && query.Submitter != "nobody" &&
				(query.SwitchID == "" || query.SwitchID == trace.switchID) && (query.Outcome == 0 || query.Outcome == trace.outcome) &&
				(!query.RunningOnly || trace.outcome == 0) {
				expectedTags = append(expectedTags, trace.tag)
			}
		}
		slices.Sort(expectedTags)
		slices.Reverse(expectedTags)
		s.requireListedTags(query, expectedTags...)
	}
}

func TestListHasEveryWriteThatHasReturned(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 2, archive.Config{Interval: 5 * time.Millisecond})
	writer, reader := cluster.nodes[0], cluster.nodes[1]
	var sites []*pb.LossSite
	var tags []mark.Tag
	for number := range 70 {
		sites, tags = append(sites, newHopSite(fmt.Sprint("host-", number))), slices.Insert(tags, 0, writer.createTrace())
		reader.requireListedTags(index.Query{RunningOnly: true}, tags[0])
		writer.applyUpdates(tags[0], newVerdictUpdate(true, 0, sites...))
		reader.requireListedTags(index.Query{RunningOnly: true})
		reader.requireListedTags(index.Query{SwitchID: sites[number].GetSwitchId(), Outcome: pb.Outcome_dropped}, tags[0])
		reader.requireListedTags(index.Query{}, tags...)
	}
}

func (n *testNode) createTraceAt(submitTime time.Time) mark.Tag {
	submission := n.newKeyedSubmission()
	submission.Plan.SubmitTime = timestamppb.New(submitTime)
	trace, _, err := n.submitTrace(n.t.Context(), submission)
	testrequire.NoError(n.t, err)
	return mark.Tag(trace.GetTag())
}

func TestTimeFiltersDoNotAssumeOrderedClocks(t *testing.T) {
	t.Parallel()
	s, now := startNode(t), time.Now()
	var tags []mark.Tag
	for _, offset := range []time.Duration{-time.Hour, 0, -5 * time.Hour, time.Second} {
		tags = append(tags, s.createTraceAt(now.Add(offset)))
	}
	for range 2 {
		s.requireListedTags(index.Query{Since: now}, tags[3], tags[1])
		s.requireListedTags(index.Query{Until: now}, tags[2], tags[0])
		for _, tag := range tags {
			s.applyUpdates(tag, newVerdictUpdate(true, 0))
		}
		s.waitUntilArchived()
	}
}

func TestIncidentKeysListTheTracesCounted(t *testing.T) {
	t.Parallel()
	s := startNode(t)
	decide := func(tenant string, finished bool, sites ...*pb.LossSite) {
		trace, _, err := s.submitTrace(t.Context(), newSubmission("vm-1", tenant, ""))
		testrequire.NoError(t, err)
		s.applyUpdates(mark.Tag(trace.GetTag()), newVerdictUpdate(finished, 0, sites...))
	}
	newLink := func(sender string, hasDropped bool) *pb.LossSite {
		return &pb.LossSite{Kind: pb.SiteKind_before_hop, SwitchId: "nat-17", PreviousSwitchId: sender, PacketCount: 1, ReceiverNicDropped: hasDropped}
	}
	decide("tenant-1", true, newHopSite("nat-17"))
	time.Sleep(2 * time.Millisecond)
	since := time.Now()
	decide("tenant-1", true)
	decide("tenant-1", false, newHopSite("nat-17"), newHopSite("nat-17"), newLink("host-1", true))
	decide("tenant-1", true, newHopSite("nat-17"), newLink("host-2", true), newLink("host-1", false))
	for expectedCount := uint32(3); expectedCount < 9; expectedCount++ {
		decide("tenant-2", true, newHopSite("nat-17"))
		incidents, err := s.ListIncidents(t.Context(), since, nil, 10)
		if len(incidents) != 3 || incidents[0].GetTraceCount() != expectedCount || incidents[0].GetTenantCount() != 2 ||
			incidents[0].GetSite().GetPacketCount() != 10*(expectedCount+1) || len(incidents[0].GetExampleTraceIds()) != min(5, int(expectedCount)) ||
			incidents[1].GetTraceCount() != 2 || incidents[1].GetSite().GetPreviousSwitchId() != "" || incidents[2].GetSite().GetPreviousSwitchId() != "host-1" {
			t.Fatalf("incidents = %v with error %v, expected %d traces of 2 tenants at the hop, 2 at the NIC and 1 on the link", incidents, err, expectedCount)
		}
		for _, incident := range incidents {
			key, _ := index.ParseIncidentKey(incident.GetKey())
			if tags := s.listTags(index.Query{IncidentKeys: []uint64{key}, VerdictSince: incident.GetFirstTime().AsTime()}, 3); len(tags) != int(incident.GetTraceCount()) {
				t.Fatalf("the key of %v lists %d traces", incident, len(tags))
			}
		}
	}
	s.waitUntilArchived()
	if incidents, err := s.ListIncidents(t.Context(), since, []string{"tenant-2"}, 10); len(incidents) != 1 || incidents[0].GetTraceCount() != 6 || incidents[0].GetTenantCount() != 1 {
		t.Errorf("incidents of tenant-2 = %v with error %v, expected only its 6 traces", incidents, err)
	}
	if incidents, err := s.ListIncidents(t.Context(), time.Now().Add(time.Millisecond), nil, 10); len(incidents) != 0 || err != nil {
		t.Errorf("incidents after the last verdict = %v with error %v, expected none", incidents, err)
	}
}

func TestEvidenceAndLateRecordsAreArchivedUnchanged(t *testing.T) {
	t.Parallel()
	s := startNode(t)
	var expected []*pb.Trace
	for _, evidenceBytes := range []int{0, 500 << 10, 3 << 20} {
		tag := s.createTrace()
		s.applyUpdates(tag, newVerdictUpdate(false, evidenceBytes, newHopSite("host-1")), newLateUpdate(3), newLateUpdate(4))
		expected = append(expected, s.getTrace(tag))
		expected[len(expected)-1].AttachmentFinished = true
		_, _, _, err := s.store.UpdateTrace(t.Context(), tag, 4, &pb.TraceUpdate{Finished: true})
		testrequire.NoError(t, err)
	}
	s.waitUntilArchived()
	s.checkTraces(expected)
	restoreIntoNewCluster(t, s.createBackup()).checkTraces(expected)
	s.waitUntil("no key of a trace and no entry of the log is left", func() bool {
		return s.countKeys(layout.DataPrefix) == s.countKeys(layout.ArchivePrefix)+s.countKeys(layout.CheckpointKey)
	})
}

// Each submission is repeated on every controller while its trace is created, finished, archived and removed.
func TestAnIdempotencyKeyNeverMakesASecondTrace(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3, archive.Config{Interval: 2 * time.Millisecond})
	for round := range 15 {
		key, ids := fmt.Sprint("key-", round), sync.Map{}
		ctx, cancel := context.WithCancel(t.Context())
		var clients sync.WaitGroup
		for _, node := range cluster.nodes {
			clients.Go(func() {
				for isLast := false; !isLast; {
					isLast = ctx.Err() != nil
					trace, _, err := node.submitTrace(t.Context(), newSubmission("vm-1", "tenant-1", key))
					if err != nil {
						t.Error(err)
						return
					}
					ids.Store(trace.GetId(), true)
				}
			})
		}
		trace, _, err := cluster.nodes[0].submitTrace(t.Context(), newSubmission("vm-1", "tenant-1", key))
		testrequire.NoError(t, err)
		cluster.nodes[0].applyUpdates(mark.Tag(trace.GetTag()), newVerdictUpdate(true, 0))
		cluster.nodes[0].waitUntilArchived()
		cancel()
		clients.Wait()
		for id := range ids.Range {
			if id != trace.GetId() {
				t.Fatalf("key %s gave traces %s and %s", key, trace.GetId(), id)
			}
		}
		if _, _, err := cluster.nodes[1].submitTrace(t.Context(), newSubmission("vm-2", "tenant-1", key)); !errors.Is(err, store.ErrIdempotencyConflict) {
			t.Fatalf("another request with an archived key: error = %v, expected ErrIdempotencyConflict", err)
		}
	}
}

// The creation is held between its look into the index and its write, or is applied again, until the trace is archived.
func TestALateCreationBringsNoArchivedTraceBack(t *testing.T) {
	t.Parallel()
	for _, key := range []string{"", "key"} {
		cluster := newCluster(t, storetest.NewConfig(t), 1, archive.Config{})
		s := cluster.nodes[0]
		s.start()
		reserved, err := s.store.ReserveTag(t.Context())
		testrequire.NoError(t, err)
		submission := newSubmission("vm-1", "tenant-1", key)
		first, _, err := s.CreateTrace(t.Context(), reserved, submission)
		testrequire.NoError(t, err)
		s.applyUpdates(reserved.Tag, newVerdictUpdate(true, 0))
		s.waitUntilArchived()
		submission.Fence = &store.Fence{ArchiveID: cluster.readHead().GetArchiveId()}
		if _, _, err := s.store.CreateTrace(t.Context(), reserved, submission); !errors.Is(err, store.ErrFenced) {
			t.Errorf("key %q: error = %v, expected ErrFenced", key, err)
		}
		if trace := s.getTrace(reserved.Tag); trace.GetVerdict() == nil || !proto.Equal(trace.GetRequest(), first.GetRequest()) || s.countKeys(layout.ActivePrefix) != 0 {
			t.Errorf("key %q: trace = %v, expected it to stay finished", key, trace)
		}
	}
}

func (c *testCluster) readHead() *pb.ArchiveHead {
	response, err := c.observer.Execute(c.t.Context(), kv.InteractiveRead, kv.NewTxn(clientv3.OpGet(layout.ArchiveHeadKey)))
	testrequire.NoError(c.t, err)
	head := &pb.ArchiveHead{}
	for _, entry := range kv.GetKeyValues(response.Responses[0]) {
		testrequire.NoError(c.t, proto.Unmarshal(entry.Value, head))
	}
	return head
}

func TestNoStoredValueBreaksAListOrABackup(t *testing.T) {
	t.Parallel()
	s := startNode(t)
	intact := s.finishTraces(2)
	var damagedTags []mark.Tag
	junk := []string{"\xff", "", layout.EncodeMessage(&pb.StoredVerdict{VerdictTime: timestamppb.Now(), Verdict: []byte("junk"), Evidence: []byte("junk")})}
	put := func(key, value string) {
		_, err := s.store.Transact(t.Context(), kv.BulkWrite, clientv3.OpPut(key, value))
		testrequire.NoError(t, err)
	}
	for _, value := range junk {
		for _, prefix := range []string{layout.TracePrefix, layout.VerdictPrefix, layout.ActivePrefix, layout.LatePrefix, layout.EvidencePrefix} {
			tag := s.createTrace()
			damagedTags = append(damagedTags, tag)
			testrequire.NoError(t, s.store.Checkpoint(t.Context()))
			put(layout.FormatTagKey(prefix, tag), value)
			put(layout.FormatTagKey(prefix, tag)+"x", value)
			put(prefix+"x", value)
		}
	}
	put(layout.LogPrefix+"junk", "\xff")
	// A write of the format key makes every store load its keys again.
	put(layout.FormatKey, layout.FormatVersion)
	check := func(node *testNode) {
		t.Helper()
		node.hasDamage = true
		node.checkTraces(intact)
		if tags := node.listTags(index.Query{}, 4); !slices.Contains(tags, mark.Tag(intact[0].GetTag())) {
			t.Fatalf("the list is %v, expected it to have %d", tags, intact[0].GetTag())
		}
	}
	check(s)
	check(restoreIntoNewCluster(t, s.createBackup()))
	for _, tag := range damagedTags {
		_, err := s.client.Delete(t.Context(), layout.FormatTagKey(layout.ActivePrefix, tag))
		testrequire.NoError(t, err)
	}
	put(layout.FormatKey, layout.FormatVersion)
	s.waitUntil("the damaged traces are archived", func() bool { return int(s.GetStatus().GetTraceCount()) == len(intact)+len(damagedTags) })
	check(s)
	check(restoreIntoNewCluster(t, s.createBackup()))
	if _, err := s.GetTrace(t.Context(), damagedTags[1], false); !errors.Is(err, store.ErrDamaged) {
		t.Errorf("a damaged verdict: error = %v, expected ErrDamaged", err)
	}
}
