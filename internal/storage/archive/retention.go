package archive

import (
	"cmp"
	"context"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/internal/storage/store"
	"github.com/curiocloud/hoptrace/internal/storage/store/layout"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// advanceClock restarts a lost clock at the age of the newest segment, which is not ahead of the lost value.
func (a *Archive) advanceClock(ctx context.Context) (store.ClockReading, error) {
	initial := time.Now().UnixMilli()
	if current, _ := a.view.get(); current != nil {
		if _, newest, found := current.segments.Max(); found {
			initial = newest.GetRetentionStart()
		}
	}
	reading, err := a.clock.Advance(ctx, initial)
	if err == nil {
		a.clockReading.Store(&reading)
	}
	return reading, err
}

// getClockReading returns a reading from this controller's current term as the archiver.
func (a *Archive) getClockReading(ctx context.Context) (store.ClockReading, error) {
	if reading := a.clockReading.Load(); reading != nil {
		return *reading, nil
	}
	return a.advanceClock(ctx)
}

// runRetentionClock has a goroutine of its own, so that a long rewrite does not stop the clock.
func (a *Archive) runRetentionClock(ctx context.Context) {
	a.repeat(ctx, "advance the retention clock", a.config.Interval, stepTimeout, func(ctx context.Context, current *view) (_ bool, err error) {
		// A write restarts the measurement of every other controller, so the clock would stop if all archivers advanced it.
		if name := a.findPreferredArchiver(current); name == a.config.Name || name == "" && a.isFirstLoadedNode(current) {
			_, err = a.advanceClock(ctx)
			return false, err
		}
		if !a.isArchiver(current) {
			a.clockReading.Store(nil)
		}
		return false, a.clock.Observe(ctx)
	})
}

// getWallTime returns the later of the submit time and the verdict time of trace, in Unix milliseconds.
func getWallTime(trace *pb.ArchivedTrace) int64 {
	var stored pb.StoredTrace
	_ = proto.Unmarshal(trace.GetTrace(), &stored) // A damaged value has no submit time.
	return max(stored.GetSubmitTime().AsTime().UnixMilli(), trace.GetVerdictTime().AsTime().UnixMilli())
}

// getRetentionStart returns the value of the retention clock from which trace, a record of the segment info, ages.
func getRetentionStart(trace *pb.ArchivedTrace, info *pb.Segment) int64 {
	if trace.RetentionStart != nil {
		return trace.GetRetentionStart()
	}
	return min(getWallTime(trace), info.GetRetentionStart())
}

// computeCutoff returns the retention start before which a trace of info is older than period. A segment without
// wall_time was dated by a wall clock, which a stored clock of an earlier release may have overtaken.
func (a *Archive) computeCutoff(info *pb.Segment, period time.Duration) int64 {
	now := a.clock.GetLatest()
	if info.WallTime == nil {
		now = min(now, time.Now().UnixMilli())
	}
	return now - period.Milliseconds()
}

// expireSegments removes the oldest segments from the manifest, as far as their retention has passed.
func (a *Archive) expireSegments(ctx context.Context, current *view) (*view, error) {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	reading, err := a.getClockReading(ctx)
	if err != nil {
		return nil, err
	}
	var expiredCount uint64
	current, err = a.changeManifest(ctx, current, func(current *view, head *pb.ArchiveHead) []clientv3.Op {
		// A store that has archived nothing may be waiting for its restore, which compares the head.
		if head.StartTime == nil && head.GetEndPosition() > 0 {
			head.StartTime = new(reading.Convert(time.Now()))
			return []clientv3.Op{}
		}
		current.segments.Scan(func(_ uint64, info *pb.Segment) bool {
			if info.GetEndPosition() > current.removedPosition || info.GetRetentionStart() >= a.computeCutoff(info, a.config.Retention) {
				return false
			}
			if head.GetMinExpiredTag() == 0 || info.GetMinTag() < head.GetMinExpiredTag() {
				head.MinExpiredTag = info.GetMinTag()
			}
			head.StartPosition, head.StartTagChain, head.MaxExpiredTag = info.GetEndPosition(), info.GetTagChain(), max(head.GetMaxExpiredTag(), info.GetMaxTag())
			// A time from a clock that was ahead would hide the incidents of traces that are kept.
			wallTime := min(cmp.Or(info.GetWallTime(), info.GetRetentionStart()), time.Now().Add(-a.config.Retention).UnixMilli())
			head.ExpiredTime = max(head.GetExpiredTime(), wallTime)
			return true
		})
		if head.GetStartPosition() == current.head.GetStartPosition() {
			return nil
		}
		expiredCount = head.GetStartPosition() - current.head.GetStartPosition()
		return []clientv3.Op{layout.KeyRange{Start: formatSegmentKey(0), End: formatSegmentKey(head.GetStartPosition())}.NewDelete()}
	})
	if err == nil {
		a.metrics.expiredTraces.Add(float64(expiredCount))
	}
	return current, err
}
