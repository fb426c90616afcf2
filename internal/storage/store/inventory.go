package store

import (
	"context"
	"fmt"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/curiocloud/hoptrace/internal/storage/inventory/table"
	"github.com/curiocloud/hoptrace/internal/storage/store/kv"
	"github.com/curiocloud/hoptrace/internal/storage/store/layout"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// Inventory is the inventory at one revision. It is meant for one request, and is not safe for concurrent use.
type Inventory struct {
	*table.View
	// Counts is zero before the first import or update.
	Counts table.Counts
	// UnconfirmedRevision is 0 except in a result of ReadInventoryOptimistically.
	UnconfirmedRevision int64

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
	return s.openInventory(ctx, head)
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
	return s.openInventory(ctx, head)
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
	return decodeHead(kv.GetKeyValue(response.Responses[0]), response.Header.Revision)
}

// decodeHead takes the entry of layout.InventoryKey at revision, which is nil before the first import or update.
func decodeHead(entry *mvccpb.KeyValue, revision int64) (*inventoryHead, error) {
	head := &inventoryHead{stored: &pb.StoredInventory{}, modRevision: entry.GetModRevision(), revision: revision}
	return head, layout.DecodeMessage(entry.GetValue(), head.stored)
}

// openInventory returns the inventory of head, or the current one if head is too old to be in the history.
func (s *Store) openInventory(ctx context.Context, head *inventoryHead) (*Inventory, error) {
	head, version, err := s.history.findVersion(ctx, s, head)
	if err != nil {
		return nil, err
	}
	stored := head.stored
	source := &bucketSource{store: s, generation: stored.GetGeneration(), revision: head.revision, version: version}
	return &Inventory{
		View: table.NewView(source), source: source, head: stored, headModRevision: head.modRevision,
		Counts: table.Counts{
			SwitchCount: stored.GetSwitchCount(), NetworkCount: stored.GetNetworkCount(), VMCount: stored.GetVmCount(), NICCount: stored.GetNicCount(),
		},
	}, nil
}

// SetClusterClock makes getTime, in place of the local clock, date the changes of owners in the inventory and the reservations of tags.
func (s *Store) SetClusterClock(getTime func() time.Time) { s.clusterClock.Store(&getTime) }

func (s *Store) getClusterTime() time.Time {
	if getTime := s.clusterClock.Load(); getTime != nil {
		return (*getTime)()
	}
	return time.Now()
}

// PrepareImport is table.View.PrepareReplacement at the current time.
func (i *Inventory) PrepareImport(ctx context.Context, imported *table.Buckets) (table.Differences, error) {
	var now time.Time
	if i.headModRevision != 0 {
		now = i.source.store.getClusterTime()
	}
	return i.PrepareReplacement(ctx, imported, now)
}

// Version returns the version of i.
func (i *Inventory) Version() InventoryVersion { return i.source.version }

// MayHaveChangedPort is false only if the NIC with portName is the same in i as in the version since.
func (i *Inventory) MayHaveChangedPort(portName string, since InventoryVersion) bool {
	return !i.source.store.history.isUnchanged(table.LocateVM(table.GetPortVM(portName)), i.Version(), since)
}

// PinRevision is kv.DB.PinRevision for a long read of i.
func (i *Inventory) PinRevision() (unpin func()) {
	return i.source.store.PinRevision(i.source.revision)
}

func addCounts(head *pb.StoredInventory, counts table.Counts) {
	head.SwitchCount += counts.SwitchCount
	head.NetworkCount += counts.NetworkCount
	head.VmCount += counts.VMCount
	head.NicCount += counts.NICCount
}
