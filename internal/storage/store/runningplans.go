package store

import (
	"context"

	"github.com/curiocloud/hoptrace/mark"
)

// ListRunningTraces returns the traces without a verdict. The caller must not modify them.
func (s *Store) ListRunningTraces(ctx context.Context) (map[mark.Tag]*ActiveTrace, error) {
	running := map[mark.Tag]*ActiveTrace{}
	return running, s.readCurrent(ctx, func(current *Snapshot) {
		for tag, trace := range current.table.ListTraces() {
			if trace.Active != nil && !trace.Active.State.GetDecided() {
				running[tag] = trace.Active
			}
		}
	})
}
