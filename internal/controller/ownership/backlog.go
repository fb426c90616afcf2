package ownership

import (
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// maxExcessWait is by how much the expected wait at a collector may exceed the shortest, before new traces go to the others.
const maxExcessWait = 5 * time.Second

// Backlog is the traces that the collectors drive, and those that wait for their start.
type Backlog struct {
	RunningCount, QueuedCount uint64
	// MinAge is for how long the first queued trace has waited, and MinWait for how long a new one would, at the collector where each is least.
	MinAge, MinWait time.Duration

	table        *Table
	delayedNames []string
}

// SumBacklog returns the Backlog of owners, which table ranks.
func SumBacklog(owners []*pb.CollectorStatus, table *Table) Backlog {
	backlog := Backlog{table: table}
	for index, owner := range owners {
		backlog.RunningCount += owner.GetRunningTraceCount()
		backlog.QueuedCount += owner.GetQueuedTraceCount()
		age, wait := owner.GetQueueAge().AsDuration(), owner.GetExpectedStartWait().AsDuration()
		if index == 0 {
			backlog.MinAge, backlog.MinWait = age, wait
		}
		backlog.MinAge, backlog.MinWait = min(backlog.MinAge, age), min(backlog.MinWait, wait)
	}
	for _, owner := range owners {
		if owner.GetExpectedStartWait().AsDuration() > backlog.MinWait+maxExcessWait {
			backlog.delayedNames = append(backlog.delayedNames, owner.GetName())
		}
	}
	return backlog
}

// HasDelayedOwner reports whether a new trace would start much sooner with another tag than tag.
func (b Backlog) HasDelayedOwner(tag mark.Tag) bool {
	return len(b.delayedNames) > 0 && slices.Contains(b.delayedNames, b.table.GetDrivers(tag)[0])
}
