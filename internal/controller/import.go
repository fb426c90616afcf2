package controller

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"time"

	"connectrpc.com/connect"

	"github.com/curiocloud/hoptrace/internal/security/auth"
	"github.com/curiocloud/hoptrace/internal/storage/inventory/table"
	"github.com/curiocloud/hoptrace/internal/storage/store"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	importTimeout    = 15 * time.Minute
	importRetryDelay = 10 * time.Second
	// maxRemovedPercent of the switches, networks or NICs may be removed without allow_removal.
	maxRemovedPercent = 10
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
	response, err := c.importEntries(importContext, stream)
	if err != nil {
		return nil, c.convertError(ctx, err)
	}
	return connect.NewResponse(response), nil
}

func (c *Controller) importEntries(ctx context.Context, stream *connect.ClientStream[pb.ImportInventoryRequest]) (*pb.ImportInventoryResponse, error) {
	// A controller without a quorum refuses now, and not after the whole upload.
	readyContext, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	if err := c.store.CheckReady(readyContext); err != nil {
		return nil, err
	}
	builder := table.NewBuilder()
	defer builder.Close()
	var isDryRun, allowsRemoval bool
	for stream.Receive() {
		request := stream.Msg()
		isDryRun, allowsRemoval = isDryRun || request.GetDryRunEntries() != nil, allowsRemoval || request.GetAllowRemoval()
		for _, entries := range []*pb.InventoryEntries{request.GetEntries(), request.GetDryRunEntries()} {
			if err := builder.AddEntries(entries); err != nil {
				return nil, err
			}
		}
	}
	if err := stream.Err(); err != nil {
		return nil, err
	}
	buckets, counts, err := builder.Finish()
	if err != nil {
		return nil, err
	}
	importBytes, err := store.EstimateImportBytes(buckets)
	if err == nil {
		err = c.store.CheckQuota(importBytes)
	}
	if err != nil {
		return nil, err
	}
	var response *pb.ImportInventoryResponse
	err = c.runWithQuorum(ctx, func(ctx context.Context) (err error) {
		response, err = c.applyImport(ctx, buckets, counts, isDryRun, allowsRemoval)
		return err
	})
	return response, err
}

func (c *Controller) applyImport(ctx context.Context, buckets *table.Buckets, counts table.Counts, isDryRun, allowsRemoval bool) (*pb.ImportInventoryResponse, error) {
	if isDryRun {
		current, err := c.store.ReadInventory(ctx)
		if err != nil {
			return nil, err
		}
		return describeImport(ctx, current, buckets, counts)
	}
	var response *pb.ImportInventoryResponse
	approve := func(replaced *store.Inventory) (err error) {
		if response, err = describeImport(ctx, replaced, buckets, counts); err != nil {
			return err
		}
		if response.GetLargeRemoval() != "" && !allowsRemoval {
			return newError(connect.CodeFailedPrecondition,
				"the import would remove %s; nothing was imported. If the input is complete, confirm with allow_removal (--allow-removal)", response.GetLargeRemoval())
		}
		// Comparing a large inventory takes long.
		return auth.Reauthenticate(ctx)
	}
	if err := c.store.ImportInventory(ctx, buckets, counts, approve); err != nil {
		if response != nil && mayHaveWritten(err) {
			c.config.Audit.RecordUnconfirmed(ctx, auth.EventInventoryImported, slog.Int64("nic_count", counts.NICCount))
		}
		return nil, err
	}
	c.config.Audit.Record(ctx, auth.EventInventoryImported,
		slog.Int64("switch_count", counts.SwitchCount), slog.Int64("network_count", counts.NetworkCount), slog.Int64("nic_count", counts.NICCount),
		slog.Uint64("removed_switch_count", response.GetSwitches().GetRemovedCount()),
		slog.Uint64("removed_network_count", response.GetNetworks().GetRemovedCount()), slog.Uint64("removed_nic_count", response.GetNics().GetRemovedCount()))
	if _, err := c.store.RemoveUnusedGenerations(ctx, 0); err != nil {
		c.config.Logger.Warn("the previous inventory is left to the next cleanup", "error", err)
	}
	return response, nil
}

// describeImport compares entries and not only their number, because the file of another cluster may have as many.
func describeImport(ctx context.Context, current *store.Inventory, buckets *table.Buckets, counts table.Counts) (*pb.ImportInventoryResponse, error) {
	differences, err := current.Compare(ctx, buckets)
	if err != nil {
		return nil, err
	}
	var largeRemovals []string
	describe := func(kind string, difference table.Difference, currentCount, importedCount int64) *pb.InventoryChange {
		removedCount := difference.RemovedCount
		// One entry may be much of a small inventory, but its removal is ordinary unless it is the last of its kind.
		if removedCount*100 > currentCount*maxRemovedPercent && (removedCount > 1 || importedCount == 0) {
			largeRemovals = append(largeRemovals, fmt.Sprintf("%d of %d %s", removedCount, currentCount, kind))
		}
		return &pb.InventoryChange{
			AddedCount: uint64(importedCount - currentCount + removedCount), ChangedCount: uint64(difference.ChangedCount), RemovedCount: uint64(removedCount),
		}
	}
	response := &pb.ImportInventoryResponse{
		SwitchCount: uint64(counts.SwitchCount), NetworkCount: uint64(counts.NetworkCount), VmCount: uint64(counts.VMCount), NicCount: uint64(counts.NICCount),
		Switches: describe("switches", differences.Switches, current.Counts.SwitchCount, counts.SwitchCount),
		Networks: describe("networks", differences.Networks, current.Counts.NetworkCount, counts.NetworkCount),
		Nics:     describe("NICs", differences.NICs, current.Counts.NICCount, counts.NICCount),
	}
	response.LargeRemoval = strings.Join(largeRemovals, ", ")
	return response, nil
}

// ExportInventory streams one version of the whole inventory. It needs the admin role.
func (c *Controller) ExportInventory(
	ctx context.Context, _ *connect.Request[pb.ExportInventoryRequest], stream *connect.ServerStream[pb.ExportInventoryResponse],
) error {
	if err := auth.Require(ctx, auth.RoleAdmin); err != nil {
		return err
	}
	readContext, cancelRead := context.WithTimeout(ctx, storeTimeout)
	defer cancelRead()
	current, err := c.store.ReadInventory(readContext)
	if err != nil {
		return c.convertError(ctx, err)
	}
	defer current.PinRevision()()
	c.config.Audit.Record(ctx, auth.EventInventoryExported)
	exportContext, cancelExport := context.WithTimeout(ctx, importTimeout)
	defer cancelExport()
	if err := c.runWithQuorum(exportContext, func(ctx context.Context) error {
		return current.Export(ctx, func(entries *pb.InventoryEntries) error {
			return stream.Send(&pb.ExportInventoryResponse{Entries: entries})
		})
	}); err != nil {
		return c.convertError(ctx, err)
	}
	return nil
}
