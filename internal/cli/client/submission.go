package client

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"math"
	mathrand "math/rand/v2"
	"net"
	"sync"

	"connectrpc.com/connect"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// NewIdempotencyKey returns a random key for CreateTrace.
func NewIdempotencyKey() string { return rand.Text() }

// CreateTrace returns the trace once it is durable. Every attempt carries idempotencyKey, or one random key if it
// is empty, so the call creates at most one trace. After a refusal, no attempt of the call has created one or will.
func (c *Client) CreateTrace(ctx context.Context, request *pb.TraceRequest, idempotencyKey string) (*pb.Trace, error) {
	if idempotencyKey == "" {
		return c.CreateTraceWithUnusedKey(ctx, request, NewIdempotencyKey())
	}
	return c.submitTrace(ctx, request, idempotencyKey, pb.EarlierAttempts_earlier_attempts_unspecified, createSingleTrace)
}

// CreateTraceWithUnusedKey is CreateTrace for a key that no earlier call has had. An overloaded controller then
// refuses without reading the store.
func (c *Client) CreateTraceWithUnusedKey(ctx context.Context, request *pb.TraceRequest, idempotencyKey string) (*pb.Trace, error) {
	return c.submitTrace(ctx, request, idempotencyKey, pb.EarlierAttempts_none_accepted, createSingleTrace)
}

func createSingleTrace(ctx context.Context, target *endpoint, message *pb.CreateTraceRequest) (*pb.Trace, error) {
	response, err := target.selectService(message).CreateTrace(ctx, connect.NewRequest(message))
	if err != nil {
		return nil, err
	}
	return response.Msg.GetTrace(), nil
}

// submitTrace makes each attempt with send.
func (c *Client) submitTrace(
	ctx context.Context, request *pb.TraceRequest, key string, earlierCalls pb.EarlierAttempts,
	send func(context.Context, *endpoint, *pb.CreateTraceRequest) (*pb.Trace, error),
) (*pb.Trace, error) {
	return retryRefusals(ctx, c, c.pickEndpoint(), func(ctx context.Context, first *endpoint) (*pb.Trace, error) {
		s := &submission{request: request, key: key, id: 1 + mathrand.Uint64N(math.MaxUint64), earlierCalls: earlierCalls}
		return raceAttempts(ctx, c, first, func(ctx context.Context, target *endpoint) (*pb.Trace, error) {
			message, refusal := s.startAttempt()
			if refusal != nil {
				return nil, refusal
			}
			trace, err := send(ctx, target, message)
			if err != nil {
				return nil, s.finishAttempt(message, err)
			}
			return trace, nil
		})
	})
}

// submission follows overlapping attempts of CreateTrace until one is refused. See journal/overload.md.
type submission struct {
	request      *pb.TraceRequest
	key          string
	id           uint64
	earlierCalls pb.EarlierAttempts

	mutex sync.Mutex // Guards the fields below.
	// unansweredCount is the number of attempts that may have created the trace, or may still do so.
	unansweredCount int
	// refusal is set once it holds for every attempt. No further one is sent.
	refusal error
}

func (s *submission) startAttempt() (message *pb.CreateTraceRequest, refusal error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	message = &pb.CreateTraceRequest{Request: s.request, IdempotencyKey: s.key, SubmissionId: s.id, EarlierAttempts: s.earlierCalls}
	if s.unansweredCount++; s.unansweredCount > 1 {
		message.EarlierAttempts = pb.EarlierAttempts_some_unanswered
	}
	return message, s.refusal
}

// finishAttempt returns the error of the attempt that sent message and got err. That is a refusal only if it holds
// for the other attempts too.
func (s *submission) finishAttempt(message *pb.CreateTraceRequest, err error) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if operation, isNetworkError := errors.AsType[*net.OpError](err); isNetworkError && operation.Op == "dial" {
		s.unansweredCount--
	}
	if !isAnswer(err) {
		return err
	}
	s.unansweredCount--
	switch code := connect.CodeOf(err); {
	case s.unansweredCount == 0:
	case code == connect.CodeUnauthenticated || code == connect.CodePermissionDenied: // The controller has not closed the submission.
		return fmt.Errorf("%w; another controller has not answered, and may create the trace if it accepts the token", err)
	case message.GetEarlierAttempts() != pb.EarlierAttempts_some_unanswered:
		return connect.NewError(connect.CodeAborted, fmt.Errorf("%s; a later attempt is unanswered", ErrorMessage(err)))
	}
	s.refusal = err
	return err
}
