package table

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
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
	// Subjects may have duplicates.
	Subjects []Subject
}

// Add extends c by a later change.
func (c *Change) Add(later Change) {
	if c.Buckets == nil {
		c.Buckets = map[BucketID][]byte{}
	}
	maps.Copy(c.Buckets, later.Buckets)
	c.Counts = Counts{
		SwitchCount: c.Counts.SwitchCount + later.Counts.SwitchCount, NetworkCount: c.Counts.NetworkCount + later.Counts.NetworkCount,
		VMCount: c.Counts.VMCount + later.Counts.VMCount, NICCount: c.Counts.NICCount + later.Counts.NICCount,
	}
	c.Subjects = append(c.Subjects, later.Subjects...)
}

// OmitSwitchAddresses makes PrepareUpdate leave the records under switchScopePrefix as they are. They are two thirds of what a
// migration rewrites.
func (v *View) OmitSwitchAddresses() { v.omitsSwitchScope = true }

// ApplyChange makes v show a result of PrepareUpdate. ListNetworkIDs and scans of v do not see it.
func (v *View) ApplyChange(change Change) { maps.Copy(v.buckets, change.Buckets) }

// editor has a View of its own, so that a refused update leaves no trace in that of its caller.
type editor struct {
	*View
	// base is the inventory before the update, which is made at now.
	base   *View
	now    time.Time
	change Change
	// addressEdits is the net change of addressTable. A NIC that is replaced keeps most of its records.
	addressEdits map[addressRecord]addressEdit
	// allowsMissingReferences is set for entries that were stored before.
	allowsMissingReferences bool
}

type addressRecord struct {
	key      addressKey
	vmBucket BucketID
}

type addressEdit struct {
	addedCount        int
	address, portName string
}

// viewSource reads buckets through view.
type viewSource struct {
	BucketSource
	view *View
}

func (s viewSource) ReadBuckets(ctx context.Context, ids ...BucketID) (buckets [][]byte, err error) {
	if err := s.view.loadBuckets(ctx, slices.Clone(ids)...); err != nil {
		return nil, err
	}
	for _, id := range ids {
		buckets = append(buckets, s.view.buckets[id])
	}
	return buckets, nil
}

// PrepareUpdate returns the change that removes and then puts entries in v, at now. Removing an absent entry does nothing.
// It returns an EntryError if an entry is not valid or refers to a switch or network that does not exist.
func (v *View) PrepareUpdate(ctx context.Context, put, remove *pb.InventoryEntries, now time.Time) (Change, error) {
	if count := countEntries(put) + countEntries(remove); count == 0 || count > MaxUpdateEntryCount {
		return Change{}, EntryError{fmt.Errorf("put and remove have %d entries, expected 1 to %d", count, MaxUpdateEntryCount)}
	}
	if err := inventory.NewChecker("put entry").CheckEntries(put); err != nil {
		return Change{}, EntryError{err}
	}
	if err := validateRemovals(remove); err != nil {
		return Change{}, EntryError{fmt.Errorf("remove: %w", err)}
	}
	put = proto.CloneOf(put)
	if err := cmp.Or(v.resolveSources(ctx, proto.CloneOf(remove)), v.resolveSources(ctx, put)); err != nil {
		return Change{}, err
	}
	return v.newEditor(now).editEntries(ctx, put, remove)
}

func (v *View) newEditor(now time.Time) *editor {
	own := NewView(viewSource{v.source, v})
	own.omitsSwitchScope = v.omitsSwitchScope
	return &editor{View: own, base: v, now: now, change: Change{Buckets: map[BucketID][]byte{}}, addressEdits: map[addressRecord]addressEdit{}}
}

func (e *editor) editEntries(ctx context.Context, put, remove *pb.InventoryEntries) (Change, error) {
	for _, entries := range []*pb.InventoryEntries{remove, put} {
		if err := e.removeEntries(ctx, entries); err != nil {
			return Change{}, err
		}
	}
	if err := e.addEntries(ctx, put); err != nil {
		return Change{}, err
	}
	err := e.applyAddressEdits(ctx)
	return e.change, err
}

// editAddresses notes that the records of nic are added, with an addedCount of 1, or removed, with -1.
func (e *editor) editAddresses(nic *pb.NIC, addedCount int) {
	e.change.Subjects = append(e.change.Subjects, HashVM(nic.GetVm()))
	for key, address := range iterateAddressKeys(nic, e.omitsSwitchScope) {
		record := addressRecord{key, vmTable.locateKey(nic.GetVm())}
		e.addressEdits[record] = addressEdit{e.addressEdits[record].addedCount + addedCount, address, inventory.FormatPortName(nic)}
	}
}

func (e *editor) applyAddressEdits(ctx context.Context) error {
	maps.DeleteFunc(e.addressEdits, func(_ addressRecord, edit addressEdit) bool { return edit.addedCount == 0 })
	var bucketIDs []BucketID
	for record := range e.addressEdits {
		bucketIDs = append(bucketIDs, record.key.bucket)
	}
	err := e.loadBuckets(ctx, bucketIDs...)
	for record, edit := range e.addressEdits {
		e.change.Subjects = append(e.change.Subjects, HashAddress(edit.address))
		fingerprint, vmBucket := record.key.fingerprint[:], encodeBucketID(record.vmBucket)
		for count := edit.addedCount; count < 0 && err == nil; count++ {
			_, err = e.removeRecord(ctx, record.key.bucket, func(key, value []byte) bool { return bytes.Equal(key, fingerprint) && bytes.Equal(value, vmBucket) })
		}
		for count := edit.addedCount; count > 0 && err == nil; count-- {
			err = e.addRecord(ctx, record.key.bucket, edit.portName, string(fingerprint), vmBucket)
		}
	}
	return err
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
		removed, err := e.GetNetwork(ctx, entry.GetId())
		if err != nil {
			return err
		}
		e.change.Subjects = append(e.change.Subjects, AnyNetworkSubject, HashTenant(removed.GetTenant()))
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
	e.editAddresses(nics[index], -1)
	_, err = e.removeRecord(ctx, vmTable.locateKey(vm), func(key, value []byte) bool {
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
	for _, switchID := range append([]string{entry.GetSwitchId()}, entry.GetGatewayIds()...) {
		if err := e.requireSwitch(ctx, "nic", portName, switchID); err != nil {
			return err
		}
	}
	network, err := e.GetNetwork(ctx, entry.GetNetworkId())
	if err != nil {
		return err
	}
	if network == nil && !e.allowsMissingReferences {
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
	e.editAddresses(entry, 1)
	return e.addMessage(ctx, vmTable, entry.GetVm(), entry)
}

func (e *editor) requireSwitch(ctx context.Context, kind, name, switchID string) error {
	entry, err := e.GetSwitch(ctx, switchID)
	if err == nil && entry == nil && !e.allowsMissingReferences {
		return EntryError{fmt.Errorf("%s %q refers to switch %q, which is not in the inventory", kind, name, switchID)}
	}
	return err
}

func (e *editor) addMessage(ctx context.Context, table hashTable, key string, message proto.Message) error {
	value, err := proto.Marshal(message)
	if err != nil {
		return EntryError{fmt.Errorf("encode entry %q: %w", key, err)}
	}
	previous, err := e.base.findValue(ctx, table, table.getEntryKey([]byte(key), value))
	if err != nil {
		return err
	}
	return e.addRecord(ctx, table.locateKey(key), key, key, joinOwnerTime(table.computeOwnerTime(previous, value, e.now), value))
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
	start := 0
	for key, value := range iterateRecords(bucket) {
		end := start + protowire.SizeBytes(len(key)) + protowire.SizeBytes(len(value))
		if matches(key, value) {
			remaining := slices.Concat(bucket[:start], bucket[end:])
			e.buckets[id], e.change.Buckets[id] = remaining, remaining
			return 1, nil
		}
		start = end
	}
	return 0, nil
}
