package controller

import (
	"context"
	"errors"
	"time"

	"github.com/curiocloud/hoptrace/internal/controller/redaction"
	"github.com/curiocloud/hoptrace/internal/storage/store"
	"github.com/curiocloud/hoptrace/internal/storage/store/traceid"
	"github.com/curiocloud/hoptrace/internal/util/contexttime"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const inventoryCheckInterval = time.Second

// followInventory applies changes of the inventory to running traces and to enrolments. Every controller does so; the writes are idempotent.
func (c *Controller) followInventory(ctx context.Context) {
	// A trace that was resolved before a change is stored within storeTimeout.
	suspects := redaction.NewTransferSuspects(storeTimeout + inventoryCheckInterval)
	var version store.InventoryVersion
	var checkedDirectoryID uint64
	for contexttime.Sleep(ctx, inventoryCheckInterval) {
		changes := c.store.ListInventoryChanges(version)
		version = changes.Version
		suspects.AddChanges(time.Now(), changes.Subjects, changes.IsUnbounded)
		storeContext, cancel := context.WithTimeout(ctx, cleanupInterval)
		// The store logs its own outages, and both steps are repeated after an error.
		if suspects.HasChanges() && c.cancelTransferredTraces(storeContext, suspects) == nil {
			suspects.ConfirmCheck()
		}
		if directoryID, err := c.markRemovedSwitches(storeContext, checkedDirectoryID); err == nil {
			checkedDirectoryID = directoryID
		}
		cancel()
	}
}

// markRemovedSwitches marks the enrolments of the switches that have left the directory with checkedID, and returns the current ID.
func (c *Controller) markRemovedSwitches(ctx context.Context, checkedID uint64) (uint64, error) {
	switch changes := c.store.GetDirectoryChanges(checkedID); {
	case changes == nil:
		directoryID := c.store.GetDirectoryID()
		return directoryID, c.store.MarkRemovedSwitches(ctx)
	case len(changes.GetRemovedSwitchIds()) > 0:
		return changes.GetId(), c.store.MarkRemovedSwitches(ctx, changes.GetRemovedSwitchIds()...)
	default:
		return changes.GetId(), nil
	}
}

// cancelTransferredTraces cancels each of the suspected traces whose NIC or address is now another tenant's.
func (c *Controller) cancelTransferredTraces(ctx context.Context, suspects *redaction.TransferSuspects) error {
	running, err := c.store.ListRunningTraces(ctx)
	if err != nil {
		return err
	}
	var vms []string
	for tag, trace := range running {
		if suspects.NeedsCheck(tag, trace.Tenant, trace.GetPlanWithoutHints()) {
			vms = append(vms, trace.GetPlanWithoutHints().GetOriginVm())
		} else {
			delete(running, tag)
		}
	}
	if len(running) == 0 {
		return nil
	}
	current, err := c.store.ReadInventory(ctx)
	if err != nil {
		return err
	}
	if err := current.LoadVMs(ctx, vms); err != nil {
		return err
	}
	for tag, trace := range running {
		isMoved, checkError := redaction.IsTransferred(ctx, current.View, trace.Tenant, trace.GetPlanWithoutHints())
		if err = errors.Join(err, checkError); isMoved && trace.State.GetRequestedEnd() == pb.EndCause_end_cause_unspecified {
			c.config.Logger.Info("cancelling a trace, because its NIC or address is now another tenant's", "trace", traceid.Format(tag))
			err = errors.Join(err, c.store.CancelTrace(ctx, tag))
		}
	}
	return err
}
