package store_test

import (
	"errors"
	"sync"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/curiocloud/hoptrace/internal/storage/store"
	"github.com/curiocloud/hoptrace/internal/storage/store/layout"
	"github.com/curiocloud/hoptrace/internal/storage/store/storetest"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func waitForAgentAddress(t *testing.T, s *store.Store, expectedAddress string) {
	t.Helper()
	storetest.WaitUntil(t, "host-1 has the address "+expectedAddress, func() bool {
		address := s.GetAgentAddress("host-1")
		return address == expectedAddress
	})
}

func TestImportReplacesInventory(t *testing.T) {
	t.Parallel()
	_, client := storetest.StartServer(t, storetest.NewConfig(t))
	s, collector := storetest.Open(t, client), storetest.Open(t, client)
	importInventory(t, s, "127.0.0.1:7000", 5000)
	waitForAgentAddress(t, collector, "127.0.0.1:7000")
	earlier, err := s.ReadInventory(t.Context())
	requireNoError(t, err)
	importInventory(t, s, "127.0.0.1:7001", 1)
	waitForAgentAddress(t, collector, "127.0.0.1:7001")
	_, err = s.RemoveUnusedGenerations(t.Context(), 0)
	requireNoError(t, err)
	if count := countKeys(t, client, "hoptrace/1/bucket/"); count != 5 {
		t.Errorf("%d buckets, expected 5: one each for the switch, the network, the VM, and its address by network and by switch", count)
	}
	if _, err := storetest.GetNIC(t.Context(), collector, "vm-1", "eth0"); !errors.Is(err, store.ErrNotFound) {
		t.Errorf("a replaced NIC: error = %v, expected ErrNotFound", err)
	}
	if nics, err := earlier.ListNICs(t.Context(), "vm-1"); len(nics) != 1 {
		t.Errorf("a reader from before the import got NICs %v and error %v, expected 1 NIC", nics, err)
	}
	if address := storetest.Open(t, client).GetAgentAddress("host-1"); address != "127.0.0.1:7001" {
		t.Errorf("address right after Open = %q, expected 127.0.0.1:7001", address)
	}
}

func TestAbandonedGenerationIsRemovedOnceIdle(t *testing.T) {
	t.Parallel()
	_, client := storetest.StartServer(t, storetest.NewConfig(t))
	s := storetest.Open(t, client)
	for key, value := range map[string]string{"hoptrace/1/generation/12345678": "staging", "hoptrace/1/bucket/12345678\x01\x00": "data"} {
		_, err := client.Put(t.Context(), key, string(layout.AppendChecksum([]byte(key), []byte(value))))
		requireNoError(t, err)
	}
	var revision int64
	for _, expectedKeyCount := range []int64{2, 0} {
		var err error
		revision, err = s.RemoveUnusedGenerations(t.Context(), revision)
		requireNoError(t, err)
		if count := countKeys(t, client, "hoptrace/1/"); count != expectedKeyCount {
			t.Errorf("%d keys, expected %d", count, expectedKeyCount)
		}
	}
}

func TestConcurrentInventoryUpdatesAreAllKept(t *testing.T) {
	t.Parallel()
	_, client := storetest.StartServer(t, storetest.NewConfig(t))
	stores := []*store.Store{storetest.Open(t, client), storetest.Open(t, client)}
	first := &pb.InventoryEntries{
		Switches: []*pb.Switch{{Id: "host-1", AgentAddress: "127.0.0.1:7000"}},
		Networks: []*pb.Network{{Id: "net-1", Tenant: "tenant-1"}},
	}
	for index := range 98 {
		first.Nics = append(first.Nics, newNIC(100+index))
	}
	requireNoError(t, stores[0].UpdateInventory(t.Context(), first, nil))
	waitForAgentAddress(t, stores[1], "127.0.0.1:7000")
	var group errgroup.Group
	for index := range 30 {
		group.Go(func() error {
			return stores[index%2].UpdateInventory(t.Context(), &pb.InventoryEntries{Nics: []*pb.NIC{newNIC(index)}}, nil)
		})
	}
	requireNoError(t, group.Wait())
	for index := range 30 {
		_, err := storetest.GetNIC(t.Context(), stores[0], newNIC(index).GetVm(), "eth0")
		requireNoError(t, err)
	}
	current, err := stores[1].ReadInventory(t.Context())
	requireNoError(t, err)
	if current.Counts.VMCount != 128 {
		t.Errorf("counts = %+v, expected 128 VMs", current.Counts)
	}
}

func TestRepeatedInventoryUpdateUndoesNoLaterChange(t *testing.T) {
	t.Parallel()
	newUpdate := func(address string) *pb.InventoryEntries {
		return &pb.InventoryEntries{Switches: []*pb.Switch{{Id: "host-1", AgentAddress: address}}}
	}
	for name, change := range map[string]func(*store.Store){
		"updates": func(other *store.Store) {
			for _, address := range []string{"127.0.0.1:7002", "127.0.0.1:7003"} {
				requireNoError(t, other.UpdateInventory(t.Context(), newUpdate(address), nil))
			}
		},
		"import": func(other *store.Store) { importInventory(t, other, "127.0.0.1:7003", 1) },
	} {
		server, client := storetest.StartServer(t, storetest.NewConfig(t))
		other, lossyClient := storetest.Open(t, client), storetest.NewClient(t, server)
		var firstWrite sync.Once
		// The first copy of the write is applied and its reply is lost. The change precedes the second copy.
		storetest.RepeatWrites(lossyClient, func() { firstWrite.Do(func() { change(other) }) })
		requireNoError(t, storetest.Open(t, lossyClient).UpdateInventory(t.Context(), newUpdate("127.0.0.1:7001"), nil))
		current, err := other.ReadInventory(t.Context())
		requireNoError(t, err)
		if entry, err := current.GetSwitch(t.Context(), "host-1"); entry.GetAgentAddress() != "127.0.0.1:7003" {
			t.Errorf("%s: switch = %v, error = %v, expected the later address 127.0.0.1:7003", name, entry, err)
		}
	}
}
