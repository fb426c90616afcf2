package store

import (
	"context"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/curiocloud/hoptrace/internal/store/kv"
	"github.com/curiocloud/hoptrace/internal/store/layout"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// PutLosses stores lossCount losses at site, without their traces, at equal distances within the last period.
func PutLosses(ctx context.Context, s *Store, lossCount int, period time.Duration, site *pb.LossSite) error {
	writer := bulkWriter{send: func(operations []clientv3.Op) error {
		_, err := s.WriteIf(ctx, kv.BulkWrite, nil, operations)
		return err
	}}
	now, value := time.Now(), layout.EncodeMessage(&pb.StoredLoss{Sites: []*pb.LossSite{site}})
	for index := range lossCount {
		prefix := layout.FormatLossPrefix(now.Add(-period / time.Duration(lossCount) * time.Duration(index)))
		if err := writer.addValues(layout.KeyValue{Key: layout.FormatTagKey(prefix, mark.Tag(index+1)), Value: value}); err != nil {
			return err
		}
	}
	return writer.flush()
}

// FollowWithProgressRequests follows an empty range, and requests progress without pause, until ctx ends.
func FollowWithProgressRequests(ctx context.Context, s *Store) {
	requests := make(chan struct{})
	close(requests)
	_ = s.Follow(ctx, kv.Follower{ // The error is that of ctx.
		Keys: layout.KeyRange{Start: "empty/", End: "empty0"}, ProgressRequests: requests,
		Load: func(context.Context, int64) error { return nil },
	})
}
