package controller_test

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/curiocloud/hoptrace/internal/controller"
	"github.com/curiocloud/hoptrace/internal/controller/ownership"
	"github.com/curiocloud/hoptrace/internal/storage/store/storetest"
	"github.com/curiocloud/hoptrace/internal/util/contexttime"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
	"github.com/curiocloud/hoptrace/proto/hoptrace/v1/hoptracev1connect"
)

func (s *testServer) getStatus(t *testing.T) *pb.GetStatusResponse {
	response, err := s.traces.GetStatus(t.Context(), connect.NewRequest(&pb.GetStatusRequest{}))
	requireNoError(t, err)
	return response.Msg
}

func (s *testServer) getTrace(ctx context.Context, id string, wait time.Duration) (*pb.Trace, error) {
	response, err := s.traces.GetTrace(ctx, connect.NewRequest(&pb.GetTraceRequest{Id: id, Wait: durationpb.New(wait), IncludeEvidence: true}))
	if err != nil {
		return nil, err
	}
	return response.Msg.GetTrace(), nil
}

func (s *testServer) postJSON(t *testing.T, procedure, role, body string) (statusCode int, reply string) {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, s.URL+"/hoptrace.v1."+procedure, strings.NewReader(body))
	requireNoError(t, err)
	request.Header = http.Header{"Content-Type": {"application/json"}, "Role": {role}}
	response, err := s.Client().Do(request)
	requireNoError(t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	requireNoError(t, err)
	return response.StatusCode, string(content)
}

func TestGetTraceWaitsThroughAnotherController(t *testing.T) {
	t.Parallel()
	_, client := storetest.StartServer(t, storetest.NewConfig(t))
	first := startWithInventory(t, controller.Config{Store: storetest.Open(t, client)})
	second := startController(t, controller.Config{Store: storetest.Open(t, client), Limits: controller.DefaultLimits()})
	created, err := first.createTrace(t.Context(), newValidRequest(), "")
	requireNoError(t, err)
	if trace, err := second.getTrace(t.Context(), strings.ToUpper(created.GetId()), time.Millisecond); trace.GetId() != created.GetId() || trace.GetVerdict() != nil {
		t.Errorf("trace = %v, error = %v, expected the running trace", trace, err)
	}
	for _, id := range []string{"1", "no such trace"} {
		_, err = second.getTrace(t.Context(), id, time.Hour)
		requireError(t, err, connect.CodeNotFound, id)
	}
	commitErr := make(chan error, 1)
	time.AfterFunc(100*time.Millisecond, func() { commitErr <- first.commitVerdict(t.Context(), created) })
	ctx, cancel := context.WithTimeout(t.Context(), storetest.Timeout)
	defer cancel()
	trace, err := second.getTrace(ctx, created.GetId(), time.Hour)
	requireNoError(t, <-commitErr)
	if trace.GetVerdict().GetOutcome() != pb.Outcome_no_loss || trace.GetSummary() == "" || trace.GetEvidence().GetFormatVersion() != 1 {
		t.Errorf("trace = %v, error = %v, expected a verdict with its summary and evidence", trace, err)
	}
}

func TestWaitEndsWhenTheControllerCannotServe(t *testing.T) {
	t.Parallel()
	absentMember := httptest.NewServer(http.NotFoundHandler())
	t.Cleanup(absentMember.Close)
	for _, expectedText := range []string{"stopping", "store is unavailable"} {
		_, client := storetest.StartServer(t, storetest.NewConfig(t))
		server := startWithInventory(t, controller.Config{Store: storetest.Open(t, client)})
		trace, err := server.createTrace(t.Context(), newValidRequest(), "")
		requireNoError(t, err)
		stream, err := server.traces.WatchTrace(t.Context(), connect.NewRequest(&pb.WatchTraceRequest{Id: trace.GetId()}))
		requireNoError(t, err)
		stream.Receive()
		if expectedText == "stopping" {
			server.stop()
		} else {
			// A second voting member that does not speak Raft takes the quorum away.
			_, err := client.MemberAdd(t.Context(), []string{absentMember.URL})
			requireNoError(t, err)
		}
		for stream.Receive() {
			if stream.Msg().GetTrace().GetVerdict() != nil {
				t.Error("the trace has a verdict")
			}
		}
		requireError(t, stream.Err(), connect.CodeUnavailable, expectedText)
	}
}

type progressFunc func() (*pb.Progress, error)

func (f progressFunc) GetProgress(context.Context, *connect.Request[pb.GetProgressRequest]) (*connect.Response[pb.GetProgressResponse], error) {
	progress, err := f()
	return connect.NewResponse(&pb.GetProgressResponse{Progress: progress}), err
}

func TestWatchTraceTakesProgressFromTheSecondDriver(t *testing.T) {
	t.Parallel()
	_, emptyHandler := hoptracev1connect.NewCollectorServiceHandler(progressFunc(func() (*pb.Progress, error) {
		return nil, connect.NewError(connect.CodeNotFound, nil)
	}))
	_, driverHandler := hoptracev1connect.NewCollectorServiceHandler(progressFunc(func() (*pb.Progress, error) {
		return &pb.Progress{Phase: pb.Phase_marking_packets}, nil
	}))
	owner, driver := startTLSServer(t, emptyHandler), startTLSServer(t, driverHandler)
	server := startWithInventory(t, controller.Config{CollectorClient: owner.Client()})
	trace, err := server.createTrace(t.Context(), newValidRequest(), "")
	requireNoError(t, err)
	var collectors []*pb.CollectorStatus
	for rank, name := range ownership.NewTable([]string{"a", "b"}).GetDrivers(mark.Tag(trace.GetTag())) {
		collectors = append(collectors, &pb.CollectorStatus{Name: name, Address: strings.TrimPrefix([]string{owner.URL, driver.URL}[rank], "https://")})
	}
	server.announceCollectors(t, collectors)
	ctx, cancel := context.WithTimeout(t.Context(), storetest.Timeout)
	defer cancel()
	stream, err := server.traces.WatchTrace(ctx, connect.NewRequest(&pb.WatchTraceRequest{Id: trace.GetId()}))
	requireNoError(t, err)
	var last *pb.WatchTraceResponse
	for stream.Receive() {
		if last = stream.Msg(); last.GetProgress().GetPhase() == pb.Phase_marking_packets {
			requireNoError(t, server.commitVerdict(t.Context(), trace))
		}
	}
	if stream.Err() != nil || last.GetTrace().GetVerdict() == nil {
		t.Errorf("last message = %v, error = %v, expected a verdict", last, stream.Err())
	}
}

func TestJSONAndRoles(t *testing.T) {
	t.Parallel()
	registry := prometheus.NewPedanticRegistry()
	server := startWithInventory(t, controller.Config{Registerer: registry})
	trace, err := server.createTrace(t.Context(), newValidRequest(), "")
	requireNoError(t, err)
	byID := `{"id":"` + trace.GetId() + `"}`
	for _, test := range []struct{ procedure, refusedRole, role, body, expectedText string }{
		{
			"TraceService/CreateTrace", "viewer", "tracer",
			`{"request":{"vm":"vm-1","packet_cap":7,"flow":{"protocol":"udp","source_address":"10.0.1.5","destination_address":"10.0.2.9"}}}`, `"packet_cap":`,
		},
		{"TraceService/GetTrace", "none", "viewer", byID, `"submit_time":`},
		{"TraceService/CancelTrace", "viewer", "tracer", byID, trace.GetId()},
		{"TraceService/ListTraces", "none", "viewer", `{"page_size":1,"running_only":true}`, `"next_page_token":`},
		{"TraceService/ListIncidents", "none", "viewer", `{"period":"60s"}`, "{}"},
		{"TraceService/GetStatus", "none", "viewer", "{}", `"viewer"`},
		{"InventoryService/GetVM", "none", "viewer", `{"vm":"vm-3"}`, `"tenant-2"`},
		{"InventoryService/UpdateInventory", "tracer", "admin", `{"remove":{"networks":[{"id":"net-9"}]}}`, "{}"},
	} {
		if statusCode, reply := server.postJSON(t, test.procedure, test.refusedRole, test.body); statusCode != http.StatusForbidden {
			t.Errorf("%s as %s: status %d with %s, expected 403", test.procedure, test.refusedRole, statusCode, reply)
		}
		if statusCode, reply := server.postJSON(t, test.procedure, test.role, test.body); statusCode != http.StatusOK || !strings.Contains(reply, test.expectedText) {
			t.Errorf("%s: status %d with %s, expected 200 with %s", test.procedure, statusCode, reply, test.expectedText)
		}
	}
	if statusCode, reply := server.postJSON(t, "TraceService/CreateTrace", "tracer", `{"request":{"cap":7}}`); statusCode != http.StatusBadRequest || !strings.Contains(reply, "cap") {
		t.Errorf("an unknown field: status %d with %s, expected 400", statusCode, reply)
	}
	if state := server.waitForActiveTrace(t, trace).State; state.GetRequestedEnd() != pb.EndCause_cancel_requested {
		t.Errorf("state = %v, expected cancel_requested", state)
	}
	families, err := registry.Gather()
	requireNoError(t, err)
	values := map[string]float64{}
	for _, family := range families {
		values[family.GetName()] = family.GetMetric()[0].GetCounter().GetValue() + family.GetMetric()[0].GetGauge().GetValue()
	}
	if values["hoptrace_controller_created_traces_total"] != 2 || values["hoptrace_controller_running_traces"] != 2 {
		t.Errorf("metrics = %v, expected 2 created and 2 running traces", values)
	}
}

func TestFailedImportChangesNothing(t *testing.T) {
	t.Parallel()
	server := startWithInventory(t, controller.Config{})
	batch := &pb.ImportInventoryRequest{Entries: &pb.InventoryEntries{Switches: []*pb.Switch{{Id: "host-9", AgentAddress: "192.0.2.9:7400"}}}}
	startImport := func(ctx context.Context, role string) *connect.ClientStreamForClient[pb.ImportInventoryRequest, pb.ImportInventoryResponse] {
		stream := server.inventory.ImportInventory(ctx)
		stream.RequestHeader().Set("Role", role)
		_ = stream.Send(batch) // CloseAndReceive returns the cause of a failure.
		return stream
	}
	_, err := startImport(t.Context(), "tracer").CloseAndReceive()
	requireError(t, err, connect.CodePermissionDenied, "admin")

	ctx, cancel := context.WithCancel(t.Context())
	startImport(ctx, "admin")
	time.Sleep(100 * time.Millisecond)
	cancel()

	duplicate := startImport(t.Context(), "admin")
	requireNoError(t, duplicate.Send(batch))
	_, err = duplicate.CloseAndReceive()
	requireError(t, err, connect.CodeInvalidArgument, `entry 2: switch "host-9"`)
	_, err = server.inventory.ImportInventory(t.Context()).CloseAndReceive()
	requireError(t, err, connect.CodeInvalidArgument, "no entries")
	if status := server.getStatus(t); status.GetSwitchCount() != 6 || status.GetVmCount() != 3 {
		t.Errorf("status = %v, expected 6 switches and 3 VMs", status)
	}
}

func TestGetVMReportsTheTenantOfEachNIC(t *testing.T) {
	t.Parallel()
	server := startWithInventory(t, controller.Config{})
	_, err := server.inventory.UpdateInventory(t.Context(), connect.NewRequest(&pb.UpdateInventoryRequest{Put: &pb.InventoryEntries{
		Nics: []*pb.NIC{{Vm: "vm-1", Name: "eth1", SwitchId: "host-1", NetworkId: "net-2", Addresses: []string{"10.0.7.7"}}},
	}}))
	requireNoError(t, err)
	for vm, expected := range map[string]*pb.GetVMResponse{
		"vm-1": {TenantsByNetworkId: map[string]string{"net-1": "tenant-1", "net-2": "tenant-2"}},
		"vm-2": {TenantsByNetworkId: map[string]string{"net-1": "tenant-1"}, Tenant: "tenant-1"},
	} {
		response, err := server.inventory.GetVM(t.Context(), connect.NewRequest(&pb.GetVMRequest{Vm: vm}))
		requireNoError(t, err)
		expected.NetworkGatewayIds = []string{"gateway-1", "gateway-2"}
		if expected.Nics = response.Msg.GetNics(); len(expected.Nics) != 2 || !proto.Equal(response.Msg, expected) {
			t.Errorf("%s: response = %v, expected %v with 2 NICs", vm, response.Msg, expected)
		}
	}
}

// announceCollectors writes the heartbeats of another controller that has collectors, and returns when s lists them.
func (s *testServer) announceCollectors(t *testing.T, collectors []*pb.CollectorStatus) {
	heartbeat := &pb.ControllerHeartbeat{RunId: 1, Name: "peer", Collectors: collectors}
	startTask(t, func(ctx context.Context) (err error) {
		for err == nil && contexttime.Sleep(ctx, ownership.HeartbeatInterval/2) {
			heartbeat.Sequence, heartbeat.WallTime = heartbeat.Sequence+1, time.Now().UnixNano()
			err = s.store.PutHeartbeat(ctx, heartbeat, nil)
		}
		return ctx.Err()
	})
	storetest.WaitUntil(t, "all collectors are listed", func() bool { return len(s.getStatus(t).GetCollectors()) == len(collectors) })
}
