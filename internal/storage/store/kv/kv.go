// Package kv sends the store's requests to etcd: hedged transactions, and watches that survive a failover. It adds a
// checksum to each value that it writes, and verifies each that it reads, so that no caller acts on a damaged one.
//
// Every request may be sent more than once, and an abandoned copy may still be applied later. Each write is therefore
// conditional on a state that it ends, or is harmless when repeated.
package kv

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/time/rate"

	"github.com/curiocloud/hoptrace/internal/storage/store/layout"
	"github.com/curiocloud/hoptrace/internal/util/contexttime"
)

// The timing of probes.
const (
	ProbeInterval = 200 * time.Millisecond
	// lazyProbeInterval applies while writes show that the endpoint has a quorum, and where there is no other endpoint.
	lazyProbeInterval = time.Second
	// recentQuorumAge is how long a successful write stands in for a probe.
	recentQuorumAge = 250 * time.Millisecond
	// maxLocalReadAge is how long after its last proof of a quorum a member's own copy of the inventory is used.
	maxLocalReadAge = lazyProbeInterval + 2*ProbeInterval
	// OutageTimeout is how long a probe may fail before waiting callers are told to use another controller.
	OutageTimeout = 3 * time.Second
	// maxReadCount bounds the interactive reads in flight. In etcd they queue for a mutex that applying a write also
	// needs, so without a bound a burst of reads stalls every write.
	maxReadCount = 64
)

// Errors that callers handle.
var (
	// ErrUnavailable is returned when etcd did not answer in time. A write may still take effect.
	ErrUnavailable = errors.New("the store is unavailable")
	// ErrRestoreIncomplete is returned by every operation but Restore while a restore runs or after it failed.
	ErrRestoreIncomplete = errors.New("a restore of the store has not finished; wait for it, or run it again")
	// ErrUnsupportedFormat is returned when the store was written by a release with another stored format.
	ErrUnsupportedFormat = errors.New("unsupported stored format")
)

// Options configures a DB.
type Options struct {
	// Logger defaults to slog.Default().
	Logger *slog.Logger
	// WatchClient opens watch streams. It is required with an in-process client, and otherwise unused.
	WatchClient etcdserverpb.WatchClient
	// Converter may be nil. A store of an earlier format then gives ErrUnsupportedFormat.
	Converter Converter
	// ReadLocalKey, unless it is nil, reads one key of the in-process member without the layers of a request.
	ReadLocalKey func(ctx context.Context, key []byte, revision int64) (*mvccpb.KeyValue, error)
	// Peers defaults to the endpoints of the client.
	Peers Peers
	// QuotaBytes defaults to the size at which etcd refuses writes, which also limits it. It stands for that size if etcd reports none.
	QuotaBytes int64
	// GetLimitBytes returns that size for an etcd whose status lacks it, or 0 if it is unknown. It may be nil.
	GetLimitBytes func() int64
	// GetDeniedStatus stands in for the status of an endpoint that gives it only to the role root. It may be nil, and returns nil if that is unknown.
	GetDeniedStatus func(endpoint string) *clientv3.StatusResponse
}

// DB is safe for concurrent use.
type DB struct {
	pins      revisionPins
	logger    *slog.Logger
	router    *router
	peers     Peers
	converter Converter
	// A value has a checksum if it was written at checksumRevision or later.
	checksumRevision atomic.Int64
	damageLog        rate.Sometimes
	quotaBytes       int64
	getLimitBytes    func() int64
	getDeniedStatus  func(endpoint string) *clientv3.StatusResponse
	readLocalKey     func(ctx context.Context, key []byte, revision int64) (*mvccpb.KeyValue, error)
	// readSlots has capacity maxReadCount.
	readSlots chan struct{}

	goroutines sync.WaitGroup

	outageMutex sync.Mutex // Guards outage.
	outage      chan struct{}
}

// Open checks the stored format, or initializes an empty store. It waits for a quorum until ctx ends. If client has
// endpoints, the DB dials each of them separately. The caller closes client after the DB.
func Open(ctx context.Context, client *clientv3.Client, options Options) (*DB, error) {
	logger := cmp.Or(options.Logger, slog.Default())
	router, err := newRouter(client, options.WatchClient, logger)
	if err != nil {
		return nil, err
	}
	db := &DB{
		logger: logger, router: router, peers: cmp.Or[Peers](options.Peers, endpointPeers{router}), damageLog: rate.Sometimes{Interval: time.Second},
		converter: options.Converter, quotaBytes: options.QuotaBytes, getLimitBytes: options.GetLimitBytes, getDeniedStatus: options.GetDeniedStatus,
		readLocalKey: options.ReadLocalKey,
		readSlots:    make(chan struct{}, maxReadCount), outage: make(chan struct{}),
	}
	if err := db.probe(ctx); err != nil {
		db.Close()
		return nil, err
	}
	db.goroutines.Go(func() { db.runProbes(router.ctx) })
	return db, nil
}

// Close stops the background work of db. Pending and later operations fail.
func (db *DB) Close() {
	db.router.close()
	db.goroutines.Wait()
}

// Closed returns a channel that Close closes.
func (db *DB) Closed() <-chan struct{} { return db.router.ctx.Done() }

// HasRecentQuorum reports whether the endpoint's own copy lags by at most maxLocalReadAge.
func (db *DB) HasRecentQuorum() bool { return db.router.getQuorumAge() <= maxLocalReadAge }

// CheckReady returns nil if a quorum answers and the store can serve.
func (db *DB) CheckReady(ctx context.Context) error {
	_, err := db.Read(ctx)
	return err
}

// Usage is the size of the database of one etcd member.
type Usage struct {
	// UsedBytes excludes free pages.
	UsedBytes int64
	// LimitBytes is the size at which etcd refuses writes, and QuotaBytes that or Options.QuotaBytes. They are 0 if that is not set, and
	// etcd is older than 3.6 and does not report it.
	QuotaBytes, LimitBytes int64
	// OutOfSpace is set while etcd refuses writes because of its quota.
	OutOfSpace bool
}

// GetUsage asks the member that db currently uses.
func (db *DB) GetUsage(ctx context.Context) (Usage, error) {
	endpoint := db.router.getRoute().endpoint
	status, err := endpoint.maintenance.Status(ctx, endpoint.address)
	if errors.Is(err, rpctypes.ErrPermissionDenied) && db.getDeniedStatus != nil {
		if status = db.getDeniedStatus(endpoint.address); status != nil {
			err = nil
		}
	}
	if err != nil {
		return Usage{}, fmt.Errorf("%w: get status: %w", ErrUnavailable, err)
	}
	if status.DbSizeQuota == 0 && db.getLimitBytes != nil {
		status.DbSizeQuota = db.getLimitBytes()
	}
	usage := Usage{
		UsedBytes: status.DbSizeInUse, QuotaBytes: cmp.Or(db.quotaBytes, status.DbSizeQuota), LimitBytes: cmp.Or(status.DbSizeQuota, db.quotaBytes),
		OutOfSpace: HasSpaceAlarm(status.Errors),
	}
	if usage.LimitBytes > 0 { // A negative one turns etcd's quota off.
		usage.QuotaBytes = min(usage.QuotaBytes, usage.LimitBytes)
	}
	return usage, nil
}

// runProbes makes a linearizable read every ProbeInterval. That moves the router, and with it every watch, off an
// endpoint that is paused or has lost its quorum, even when nothing else is sent.
func (db *DB) runProbes(ctx context.Context) {
	for probeTime := time.Now(); contexttime.Sleep(ctx, ProbeInterval); {
		isInProcess := db.router.getRoute().endpoint.connection == nil
		if time.Since(probeTime) < lazyProbeInterval && (isInProcess || db.router.getQuorumAge() < recentQuorumAge) {
			continue
		}
		probeTime = time.Now()
		probeContext, cancel := context.WithTimeout(ctx, OutageTimeout)
		err := db.probe(probeContext)
		cancel()
		if err != nil && ctx.Err() == nil {
			db.logger.Warn("store probe failed", "error", err)
			db.outageMutex.Lock()
			close(db.outage)
			db.outage = make(chan struct{})
			db.outageMutex.Unlock()
		}
	}
}

// NotePossibleRollback records that the store may have lost acknowledged writes. A probe does so when the revision falls.
func (db *DB) NotePossibleRollback() { db.router.rollbackCount.Add(1) }

// CountPossibleRollbacks returns how many have been recorded.
func (db *DB) CountPossibleRollbacks() int64 { return db.router.rollbackCount.Load() }

// GetOutageSignal returns a channel that is closed when the next probe fails.
func (db *DB) GetOutageSignal() <-chan struct{} {
	db.outageMutex.Lock()
	defer db.outageMutex.Unlock()
	return db.outage
}

// Transact applies operations atomically if the store can serve. Reads made with AtRevision are not checked: their
// revision came from an earlier call, which was.
func (db *DB) Transact(ctx context.Context, kind RequestKind, operations ...clientv3.Op) (*clientv3.TxnResponse, error) {
	if kind == InteractiveRead {
		release, err := AcquireSlot(ctx, db.readSlots)
		if err != nil {
			return nil, err
		}
		defer release()
	}
	var readOptions []clientv3.OpOption
	if len(operations) > 0 && operations[0].IsSerializable() {
		if operations[0].Rev() > 0 {
			return db.Execute(ctx, kind, NewTxn(operations...))
		}
		readOptions = append(readOptions, clientv3.WithSerializable())
	}
	response, err := db.Execute(ctx, kind, clientv3.OpTxn(
		[]clientv3.Cmp{CompareValue(layout.FormatKey, layout.FormatVersion)}, operations, []clientv3.Op{clientv3.OpGet(layout.FormatKey, readOptions...)}))
	if err != nil {
		return nil, err
	}
	if !response.Succeeded {
		return nil, CheckFormat(GetValue(response.Responses[0]))
	}
	return response, nil
}

// Read is Transact for an interactive read.
func (db *DB) Read(ctx context.Context, operations ...clientv3.Op) (*clientv3.TxnResponse, error) {
	return db.Transact(ctx, InteractiveRead, operations...)
}

// WriteIf applies operations if conditions hold, and otherwise fallbacks. It does not join a batch.
func (db *DB) WriteIf(
	ctx context.Context, kind RequestKind, conditions []clientv3.Cmp, operations []clientv3.Op, fallbacks ...clientv3.Op,
) (*etcdserverpb.TxnResponse, error) {
	response, err := db.Transact(ctx, kind, clientv3.OpTxn(conditions, NestOperations(operations), fallbacks))
	if err != nil {
		return nil, err
	}
	return response.Responses[0].GetResponseTxn(), nil
}

// AcquireSlot takes a channel as a semaphore that ctx can interrupt.
func AcquireSlot(ctx context.Context, slot chan struct{}) (release func(), err error) {
	select {
	case slot <- struct{}{}:
		return func() { <-slot }, nil
	case <-ctx.Done():
		return nil, WrapContextError(ctx)
	}
}

// WrapContextError returns ErrUnavailable with the cause for which ctx has ended.
func WrapContextError(ctx context.Context) error {
	return fmt.Errorf("%w: %w", ErrUnavailable, ctx.Err())
}
