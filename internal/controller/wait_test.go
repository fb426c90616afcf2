package controller_test

import (
	"context"
	"math"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/curiocloud/hoptrace/internal/controller"
	"github.com/curiocloud/hoptrace/internal/storage/store/storetest"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// laggingWatchClient withholds the responses that have a revision above maxRevision.
type laggingWatchClient struct {
	etcdserverpb.WatchClient
	maxRevision atomic.Int64
}

type laggingWatch struct {
	etcdserverpb.Watch_WatchClient
	client *laggingWatchClient
}

func (c *laggingWatchClient) Watch(ctx context.Context, options ...grpc.CallOption) (etcdserverpb.Watch_WatchClient, error) {
	stream, err := c.WatchClient.Watch(ctx, options...)
	return laggingWatch{stream, c}, err
}

func (w laggingWatch) Recv() (*etcdserverpb.WatchResponse, error) {
	response, err := w.Watch_WatchClient.Recv()
	for err == nil && response.GetHeader().GetRevision() > w.client.maxRevision.Load() && w.Context().Err() == nil {
		time.Sleep(time.Millisecond)
	}
	return response, err
}

func TestWaitingReadHasTheLateRecordsThatPrecededIt(t *testing.T) {
	t.Parallel()
	etcd, client := storetest.StartServer(t, storetest.NewConfig(t))
	writer, watcher := storetest.Open(t, storetest.NewClient(t, etcd)), client.Watcher.(*storetest.InProcessWatcher)
	lagging := &laggingWatchClient{WatchClient: watcher.WatchClient}
	lagging.maxRevision.Store(math.MaxInt64)
	watcher.WatchClient = lagging
	server := startWithInventory(t, controller.Config{Store: storetest.Open(t, client)})
	trace, err := server.createTrace(t.Context(), newValidRequest(), "")
	requireNoError(t, err)
	server.waitForActiveTrace(t, trace)

	lagging.maxRevision.Store(0)
	_, _, _, err = writer.UpdateTrace(t.Context(), mark.Tag(trace.GetTag()), 1, &pb.TraceUpdate{Verdict: &pb.Verdict{Outcome: pb.Outcome_no_loss}, Evidence: &pb.Evidence{}})
	requireNoError(t, err)
	verdictRevision := etcd.Server.KV().Rev()
	_, _, _, err = writer.UpdateTrace(t.Context(), mark.Tag(trace.GetTag()), 2,
		&pb.TraceUpdate{LateRecords: []*pb.LateRecords{{SwitchId: "host-1", Batch: &pb.RecordBatch{SequenceDeltas: make([]uint32, 8)}}}})
	requireNoError(t, err)
	defer time.AfterFunc(300*time.Millisecond, func() {
		lagging.maxRevision.Store(verdictRevision)
		time.Sleep(300 * time.Millisecond)
		lagging.maxRevision.Store(math.MaxInt64)
	}).Stop()
	response, err := server.traces.GetTrace(t.Context(), connect.NewRequest(&pb.GetTraceRequest{Id: trace.GetId(), Wait: durationpb.New(time.Minute)}))
	requireNoError(t, err)
	if count := response.Msg.GetTrace().GetLateRecordCount(); count != 8 {
		t.Errorf("late_record_count = %d, expected 8", count)
	}
}
