package controller_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/curiocloud/hoptrace/internal/controller"
	"github.com/curiocloud/hoptrace/internal/storage/store"
	"github.com/curiocloud/hoptrace/internal/storage/store/storetest"
	"github.com/curiocloud/hoptrace/internal/storage/store/traceid"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestFiltersAndTenantLimitsApplyBeforeAndAfterArchiving(t *testing.T) {
	t.Parallel()
	server := startWithInventory(t, controller.Config{})
	var ids []string
	for index, request := range []*pb.TraceRequest{newValidRequest(), newRequest("vm-2", "10.0.3.9", "10.0.1.5"), newRequest("vm-3", "10.0.2.9", "10.0.9.9")} {
		request.Note = []string{"Ticket INC-4711", "inc-4712, Müller", ""}[index]
		trace, err := server.createTrace(t.Context(), request, "")
		requireNoError(t, err)
		verdict := &pb.Verdict{Outcome: pb.Outcome_inconclusive, Directions: []*pb.DirectionResult{{
			Cause: &pb.Uncertainty{Reason: pb.InconclusiveReason_hop_unreachable, SwitchId: "router-1", PacketCount: 5},
		}}}
		_, _, _, err = server.store.UpdateTrace(t.Context(), mark.Tag(trace.GetTag()), 1, &pb.TraceUpdate{Verdict: verdict, Evidence: &pb.Evidence{}})
		requireNoError(t, err)
		ids = slices.Insert(ids, 0, trace.GetId())
	}
	requireListed := func(tenant string, filters *pb.ListTracesRequest, expectedIDs ...string) {
		t.Helper()
		request := connect.NewRequest(filters)
		request.Header()["Tenant"] = strings.Fields(tenant)
		response, err := server.traces.ListTraces(t.Context(), request)
		requireNoError(t, err)
		if !slices.EqualFunc(response.Msg.GetTraces(), expectedIDs, func(trace *pb.Trace, id string) bool { return trace.GetId() == id }) {
			t.Errorf("%v lists %d traces for tenant %q, expected %v", filters, len(response.Msg.GetTraces()), tenant, expectedIDs)
		}
	}
	for range 2 {
		requireListed("", &pb.ListTracesRequest{Vm: "VM-2", Nic: "ETH1"}, ids[1])
		requireListed("", &pb.ListTracesRequest{Vm: "Vm-2/eth1"}, ids[1])
		requireListed("", &pb.ListTracesRequest{Vm: "vm-2/eth0"})
		requireListed("", &pb.ListTracesRequest{Note: "INC"}, ids[1:]...)
		requireListed("", &pb.ListTracesRequest{Note: "MÜLLER inc"}, ids[1])
		requireListed("", &pb.ListTracesRequest{Until: timestamppb.New(time.Now().Add(-time.Hour))})
		requireListed("tenant-2", &pb.ListTracesRequest{Tenant: "tenant-1"})
		for tenant, expectedIDs := range map[string][]string{"": ids, "tenant-1": ids[1:], "tenant-2 tenant-9": ids[:1]} {
			request := connect.NewRequest(&pb.ListIncidentsRequest{Period: durationpb.New(90 * 24 * time.Hour)})
			request.Header()["Tenant"] = strings.Fields(tenant)
			response, err := server.traces.ListIncidents(t.Context(), request)
			requireNoError(t, err)
			incidents := response.Msg.GetIncidents()
			if len(incidents) != 1 || incidents[0].GetSite() != nil || int(incidents[0].GetUnproven().GetPacketCount()) != 5*len(expectedIDs) ||
				!slices.Equal(incidents[0].GetExampleTraceIds(), expectedIDs) {
				t.Fatalf("incidents for tenant %q = %v, expected one unproven of %v", tenant, incidents, expectedIDs)
			}
			requireListed(tenant, &pb.ListTracesRequest{IncidentKey: incidents[0].GetKey(), VerdictSince: incidents[0].GetFirstTime()}, expectedIDs...)
			requireListed(tenant, &pb.ListTracesRequest{SwitchId: "router-1"}, expectedIDs...)
		}
		for _, id := range ids {
			tag, _ := traceid.Parse(id)
			_, _, _, err := server.store.UpdateTrace(t.Context(), tag, 2, &pb.TraceUpdate{Finished: true})
			requireNoError(t, err)
		}
		storetest.WaitUntil(t, "the traces have left etcd", func() bool {
			tag, _ := traceid.Parse(ids[0])
			_, err := server.store.GetTrace(t.Context(), tag, false)
			return errors.Is(err, store.ErrNotFound)
		})
	}
	for expectedText, filters := range map[string]*pb.ListTracesRequest{
		"expected a word": {Note: "#!"}, "expected the key of an incident": {IncidentKey: "router-1"}, "until has": {Until: &timestamppb.Timestamp{Nanos: -1}},
	} {
		_, err := server.traces.ListTraces(t.Context(), connect.NewRequest(filters))
		requireError(t, err, connect.CodeInvalidArgument, expectedText)
	}
}

func TestSubmitterFilterFindsAnOIDCUserByTheirAddress(t *testing.T) {
	t.Parallel()
	server := startWithInventory(t, controller.Config{})
	for _, name := range []string{"oidc:Ann@example.com", "oidc:sub:17", "oidc:joann@example.com"} {
		_, err := server.withCaller(name).createTrace(t.Context(), newValidRequest(), "")
		requireNoError(t, err)
	}
	for filter, expected := range map[string]string{"ann@example.com": "oidc:Ann@example.com", "oidc:ann@example.com": "oidc:Ann@example.com", "17": "oidc:sub:17"} {
		response, err := server.traces.ListTraces(t.Context(), connect.NewRequest(&pb.ListTracesRequest{Submitter: filter}))
		if requireNoError(t, err); len(response.Msg.GetTraces()) != 1 || response.Msg.GetTraces()[0].GetSubmitter() != expected {
			t.Errorf("%s lists %v, expected only the trace of %s", filter, response.Msg.GetTraces(), expected)
		}
	}
}
