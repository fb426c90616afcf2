package controller_test

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/curiocloud/hoptrace/internal/cli/client"
	"github.com/curiocloud/hoptrace/internal/controller"
	"github.com/curiocloud/hoptrace/internal/storage/archive"
	"github.com/curiocloud/hoptrace/internal/storage/store/storetest"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

type createRequest = *connect.Request[pb.CreateTraceRequest]

// twoControllers share a store. Only the accepting one allows the packet cap of the request in submitTrace.
type twoControllers struct{ accepting, refusing *testServer }

func startTwoControllers(t *testing.T) twoControllers {
	_, etcd := storetest.StartServer(t, storetest.NewConfig(t))
	limits := controller.DefaultLimits()
	limits.MaxPacketCap = 10
	return twoControllers{
		accepting: startWithInventory(t, controller.Config{Store: storetest.Open(t, etcd)}),
		refusing:  startController(t, controller.Config{Store: storetest.Open(t, etcd), Limits: limits}),
	}
}

// submitTrace makes one call of the real client, whose attempts it passes to send, numbered from 0.
func (c twoControllers) submitTrace(t *testing.T, send func(context.Context, int, createRequest) (*connect.Response[pb.CreateTraceResponse], error)) (*pb.Trace, error) {
	var mutex sync.Mutex
	var laterAttemptCount int
	caller, err := client.New(client.Config{
		Servers: []string{c.accepting.URL, c.refusing.URL}, TLS: &tls.Config{RootCAs: x509.NewCertPool()}, FailoverDelay: 20 * time.Millisecond,
		Interceptors: []connect.Interceptor{connect.UnaryInterceptorFunc(func(connect.UnaryFunc) connect.UnaryFunc {
			return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
				message, index := request.Any().(*pb.CreateTraceRequest), 0
				if message.GetEarlierAttempts() != pb.EarlierAttempts_none_accepted {
					mutex.Lock()
					laterAttemptCount++
					index = laterAttemptCount
					mutex.Unlock()
				}
				return send(ctx, index, connect.NewRequest(message))
			}
		})},
	})
	requireNoError(t, err)
	request := newValidRequest()
	request.PacketCap = 100
	return caller.CreateTraceWithUnusedKey(t.Context(), request, "key")
}

func (c twoControllers) countTraces(t *testing.T) int {
	traces, _, err := c.accepting.archive.ListTraces(t.Context(), archive.Query{Limit: 10})
	requireNoError(t, err)
	return len(traces)
}

func TestDelayedAttemptCreatesNoTraceAfterARefusal(t *testing.T) {
	t.Parallel()
	controllers := startTwoControllers(t)
	var delayed createRequest
	_, err := controllers.submitTrace(t, func(ctx context.Context, index int, request createRequest) (*connect.Response[pb.CreateTraceResponse], error) {
		if index > 0 {
			return controllers.refusing.traces.CreateTrace(ctx, request)
		}
		delayed = request
		return nil, connect.NewError(connect.CodeUnavailable, errors.New("the connection failed after the request was sent"))
	})
	requireError(t, err, connect.CodeInvalidArgument, "packet_cap is 100")
	_, err = controllers.accepting.traces.CreateTrace(t.Context(), delayed)
	requireError(t, err, connect.CodeResourceExhausted, "another attempt with this submission_id was refused")
	if traceCount := controllers.countTraces(t); traceCount != 0 {
		t.Errorf("%d traces exist after the refusal, expected none", traceCount)
	}
	_, err = controllers.accepting.createTrace(t.Context(), delayed.Msg.GetRequest(), "key") // The key itself stays usable.
	requireNoError(t, err)
}

func TestRefusalDoesNotHideAnAcknowledgement(t *testing.T) {
	t.Parallel()
	for name, acceptedIndex := range map[string]int{"the earlier attempt commits": 0, "the later attempt commits": 1} {
		t.Run(name, func(t *testing.T) {
			controllers := startTwoControllers(t)
			committed := make(chan struct{})
			trace, err := controllers.submitTrace(t, func(ctx context.Context, index int, request createRequest) (*connect.Response[pb.CreateTraceResponse], error) {
				if index != acceptedIndex {
					<-committed
					return controllers.refusing.traces.CreateTrace(ctx, request)
				}
				_, err := controllers.accepting.traces.CreateTrace(t.Context(), request)
				close(committed)
				<-ctx.Done() // The reply is lost.
				return nil, errors.Join(err, ctx.Err())
			})
			if traceCount := controllers.countTraces(t); trace == nil || traceCount != 1 {
				t.Errorf("got trace %v and error %v with %d stored traces, expected the only one", trace, err, traceCount)
			}
		})
	}
}

func TestInconsistentAttemptFieldsAreRefused(t *testing.T) {
	t.Parallel()
	server := startWithInventory(t, controller.Config{})
	for expectedText, request := range map[string]*pb.CreateTraceRequest{
		"earlier_attempts is 9":              {EarlierAttempts: 9},
		"submission_id is 7 without":         {SubmissionId: 7},
		"some_unanswered with submission_id": {IdempotencyKey: "key", EarlierAttempts: pb.EarlierAttempts_some_unanswered},
	} {
		request.Request = newValidRequest()
		_, err := server.traces.CreateTrace(t.Context(), connect.NewRequest(request))
		requireError(t, err, connect.CodeInvalidArgument, expectedText)
	}
}
