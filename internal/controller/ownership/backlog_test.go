package ownership

import (
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestOneSlowCollectorIsAvoidedAndRefusesNoTrace(t *testing.T) {
	newStatus := func(name string, wait time.Duration) *pb.CollectorStatus {
		return &pb.CollectorStatus{Name: name, QueuedTraceCount: 1000, QueueAge: durationpb.New(2 * wait), ExpectedStartWait: durationpb.New(wait)}
	}
	table := NewTable([]string{"slow", "fast", "similar"})
	backlog := SumBacklog([]*pb.CollectorStatus{newStatus("slow", time.Minute), newStatus("fast", time.Second), newStatus("similar", 5*time.Second)}, table)
	if backlog.MinWait != time.Second || backlog.MinAge != 2*time.Second || backlog.QueuedCount != 3000 {
		t.Errorf("MinWait = %s, MinAge = %s and QueuedCount = %d, expected 1s, 2s and 3000", backlog.MinWait, backlog.MinAge, backlog.QueuedCount)
	}
	for tag := range mark.Tag(100) {
		if ownerName := table.GetDrivers(tag)[0]; backlog.HasDelayedOwner(tag) != (ownerName == "slow") {
			t.Errorf("HasDelayedOwner(%d) = %t for the owner %q", tag, backlog.HasDelayedOwner(tag), ownerName)
		}
	}
}
