package controller

import (
	"context"
	"errors"
	"time"

	"github.com/curiocloud/hoptrace/internal/controller/redaction"
	"github.com/curiocloud/hoptrace/internal/storage/store/traceid"
	"github.com/curiocloud/hoptrace/internal/util/contexttime"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const inventoryCheckInterval = time.Second

// followInventory applies changes of the inventory to running traces and to enrolments. Every controller does so; the writes are idempotent.
func (c *Controller) followInventory(ctx context.Context) {
	var changeCount int64
	var changeTime time.Time
	var checkedSwitches *map[string]string
	for contexttime.Sleep(ctx, inventoryCheckInterval) {
		if count := c.store.CountInventoryChanges(); count != changeCount {
			changeCount, changeTime = count, time.Now()
		}
		// A trace that was resolved before the change is stored within storeTimeout.
		if time.Since(changeTime) > storeTimeout+inventoryCheckInterval {
			continue
		}
		storeContext, cancel := context.WithTimeout(ctx, cleanupInterval)
		err := c.cancelTransferredTraces(storeContext)
		if switches := c.store.GetAgentAddresses(); err == nil && switches != checkedSwitches {
			if err = c.store.MarkRemovedSwitches(storeContext); err == nil {
				checkedSwitches = switches
			}
		}
		if cancel(); err != nil { // The store logs its own outages.
			changeTime = time.Now()
		}
	}
}

// cancelTransferredTraces cancels each trace whose NIC or address is now another tenant's.
func (c *Controller) cancelTransferredTraces(ctx context.Context) error {
	running, err := c.store.ListRunningTraces(ctx)
	if err != nil {
		return err
	}
	current, err := c.store.ReadInventory(ctx)
	if err != nil {
		return err
	}
	var vms []string
	for _, trace := range running {
		vms = append(vms, trace.Plan.GetOriginVm())
	}
	if err := current.LoadVMs(ctx, vms); err != nil {
		return err
	}
	for tag, trace := range running {
		isMoved, checkError := redaction.IsTransferred(ctx, current.View, trace.Stored.GetTenant(), trace.Plan)
		if err = errors.Join(err, checkError); isMoved && trace.State.GetRequestedEnd() == pb.EndCause_end_cause_unspecified {
			c.config.Logger.Info("cancelling a trace, because its NIC or address is now another tenant's", "trace", traceid.Format(tag))
			err = errors.Join(err, c.store.CancelTrace(ctx, tag))
		}
	}
	return err
}
