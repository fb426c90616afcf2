package controller

import (
	"context"
	"errors"

	"connectrpc.com/connect"

	"github.com/curiocloud/hoptrace/internal/security/auth"
	"github.com/curiocloud/hoptrace/internal/storage/inventory"
	"github.com/curiocloud/hoptrace/internal/storage/store"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// ListSwitchTenants returns the tenants and the NICs that depend on a switch. It needs the viewer role.
func (c *Controller) ListSwitchTenants(
	ctx context.Context, request *connect.Request[pb.ListSwitchTenantsRequest],
) (*connect.Response[pb.ListSwitchTenantsResponse], error) {
	if err := auth.Require(ctx, auth.RoleViewer); err != nil {
		return nil, err
	}
	switchID := request.Msg.GetSwitchId()
	if err := inventory.ValidateName("switch_id", switchID); err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	tenants, err := c.readSwitchTenants(ctx, switchID)
	if errors.Is(err, store.ErrTooManyNICs) {
		return nil, newError(connect.CodeFailedPrecondition, "switch_id is %q: %v; export the inventory instead", switchID, err)
	}
	if err != nil {
		return nil, c.convertError(ctx, err)
	}
	return connect.NewResponse(&pb.ListSwitchTenantsResponse{Tenants: tenants}), nil
}

// readSwitchTenants does not tell a caller who is limited to tenants whether a switch without any of those exists.
func (c *Controller) readSwitchTenants(ctx context.Context, switchID string) ([]*pb.SwitchTenant, error) {
	caller, _ := auth.FromContext(ctx)
	ctx, finish, err := c.reads.startRead(ctx, storeTimeout)
	if err != nil {
		return nil, err
	}
	defer finish()
	current, err := c.store.ReadInventory(ctx)
	if err != nil {
		return nil, err
	}
	defer current.BorrowBuffers()()
	current.RestrictToTenants(caller.Tenants)
	tenants, err := current.ListSwitchTenants(ctx, switchID)
	if err != nil || len(tenants) > 0 || caller.Tenants != nil {
		return tenants, err
	}
	entry, err := current.GetSwitch(ctx, switchID)
	if err == nil && entry == nil {
		err = newError(connect.CodeNotFound, "switch_id is %q, which is not in the inventory", switchID)
	}
	return nil, err
}
