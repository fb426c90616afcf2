package client

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	// A call of CreateTraces starts bundleDelay after its first request.
	bundleDelay           = 5 * time.Millisecond
	maxBundleRequestCount = 128
	maxBundleBytes        = 256 << 10
	// A larger request is sent by itself, so that the controller's refusal of its size fails no other.
	maxBundledRequestBytes = 8 << 10
)

// Bulk is a Client for many traces at once. Concurrent submissions share calls of CreateTraces, and all waits share one
// stream of verdicts. With a controller that has neither, it makes the calls of Client. It is safe for concurrent use.
type Bulk struct {
	client   *Client
	ctx      context.Context
	cancel   context.CancelFunc
	bundlers map[*endpoint]*bundler
	verdicts *verdictWaiters
	// goroutines has the stream's reader.
	goroutines sync.WaitGroup
}

// NewBulk returns a Bulk that works until ctx ends or Close. If followsVerdicts is set, it first opens the stream, so that this has
// the verdict of every later submission. Otherwise WaitForVerdict is that of c.
func (c *Client) NewBulk(ctx context.Context, followsVerdicts bool) *Bulk {
	b := &Bulk{client: c, bundlers: map[*endpoint]*bundler{}, verdicts: newVerdictWaiters()}
	b.ctx, b.cancel = context.WithCancel(ctx)
	for _, target := range c.endpoints {
		b.bundlers[target] = &bundler{ctx: b.ctx, target: target}
	}
	if followsVerdicts {
		b.goroutines.Go(func() { b.verdicts.follow(b.ctx, c) })
		b.verdicts.waitForStart(c.config.FailoverDelay)
	} else {
		b.verdicts.end()
	}
	return b
}

// Close ends the stream and the calls in progress.
func (b *Bulk) Close() {
	b.cancel()
	b.goroutines.Wait()
}

// CreateTrace is Client.CreateTrace, or Client.CreateTraceWithUnusedKey if isKeyUnused is set. idempotencyKey must not be empty.
func (b *Bulk) CreateTrace(ctx context.Context, request *pb.TraceRequest, idempotencyKey string, isKeyUnused bool) (*pb.Trace, error) {
	earlierCalls := pb.EarlierAttempts_earlier_attempts_unspecified
	if isKeyUnused {
		earlierCalls = pb.EarlierAttempts_none_accepted
	}
	wasStreaming := b.verdicts.isStarted()
	trace, err := b.client.submitTrace(ctx, request, idempotencyKey, earlierCalls, func(ctx context.Context, target *endpoint, message *pb.CreateTraceRequest) (*pb.Trace, error) {
		return b.bundlers[target].createTrace(ctx, message)
	})
	if err == nil && wasStreaming && trace.GetVerdict() == nil {
		b.verdicts.expect(trace.GetId())
	}
	return trace, err
}

// WaitForVerdict takes a result of CreateTrace, and returns it once it has its verdict.
func (b *Bulk) WaitForVerdict(ctx context.Context, trace *pb.Trace) (*pb.Trace, error) {
	if trace.GetVerdict() != nil {
		return trace, nil
	}
	if decided := b.verdicts.wait(ctx, trace); decided != nil {
		return decided, nil
	}
	return b.client.WaitForVerdict(ctx, trace.GetId(), false)
}

// bundler joins the concurrent attempts at one controller into calls of CreateTraces.
type bundler struct {
	ctx    context.Context
	target *endpoint
	// isUnsupported is set once the controller has shown that it lacks CreateTraces.
	isUnsupported atomic.Bool

	mutex sync.Mutex // Guards open, and its requests and byteCount.
	// open takes further requests. It may be nil.
	open *bundle
}

type bundle struct {
	requests  []*pb.CreateTraceRequest
	byteCount int
	// done is closed when results, which has an element for each request, or err is set.
	done    chan struct{}
	results []*pb.CreateTraceResult
	err     error
}

// createTrace has the results of one attempt of CreateTrace.
func (b *bundler) createTrace(ctx context.Context, message *pb.CreateTraceRequest) (*pb.Trace, error) {
	byteCount := proto.Size(message)
	if b.isUnsupported.Load() || byteCount > maxBundledRequestBytes {
		return createSingleTrace(ctx, b.target, message)
	}
	joined, index := b.addRequest(message, byteCount)
	select {
	case <-joined.done:
	case <-ctx.Done():
		return nil, connect.NewError(connect.CodeDeadlineExceeded, ctx.Err())
	}
	switch {
	case connect.CodeOf(joined.err) == connect.CodeUnimplemented:
		b.isUnsupported.Store(true)
		return createSingleTrace(ctx, b.target, message)
	case connect.CodeOf(joined.err) == connect.CodeInvalidArgument, errors.Is(joined.err, proto.Error): // The cause may be another request.
		return createSingleTrace(ctx, b.target, message)
	case joined.err != nil:
		return nil, joined.err
	}
	return joined.results[index].GetTrace(), convertRequestError(joined.results[index].GetError())
}

func (b *bundler) addRequest(message *pb.CreateTraceRequest, byteCount int) (joined *bundle, index int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.open == nil || len(b.open.requests) == maxBundleRequestCount || b.open.byteCount+byteCount > maxBundleBytes {
		opened := &bundle{done: make(chan struct{})}
		b.open = opened
		time.AfterFunc(bundleDelay, func() { b.sendBundle(opened) })
	}
	b.open.requests, b.open.byteCount = append(b.open.requests, message), b.open.byteCount+byteCount
	return b.open, len(b.open.requests) - 1
}

func (b *bundler) sendBundle(sent *bundle) {
	defer close(sent.done)
	b.mutex.Lock()
	if b.open == sent {
		b.open = nil
	}
	b.mutex.Unlock()
	ctx, cancel := context.WithTimeout(b.ctx, attemptTimeout)
	defer cancel()
	response, err := b.target.traces.CreateTraces(ctx, connect.NewRequest(&pb.CreateTracesRequest{Requests: sent.requests}))
	switch {
	case err != nil:
		sent.err = err
	case len(response.Msg.GetResults()) != len(sent.requests):
		sent.err = connect.NewError(connect.CodeInternal, fmt.Errorf("the reply has %d results, expected %d", len(response.Msg.GetResults()), len(sent.requests)))
	default:
		sent.results = response.Msg.GetResults()
	}
}

// convertRequestError returns the error that CreateTrace would have returned, or nil.
func convertRequestError(described *pb.RequestError) error {
	if described == nil {
		return nil
	}
	var code connect.Code
	if code.UnmarshalText([]byte(described.GetCode())) != nil {
		code = connect.CodeUnknown
	}
	err := connect.NewError(code, errors.New(described.GetMessage()))
	if seconds := described.GetRetryAfterSeconds(); seconds > 0 {
		err.Meta().Set("Retry-After", strconv.Itoa(int(seconds)))
	}
	return err
}
