package store_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/embed"
	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/internal/storage/inventory/table"
	"github.com/curiocloud/hoptrace/internal/storage/store"
	"github.com/curiocloud/hoptrace/internal/storage/store/kv"
	"github.com/curiocloud/hoptrace/internal/storage/store/layout"
	"github.com/curiocloud/hoptrace/internal/storage/store/storetest"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func startWithQuota(t *testing.T, quotaBytes int64) (*embed.Etcd, *clientv3.Client) {
	config := storetest.NewConfig(t)
	config.QuotaBackendBytes = quotaBytes
	return storetest.StartServer(t, config)
}

func requireNoAlarm(t *testing.T, server *embed.Etcd) {
	t.Helper()
	if alarms := server.Server.Alarms(); len(alarms) > 0 {
		t.Fatalf("alarms = %v with %d bytes in use, expected none", alarms, server.Server.Backend().SizeInUse())
	}
}

func TestEvidenceIsStoredWithItsVerdictNearTheQuota(t *testing.T) {
	t.Parallel()
	const quotaBytes = 16 << 20
	server, client := startWithQuota(t, quotaBytes)
	storetest.FillDatabase(t, server, quotaBytes*72/100)
	s := storetest.Open(t, client)
	tag, update := createTrace(t, s), newLargeVerdictUpdate(0, 600<<10)
	applyUpdates(t, s, tag, update)
	if evidence := getTrace(t, s, tag).GetEvidence(); !proto.Equal(evidence, update.GetEvidence()) {
		t.Errorf("the evidence has %d bytes, expected %d", proto.Size(evidence), proto.Size(update.GetEvidence()))
	}
	tag = createTrace(t, s)
	_, _, _, err := s.UpdateTrace(t.Context(), tag, 1, newLargeVerdictUpdate(0, quotaBytes))
	if verdict := getTrace(t, s, tag).GetVerdict(); !errors.Is(err, store.ErrInvalidUpdate) || verdict != nil {
		t.Errorf("evidence that can never fit: error = %v and verdict = %v, expected ErrInvalidUpdate and none", err, verdict)
	}
}

func TestLateRecordsLeaveSpaceForVerdicts(t *testing.T) {
	t.Parallel()
	const quotaBytes, attachmentBytes = 8 << 20, 100 << 10
	server, client := startWithQuota(t, quotaBytes)
	storetest.FillDatabase(t, server, quotaBytes*70/100)
	s := storetest.Open(t, client)
	running, late := createTrace(t, s), newLateUpdate(attachmentBytes/4)
	for index, random := 0, rand.New(rand.NewPCG(1, 1)); index < attachmentBytes/4; index++ {
		late.LateRecords[0].Batch.SequenceDeltas[index] = random.Uint32N(1 << 28)
	}
	var writers sync.WaitGroup
	for range 50 {
		tag := createTrace(t, s)
		applyUpdates(t, s, tag, newVerdictUpdate(false))
		writers.Go(func() {
			if _, _, _, err := s.UpdateTrace(newTimeoutContext(t, 4*time.Second), tag, 2, late); err != nil && !errors.Is(err, context.DeadlineExceeded) {
				t.Error(err)
			}
		})
	}
	writers.Wait()
	requireNoAlarm(t, server)
	applyUpdates(t, s, running, newVerdictUpdate(true))
}

func TestOneTraceAtATimeFinishesInAFullStore(t *testing.T) {
	t.Parallel()
	const quotaBytes = 4 << 20
	server, client := startWithQuota(t, store.ComputeLimitBytes(quotaBytes))
	storetest.FillDatabase(t, server, quotaBytes)
	s := storetest.OpenWithOptions(t, client, store.Options{QuotaBytes: quotaBytes})
	first, second := createTrace(t, s), createTrace(t, s)
	applyUpdates(t, s, second, newVerdictUpdate(false))
	applyUpdates(t, s, first, newVerdictUpdate(false), newLateUpdate(5), newLateUpdate(5), &pb.TraceUpdate{State: &pb.TraceState{Decided: true}, Finished: true})
	storetest.WaitUntil(t, "the store has noticed the finished trace", func() bool { return store.HasSeenFinishedTraces(s) })
	if _, _, _, err := s.UpdateTrace(newTimeoutContext(t, time.Second), second, 2, newLateUpdate(5)); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("while a finished trace waits for the archive: error = %v, expected a timeout", err)
	}
	_, err := s.Transact(t.Context(), kv.BulkWrite, clientv3.OpPut(layout.RemovedPositionKey, "before"))
	requireNoError(t, err)
	_, err = s.RemoveTraces(t.Context(), []mark.Tag{first}, "before", "after")
	requireNoError(t, err)
	applyUpdate(t, s, second, 2, newLateUpdate(5))
}

func TestImportThatOutgrowsTheQuotaIsRefusedAndRemoved(t *testing.T) {
	t.Parallel()
	const quotaBytes = 8 << 20
	server, client := startWithQuota(t, quotaBytes)
	storetest.FillDatabase(t, server, quotaBytes*75/100)
	s, builder, random := storetest.Open(t, client), table.NewBuilder(), rand.New(rand.NewPCG(1, 1))
	defer builder.Close()
	entries := &pb.InventoryEntries{Switches: []*pb.Switch{{Id: "host-1", AgentAddress: "127.0.0.1:7000"}}, Networks: []*pb.Network{{Id: "net-1", Tenant: "tenant-1"}}}
	for index := range 30_000 {
		nic := newNIC(index)
		nic.Vm, entries.Nics = fmt.Sprintf("%x%x%x", random.Uint64(), random.Uint64(), random.Uint64()), append(entries.Nics, nic)
	}
	requireNoError(t, builder.AddEntries(entries))
	buckets, counts, err := builder.Finish()
	requireNoError(t, err)
	if err := storetest.ImportInventory(newTimeoutContext(t, storetest.Timeout), s, buckets, counts); !errors.Is(err, store.ErrNoSpace) {
		t.Errorf("error = %v, expected ErrNoSpace", err)
	}
	requireNoAlarm(t, server)
	if count := countKeys(t, client, layout.BucketPrefix) + countKeys(t, client, layout.GenerationPrefix); count != 0 {
		t.Errorf("the import has left %d keys, expected none", count)
	}
}

func TestAbandonedImportIsRemovedUnderTheAlarm(t *testing.T) {
	t.Parallel()
	server, client := startWithQuota(t, 1<<20)
	s := storetest.Open(t, client)
	_, err := s.Transact(t.Context(), kv.BulkWrite, clientv3.OpPut(layout.FormatGenerationKey(7), "staging"))
	requireNoError(t, err)
	for id := table.BucketID(0); len(server.Server.Alarms()) == 0; id++ {
		_, _ = client.Put(t.Context(), layout.FormatBucketKey(7, id), strings.Repeat("x", 100<<10)) // The last ones fail.
		server.Server.KV().Commit()
	}
	storetest.WaitUntil(t, "the store knows of the alarm", func() bool { return s.GetRecentUsage().OutOfSpace })
	_, err = s.RemoveUnusedGenerations(newTimeoutContext(t, storetest.Timeout), server.Server.KV().Rev())
	if count := countKeys(t, client, layout.BucketPrefix) + countKeys(t, client, layout.GenerationPrefix); err != nil || count != 0 {
		t.Errorf("%d keys are left with error %v, expected none", count, err)
	}
}
