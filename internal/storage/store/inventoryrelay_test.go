package store_test

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/curiocloud/hoptrace/internal/storage/inventory/table"
	"github.com/curiocloud/hoptrace/internal/storage/store"
	"github.com/curiocloud/hoptrace/internal/storage/store/layout"
	"github.com/curiocloud/hoptrace/internal/storage/store/storetest"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// updateCluster has a leader and a follower that share relay, and another store that writes by itself.
type updateCluster struct {
	t                  *testing.T
	relay              *testRelay
	follower, other    *store.Store
	followerWriteCount atomic.Int64
}

func startUpdateCluster(t *testing.T) *updateCluster {
	server, client := storetest.StartServer(t, storetest.NewConfig(t))
	c := &updateCluster{t: t, relay: &testRelay{}, other: storetest.Open(t, client)}
	importFleet(t, c.other, 4)
	followerClient := storetest.NewClient(t, server)
	storetest.InterceptWrites(followerClient, func(_ context.Context, keys []string) {
		if slices.Contains(keys, layout.InventoryKey) {
			c.followerWriteCount.Add(1)
		}
	})
	storetest.Open(t, client).UseRelay(c.relay)
	c.follower = storetest.Open(t, followerClient)
	c.follower.UseRelay(c.relay)
	return c
}

func (c *updateCluster) moveNIC(s *store.Store, switchIndex int, expectedNICs ...*pb.NIC) error {
	return s.UpdateInventory(c.t.Context(), &pb.InventoryEntries{Nics: []*pb.NIC{newFleetNIC(0, switchIndex, 0)}}, nil, expectedNICs...)
}

func (c *updateCluster) expectSwitch(read func(context.Context) (*store.Inventory, error), expectedID string) {
	c.t.Helper()
	current, err := read(c.t.Context())
	requireNoError(c.t, err)
	if nic, err := current.FindPortNIC(c.t.Context(), "vm-0/eth0"); nic.GetSwitchId() != expectedID {
		c.t.Errorf("NIC = %v, error = %v, expected it at %s", nic, err, expectedID)
	}
}

var errAnswerLost = errors.New("the answer was lost")

func TestLeaderWritesTheUpdatesOfAFollower(t *testing.T) {
	t.Parallel()
	c := startUpdateCluster(t)
	c.relay.forward = func(ctx context.Context, request []byte, handle relayHandler) ([]byte, error) {
		return handle(ctx, request)
	}
	c.expectSwitch(c.follower.ReadRecentInventory, "host-0")
	requireNoError(t, c.moveNIC(c.follower, 1))
	c.expectSwitch(c.follower.ReadRecentInventory, "host-1")
	if err := c.moveNIC(c.follower, 2, newFleetNIC(0, 0, 0)); !errors.Is(err, table.ErrNICChanged) {
		t.Errorf("error = %v, expected ErrNICChanged", err)
	}
	if count := c.followerWriteCount.Load(); count != 0 {
		t.Errorf("the follower has written the inventory %d times, expected never", count)
	}
}

func TestUpdateWhoseAnswerIsLostUndoesNoLaterChange(t *testing.T) {
	t.Parallel()
	for expectedID, change := range map[string]func(*updateCluster){
		"host-2": func(c *updateCluster) { requireNoError(t, c.moveNIC(c.other, 2)) },
		"host-0": func(c *updateCluster) { importFleet(t, c.other, 4) },
	} {
		c := startUpdateCluster(t)
		c.relay.forward = func(_ context.Context, request []byte, handle relayHandler) ([]byte, error) {
			_, err := handle(t.Context(), request)
			change(c)
			return nil, errors.Join(err, errAnswerLost)
		}
		requireNoError(t, c.moveNIC(c.follower, 1))
		c.expectSwitch(c.other.ReadInventory, expectedID)
	}
}

func TestUpdateIsSentAgainAfterTheLeaderWasSilent(t *testing.T) {
	t.Parallel()
	c := startUpdateCluster(t)
	c.relay.forward = func(ctx context.Context, request []byte, handle relayHandler) ([]byte, error) {
		answer, err := handle(t.Context(), request)
		if c.relay.requestCount.Load() == 1 {
			requireNoError(t, c.moveNIC(c.other, 2))
			<-ctx.Done()
			return nil, ctx.Err()
		}
		return answer, err
	}
	requireNoError(t, c.moveNIC(c.follower, 1))
	if c.expectSwitch(c.other.ReadInventory, "host-2"); c.followerWriteCount.Load() != 0 || c.relay.requestCount.Load() < 2 {
		t.Errorf("the follower has written %d times and sent %d requests, expected 0 and 2", c.followerWriteCount.Load(), c.relay.requestCount.Load())
	}
}

func TestLateCopyOfASettledUpdateIsNotApplied(t *testing.T) {
	t.Parallel()
	// The first update is applied by the follower, and the second is refused. Both would succeed when their copies arrive.
	for _, expectedNICs := range [][]*pb.NIC{nil, {newFleetNIC(0, 2, 0)}} {
		c := startUpdateCluster(t)
		var deliverCopy func() ([]byte, error)
		c.relay.forward = func(_ context.Context, request []byte, handle relayHandler) ([]byte, error) {
			deliverCopy = func() ([]byte, error) { return handle(t.Context(), request) }
			return nil, errAnswerLost
		}
		if err := c.moveNIC(c.follower, 1, expectedNICs...); errors.Is(err, table.ErrNICChanged) != (expectedNICs != nil) {
			t.Fatalf("the update with the condition %v gives %v", expectedNICs, err)
		}
		requireNoError(t, c.moveNIC(c.other, 2))
		_, err := deliverCopy()
		requireNoError(t, err)
		c.expectSwitch(c.other.ReadInventory, "host-2")
	}
}

func TestMigrationRewritesOneBucketOnceTheClusterIsUpgraded(t *testing.T) {
	t.Parallel()
	_, client := storetest.StartServer(t, storetest.NewConfig(t))
	var bucketCount atomic.Int64
	storetest.InterceptWrites(client, func(_ context.Context, keys []string) {
		if slices.Contains(keys, layout.InventoryKey) {
			bucketCount.Store(int64(len(keys) - 1))
		}
	})
	informed, other := storetest.Open(t, client), storetest.Open(t, client)
	importFleet(t, other, 4)
	informed.OmitSwitchAddresses()
	for index, step := range []struct {
		writer        *store.Store
		expectedCount int64
	}{{other, 3}, {informed, 1}, {other, 1}} {
		requireNoError(t, step.writer.UpdateInventory(t.Context(), &pb.InventoryEntries{Nics: []*pb.NIC{newFleetNIC(0, index+1, 0)}}, nil))
		if bucketCount.Load() != step.expectedCount {
			t.Errorf("migration %d has rewritten %d buckets, expected %d", index, bucketCount.Load(), step.expectedCount)
		}
	}
}

func TestImportOmitsTheAddressesBySwitchOnceTheClusterIsUpgraded(t *testing.T) {
	t.Parallel()
	_, client := storetest.StartServer(t, storetest.NewConfig(t))
	informed, other := storetest.Open(t, client), storetest.Open(t, client)
	informed.OmitSwitchAddresses()
	importFleet(t, other, 4)
	wholeCount := countKeys(t, client, layout.BucketPrefix)
	importFleet(t, informed, 4)
	if addedCount := countKeys(t, client, layout.BucketPrefix) - wholeCount; addedCount != wholeCount-4 {
		t.Errorf("the import has %d buckets, expected one fewer for each of 4 NICs than %d", addedCount, wholeCount)
	}
	// A controller that does not know yet removes a record that is absent.
	requireNoError(t, other.UpdateInventory(t.Context(), &pb.InventoryEntries{Nics: []*pb.NIC{newFleetNIC(0, 1, 0)}}, nil))
}
