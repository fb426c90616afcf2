// Package store holds the inventory, and the traces until they are archived, in etcd. Package layout has its keys,
// package kv its requests, and package tracelog the state machine to which traces are written.
package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/curiocloud/hoptrace/internal/storage/inventory/table"
	"github.com/curiocloud/hoptrace/internal/storage/store/kv"
	"github.com/curiocloud/hoptrace/internal/storage/store/migrate"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// Errors that callers handle.
var (
	// ErrNotFound is returned for a trace that does not exist.
	ErrNotFound          = errors.New("not found")
	ErrUnavailable       = kv.ErrUnavailable
	ErrRestoreIncomplete = kv.ErrRestoreIncomplete
	ErrUnsupportedFormat = kv.ErrUnsupportedFormat
)

// The types of package kv that callers of a Store name.
type (
	// Options configures a Store.
	Options = kv.Options
	// Usage is the size of the database of one etcd member.
	Usage = kv.Usage
)

// Store is safe for concurrent use.
type Store struct {
	*kv.DB
	logger      *slog.Logger
	replica     replica
	batcher     batcher
	combiner    combiner
	relay       atomic.Pointer[relayClient]
	barrier     barrier
	tags        tagAllocator
	switches    switchDirectory
	history     inventoryHistory
	buckets     bucketCache
	tenants     tenantIndex
	nicSwitches switchIndex
	// updates wait for a write of s, and relayedUpdates for a request to the leader.
	updates, relayedUpdates updateQueue
	// honouredPauseID belongs to runInventoryWrites.
	honouredPauseID      string
	omitsSwitchAddresses atomic.Bool
	hasEarlierArchiver   atomic.Bool
	clusterClock         atomic.Pointer[func() time.Time]
	// recentHead is valid until inventoryChangeCount grows, as it does with each change that s makes or sees.
	recentHead           atomic.Pointer[inventoryHead]
	inventoryChangeCount atomic.Int64
	// inventoryChangeTime is when s last saw the inventory change, or loaded it.
	inventoryChangeTime atomic.Pointer[time.Time]
	space               spaceAccount

	cancel     context.CancelFunc
	goroutines sync.WaitGroup
}

// Open is kv.Open for a Store. It converts a store of an earlier format.
func Open(ctx context.Context, client *clientv3.Client, options Options) (*Store, error) {
	logger := cmp.Or(options.Logger, slog.Default())
	options.Converter = migrate.StoreConverter{Logger: logger}
	db, err := kv.Open(ctx, client, options)
	if err != nil {
		return nil, fmt.Errorf("open the store: %w", err)
	}
	background, cancel := context.WithCancel(context.Background())
	s := &Store{
		DB: db, logger: logger, cancel: cancel,
		space: spaceAccount{claims: map[mark.Tag]*SpaceRequest{}},
	}
	s.tags.slot, s.tags.prefetchRequests, s.barrier.requested = make(chan struct{}, 1), make(chan mark.Tag, 1), make(chan struct{}, 1)
	s.batcher.store, s.batcher.changed = s, make(chan struct{}, 1)
	s.replica.store, s.replica.progressRequests, s.replica.changed = s, make(chan struct{}, 1), make(chan struct{})
	s.history.extensionSlot, s.history.extended = make(chan struct{}, 1), make(chan struct{})
	s.updates.added, s.relayedUpdates.added = make(chan struct{}, 1), make(chan struct{}, 1)
	s.nicSwitches.slot, s.nicSwitches.checkRequests = make(chan struct{}, 1), make(chan struct{}, 1)
	s.tenants.mirror, s.tenants.index = newBucketMirror(table.SwitchBucketCount, table.TopologyBucketCount), table.TenantIndex{}
	s.switches.mirror, s.switches.entries, s.switches.failoverGroups = newBucketMirror(0, table.SwitchBucketCount), map[string]*pb.Switch{}, map[string][]string{}
	if err := s.loadSwitches(ctx); err != nil && !errors.Is(err, ErrRestoreIncomplete) {
		s.Close()
		return nil, fmt.Errorf("open the store: %w", err)
	}
	s.refreshUsage(ctx)
	for _, run := range []func(context.Context){
		s.followInventory, s.runInventoryWrites, s.runUpdateRelay, s.runSwitchIndexing,
		s.replica.run, s.batcher.run, s.runBarrier, s.runCheckpoints, s.runTagPrefetches, s.runUsageReadings, s.addMissingChecksums,
	} {
		s.goroutines.Go(func() { run(background) })
	}
	return s, nil
}

func (s *Store) addMissingChecksums(ctx context.Context) {
	migrate.AddMissingChecksums(ctx, s.DB, func(percent int64) bool { return s.space.check(0, percent) == nil })
}

// Close stops the background work of s. Pending and later operations fail.
func (s *Store) Close() {
	s.cancel()
	s.DB.Close()
	s.goroutines.Wait()
}
