package runner

import (
	"context"
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/internal/lab/faults"
	"github.com/curiocloud/hoptrace/internal/lab/history"
	"github.com/curiocloud/hoptrace/internal/lab/reference"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const incidentPollInterval = 500 * time.Millisecond

// watchIncidents records when the list of incidents first shows each switch as unreachable, until ctx ends. It reads
// nothing unless a switch will be dead, so that other scenarios do not pay for the reads.
func (w *workload) watchIncidents(ctx context.Context) {
	if !slices.ContainsFunc(w.Plan.Faults.Tracer, func(fault *faults.Fault) bool {
		return fault.BlocksAllCollectors() && fault.EndTime()-fault.Start >= reference.DeadSwitchDuration
	}) {
		return
	}
	isNoticed := map[string]bool{}
	w.repeat(ctx, incidentPollInterval, func() {
		response, err := w.api.ListIncidents(ctx, &pb.ListIncidentsRequest{Limit: 1})
		if err != nil {
			return // A later read shows the switch, and the delay counts.
		}
		w.mutex.Lock()
		defer w.mutex.Unlock()
		for _, unreachable := range response.GetUnreachableSwitches() {
			if switchID := unreachable.GetSwitchId(); !isNoticed[switchID] {
				isNoticed[switchID] = true
				w.history.Notices = append(w.history.Notices, history.Notice{Time: w.getTime(), SwitchID: switchID})
			}
		}
	})
}
