package controller

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"

	"github.com/curiocloud/hoptrace/internal/security/auth"
	"github.com/curiocloud/hoptrace/internal/storage/inventory"
	"github.com/curiocloud/hoptrace/internal/storage/inventory/table"
	"github.com/curiocloud/hoptrace/internal/storage/store"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	importTimeout    = 15 * time.Minute
	importRetryDelay = 10 * time.Second
	// maxRemovedPercent of the switches, networks or NICs may be removed without allow_removal.
	maxRemovedPercent = 10
	maxSourceCount    = 1000
)

// ImportInventory replaces the entries of its sources when the stream ends normally. It needs the admin role.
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
	builder := c.store.NewBuilder()
	defer builder.Close()
	received := &receivedImport{buckets: &table.Buckets{}, isReplaced: map[string]bool{}}
	entryCount := 0
	for stream.Receive() {
		request := stream.Msg()
		received.isDryRun, received.allowsRemoval = received.isDryRun || request.GetDryRunEntries() != nil, received.allowsRemoval || request.GetAllowRemoval()
		if request.ReplacedSource != nil {
			received.isReplaced[request.GetReplacedSource()] = true
		}
		for _, entries := range []*pb.InventoryEntries{request.GetEntries(), request.GetDryRunEntries()} {
			for source := range inventory.IterateSources(entries) {
				received.isReplaced[*source] = true
				entryCount++
			}
			if len(received.isReplaced) > maxSourceCount {
				return nil, newInvalidArgument("the import has more than %d sources", maxSourceCount)
			}
			if err := builder.AddEntries(entries); err != nil {
				return nil, err
			}
		}
	}
	if err := stream.Err(); err != nil {
		return nil, err
	}
	var err error
	if isOnlyRemoval := entryCount == 0 && len(received.isReplaced) > 0; !isOnlyRemoval {
		if received.buckets, received.counts, err = builder.Finish(); err != nil {
			return nil, err
		}
	}
	var response *pb.ImportInventoryResponse
	err = c.runWithQuorum(ctx, func(ctx context.Context) (err error) {
		for err = store.ErrMergeOutdated; errors.Is(err, store.ErrMergeOutdated); {
			response, err = c.applyImport(ctx, received)
		}
		return err
	})
	return response, err
}

// receivedImport is a whole stream.
type receivedImport struct {
	buckets *table.Buckets
	counts  table.Counts
	// isReplaced is set for its sources.
	isReplaced              map[string]bool
	isDryRun, allowsRemoval bool
}

func (c *Controller) applyImport(ctx context.Context, received *receivedImport) (*pb.ImportInventoryResponse, error) {
	current, err := c.store.ReadInventory(ctx)
	if err != nil {
		return nil, err
	}
	defer current.PinRevision()()
	merge, err := current.MergeImport(ctx, received.buckets, received.counts, received.isReplaced)
	if err != nil {
		return nil, err
	}
	defer merge.Close()
	if len(merge.ContestedNetworks) > 0 {
		return nil, newContestedNetworksError(merge.ContestedNetworks)
	}
	importBytes, err := store.EstimateImportBytes(merge.Buckets)
	if err == nil {
		err = c.store.CheckQuota(importBytes)
	}
	if err != nil {
		return nil, err
	}
	differences, err := current.PrepareImport(ctx, merge.Buckets)
	if err != nil {
		return nil, err
	}
	response := describeImport(differences, current, merge, received.counts)
	if received.isDryRun {
		return response, nil
	}
	if response.GetLargeRemoval() != "" && !received.allowsRemoval {
		return nil, newError(connect.CodeFailedPrecondition,
			"the import would remove %s; nothing was imported. If the input is complete, confirm with allow_removal (--allow-removal)", response.GetLargeRemoval())
	}
	// Comparing a large inventory takes long.
	if err := auth.Reauthenticate(ctx); err != nil {
		return nil, err
	}
	counts := received.counts
	if err := c.store.ImportMerge(ctx, current, merge); err != nil {
		if !errors.Is(err, store.ErrMergeOutdated) && mayHaveWritten(err) {
			c.config.Audit.RecordUnconfirmed(ctx, auth.EventInventoryImported, slog.Int64("nic_count", counts.NICCount))
		}
		return nil, err
	}
	c.config.Audit.Record(ctx, auth.EventInventoryImported,
		slog.Int64("switch_count", counts.SwitchCount), slog.Int64("network_count", counts.NetworkCount), slog.Int64("nic_count", counts.NICCount),
		slog.Uint64("removed_switch_count", response.GetSwitches().GetRemovedCount()),
		slog.Uint64("removed_network_count", response.GetNetworks().GetRemovedCount()), slog.Uint64("removed_nic_count", response.GetNics().GetRemovedCount()),
		slog.Any("sources", slices.Sorted(maps.Keys(received.isReplaced))))
	if _, err := c.store.RemoveUnusedGenerations(ctx, 0); err != nil {
		c.config.Logger.Warn("the previous inventory is left to the next cleanup", "error", err)
	}
	return response, nil
}

// newContestedNetworksError has the IDs of networks as a detail of type pb.InventoryEntries.
func newContestedNetworksError(networks []*pb.Network) error {
	const maxListedCount = 100
	err := newError(connect.CodeFailedPrecondition, "network %q belongs to source %q and has its NICs, which the import would give from tenant %q to another "+
		"(networks like that: %d); nothing was imported. Give the imported network another ID", networks[0].GetId(), networks[0].GetSource(), networks[0].GetTenant(), len(networks))
	listed := &pb.InventoryEntries{}
	for _, network := range networks[:min(len(networks), maxListedCount)] {
		listed.Networks = append(listed.Networks, &pb.Network{Id: network.GetId()})
	}
	detail, detailError := connect.NewErrorDetail(listed)
	if detailError != nil {
		return detailError
	}
	err.AddDetail(detail)
	return err
}

const maxListedRemovalCount = 6

// describeImport compares entries and not only their number, because the file of another cluster may have as many. counts
// are those of the import alone.
func describeImport(differences table.Differences, current *store.Inventory, merge *table.Merge, counts table.Counts) *pb.ImportInventoryResponse {
	var largeRemovals []string
	describe := func(kind string, difference table.Difference, replacedCount, importedCount int64) *pb.InventoryChange {
		removedCount := difference.RemovedCount
		// One entry may be much of a small inventory, but its removal is ordinary unless it is the last of its kind.
		if removedCount*100 > replacedCount*maxRemovedPercent && (removedCount > 1 || importedCount == 0) {
			largeRemovals = append(largeRemovals, fmt.Sprintf("%d of %d %s", removedCount, replacedCount, kind))
		}
		return &pb.InventoryChange{
			AddedCount: uint64(importedCount - replacedCount + removedCount), ChangedCount: uint64(difference.ChangedCount), RemovedCount: uint64(removedCount),
		}
	}
	stored, kept := current.Counts, merge.KeptCounts
	response := &pb.ImportInventoryResponse{
		SwitchCount: uint64(counts.SwitchCount), NetworkCount: uint64(counts.NetworkCount), VmCount: uint64(counts.VMCount), NicCount: uint64(counts.NICCount),
		Switches: describe("switches", differences.Switches, stored.SwitchCount-kept.SwitchCount, counts.SwitchCount),
		Networks: describe("networks", differences.Networks, stored.NetworkCount-kept.NetworkCount, counts.NetworkCount),
		Nics:     describe("NICs", differences.NICs, stored.NICCount-kept.NICCount, counts.NICCount),
	}
	// A large source must not hide the loss of a small one.
	if len(largeRemovals) == 0 {
		for key, removal := range merge.Removals {
			if removal.RemovedCount*100 > removal.StoredCount*maxRemovedPercent && removal.RemovedCount > 1 {
				largeRemovals = append(largeRemovals, fmt.Sprintf("%d of %d %s of source %q", removal.RemovedCount, removal.StoredCount, key.Kind, key.Source))
			}
		}
		slices.Sort(largeRemovals)
		largeRemovals = largeRemovals[:min(len(largeRemovals), maxListedRemovalCount)]
	}
	if merge.TakenCount > 0 {
		largeRemovals = append(largeRemovals, fmt.Sprintf("entries of other sources that have the names of its own (%d, such as %s)", merge.TakenCount, merge.FirstTaken))
	}
	response.LargeRemoval = strings.Join(largeRemovals, ", ")
	return response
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
