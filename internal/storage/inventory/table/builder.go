package table

import (
	"fmt"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/internal/storage/inventory"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// Limits on the uncompressed size of one bucket and of all buckets.
const (
	MaxBucketBytes = 1 << 20
	maxTotalBytes  = 2 << 30
)

// addressRecordBytes is the size of a record of addressTable.
const addressRecordBytes = 8

// EntryError reports entries that the caller supplied and that are not valid.
type EntryError struct{ error }

// Counts is the number of entries of each kind, or a change of those numbers.
type Counts struct{ SwitchCount, NetworkCount, VMCount, NICCount int64 }

// Builder validates a whole inventory and collects it into buckets.
type Builder struct {
	checker *inventory.Checker
	// adder adds one batch while the caller receives and checks the next. It owns the fields below until it is waited for.
	adder   errgroup.Group
	buckets *Buckets
	counts  Counts
	scratch []byte
	// switchScopeBytes is the size of the records under switchScopePrefix, which does not count towards maxTotalBytes.
	switchScopeBytes int
	omitsSwitchScope bool
}

// NewBuilder returns an empty Builder. The caller must call Close.
func NewBuilder() *Builder {
	checker := inventory.NewChecker("entry")
	checker.SkipDuplicateNICs()
	return &Builder{checker: checker, buckets: &Buckets{maxBufferedBytes: defaultMaxBufferedBytes}}
}

// OmitSwitchAddresses leaves out the records under switchScopePrefix, which are a fifth of a stored inventory. It must precede AddEntries.
func (b *Builder) OmitSwitchAddresses() { b.omitsSwitchScope = true }

// Close frees the temporary file of the buckets, which cannot be read afterwards.
func (b *Builder) Close() {
	_ = b.adder.Wait() // The error no longer matters.
	if b.buckets.file != nil {
		_ = b.buckets.file.Close() // Nothing that was written is needed again.
	}
}

// AddEntries normalizes entries in place and adds them. The caller must not modify them afterwards. An error may be about
// earlier entries, and leaves b unusable. Invalid entries give an EntryError.
func (b *Builder) AddEntries(entries *pb.InventoryEntries) error {
	if entries == nil {
		return nil
	}
	checkErr := b.checker.CheckEntries(entries)
	if err := b.adder.Wait(); err != nil {
		return err
	}
	if checkErr != nil {
		return EntryError{checkErr}
	}
	b.adder.Go(func() error { return b.addCheckedEntries(entries) })
	return nil
}

func (b *Builder) addCheckedEntries(entries *pb.InventoryEntries) error {
	for _, entry := range entries.GetSwitches() {
		b.counts.SwitchCount++
		if err := b.addMessage(switchTable.locateKey(entry.GetId()), entry.GetId(), entry); err != nil {
			return err
		}
	}
	for _, entry := range entries.GetNetworks() {
		b.counts.NetworkCount++
		if err := b.addMessage(networkTable.locateKey(entry.GetId()), entry.GetId(), entry); err != nil {
			return err
		}
	}
	for _, entry := range entries.GetNics() {
		if err := b.addNIC(entry); err != nil {
			return err
		}
	}
	return nil
}

// Finish returns the buckets and their counts. Invalid entries give an EntryError.
func (b *Builder) Finish() (*Buckets, Counts, error) {
	if err := b.adder.Wait(); err != nil {
		return nil, Counts{}, err
	}
	if err := b.checker.Finish(); err != nil {
		return nil, Counts{}, EntryError{err}
	}
	return b.countVMs()
}

// countVMs is Finish without a check of the references.
func (b *Builder) countVMs() (*Buckets, Counts, error) {
	b.checker = nil
	vms, nics := map[string]bool{}, map[entryKey]bool{}
	for id := vmTable.firstBucket; id < BucketCount; id++ {
		bucket, err := b.buckets.Read(id)
		if err != nil {
			return nil, Counts{}, err
		}
		clear(vms)
		clear(nics)
		for vm, value := range iterateRecords(bucket) {
			nic := vmTable.getEntryKey(vm, value)
			if nics[nic] {
				return nil, Counts{}, EntryError{fmt.Errorf("nic %q is defined twice", nic.key+"/"+nic.name)}
			}
			vms[nic.key], nics[nic] = true, true
		}
		b.counts.VMCount += int64(len(vms))
	}
	return b.buckets, b.counts, nil
}

func (b *Builder) addNIC(entry *pb.NIC) error {
	b.counts.NICCount++
	if !b.omitsSwitchScope {
		b.switchScopeBytes += len(entry.GetAddresses()) * addressRecordBytes
	}
	vmBucket := vmTable.locateKey(entry.GetVm())
	for key := range iterateAddressKeys(entry, b.omitsSwitchScope) {
		if err := b.addRecord(key.bucket, entry.GetVm(), string(key.fingerprint[:]), encodeBucketID(vmBucket)); err != nil {
			return err
		}
	}
	return b.addMessage(vmBucket, entry.GetVm(), entry)
}

func (b *Builder) addMessage(id BucketID, key string, message proto.Message) error {
	var err error
	if b.scratch, err = (proto.MarshalOptions{}).MarshalAppend(b.scratch[:0], message); err != nil {
		return EntryError{fmt.Errorf("encode entry %q: %w", key, err)}
	}
	return b.addRecord(id, key, key, b.scratch)
}

func (b *Builder) addRecord(id BucketID, entryName, key string, value []byte) error {
	switch err := b.buckets.appendRecord(id, key, value); {
	case err != nil:
		return err
	case b.buckets.totalBytes-b.switchScopeBytes > maxTotalBytes:
		return EntryError{fmt.Errorf("the inventory is larger than %d bytes", maxTotalBytes)}
	case b.buckets.sizes[id] > MaxBucketBytes:
		return newBucketSizeError(entryName)
	}
	return nil
}

func newBucketSizeError(name string) error {
	return EntryError{fmt.Errorf("entry %q exceeds the limit of %d bytes for one hash bucket: too many NICs share a VM or an address",
		name, MaxBucketBytes)}
}

// NewEntryError marks err as caused by the caller's entries.
func NewEntryError(err error) error { return EntryError{err} }
