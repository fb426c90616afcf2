package store

import (
	"context"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// PutLosses stores lossCount losses at site, without their traces, at equal distances within the last period.
func PutLosses(ctx context.Context, s *Store, lossCount int, period time.Duration, site *pb.LossSite) error {
	writer := bulkWriter{send: func(operations []clientv3.Op) error {
		_, err := s.writeIf(ctx, bulkWrite, nil, operations)
		return err
	}}
	now, value := time.Now(), encodeMessage(&pb.StoredLoss{Sites: []*pb.LossSite{site}})
	for index := range lossCount {
		prefix := formatLossPrefix(now.Add(-period / time.Duration(lossCount) * time.Duration(index)))
		if err := writer.addValues(keyValue{formatTagKey(prefix, mark.Tag(index+1)), value}); err != nil {
			return err
		}
	}
	return writer.flush()
}

// FollowWithProgressRequests follows an empty range, and requests progress without pause, until ctx ends.
func FollowWithProgressRequests(ctx context.Context, s *Store) {
	requests := make(chan struct{})
	close(requests)
	_ = s.follow(ctx, follower{ // The error is that of ctx.
		keys: keyRange{start: "empty/", end: "empty0"}, progressRequests: requests,
		load: func(context.Context, int64) error { return nil },
	})
}
