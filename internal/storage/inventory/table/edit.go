package table

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/internal/storage/inventory"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// MaxUpdateEntryCount is the most entries that one update puts and removes.
const MaxUpdateEntryCount = 100

// Change is the effect of an update.
type Change struct {
	// Buckets holds the new content of each changed bucket.
	Buckets map[BucketID][]byte
	// Counts is the change of the number of entries.
	Counts Counts
}

type editor struct {
	*View
	change Change
}

// ApplyUpdate removes and then puts entries in v, and returns what changed. Removing an absent entry does nothing.
// It returns an EntryError if an entry is not valid or refers to a switch or network that does not exist.
func (v *View) ApplyUpdate(ctx context.Context, put, remove *pb.InventoryEntries) (Change, error) {
	if count := countEntries(put) + countEntries(remove); count == 0 || count > MaxUpdateEntryCount {
		return Change{}, EntryError{fmt.Errorf("put and remove have %d entries, expected 1 to %d", count, MaxUpdateEntryCount)}
	}
	if err := inventory.NewChecker("put entry").CheckEntries(put); err != nil {
		return Change{}, EntryError{err}
	}
	if err := validateRemovals(remove); err != nil {
		return Change{}, EntryError{fmt.Errorf("remove: %w", err)}
	}
	e := &editor{View: v, change: Change{Buckets: map[BucketID][]byte{}}}
	for _, entries := range []*pb.InventoryEntries{remove, put} {
		if err := e.removeEntries(ctx, entries); err != nil {
			return Change{}, err
		}
	}
	err := e.addEntries(ctx, put)
	return e.change, err
}

func countEntries(entries *pb.InventoryEntries) int {
	return len(entries.GetSwitches()) + len(entries.GetNetworks()) + len(entries.GetNics())
}

func validateRemovals(entries *pb.InventoryEntries) error {
	var errs []error
	for _, entry := range entries.GetSwitches() {
		errs = append(errs, inventory.ValidateName("id of a switch", entry.GetId()))
	}
	for _, entry := range entries.GetNetworks() {
		errs = append(errs, inventory.ValidateName("id of a network", entry.GetId()))
	}
	for _, entry := range entries.GetNics() {
		errs = append(errs, inventory.ValidateName("vm of a nic", entry.GetVm()), inventory.ValidateName("name of a nic", entry.GetName()))
	}
	return cmp.Or(errs...)
}

func (e *editor) removeEntries(ctx context.Context, entries *pb.InventoryEntries) error {
	for _, entry := range entries.GetSwitches() {
		count, err := e.removeRecord(ctx, switchTable.locateKey(entry.GetId()), matchKey(entry.GetId()))
		if err != nil {
			return err
		}
		e.change.Counts.SwitchCount -= count
	}
	for _, entry := range entries.GetNetworks() {
		count, err := e.removeRecord(ctx, networkTable.locateKey(entry.GetId()), matchKey(entry.GetId()))
		if err != nil {
			return err
		}
		e.change.Counts.NetworkCount -= count
	}
	for _, entry := range entries.GetNics() {
		if err := e.removeNIC(ctx, entry.GetVm(), entry.GetName()); err != nil {
			return err
		}
	}
	return nil
}

func (e *editor) removeNIC(ctx context.Context, vm, name string) error {
	nics, err := e.ListNICs(ctx, vm)
	index := slices.IndexFunc(nics, func(nic *pb.NIC) bool { return nic.GetName() == name })
	if index < 0 {
		return err
	}
	e.change.Counts.NICCount--
	if len(nics) == 1 {
		e.change.Counts.VMCount--
	}
	vmBucket := vmTable.locateKey(vm)
	for address := range iterateAddressKeys(nics[index]) {
		if _, err := e.removeRecord(ctx, address.bucket, func(key, value []byte) bool {
			return bytes.Equal(key, address.fingerprint[:]) && bytes.Equal(value, encodeBucketID(vmBucket))
		}); err != nil {
			return err
		}
	}
	_, err = e.removeRecord(ctx, vmBucket, func(key, value []byte) bool {
		var nic pb.NIC
		return string(key) == vm && proto.Unmarshal(value, &nic) == nil && nic.GetName() == name
	})
	return err
}

func (e *editor) addEntries(ctx context.Context, entries *pb.InventoryEntries) error {
	for _, entry := range entries.GetSwitches() {
		e.change.Counts.SwitchCount++
		if err := e.addMessage(ctx, switchTable, entry.GetId(), entry); err != nil {
			return err
		}
	}
	for _, entry := range entries.GetNetworks() {
		e.change.Counts.NetworkCount++
		for _, switchID := range slices.Concat(entry.GetRouterIds(), entry.GetGatewayIds()) {
			if err := e.requireSwitch(ctx, "network", entry.GetId(), switchID); err != nil {
				return err
			}
		}
		if err := e.addMessage(ctx, networkTable, entry.GetId(), entry); err != nil {
			return err
		}
	}
	for _, entry := range entries.GetNics() {
		if err := e.addNIC(ctx, entry); err != nil {
			return err
		}
	}
	return nil
}

func (e *editor) addNIC(ctx context.Context, entry *pb.NIC) error {
	portName := inventory.FormatPortName(entry)
	if err := e.requireSwitch(ctx, "nic", portName, entry.GetSwitchId()); err != nil {
		return err
	}
	network, err := e.GetNetwork(ctx, entry.GetNetworkId())
	if err != nil {
		return err
	}
	if network == nil {
		return EntryError{fmt.Errorf("nic %q refers to network %q, which is not in the inventory", portName, entry.GetNetworkId())}
	}
	otherNICs, err := e.ListNICs(ctx, entry.GetVm())
	if err != nil {
		return err
	}
	e.change.Counts.NICCount++
	if len(otherNICs) == 0 {
		e.change.Counts.VMCount++
	}
	for address := range iterateAddressKeys(entry) {
		value := encodeBucketID(vmTable.locateKey(entry.GetVm()))
		if err := e.addRecord(ctx, address.bucket, portName, string(address.fingerprint[:]), value); err != nil {
			return err
		}
	}
	return e.addMessage(ctx, vmTable, entry.GetVm(), entry)
}

func (e *editor) requireSwitch(ctx context.Context, kind, name, switchID string) error {
	entry, err := e.GetSwitch(ctx, switchID)
	if err == nil && entry == nil {
		return EntryError{fmt.Errorf("%s %q refers to switch %q, which is not in the inventory", kind, name, switchID)}
	}
	return err
}

func (e *editor) addMessage(ctx context.Context, table hashTable, key string, message proto.Message) error {
	value, err := proto.Marshal(message)
	if err != nil {
		return EntryError{fmt.Errorf("encode entry %q: %w", key, err)}
	}
	return e.addRecord(ctx, table.locateKey(key), key, key, value)
}

func (e *editor) addRecord(ctx context.Context, id BucketID, entryName, key string, value []byte) error {
	bucket, err := e.loadBucket(ctx, id)
	if err != nil {
		return err
	}
	if bucket = appendRecord(slices.Clip(bucket), key, value); len(bucket) > MaxBucketBytes {
		return newBucketSizeError(entryName)
	}
	e.buckets[id], e.change.Buckets[id] = bucket, bucket
	return nil
}

// removeRecord removes the first record that matches, and returns the number removed.
func (e *editor) removeRecord(ctx context.Context, id BucketID, matches recordFilter) (removedCount int64, err error) {
	bucket, err := e.loadBucket(ctx, id)
	if err != nil {
		return 0, err
	}
	remaining := make([]byte, 0, len(bucket))
	for key, value := range iterateRecords(bucket) {
		if removedCount == 0 && matches(key, value) {
			removedCount++
			continue
		}
		remaining = appendRecord(remaining, string(key), value)
	}
	if removedCount > 0 {
		e.buckets[id], e.change.Buckets[id] = remaining, remaining
	}
	return removedCount, nil
}
