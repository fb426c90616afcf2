package store_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/internal/storage/inventory/table"
	"github.com/curiocloud/hoptrace/internal/storage/store"
	"github.com/curiocloud/hoptrace/internal/storage/store/kv"
	"github.com/curiocloud/hoptrace/internal/storage/store/layout"
	"github.com/curiocloud/hoptrace/internal/storage/store/storetest"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// importFleet imports count switches, networks and VMs. Those with one index belong together, and have the tenant of that index.
func importFleet(t *testing.T, s *store.Store, count int) {
	t.Helper()
	entries := &pb.InventoryEntries{}
	for index := range count {
		entries.Switches = append(entries.Switches, &pb.Switch{Id: fmt.Sprint("host-", index), AgentAddress: "127.0.0.1:7000"})
		entries.Networks = append(entries.Networks, &pb.Network{Id: fmt.Sprint("net-", index), Tenant: fmt.Sprint("tenant-", index)})
		entries.Nics = append(entries.Nics, newFleetNIC(index, index, index))
	}
	builder := s.NewBuilder()
	defer builder.Close()
	requireNoError(t, builder.AddEntries(entries))
	buckets, counts, err := builder.Finish()
	requireNoError(t, err)
	requireNoError(t, storetest.ImportInventory(t.Context(), s, buckets, counts))
}

func newFleetNIC(vmIndex, switchIndex, networkIndex int) *pb.NIC {
	return &pb.NIC{
		Vm: fmt.Sprint("vm-", vmIndex), Name: "eth0", SwitchId: fmt.Sprint("host-", switchIndex), NetworkId: fmt.Sprint("net-", networkIndex), Addresses: []string{"10.0.0.1"},
	}
}

func findTenantVMs(t *testing.T, current *store.Inventory, tenant string) (vms []string) {
	t.Helper()
	nics, err := current.FindTenantNICs(t.Context(), []string{tenant}, netip.MustParseAddr("10.0.0.1"))
	requireNoError(t, err)
	for _, nic := range nics {
		vms = append(vms, nic.GetVm())
	}
	slices.Sort(vms)
	return vms
}

func TestUpdateMakesOtherControllersReadOnlyItsBuckets(t *testing.T) {
	t.Parallel()
	server, client := storetest.StartServer(t, storetest.NewConfig(t))
	writer, countedClient := storetest.Open(t, client), storetest.NewClient(t, server)
	importFleet(t, writer, 2000)
	bucketReadCount := storetest.CountReads(countedClient, layout.BucketPrefix)
	reader := storetest.Open(t, countedClient)
	lookUp := func() {
		current, err := reader.ReadInventory(t.Context())
		requireNoError(t, err)
		if vms := findTenantVMs(t, current, "tenant-7"); !slices.Equal(vms, []string{"vm-7"}) {
			t.Errorf("tenant-7 has %v, expected vm-7", vms)
		}
		_, err = current.ListFailoverGroup(t.Context(), "edge")
		requireNoError(t, err)
	}
	lookUp()
	for _, test := range []struct {
		put          *pb.InventoryEntries
		maxReadCount int64
	}{
		{&pb.InventoryEntries{Nics: []*pb.NIC{newFleetNIC(1, 2, 1)}}, 0},
		{&pb.InventoryEntries{Networks: []*pb.Network{{Id: "net-new", Tenant: "tenant-8"}}}, 1},
		{&pb.InventoryEntries{Switches: []*pb.Switch{{Id: "host-1", AgentAddress: "127.0.0.1:7001", Zone: "east"}}}, 1},
	} {
		initialCount, initialID := bucketReadCount.Load(), reader.GetDirectoryID()
		requireNoError(t, writer.UpdateInventory(t.Context(), test.put, nil))
		if lookUp(); bucketReadCount.Load()-initialCount > test.maxReadCount {
			t.Errorf("%d buckets were read after %v, expected at most %d", bucketReadCount.Load()-initialCount, test.put, test.maxReadCount)
		}
		if changes := reader.GetDirectoryChanges(initialID); changes == nil || len(changes.GetAddresses()) != len(test.put.GetSwitches()) {
			t.Errorf("the changes of the directory after %v are %v", test.put, changes)
		}
	}
}

func TestConcurrentUpdatesShareAWriteAndFailIndependently(t *testing.T) {
	t.Parallel()
	const updateCount = 100
	_, client := storetest.StartServer(t, storetest.NewConfig(t))
	var isCounting atomic.Bool
	var writeCount, bucketCount atomic.Int64
	var s *store.Store
	storetest.InterceptWrites(client, func(_ context.Context, keys []string) {
		if !isCounting.Load() || !slices.Contains(keys, layout.InventoryKey) {
			return
		}
		bucketCount.Add(int64(len(keys) - 1))
		if writeCount.Add(1) == 1 {
			storetest.WaitUntil(t, "the other updates are queued", func() bool { return s.CountQueuedUpdates() == updateCount })
		}
	})
	s = storetest.Open(t, client)
	importFleet(t, s, updateCount)
	isCounting.Store(true)
	var updates sync.WaitGroup
	updates.Go(func() {
		requireNoError(t, s.UpdateInventory(t.Context(), &pb.InventoryEntries{Nics: []*pb.NIC{newFleetNIC(0, 0, 0)}}, nil))
	})
	storetest.WaitUntil(t, "the first write has begun", func() bool { return writeCount.Load() > 0 })
	var abortedCount atomic.Int64
	for index := range updateCount {
		updates.Go(func() {
			// Two updates move each VM on the same condition. Every tenth also names a switch that does not exist.
			vmIndex, isInvalid := index/2, index%10 == 0
			put := &pb.InventoryEntries{Nics: []*pb.NIC{newFleetNIC(vmIndex, 99, vmIndex)}}
			expectedNICs := []*pb.NIC{newFleetNIC(vmIndex, vmIndex, vmIndex)}
			if isInvalid {
				put.Nics, expectedNICs = []*pb.NIC{newFleetNIC(1000+index, 1, 1), newFleetNIC(vmIndex, -1, vmIndex)}, nil
			}
			err := s.UpdateInventory(t.Context(), put, nil, expectedNICs...)
			if errors.Is(err, table.ErrNICChanged) {
				abortedCount.Add(1)
			} else if (err != nil) != isInvalid || isInvalid && !strings.Contains(err.Error(), "host--1") {
				t.Errorf("update %d gives %v", index, err)
			}
		})
	}
	updates.Wait()
	current, err := s.ReadInventory(t.Context())
	requireNoError(t, err)
	if abortedCount.Load() != 40 || current.Counts.VMCount != updateCount {
		t.Errorf("%d updates were aborted and %d VMs remain, expected 40 and %d", abortedCount.Load(), current.Counts.VMCount, updateCount)
	}
	// A hedged copy counts as a write too. A move rewrites the VM's bucket and those of its address by switch.
	if writeCount.Load() > 6 || bucketCount.Load() > 110*writeCount.Load() {
		t.Errorf("%d writes with %d buckets, expected 2 writes and their copies", writeCount.Load(), bucketCount.Load())
	}
}

// writeAsEarlierRelease puts entry as release 0.3.0 does, which changes write_id and keeps the field change.
func writeAsEarlierRelease(t *testing.T, s *store.Store, entry *pb.Switch) {
	current, err := s.ReadInventory(t.Context())
	requireNoError(t, err)
	change, err := current.PrepareUpdate(t.Context(), &pb.InventoryEntries{Switches: []*pb.Switch{entry}}, nil, time.Now())
	requireNoError(t, err)
	head := &pb.StoredInventory{}
	response, err := s.Read(t.Context(), clientv3.OpGet(layout.InventoryKey))
	requireNoError(t, err)
	requireNoError(t, layout.DecodeMessage(kv.GetValue(response.Responses[0]), head))
	head.WriteId, head.SwitchCount = rand.Uint64(), head.GetSwitchCount()+change.Counts.SwitchCount
	operations := []clientv3.Op{clientv3.OpPut(layout.InventoryKey, layout.EncodeMessage(head))}
	for id, bucket := range change.Buckets {
		operations = append(operations, clientv3.OpPut(layout.FormatBucketKey(head.GetGeneration(), id), string(layout.Compress(bucket))))
	}
	_, err = s.WriteIf(t.Context(), kv.InteractiveWrite, nil, operations)
	requireNoError(t, err)
}

// describeFleet returns what current says about a fleet of count.
func describeFleet(t *testing.T, current *store.Inventory, count int) (lines []string) {
	for index := range count {
		nics, err := current.ListNICs(t.Context(), fmt.Sprint("vm-", index))
		requireNoError(t, err)
		memberIDs, err := current.ListFailoverGroup(t.Context(), fmt.Sprint("group-", index))
		requireNoError(t, err)
		lines = append(lines, fmt.Sprint(nics, memberIDs, findTenantVMs(t, current, fmt.Sprint("tenant-", index)), current.Counts))
	}
	return lines
}

func TestCachesEqualAFreshReadAfterAnyChanges(t *testing.T) {
	t.Parallel()
	const count = 6
	random := rand.New(rand.NewPCG(5, 1))
	_, client := storetest.StartServer(t, storetest.NewConfig(t))
	stores := []*store.Store{storetest.Open(t, client), storetest.Open(t, client)}
	importFleet(t, stores[0], count)
	held := proto.CloneOf(stores[1].GetDirectory())
	for step := range 150 {
		writer, index := stores[random.IntN(2)], random.IntN(count)
		earlier, err := stores[1].ReadInventory(t.Context())
		requireNoError(t, err)
		other, err := stores[0].ReadInventory(t.Context())
		requireNoError(t, err)
		earlierNICs, err := other.ListNICs(t.Context(), fmt.Sprint("vm-", index))
		requireNoError(t, err)
		entry := &pb.Switch{Id: fmt.Sprint("host-", index), AgentAddress: fmt.Sprint("127.0.0.1:", 1+step), FailoverGroup: fmt.Sprint("group-", random.IntN(2))}
		entries := []*pb.InventoryEntries{
			{Switches: []*pb.Switch{entry}}, {Nics: []*pb.NIC{newFleetNIC(index, random.IntN(count), random.IntN(count))}},
			{Networks: []*pb.Network{{Id: fmt.Sprint("net-", index), Tenant: fmt.Sprint("tenant-", random.IntN(count))}}},
		}[random.IntN(3)]
		switch random.IntN(12) {
		case 0:
			importFleet(t, writer, count)
		case 1:
			writeAsEarlierRelease(t, writer, entry)
		case 2, 3:
			requireNoError(t, writer.UpdateInventory(t.Context(), nil, entries))
		default:
			if err := writer.UpdateInventory(t.Context(), entries, nil); err != nil && !strings.Contains(err.Error(), "not in the inventory") {
				t.Fatal(err)
			}
		}
		current, err := stores[1].ReadInventory(t.Context())
		requireNoError(t, err)
		fresh := storetest.Open(t, client)
		expected, err := fresh.ReadInventory(t.Context())
		requireNoError(t, err)
		if actual, expected := describeFleet(t, current, count), describeFleet(t, expected, count); !slices.Equal(actual, expected) {
			t.Fatalf("step %d: the inventory is %q, expected %q", step, actual, expected)
		}
		if nics, err := earlier.ListNICs(t.Context(), fmt.Sprint("vm-", index)); err != nil || fmt.Sprint(nics) != fmt.Sprint(earlierNICs) {
			t.Fatalf("step %d: an earlier reader gets %v and the error %v, expected %v", step, nics, err, earlierNICs)
		}
		if step%3 == 0 {
			changes := stores[1].GetDirectoryChanges(held.GetId())
			maps.DeleteFunc(held.GetAddresses(), func(id, _ string) bool { return slices.Contains(changes.GetRemovedSwitchIds(), id) })
			held.Id, held.Addresses = changes.GetId(), maps.Collect(maps.All(held.GetAddresses()))
			held.FailoverGroups = maps.Collect(maps.All(held.GetFailoverGroups()))
			maps.DeleteFunc(held.FailoverGroups, func(id, _ string) bool { return held.GetAddresses()[id] == "" || changes.GetAddresses()[id] != "" })
			maps.Copy(held.FailoverGroups, changes.GetFailoverGroups())
			if maps.Copy(held.Addresses, changes.GetAddresses()); !proto.Equal(held, fresh.GetDirectory()) {
				t.Fatalf("step %d: the changes give the directory %v, expected %v", step, held, fresh.GetDirectory())
			}
		}
		fresh.Close()
	}
}

func TestEntriesOutliveTheBorrowedBuffersOfALargeInventory(t *testing.T) {
	t.Parallel()
	_, client := storetest.StartServer(t, storetest.NewConfig(t))
	s := storetest.Open(t, client)
	const count = 8
	importFleet(t, s, count)
	var found []*pb.NIC
	for range 2 { // Two buckets are in use at once, and the next request reuses their memory.
		for index := range count {
			current, err := s.ReadInventory(t.Context())
			requireNoError(t, err)
			current.Counts.NICCount = 1 << 30
			release := current.BorrowBuffers()
			expected := newFleetNIC(index, index, index)
			nics, err := current.FindNICs(t.Context(), expected.GetNetworkId(), netip.MustParseAddr(expected.GetAddresses()[0]))
			requireNoError(t, err)
			again, err := current.FindNICs(t.Context(), expected.GetNetworkId(), netip.MustParseAddr(expected.GetAddresses()[0]))
			requireNoError(t, err)
			release()
			found = slices.Concat(found, nics, again)
		}
	}
	for index := range 4 * count {
		if expected := newFleetNIC(index/2%count, index/2%count, index/2%count); index >= len(found) || !proto.Equal(found[index], expected) {
			t.Fatalf("NICs = %v, expected %v at index %d", found, expected, index)
		}
	}
}
