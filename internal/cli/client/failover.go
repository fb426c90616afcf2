package client

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/curiocloud/hoptrace/internal/util/contexttime"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	attemptTimeout = 10 * time.Second
	// suspicionPeriod is the interval at which a controller that failed is checked.
	suspicionPeriod = 3 * time.Second
	minBackoff      = 25 * time.Millisecond
	maxBackoff      = 400 * time.Millisecond
	// For overloadPeriod after a refusal as overload, a slow attempt is probably queued and not lost. Another one would
	// add to the load, so it waits overloadDelayFactor times as long.
	overloadPeriod      = 3 * time.Second
	overloadDelayFactor = 5
)

// endpoint is one controller.
type endpoint struct {
	address    string
	traces     traceService
	jsonTraces traceService
	health     traceService // Without interceptors.
	// suspectedUntil is nil while the controller answers.
	suspectedUntil atomic.Pointer[time.Time]

	waiterMutex sync.Mutex // Guards waiters and stopMonitor.
	waiters     map[*waiter]struct{}
	stopMonitor context.CancelFunc
}

func (e *endpoint) markSuspected() { e.suspectedUntil.Store(new(time.Now().Add(suspicionPeriod))) }

// pickEndpoint rotates over the controllers that are not suspected. It starts the check of a suspected one that is due.
func (c *Client) pickEndpoint() *endpoint {
	start := int(c.callCount.Add(1) % uint32(len(c.endpoints)))
	for offset := range c.endpoints {
		candidate := c.endpoints[(start+offset)%len(c.endpoints)]
		until := candidate.suspectedUntil.Load()
		if until == nil {
			return candidate
		}
		if time.Now().After(*until) && candidate.suspectedUntil.CompareAndSwap(until, new(time.Now().Add(suspicionPeriod))) {
			go candidate.checkRecovery(c.config.FailoverDelay)
		}
	}
	return c.endpoints[start]
}

// checkRecovery ends the suspicion of e if it reads the store within timeout. A caller's own request would wait for FailoverDelay
// at a controller that is still silent.
func (e *endpoint) checkRecovery(timeout time.Duration) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	// No trace is that old, so the list is empty and is not audited.
	request := &pb.ListTracesRequest{PageSize: 1, RunningOnly: true, Until: timestamppb.New(time.Unix(1, 0))}
	if _, err := e.health.ListTraces(ctx, connect.NewRequest(request)); isAnswer(err) {
		e.suspectedUntil.Store(nil)
	}
}

// pickAlternative returns the next controller after previous that is not in busy, preferring one that is not
// suspected. It returns nil if all are busy.
func (c *Client) pickAlternative(previous *endpoint, busy map[*endpoint]bool) *endpoint {
	var fallback *endpoint
	start := slices.Index(c.endpoints, previous) + 1
	for offset := range c.endpoints {
		switch candidate := c.endpoints[(start+offset)%len(c.endpoints)]; {
		case busy[candidate]:
		case candidate.suspectedUntil.Load() == nil:
			return candidate
		case fallback == nil:
			fallback = candidate
		}
	}
	return fallback
}

type attemptResult[Value any] struct {
	target *endpoint
	value  Value
	err    error
}

// callWithFailover runs attempt on first, and on further controllers until one answers. attempt must be idempotent.
func callWithFailover[Value any](
	ctx context.Context, c *Client, first *endpoint, attempt func(context.Context, *endpoint) (Value, error),
) (Value, error) {
	return retryRefusals(ctx, c, first, func(ctx context.Context, first *endpoint) (Value, error) { return raceAttempts(ctx, c, first, attempt) })
}

// retryRefusals repeats round after each refusal that asks for it, until RetryTimeout has passed. Each round has a whole
// RetryTimeout for its answer: a round that is interrupted would report controllers that answer as unavailable.
func retryRefusals[Value any](
	ctx context.Context, c *Client, first *endpoint, round func(context.Context, *endpoint) (Value, error),
) (Value, error) {
	retryContext, cancel := c.withRetryTimeout(ctx)
	defer cancel()
	for {
		roundContext, cancelRound := c.withRetryTimeout(ctx)
		value, err := round(roundContext, first)
		cancelRound()
		delay, hasDelay := parseRetryAfter(err)
		if deadline, hasDeadline := retryContext.Deadline(); !hasDelay || hasDeadline && time.Until(deadline) < delay {
			return value, err
		}
		if c.config.OnRetryAfter != nil {
			c.config.OnRetryAfter(err, delay)
		}
		// The jitter keeps refused callers from returning at the same instant.
		if !contexttime.Sleep(retryContext, delay+rand.N(delay/4+minBackoff)) {
			return value, err
		}
		first = c.pickEndpoint()
	}
}

func (c *Client) withRetryTimeout(ctx context.Context) (context.Context, context.CancelFunc) {
	if c.config.RetryTimeout > 0 {
		return context.WithTimeout(ctx, c.config.RetryTimeout)
	}
	return context.WithCancel(ctx)
}

// raceAttempts returns the first answer of any controller; a refusal is an answer. An unanswered attempt keeps running
// while the next starts. Cancelling it after FailoverDelay was rejected: a store slower than that would never answer.
func raceAttempts[Value any](
	ctx context.Context, c *Client, target *endpoint, attempt func(context.Context, *endpoint) (Value, error),
) (Value, error) {
	var attempts sync.WaitGroup
	defer attempts.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()

	var none Value
	results := make(chan attemptResult[Value], len(c.endpoints))
	busy := map[*endpoint]bool{}
	failures := map[*endpoint]error{}
	var startTime time.Time
	startAttempt := func(target *endpoint) {
		busy[target], startTime = true, time.Now()
		attempts.Go(func() {
			attemptContext, cancelAttempt := context.WithTimeout(ctx, attemptTimeout)
			defer cancelAttempt()
			value, err := attempt(attemptContext, target)
			results <- attemptResult[Value]{target, value, err}
		})
	}
	startAttempt(target)
	timer := time.NewTimer(c.config.FailoverDelay)
	defer func() { timer.Stop() }()
	// After a Reset the runtime scans all its timers, which is quadratic in the calls that wait through an outage.
	restartTimer := func(delay time.Duration) {
		timer.Stop()
		timer = time.NewTimer(delay)
	}
	for failureCount := 0; ; {
		select {
		case <-ctx.Done():
			return none, c.describeFailures(ctx.Err(), failures)
		case <-timer.C:
			if busy[target] && c.isOverloaded() && time.Since(startTime) < overloadDelayFactor*c.config.FailoverDelay {
				restartTimer(c.config.FailoverDelay)
				continue
			}
			target.markSuspected()
			if next := c.pickAlternative(target, busy); next != nil {
				target = next
				startAttempt(target)
			}
			restartTimer(c.config.FailoverDelay)
		case result := <-results:
			delete(busy, result.target)
			if isAnswer(result.err) {
				result.target.suspectedUntil.Store(nil)
				if connect.CodeOf(result.err) == connect.CodeResourceExhausted {
					c.overloadTime.Store(new(time.Now()))
				}
				return result.value, result.err
			}
			if ctx.Err() != nil {
				continue
			}
			result.target.markSuspected()
			failures[result.target] = result.err
			if !slices.ContainsFunc(c.endpoints, func(e *endpoint) bool { return !isPermanent(failures[e]) }) {
				if _, isUnknown := errors.AsType[x509.UnknownAuthorityError](result.err); isUnknown {
					return none, fmt.Errorf("%w; give the cluster's ca.pem in --ca-file or HOPTRACE_CA_FILE", result.err)
				}
				return none, result.err
			}
			failureCount++
			restartTimer(computeBackoff(failureCount / len(c.endpoints)))
		}
	}
}

func (c *Client) isOverloaded() bool {
	overloadTime := c.overloadTime.Load()
	return overloadTime != nil && time.Since(*overloadTime) < overloadPeriod
}

// isAnswer reports whether err is nil or a refusal that every controller would repeat.
func isAnswer(err error) bool {
	if err == nil {
		return true
	}
	switch connect.CodeOf(err) {
	case connect.CodeInvalidArgument, connect.CodeNotFound, connect.CodeAlreadyExists, connect.CodePermissionDenied,
		connect.CodeResourceExhausted, connect.CodeFailedPrecondition, connect.CodeOutOfRange,
		connect.CodeUnimplemented, connect.CodeUnauthenticated:
		return true
	default:
		return false
	}
}

// isPermanent reports whether another attempt at the same controller would fail as err did.
func isPermanent(err error) bool {
	_, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err)
	_, isNotTLS := errors.AsType[tls.RecordHeaderError](err)
	return isUntrusted || isNotTLS || errors.Is(err, proto.Error) || connect.CodeOf(err) == connect.CodeDataLoss
}

func parseRetryAfter(err error) (time.Duration, bool) {
	refusal, isRefusal := errors.AsType[*connect.Error](err)
	if !isRefusal {
		return 0, false
	}
	seconds, parseError := strconv.ParseUint(refusal.Meta().Get("Retry-After"), 10, 31)
	return time.Duration(seconds) * time.Second, parseError == nil
}

// computeBackoff returns the delay after roundCount failures of every controller.
func computeBackoff(roundCount int) time.Duration {
	if roundCount == 0 {
		return 0
	}
	limit := min(maxBackoff, minBackoff<<min(roundCount, 8))
	return limit/2 + rand.N(limit/2)
}

func (c *Client) describeFailures(cause error, failures map[*endpoint]error) error {
	if errors.Is(cause, context.Canceled) {
		return connect.NewError(connect.CodeCanceled, cause)
	}
	descriptions := make([]string, len(c.endpoints))
	for index, target := range c.endpoints {
		descriptions[index] = target.address + ": no response"
		if err := failures[target]; err != nil {
			descriptions[index] = target.address + ": " + ErrorMessage(err)
		}
	}
	return connect.NewError(connect.CodeUnavailable,
		fmt.Errorf("no controller answered (%s): %w", strings.Join(descriptions, "; "), cause))
}

// ErrorMessage returns the text of err without the name of its Connect code.
func ErrorMessage(err error) string {
	if connectError, found := errors.AsType[*connect.Error](err); found && connectError.Message() != "" {
		return strings.Replace(err.Error(), connectError.Error(), connectError.Message(), 1)
	}
	return err.Error()
}
