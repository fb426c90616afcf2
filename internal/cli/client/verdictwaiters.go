package client

import (
	"context"
	"sync"
	"time"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	// A verdict can overtake the reply that has its trace's ID, by at most the duration of an attempt.
	unclaimedLifetime = 2 * attemptTimeout
	// overdueDelay after its deadline, a trace is read by itself: a store that was rolled back may have lost it.
	overdueDelay = 10 * time.Second
)

// verdictWaiters passes the verdicts of one stream to the callers that wait for them.
type verdictWaiters struct {
	// started is closed by the stream's first message, and ended when the stream may lack a verdict.
	started, ended chan struct{}
	end            func()

	mutex sync.Mutex // Guards the fields below.
	// expected has a channel with room for one, for each trace whose verdict the stream will have.
	expected map[string]chan *pb.Trace
	// unclaimed has the other verdicts by ID: those since rotationTime, and those of the period before.
	unclaimed    [2]map[string]*pb.Trace
	rotationTime time.Time
}

func newVerdictWaiters() *verdictWaiters {
	w := &verdictWaiters{started: make(chan struct{}), ended: make(chan struct{}), expected: map[string]chan *pb.Trace{}}
	w.end = sync.OnceFunc(func() { close(w.ended) })
	return w
}

// follow returns when the stream has ended. Its error is not reported, because each waiter then makes its own calls.
func (w *verdictWaiters) follow(ctx context.Context, c *Client) {
	defer w.end()
	markStarted := sync.OnceFunc(func() { close(w.started) })
	_ = c.WatchVerdicts(ctx, &pb.WatchVerdictsRequest{OwnOnly: true}, func(message *pb.WatchVerdictsResponse) {
		markStarted()
		w.deliver(message.GetTraces())
		if message.GetOmittedTraceCount() > 0 {
			w.end()
		}
	})
}

func (w *verdictWaiters) waitForStart(timeout time.Duration) {
	select {
	case <-w.started:
	case <-w.ended:
	case <-time.After(timeout):
	}
}

func (w *verdictWaiters) isStarted() bool {
	select {
	case <-w.started:
		return true
	default:
		return false
	}
}

func (w *verdictWaiters) deliver(traces []*pb.Trace) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if time.Since(w.rotationTime) > unclaimedLifetime {
		w.unclaimed, w.rotationTime = [2]map[string]*pb.Trace{{}, w.unclaimed[0]}, time.Now()
	}
	for _, trace := range traces {
		if result, isExpected := w.expected[trace.GetId()]; !isExpected {
			w.unclaimed[0][trace.GetId()] = trace
		} else if len(result) == 0 {
			result <- trace
		}
	}
}

// expect takes the ID of a trace that had no verdict at some time after the stream's start.
func (w *verdictWaiters) expect(id string) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	result := make(chan *pb.Trace, 1)
	w.expected[id] = result
	for _, traces := range w.unclaimed {
		if trace, isDecided := traces[id]; isDecided && len(result) == 0 {
			result <- trace
		}
	}
}

// wait returns trace with its verdict, or nil if ctx ends or the stream may not bring that.
func (w *verdictWaiters) wait(ctx context.Context, trace *pb.Trace) *pb.Trace {
	w.mutex.Lock()
	result, isExpected := w.expected[trace.GetId()]
	w.mutex.Unlock()
	if !isExpected {
		return nil
	}
	defer func() {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		delete(w.expected, trace.GetId())
	}()
	select {
	case decided := <-result:
		return decided
	case <-time.After(trace.GetRequest().GetDeadline().AsDuration() + overdueDelay):
	case <-w.ended:
	case <-ctx.Done():
	}
	return nil
}
