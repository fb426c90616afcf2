package client

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/curiocloud/hoptrace/internal/testutil/apitest"
	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// behavior is how a controller answers a request that next would answer rightly.
type behavior func(writer http.ResponseWriter, request *http.Request, next http.Handler)

func respondNormally(writer http.ResponseWriter, request *http.Request, next http.Handler) {
	next.ServeHTTP(writer, request)
}

func refuseWith(code connect.Code, retryAfter string) behavior {
	return func(writer http.ResponseWriter, request *http.Request, _ http.Handler) {
		err := connect.NewError(code, errors.New("injected"))
		err.Meta().Set("Retry-After", retryAfter)
		_ = connect.NewErrorWriter().Write(writer, request, err)
	}
}

var faults = map[string]behavior{
	"paused":  func(_ http.ResponseWriter, request *http.Request, _ http.Handler) { <-request.Context().Done() },
	"killed":  func(http.ResponseWriter, *http.Request, http.Handler) { panic(http.ErrAbortHandler) },
	"cut off": refuseWith(connect.CodeUnavailable, ""),
	"reply lost": func(_ http.ResponseWriter, request *http.Request, next http.Handler) {
		next.ServeHTTP(httptest.NewRecorder(), request)
		<-request.Context().Done()
	},
}

type cluster struct {
	service   *apitest.Service
	behaviors [3]atomic.Pointer[behavior]
	config    Config
}

func startCluster(t testing.TB) *cluster {
	started := &cluster{service: apitest.NewService()}
	started.config = Config{Token: apitest.TracerToken, TLS: &tls.Config{RootCAs: x509.NewCertPool()}, FailoverDelay: 50 * time.Millisecond}
	next := started.service.NewHandler()
	for index := range started.behaviors {
		started.setBehavior(respondNormally, index)
		server := apitest.StartServer(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			(*started.behaviors[index].Load())(writer, request, next)
		}))
		started.config.Servers = append(started.config.Servers, server.URL)
		started.config.TLS.RootCAs.AddCert(server.Certificate())
	}
	return started
}

func (c *cluster) setBehavior(next behavior, indexes ...int) {
	for _, index := range indexes {
		c.behaviors[index].Store(&next)
	}
}

func (c *cluster) connect(t testing.TB) *Client {
	client, err := New(c.config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(client.Close)
	return client
}

// newContext ends before attemptTimeout, so a test cannot pass by waiting for an attempt to time out.
func newContext(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), attemptTimeout-time.Second)
	t.Cleanup(cancel)
	return ctx
}

func TestCreateTraceFailsOverAndCreatesOneTrace(t *testing.T) {
	for name, fault := range faults {
		t.Run(name, func(t *testing.T) {
			cluster := startCluster(t)
			cluster.setBehavior(fault, 1, 2)
			client := cluster.connect(t)
			for range 6 {
				if _, err := client.CreateTrace(newContext(t), &pb.TraceRequest{Vm: "denied"}, ""); err != nil {
					t.Fatal(err)
				}
			}
			if traceCount := len(cluster.service.ListRequests()); traceCount != 6 {
				t.Errorf("trace count = %d, expected 6", traceCount)
			}
		})
	}
}

func TestSuspectedControllerGetsNoCallUntilItHasAnsweredACheck(t *testing.T) {
	cluster := startCluster(t)
	var callCount, checkCount atomic.Int64
	var isPaused atomic.Bool
	isPaused.Store(true)
	cluster.setBehavior(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		if strings.HasSuffix(request.URL.Path, "/GetTrace") {
			callCount.Add(1)
		} else {
			checkCount.Add(1)
		}
		if isPaused.Load() {
			<-request.Context().Done()
		} else {
			next.ServeHTTP(writer, request)
		}
	}, 0)
	cluster.config.FailoverDelay = time.Second
	client := cluster.connect(t)
	callUntil := func(description string, count *atomic.Int64) {
		client.endpoints[0].suspectedUntil.Store(new(time.Now()))
		testrequire.WaitUntil(t, time.Minute, description, func() bool {
			_, err := client.GetTrace(newContext(t), "denied", false)
			testrequire.NoError(t, err)
			return count.Load() > 0
		})
	}
	if callUntil("the paused controller is checked", &checkCount); callCount.Load() > 0 {
		t.Errorf("the paused controller got %d calls, expected none", callCount.Load())
	}
	isPaused.Store(false)
	callUntil("the resumed controller gets a call", &callCount)
}

func TestSlowControllersStillAnswer(t *testing.T) {
	cluster := startCluster(t)
	cluster.setBehavior(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		time.Sleep(8 * cluster.config.FailoverDelay)
		next.ServeHTTP(writer, request)
	}, 0, 1, 2)
	if _, err := cluster.connect(t).GetTrace(newContext(t), "denied", false); err != nil {
		t.Error(err)
	}
}

func TestWaitersLeaveFailedControllers(t *testing.T) {
	for name, fault := range faults {
		t.Run(name, func(t *testing.T) {
			cluster := startCluster(t)
			client, ctx := cluster.connect(t), newContext(t)
			trace, err := client.CreateTrace(ctx, &pb.TraceRequest{Vm: apitest.RunningVM}, "")
			if err != nil {
				t.Fatal(err)
			}
			// The open polls and streams of two controllers stay silent, whatever new requests then get.
			cluster.setBehavior(faults["paused"], 0, 1)
			var waiters sync.WaitGroup
			for index := range 30 {
				waiters.Go(func() {
					wait := func() (*pb.Trace, error) { return client.WaitForVerdict(ctx, trace.GetId(), false) }
					if index%2 == 1 {
						wait = func() (*pb.Trace, error) {
							return client.WatchTrace(ctx, trace.GetId(), func(*pb.WatchTraceResponse) {})
						}
					}
					if decided, err := wait(); decided.GetVerdict().GetOutcome() != pb.Outcome_denied {
						t.Errorf("waiter %d: trace %v, error %v; expected the verdict", index, decided, err)
					}
				})
			}
			time.Sleep(cluster.config.FailoverDelay / 4)
			cluster.setBehavior(fault, 0, 1)
			cluster.service.SetVerdict(trace.GetId(), "denied")
			waiters.Wait()
		})
	}
}

func TestLongPollEndsWhenItsTokenExpires(t *testing.T) {
	cluster := startCluster(t)
	cluster.config.Servers = cluster.config.Servers[:1]
	cluster.setBehavior(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		cluster.setBehavior(refuseWith(connect.CodeUnauthenticated, ""), 0)
		faults["paused"](writer, request, next)
	}, 0)
	if _, err := cluster.connect(t).WaitForVerdict(newContext(t), "denied", false); connect.CodeOf(err) != connect.CodeUnauthenticated {
		t.Errorf("error = %v, expected unauthenticated", err)
	}
}

func TestLongPollEndsWhenItsTokenLosesAccess(t *testing.T) {
	for _, code := range []connect.Code{connect.CodeNotFound, connect.CodePermissionDenied} {
		t.Run(code.String(), func(t *testing.T) {
			cluster := startCluster(t)
			cluster.config.Servers = cluster.config.Servers[:1]
			cluster.setBehavior(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
				cluster.setBehavior(refuseWith(code, ""), 0)
				faults["paused"](writer, request, next)
			}, 0)
			if _, err := cluster.connect(t).WaitForVerdict(newContext(t), "denied", false); connect.CodeOf(err) != code {
				t.Errorf("error = %v, expected %s", err, code)
			}
		})
	}
}

func TestRetryTimeoutNamesEveryController(t *testing.T) {
	cluster := startCluster(t)
	cluster.config.RetryTimeout = time.Second
	cluster.setBehavior(faults["cut off"], 0, 1)
	cluster.setBehavior(faults["paused"], 2)
	client := cluster.connect(t)
	_, getError := client.GetTrace(newContext(t), "denied", false)
	_, waitError := client.WaitForVerdict(newContext(t), "denied", false)
	for _, err := range []error{getError, waitError} {
		if connect.CodeOf(err) != connect.CodeUnavailable || strings.Count(err.Error(), "injected") != 2 || !strings.Contains(err.Error(), "no response") {
			t.Errorf("error = %v, expected the failure of each controller", err)
		}
	}
}

func TestRefusalIsNotRetried(t *testing.T) {
	cluster := startCluster(t)
	var servers []string
	cluster.config.FailoverDelay = time.Minute
	cluster.config.Interceptors = []connect.Interceptor{connect.UnaryInterceptorFunc(func(next connect.UnaryFunc) connect.UnaryFunc {
		return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
			servers = append(servers, "https://"+ServerOf(request))
			return next(ctx, request)
		}
	})}
	_, err := cluster.connect(t).CreateTrace(newContext(t), &pb.TraceRequest{Vm: "absent"}, "")
	if connect.CodeOf(err) != connect.CodeInvalidArgument || len(servers) != 1 || !strings.Contains(strings.Join(cluster.config.Servers, " "), servers[0]) {
		t.Errorf("error %v after attempts at %v, expected invalid_argument after one", err, servers)
	}
}

func TestRetryAfterIsHonoured(t *testing.T) {
	cluster := startCluster(t)
	cluster.setBehavior(refuseWith(connect.CodeResourceExhausted, "1"), 0, 1, 2)
	cluster.config.OnRetryAfter = func(error, time.Duration) { cluster.setBehavior(respondNormally, 0, 1, 2) }
	startTime := time.Now()
	if _, err := cluster.connect(t).CreateTrace(newContext(t), &pb.TraceRequest{Vm: "denied"}, ""); err != nil || time.Since(startTime) < time.Second {
		t.Errorf("error %v after %s, expected success after at least 1s", err, time.Since(startTime))
	}
	cluster.setBehavior(refuseWith(connect.CodeResourceExhausted, "3600"), 0, 1, 2)
	if _, err := cluster.connect(t).GetStatus(newContext(t)); connect.CodeOf(err) != connect.CodeResourceExhausted {
		t.Errorf("error = %v, expected the refusal, as its delay exceeds the deadline", err)
	}
}

func TestOverloadDelaysFurtherAttempts(t *testing.T) {
	cluster := startCluster(t)
	client := cluster.connect(t)
	cluster.setBehavior(refuseWith(connect.CodeResourceExhausted, ""), 0, 1, 2)
	if _, err := client.GetStatus(newContext(t)); client.overloadTime.Load() == nil {
		t.Fatalf("error = %v, expected a refusal that is recorded as overload", err)
	}
	client.overloadTime.Store(new(time.Now().Add(time.Hour)))
	cluster.setBehavior(faults["paused"], 0, 1)
	cluster.setBehavior(respondNormally, 2)
	client.callCount.Store(0) // The next call goes to controller 1.
	startTime, expectedDelay := time.Now(), overloadDelayFactor*cluster.config.FailoverDelay
	if _, err := client.GetTrace(newContext(t), "denied", false); err != nil || time.Since(startTime) < expectedDelay {
		t.Errorf("error %v after %s, expected success after at least %s", err, time.Since(startTime), expectedDelay)
	}
}

func TestConcurrentCallsShareFewConnections(t *testing.T) {
	const callCount, streamCount = 1000, 100
	var arrivals sync.WaitGroup
	arrivals.Add(callCount)
	var connectionCount atomic.Int64
	next := apitest.NewService().NewHandler()
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		arrivals.Done()
		arrivals.Wait() // No call is answered until all are in flight.
		next.ServeHTTP(writer, request)
	}))
	server.EnableHTTP2, server.Config.HTTP2 = true, &http.HTTP2Config{MaxConcurrentStreams: streamCount}
	server.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateNew {
			connectionCount.Add(1)
		}
	}
	server.StartTLS()
	defer server.Close()
	cluster := &cluster{config: Config{Servers: []string{server.URL}, Token: apitest.TracerToken, TLS: &tls.Config{RootCAs: x509.NewCertPool()}}}
	cluster.config.TLS.RootCAs.AddCert(server.Certificate())
	target := cluster.connect(t).endpoints[0]
	var calls sync.WaitGroup
	for range callCount {
		calls.Go(func() {
			if _, err := target.traces.GetTrace(t.Context(), connect.NewRequest(&pb.GetTraceRequest{Id: "denied"})); err != nil {
				t.Error(err)
			}
		})
	}
	calls.Wait()
	if maxCount := int64(8 * callCount / streamCount); connectionCount.Load() > maxCount {
		t.Errorf("%d connections were opened for %d calls, expected at most %d", connectionCount.Load(), callCount, maxCount)
	}
}

func TestUntrustedCertificateEndsTheCall(t *testing.T) {
	cluster := startCluster(t)
	cluster.config.TLS.RootCAs = x509.NewCertPool()
	ctx := newContext(t)
	if _, err := cluster.connect(t).GetStatus(ctx); !isPermanent(err) || ctx.Err() != nil || !strings.Contains(err.Error(), "--ca-file") {
		t.Errorf("error = %v, expected a certificate error that names --ca-file before the deadline", err)
	}
}

func TestUnencodableRequestEndsTheCall(t *testing.T) {
	ctx := newContext(t)
	if _, err := startCluster(t).connect(t).GetTrace(ctx, "\xff", false); !isPermanent(err) || ctx.Err() != nil {
		t.Errorf("error = %v, expected an encoding error before the deadline", err)
	}
}

func TestNewRefusesBadServers(t *testing.T) {
	for _, servers := range [][]string{nil, {"localhost"}, {"http://localhost:1"}, {"localhost:1/path"}} {
		if _, err := New(Config{Servers: servers}); err == nil {
			t.Errorf("New accepted servers %q", servers)
		}
	}
}

// BenchmarkFailover measures the delay of a verdict whose long poll was open at a controller that pauses.
func BenchmarkFailover(b *testing.B) {
	for b.Loop() {
		cluster := startCluster(b)
		cluster.config.FailoverDelay = 0
		cluster.setBehavior(faults["paused"], 1)
		client := cluster.connect(b)
		client.callCount.Store(0) // The next call goes to controller 1.
		if _, err := client.WaitForVerdict(newContext(b), "denied", false); err != nil {
			b.Fatal(err)
		}
	}
}
