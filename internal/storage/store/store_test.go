package store_test

import (
	"context"
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/internal/storage/store"
	"github.com/curiocloud/hoptrace/internal/storage/store/kv"
	"github.com/curiocloud/hoptrace/internal/storage/store/layout"
	"github.com/curiocloud/hoptrace/internal/storage/store/storetest"
	"github.com/curiocloud/hoptrace/internal/storage/store/traceid"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func compactHistory(t testing.TB, client *clientv3.Client) {
	t.Helper()
	response, err := client.Put(t.Context(), "unrelated", "")
	requireNoError(t, err)
	_, err = client.Compact(t.Context(), response.Header.Revision, clientv3.WithCompactPhysical())
	requireNoError(t, err)
}

func countKeys(t testing.TB, client *clientv3.Client, prefix string) int64 {
	t.Helper()
	response, err := client.Get(t.Context(), prefix, clientv3.WithPrefix(), clientv3.WithCountOnly())
	requireNoError(t, err)
	return response.Count
}

func TestOpenRefusesAnotherFormat(t *testing.T) {
	t.Parallel()
	_, client := storetest.StartServer(t, storetest.NewConfig(t))
	_, err := client.Put(t.Context(), "hoptrace/format", "5")
	requireNoError(t, err)
	options := store.Options{WatchClient: client.Watcher.(*storetest.InProcessWatcher).WatchClient}
	if _, err := store.Open(t.Context(), client, options); !errors.Is(err, store.ErrUnsupportedFormat) {
		t.Errorf("error = %v, expected ErrUnsupportedFormat", err)
	}
}

func TestConcurrentRetriesCreateOneTrace(t *testing.T) {
	t.Parallel()
	_, client := storetest.StartServer(t, storetest.NewConfig(t))
	stores := []*store.Store{storetest.Open(t, client), storetest.Open(t, client)}
	submit := func(s *store.Store, submitter, vm string) (mark.Tag, error) {
		submission := newSubmission(vm)
		var err error
		if submission.Idempotency, err = store.NewIdempotency(submitter, "ticket-1", submission.Request); err != nil {
			return 0, err
		}
		return submitTrace(t.Context(), s, submission)
	}
	tags := make([]mark.Tag, 40)
	var clients sync.WaitGroup
	for index := range tags {
		clients.Go(func() {
			var err error
			if tags[index], err = submit(stores[index%2], "support", "vm-1"); err != nil {
				t.Error(err)
			}
		})
	}
	clients.Wait()
	for _, tag := range tags {
		if tag != tags[0] {
			t.Fatalf("tags = %v, expected one value", tags)
		}
	}
	if count := len(storetest.ListValues(t, stores[0], layout.ActivePrefix)); count != 1 {
		t.Errorf("%d active traces, expected 1", count)
	}
	if _, err := submit(stores[0], "support", "vm-2"); !errors.Is(err, store.ErrIdempotencyConflict) {
		t.Errorf("another request with the key: error = %v, expected ErrIdempotencyConflict", err)
	}
	if tag, err := submit(stores[0], "operations", "vm-1"); err != nil || tag == tags[0] {
		t.Errorf("another submitter got tag %d and error %v, expected a new trace", tag, err)
	}
}

func TestUpdateTraceRefusesBrokenInvariants(t *testing.T) {
	t.Parallel()
	s := storetest.Start(t)
	stored := newGrant(0, 100)
	for name, update := range map[string]*pb.TraceUpdate{
		"overlap":                      newGrantUpdate(stored, newGrant(99, 10)),
		"over the cap":                 newGrantUpdate(stored, newGrant(100, 201)),
		"count that overflows":         newGrantUpdate(stored, newGrant(100, 1<<32-50)),
		"packet ID over the maximum":   newGrantUpdate(stored, newGrant(uint32(mark.MaxPacketID), 2)),
		"grant removed":                newGrantUpdate(),
		"grant grown":                  newGrantUpdate(newGrant(0, 101)),
		"grant moved to another epoch": newGrantUpdate(&pb.Grant{Epoch: 8, PacketIds: stored.GetPacketIds()}),
		"finished without a verdict":   {Finished: true},
		"decided without a verdict":    {State: &pb.TraceState{Grants: []*pb.Grant{stored}, Decided: true}},
		"late records before verdict":  newLateUpdate(1),
		"invalid UTF-8":                {State: &pb.TraceState{Grants: []*pb.Grant{stored}, SwitchIds: []string{"\xff"}}},
	} {
		tag := createTrace(t, s)
		applyUpdates(t, s, tag, newGrantUpdate(stored))
		if _, _, _, err := s.UpdateTrace(t.Context(), tag, 2, update); !errors.Is(err, store.ErrInvalidUpdate) {
			t.Errorf("%s: error = %v, expected ErrInvalidUpdate", name, err)
		}
		if _, _, applied, err := s.UpdateTrace(t.Context(), tag, 2, newGrantUpdate(stored, newGrant(100, 200))); !applied {
			t.Errorf("%s: a grant up to the cap was not applied afterwards: %v", name, err)
		}
	}
}

func TestOneOfConcurrentVerdictsIsStored(t *testing.T) {
	t.Parallel()
	_, client := storetest.StartServer(t, storetest.NewConfig(t))
	stores := []*store.Store{storetest.Open(t, client), storetest.Open(t, client)}
	tag := createTrace(t, stores[0])
	var winner atomic.Pointer[pb.Verdict]
	var drivers sync.WaitGroup
	for index := range 20 {
		drivers.Go(func() {
			update := newVerdictUpdate(false, newHopSite(traceid.Format(mark.Tag(index+1))))
			state, version, applied, err := stores[index%2].UpdateTrace(t.Context(), tag, 1, update)
			if err != nil || version != 2 || !state.GetDecided() {
				t.Errorf("state = %v, version = %d, error = %v, expected decided at version 2", state, version, err)
			}
			if applied && !winner.CompareAndSwap(nil, update.GetVerdict()) {
				t.Error("two verdicts were applied")
			}
		})
	}
	drivers.Wait()
	if _, _, _, err := stores[0].UpdateTrace(t.Context(), tag, 2, newGrantUpdate(newGrant(0, 1))); !errors.Is(err, store.ErrInvalidUpdate) {
		t.Errorf("a grant after the verdict: error = %v, expected ErrInvalidUpdate", err)
	}
	_, _, _, err := stores[0].UpdateTrace(t.Context(), tag, 2, newVerdictUpdate(true))
	requireNoError(t, err)
	if verdict := getTrace(t, stores[1], tag).GetVerdict(); verdict == nil || !proto.Equal(verdict, winner.Load()) {
		t.Errorf("verdict = %v, expected %v", verdict, winner.Load())
	}
}

func TestTraceLifecycle(t *testing.T) {
	t.Parallel()
	s := storetest.Start(t)
	tag := createTrace(t, s)
	view := watchActiveTraces(t, s)
	if plan := view.waitForTrace(t, tag, 1).GetPlan(); plan.GetTag() != uint64(tag) {
		t.Errorf("plan has tag %d, expected %d", plan.GetTag(), tag)
	}
	requireNoError(t, s.CancelTrace(t.Context(), tag))
	requireNoError(t, s.CancelTrace(t.Context(), tag))
	state, version, applied, err := s.UpdateTrace(t.Context(), tag, 1, newGrantUpdate(newGrant(0, 10)))
	if applied || err != nil || version != 2 || state.GetRequestedEnd() != pb.EndCause_cancel_requested {
		t.Fatalf("stale update: state = %v, version = %d, applied = %t, error = %v", state, version, applied, err)
	}
	if _, _, _, err := s.UpdateTrace(t.Context(), tag, 2, newGrantUpdate()); !errors.Is(err, store.ErrInvalidUpdate) {
		t.Errorf("clearing requested_end: error = %v, expected ErrInvalidUpdate", err)
	}
	for _, update := range []*pb.TraceUpdate{newVerdictUpdate(false), newLateUpdate(3), newLateUpdate(0), newLateUpdate(4), {Finished: true}} {
		if getTrace(t, s, tag).GetAttachmentFinished() {
			t.Errorf("attachment has finished at version %d", version)
		}
		applyUpdate(t, s, tag, version, update)
		version++
	}
	view.waitForRemoval(t, tag)
	trace := getTrace(t, s, tag)
	if !trace.GetAttachmentFinished() || trace.GetLateRecordCount() != 7 || len(trace.GetLateRecords()) != 3 || trace.GetEvidence().GetPacketCap() != testPacketCap {
		t.Errorf("trace = %v, expected evidence and 7 late records in 3 batches, finished", trace)
	}
	if state, _, applied, err := s.UpdateTrace(t.Context(), tag, version, newLateUpdate(1)); state != nil || applied || err != nil {
		t.Errorf("update of a finished trace: state = %v, applied = %t, error = %v", state, applied, err)
	}
}

func TestVerdictWithManyLossSitesIsStored(t *testing.T) {
	t.Parallel()
	_, client := storetest.StartServer(t, storetest.NewConfig(t))
	s := storetest.Open(t, client)
	var sites []*pb.LossSite
	for index := range 300 {
		sites = append(sites, newHopSite(traceid.Format(mark.Tag(index+1))))
	}
	update := newVerdictUpdate(true, sites...)
	update.LateRecords = newLateUpdate(1).GetLateRecords()
	// Concurrent updates fill whole batches, and the checkpoint comes closest to etcd's limit on operations.
	var drivers sync.WaitGroup
	for range 200 {
		drivers.Go(func() {
			tag, err := submitTrace(t.Context(), s, newSubmission("vm-1"))
			if err == nil {
				_, _, _, err = s.UpdateTrace(t.Context(), tag, 1, update)
			}
			if err != nil {
				t.Error(err)
			}
		})
	}
	drivers.Wait()
	requireNoError(t, s.Checkpoint(t.Context()))
	if count := countKeys(t, client, layout.VerdictPrefix); count != 200 {
		t.Errorf("%d verdicts, expected 200", count)
	}
}

func FuzzParseTraceID(f *testing.F) {
	for _, id := range []string{"", "1", "0", "3ZZZZZZZZZZZZ", "4000000000000", "u", traceid.Format(mark.MaxTag)} {
		f.Add(id)
	}
	f.Fuzz(func(t *testing.T, id string) {
		tag, valid := traceid.Parse(id)
		if !valid {
			return
		}
		if parsed, _ := traceid.Parse(traceid.Format(tag)); parsed != tag || tag == 0 || tag > mark.MaxTag {
			t.Errorf("id %q has tag %d, whose ID parses as %d", id, tag, parsed)
		}
	})
}

func TestTraceIsReadAlikeFromTheLogAndFromItsKeys(t *testing.T) {
	t.Parallel()
	_, client := storetest.StartServer(t, storetest.NewConfig(t))
	s, large := storetest.Open(t, client), newLargeVerdictUpdate(0, 2<<20)
	large.Finished = false
	updates := []*pb.TraceUpdate{newGrantUpdate(newGrant(0, 10)), large, newLateUpdate(3), newLateUpdate(4), {Finished: true}}
	for checkpointIndex := range updates {
		tag := createTrace(t, s)
		for index, update := range updates {
			applyUpdate(t, s, tag, int64(index)+1, update)
			expected := getTrace(t, s, tag)
			if index == checkpointIndex {
				requireNoError(t, s.Checkpoint(t.Context()))
			}
			restarted := storetest.Open(t, client)
			if !proto.Equal(getTrace(t, s, tag), expected) || !proto.Equal(getTrace(t, restarted, tag), expected) {
				t.Fatalf("the trace changed after update %d, with a checkpoint after update %d", index, checkpointIndex)
			}
			restarted.Close()
		}
		if trace := getTrace(t, s, tag); !proto.Equal(trace.GetEvidence(), large.GetEvidence()) || len(trace.GetLateRecords()) != 2 || trace.GetLateRecordCount() != 7 {
			t.Errorf("with a checkpoint after update %d, the trace lacks its evidence or its 7 late records", checkpointIndex)
		}
	}
}

func TestLogStaysWithinItsShareOfTheQuota(t *testing.T) {
	t.Parallel()
	config := storetest.NewConfig(t)
	config.QuotaBackendBytes = 16 << 20
	_, client := storetest.StartServer(t, config)
	s := storetest.Open(t, client)
	for seed := range byte(10) {
		applyUpdates(t, s, createTrace(t, s), newLargeVerdictUpdate(seed, 300<<10))
	}
	storetest.WaitUntil(t, "the verdicts beyond 1 MiB have keys", func() bool { return countKeys(t, client, layout.VerdictPrefix) >= 7 })
}

// damagingKV changes the entries of the log that are read from the disk.
type damagingKV struct{ clientv3.KV }

func (k damagingKV) Do(ctx context.Context, operation clientv3.Op) (clientv3.OpResponse, error) {
	response, err := k.KV.Do(ctx, operation)
	if err == nil && operation.IsTxn() {
		for _, result := range response.Txn().Responses {
			for _, stored := range result.GetResponseRange().GetKvs() {
				if strings.HasPrefix(string(stored.Key), layout.LogPrefix) {
					stored.Value[len(stored.Value)-1] ^= 3 // One bit would be corrected.
				}
			}
		}
	}
	return response, err
}

func TestControllerWithADamagedEntryNeitherAnswersNorDeletesIt(t *testing.T) {
	t.Parallel()
	server, client := storetest.StartServer(t, storetest.NewConfig(t))
	intact := storetest.Open(t, client)
	tag, damagedClient := createTrace(t, intact), storetest.NewClient(t, server)
	damagedClient.KV = damagingKV{damagedClient.KV}
	damaged := storetest.Open(t, damagedClient)
	if _, err := damaged.GetTrace(newTimeoutContext(t, 2*time.Second), tag, false); !errors.Is(err, store.ErrUnavailable) {
		t.Errorf("error = %v, expected ErrUnavailable", err)
	}
	expected := getTrace(t, storetest.Open(t, client), tag)
	requireNoError(t, intact.Checkpoint(t.Context()))
	if actual := getTrace(t, damaged, tag); !proto.Equal(actual, expected) {
		t.Errorf("after the entry is deleted, trace = %v, expected %v", actual, expected)
	}
}

func TestKeysOfManyRemovedTracesAreDeleted(t *testing.T) {
	t.Parallel()
	_, client := storetest.StartServer(t, storetest.NewConfig(t))
	s, tags := storetest.Open(t, client), make([]mark.Tag, 1200)
	var writers errgroup.Group
	for index := range tags {
		writers.Go(func() (err error) {
			if tags[index], err = submitTrace(t.Context(), s, newSubmission("vm-1")); err == nil {
				_, _, _, err = s.UpdateTrace(t.Context(), tags[index], 1, newVerdictUpdate(true))
			}
			return err
		})
	}
	requireNoError(t, errors.Join(writers.Wait(), s.Checkpoint(t.Context())))
	_, err := s.Transact(t.Context(), kv.BulkWrite, clientv3.OpPut(layout.RemovedPositionKey, "before"))
	requireNoError(t, err)
	_, err = s.RemoveTraces(t.Context(), tags[1:], "before", "after")
	requireNoError(t, errors.Join(err, s.Checkpoint(t.Context())))
	if traceCount, verdictCount := countKeys(t, client, layout.TracePrefix), countKeys(t, client, layout.VerdictPrefix); traceCount != 1 || verdictCount != 1 {
		t.Errorf("%d traces and %d verdicts have keys, expected 1 of each", traceCount, verdictCount)
	}
}
