package client

import (
	"context"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/curiocloud/hoptrace/internal/testutil/apitest"
	"github.com/curiocloud/hoptrace/internal/util/contexttime"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
	"github.com/curiocloud/hoptrace/proto/hoptrace/v1/hoptracev1connect"
)

// waitHeader distinguishes a long poll from a health check, which passes no interceptor.
const waitHeader = "Test-Wait"

func addWaitHeader(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		request.Header().Set(waitHeader, "true")
		return next(ctx, request)
	}
}

// startBalancedTrace returns a client with one address, as that of a load balancer, and the ID of a running trace. ctx ends
// before a long poll does.
func startBalancedTrace(t *testing.T, cluster *cluster) (ctx context.Context, client *Client, id string) {
	ctx, cancel := context.WithTimeout(t.Context(), longPollDuration*3/4)
	t.Cleanup(cancel)
	cluster.config.Servers, cluster.config.Interceptors = cluster.config.Servers[:1], []connect.Interceptor{connect.UnaryInterceptorFunc(addWaitHeader)}
	client = cluster.connect(t)
	trace, err := client.CreateTrace(ctx, &pb.TraceRequest{Vm: apitest.RunningVM}, "")
	if err != nil {
		t.Fatal(err)
	}
	return ctx, client, trace.GetId()
}

func TestLongPollLeavesAHungControllerBehindALoadBalancer(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	ctx, client, id := startBalancedTrace(t, cluster)
	var pollCount atomic.Int32
	cluster.setBehavior(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		if request.Header.Get(waitHeader) != "" {
			if cluster.service.SetVerdict(id, "denied"); pollCount.Add(1) == 1 {
				<-request.Context().Done()
			}
			// The next controller is slower than the first timeout, and must be waited for all the same.
			contexttime.Sleep(request.Context(), minSilenceTimeout+time.Second)
		}
		next.ServeHTTP(writer, request)
	}, 0)
	if trace, err := client.WaitForVerdict(ctx, id, false); trace.GetVerdict() == nil {
		t.Errorf("error = %v after %d polls, expected the verdict", err, pollCount.Load())
	}
}

func TestStreamLeavesAHungControllerBehindALoadBalancer(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	ctx, client, id := startBalancedTrace(t, cluster)
	var streamCount atomic.Int32
	cluster.setBehavior(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		if request.URL.Path == hoptracev1connect.TraceServiceWatchTraceProcedure && streamCount.Add(1) == 1 {
			<-request.Context().Done()
		}
		next.ServeHTTP(writer, request)
	}, 0)
	setVerdict := sync.OnceFunc(func() { cluster.service.SetVerdict(id, "denied") })
	if trace, err := client.WatchTrace(ctx, id, func(*pb.WatchTraceResponse) { setVerdict() }); trace.GetVerdict() == nil {
		t.Errorf("error = %v after %d streams, expected progress and then the verdict", err, streamCount.Load())
	}
}
