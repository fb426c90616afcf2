package web_test

import (
	"context"
	"log/slog"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"

	"github.com/curiocloud/hoptrace/internal/controller/web"
	"github.com/curiocloud/hoptrace/internal/testutil/apitest"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// incidentService returns response for grouped incidents, or an error while that is nil.
type incidentService struct {
	*apitest.Service
	response atomic.Pointer[pb.ListIncidentsResponse]
}

func (s *incidentService) ListIncidents(_ context.Context, request *connect.Request[pb.ListIncidentsRequest]) (*connect.Response[pb.ListIncidentsResponse], error) {
	if response := s.response.Load(); response != nil && request.Msg.GetGroupByCause() {
		return connect.NewResponse(response), nil
	}
	return nil, errNoQuorum
}

func TestBrowserUpdatesTheIncidentsByItself(t *testing.T) {
	t.Parallel()
	service := &incidentService{Service: apitest.NewService()}
	service.response.Store(&pb.ListIncidentsResponse{})
	tab := startBrowser(t, apitest.StartServer(t, web.NewHandler(service, apitest.Authenticator{}, &apitest.SignOutLog{}, slog.Default())).URL)
	tab.signIn("/incidents", apitest.ViewerToken)
	tab.waitForText("#incidents", "No verdict of this period")
	service.response.Store(nil)
	tab.waitForCount("[data-refresh-notice]:not([hidden])", 1)

	unproven := &pb.Uncertainty{Reason: pb.InconclusiveReason_hop_unreachable}
	service.response.Store(&pb.ListIncidentsResponse{Incidents: []*pb.Incident{{
		CommonCause: &pb.CommonCause{Scope: pb.CauseScope_scope_zone, Symptom: pb.CauseSymptom_symptom_outage, Zone: "<east>"},
		Key:         "key", Unproven: unproven, TraceCount: 7, TenantCount: 2, RunningTraceCount: 900, SwitchCount: 33_000,
		MemberCount: 1, Members: []*pb.Incident{{Key: "member", Site: apitest.GetExample("branches").GetVerdict().GetDirections()[0].GetLossSites()[1]}},
		UnreachableSwitchCount: 41, UnreachableSwitches: []*pb.UnreachableSwitch{{SwitchId: "host-7"}},
	}}})
	for _, text := range []string{"inferred", "common cause in zone <east>", "900 running traces", "host-7", "and 40 more unreachable switches"} {
		tab.waitForText("#incidents", text)
	}
	tab.waitForCount("tr.member", 3)
	tab.waitUntil(`!/\b0 (marked )?packets/.test(document.body.innerText)`)
	tab.waitForCount("[data-refresh-notice][hidden]", 1)
	tab.inspectPage("incident-groups")
}
