package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/curiocloud/hoptrace/internal/storage/archive/objects"
	"github.com/curiocloud/hoptrace/internal/storage/archive/segment"
	"github.com/curiocloud/hoptrace/internal/storage/store"
	"github.com/curiocloud/hoptrace/internal/storage/store/kv"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	// The read that has shown a segment to be lost is repeated every lossRecheckIntervalCount intervals.
	lossRecheckIntervalCount = 10
	// listFiles reuses a listing for listingIntervalCount intervals.
	listingIntervalCount = 3
	// A controller that has been silent for retiredIntervalCount intervals counts as removed, if the members are unknown.
	retiredIntervalCount = 3600
)

// IncompleteError is returned together with a page or incidents that may lack traces without an intact copy.
type IncompleteError struct {
	// OmittedCount is an upper bound.
	OmittedCount uint64
}

func (e *IncompleteError) Error() string {
	return fmt.Sprintf("up to %d traces have no intact copy, and are left out", e.OmittedCount)
}

func newIncompleteError(omittedCount uint64) error {
	if omittedCount == 0 {
		return nil
	}
	return &IncompleteError{omittedCount}
}

// countUnindexed returns the number of traces in the gaps of state that have not expired, may have a submission or verdict
// from since on, and may have a tag from firstTag to lastTag.
func (v *view) countUnindexed(state *pb.IndexState, since time.Time, firstTag, lastTag uint64) (count uint64) {
	for _, gap := range state.GetGaps() {
		first := max(gap.GetFirstPosition(), v.head.GetStartPosition())
		info := v.findSegment(first)
		if first < gap.GetEndPosition() && (info == nil ||
			cmp.Or(info.GetWallTime(), info.GetRetentionStart()) >= since.UnixMilli() && info.GetMinTag() <= lastTag && info.GetMaxTag() >= firstTag) {
			count += gap.GetEndPosition() - first
		}
	}
	return count
}

// checkKeysKnown returns an error if an idempotency key that the index with state lacks may still have a trace.
// damagedRequestCount covers etcd and the index.
func (a *Archive) checkKeysKnown(current *view, state *pb.IndexState, damagedRequestCount uint64) error {
	if damagedRequestCount > 0 {
		return fmt.Errorf("%w: the idempotency key may belong to a trace whose request has no intact copy; submit without a key until that trace expires", store.ErrUnavailable)
	}
	if count := current.countUnindexed(state, time.Time{}, 0, math.MaxUint64); count > 0 {
		return fmt.Errorf("%w: the idempotency key may belong to one of %d traces that controller %s could not index, because their segment has no intact copy; "+
			"use another controller, submit without a key, or copy the segment back", store.ErrUnavailable, count, a.config.Name)
	}
	return nil
}

// fileListing is the last result of fileSource.List.
type fileListing struct {
	slot  chan struct{} // Guards the fields below.
	files []objects.Object
	time  time.Time
}

// listFiles returns the files of all locations, which must not be modified.
func (a *Archive) listFiles(ctx context.Context) ([]objects.Object, error) {
	release, err := kv.AcquireSlot(ctx, a.listing.slot)
	if err != nil {
		return nil, err
	}
	defer release()
	if time.Since(a.listing.time) > listingIntervalCount*a.config.Interval {
		files, err := a.files.List(ctx)
		if err != nil {
			return nil, err
		}
		a.listing.files, a.listing.time = files, time.Now()
	}
	return a.listing.files, nil
}

// checkOtherDisks returns an error if segments may be on the disk of a controller that this one cannot read.
func (a *Archive) checkOtherDisks(current *view) error {
	for name, report := range current.nodes {
		if a.config.IsPeerListUnknown && name != a.config.Name && (report.GetHasLocalSegments() || report.GetIsUploading()) &&
			time.Since(report.receiveTime) < retiredIntervalCount*a.config.Interval {
			return fmt.Errorf("controller %s may have segments on its disk, which controller %s cannot read without --initial-cluster", name, a.config.Name)
		}
	}
	return nil
}

// checkLoss follows a read that has found no intact copy of info. It returns objects.ErrUnavailable if its traces may be
// somewhere else: in another bucket, on a disk that cannot be read from here, or in a file with another name.
func (a *Archive) checkLoss(ctx context.Context, current *view, info *pb.Segment) error {
	name := segment.FormatName(info)
	err := errors.Join(a.checkOtherBuckets(current.head), a.checkOtherDisks(current))
	if err == nil && !a.lostSegments.has(info) {
		var files []objects.Object
		if files, err = a.listSubstitutes(ctx, info); len(files) > 0 {
			a.replaceableSegments.set(name, true)
			err = fmt.Errorf("it is being rebuilt from %s", files[0].Name)
		}
	}
	if err != nil {
		return fmt.Errorf("%w: segment %s cannot be read: %w", objects.ErrUnavailable, name, err)
	}
	return nil
}

// lossRecorder is Archive.files that keeps the last read of each file for which no copy was intact.
type lossRecorder struct{ *Archive }

func (r lossRecorder) ReadRange(ctx context.Context, name string, offset, size int64, verify func([]byte) error) ([]byte, error) {
	content, err := r.files.ReadRange(ctx, name, offset, size, verify)
	if errors.Is(err, objects.ErrLost) {
		r.failedReads.Store(name, failedRead{offset, size, verify})
	}
	return content, err
}

type failedRead struct {
	offset, size int64
	verify       func([]byte) error
}

// runLossRechecks notices that a lost segment has been copied back.
func (a *Archive) runLossRechecks(ctx context.Context) {
	a.repeat(ctx, "look for lost segments", lossRecheckIntervalCount*a.config.Interval, rewriteTimeout, func(ctx context.Context, current *view) (bool, error) {
		for key, value := range a.failedReads.Range {
			name, read := key.(string), value.(failedRead)
			if named, _ := segment.ParseName(name); current.hasSegment(named) {
				if _, err := a.files.ReadRange(ctx, name, read.offset, read.size, read.verify); err != nil {
					continue
				}
			}
			a.failedReads.Delete(name)
			a.lostSegments.set(name, false)
		}
		return false, nil
	})
}
