package store_test

import (
	"context"
	"sync/atomic"
	"testing"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/curiocloud/hoptrace/internal/storage/store/kv"
	"github.com/curiocloud/hoptrace/internal/storage/store/layout"
	"github.com/curiocloud/hoptrace/internal/storage/store/storetest"
)

// overtakingStream sends, once, a progress notification in place of the events that it covers, and then fails with code.
type overtakingStream struct {
	grpc.ClientStream
	isArmed      *atomic.Bool
	code         codes.Code
	hasOvertaken bool
}

func (s *overtakingStream) RecvMsg(message any) error {
	err := s.ClientStream.RecvMsg(message)
	if s.hasOvertaken {
		return status.Error(s.code, "injected failure")
	}
	if response := message.(*etcdserverpb.WatchResponse); err == nil && len(response.Events) > 0 && s.isArmed.Swap(false) {
		response.Events, response.WatchId, s.hasOvertaken = nil, clientv3.InvalidWatchID, true
	}
	return err
}

// clientv3 resumes a watch by itself after Unavailable, and ends it after Aborted.
func TestEarlyProgressOfOldEtcdSkipsNoEvent(t *testing.T) {
	t.Parallel()
	for _, code := range []codes.Code{codes.Aborted, codes.Unavailable} {
		server, _ := storetest.StartServer(t, storetest.NewConfig(t))
		var isArmed atomic.Bool
		client, err := clientv3.New(clientv3.Config{Endpoints: []string{getClientAddress(server)}, Logger: zap.NewNop(), DialOptions: []grpc.DialOption{
			grpc.WithChainUnaryInterceptor(func(ctx context.Context, method string, request, reply any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
				err := invoke(ctx, method, request, reply, connection, options...)
				if response, isStatus := reply.(*etcdserverpb.StatusResponse); isStatus {
					response.Version = "3.4.16"
				}
				return err
			}),
			grpc.WithChainStreamInterceptor(func(ctx context.Context, description *grpc.StreamDesc, connection *grpc.ClientConn, method string, open grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
				stream, err := open(ctx, description, connection, method, options...)
				return &overtakingStream{ClientStream: stream, isArmed: &isArmed, code: code}, err
			}),
		}})
		requireNoError(t, err)
		t.Cleanup(func() { _ = client.Close() })
		db, err := kv.Open(t.Context(), client, kv.Options{})
		requireNoError(t, err)
		t.Cleanup(db.Close)
		var eventCount, revision atomic.Int64
		startTask(t, func(ctx context.Context) error {
			_ = db.Follow(ctx, kv.Follower{ // It ends with ctx.
				Keys: layout.NewPrefixRange(layout.LogPrefix), Replace: func([]*mvccpb.KeyValue) {},
				Apply: func(*clientv3.Event) { eventCount.Add(1) }, Advance: revision.Store,
			})
			return nil
		})
		storetest.WaitUntil(t, "the watch runs", func() bool { return revision.Load() > 0 })
		isArmed.Store(true)
		_, err = db.WriteIf(t.Context(), kv.BulkWrite, []clientv3.Cmp{kv.CompareAbsent(layout.LogPrefix + "a")}, []clientv3.Op{clientv3.OpPut(layout.LogPrefix+"a", "value")})
		requireNoError(t, err)
		storetest.WaitUntil(t, "the progress notification is sent", func() bool { return !isArmed.Load() })
		response, err := client.Put(t.Context(), "another-application", "value")
		requireNoError(t, err)
		storetest.WaitUntil(t, "the follower has the last revision", func() bool { return revision.Load() >= response.Header.Revision })
		if eventCount.Load() != 1 {
			t.Errorf("after a failure with code %s the follower has %d events, expected 1", code, eventCount.Load())
		}
	}
}

func TestCheckEtcdVersion(t *testing.T) {
	for version, isAccepted := range map[string]bool{"3.3.27": false, "3.4.16": true, "3.5.0": false, "3.5.2": false, "3.5.3": true, "3.7.4": true, "": false} {
		if err := kv.CheckEtcdVersion(version); (err == nil) != isAccepted {
			t.Errorf("version %q gives error %v, expected acceptance to be %t", version, err, isAccepted)
		}
	}
}
