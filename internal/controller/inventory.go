package controller

import (
	"context"
	"log/slog"
	"slices"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/internal/security/auth"
	"github.com/curiocloud/hoptrace/internal/storage/inventory"
	"github.com/curiocloud/hoptrace/internal/storage/inventory/table"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// UpdateInventory removes and then puts single entries, atomically. It needs the admin role.
func (c *Controller) UpdateInventory(
	ctx context.Context, request *connect.Request[pb.UpdateInventoryRequest],
) (*connect.Response[pb.UpdateInventoryResponse], error) {
	if err := auth.Require(ctx, auth.RoleAdmin); err != nil {
		return nil, err
	}
	if isSmallUpdate(request.Msg) {
		releaseSlot(ctx)
	}
	if err := c.store.CheckQuota(0); err != nil {
		return nil, newOverloadError(err, quotaRetryDelay)
	}
	storeContext, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	var addedIDs []string
	for _, entry := range request.Msg.GetPut().GetSwitches() {
		if c.store.GetAgentAddress(entry.GetId()) == "" {
			addedIDs = append(addedIDs, entry.GetId())
		}
	}
	// The store refuses an update with more entries.
	if len(addedIDs) > 0 && len(addedIDs) <= table.MaxUpdateEntryCount {
		// followInventory may not have seen the removal yet.
		if err := c.store.MarkRemovedSwitches(storeContext, addedIDs...); err != nil {
			c.config.Logger.Warn("cannot mark the enrolments of removed switches", "error", err)
		}
	}
	details := []slog.Attr{slog.Any("put", listEntryNames(request.Msg.GetPut())), slog.Any("removed", listEntryNames(request.Msg.GetRemove()))}
	if err := c.store.UpdateInventory(storeContext, request.Msg.GetPut(), request.Msg.GetRemove(), request.Msg.GetExpectedNics()...); err != nil {
		if mayHaveWritten(err) {
			c.config.Audit.RecordUnconfirmed(ctx, auth.EventInventoryUpdated, details...)
		}
		return nil, c.convertError(ctx, err)
	}
	c.config.Audit.Record(ctx, auth.EventInventoryUpdated, details...)
	return connect.NewResponse(&pb.UpdateInventoryResponse{}), nil
}

// isSmallUpdate reports whether the store's limit on waiting updates suffices to bound the memory of request.
func isSmallUpdate(request *pb.UpdateInventoryRequest) bool {
	const maxBytes = 8 << 10
	entryCount := len(request.GetExpectedNics())
	for _, entries := range []*pb.InventoryEntries{request.GetPut(), request.GetRemove()} {
		entryCount += len(entries.GetSwitches()) + len(entries.GetNetworks()) + len(entries.GetNics())
	}
	return entryCount <= 2*table.MaxUpdateEntryCount && proto.Size(request) <= maxBytes
}

func listEntryNames(entries *pb.InventoryEntries) []string {
	names := []string{}
	for _, entry := range entries.GetSwitches() {
		names = append(names, "switch "+entry.GetId())
	}
	for _, entry := range entries.GetNetworks() {
		names = append(names, "network "+entry.GetId())
	}
	for _, entry := range entries.GetNics() {
		names = append(names, "nic "+inventory.FormatPortName(entry))
	}
	return names
}

// GetVM returns the NICs of a VM, and the tenants of their networks.
func (c *Controller) GetVM(ctx context.Context, request *connect.Request[pb.GetVMRequest]) (*connect.Response[pb.GetVMResponse], error) {
	if err := auth.Require(ctx, auth.RoleViewer); err != nil {
		return nil, err
	}
	vm := request.Msg.GetVm()
	if err := inventory.ValidateName("vm", vm); err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	storeContext, finish, err := c.reads.startRead(ctx, storeTimeout)
	if err != nil {
		return nil, c.convertError(ctx, err)
	}
	defer finish()
	current, err := c.store.ReadInventory(storeContext)
	if err != nil {
		return nil, c.convertError(ctx, err)
	}
	caller, _ := auth.FromContext(ctx)
	current.RestrictToTenants(caller.Tenants)
	nics, err := current.ListNICs(storeContext, vm)
	if err != nil {
		return nil, c.convertError(ctx, err)
	}
	if len(nics) == 0 {
		return nil, newError(connect.CodeNotFound, "vm is %q, which is not in the inventory", vm)
	}
	response := &pb.GetVMResponse{Nics: nics, TenantsByNetworkId: map[string]string{}}
	for index, nic := range nics {
		network, err := current.GetNetwork(storeContext, nic.GetNetworkId())
		if err != nil {
			return nil, c.convertError(ctx, err)
		}
		if network != nil {
			response.NetworkGatewayIds = slices.Compact(slices.Sorted(slices.Values(slices.Concat(response.GetNetworkGatewayIds(), network.GetGatewayIds()))))
			response.TenantsByNetworkId[network.GetId()] = network.GetTenant()
		}
		if index == 0 {
			response.Tenant = network.GetTenant()
		} else if network.GetTenant() != response.GetTenant() {
			response.Tenant = ""
		}
	}
	return connect.NewResponse(response), nil
}
