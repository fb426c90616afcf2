package ownership

import (
	"time"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// Backlog is the traces that the collectors drive, and those that wait for their start.
type Backlog struct {
	RunningCount, QueuedCount uint64
	// MaxAge is the longest time for which a queued trace has waited.
	MaxAge time.Duration
}

// SumBacklog returns the Backlog of collectors.
func SumBacklog(collectors []*pb.CollectorStatus) (backlog Backlog) {
	for _, collector := range collectors {
		backlog.RunningCount += collector.GetRunningTraceCount()
		backlog.QueuedCount += collector.GetQueuedTraceCount()
		backlog.MaxAge = max(backlog.MaxAge, collector.GetQueueAge().AsDuration())
	}
	return backlog
}
