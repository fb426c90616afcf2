package store_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/internal/storage/store"
	"github.com/curiocloud/hoptrace/internal/storage/store/storetest"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// driveTrace creates the trace with idempotencyKey or finds it, and proposes each of updates for its own version. It returns
// the trace as s has it after each proposal.
func driveTrace(ctx context.Context, s *store.Store, idempotencyKey string, updates ...*pb.TraceUpdate) (readings []*pb.Trace, err error) {
	submission := newSubmission("vm-1")
	if submission.Idempotency, err = store.NewIdempotency(submission.Submitter, idempotencyKey, submission.Request); err != nil {
		return nil, err
	}
	tag, err := submitTrace(ctx, s, submission)
	for index := 0; index < len(updates) && err == nil; index++ {
		var trace *pb.Trace
		if _, _, _, err = s.UpdateTrace(ctx, tag, int64(index)+1, updates[index]); err == nil {
			trace, err = s.GetTrace(ctx, tag, true)
		}
		readings = append(readings, trace)
	}
	return readings, err
}

// Two controllers drive each trace with different verdicts. Every write is applied twice, and a checkpoint deletes every
// second entry before its copy arrives.
func TestCopiesOfDeletedEntriesChangeNoTrace(t *testing.T) {
	t.Parallel()
	const traceCount, driverCount, lateRecordCount = 20, 2, 3
	server, client := storetest.StartServer(t, storetest.NewConfig(t))
	checkpointer := storetest.Open(t, client)
	var writeCount atomic.Int64
	var drivers errgroup.Group
	var readings [traceCount][driverCount][]*pb.Trace
	for driverIndex := range driverCount {
		repeating := storetest.NewClient(t, server)
		storetest.RepeatWrites(repeating, func() {
			if writeCount.Add(1)%2 == 0 {
				_ = checkpointer.Checkpoint(t.Context()) // It fails only once the test has ended.
			}
		})
		s := storetest.Open(t, repeating)
		for traceIndex := range traceCount {
			drivers.Go(func() (err error) {
				readings[traceIndex][driverIndex], err = driveTrace(t.Context(), s, fmt.Sprint("key-", traceIndex), newGrantUpdate(newGrant(0, 10)),
					newVerdictUpdate(false, newHopSite(fmt.Sprint("switch-", driverIndex))), newLateUpdate(lateRecordCount), &pb.TraceUpdate{Finished: true})
				return err
			})
		}
	}
	requireNoError(t, drivers.Wait())
	restarted := storetest.Open(t, storetest.NewClient(t, server))
	for _, readingsByDriver := range readings {
		final := getTrace(t, restarted, mark.Tag(readingsByDriver[0][0].GetTag()))
		if !final.GetAttachmentFinished() || final.GetLateRecordCount() != lateRecordCount || len(final.GetLateRecords()) != 1 {
			t.Errorf("after a restart, trace = %v, expected it to be finished with one attachment of %d records", final, lateRecordCount)
		}
		for _, own := range readingsByDriver {
			for _, trace := range own[1:] {
				if trace.GetTag() != final.GetTag() || !proto.Equal(trace.GetVerdict(), final.GetVerdict()) || !proto.Equal(trace.GetVerdictTime(), final.GetVerdictTime()) {
					t.Errorf("a driver read %v, expected the tag and the verdict of %v", trace, final)
				}
			}
		}
	}
}
