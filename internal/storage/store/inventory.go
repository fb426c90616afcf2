package store

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/curiocloud/hoptrace/internal/storage/inventory/table"
	"github.com/curiocloud/hoptrace/internal/storage/store/kv"
	"github.com/curiocloud/hoptrace/internal/storage/store/layout"
	"github.com/curiocloud/hoptrace/internal/util/contexttime"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// Inventory is the inventory at one revision. It is meant for one request, and is not safe for concurrent use.
type Inventory struct {
	*table.View
	// Counts is zero before the first import or update.
	Counts table.Counts

	head            *pb.StoredInventory
	headModRevision int64
	source          *bucketSource
}

// ReadInventory returns the current inventory. It includes every import and update that has returned.
func (s *Store) ReadInventory(ctx context.Context) (*Inventory, error) {
	head, err := s.readHead(ctx)
	if err != nil {
		return nil, err
	}
	return s.openInventory(head), nil
}

// ReadRecentInventory skips the quorum round of ReadInventory while the endpoint is known to have a quorum. The result
// includes every import and update of s, and lags others by the endpoint's replication delay: by at most maxLocalReadAge.
func (s *Store) ReadRecentInventory(ctx context.Context) (*Inventory, error) {
	if !s.HasRecentQuorum() {
		return s.ReadInventory(ctx)
	}
	changeCount, head := s.inventoryChangeCount.Load(), s.recentHead.Load()
	if head == nil || head.changeCount != changeCount || time.Since(head.readTime) > maxRecentHeadAge {
		var err error
		if head, err = s.readHead(ctx, clientv3.WithSerializable()); err != nil {
			return nil, err
		}
		head.changeCount, head.readTime = changeCount, time.Now()
		s.recentHead.Store(head)
	}
	return s.openInventory(head), nil
}

// maxRecentHeadAge bounds the reuse of a head, whose revision must not have been compacted.
const maxRecentHeadAge = 200 * time.Millisecond

// inventoryHead is the value of layout.InventoryKey at revision.
type inventoryHead struct {
	stored                *pb.StoredInventory
	modRevision, revision int64
	// changeCount is Store.inventoryChangeCount before the read.
	changeCount int64
	readTime    time.Time
}

func (s *Store) readHead(ctx context.Context, options ...clientv3.OpOption) (*inventoryHead, error) {
	response, err := s.Read(ctx, clientv3.OpGet(layout.InventoryKey, options...))
	if err != nil {
		return nil, fmt.Errorf("read the inventory: %w", err)
	}
	entry := kv.GetKeyValue(response.Responses[0])
	head := &inventoryHead{stored: &pb.StoredInventory{}, modRevision: entry.GetModRevision(), revision: response.Header.Revision}
	return head, layout.DecodeMessage(entry.GetValue(), head.stored)
}

func (s *Store) openInventory(head *inventoryHead) *Inventory {
	stored, cache := head.stored, s.buckets.Load()
	if cache == nil || cache.writeID != stored.GetWriteId() {
		cache = &bucketCache{writeID: stored.GetWriteId(), tenantIndexSlot: make(chan struct{}, 1)}
		s.buckets.Store(cache)
	}
	source := &bucketSource{store: s, generation: stored.GetGeneration(), revision: head.revision, cache: cache}
	return &Inventory{
		View: table.NewView(source), source: source, head: stored, headModRevision: head.modRevision,
		Counts: table.Counts{
			SwitchCount: stored.GetSwitchCount(), NetworkCount: stored.GetNetworkCount(), VMCount: stored.GetVmCount(), NICCount: stored.GetNicCount(),
		},
	}
}

// PinRevision is kv.DB.PinRevision for a long read of i.
func (i *Inventory) PinRevision() (unpin func()) {
	return i.source.store.PinRevision(i.source.revision)
}

// GetNIC returns the current entry of a NIC, or ErrNotFound. If tenants are given, a NIC of any other is not found.
func (s *Store) GetNIC(ctx context.Context, vm, nic string, tenants ...string) (*pb.NIC, error) {
	current, err := s.ReadInventory(ctx)
	if err != nil {
		return nil, err
	}
	current.RestrictToTenants(tenants)
	nics, err := current.ListNICs(ctx, vm)
	if err != nil {
		return nil, err
	}
	for _, entry := range nics {
		if entry.GetName() == nic {
			return entry, nil
		}
	}
	return nil, fmt.Errorf("nic %q of vm %q: %w", nic, vm, ErrNotFound)
}

// UpdateInventory removes and then puts entries, atomically. Invalid entries give a table.EntryError, and an inventory that differs
// from expectedNICs gives table.ErrNICChanged.
func (s *Store) UpdateInventory(ctx context.Context, put, remove *pb.InventoryEntries, expectedNICs ...*pb.NIC) error {
	release, err := kv.AcquireSlot(ctx, s.updateSlot)
	if err != nil {
		return err
	}
	defer release()
	for {
		current, err := s.ReadInventory(ctx)
		if err != nil {
			return err
		}
		if err := current.CheckNICs(ctx, expectedNICs); err != nil {
			return err
		}
		change, err := current.ApplyUpdate(ctx, put, remove)
		if err != nil {
			return err
		}
		if applied, err := s.commitChange(ctx, current, change); applied || err != nil {
			return err
		}
	}
}

// commitChange reports false if another import or update came after current.
func (s *Store) commitChange(ctx context.Context, current *Inventory, change table.Change) (applied bool, err error) {
	defer s.inventoryChangeCount.Add(1)
	var values []layout.KeyValue
	head := current.head
	if current.headModRevision == 0 {
		head.Generation = rand.Uint64()
		values = append(values, layout.KeyValue{Key: layout.FormatGenerationKey(head.Generation), Value: generationComplete})
	}
	head.WriteId = rand.Uint64()
	addCounts(head, change.Counts)
	for id, bucket := range change.Buckets {
		if id < table.SwitchBucketCount {
			head.SwitchesId = head.WriteId
		}
		values = append(values, layout.KeyValue{Key: layout.FormatBucketKey(head.Generation, id), Value: string(layout.Compress(bucket))})
	}
	encodedHead := layout.EncodeMessage(head)
	operations, byteCount := kv.NewPuts(append(values, layout.KeyValue{Key: layout.InventoryKey, Value: encodedHead}))
	if byteCount > kv.MaxWriteBytes || len(operations) > kv.MaxNestedOperationCount*kv.MaxNestedOperationCount {
		return false, table.NewEntryError(fmt.Errorf("the update rewrites %d buckets with %d bytes, which is too much for one write; send fewer entries",
			len(change.Buckets), byteCount))
	}
	response, err := s.WriteIf(ctx, kv.InteractiveWrite,
		[]clientv3.Cmp{kv.CompareUnchanged(layout.InventoryKey, current.headModRevision)}, operations, clientv3.OpGet(layout.InventoryKey))
	if err != nil {
		return false, fmt.Errorf("update the inventory: %w", err)
	}
	if response.GetSucceeded() {
		return true, nil
	}
	// Another copy of this request may have been applied first, and other changes after it, which a repeat would undo.
	for version := kv.GetKeyValue(response.Responses[0]); version.GetModRevision() > current.headModRevision; {
		if string(version.Value) == encodedHead {
			return true, nil
		}
		earlier, err := s.Read(ctx, clientv3.OpGet(layout.InventoryKey, kv.AtRevision(version.ModRevision-1)...))
		if err != nil {
			return false, fmt.Errorf("update the inventory: %w", err)
		}
		version = kv.GetKeyValue(earlier.Responses[0])
	}
	return false, nil
}

func addCounts(head *pb.StoredInventory, counts table.Counts) {
	head.SwitchCount += counts.SwitchCount
	head.NetworkCount += counts.NetworkCount
	head.VmCount += counts.VMCount
	head.NicCount += counts.NICCount
}

// switchDirectory holds every switch's agent address, and the members of each failover group.
type switchDirectory struct {
	// loadMutex is held during a load, so that an earlier one cannot replace a later one.
	loadMutex sync.Mutex
	addresses atomic.Pointer[map[string]string]
	// failoverGroups is stored before switchesID.
	failoverGroups atomic.Pointer[map[string][]string]
	switchesID     atomic.Uint64
	entries        atomic.Pointer[[]*pb.Switch]
}

// ListSwitches returns every switch from memory. It may lag a change by some milliseconds. The caller must not modify them.
func (s *Store) ListSwitches() []*pb.Switch {
	return *cmp.Or(s.switches.entries.Load(), new([]*pb.Switch))
}

// ListFailoverGroup returns the IDs of the switches whose failover_group is name, in the version of i or in a later one.
// The caller must not modify them.
func (i *Inventory) ListFailoverGroup(ctx context.Context, name string) ([]string, error) {
	s := i.source.store
	if s.switches.switchesID.Load() != i.head.GetSwitchesId() {
		if err := s.loadSwitches(ctx); err != nil {
			return nil, err
		}
	}
	if groups := s.switches.failoverGroups.Load(); groups != nil {
		return (*groups)[name], nil
	}
	return nil, nil
}

// GetAgentAddresses returns the host:port of every switch's agent from memory. It may lag
// a change by some milliseconds. The pointer changes with the content, which the caller must not modify.
func (s *Store) GetAgentAddresses() *map[string]string {
	return cmp.Or(s.switches.addresses.Load(), &noAddresses)
}

var noAddresses map[string]string

func (s *Store) followSwitches(ctx context.Context) {
	reload := func() {
		for err := s.loadSwitches(ctx); err != nil && contexttime.Sleep(ctx, kv.SlowHedgeDelay); err = s.loadSwitches(ctx) {
			s.logger.Warn("could not load the switches", "error", err)
		}
	}
	// Follow returns only when the store is closed.
	_ = s.Follow(ctx, kv.Follower{
		Keys: layout.KeyRange{Start: layout.InventoryKey, End: layout.InventoryKey + "\x00"},
		Replace: func([]*mvccpb.KeyValue) {
			s.inventoryChangeCount.Add(1)
			reload()
		},
		Apply: func(event *clientv3.Event) {
			s.inventoryChangeCount.Add(1)
			var head pb.StoredInventory
			if layout.DecodeMessage(event.Kv.Value, &head) != nil || head.GetSwitchesId() != s.switches.switchesID.Load() {
				reload()
			}
		},
	})
}

func (s *Store) loadSwitches(ctx context.Context) error {
	s.switches.loadMutex.Lock()
	defer s.switches.loadMutex.Unlock()
	current, err := s.ReadInventory(ctx)
	if err != nil || current.head.GetSwitchesId() == s.switches.switchesID.Load() {
		return err
	}
	switches, err := current.ListSwitches(ctx)
	if err != nil {
		return err
	}
	addresses, failoverGroups := make(map[string]string, len(switches)), map[string][]string{}
	for _, member := range switches {
		addresses[member.GetId()] = member.GetAgentAddress()
		if name := member.GetFailoverGroup(); name != "" {
			failoverGroups[name] = append(failoverGroups[name], member.GetId())
		}
	}
	s.switches.failoverGroups.Store(&failoverGroups)
	s.switches.entries.Store(&switches)
	s.switches.addresses.Store(&addresses)
	s.switches.switchesID.Store(current.head.GetSwitchesId())
	return nil
}
