package controller_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"

	"github.com/curiocloud/hoptrace/internal/controller"
	"github.com/curiocloud/hoptrace/internal/storage/store/storetest"
	"github.com/curiocloud/hoptrace/internal/verdict/explain"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestIncidentsAreGroupedByCauseBeforeAndAfterArchiving(t *testing.T) {
	t.Parallel()
	server := startWithInventory(t, controller.Config{})
	file := testInventory + "kind,id,agent_address,zone\n"
	for index := range 60 {
		file += fmt.Sprintf("switch,s%d,192.0.2.9:7400,zone-%d\n", index, index/20)
	}
	requireNoError(t, server.importFile(t.Context(), strings.NewReader(file)))
	storetest.WaitUntil(t, "the switches are loaded", func() bool { return len(server.store.ListSwitches()) > 60 })
	var tags []mark.Tag
	addVerdict := func(request *pb.TraceRequest, result *pb.DirectionResult) {
		trace, err := server.createTrace(t.Context(), request, "")
		requireNoError(t, err)
		tags = append(tags, mark.Tag(trace.GetTag()))
		verdict := &pb.Verdict{Outcome: pb.Outcome_inconclusive, Directions: []*pb.DirectionResult{result}}
		_, _, _, err = server.store.UpdateTrace(t.Context(), mark.Tag(trace.GetTag()), 1, &pb.TraceUpdate{Verdict: verdict, Evidence: &pb.Evidence{}})
		requireNoError(t, err)
	}
	for index := range 6 { // Each trace names two switches of the zone.
		addVerdict(newValidRequest(), &pb.DirectionResult{Uncertainties: []*pb.Uncertainty{
			{Reason: pb.InconclusiveReason_hop_unreachable, SwitchId: fmt.Sprint("s", index), PacketCount: 1},
			{Reason: pb.InconclusiveReason_hop_restarted, SwitchId: fmt.Sprint("s", 10+index), PacketCount: 1},
		}})
	}
	for _, request := range []*pb.TraceRequest{newValidRequest(), newValidRequest(), newValidRequest(), newRequest("vm-3", "10.0.2.9", "10.0.9.9")} {
		addVerdict(request, &pb.DirectionResult{LossSites: []*pb.LossSite{
			{Kind: pb.SiteKind_before_hop, PreviousSwitchId: fmt.Sprint("s", 5*len(tags)), SwitchId: "router-1", PacketCount: 2},
		}})
	}
	listRows := func(tenant string, request *pb.ListIncidentsRequest) (rows []string) {
		wrapped := connect.NewRequest(request)
		wrapped.Header()["Tenant"] = strings.Fields(tenant)
		response, err := server.traces.ListIncidents(t.Context(), wrapped)
		requireNoError(t, err)
		for _, incident := range response.Msg.GetIncidents() {
			described := explain.DescribeIncident(incident)
			rows = append(rows, fmt.Sprintf("%d %d %d %d/%d %s", incident.GetTraceCount(), incident.GetTenantCount(), described.PacketCount,
				len(incident.GetMembers()), incident.GetMemberCount(), described))
			listRequest := connect.NewRequest(&pb.ListTracesRequest{IncidentKey: incident.GetKey(), VerdictSince: incident.GetFirstTime()})
			listRequest.Header()["Tenant"] = strings.Fields(tenant)
			listed, err := server.traces.ListTraces(t.Context(), listRequest)
			requireNoError(t, err)
			exampleIDs := slices.Compact(slices.Clone(incident.GetExampleTraceIds()))
			if count := len(listed.Msg.GetTraces()); count != int(incident.GetTraceCount()) || len(exampleIDs) != min(count, 5) {
				t.Errorf("the key of %v lists %d traces", incident, count)
			}
		}
		return rows
	}
	for range 2 {
		expected := []string{
			"6 1 12 10/12 inferred common cause in zone zone-0: traces found 12 switches unreachable, restarted, stalled or without their NICs",
			"4 2 8 4/4 inferred common cause on the way to router-1: 4 findings of loss on links",
		}
		if rows := listRows("", &pb.ListIncidentsRequest{GroupByCause: true}); !slices.Equal(rows, expected) {
			t.Errorf("incidents = %q, expected %q", rows, expected)
		}
		rows := listRows("tenant-1", &pb.ListIncidentsRequest{GroupByCause: true})
		if len(rows) != 13 || !strings.HasPrefix(rows[0], "3 1 6 3/3 inferred") || strings.Contains(strings.Join(rows, ""), "zone") {
			t.Errorf("incidents of tenant-1 = %q, expected its 3 links as one and 12 switches without their zone", rows)
		}
		for limit, expectedCount := range map[uint32]int{8: 8, 100: 10} {
			rows := listRows("", &pb.ListIncidentsRequest{Limit: limit})
			if text := strings.Join(rows, ""); len(rows) != expectedCount || strings.Contains(text, "inferred") || strings.Contains(text, "restarted") {
				t.Errorf("ungrouped incidents = %q, expected %d links and unreachable switches", rows, expectedCount)
			}
		}
		for _, tag := range tags {
			_, _, _, err := server.store.UpdateTrace(t.Context(), tag, 2, &pb.TraceUpdate{Finished: true})
			requireNoError(t, err)
		}
		storetest.WaitUntil(t, "the traces have left etcd", func() bool {
			_, err := server.store.GetTrace(t.Context(), tags[len(tags)-1], false)
			return err != nil
		})
	}
	_, err := server.traces.ListTraces(t.Context(), connect.NewRequest(&pb.ListTracesRequest{IncidentKey: "group_1_0000000000000001"}))
	requireError(t, err, connect.CodeNotFound, "list the incidents again")
}
