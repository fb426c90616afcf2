package web

import (
	"net/http"
	"slices"
	"strings"

	"connectrpc.com/connect"

	"github.com/curiocloud/hoptrace/internal/verdict/explain"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

type inventoryPage struct {
	frame
	SwitchID, Summary string
	Notices           []string
	Tenants           []*pb.SwitchTenant
}

// showInventory lists the tenants and VMs of the query's switch, if it has one.
func (s *server) showInventory(writer http.ResponseWriter, request *http.Request) error {
	page := &inventoryPage{
		frame: newFrame(request, "Inventory", "inventory"), SwitchID: strings.TrimSpace(request.Form.Get("switch")), Notices: describeIgnoredParameters(request.Form, "switch"),
	}
	status := http.StatusOK
	if page.SwitchID != "" {
		if response, err := s.service.ListSwitchTenants(request.Context(), connect.NewRequest(&pb.ListSwitchTenantsRequest{SwitchId: page.SwitchID})); err != nil {
			status = page.fail(err)
		} else {
			page.Tenants, page.Summary = response.Msg.GetTenants(), explain.SummarizeSwitchTenants(page.SwitchID, response.Msg.GetTenants())
		}
	}
	render(s, writer, status, "inventory", page)
	return nil
}

// listIncidentSwitches returns the switches that incident names.
func listIncidentSwitches(incident *pb.Incident) []string {
	switchIDs := []string{incident.GetSite().GetSwitchId(), incident.GetUnproven().GetSwitchId(), incident.GetCommonCause().GetSwitchId()}
	if incident.GetSite().GetKind() == pb.SiteKind_before_hop {
		switchIDs = append(switchIDs, incident.GetSite().GetPreviousSwitchId())
	}
	slices.Sort(switchIDs)
	return slices.DeleteFunc(slices.Compact(switchIDs), func(switchID string) bool { return switchID == "" })
}
