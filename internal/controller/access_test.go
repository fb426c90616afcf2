package controller_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/curiocloud/hoptrace/internal/controller"
	"github.com/curiocloud/hoptrace/internal/security/auth"
	"github.com/curiocloud/hoptrace/internal/storage/archive"
	"github.com/curiocloud/hoptrace/internal/storage/archive/archivetest"
	"github.com/curiocloud/hoptrace/internal/storage/store/storetest"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
	"github.com/curiocloud/hoptrace/proto/hoptrace/v1/hoptracev1connect"
)

// headerTransport adds the headers from which the test server takes the caller.
type headerTransport struct {
	next   http.RoundTripper
	header http.Header
}

func (h headerTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	request = request.Clone(request.Context())
	maps.Copy(request.Header, h.header)
	return h.next.RoundTrip(request)
}

// withCaller returns a copy of s whose clients call as the tracer name, who is limited to tenants if there are any.
func (s *testServer) withCaller(name string, tenants ...string) *testServer {
	return s.withHeader(http.Header{"Caller": {name}, "Role": {"tracer"}, "Tenant": tenants})
}

// withHeader returns a copy of s whose clients add header to each request.
func (s *testServer) withHeader(header http.Header) *testServer {
	client := &http.Client{Transport: headerTransport{s.Client().Transport, header}}
	limited := *s
	limited.traces = hoptracev1connect.NewTraceServiceClient(client, s.URL, connect.WithGRPC())
	limited.inventory = hoptracev1connect.NewInventoryServiceClient(client, s.URL, connect.WithGRPC())
	return &limited
}

// startWatch returns a stream that has received its first message, or the error in its place.
func (s *testServer) startWatch(ctx context.Context, id string) (*connect.ServerStreamForClient[pb.WatchTraceResponse], error) {
	stream, err := s.traces.WatchTrace(ctx, connect.NewRequest(&pb.WatchTraceRequest{Id: id}))
	if err == nil && !stream.Receive() {
		return nil, stream.Err()
	}
	return stream, err
}

// logBuffer is safe for concurrent use.
type logBuffer struct {
	mutex   sync.Mutex
	content bytes.Buffer
}

func (b *logBuffer) Write(entry []byte) (int, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.content.Write(entry)
}

func (b *logBuffer) expectEntries(t *testing.T, entries ...string) {
	t.Helper()
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, entry := range entries {
		if !strings.Contains(b.content.String(), entry) {
			t.Errorf("the audit log lacks %q:\n%s", entry, &b.content)
		}
	}
}

func newAuditLog() (*auth.AuditLog, *logBuffer) {
	buffer := &logBuffer{}
	return auth.NewAuditLog(slog.New(slog.NewTextHandler(buffer, nil))), buffer
}

func TestEveryMethodChecksTheRoleBeforeItReadsTheBody(t *testing.T) {
	t.Parallel()
	opened := storetest.Start(t)
	traces, _ := archivetest.Start(t, archive.Config{Store: opened})
	c, err := controller.New(controller.Config{Store: opened, Archive: traces, Limits: controller.DefaultLimits()})
	requireNoError(t, err)
	for _, service := range []protoreflect.ServiceDescriptor{
		pb.File_hoptrace_v1_api_proto.Services().ByName("TraceService"), pb.File_hoptrace_v1_inventory_proto.Services().ByName("InventoryService"),
	} {
		for index := range service.Methods().Len() {
			path := fmt.Sprintf("/%s/%s", service.FullName(), service.Methods().Get(index).Name())
			ctx := auth.NewContext(t.Context(), auth.Identity{Name: "guest"})
			request := httptest.NewRequestWithContext(ctx, http.MethodPost, path, iotest.ErrReader(errors.New("the body was read")))
			request.Header.Set("Content-Type", "application/proto")
			response := httptest.NewRecorder()
			if c.Handler().ServeHTTP(response, request); response.Code != http.StatusForbidden {
				t.Errorf("%s: status is %d with %s, expected 403", path, response.Code, response.Body)
			}
		}
	}
}

// It is not parallel: with the race detector its messages would slow the requests of other tests down to storeTimeout.
func TestCompressedRequestsAreBounded(t *testing.T) {
	server := startWithInventory(t, controller.Config{})
	client := hoptracev1connect.NewInventoryServiceClient(server.Client(), server.URL, connect.WithSendGzip())
	entries := &pb.InventoryEntries{Nics: make([]*pb.NIC, 2_700_000)}
	_, err := client.UpdateInventory(t.Context(), connect.NewRequest(&pb.UpdateInventoryRequest{Put: entries}))
	requireError(t, err, connect.CodeInvalidArgument, "2700001 messages")
	stream := client.ImportInventory(t.Context())
	_ = stream.Send(&pb.ImportInventoryRequest{Entries: entries}) // CloseAndReceive returns the cause of a failure.
	_, err = stream.CloseAndReceive()
	requireError(t, err, connect.CodeInvalidArgument, "2700001 messages")
	_, err = client.GetVM(t.Context(), connect.NewRequest(&pb.GetVMRequest{Vm: strings.Repeat("x", 1<<20)}))
	requireError(t, err, connect.CodeResourceExhausted, "decompression stopped")
}

func TestOneCallerCannotTakeEveryTraceSlot(t *testing.T) {
	t.Parallel()
	limits := controller.DefaultLimits()
	limits.MaxRunningTraces = 32
	_, client := storetest.StartServer(t, storetest.NewConfig(t))
	first := startWithInventory(t, controller.Config{Store: storetest.Open(t, client), Limits: limits})
	for range 30 {
		_, err := first.createTrace(t.Context(), newValidRequest(), "")
		requireNoError(t, err)
	}
	// A controller that starts later loads the counts from the store.
	second := startController(t, controller.Config{Store: storetest.Open(t, client), Limits: limits})
	for _, server := range []*testServer{first, second} {
		_, err := server.createTrace(t.Context(), newValidRequest(), "")
		requireError(t, err, connect.CodeResourceExhausted, `caller "support" has 30 running traces`)
	}
	_, err := second.withCaller("other").createTrace(t.Context(), newValidRequest(), "")
	requireNoError(t, err)
}

func TestStreamsShareTheirReadsAndAreLimited(t *testing.T) {
	t.Parallel()
	const maxStreamCount = 100
	_, client := storetest.StartServer(t, storetest.NewConfig(t))
	var callReadCount atomic.Int64
	storetest.InterceptRequests(client, func(ctx context.Context, _ bool) {
		if caller, _ := auth.FromContext(ctx); caller.Name == "watcher" {
			callReadCount.Add(1)
		}
	})
	server := startWithInventory(t, controller.Config{Store: storetest.Open(t, client)})
	trace, err := server.createTrace(t.Context(), newValidRequest(), "")
	requireNoError(t, err)
	watcher := server.withCaller("watcher")
	var streams []*connect.ServerStreamForClient[pb.WatchTraceResponse]
	for _, caller := range append(slices.Repeat([]*testServer{watcher}, maxStreamCount), server) {
		stream, err := caller.startWatch(t.Context(), trace.GetId())
		requireNoError(t, err)
		streams = append(streams, stream)
	}
	_, err = watcher.startWatch(t.Context(), trace.GetId())
	requireError(t, err, connect.CodeResourceExhausted, "limit of 100 streams for one trace")

	// The end of the stream that started the shared watch does not end the others.
	requireNoError(t, streams[0].Close())
	storetest.WaitUntil(t, "the closed stream no longer counts", func() bool {
		streams[0], err = watcher.startWatch(t.Context(), trace.GetId())
		return err == nil
	})
	requireNoError(t, server.commitVerdict(t.Context(), trace))
	for index, stream := range streams {
		var last *pb.WatchTraceResponse
		for stream.Receive() {
			last = stream.Msg()
		}
		if last.GetTrace().GetVerdict() == nil || stream.Err() != nil {
			t.Fatalf("stream %d ended with %v and error %v, expected the verdict", index, last, stream.Err())
		}
	}
	if callReadCount.Load() != 0 {
		t.Errorf("the streams made %d reads of their own, expected 0", callReadCount.Load())
	}
}

func TestOpenCallsEndWithTheirToken(t *testing.T) {
	t.Parallel()
	for expectedText, test := range map[string]struct {
		change       identityChange
		expectedCode connect.Code
	}{
		"the token expired": {func(*auth.Identity) error { return errors.New("the token expired") }, connect.CodeUnauthenticated},
		"have changed":      {func(caller *auth.Identity) error { caller.Tenants = []string{"tenant-2"}; return nil }, connect.CodeUnavailable},
	} {
		server := startWithInventory(t, controller.Config{})
		trace, err := server.createTrace(t.Context(), newValidRequest(), "")
		requireNoError(t, err)
		isWaiting, waitErrors := make(chan struct{}), make(chan error)
		server.tokenChange.Store(new(identityChange(func(*auth.Identity) error { close(isWaiting); return nil })))
		go func() {
			_, err := server.traces.GetTrace(t.Context(), connect.NewRequest(&pb.GetTraceRequest{Id: trace.GetId(), Wait: durationpb.New(time.Minute)}))
			waitErrors <- err
		}()
		<-isWaiting
		server.tokenChange.Store(nil)
		stream, err := server.startWatch(t.Context(), trace.GetId())
		requireNoError(t, err)

		server.tokenChange.Store(&test.change)
		for deadline := time.Now().Add(storetest.Timeout); stream.Receive(); {
			if time.Now().After(deadline) {
				t.Fatalf("the stream is open after %s, expected %q", storetest.Timeout, expectedText)
			}
		}
		requireError(t, stream.Err(), test.expectedCode, expectedText)
		requireNoError(t, server.commitVerdict(t.Context(), trace))
		requireError(t, <-waitErrors, test.expectedCode, expectedText)
	}
}

func TestWaitsAreLimitedForEachCaller(t *testing.T) {
	t.Parallel()
	const maxWaitCount, extraCount = 100, 5
	server := startWithInventory(t, controller.Config{})
	trace, err := server.createTrace(t.Context(), newValidRequest(), "")
	requireNoError(t, err)
	results := make(chan error, maxWaitCount+extraCount)
	for range cap(results) {
		go func() {
			_, err := server.getTrace(t.Context(), trace.GetId(), time.Hour)
			results <- err
		}()
	}
	for range extraCount {
		requireError(t, <-results, connect.CodeResourceExhausted, "limit of 100 waiting calls for one trace")
	}
	_, err = server.getTrace(t.Context(), trace.GetId(), 0)
	requireNoError(t, err)
	_, err = server.withCaller("other").getTrace(t.Context(), trace.GetId(), time.Millisecond)
	requireNoError(t, err)
	requireNoError(t, server.commitVerdict(t.Context(), trace))
	for range maxWaitCount {
		requireNoError(t, <-results)
	}
}

func TestFloodOfReadsDoesNotDelayAnotherCaller(t *testing.T) {
	t.Parallel()
	const floodCount, maxReadCount = 200, 48
	_, client := storetest.StartServer(t, storetest.NewConfig(t))
	var floodMutex sync.RWMutex
	var startedCount atomic.Int64
	storetest.InterceptRequests(client, func(ctx context.Context, _ bool) {
		if caller, _ := auth.FromContext(ctx); caller.Name == "flood" {
			startedCount.Add(1)
			floodMutex.RLock()
			defer floodMutex.RUnlock()
		}
	})
	server := startWithInventory(t, controller.Config{Store: storetest.Open(t, client)})
	flood := server.withCaller("flood")
	var calls sync.WaitGroup
	defer calls.Wait()
	floodMutex.Lock()
	defer floodMutex.Unlock()
	for range floodCount {
		calls.Go(func() { _, _ = flood.traces.GetStatus(t.Context(), connect.NewRequest(&pb.GetStatusRequest{})) }) // It may time out.
	}
	storetest.WaitUntil(t, "the flood has reached the store", func() bool { return startedCount.Load() >= maxReadCount })
	for range 20 {
		_, err := server.createTrace(t.Context(), newValidRequest(), "")
		requireNoError(t, err)
	}
}

func TestCallerIsLimitedToTenants(t *testing.T) {
	t.Parallel()
	audit, log := newAuditLog()
	server := startWithInventory(t, controller.Config{Audit: audit})
	foreign, err := server.withCaller("partner").createTrace(t.Context(), newValidRequest(), "key")
	requireNoError(t, err)
	partner := server.withCaller("partner", "tenant-2")
	own, err := partner.createTrace(t.Context(), newRequest("vm-3", "10.0.2.9", "10.0.1.5"), "")
	requireNoError(t, err)

	for _, request := range []*pb.TraceRequest{newValidRequest(), newRequest("vm-1", "10.9.9.9", "10.9.9.8")} {
		_, err = partner.createTrace(t.Context(), request, "")
		requireError(t, err, connect.CodeInvalidArgument, `vm is "vm-1", which is not in the inventory`)
	}
	_, err = partner.createTrace(t.Context(), newValidRequest(), "key")
	requireError(t, err, connect.CodeNotFound, foreign.GetId())
	_, err = partner.inventory.GetVM(t.Context(), connect.NewRequest(&pb.GetVMRequest{Vm: "vm-1"}))
	requireError(t, err, connect.CodeNotFound, "not in the inventory")
	_, err = partner.inventory.GetVM(t.Context(), connect.NewRequest(&pb.GetVMRequest{Vm: "vm-3"}))
	requireNoError(t, err)

	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	for name, call := range map[string]func(id string) error{
		"get":   func(id string) error { _, err := partner.getTrace(ctx, id, 0); return err },
		"wait":  func(id string) error { _, err := partner.getTrace(ctx, id, time.Millisecond); return err },
		"watch": func(id string) error { _, err := partner.startWatch(ctx, id); return err },
		"cancel": func(id string) error {
			_, err := partner.traces.CancelTrace(ctx, connect.NewRequest(&pb.CancelTraceRequest{Id: id}))
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			requireNoError(t, call(own.GetId()))
			requireError(t, call(foreign.GetId()), connect.CodeNotFound, "trace "+foreign.GetId()+": not found")
		})
	}
	if state := server.waitForActiveTrace(t, foreign).State; state.GetRequestedEnd() == pb.EndCause_cancel_requested {
		t.Error("the trace of the other tenant was cancelled")
	}
	log.expectEntries(t,
		"event=trace_created caller=partner trace="+own.GetId()+" tenant=tenant-2", "event=trace_read caller=partner trace="+own.GetId(),
		"event=trace_cancelled caller=partner trace="+own.GetId(), `event=request_refused caller=partner resource="trace `+foreign.GetId())
}
