// Package store holds the etcd key layout and all access to it.
//
// Every request may be sent more than once, and an abandoned copy may still be applied later. Each write is therefore
// conditional on a state that it ends, or is harmless when repeated.
package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/curiocloud/hoptrace/internal/contexttime"
)

const (
	probeInterval = 200 * time.Millisecond
	// lazyProbeInterval applies while writes show that the endpoint has a quorum, and where there is no other endpoint.
	lazyProbeInterval = time.Second
	// maxLocalReadAge is how long after its last proof of a quorum a member's own copy of the inventory is used.
	maxLocalReadAge = lazyProbeInterval + 2*probeInterval
	// outageTimeout is how long a probe may fail before waiting callers are told to use another controller.
	outageTimeout = 3 * time.Second
	// maxReadCount bounds the interactive reads in flight. In etcd they queue for a mutex that applying a write also
	// needs, so without a bound a burst of reads stalls every write.
	maxReadCount = 64
)

// Errors that callers handle.
var (
	// ErrNotFound is returned for a trace or NIC that does not exist.
	ErrNotFound = errors.New("not found")
	// ErrUnavailable is returned when etcd did not answer in time. A write may still take effect.
	ErrUnavailable = errors.New("the store is unavailable")
	// ErrRestoreIncomplete is returned by every operation but Restore while a restore runs or after it failed.
	ErrRestoreIncomplete = errors.New("a restore of the store has not finished; wait for it, or run it again")
	// ErrUnsupportedFormat is returned when the store was written by a release with another stored format.
	ErrUnsupportedFormat = errors.New("unsupported stored format")
)

// Options configures a Store.
type Options struct {
	// Logger defaults to slog.Default().
	Logger *slog.Logger
	// WatchClient opens watch streams. It is required with an in-process client, and otherwise unused.
	WatchClient etcdserverpb.WatchClient
}

// Store is safe for concurrent use.
type Store struct {
	logger      *slog.Logger
	router      *router
	batcher     *batcher
	tags        tagAllocator
	activeCache activeCache
	switches    switchDirectory
	topology    atomic.Pointer[topologyCache]
	losses      lossCache
	index       *traceIndex
	retention   retentionCursor
	// updateSlot admits one inventory update at a time, because concurrent ones would conflict.
	updateSlot chan struct{}
	// evidenceSlot admits one write of evidence in parts at a time, so that each sees the usage after the last.
	evidenceSlot chan struct{}
	// readSlots has capacity maxReadCount.
	readSlots chan struct{}

	cancel     context.CancelFunc
	goroutines sync.WaitGroup

	outageMutex sync.Mutex // Guards outage.
	outage      chan struct{}
}

// Open checks the stored format, or initializes an empty store. It waits for a quorum until ctx ends. If client has
// endpoints, the Store dials each of them separately. The caller closes client after the Store.
func Open(ctx context.Context, client *clientv3.Client, options Options) (*Store, error) {
	logger := cmp.Or(options.Logger, slog.Default())
	router, err := newRouter(client, options.WatchClient, logger)
	if err != nil {
		return nil, err
	}
	background, cancel := context.WithCancel(context.Background())
	s := &Store{
		logger: logger, router: router, cancel: cancel,
		updateSlot: make(chan struct{}, 1), evidenceSlot: make(chan struct{}, 1),
		readSlots: make(chan struct{}, maxReadCount), outage: make(chan struct{}),
	}
	s.index = newTraceIndex(s)
	s.tags.slot = make(chan struct{}, 1)
	s.losses = lossCache{slot: make(chan struct{}, 1), minutes: map[int64]*lossMinute{}}
	s.batcher = &batcher{store: s, changed: make(chan struct{}, 1)}
	if err = s.probe(ctx); err == nil {
		err = s.loadSwitches(ctx)
	}
	if err != nil && !errors.Is(err, ErrRestoreIncomplete) {
		s.Close()
		return nil, fmt.Errorf("open the store: %w", err)
	}
	s.goroutines.Go(func() { s.batcher.run(background) })
	s.goroutines.Go(func() { s.runProbes(background) })
	s.goroutines.Go(func() { s.followSwitches(background) })
	s.goroutines.Go(func() { s.index.run(background) })
	return s, nil
}

// Close stops the background work of s. Pending and later operations fail.
func (s *Store) Close() {
	s.cancel()
	s.router.close()
	s.goroutines.Wait()
}

// CheckReady returns nil if a quorum answers and the store can serve.
func (s *Store) CheckReady(ctx context.Context) error {
	_, err := s.read(ctx)
	return err
}

// Usage is the size of the database of one etcd member.
type Usage struct {
	// UsedBytes excludes free pages.
	UsedBytes int64
	// QuotaBytes is 0 if etcd is older than 3.6 and does not report it.
	QuotaBytes int64
	// OutOfSpace is set while etcd refuses writes because of its quota.
	OutOfSpace bool
}

// GetUsage asks the member that s currently uses.
func (s *Store) GetUsage(ctx context.Context) (Usage, error) {
	endpoint := s.router.getRoute().endpoint
	status, err := endpoint.maintenance.Status(ctx, endpoint.address)
	if err != nil {
		return Usage{}, fmt.Errorf("%w: get status: %w", ErrUnavailable, err)
	}
	return Usage{
		UsedBytes: status.DbSizeInUse, QuotaBytes: status.DbSizeQuota,
		OutOfSpace: strings.Contains(strings.Join(status.Errors, " "), etcdserverpb.AlarmType_NOSPACE.String()),
	}, nil
}

// runProbes makes a linearizable read every probeInterval. That moves the router, and with it every watch, off an
// endpoint that is paused or has lost its quorum, even when nothing else is sent.
func (s *Store) runProbes(ctx context.Context) {
	for probeTime := time.Now(); contexttime.Sleep(ctx, probeInterval); {
		isInProcess := s.router.getRoute().endpoint.connection == nil
		if time.Since(probeTime) < lazyProbeInterval && (isInProcess || s.router.getQuorumAge() < heartbeatInterval) {
			continue
		}
		probeTime = time.Now()
		probeContext, cancel := context.WithTimeout(ctx, outageTimeout)
		err := s.probe(probeContext)
		cancel()
		if err != nil && ctx.Err() == nil {
			s.logger.Warn("store probe failed", "error", err)
			s.outageMutex.Lock()
			close(s.outage)
			s.outage = make(chan struct{})
			s.outageMutex.Unlock()
		}
	}
}

// getOutageSignal returns a channel that is closed when the next probe fails.
func (s *Store) getOutageSignal() <-chan struct{} {
	s.outageMutex.Lock()
	defer s.outageMutex.Unlock()
	return s.outage
}

// probe initializes an empty store or upgrades an old one, and tells the router which lifetime of the store it found.
func (s *Store) probe(ctx context.Context) error {
	for {
		response, err := s.router.execute(ctx, interactiveRead, newTxn(clientv3.OpGet(formatKey), clientv3.OpGet(tagSpaceKey)))
		if err != nil {
			return err
		}
		format := getValue(response.Responses[0])
		if string(format) == "1" {
			if _, err := s.router.execute(ctx, bulkWrite, newFormat1Upgrade()); err != nil {
				return fmt.Errorf("upgrade the stored format from 1 to %s: %w", formatVersion, err)
			}
			continue
		}
		if format != nil {
			s.router.observeLifetime(string(format)+string(getValue(response.Responses[1])), response.Header.Revision)
			if err := checkFormat(format); !errors.Is(err, ErrRestoreIncomplete) {
				return err
			}
			return nil
		}
		if _, err = s.router.execute(ctx, interactiveWrite, clientv3.OpTxn(
			[]clientv3.Cmp{compareAbsent(formatKey)},
			[]clientv3.Op{clientv3.OpPut(formatKey, formatVersion), clientv3.OpPut(tagSpaceKey, encodeNewTagSpace(nil, 0, time.Now()))},
			nil,
		)); err != nil {
			return err
		}
	}
}

func checkFormat(format []byte) error {
	switch {
	case string(format) == formatVersion:
		return nil
	case format == nil:
		return fmt.Errorf("%w: it is not initialized", ErrUnavailable)
	case strings.HasPrefix(string(format), restoringFormatPrefix):
		return ErrRestoreIncomplete
	}
	return fmt.Errorf("%w: the store has version %.40q, expected %q", ErrUnsupportedFormat, format, formatVersion)
}

// transact applies operations atomically if the store can serve. Reads made with atRevision are not checked: their
// revision came from an earlier call, which was.
func (s *Store) transact(ctx context.Context, kind requestKind, operations ...clientv3.Op) (*clientv3.TxnResponse, error) {
	if kind == interactiveRead {
		release, err := acquireSlot(ctx, s.readSlots)
		if err != nil {
			return nil, err
		}
		defer release()
	}
	var readOptions []clientv3.OpOption
	if len(operations) > 0 && operations[0].IsSerializable() {
		if operations[0].Rev() > 0 {
			return s.router.execute(ctx, kind, newTxn(operations...))
		}
		readOptions = append(readOptions, clientv3.WithSerializable())
	}
	response, err := s.router.execute(ctx, kind, clientv3.OpTxn(
		[]clientv3.Cmp{compareValue(formatKey, formatVersion)}, operations, []clientv3.Op{clientv3.OpGet(formatKey, readOptions...)}))
	if err != nil {
		return nil, err
	}
	if !response.Succeeded {
		return nil, checkFormat(getValue(response.Responses[0]))
	}
	return response, nil
}

func (s *Store) read(ctx context.Context, operations ...clientv3.Op) (*clientv3.TxnResponse, error) {
	return s.transact(ctx, interactiveRead, operations...)
}

// writeIf applies operations if conditions hold, and otherwise fallbacks. It does not join a batch.
func (s *Store) writeIf(
	ctx context.Context, kind requestKind, conditions []clientv3.Cmp, operations []clientv3.Op, fallbacks ...clientv3.Op,
) (*etcdserverpb.TxnResponse, error) {
	response, err := s.transact(ctx, kind, clientv3.OpTxn(conditions, nestOperations(operations), fallbacks))
	if err != nil {
		return nil, err
	}
	return response.Responses[0].GetResponseTxn(), nil
}

// acquireSlot takes a channel as a semaphore that ctx can interrupt.
func acquireSlot(ctx context.Context, slot chan struct{}) (release func(), err error) {
	select {
	case slot <- struct{}{}:
		return func() { <-slot }, nil
	case <-ctx.Done():
		return nil, wrapContextError(ctx)
	}
}

func wrapContextError(ctx context.Context) error {
	return fmt.Errorf("%w: %w", ErrUnavailable, ctx.Err())
}
