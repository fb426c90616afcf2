package store_test

import (
	"fmt"
	"net/netip"
	"testing"

	"github.com/curiocloud/hoptrace/internal/storage/inventory"
	"github.com/curiocloud/hoptrace/internal/storage/inventory/table"
	"github.com/curiocloud/hoptrace/internal/storage/store/storetest"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestUpdateWhoseAddressesExceedOneWriteIsApplied(t *testing.T) {
	t.Parallel()
	listNICs := func(firstVMIndex, count int, firstOctet byte) (nics []*pb.NIC) {
		for vmIndex := firstVMIndex; vmIndex < firstVMIndex+count; vmIndex++ {
			nic := newFleetNIC(vmIndex, 0, 0)
			nic.Addresses = nil
			for index := range inventory.MaxAddressesPerNIC {
				nic.Addresses = append(nic.Addresses, netip.AddrFrom4([4]byte{firstOctet, byte(vmIndex >> 8), byte(vmIndex), byte(index + 1)}).String())
			}
			nics = append(nics, nic)
		}
		return nics
	}
	s := storetest.Start(t)
	const importedCount = 2500 // Their addresses take 2.5 MB.
	builder := s.NewBuilder()
	defer builder.Close()
	requireNoError(t, builder.AddEntries(&pb.InventoryEntries{
		Switches: []*pb.Switch{{Id: "host-0", AgentAddress: "127.0.0.1:7000"}}, Networks: []*pb.Network{{Id: "net-0", Tenant: "tenant-0"}}, Nics: listNICs(0, importedCount, 10),
	}))
	buckets, counts, err := builder.Finish()
	requireNoError(t, err)
	requireNoError(t, storetest.ImportInventory(t.Context(), s, buckets, counts))
	// check returns the size of all buckets.
	check := func(step string, nics []*pb.NIC, expectedMatchCount int, expectedNICCount int64) (byteCount int) {
		current, err := s.ReadInventory(t.Context())
		requireNoError(t, err)
		for _, nic := range nics {
			for _, address := range nic.GetAddresses() {
				if matches, err := current.FindNICs(t.Context(), "net-0", netip.MustParseAddr(address)); len(matches) != expectedMatchCount || err != nil {
					t.Fatalf("after %s, %d NICs have %s with error %v, expected %d", step, len(matches), address, err, expectedMatchCount)
				}
			}
		}
		if current.Counts.NICCount != expectedNICCount {
			t.Errorf("after %s, NICCount = %d, expected %d", step, current.Counts.NICCount, expectedNICCount)
		}
		requireNoError(t, current.ScanAllBuckets(t.Context(), func(bucket []byte) { byteCount += len(bucket) }))
		return byteCount
	}
	const count = table.MaxUpdateEntryCount
	added, readdressed := listNICs(importedCount, count, 10), listNICs(importedCount, count, 11)
	initialBytes := check("the import", added, 0, importedCount)
	for index, nics := range [][]*pb.NIC{added, readdressed} {
		requireNoError(t, s.UpdateInventory(t.Context(), &pb.InventoryEntries{Nics: nics}, nil))
		check(fmt.Sprint("put ", index), nics, 1, importedCount+count)
	}
	check("the change of addresses", added, 0, importedCount+count)
	requireNoError(t, s.UpdateInventory(t.Context(), nil, &pb.InventoryEntries{Nics: readdressed}))
	if byteCount := check("the removal", readdressed, 0, importedCount); byteCount != initialBytes {
		t.Errorf("the buckets have %d bytes, expected %d as after the import", byteCount, initialBytes)
	}
}
