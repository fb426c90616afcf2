package table

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/internal/storage/inventory"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

type memorySource [][]byte

func (s memorySource) ReadBuckets(_ context.Context, ids ...BucketID) (buckets [][]byte, _ error) {
	for _, id := range ids {
		buckets = append(buckets, s[id])
	}
	return buckets, nil
}

func (s memorySource) ListNetworkIDs(_ context.Context, tenants []string) ([]string, error) {
	index := TenantIndex{}
	for _, bucket := range s[SwitchBucketCount:TopologyBucketCount] {
		index.ReplaceBucket(nil, bucket)
	}
	return index.ListNetworkIDs(tenants), nil
}

func (s memorySource) ScanBuckets(_ context.Context, firstID, endID BucketID, visit func(BucketID, []byte) error) (err error) {
	for id := firstID; id < endID && err == nil; id++ {
		err = visit(id, s[id])
	}
	return err
}

func newView(buckets [][]byte) *View { return NewView(memorySource(buckets)) }

func buildBuckets(t *testing.T, nics ...*pb.NIC) ([][]byte, Counts) {
	t.Helper()
	builder := NewBuilder()
	defer builder.Close()
	builder.buckets.maxBufferedBytes = 200 // Most tests then read buckets from several runs and from memory.
	if err := builder.AddEntries(&pb.InventoryEntries{
		Switches: []*pb.Switch{{Id: "host-1", AgentAddress: "192.0.2.1:7400"}},
		Networks: []*pb.Network{{Id: "net-0", Tenant: "tenant-0"}, {Id: "net-1", Tenant: "tenant-1"}}, Nics: nics,
	}); err != nil {
		t.Fatal(err)
	}
	built, counts, err := builder.Finish()
	buckets := make([][]byte, BucketCount)
	for id := BucketID(0); id < BucketCount && err == nil; id++ {
		buckets[id], err = built.Read(id)
	}
	if err != nil {
		t.Fatal(err)
	}
	return buckets, counts
}

func TestUpdatesMatchModel(t *testing.T) {
	const seed, addressCount = 1, 20
	random := rand.New(rand.NewPCG(seed, seed))
	// The VMs share two buckets, and the addresses overlap between VMs, networks and the public space.
	var vms []string
	for index := 0; len(vms) < 12; index++ {
		if vm := fmt.Sprint("vm-", index); vmTable.locateKey(vm) < vmTable.firstBucket+2 {
			vms = append(vms, vm)
		}
	}
	formatAddress := func(index int) string { return fmt.Sprint("10.0.0.", index) }
	drawNIC := func() *pb.NIC {
		return &pb.NIC{
			Vm: vms[random.IntN(len(vms))], Name: fmt.Sprint("eth", random.IntN(2)), SwitchId: "host-1", NetworkId: fmt.Sprint("net-", random.IntN(2)),
			Addresses: []string{formatAddress(random.IntN(addressCount))}, PublicAddresses: []string{formatAddress(random.IntN(addressCount))},
		}
	}
	first := drawNIC()
	model := map[string]*pb.NIC{inventory.FormatPortName(first): first}
	buckets, counts := buildBuckets(t, first)
	for step := range 300 {
		put, removed := drawNIC(), drawNIC()
		change, err := newView(buckets).PrepareUpdate(t.Context(), &pb.InventoryEntries{Nics: []*pb.NIC{put}}, &pb.InventoryEntries{Nics: []*pb.NIC{removed}}, time.Time{})
		if err != nil {
			t.Fatal(err)
		}
		for id, bucket := range change.Buckets {
			buckets[id] = bucket
		}
		counts.VMCount += change.Counts.VMCount
		counts.NICCount += change.Counts.NICCount
		delete(model, inventory.FormatPortName(removed))
		model[inventory.FormatPortName(put)] = put

		modelVMs, expectedCounts := map[string]bool{}, map[[2]string]int{}
		for _, nic := range model {
			modelVMs[nic.GetVm()] = true
			expectedCounts[[2]string{nic.GetNetworkId(), nic.GetAddresses()[0]}]++
			expectedCounts[[2]string{PublicNetwork, nic.GetPublicAddresses()[0]}]++
		}
		if counts.VMCount != int64(len(modelVMs)) || counts.NICCount != int64(len(model)) {
			t.Fatalf("seed %d, step %d: counts = %+v, expected %d VMs and %d NICs", seed, step, counts, len(modelVMs), len(model))
		}
		for _, networkID := range []string{"net-0", "net-1", PublicNetwork} {
			for index := range addressCount {
				nics, err := newView(buckets).FindNICs(t.Context(), networkID, netip.MustParseAddr(formatAddress(index)))
				isStale := slices.ContainsFunc(nics, func(nic *pb.NIC) bool { return !proto.Equal(nic, model[inventory.FormatPortName(nic)]) })
				if expectedCount := expectedCounts[[2]string{networkID, formatAddress(index)}]; len(nics) != expectedCount || isStale || err != nil {
					t.Fatalf("seed %d, step %d: NICs = %v, error = %v, expected %d current ones", seed, step, nics, err, expectedCount)
				}
			}
		}
	}
	addressRecordCount := 0
	for _, bucket := range buckets[addressTable.firstBucket:vmTable.firstBucket] {
		for range iterateRecords(bucket) {
			addressRecordCount++
		}
	}
	if addressRecordCount != 3*len(model) {
		t.Errorf("%d address records, expected %d", addressRecordCount, 3*len(model))
	}
}

func TestPrepareUpdateRefusesInvalidEntries(t *testing.T) {
	buckets, _ := buildBuckets(t)
	newNIC := func(switchID, networkID string) *pb.InventoryEntries {
		return &pb.InventoryEntries{Nics: []*pb.NIC{{Vm: "vm-1", Name: "eth0", SwitchId: switchID, NetworkId: networkID, Addresses: []string{"10.0.0.1"}}}}
	}
	for _, test := range []struct {
		put, remove  *pb.InventoryEntries
		expectedText string
	}{
		{nil, nil, "0 entries"},
		{&pb.InventoryEntries{Nics: make([]*pb.NIC, 101)}, nil, "101 entries"},
		{newNIC("host-2", "net-1"), nil, `switch "host-2"`},
		{newNIC("host-1", "net-2"), nil, `network "net-2"`},
		{newNIC("host-1", "net-1"), &pb.InventoryEntries{Switches: []*pb.Switch{{Id: "host-1"}}}, `switch "host-1"`},
		{&pb.InventoryEntries{Networks: []*pb.Network{{Id: "net-2", Tenant: "tenant-2", GatewayIds: []string{"gateway-1"}}}}, nil, `switch "gateway-1"`},
		{nil, &pb.InventoryEntries{Nics: []*pb.NIC{{Vm: "vm-1"}}}, "name of a nic is empty"},
	} {
		_, err := newView(buckets).PrepareUpdate(t.Context(), test.put, test.remove, time.Time{})
		if _, isEntryError := errors.AsType[EntryError](err); !isEntryError || !strings.Contains(err.Error(), test.expectedText) {
			t.Errorf("error = %v, expected an EntryError with %q", err, test.expectedText)
		}
	}
}

func TestBuilderRefusesAnOversizedBucket(t *testing.T) {
	entries := &pb.InventoryEntries{}
	for index := range 30000 {
		entries.Nics = append(entries.Nics, &pb.NIC{Vm: "vm-1", Name: fmt.Sprint("eth", index), SwitchId: "host-1", NetworkId: "net-1", Addresses: []string{"10.0.0.1"}})
	}
	builder := NewBuilder()
	err := builder.AddEntries(entries)
	if err == nil {
		_, _, err = builder.Finish()
	}
	if !strings.Contains(fmt.Sprint(err), `"vm-1" exceeds`) {
		t.Errorf("error = %v, expected one that names vm-1", err)
	}
}

func TestBuilderRefusesADuplicateNIC(t *testing.T) {
	builder := NewBuilder()
	defer builder.Close()
	builder.buckets.maxBufferedBytes = 1
	entries := &pb.InventoryEntries{Switches: []*pb.Switch{{Id: "host-1", AgentAddress: "192.0.2.1:7400"}}, Networks: []*pb.Network{{Id: "net-1", Tenant: "tenant-1"}}}
	for index, name := range []string{"eth0", "eth1", "eth0"} {
		entries.Nics = append(entries.Nics, &pb.NIC{Vm: "vm-1", Name: name, SwitchId: "host-1", NetworkId: "net-1", Addresses: []string{fmt.Sprint("10.0.0.", index)}})
	}
	err := builder.AddEntries(entries)
	if err == nil {
		_, _, err = builder.Finish()
	}
	if _, isEntryError := errors.AsType[EntryError](err); !isEntryError || !strings.Contains(err.Error(), `"vm-1/eth0" is defined twice`) {
		t.Errorf("error = %v, expected an EntryError that names vm-1/eth0", err)
	}
}
