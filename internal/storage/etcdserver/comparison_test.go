package etcdserver

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
)

func TestIntactMembersAgreeUnderReadsWritesAndCompactions(t *testing.T) {
	_, members := startTestCluster(t, 3)
	client := members[0].server.NewClient()
	defer client.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	var writers sync.WaitGroup
	defer writers.Wait()
	writers.Go(func() {
		for round := 0; ctx.Err() == nil; round++ {
			operations := []clientv3.Op{clientv3.OpDelete(fmt.Sprintf("%d/", round-20), clientv3.WithPrefix())}
			for number := range 100 {
				operations = append(operations, clientv3.OpPut(fmt.Sprintf("%d/%d", round, number), "value"))
			}
			if response, err := client.Txn(ctx).Then(operations...).Commit(); err == nil && round%30 == 29 {
				_, _ = client.Compact(ctx, response.Header.Revision-20) // A failure only skips a compaction.
			}
			time.Sleep(time.Duration(round%10) * 2 * time.Millisecond)
		}
	})
	confirmedCount := 0
	for index := 0; ctx.Err() == nil; index++ {
		server := members[index%len(members)].server
		// A read leaves a copy of the write buffer in etcd's cache, which outlasts the next commit.
		for _, member := range members[index%2:] {
			member.readValue()
		}
		switch err := server.compareDatabase(t.Context(), server.getRunning().etcd); {
		case err == nil:
			confirmedCount++
		case errors.Is(err, ErrCorrupt) || err.Error() == errUndecided.Error(): // Any other error is that of a request.
			t.Fatalf("after %d comparisons: %v", confirmedCount, err)
		}
	}
	if confirmedCount == 0 {
		t.Error("no comparison had a result")
	}
}
