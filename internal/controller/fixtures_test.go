package controller_test

import (
	"cmp"
	"context"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"

	"github.com/curiocloud/hoptrace/internal/controller"
	"github.com/curiocloud/hoptrace/internal/security/auth"
	"github.com/curiocloud/hoptrace/internal/storage/archive"
	"github.com/curiocloud/hoptrace/internal/storage/archive/archivetest"
	"github.com/curiocloud/hoptrace/internal/storage/inventory"
	"github.com/curiocloud/hoptrace/internal/storage/store"
	"github.com/curiocloud/hoptrace/internal/storage/store/storetest"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
	"github.com/curiocloud/hoptrace/proto/hoptrace/v1/hoptracev1connect"
)

const testInventory = `kind,id,agent_address
switch,host-1,192.0.2.1:7400
switch,host-2,192.0.2.2:7400
switch,host-3,192.0.2.3:7400
switch,router-1,192.0.2.4:7400
switch,gateway-1,192.0.2.5:7400
switch,gateway-2,192.0.2.6:7400
kind,id,tenant,router_ids,gateway_ids
network,net-1,tenant-1,router-1,gateway-1 gateway-2
network,net-2,tenant-2
kind,vm,name,switch_id,network_id,addresses,public_addresses
nic,vm-1,eth0,host-1,net-1,10.0.1.5 2001:db8::5,203.0.113.7
nic,vm-2,eth0,host-2,net-1,10.0.2.9
nic,vm-2,eth1,host-2,net-1,10.0.3.9
nic,vm-3,ens3,host-3,net-2,10.0.2.9,203.0.113.9
`

// testServer is a running controller with gRPC clients.
type testServer struct {
	*httptest.Server
	controller *controller.Controller
	store      *store.Store
	archive    *archive.Archive
	traces     hoptracev1connect.TraceServiceClient
	inventory  hoptracev1connect.InventoryServiceClient
	stop       func()
	// tokenChange, unless it is nil, applies to every token.
	tokenChange *atomic.Pointer[identityChange]
}

type identityChange func(*auth.Identity) error

type testAuthenticator struct {
	caller auth.Identity
	change *atomic.Pointer[identityChange]
}

func (a testAuthenticator) Authenticate(context.Context, string) (identity auth.Identity, err error) {
	identity = a.caller
	if change := a.change.Load(); change != nil {
		err = (*change)(&identity)
	}
	return identity, err
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func requireError(t testing.TB, err error, expectedCode connect.Code, expectedText string) {
	t.Helper()
	if err == nil || connect.CodeOf(err) != expectedCode || !strings.Contains(err.Error(), expectedText) {
		t.Errorf("error = %v, expected %s with %q", err, expectedCode, expectedText)
	}
}

func startTLSServer(t testing.TB, handler http.Handler) *httptest.Server {
	server := httptest.NewUnstartedServer(handler)
	server.EnableHTTP2 = true
	server.StartTLS()
	t.Cleanup(server.Close)
	return server
}

// startController serves every call as the admin "support", unless the headers Caller, Role, Class and Tenant say otherwise.
func startController(t testing.TB, config controller.Config) *testServer {
	config.Logger = slog.New(slog.DiscardHandler)
	if config.Archive == nil {
		config.Archive, _ = archivetest.Start(t, archive.Config{Store: config.Store})
	}
	c, err := controller.New(config)
	requireNoError(t, err)
	handler, tokenChange := c.Handler(), &atomic.Pointer[identityChange]{}
	server := startTLSServer(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		caller := auth.Identity{Name: cmp.Or(request.Header.Get("Caller"), "support"), Role: auth.RoleAdmin, Tenants: request.Header.Values("Tenant")}
		if name := request.Header.Get("Role"); name != "" {
			caller.Role, _ = auth.ParseRole(name) // An unknown name gives the role that permits nothing.
		}
		caller.Class, _ = auth.ParseClass(request.Header.Get("Class")) // Without the header, the caller is interactive.
		ctx, err := auth.Authenticate(request.Context(), testAuthenticator{caller, tokenChange}, "")
		if err != nil {
			t.Error(err)
			return
		}
		handler.ServeHTTP(writer, request.WithContext(ctx))
	}))
	return &testServer{
		Server: server, controller: c, tokenChange: tokenChange, store: config.Store, archive: config.Archive, stop: startTask(t, c.Run),
		traces:    hoptracev1connect.NewTraceServiceClient(server.Client(), server.URL, connect.WithGRPC()),
		inventory: hoptracev1connect.NewInventoryServiceClient(server.Client(), server.URL, connect.WithGRPC()),
	}
}

// startTask runs task until the test ends or stop is called.
func startTask(t testing.TB, task func(context.Context) error) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var goroutine sync.WaitGroup
	goroutine.Go(func() {
		if err := task(ctx); err != nil && !errors.Is(err, context.Canceled) {
			t.Error(err)
		}
	})
	stop = func() {
		cancel()
		goroutine.Wait()
	}
	t.Cleanup(stop)
	return stop
}

func startWithInventory(t testing.TB, config controller.Config) *testServer {
	if config.Store == nil {
		config.Store = storetest.Start(t)
	}
	if config.Limits == (controller.Limits{}) {
		config.Limits = controller.DefaultLimits()
	}
	server := startController(t, config)
	requireNoError(t, server.importFile(t.Context(), strings.NewReader(testInventory)))
	return server
}

func (s *testServer) importFile(ctx context.Context, file io.Reader) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, reader := s.inventory.ImportInventory(ctx), inventory.NewReader(file)
	for {
		entries, err := reader.ReadBatch()
		if err == nil {
			err = stream.Send(&pb.ImportInventoryRequest{Entries: entries})
		}
		if errors.Is(err, io.EOF) {
			_, err = stream.CloseAndReceive()
			return err
		}
		if err != nil {
			return err
		}
	}
}

func newRequest(vm, source, destination string) *pb.TraceRequest {
	return &pb.TraceRequest{Vm: vm, Flow: &pb.Flow{Protocol: "tcp", SourceAddress: source, DestinationAddress: destination, DestinationPort: new(uint32(443))}}
}

func newValidRequest() *pb.TraceRequest { return newRequest("vm-1", "10.0.1.5", "10.0.2.9") }

func (s *testServer) createTrace(ctx context.Context, request *pb.TraceRequest, key string) (*pb.Trace, error) {
	response, err := s.traces.CreateTrace(ctx, connect.NewRequest(&pb.CreateTraceRequest{Request: request, IdempotencyKey: key}))
	if err != nil {
		return nil, err
	}
	return response.Msg.GetTrace(), nil
}

// commitVerdict does what a collector does at the end of a trace that has had no update.
func (s *testServer) commitVerdict(ctx context.Context, trace *pb.Trace) error {
	update := &pb.TraceUpdate{Verdict: &pb.Verdict{Outcome: pb.Outcome_no_loss}, Evidence: &pb.Evidence{FormatVersion: 1}, Finished: true}
	_, _, _, err := s.store.UpdateTrace(ctx, mark.Tag(trace.GetTag()), 1, update)
	return err
}

// waitForActiveTrace returns trace as a collector sees it.
func (s *testServer) waitForActiveTrace(t *testing.T, trace *pb.Trace) (found *store.ActiveTrace) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), storetest.Timeout)
	defer cancel()
	err := s.store.WatchActiveTraces(ctx, store.ActiveWatch{HandleTrace: func(tag mark.Tag, active *store.ActiveTrace) {
		if uint64(tag) == trace.GetTag() {
			found = active
			cancel()
		}
	}})
	if found == nil {
		t.Fatalf("trace %s is not active: %v", trace.GetId(), err)
	}
	return found
}
