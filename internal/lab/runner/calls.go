package runner

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"connectrpc.com/connect"

	"github.com/curiocloud/hoptrace/internal/cli/client"
	"github.com/curiocloud/hoptrace/internal/lab/history"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// lostReplyDelay is how long a client waits for a lost reply before its connection fails.
const lostReplyDelay = 2 * time.Second

// recordKey is the context key of the *history.Trace that a call belongs to.
type recordKey struct{}

func withRecord(ctx context.Context, record *history.Trace) context.Context {
	return context.WithValue(ctx, recordKey{}, record)
}

func (l *Lab) buildInterceptors() []connect.Interceptor {
	return []connect.Interceptor{connect.UnaryInterceptorFunc(l.recordCalls), connect.UnaryInterceptorFunc(l.loseReplies)}
}

// recordCalls adds each attempt to the trace of its context, if there is one.
func (l *Lab) recordCalls(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		record, isRecorded := ctx.Value(recordKey{}).(*history.Trace)
		if !isRecorded {
			return next(ctx, request)
		}
		call := history.Call{Method: history.CreateTrace, Controller: l.controllers[client.ServerOf(request)].Name, CallTime: l.getTime()}
		switch message := request.Any().(type) {
		case *pb.GetTraceRequest:
			call.Method, call.TraceID = history.GetTrace, message.GetId()
		case *pb.CancelTraceRequest:
			call.Method, call.TraceID = history.CancelTrace, message.GetId()
		}
		response, err := next(ctx, request)
		call.ReturnTime, call.Status = l.getTime(), classifyError(err)
		if err == nil {
			trace := response.Any().(interface{ GetTrace() *pb.Trace }).GetTrace()
			call.TraceID, call.VerdictDigest = trace.GetId(), history.DigestVerdict(trace.GetVerdict())
		} else {
			call.Error = err.Error()
		}
		if call.Method == history.CreateTrace && call.Status == history.StatusNotFound {
			call.Status = history.StatusRefused
		}
		if refusal, found := errors.AsType[*connect.Error](err); found && call.Status == history.StatusRefused && l.options.Scenario.Clients.AllowRefusals {
			refusal.Meta().Del("Retry-After") // The client retries a refusal only with this header.
		}
		l.mutex.Lock()
		defer l.mutex.Unlock()
		record.Calls = append(record.Calls, call)
		return response, err
	}
}

func classifyError(err error) history.Status {
	if err == nil {
		return history.StatusOK
	}
	switch connect.CodeOf(err) {
	case connect.CodeNotFound:
		return history.StatusNotFound
	case connect.CodeInvalidArgument, connect.CodeResourceExhausted, connect.CodeAlreadyExists, connect.CodeFailedPrecondition,
		connect.CodePermissionDenied, connect.CodeUnauthenticated:
		return history.StatusRefused
	default:
		return history.StatusUnknown
	}
}

// loseReplies applies the lose_replies faults of controllers: the request takes effect, and the client never learns it.
func (l *Lab) loseReplies(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		response, err := next(ctx, request)
		if rand.Float64() >= l.controllers[client.ServerOf(request)].ReplyLossProbability() {
			return response, err
		}
		l.sleepUntil(ctx, l.clock.Now()+lostReplyDelay)
		return nil, connect.NewError(connect.CodeUnavailable, errors.New("the reply was lost by an injected fault"))
	}
}
