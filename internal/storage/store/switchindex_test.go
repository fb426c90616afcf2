package store_test

import (
	"testing"

	"github.com/curiocloud/hoptrace/internal/storage/inventory/table"
	"github.com/curiocloud/hoptrace/internal/storage/store"
	"github.com/curiocloud/hoptrace/internal/storage/store/storetest"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestEachControllerIndexesALargeImportBySwitchBeforeAnySearch(t *testing.T) {
	t.Parallel()
	_, client := storetest.StartServer(t, storetest.NewConfig(t))
	importer, follower := storetest.Open(t, client), storetest.Open(t, client)
	builder := table.NewBuilder()
	requireNoError(t, builder.AddEntries(&pb.InventoryEntries{
		Switches: []*pb.Switch{{Id: "host-1", AgentAddress: "127.0.0.1:7000"}},
		Networks: []*pb.Network{{Id: "net-1", Tenant: "tenant-1"}},
		Nics:     []*pb.NIC{newNIC(0), newNIC(1)},
	}))
	buckets, counts, err := builder.Finish()
	requireNoError(t, err)
	counts.NICCount = 3_000_000
	requireNoError(t, storetest.ImportInventory(t.Context(), importer, buckets, counts))
	for _, s := range []*store.Store{importer, follower} {
		current, err := s.ReadInventory(t.Context())
		requireNoError(t, err)
		storetest.WaitUntil(t, "all buckets are indexed", func() bool { return store.CountUnindexedBuckets(current) == 0 })
		tenants, err := current.ListSwitchTenants(t.Context(), "host-1")
		requireNoError(t, err)
		if len(tenants) != 1 || len(tenants[0].GetNics()) != 2 {
			t.Errorf("tenants of host-1 = %v, expected one with 2 NICs", tenants)
		}
	}
}
