package store

import (
	"context"
	"fmt"

	"github.com/curiocloud/hoptrace/internal/inventory/table"
	"github.com/curiocloud/hoptrace/internal/store/kv"
)

// maxSwitchIndexNICCount bounds the time for which a submission waits for the index, which every change of the inventory discards.
const maxSwitchIndexNICCount = 50_000

// GetSwitchIndex returns nil if the inventory has more than maxSwitchIndexNICCount NICs. The caller must not modify the result.
func (i *Inventory) GetSwitchIndex(ctx context.Context) (*table.SwitchIndex, error) {
	if i.Counts.NICCount > maxSwitchIndexNICCount {
		return nil, nil
	}
	cache := i.source.cache
	release, err := kv.AcquireSlot(ctx, cache.tenantIndexSlot)
	if err != nil {
		return nil, err
	}
	defer release()
	if cache.switchIndex == nil {
		index, err := table.BuildSwitchIndex(ctx, i.source)
		if err != nil {
			return nil, fmt.Errorf("read the NICs: %w", err)
		}
		cache.switchIndex = index
	}
	return cache.switchIndex, nil
}
