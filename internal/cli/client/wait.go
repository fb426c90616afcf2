package client

import (
	"context"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/curiocloud/hoptrace/internal/util/contexttime"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	longPollDuration = time.Minute
	// A waiter is cancelled if a message that is due does not arrive within its silence timeout: behind a load balancer the
	// health checks can pass at another controller. The timeout doubles each time, so that a slow transfer ends all the same.
	minSilenceTimeout = 4 * time.Second
)

// waiter is a long poll or a stream that is open at one controller.
type waiter struct {
	traceID        string
	cancel         context.CancelFunc
	silenceTimeout time.Duration
}

// WaitForVerdict returns the trace once it has its verdict.
func (c *Client) WaitForVerdict(ctx context.Context, id string, includeEvidence bool) (*pb.Trace, error) {
	message := &pb.GetTraceRequest{Id: id, IncludeEvidence: includeEvidence, Wait: durationpb.New(longPollDuration)}
	return c.wait(ctx, id, func(ctx context.Context, target *endpoint, _ *waiter) (*pb.Trace, error) {
		ctx, cancel := context.WithTimeout(ctx, longPollDuration+attemptTimeout)
		defer cancel()
		response, err := target.traces.GetTrace(ctx, connect.NewRequest(message))
		if err != nil {
			return nil, err
		}
		return response.Msg.GetTrace(), nil
	})
}

// WatchTrace passes each provisional update to onProgress, and returns the trace once it has its verdict.
func (c *Client) WatchTrace(ctx context.Context, id string, onProgress func(*pb.WatchTraceResponse)) (*pb.Trace, error) {
	return c.wait(ctx, id, func(ctx context.Context, target *endpoint, registration *waiter) (*pb.Trace, error) {
		silenceTimer := time.AfterFunc(registration.silenceTimeout, registration.cancel)
		defer silenceTimer.Stop()
		stream, err := target.traces.WatchTrace(ctx, connect.NewRequest(&pb.WatchTraceRequest{Id: id}))
		if err != nil {
			return nil, err
		}
		defer stream.Close()
		for stream.Receive() {
			if trace := stream.Msg().GetTrace(); trace.GetVerdict() != nil {
				return trace, nil
			}
			onProgress(stream.Msg())
			silenceTimer.Reset(registration.silenceTimeout)
		}
		return nil, stream.Err()
	})
}

// wait repeats attempt, at one controller at a time, until it returns a trace with a verdict or a refusal.
func (c *Client) wait(
	ctx context.Context, id string, attempt func(context.Context, *endpoint, *waiter) (*pb.Trace, error),
) (*pb.Trace, error) {
	target, silenceTimeout := c.pickEndpoint(), minSilenceTimeout
	for failureCount := 0; ; {
		attemptContext, cancel := context.WithCancel(ctx)
		registration := &waiter{traceID: id, cancel: cancel, silenceTimeout: silenceTimeout}
		c.addWaiter(target, registration)
		startTime := time.Now()
		trace, err := attempt(attemptContext, target, registration)
		target.removeWaiter(registration)
		if attemptContext.Err() != nil && time.Since(startTime) >= silenceTimeout {
			silenceTimeout *= 2
		}
		cancel()

		delay, hasDelay := parseRetryAfter(err)
		switch {
		case trace.GetVerdict() != nil:
			return trace, nil
		case ctx.Err() != nil:
			return nil, c.describeFailures(ctx.Err(), nil)
		case err != nil && isAnswer(err) && !hasDelay:
			return nil, err
		case !isAnswer(err):
			target.markSuspected()
			target = c.pickAlternative(target, nil)
		}
		if failureCount++; time.Since(startTime) > attemptTimeout {
			failureCount = 0
		}
		if failureCount >= len(c.endpoints) {
			// Every controller failed in turn. This call applies RetryTimeout and finds one that answers.
			healthy, err := c.findHealthyEndpoint(ctx, target, id)
			if err != nil {
				return nil, err
			}
			target = healthy.endpoint
		}
		contexttime.Sleep(ctx, max(delay, computeBackoff(failureCount/len(c.endpoints))))
	}
}

// healthResult is a controller that has read a trace.
type healthResult struct {
	endpoint   *endpoint
	hasVerdict bool
}

// findHealthyEndpoint returns the first controller, starting with first, that can read the trace traceID.
func (c *Client) findHealthyEndpoint(ctx context.Context, first *endpoint, traceID string) (healthResult, error) {
	return callWithFailover(ctx, c, first, func(ctx context.Context, target *endpoint) (healthResult, error) {
		response, err := target.health.GetTrace(ctx, connect.NewRequest(&pb.GetTraceRequest{Id: traceID}))
		return healthResult{target, err == nil && response.Msg.GetTrace().GetVerdict() != nil}, err
	})
}

func (c *Client) addWaiter(target *endpoint, added *waiter) {
	target.waiterMutex.Lock()
	defer target.waiterMutex.Unlock()
	if len(target.waiters) == 0 {
		var ctx context.Context
		ctx, target.stopMonitor = context.WithCancel(context.Background())
		target.waiters = map[*waiter]struct{}{}
		go c.monitor(ctx, target)
	}
	target.waiters[added] = struct{}{}
}

func (e *endpoint) removeWaiter(removed *waiter) {
	e.waiterMutex.Lock()
	defer e.waiterMutex.Unlock()
	if delete(e.waiters, removed); len(e.waiters) == 0 {
		e.stopMonitor()
	}
}

// monitor checks target while it has waiters, and cancels them when another controller answers sooner, none answers
// within RetryTimeout, or a waiter does not get a verdict that the check has read.
// A long poll is silent whether its controller is healthy, paused or cut off from the
// store. One check serves all waiters; short polls would cost one read a second for each.
func (c *Client) monitor(ctx context.Context, target *endpoint) {
	for contexttime.Sleep(ctx, c.config.FailoverDelay/2) {
		checked := target.pickWaiter()
		if checked == nil {
			continue
		}
		// A long poll would report a loss of access only at its end, while each check counts as a refused request.
		if healthy, err := c.findHealthyEndpoint(ctx, target, checked.traceID); healthy.endpoint != target || isAccessError(err) {
			target.cancelWaiters(ctx)
		} else if healthy.hasVerdict {
			time.AfterFunc(checked.silenceTimeout, func() {
				if target.hasWaiter(checked) {
					target.cancelWaiters(ctx)
				}
			})
		}
	}
}

// isAccessError reports whether err refuses the token for a trace. A trace of another tenant is not found.
func isAccessError(err error) bool {
	code := connect.CodeOf(err)
	return code == connect.CodeUnauthenticated || code == connect.CodePermissionDenied || code == connect.CodeNotFound
}

func (e *endpoint) pickWaiter() *waiter {
	e.waiterMutex.Lock()
	defer e.waiterMutex.Unlock()
	for waiting := range e.waiters {
		return waiting
	}
	return nil
}

func (e *endpoint) hasWaiter(expected *waiter) bool {
	e.waiterMutex.Lock()
	defer e.waiterMutex.Unlock()
	_, found := e.waiters[expected]
	return found
}

// cancelWaiters does nothing if monitorContext has ended: the waiters then belong to a later monitor.
func (e *endpoint) cancelWaiters(monitorContext context.Context) {
	e.waiterMutex.Lock()
	defer e.waiterMutex.Unlock()
	if monitorContext.Err() != nil {
		return
	}
	for waiting := range e.waiters {
		waiting.cancel()
	}
}
