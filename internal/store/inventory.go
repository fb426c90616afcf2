package store

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync/atomic"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/curiocloud/hoptrace/internal/contexttime"
	"github.com/curiocloud/hoptrace/internal/inventory/table"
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
func (s *Store) ReadInventory(ctx context.Context) (*Inventory, error) { return s.readInventory(ctx) }

// ReadRecentInventory skips the quorum round of ReadInventory while the endpoint is known to have a quorum. The result
// lags by the endpoint's replication delay, and by at most maxLocalReadAge.
func (s *Store) ReadRecentInventory(ctx context.Context) (*Inventory, error) {
	if s.router.getQuorumAge() > maxLocalReadAge {
		return s.readInventory(ctx)
	}
	return s.readInventory(ctx, clientv3.WithSerializable())
}

func (s *Store) readInventory(ctx context.Context, options ...clientv3.OpOption) (*Inventory, error) {
	response, err := s.read(ctx, clientv3.OpGet(inventoryKey, options...))
	if err != nil {
		return nil, fmt.Errorf("read the inventory: %w", err)
	}
	head, revision := &pb.StoredInventory{}, response.Header.Revision
	if err := decodeMessage(getValue(response.Responses[0]), head); err != nil {
		return nil, err
	}
	topology := s.topology.Load()
	if topology == nil || topology.writeID != head.GetWriteId() {
		topology = &topologyCache{writeID: head.GetWriteId(), networksSlot: make(chan struct{}, 1)}
		s.topology.Store(topology)
	}
	source := &bucketSource{store: s, generation: head.GetGeneration(), revision: revision, topology: topology}
	return &Inventory{
		View: table.NewView(source), source: source, head: head, headModRevision: getKeyValue(response.Responses[0]).GetModRevision(),
		Counts: table.Counts{
			SwitchCount: head.GetSwitchCount(), NetworkCount: head.GetNetworkCount(), VMCount: head.GetVmCount(), NICCount: head.GetNicCount(),
		},
	}, nil
}

// GetNIC returns the current entry of a NIC, or ErrNotFound.
func (s *Store) GetNIC(ctx context.Context, vm, nic string) (*pb.NIC, error) {
	current, err := s.ReadInventory(ctx)
	if err != nil {
		return nil, err
	}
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

// UpdateInventory removes and then puts entries, atomically. Invalid entries give a table.EntryError.
func (s *Store) UpdateInventory(ctx context.Context, put, remove *pb.InventoryEntries) error {
	release, err := acquireSlot(ctx, s.updateSlot)
	if err != nil {
		return err
	}
	defer release()
	for {
		current, err := s.ReadInventory(ctx)
		if err != nil {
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
	var values []keyValue
	head := current.head
	if current.headModRevision == 0 {
		head.Generation = rand.Uint64()
		values = append(values, keyValue{formatGenerationKey(head.Generation), generationComplete})
	}
	head.WriteId = rand.Uint64()
	addCounts(head, change.Counts)
	for id, bucket := range change.Buckets {
		if id < table.SwitchBucketCount {
			head.SwitchesId = head.WriteId
		}
		values = append(values, keyValue{formatBucketKey(head.Generation, id), string(compress(bucket))})
	}
	encodedHead := encodeMessage(head)
	operations, byteCount := newPuts(append(values, keyValue{inventoryKey, encodedHead}))
	if byteCount > maxWriteBytes || len(operations) > maxNestedOperationCount*maxNestedOperationCount {
		return false, table.NewEntryError(fmt.Errorf("the update rewrites %d buckets with %d bytes, which is too much for one write; send fewer entries",
			len(change.Buckets), byteCount))
	}
	response, err := s.writeIf(ctx, interactiveWrite,
		[]clientv3.Cmp{compareUnchanged(inventoryKey, current.headModRevision)}, operations, clientv3.OpGet(inventoryKey))
	if err != nil {
		return false, fmt.Errorf("update the inventory: %w", err)
	}
	if response.GetSucceeded() {
		return true, nil
	}
	// Another copy of this request may have been applied first, and other changes after it, which a repeat would undo.
	for version := getKeyValue(response.Responses[0]); version.GetModRevision() > current.headModRevision; {
		if string(version.Value) == encodedHead {
			return true, nil
		}
		earlier, err := s.read(ctx, clientv3.OpGet(inventoryKey, atRevision(version.ModRevision-1)...))
		if err != nil {
			return false, fmt.Errorf("update the inventory: %w", err)
		}
		version = getKeyValue(earlier.Responses[0])
	}
	return false, nil
}

func addCounts(head *pb.StoredInventory, counts table.Counts) {
	head.SwitchCount += counts.SwitchCount
	head.NetworkCount += counts.NetworkCount
	head.VmCount += counts.VMCount
	head.NicCount += counts.NICCount
}

// switchDirectory holds every switch's agent address. Only one goroutine at a time loads it.
type switchDirectory struct {
	addresses  atomic.Pointer[map[string]string]
	switchesID uint64
}

// GetAgentAddress returns the host:port of a switch's agent from memory. It may lag a change by some milliseconds.
func (s *Store) GetAgentAddress(switchID string) (address string, found bool) {
	if addresses := s.switches.addresses.Load(); addresses != nil {
		address, found = (*addresses)[switchID]
	}
	return address, found
}

func (s *Store) followSwitches(ctx context.Context) {
	reload := func() {
		for err := s.loadSwitches(ctx); err != nil && contexttime.Sleep(ctx, slowHedgeDelay); err = s.loadSwitches(ctx) {
			s.logger.Warn("could not load the switches", "error", err)
		}
	}
	// follow returns only when the store is closed.
	_ = s.follow(ctx, follower{
		keys:    keyRange{inventoryKey, inventoryKey + "\x00"},
		replace: func([]*mvccpb.KeyValue) { reload() },
		apply: func(event *clientv3.Event) {
			var head pb.StoredInventory
			if decodeMessage(event.Kv.Value, &head) != nil || head.GetSwitchesId() != s.switches.switchesID {
				reload()
			}
		},
	})
}

func (s *Store) loadSwitches(ctx context.Context) error {
	current, err := s.ReadInventory(ctx)
	if err != nil || current.head.GetSwitchesId() == s.switches.switchesID {
		return err
	}
	addresses := make(map[string]string, current.Counts.SwitchCount)
	if err := current.source.scanBuckets(ctx, 0, table.SwitchBucketCount, func(_ table.BucketID, bucket []byte) error {
		switches, err := table.DecodeSwitches(bucket)
		for _, member := range switches {
			addresses[member.GetId()] = member.GetAgentAddress()
		}
		return err
	}); err != nil {
		return err
	}
	s.switches.addresses.Store(&addresses)
	s.switches.switchesID = current.head.GetSwitchesId()
	return nil
}
