package apitest

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/curiocloud/hoptrace/internal/security/auth"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
	"github.com/curiocloud/hoptrace/proto/hoptrace/v1/hoptracev1connect"
)

const pollInterval = 10 * time.Millisecond

// Service is an in-memory TraceService. It starts with the traces of NewExamples. A new trace gets the verdict of
// the example that its VM names; one of the VM RunningVM runs until it is cancelled or SetVerdict is called.
type Service struct {
	// Like a controller of 0.3.0, it lacks the bulk methods.
	hoptracev1connect.UnimplementedTraceServiceHandler

	mutex    sync.Mutex  // Guards traces and idsByKey.
	traces   []*pb.Trace // Oldest first.
	idsByKey map[string]string

	examplesByName map[string]*pb.Trace
}

// The VMs whose traces stay running. Those of WaitingVM wait for a switch that does not answer.
const (
	RunningVM = "running"
	WaitingVM = "waiting"
)

const unreachableSwitchID = "router-11"

var unreachableDuration = durationpb.New(12 * time.Second)

func (s *Service) listUnreachableSwitches() []*pb.UnreachableSwitch {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, trace := range s.traces {
		if len(trace.GetNotices()) > 0 {
			return []*pb.UnreachableSwitch{{
				SwitchId: unreachableSwitchID, Duration: unreachableDuration, RunningTraceCount: 1, TenantCount: 1, ExampleTraceIds: []string{trace.GetId()},
			}}
		}
	}
	return nil
}

// NewService returns a Service that holds the examples.
func NewService() *Service {
	service := &Service{traces: NewExamples(), idsByKey: map[string]string{}, examplesByName: map[string]*pb.Trace{}}
	for _, example := range NewExamples() {
		service.examplesByName[example.GetId()] = example
	}
	return service
}

// ListRequests returns the requests of the traces that were created.
func (s *Service) ListRequests() []*pb.TraceRequest {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var requests []*pb.TraceRequest
	for _, trace := range s.traces[len(s.examplesByName):] {
		requests = append(requests, trace.GetRequest())
	}
	return requests
}

// SetVerdict gives the running trace id the verdict of the example exampleName.
func (s *Service) SetVerdict(id, exampleName string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, trace := range s.traces {
		if trace.GetId() == id && trace.GetVerdict() == nil {
			trace.Verdict, trace.VerdictTime = s.examplesByName[exampleName].GetVerdict(), s.examplesByName[exampleName].GetVerdictTime()
			trace.Notices = nil
		}
	}
}

func (s *Service) findTrace(id string) (*pb.Trace, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index := slices.IndexFunc(s.traces, func(trace *pb.Trace) bool { return trace.GetId() == id })
	if index < 0 {
		return nil, connect.NewError(connect.CodeNotFound, fmt.Errorf("id is %q, but no trace has it", id))
	}
	return proto.CloneOf(s.traces[index]), nil
}

// CreateTrace names new traces "trace-1", "trace-2" and so on. It refuses a caller with the viewer role.
func (s *Service) CreateTrace(ctx context.Context, request *connect.Request[pb.CreateTraceRequest]) (*connect.Response[pb.CreateTraceResponse], error) {
	if err := auth.Require(ctx, auth.RoleTracer); err != nil {
		return nil, err
	}
	vm := request.Msg.GetRequest().GetVm()
	example := s.examplesByName[vm]
	if example == nil && vm != RunningVM && vm != WaitingVM {
		return nil, connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("vm is %q, which is not in the inventory", vm))
	}
	s.mutex.Lock()
	id, exists := s.idsByKey[request.Msg.GetIdempotencyKey()]
	if !exists {
		id = fmt.Sprintf("trace-%d", len(s.idsByKey)+1)
		s.idsByKey[request.Msg.GetIdempotencyKey()] = id
		s.traces = append(s.traces, &pb.Trace{
			Id: id, Request: request.Msg.GetRequest(), SubmitTime: s.traces[0].GetSubmitTime(),
			Verdict: example.GetVerdict(), VerdictTime: example.GetVerdictTime(),
		})
		if vm == WaitingVM {
			s.traces[len(s.traces)-1].Notices = []*pb.Uncertainty{{Reason: pb.InconclusiveReason_hop_unreachable, SwitchId: unreachableSwitchID, UnreachableDuration: unreachableDuration}}
		}
	}
	s.mutex.Unlock()
	trace, err := s.findTrace(id)
	return connect.NewResponse(&pb.CreateTraceResponse{Trace: trace, IsRepeated: exists}), err
}

// GetTrace honours wait and include_evidence.
func (s *Service) GetTrace(ctx context.Context, request *connect.Request[pb.GetTraceRequest]) (*connect.Response[pb.GetTraceResponse], error) {
	for deadline := time.Now().Add(request.Msg.GetWait().AsDuration()); ; time.Sleep(pollInterval) {
		trace, err := s.findTrace(request.Msg.GetId())
		if err != nil {
			return nil, err
		}
		if trace.GetVerdict() != nil || !time.Now().Before(deadline) || ctx.Err() != nil {
			if !request.Msg.GetIncludeEvidence() {
				trace.Evidence, trace.LateRecords = nil, nil
			}
			return connect.NewResponse(&pb.GetTraceResponse{Trace: trace}), nil
		}
	}
}

// WatchTrace calls StreamTrace.
func (s *Service) WatchTrace(ctx context.Context, request *connect.Request[pb.WatchTraceRequest], stream *connect.ServerStream[pb.WatchTraceResponse]) error {
	return s.StreamTrace(ctx, request.Msg.GetId(), stream.Send)
}

// StreamTrace reports one more marked packet in each message, until the trace has a verdict.
func (s *Service) StreamTrace(_ context.Context, id string, send func(*pb.WatchTraceResponse) error) error {
	for packetCount := uint32(1); ; packetCount++ {
		trace, err := s.findTrace(id)
		if err != nil {
			return err
		}
		result := buildDirection(route{packetCount: packetCount, switchIDs: "host-1 router-4 host-2"})
		result.Direction, result.Outcome = pb.Direction_forward, pb.Outcome_outcome_unspecified
		progress := &pb.Progress{Phase: pb.Phase_marking_packets, Directions: []*pb.DirectionResult{result}, Notices: trace.GetNotices()}
		if err := send(&pb.WatchTraceResponse{Trace: trace, Progress: progress}); err != nil || trace.GetVerdict() != nil {
			return err
		}
		time.Sleep(10 * pollInterval)
	}
}

// CancelTrace gives a running trace an inconclusive verdict.
func (s *Service) CancelTrace(ctx context.Context, request *connect.Request[pb.CancelTraceRequest]) (*connect.Response[pb.CancelTraceResponse], error) {
	if err := auth.Require(ctx, auth.RoleTracer); err != nil {
		return nil, err
	}
	trace, err := s.findTrace(request.Msg.GetId())
	s.SetVerdict(request.Msg.GetId(), "no-traffic")
	return connect.NewResponse(&pb.CancelTraceResponse{Trace: trace}), err
}

// ListTraces filters by VM, outcome and running_only, and returns at most 5 traces a page.
func (s *Service) ListTraces(_ context.Context, request *connect.Request[pb.ListTracesRequest]) (*connect.Response[pb.ListTracesResponse], error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	filter, response := request.Msg, &pb.ListTracesResponse{}
	end, err := strconv.Atoi(filter.GetPageToken())
	if err != nil {
		end = len(s.traces)
	}
	for index, trace := range slices.Backward(s.traces[:end]) {
		if len(response.Traces) == int(min(5, filter.GetPageSize())) {
			response.NextPageToken = strconv.Itoa(index + 1)
			break
		}
		if (filter.GetVm() == "" || filter.GetVm() == trace.GetRequest().GetVm()) && (!filter.GetRunningOnly() || trace.GetVerdict() == nil) &&
			(filter.GetOutcome() == 0 || filter.GetOutcome() == trace.GetVerdict().GetOutcome()) {
			response.Traces = append(response.Traces, proto.CloneOf(trace))
		}
	}
	return connect.NewResponse(response), nil
}

// ListIncidents returns the sites of the examples "denied" and "branches".
func (s *Service) ListIncidents(context.Context, *connect.Request[pb.ListIncidentsRequest]) (*connect.Response[pb.ListIncidentsResponse], error) {
	response := &pb.ListIncidentsResponse{UnreachableSwitches: s.listUnreachableSwitches()}
	for index, name := range []string{"denied", "branches"} {
		example := s.examplesByName[name]
		response.Incidents = append(response.Incidents, &pb.Incident{
			Site: example.GetVerdict().GetDirections()[0].GetLossSites()[0], TraceCount: uint32(412 - 411*index), TenantCount: uint32(37 - 36*index),
			FirstTime: example.GetSubmitTime(), LastTime: example.GetVerdictTime(), ExampleTraceIds: []string{name}, Key: name,
		})
	}
	return connect.NewResponse(response), nil
}

// GetStatus returns a fixed status.
func (s *Service) GetStatus(context.Context, *connect.Request[pb.GetStatusRequest]) (*connect.Response[pb.GetStatusResponse], error) {
	return connect.NewResponse(&pb.GetStatusResponse{
		Version: "v1.0.0", SwitchCount: 40600, VmCount: 3000000, StoreSizeBytes: 3 << 19, StoreQuotaBytes: 8 << 30, CallerName: "support", CallerRole: "tracer",
		Controllers:         []*pb.ControllerStatus{{Name: "c1", Address: "c1:7443", Reachable: true, Leader: true}, {Name: "c2", Address: "c2:7443"}},
		UnreachableSwitches: s.listUnreachableSwitches(),
		Collectors:          []*pb.CollectorStatus{{Name: "k1", Address: "k1:7444", RunningTraceCount: 2}},
	}), nil
}

// CheckSwitches returns two pages: a traceable switch, and one without an agent.
func (s *Service) CheckSwitches(_ context.Context, request *connect.Request[pb.CheckSwitchesRequest]) (*connect.Response[pb.CheckSwitchesResponse], error) {
	response := &pb.CheckSwitchesResponse{SwitchCount: 2, NextPageToken: "host-1", Checks: []*pb.SwitchCheck{{SwitchId: "host-1", Traceability: pb.Traceability_traceable}}}
	if request.Msg.GetPageToken() != "" {
		response.NextPageToken, response.Checks = "", []*pb.SwitchCheck{{SwitchId: "host-2", Traceability: pb.Traceability_untraceable, Limitations: []*pb.Limitation{
			{Topic: pb.LimitationTopic_topic_agent, IsBlocking: true, Effect: "No agent answers.", Remedy: "Start the agent.", Detail: "<refused>\x1b"},
		}}}
	}
	return connect.NewResponse(response), nil
}
