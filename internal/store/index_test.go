package store_test

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/curiocloud/hoptrace/internal/store"
	"github.com/curiocloud/hoptrace/internal/store/storetest"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func requireListedTags(t *testing.T, s *store.Store, query store.Query, expectedTags ...mark.Tag) {
	t.Helper()
	query.Limit = 10
	if tags := listAllTags(t, s, query); !slices.Equal(tags, expectedTags) {
		t.Fatalf("query %+v gave tags %v, expected %v", query, tags, expectedTags)
	}
}

func TestListHasEveryWriteThatHasReturned(t *testing.T) {
	t.Parallel()
	server, client := storetest.StartServer(t, storetest.NewConfig(t))
	writer, reader := storetest.Open(t, client), (&pausableNetwork{}).openStore(t, getClientAddress(server))
	var sites []*pb.LossSite
	for index := range 10 {
		sites = append(sites, newHopSite(fmt.Sprint("host-", index)))
		tag := createTrace(t, writer)
		requireListedTags(t, reader, store.Query{RunningOnly: true}, tag)
		applyUpdates(t, writer, tag, newVerdictUpdate(true, sites...))
		requireListedTags(t, reader, store.Query{RunningOnly: true})
		requireListedTags(t, reader, store.Query{SwitchID: sites[index].GetSwitchId(), Outcome: pb.Outcome_dropped}, tag)
	}
	_, err := writer.RemoveExpiredTraces(t.Context(), farFuture, time.Hour)
	requireNoError(t, err)
	if traces, next, err := reader.ListTraces(t.Context(), store.Query{Limit: 1}); len(traces) != 0 || next != 0 || err != nil {
		t.Errorf("after retention the list is %v with next %d and error %v, expected one empty page", traces, next, err)
	}
}

func TestOpenUpgradesFormat2(t *testing.T) {
	t.Parallel()
	_, client := storetest.StartServer(t, storetest.NewConfig(t))
	s := storetest.Open(t, client)
	decided, running := createTrace(t, s), createTrace(t, s)
	applyUpdates(t, s, decided, newVerdictUpdate(false, newHopSite("host-1")))
	s.Close()
	operations := []clientv3.Op{clientv3.OpPut("hoptrace/format", "2"), clientv3.OpPut("hoptrace/1/collector/a", "")}
	expectedKeyCount := countKeys(t, client, "hoptrace/")
	_, err := client.Txn(t.Context()).Then(operations...).Commit()
	requireNoError(t, err)

	s = storetest.Open(t, client)
	if keyCount := countKeys(t, client, "hoptrace/"); keyCount != expectedKeyCount {
		t.Errorf("%d keys after the upgrade, expected %d", keyCount, expectedKeyCount)
	}
	requireListedTags(t, s, store.Query{SwitchID: "host-1", Outcome: pb.Outcome_dropped}, decided)
	requireListedTags(t, s, store.Query{RunningOnly: true}, running)
	counter := s.NewRunningTraces()
	startTask(t, func(ctx context.Context) error { return counter.Run(ctx, store.ActiveWatch{}) })
	storetest.WaitUntil(t, "1 trace is running", func() bool { return counter.Count() == 1 })
	applyUpdates(t, s, running, newVerdictUpdate(true))
	storetest.WaitUntil(t, "no trace is running", func() bool { return counter.Count() == 0 })
}

func TestOnlyOneUpdateOfAVersionIsApplied(t *testing.T) {
	t.Parallel()
	s := storetest.Start(t)
	for _, switchCount := range []int{1, 2000} { // A large value is compared by its header.
		tag, state := createTrace(t, s), &pb.TraceState{SwitchIds: slices.Repeat([]string{"host-1"}, switchCount)}
		applyUpdates(t, s, tag, &pb.TraceUpdate{State: state})
		results := make(chan bool)
		for range 2 {
			go func() {
				_, _, applied, err := s.UpdateTrace(t.Context(), tag, 2, &pb.TraceUpdate{State: state})
				results <- applied && err == nil
			}()
		}
		if first, second := <-results, <-results; first == second {
			t.Errorf("with %d switches both updates have applied = %t, expected one of each", switchCount, first)
		}
	}
}

func TestDamagedTraceIsLeftOutOfLists(t *testing.T) {
	t.Parallel()
	_, client := storetest.StartServer(t, storetest.NewConfig(t))
	s := storetest.Open(t, client)
	intact, damaged := createTrace(t, s), createTrace(t, s)
	_, err := client.Put(t.Context(), string(binary.BigEndian.AppendUint64([]byte("hoptrace/1/trace/"), ^uint64(damaged))), "\xff")
	requireNoError(t, err)
	requireListedTags(t, s, store.Query{}, intact)
}
