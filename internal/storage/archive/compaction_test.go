package archive_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/curiocloud/hoptrace/internal/storage/archive"
	"github.com/curiocloud/hoptrace/internal/storage/store/kv"
	"github.com/curiocloud/hoptrace/internal/storage/store/layout"
	"github.com/curiocloud/hoptrace/internal/storage/store/storetest"
	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// startFilledCluster starts the first of three nodes, whose etcd is filled to usedPercent, and the last.
func startFilledCluster(t *testing.T, usedPercent int64, interval time.Duration) *testCluster {
	config := storetest.NewConfig(t)
	config.QuotaBackendBytes = 16 << 20
	cluster := newCluster(t, config, 3, archive.Config{CompactsHistory: true, Interval: interval})
	storetest.FillDatabase(t, cluster.etcd, config.QuotaBackendBytes*usedPercent/100)

	cluster.nodes[0].start()
	cluster.nodes[2].start()
	return cluster
}

// passTraces lets the first node archive traces for at least duration, which makes it compact at every opportunity.
func (c *testCluster) passTraces(duration time.Duration) {
	for startTime := time.Now(); time.Since(startTime) < duration; time.Sleep(c.nodes[0].config.Interval / 4) {
		c.nodes[0].finishTraces(1)
	}
}

func TestRevisionThatIsPinnedBetweenTwoReportsIsKept(t *testing.T) {
	t.Parallel()
	const interval = time.Second // The reader counts as live through a stall of more than that.
	cluster := startFilledCluster(t, 53, interval)
	reader := cluster.nodes[1]
	var isHolding atomic.Bool
	heldWrites, client := make(chan struct{}), storetest.NewClient(t, cluster.etcd)
	// The reader's next report is late, and lacks the pin.
	storetest.InterceptRequests(client, func(_ context.Context, isWrite bool) {
		if isWrite && isHolding.CompareAndSwap(true, false) {
			close(heldWrites)
			time.Sleep(interval * 3 / 2)
		}
	})
	reader.store = storetest.Open(t, client)
	reader.start()
	cluster.passTraces(3 * interval)
	isHolding.Store(true)
	<-heldWrites
	revision, err := reader.store.ReadRevision(t.Context())
	testrequire.NoError(t, err)
	unpin := reader.store.PinRevision(revision)
	cluster.passTraces(4 * interval)
	readPinned := func() error {
		_, err := reader.store.Read(t.Context(), clientv3.OpGet(layout.TagSpaceKey, kv.AtRevision(revision)...))
		return err
	}
	testrequire.NoError(t, readPinned())
	unpin()
	reader.waitUntil("the revision is compacted", func() bool {
		cluster.passTraces(interval / 4)
		return readPinned() != nil
	})
}

func TestSlowControllerLoadsANearlyFullStore(t *testing.T) {
	t.Parallel()
	cluster := startFilledCluster(t, 75, slowReadDelay)
	slow, client := cluster.nodes[1], storetest.NewClient(t, cluster.etcd)
	client.KV = slowHistoryKV{client.KV}
	slow.store = storetest.Open(t, client)
	slow.start()
	slow.waitUntil("the controller has loaded the store", func() bool {
		cluster.passTraces(slowReadDelay)
		return slow.GetStatus() != nil
	})
}

func TestPinOfALoadingControllerOutlastsALateReport(t *testing.T) {
	t.Parallel()
	const interval = 500 * time.Millisecond
	cluster := startFilledCluster(t, 75, interval)
	s := cluster.nodes[0]
	cluster.passTraces(interval)
	revision, err := s.store.ReadRevision(t.Context())
	testrequire.NoError(t, err)
	_, err = s.store.Transact(t.Context(), kv.BulkWrite, clientv3.OpPut(layout.ArchiveNodePrefix+"slow", layout.EncodeMessage(&pb.ArchiveNode{IsLoading: true, PinnedRevision: revision + 1})))
	testrequire.NoError(t, err)
	readPinned := func() error {
		_, err := s.store.Read(t.Context(), clientv3.OpGet(layout.TagSpaceKey, kv.AtRevision(revision+1)...))
		return err
	}
	cluster.passTraces(10 * interval)
	testrequire.NoError(t, readPinned())
	testrequire.WaitUntil(t, time.Minute, "the pin of a controller that stays silent has ended", func() bool {
		cluster.passTraces(interval)
		return readPinned() != nil
	})
}

const slowReadDelay = 250 * time.Millisecond

// slowHistoryKV delays each read of an earlier revision, so that a load takes several intervals.
type slowHistoryKV struct{ clientv3.KV }

func (k slowHistoryKV) Do(ctx context.Context, operation clientv3.Op) (clientv3.OpResponse, error) {
	if _, operations, _ := operation.Txn(); len(operations) > 0 && operations[0].Rev() > 0 {
		time.Sleep(slowReadDelay)
	}
	return k.KV.Do(ctx, operation)
}
