package client

import (
	"context"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/curiocloud/hoptrace/internal/contexttime"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const longPollDuration = time.Minute

// waiter is a long poll or a stream that is open at one controller.
type waiter struct {
	traceID string
	cancel  context.CancelFunc
}

// WaitForVerdict returns the trace once it has its verdict.
func (c *Client) WaitForVerdict(ctx context.Context, id string, includeEvidence bool) (*pb.Trace, error) {
	message := &pb.GetTraceRequest{Id: id, IncludeEvidence: includeEvidence, Wait: durationpb.New(longPollDuration)}
	return c.wait(ctx, id, func(ctx context.Context, target *endpoint) (*pb.Trace, error) {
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
	return c.wait(ctx, id, func(ctx context.Context, target *endpoint) (*pb.Trace, error) {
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
		}
		return nil, stream.Err()
	})
}

// wait repeats attempt, at one controller at a time, until it returns a trace with a verdict or a refusal.
func (c *Client) wait(
	ctx context.Context, id string, attempt func(context.Context, *endpoint) (*pb.Trace, error),
) (*pb.Trace, error) {
	target := c.pickEndpoint()
	for failureCount := 0; ; {
		attemptContext, cancel := context.WithCancel(ctx)
		registration := &waiter{traceID: id, cancel: cancel}
		c.addWaiter(target, registration)
		startTime := time.Now()
		trace, err := attempt(attemptContext, target)
		target.removeWaiter(registration)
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
			if target, err = c.findHealthyEndpoint(ctx, target, id); err != nil {
				return nil, err
			}
		}
		contexttime.Sleep(ctx, max(delay, computeBackoff(failureCount/len(c.endpoints))))
	}
}

// findHealthyEndpoint returns the first controller, starting with first, that can read the trace traceID.
func (c *Client) findHealthyEndpoint(ctx context.Context, first *endpoint, traceID string) (*endpoint, error) {
	return callWithFailover(ctx, c, first, func(ctx context.Context, target *endpoint) (*endpoint, error) {
		_, err := target.health.GetTrace(ctx, connect.NewRequest(&pb.GetTraceRequest{Id: traceID}))
		return target, err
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

// monitor checks target while it has waiters, and cancels them when another controller answers sooner or none
// answers within RetryTimeout. A long poll is silent whether its controller is healthy, paused or cut off from the
// store. One check serves all waiters; short polls would cost one read a second for each.
func (c *Client) monitor(ctx context.Context, target *endpoint) {
	for contexttime.Sleep(ctx, c.config.FailoverDelay/2) {
		// A long poll would report an expired token only at its end, while each check counts as a failed sign-in.
		if healthy, err := c.findHealthyEndpoint(ctx, target, target.pickWaitingTraceID()); healthy != target || connect.CodeOf(err) == connect.CodeUnauthenticated {
			target.cancelWaiters(ctx)
		}
	}
}

func (e *endpoint) pickWaitingTraceID() string {
	e.waiterMutex.Lock()
	defer e.waiterMutex.Unlock()
	for waiting := range e.waiters {
		return waiting.traceID
	}
	return ""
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
