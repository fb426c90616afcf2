package commitservice_test

import (
	"fmt"
	"maps"
	"testing"

	"github.com/curiocloud/hoptrace/internal/storage/store"
	"github.com/curiocloud/hoptrace/internal/storage/store/layout"
	"github.com/curiocloud/hoptrace/internal/storage/store/storetest"
	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func putEntries(t *testing.T, s *store.Store, entries *pb.InventoryEntries) {
	t.Helper()
	testrequire.NoError(t, s.UpdateInventory(t.Context(), entries, nil))
}

func putTwoSwitches(t *testing.T, s *store.Store) {
	putEntries(t, s, &pb.InventoryEntries{
		Switches: []*pb.Switch{{Id: "host-1", AgentAddress: "a:1"}, {Id: "host-2", AgentAddress: "b:1"}}, Networks: []*pb.Network{{Id: "net-1", Tenant: "tenant-1"}},
	})
	storetest.WaitUntil(t, "the switches are loaded", func() bool { return s.CountSwitches() == 2 })
}

func TestCollectorGetsOnlyTheSwitchesThatHaveChanged(t *testing.T) {
	t.Parallel()
	controller := startController(t, storetest.Start(t), "controller-1", 0)
	putTwoSwitches(t, controller.store)
	current := controller.connectCollector("current", &pb.AssignmentRequest{AcceptsPartialDirectory: true})
	released := controller.connectCollector("released", &pb.AssignmentRequest{})
	for _, collector := range []*testCollector{current, released} {
		collector.waitUntil("the collector has a directory", func() bool {
			return len(collector.directories) == 1 && len(collector.directories[0].GetAddresses()) == 2
		})
	}
	putEntries(t, controller.store, &pb.InventoryEntries{Switches: []*pb.Switch{{Id: "host-2", AgentAddress: "c:1", Zone: "east"}}})
	for collector, expected := range map[*testCollector]map[string]string{current: {"host-2": "c:1"}, released: {"host-1": "a:1", "host-2": "c:1"}} {
		var directory *pb.AgentDirectory
		collector.waitUntil("the collector has a second directory", func() bool {
			directory = collector.directories[len(collector.directories)-1]
			return len(collector.directories) == 2
		})
		if !maps.Equal(directory.GetAddresses(), expected) || directory.GetIsPartial() != (collector == current) || directory.GetZones()["host-2"] != "east" {
			t.Errorf("directory = %v, expected the addresses %v", directory, expected)
		}
	}
}

func TestNICOfATraceIsReadAgainOnlyAfterItHasChanged(t *testing.T) {
	t.Parallel()
	server, client := storetest.StartServer(t, storetest.NewConfig(t))
	writer := storetest.Open(t, storetest.NewClient(t, server))
	putTwoSwitches(t, writer)
	putNIC := func(vm, switchID string) {
		putEntries(t, writer, &pb.InventoryEntries{Nics: []*pb.NIC{{Vm: vm, Name: "eth0", SwitchId: switchID, NetworkId: "net-1", Addresses: []string{"10.0.0.1"}}}})
	}
	putNIC("vm-1", "host-1")
	bucketReadCount := storetest.CountReads(client, layout.BucketPrefix)
	controller := startController(t, storetest.Open(t, client), "controller-1", 0)
	collector := controller.connectCollector("collector-1", &pb.AssignmentRequest{})
	tag := controller.createTrace(0).GetTag()
	collector.waitForVersion(tag, 1)
	lookupCount := 0
	lookUpNIC := func() (switchID string) {
		_, err := controller.store.ReadInventory(t.Context())
		testrequire.NoError(t, err)
		lookupCount++
		collector.send(&pb.CollectorReport{NicLookupTags: []uint64{tag}})
		collector.waitUntil(fmt.Sprint("lookup ", lookupCount, " is answered"), func() bool {
			if len(collector.nicLocations) == lookupCount {
				switchID = collector.nicLocations[lookupCount-1].GetSwitchId()
			}
			return switchID != ""
		})
		return switchID
	}
	lookUpNIC()
	initialCount := bucketReadCount.Load()
	for index := range 5 {
		putNIC(fmt.Sprint("other-", index), "host-2")
		if switchID := lookUpNIC(); switchID != "host-1" || bucketReadCount.Load() != initialCount {
			t.Fatalf("the NIC is at %q after %d further reads, expected host-1 and none", switchID, bucketReadCount.Load()-initialCount)
		}
	}
	putNIC("vm-1", "host-2")
	storetest.WaitUntil(t, "the lookup follows the NIC", func() bool { return lookUpNIC() == "host-2" })
}
