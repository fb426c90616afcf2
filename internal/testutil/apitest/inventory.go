package apitest

import (
	"context"

	"connectrpc.com/connect"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// ListSwitchTenants returns one tenant, whose names have markup.
func (*Service) ListSwitchTenants(context.Context, *connect.Request[pb.ListSwitchTenantsRequest]) (*connect.Response[pb.ListSwitchTenantsResponse], error) {
	return connect.NewResponse(&pb.ListSwitchTenantsResponse{Tenants: []*pb.SwitchTenant{
		{Tenant: "<b>acme", Nics: []*pb.NIC{{Vm: "<b>a&b", Name: "eth0"}}, RoutedNetworkIds: []string{"<b>net"}},
	}}), nil
}
