package store_test

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"testing"

	"github.com/curiocloud/hoptrace/internal/storage/inventory"
	"github.com/curiocloud/hoptrace/internal/storage/inventory/table"
	"github.com/curiocloud/hoptrace/internal/storage/store"
	"github.com/curiocloud/hoptrace/internal/storage/store/storetest"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func newSourceNIC(source string, number int) *pb.NIC {
	return &pb.NIC{Vm: fmt.Sprint(source, number), Name: "eth0", SwitchId: source, NetworkId: source, Addresses: []string{fmt.Sprint("10.0.0.", number)}}
}

// mergeSource merges an import of source with a switch, a network and the NICs with numbers. It returns the function that stores it.
func mergeSource(t *testing.T, s *store.Store, source string, numbers ...int) (commit func() error) {
	entries := &pb.InventoryEntries{Switches: []*pb.Switch{{Id: source, AgentAddress: "a:1"}}, Networks: []*pb.Network{{Id: source, Tenant: "t"}}}
	for _, number := range numbers {
		entries.Nics = append(entries.Nics, newSourceNIC(source, number))
	}
	inventory.SetDefaultSource(entries, source)
	builder := table.NewBuilder()
	requireNoError(t, builder.AddEntries(entries))
	buckets, counts, err := builder.Finish()
	requireNoError(t, err)
	base, err := s.ReadInventory(t.Context())
	requireNoError(t, err)
	merge, err := base.MergeImport(t.Context(), buckets, counts, map[string]bool{source: true})
	requireNoError(t, err)
	t.Cleanup(merge.Close)
	return func() error { return s.ImportMerge(t.Context(), base, merge) }
}

func requireNICs(t *testing.T, s *store.Store, expected ...string) {
	t.Helper()
	current, err := s.ReadInventory(t.Context())
	requireNoError(t, err)
	var actual []string
	requireNoError(t, current.Export(t.Context(), func(entries *pb.InventoryEntries) error {
		for _, nic := range entries.GetNics() {
			found, err := current.FindNICs(t.Context(), nic.GetNetworkId(), netip.MustParseAddr(nic.GetAddresses()[0]))
			if requireNoError(t, err); len(found) != 1 {
				t.Errorf("the address of %s has %d NICs, expected 1", nic.GetVm(), len(found))
			}
			actual = append(actual, nic.GetVm()+" "+nic.GetAddresses()[0])
		}
		return nil
	}))
	if slices.Sort(actual); !slices.Equal(actual, expected) || current.Counts.NICCount != int64(len(expected)) || current.Counts.VMCount != int64(len(expected)) {
		t.Errorf("the NICs are %q and the counts %+v, expected %q", actual, current.Counts, expected)
	}
}

func TestImportKeepsTheUpdatesThatOtherSourcesMakeMeanwhile(t *testing.T) {
	t.Parallel()
	_, client := storetest.StartServer(t, storetest.NewConfig(t))
	storetest.RepeatWrites(client, func() {})
	s := storetest.Open(t, client)
	requireNoError(t, mergeSource(t, s, "a", 1, 2)())
	requireNoError(t, mergeSource(t, s, "b", 1, 2, 3)())
	requireNICs(t, s, "a1 10.0.0.1", "a2 10.0.0.2", "b1 10.0.0.1", "b2 10.0.0.2", "b3 10.0.0.3")

	commit := mergeSource(t, s, "a", 2, 5)
	moved, added, replaced := newSourceNIC("b", 2), newSourceNIC("b", 4), newSourceNIC("a", 9)
	moved.Addresses, added.Source, replaced.Source = []string{"10.0.0.22"}, "b", "a"
	requireNoError(t, s.UpdateInventory(t.Context(), &pb.InventoryEntries{Nics: []*pb.NIC{moved, added, replaced}}, &pb.InventoryEntries{Nics: []*pb.NIC{newSourceNIC("b", 1)}}))
	requireNoError(t, commit())
	requireNICs(t, s, "a2 10.0.0.2", "a5 10.0.0.5", "b2 10.0.0.22", "b3 10.0.0.3", "b4 10.0.0.4")

	// The update has left b2 in its source.
	outdated := mergeSource(t, s, "a", 7)
	requireNoError(t, mergeSource(t, s, "b", 3)())
	if err := outdated(); !errors.Is(err, store.ErrMergeOutdated) {
		t.Errorf("an import that another has overtaken ends with %v, expected ErrMergeOutdated", err)
	}
	requireNICs(t, s, "a2 10.0.0.2", "a5 10.0.0.5", "b3 10.0.0.3")

	taken := newSourceNIC("b", 3)
	taken.Source = "a"
	if _, isRefused := errors.AsType[table.EntryError](s.UpdateInventory(t.Context(), nil, &pb.InventoryEntries{Nics: []*pb.NIC{taken}})); !isRefused {
		t.Error("source a has removed a NIC of source b")
	}
}

func TestImportKeepsTheUpdatesThatAddTheSecondSource(t *testing.T) {
	t.Parallel()
	_, client := storetest.StartServer(t, storetest.NewConfig(t))
	s := storetest.Open(t, client)
	outdated := mergeSource(t, s, "a", 7)
	requireNoError(t, mergeSource(t, s, "a", 1)())
	if err := outdated(); !errors.Is(err, store.ErrMergeOutdated) {
		t.Errorf("a first import that another has overtaken ends with %v, expected ErrMergeOutdated", err)
	}
	commit := mergeSource(t, s, "a", 2)
	added := &pb.InventoryEntries{
		Switches: []*pb.Switch{{Id: "b", AgentAddress: "a:1"}}, Networks: []*pb.Network{{Id: "b", Tenant: "t"}}, Nics: []*pb.NIC{newSourceNIC("b", 1)},
	}
	inventory.SetDefaultSource(added, "b")
	requireNoError(t, s.UpdateInventory(t.Context(), added, nil))
	requireNoError(t, commit())
	requireNICs(t, s, "a2 10.0.0.2", "b1 10.0.0.1")

	commit = mergeSource(t, s, "c", 1)
	requireNoError(t, s.UpdateInventory(t.Context(), &pb.InventoryEntries{Networks: []*pb.Network{{Id: "c", Tenant: "other", Source: "b"}}}, nil))
	if err := commit(); !errors.Is(err, store.ErrMergeOutdated) {
		t.Errorf("an import whose network another source has created meanwhile ends with %v, expected ErrMergeOutdated", err)
	}
}

func TestOvertakenImportKeepsTheOtherInventoryAndCanMergeAgain(t *testing.T) {
	t.Parallel()
	for _, hasInventory := range []bool{false, true} {
		_, client := storetest.StartServer(t, storetest.NewConfig(t))
		s := storetest.Open(t, client)
		if hasInventory {
			requireNoError(t, mergeSource(t, s, "a", 5)())
		}
		outdated := mergeSource(t, s, "a", 7)
		requireNoError(t, mergeSource(t, s, "a", 1)())
		_, err := s.RemoveUnusedGenerations(t.Context(), 0)
		requireNoError(t, err)
		if err := outdated(); !errors.Is(err, store.ErrMergeOutdated) {
			t.Errorf("the overtaken import ends with %v, expected ErrMergeOutdated", err)
		}
		requireNICs(t, s, "a1 10.0.0.1")
		requireNoError(t, mergeSource(t, s, "a", 7)())
		requireNICs(t, s, "a7 10.0.0.7")
	}
}
