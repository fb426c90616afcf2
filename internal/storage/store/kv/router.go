package kv

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
)

// The timing of attempts.
const (
	// interactiveHedgeDelay is the wait before another copy of a request is sent. etcd does not tell a caller that its
	// proposal was lost with a leader, so this delay is what a leader failure costs beyond the election.
	interactiveHedgeDelay = 200 * time.Millisecond
	SlowHedgeDelay        = time.Second
	maxHedgeDelay         = 2 * time.Second
	// After fastAttemptCount copies, further ones follow at SlowHedgeDelay.
	fastAttemptCount = 10
	// A copy waits at least hedgeLatencyFactor times the recent latency of successful attempts. With a fixed delay, a
	// store that load has slowed beyond it gets several copies of every request, and never recovers.
	hedgeLatencyFactor = 4
	// latencySampleCount is the length of the moving average of that latency.
	latencySampleCount = 4
	errorRetryDelay    = 50 * time.Millisecond
	attemptTimeout     = 10 * time.Second
)

// RequestKind selects how soon a request is sent again.
type RequestKind int

// A client waits for an interactive request. A bulk request may be large.
const (
	InteractiveRead RequestKind = iota
	InteractiveWrite
	BulkRead
	BulkWrite
)

// endpoint is one etcd member.
type endpoint struct {
	address     string           // Empty for an in-process client.
	connection  *grpc.ClientConn // Nil for an in-process client.
	kv          clientv3.KV
	watchClient etcdserverpb.WatchClient
	maintenance clientv3.Maintenance
}

// route is where requests go first and where watches run. It is immutable.
type route struct {
	endpoint *endpoint
	// lifetimeCount grows when the store was restored or replaced, which makes its earlier revisions meaningless.
	lifetimeCount int
	// ctx ends when the route is replaced.
	ctx    context.Context
	cancel context.CancelFunc
}

// router sends each request to the endpoint that answered last, and copies to the others if that one is slow.
// clientv3's own balancer was rejected: it keeps a paused member in its round robin, and a watch on it.
type router struct {
	rollbackCount atomic.Int64

	client *clientv3.Client
	logger *slog.Logger
	ctx    context.Context // Ends on close.
	cancel context.CancelFunc

	mutex     sync.Mutex // Guards the fields below.
	endpoints map[string]*endpoint
	route     *route
	lifetime  string
	revision  int64
	// quorumTime is when a write or a probe last succeeded.
	quorumTime time.Time
	// latency is the moving average of the duration of successful interactive attempts.
	latency time.Duration
}

func newRouter(client *clientv3.Client, watchClient etcdserverpb.WatchClient, logger *slog.Logger) (*router, error) {
	r := &router{client: client, logger: logger, endpoints: map[string]*endpoint{}}
	first := &endpoint{kv: client.KV, watchClient: watchClient, maintenance: client.Maintenance}
	if addresses := client.Endpoints(); len(addresses) > 0 {
		var err error
		if first, err = r.dialLocked(addresses[rand.IntN(len(addresses))]); err != nil {
			return nil, err
		}
	} else if watchClient == nil {
		return nil, errors.New("the store's client has no endpoints, and Options.WatchClient is nil")
	}
	r.ctx, r.cancel = context.WithCancel(context.Background())
	r.setRouteLocked(first, 0)
	return r, nil
}

func (r *router) close() {
	r.cancel()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, member := range r.endpoints {
		_ = member.connection.Close() // The connection is being discarded.
	}
	clear(r.endpoints)
}

func (r *router) dialLocked(address string) (*endpoint, error) {
	if member, found := r.endpoints[address]; found {
		member.connection.ResetConnectBackoff() // gRPC would wait up to 2 minutes to redial a member that is back.
		return member, nil
	}
	connection, err := r.client.Dial(address)
	if err != nil {
		return nil, fmt.Errorf("dial store endpoint %q: %w", address, err)
	}
	connection.Connect()
	r.endpoints[address] = &endpoint{
		address: address, connection: connection,
		kv:          clientv3.NewKVFromKVClient(etcdserverpb.NewKVClient(connection), r.client),
		watchClient: etcdserverpb.NewWatchClient(connection),
		maintenance: clientv3.NewMaintenanceFromMaintenanceClient(etcdserverpb.NewMaintenanceClient(connection), r.client),
	}
	return r.endpoints[address], nil
}

func (r *router) getRoute() *route {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.route
}

func (r *router) setRouteLocked(member *endpoint, lifetimeCount int) {
	if r.route != nil {
		r.route.cancel()
	}
	ctx, cancel := context.WithCancel(r.ctx)
	r.route = &route{endpoint: member, lifetimeCount: lifetimeCount, ctx: ctx, cancel: cancel}
}

// getNextEndpoint follows the client's current endpoints, so members can be added and removed.
func (r *router) getNextEndpoint(previous *endpoint) *endpoint {
	addresses := r.client.Endpoints()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(addresses) == 0 || r.ctx.Err() != nil {
		return previous
	}
	for address, member := range r.endpoints {
		if member != r.route.endpoint && !slices.Contains(addresses, address) {
			_ = member.connection.Close() // It would redial the removed member until the store is closed.
			delete(r.endpoints, address)
		}
	}
	next, err := r.dialLocked(addresses[(slices.Index(addresses, previous.address)+1)%len(addresses)])
	if err != nil {
		r.logger.Warn("store endpoint is unusable", "error", err)
		return previous
	}
	return next
}

// failOver moves the route to replacement, unless it has already left failed.
func (r *router) failOver(failed, replacement *endpoint) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.route.endpoint == failed && failed != replacement {
		r.logger.Info("store endpoint changed", "from", failed.address, "to", replacement.address)
		r.setRouteLocked(replacement, r.route.lifetimeCount)
	}
}

// observeLifetime takes the results of successive linearizable reads. A lower revision means that etcd itself was
// restored from a snapshot.
func (r *router) observeLifetime(lifetime string, revision int64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if revision < r.revision {
		r.rollbackCount.Add(1)
	}
	if lifetime != r.lifetime || revision < r.revision {
		r.setRouteLocked(r.route.endpoint, r.route.lifetimeCount+1)
	}
	r.lifetime, r.revision, r.quorumTime = lifetime, revision, time.Now()
}

func (r *router) observeWrite() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.quorumTime = time.Now()
}

func (r *router) observeLatency(latency time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.latency += (latency - r.latency) / latencySampleCount
}

// computeHedgeDelay returns minDelay, or more while the store is slow.
func (r *router) computeHedgeDelay(minDelay time.Duration) time.Duration {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return max(minDelay, min(hedgeLatencyFactor*r.latency, maxHedgeDelay))
}

func (r *router) getQuorumAge() time.Duration {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return time.Since(r.quorumTime)
}

type attemptResult struct {
	endpoint *endpoint
	response *clientv3.TxnResponse
	err      error
	latency  time.Duration
}

// execute sends txn until a copy succeeds, etcd rejects it, or ctx ends. Earlier copies stay open: with a timeout on
// each instead, no write would succeed on a disk that is slower than the timeout.
func (r *router) execute(ctx context.Context, kind RequestKind, txn clientv3.Op) (*clientv3.TxnResponse, error) {
	if ctx.Err() != nil {
		return nil, WrapContextError(ctx)
	}
	if r.ctx.Err() != nil {
		return nil, ErrClosed
	}
	first := r.getRoute().endpoint
	// A read of the in-process member needs no copy, so it is spared a goroutine: etcd repeats its quorum round itself.
	if first.connection == nil && (kind == InteractiveRead || kind == BulkRead) {
		if response, err := first.kv.Do(ctx, txn); err == nil {
			return response.Txn(), nil
		}
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan attemptResult)
	send := func(member *endpoint) {
		attemptContext, cancelAttempt := context.WithTimeout(ctx, attemptTimeout)
		defer cancelAttempt()
		startTime := time.Now()
		response, err := member.kv.Do(attemptContext, txn)
		select {
		case results <- attemptResult{member, response.Txn(), err, time.Since(startTime)}:
		case <-ctx.Done():
		}
	}
	hedgeDelay := SlowHedgeDelay
	if kind == InteractiveWrite || kind == InteractiveRead && first.connection != nil {
		hedgeDelay = interactiveHedgeDelay
	}
	go send(first)
	timer := time.NewTimer(r.computeHedgeDelay(hedgeDelay))
	defer timer.Stop()
	lastErr := errors.New("no reply")
	for member, attemptCount := first, 1; ; {
		select {
		case result := <-results:
			if result.err == nil {
				r.failOver(first, result.endpoint)
				if kind == InteractiveWrite {
					r.observeWrite()
				}
				if kind == InteractiveWrite || kind == InteractiveRead {
					r.observeLatency(result.latency)
				}
				return result.response, nil
			}
			if errors.Is(result.err, rpctypes.ErrCompacted) { // Only a new operation, at a newer revision, can succeed.
				return nil, fmt.Errorf("%w: %w", ErrUnavailable, result.err)
			}
			if isPermanentError(result.err) {
				return nil, fmt.Errorf("etcd rejected the request: %w", result.err)
			}
			if lastErr = result.err; attemptCount < fastAttemptCount {
				timer.Reset(errorRetryDelay)
			}
		case <-timer.C:
			member = r.getNextEndpoint(member)
			go send(member)
			if attemptCount++; attemptCount == fastAttemptCount {
				hedgeDelay = SlowHedgeDelay
			}
			timer.Reset(r.computeHedgeDelay(hedgeDelay))
		case <-ctx.Done():
			return nil, fmt.Errorf("%w (last attempt: %s)", WrapContextError(ctx), lastErr.Error())
		case <-r.ctx.Done():
			return nil, ErrClosed
		}
	}
}

// ErrClosed is returned after Close.
var ErrClosed = fmt.Errorf("%w: it is closed", ErrUnavailable)

func isPermanentError(err error) bool {
	etcdError, found := errors.AsType[rpctypes.EtcdError](err)
	return found && (etcdError.Code() == codes.InvalidArgument || etcdError.Code() == codes.PermissionDenied)
}
