package controller_test

import (
	"errors"
	"fmt"
	"math"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/curiocloud/hoptrace/internal/controller"
	"github.com/curiocloud/hoptrace/internal/storage/store/storetest"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestCreateTraceResolvesOriginsAndHints(t *testing.T) {
	t.Parallel()
	server := startWithInventory(t, controller.Config{})
	const networkHints = "router-1 gateway-1 gateway-2"
	for _, test := range []struct{ vm, source, destination, expected string }{
		{"vm-1", "10.0.1.5", "10.0.2.9", "out [host-1 vm-1/eth0 10.0.1.5>10.0.2.9] [host-2 " + networkHints + "]"},
		{"vm-1", "10.0.1.5", "203.0.113.9", "out [host-1 vm-1/eth0 10.0.1.5>203.0.113.9] [host-3 " + networkHints + "]"},
		{"vm-1", "203.0.113.7", "198.51.100.1", "out [host-1 vm-1/eth0 10.0.1.5>198.51.100.1] [" + networkHints + "]"},
		{"vm-1", "2001:DB8::5", "2001:db8::/64", "out [host-1 vm-1/eth0 2001:db8::5>2001:db8::/64] [" + networkHints + "]"},
		{"vm-2", "10.0.3.9", "10.0.1.5", "out [host-2 vm-2/eth1 10.0.3.9>10.0.1.5] [host-1 " + networkHints + "]"},
		{"vm-3", "10.0.2.9", "10.0.1.5", "out [host-3 vm-3/ens3 10.0.2.9>10.0.1.5] []"},
		{"vm-1", "10.0.2.9", "10.0.1.0/24", "in [host-2 vm-2/eth0 10.0.2.9>10.0.1.5] [host-1 " + networkHints + "]"},
		{"vm-1", "198.51.100.1", "10.0.1.5", "in [gateway-1 external 198.51.100.1>203.0.113.7 gateway-1 external 198.51.100.1>10.0.1.5 " +
			"gateway-2 external 198.51.100.1>203.0.113.7 gateway-2 external 198.51.100.1>10.0.1.5] [host-1 router-1]"},
		{"vm-1", "0.0.0.0/0", "203.0.113.7", "in [gateway-1 external 0.0.0.0/0>203.0.113.7 gateway-2 external 0.0.0.0/0>203.0.113.7] [host-1 router-1]"},
		{"vm-2", "198.51.100.1", "10.0.2.9", "in [gateway-1 external 198.51.100.1>10.0.2.9 gateway-2 external 198.51.100.1>10.0.2.9] [host-2 router-1]"},
	} {
		trace, err := server.createTrace(t.Context(), newRequest(test.vm, test.source, test.destination), "")
		requireNoError(t, err)
		plan := server.waitForActiveTrace(t, trace).GetPlan()
		var origins []string
		for _, origin := range plan.GetOrigins() {
			origins = append(origins, origin.GetSwitchId(), origin.GetPort(), origin.GetSelector().GetSourceAddress()+">"+origin.GetSelector().GetDestinationAddress())
		}
		if actual := fmt.Sprint(map[bool]string{false: "out ", true: "in "}[trace.GetInbound()], origins, plan.GetHintSwitchIds()); actual != test.expected {
			t.Errorf("plan = %s, expected %s", actual, test.expected)
		}
	}
}

func TestCreateTraceFillsDefaults(t *testing.T) {
	t.Parallel()
	server := startWithInventory(t, controller.Config{})
	for expected, modify := range map[string]func(*pb.TraceRequest){
		"300 30 1m0s 5m0s 1s 10m0s true":     func(*pb.TraceRequest) {},
		"300 30 1m0s 5m0s 1s 10m0s false":    func(r *pb.TraceRequest) { r.Probe = true },
		"300 30 15s 30s 1s 10m0s true":       func(r *pb.TraceRequest) { r.Deadline = durationpb.New(30 * time.Second) },
		"300 0.25 10m0s 14m0s 1s 10m0s true": func(r *pb.TraceRequest) { r.Window = durationpb.New(10 * time.Minute) },
		"300 0.0833 1h0m0s 1h4m0s 1s 10m0s false": func(r *pb.TraceRequest) {
			r.Window, r.Directions = durationpb.New(time.Hour), pb.Directions_forward_only
		},
		"300 7 10m0s 14m0s 1s 10m0s true":  func(r *pb.TraceRequest) { r.Window, r.MarksPerSecond = durationpb.New(10*time.Minute), 7 },
		"300 1000 10ms 5m0s 1s 10m0s true": func(r *pb.TraceRequest) { r.Window = durationpb.New(10 * time.Millisecond) },
		// Two gateways and the replies share the cap.
		"300 1.5 1m40s 5m40s 1s 10m0s true": func(r *pb.TraceRequest) {
			r.Window, r.Flow = durationpb.New(100*time.Second), newRequest("", "198.51.100.1", "10.0.1.5").GetFlow()
		},
		"300 30 10m0s 14m0s 1s 10m0s true":   func(r *pb.TraceRequest) { r.WaitForLoss = true },
		"300 30 1h0m0s 1h4m0s 1s 10m0s true": func(r *pb.TraceRequest) { r.WaitForLoss, r.Window = true, durationpb.New(time.Hour) },
		"300 30 26m0s 30m0s 1s 10m0s true":   func(r *pb.TraceRequest) { r.WaitForLoss, r.Deadline = true, durationpb.New(30*time.Minute) },
	} {
		request := newValidRequest()
		modify(request)
		trace, err := server.createTrace(t.Context(), request, "")
		requireNoError(t, err)
		plan := server.waitForActiveTrace(t, trace).GetPlan()
		actual := fmt.Sprint(plan.GetPacketCap(), plan.GetMarksPerSecond(), plan.GetWindow().AsDuration(), plan.GetDeadline().AsDuration(),
			plan.GetTransitBound().AsDuration(), plan.GetAttachmentPeriod().AsDuration(), plan.GetTraceReplies())
		if actual != expected || plan.GetWaitsForLoss() != request.GetWaitForLoss() || trace.GetRequest().GetNic() != "eth0" || trace.GetTenant() != "tenant-1" || trace.GetSubmitter() != "support" {
			t.Errorf("plan = %s of trace %v, expected %s", actual, trace, expected)
		}
	}
}

func TestCreateTraceRefusesBadRequests(t *testing.T) {
	t.Parallel()
	server := startWithInventory(t, controller.Config{})
	for expectedText, modify := range map[string]func(*pb.TraceRequest){
		"wait_for_loss is set with probe": func(r *pb.TraceRequest) { r.WaitForLoss, r.Probe = true, true },
		`vm is "vm-9"`:                    func(r *pb.TraceRequest) { r.Vm = "vm-9" },
		`nic is "ens3"`:                   func(r *pb.TraceRequest) { r.Nic = "ens3" },
		"eth0, eth1":                      func(r *pb.TraceRequest) { r.Vm, r.Flow.SourceAddress = "vm-2", "10.0.3.9" },
		"flow is absent":                  func(r *pb.TraceRequest) { r.Vm, r.Flow = "", nil },
		`source_address is "10.0.1"`:      func(r *pb.TraceRequest) { r.Flow.SourceAddress = "10.0.1" },
		"destination_port is 65536":       func(r *pb.TraceRequest) { r.Flow.DestinationPort = new(uint32(65536)) },
		"protocol is icmpv6":              func(r *pb.TraceRequest) { r.Flow.Protocol, r.Flow.DestinationPort = "icmpv6", nil },
		"has the addresses 10.0.1.5":      func(r *pb.TraceRequest) { r.Flow.SourceAddress = "10.0.1.6" },
		"has no gateway":                  func(r *pb.TraceRequest) { r.Vm = "vm-3" },
		"packet_cap is 1001":              func(r *pb.TraceRequest) { r.PacketCap = 1001 },
		"packet_cap is 1, expected at le": func(r *pb.TraceRequest) { r.Vm, r.Flow.SourceAddress, r.PacketCap = "vm-2", "198.51.100.1", 1 },
		"marks_per_second is NaN":         func(r *pb.TraceRequest) { r.MarksPerSecond = math.NaN() },
		"marks_per_second is -1":          func(r *pb.TraceRequest) { r.MarksPerSecond = -1 },
		"window is -1s":                   func(r *pb.TraceRequest) { r.Window = durationpb.New(-time.Second) },
		"deadline is 2h0m0s":              func(r *pb.TraceRequest) { r.Deadline = durationpb.New(2 * time.Hour) },
		"at most the deadline, 1s": func(r *pb.TraceRequest) {
			r.Window, r.Deadline = durationpb.New(time.Minute), durationpb.New(time.Second)
		},
		"both_directions with probe": func(r *pb.TraceRequest) { r.Probe, r.Directions = true, pb.Directions_both_directions },
		"directions is 9":            func(r *pb.TraceRequest) { r.Directions = 9 },
		"(1025 bytes)":               func(r *pb.TraceRequest) { r.Note = strings.Repeat("x", 1025) },
	} {
		request := newValidRequest()
		modify(request)
		_, err := server.createTrace(t.Context(), request, expectedText)
		requireError(t, err, connect.CodeInvalidArgument, expectedText)
	}
	_, err := server.createTrace(t.Context(), nil, "")
	requireError(t, err, connect.CodeInvalidArgument, "flow is absent")
	_, err = server.createTrace(t.Context(), &pb.TraceRequest{Note: strings.Repeat("x", 1<<20)}, "")
	requireError(t, err, connect.CodeResourceExhausted, "larger than")
	response, err := server.traces.ListTraces(t.Context(), connect.NewRequest(&pb.ListTracesRequest{}))
	requireNoError(t, err)
	if len(response.Msg.GetTraces()) != 0 {
		t.Errorf("traces = %v, expected none", response.Msg.GetTraces())
	}
}

func TestAdmissionLimits(t *testing.T) {
	t.Parallel()
	limits := controller.DefaultLimits()
	limits.MaxRunningTraces, limits.MaxRunningTracesPerTenant = 6, 5
	server := startWithInventory(t, controller.Config{Limits: limits})
	first, err := server.createTrace(t.Context(), newValidRequest(), "first")
	requireNoError(t, err)
	var admittedCount atomic.Int64
	var clients sync.WaitGroup
	for range 50 {
		clients.Go(func() {
			_, err := server.createTrace(t.Context(), newValidRequest(), "")
			if err == nil {
				admittedCount.Add(1)
				return
			}
			requireError(t, err, connect.CodeResourceExhausted, `tenant "tenant-1"`)
			if refusal, found := errors.AsType[*connect.Error](err); !found || refusal.Meta().Get("Retry-After") != "2" {
				t.Errorf("error %v has no Retry-After of 2", err)
			}
		})
	}
	clients.Wait()
	if admittedCount.Load() != 4 {
		t.Errorf("%d more traces were admitted, expected 4", admittedCount.Load())
	}
	otherTenant := newRequest("vm-3", "10.0.2.9", "10.0.1.5")
	_, err = server.createTrace(t.Context(), otherTenant, "")
	requireNoError(t, err)
	_, err = server.createTrace(t.Context(), otherTenant, "")
	requireError(t, err, connect.CodeResourceExhausted, "limit of 6 running traces")
	if retried, err := server.createTrace(t.Context(), newValidRequest(), "first"); retried.GetId() != first.GetId() {
		t.Errorf("a retry at the limit got %v and error %v, expected trace %s", retried, err, first.GetId())
	}
	requireNoError(t, server.commitVerdict(t.Context(), first))
	storetest.WaitUntil(t, "a trace is admitted again", func() bool {
		_, err := server.createTrace(t.Context(), newValidRequest(), "")
		return err == nil
	})
}

func TestRetrySurvivesRemovalOfTheVM(t *testing.T) {
	t.Parallel()
	server := startWithInventory(t, controller.Config{})
	first, err := server.createTrace(t.Context(), newValidRequest(), "ticket-1")
	requireNoError(t, err)
	_, err = server.createTrace(t.Context(), newRequest("vm-1", "10.0.1.5", "10.0.3.9"), "ticket-1")
	requireError(t, err, connect.CodeAlreadyExists, `idempotency_key is "ticket-1"`)
	_, err = server.inventory.UpdateInventory(t.Context(), connect.NewRequest(&pb.UpdateInventoryRequest{Remove: &pb.InventoryEntries{
		Nics: []*pb.NIC{{Vm: "vm-1", Name: "eth0"}}, Switches: []*pb.Switch{{Id: "host-3"}},
	}}))
	requireNoError(t, err)
	if retried, err := server.createTrace(t.Context(), newValidRequest(), "ticket-1"); retried.GetId() != first.GetId() {
		t.Errorf("the retry got %v and error %v, expected trace %s", retried, err, first.GetId())
	}
	_, err = server.createTrace(t.Context(), newValidRequest(), "ticket-2")
	requireError(t, err, connect.CodeInvalidArgument, `vm is "vm-1"`)
	_, err = server.createTrace(t.Context(), newRequest("vm-3", "10.0.2.9", "10.0.1.5"), "")
	requireError(t, err, connect.CodeFailedPrecondition, `switch "host-3"`)
}

func TestAcknowledgedTracesFinishNearTheQuota(t *testing.T) {
	t.Parallel()
	config := storetest.NewConfig(t)
	config.QuotaBackendBytes = 2 << 20
	_, client := storetest.StartServer(t, config)
	server := startWithInventory(t, controller.Config{Store: storetest.Open(t, client)})
	storetest.WaitUntil(t, "the quota is known", func() bool { return server.getStatus(t).GetStoreQuotaBytes() == 2<<20 })
	var traces []*pb.Trace
	for {
		trace, err := server.createTrace(t.Context(), newValidRequest(), "")
		if err != nil {
			requireError(t, err, connect.CodeResourceExhausted, "near its quota")
			break
		}
		traces = append(traces, trace)
	}
	if len(traces) == 0 {
		t.Error("no trace was admitted")
	}
	var collectors errgroup.Group
	for _, trace := range traces {
		collectors.Go(func() error { return server.commitVerdict(t.Context(), trace) })
	}
	requireNoError(t, collectors.Wait())
}
