package store

import (
	"context"
	"encoding/binary"
	"fmt"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/curiocloud/hoptrace/internal/store/kv"
	"github.com/curiocloud/hoptrace/internal/store/layout"
)

// maxRetentionClockRate is above 1 so that the stored clock catches up after the cluster was down.
const maxRetentionClockRate = 2

// AdvanceRetentionClock moves the stored clock toward wallTime, by at most maxRetentionClockRate times elapsed, which
// is the caller's monotonic time since its last successful call or its start. It returns the earlier of the stored
// clock and wallTime, so a wall clock that is far ahead cannot expire every trace. If only the write fails, the time
// is returned with the error; after any other error it is zero.
func (s *Store) AdvanceRetentionClock(ctx context.Context, wallTime time.Time, elapsed time.Duration) (time.Time, error) {
	response, err := s.Read(ctx, clientv3.OpGet(layout.RetentionClockKey))
	if err != nil {
		return time.Time{}, err
	}
	milliseconds := wallTime.UnixMilli()
	if value := kv.GetValue(response.Responses[0]); len(value) == 8 {
		stored, maxStep := int64(binary.BigEndian.Uint64(value)), maxRetentionClockRate*elapsed.Milliseconds()
		milliseconds = min(max(milliseconds, stored-maxStep), stored+maxStep)
	} else if len(value) != 0 {
		return time.Time{}, fmt.Errorf("%s has %d bytes, expected 8", layout.RetentionClockKey, len(value))
	}
	_, err = s.Transact(ctx, kv.BulkWrite, clientv3.OpPut(layout.RetentionClockKey, layout.EncodeUint64(uint64(milliseconds))))
	return time.UnixMilli(min(milliseconds, wallTime.UnixMilli())), err
}

// ReadTimeBounds returns the stored clock and the wall clock in ascending order. The true time is between them unless
// both are wrong. earliest is zero while no clock is stored.
func (s *Store) ReadTimeBounds(ctx context.Context) (earliest, latest time.Time, err error) {
	response, err := s.Read(ctx, clientv3.OpGet(layout.RetentionClockKey))
	if err != nil {
		return time.Time{}, time.Time{}, err
	}
	wall, value := time.Now().UnixMilli(), kv.GetValue(response.Responses[0])
	if len(value) != 8 {
		return time.Time{}, time.UnixMilli(wall), nil
	}
	stored := int64(binary.BigEndian.Uint64(value))
	return time.UnixMilli(min(wall, stored)), time.UnixMilli(max(wall, stored)), nil
}
