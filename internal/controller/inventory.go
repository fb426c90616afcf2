package controller

import (
	"context"
	"errors"
	"time"

	"connectrpc.com/connect"

	"github.com/curiocloud/hoptrace/internal/auth"
	"github.com/curiocloud/hoptrace/internal/inventory"
	"github.com/curiocloud/hoptrace/internal/inventory/table"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	importTimeout    = 15 * time.Minute
	importRetryDelay = 10 * time.Second
	// compressionRatio is a low estimate of how much smaller buckets are in the store.
	compressionRatio = 2
)

// ImportInventory replaces the inventory when the stream ends normally. It needs the admin role.
func (c *Controller) ImportInventory(
	ctx context.Context, stream *connect.ClientStream[pb.ImportInventoryRequest],
) (*connect.Response[pb.ImportInventoryResponse], error) {
	if err := auth.Require(ctx, auth.RoleAdmin); err != nil {
		return nil, err
	}
	select {
	case c.importSlot <- struct{}{}:
		defer func() { <-c.importSlot }()
	case <-ctx.Done():
		return nil, c.convertError(ctx, ctx.Err())
	case <-time.After(storeTimeout):
		return nil, newOverloadError(errors.New("another import is running on this controller"), importRetryDelay)
	}
	importContext, cancel := context.WithTimeout(ctx, importTimeout)
	defer cancel()
	counts, err := c.importEntries(importContext, stream)
	if err != nil {
		return nil, c.convertError(ctx, err)
	}
	caller, _ := auth.FromContext(ctx)
	c.config.Logger.Info("inventory imported", "caller", caller.Name, "switch_count", counts.SwitchCount, "vm_count", counts.VMCount)
	if _, err := c.store.RemoveUnusedGenerations(importContext, 0); err != nil {
		c.config.Logger.Warn("the previous inventory is left to the next cleanup", "error", err)
	}
	return connect.NewResponse(&pb.ImportInventoryResponse{
		SwitchCount: uint64(counts.SwitchCount), NetworkCount: uint64(counts.NetworkCount), VmCount: uint64(counts.VMCount), NicCount: uint64(counts.NICCount),
	}), nil
}

func (c *Controller) importEntries(ctx context.Context, stream *connect.ClientStream[pb.ImportInventoryRequest]) (table.Counts, error) {
	// A controller without a quorum refuses now, and not after the whole upload.
	readyContext, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	if err := c.store.CheckReady(readyContext); err != nil {
		return table.Counts{}, err
	}
	builder := table.NewBuilder()
	for stream.Receive() {
		if err := builder.AddEntries(stream.Msg().GetEntries()); err != nil {
			return table.Counts{}, err
		}
	}
	if err := stream.Err(); err != nil {
		return table.Counts{}, err
	}
	buckets, counts, err := builder.Finish()
	if err != nil {
		return table.Counts{}, err
	}
	var byteCount int64
	for _, bucket := range buckets {
		byteCount += int64(len(bucket))
	}
	if err := c.checkQuota(byteCount / compressionRatio); err != nil {
		return table.Counts{}, err
	}
	return counts, c.store.ImportInventory(ctx, buckets, counts)
}

// UpdateInventory removes and then puts single entries, atomically. It needs the admin role.
func (c *Controller) UpdateInventory(
	ctx context.Context, request *connect.Request[pb.UpdateInventoryRequest],
) (*connect.Response[pb.UpdateInventoryResponse], error) {
	if err := auth.Require(ctx, auth.RoleAdmin); err != nil {
		return nil, err
	}
	if err := c.checkQuota(0); err != nil {
		return nil, err
	}
	storeContext, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	if err := c.store.UpdateInventory(storeContext, request.Msg.GetPut(), request.Msg.GetRemove()); err != nil {
		return nil, c.convertError(ctx, err)
	}
	return connect.NewResponse(&pb.UpdateInventoryResponse{}), nil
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
	storeContext, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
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
