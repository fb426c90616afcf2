package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/curiocloud/hoptrace/internal/storage/archive/objects"
	"github.com/curiocloud/hoptrace/internal/storage/archive/segment"
	"github.com/curiocloud/hoptrace/internal/storage/store/kv"
	"github.com/curiocloud/hoptrace/internal/util/contexttime"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	// A controller compares its files with the manifest every repairIntervalCount intervals.
	repairIntervalCount = 3
	// A scrub verifies every local copy, at the start and then after each pause.
	scrubBytesPerSecond = 16 << 20
	scrubPause          = 6 * time.Hour
)

// copyStatus is the result of comparing this controller's files with the manifest.
type copyStatus struct {
	missingCount int
	// overdueCount leaves out the segments that are lost, and those that were listed after the previous comparison. The
	// latter are on a majority of the other disks.
	overdueCount int
	// recentCount is the number of the latter, which are overdue from recentDeadline on: after a pause they may be many.
	recentCount    int
	recentDeadline time.Time
	// copiedPosition is nil with a bucket. Otherwise this controller has had every segment before it that has a copy.
	copiedPosition *uint64
}

// repairer is the only writer of Archive.copies, as uploader is with a bucket.
type repairer struct {
	*Archive
	replicated *objects.Replicated
	// previous is the view of the last comparison, or nil.
	previous *view
	// salvagedNames has the segments with a lost block whose other blocks have been copied.
	salvagedNames  map[string]bool
	copiedPosition uint64
}

// runRepairs fetches the copies that this controller lacks, or uploads those that belong in the bucket.
func (a *Archive) runRepairs(ctx context.Context) {
	if replicated, isReplicated := a.config.Objects.(*objects.Replicated); isReplicated {
		worker := &repairer{Archive: a, replicated: replicated, salvagedNames: map[string]bool{}}
		a.repeat(ctx, "repair segments", repairIntervalCount*a.config.Interval, rewriteTimeout, worker.repairSegments)
	} else if a.config.EarlierCopies != nil {
		worker := &uploader{Archive: a, retryTimes: map[string]time.Time{}}
		a.repeat(ctx, "upload segments", repairIntervalCount*a.config.Interval, rewriteTimeout, worker.uploadEarlierCopies)
	}
}

func (w *repairer) repairSegments(ctx context.Context, current *view) (hasMore bool, err error) {
	missing, err := w.compareFiles(current)
	if err != nil {
		w.copies.set(nil)
		return false, err
	}
	isFirst := w.previous == nil || w.previous.head.GetArchiveId() != current.head.GetArchiveId()
	if isFirst {
		w.copiedPosition = 0
	}
	status := copyStatus{missingCount: len(missing), recentDeadline: time.Now().Add(repairIntervalCount * w.config.Interval)}
	// counters has the count of status that includes each missing segment.
	counters := map[*pb.Segment]*int{}
	for _, info := range missing {
		if !w.salvagedNames[segment.FormatName(info)] {
			if counters[info] = &status.recentCount; isFirst || w.previous.hasSegment(info) {
				counters[info] = &status.overdueCount
			}
			*counters[info]++
		}
	}
	publish := func() {
		if status.overdueCount+status.recentCount == 0 {
			w.copiedPosition = current.head.GetEndPosition()
		}
		status.copiedPosition = new(w.copiedPosition)
		w.copies.set(new(status))
	}
	w.previous = current
	publish()
	// The newest go first: they are read most, and have the fewest copies.
	for _, info := range slices.Backward(missing) {
		if ctx.Err() != nil {
			return true, nil
		}
		repairErr := w.repairSegment(ctx, current, info)
		if repairErr == nil {
			status.missingCount--
		} else if !errors.Is(repairErr, objects.ErrLost) { // useSegment logs a loss.
			err = cmp.Or(err, repairErr)
			continue
		}
		if counter := counters[info]; counter != nil {
			*counter--
		}
		publish()
	}
	return false, err
}

// checkCopies returns nil if replacing another controller's disk now would lose no segment.
func (a *Archive) checkCopies() error {
	if _, isReplicated := a.config.Objects.(*objects.Replicated); !isReplicated && a.config.EarlierCopies == nil {
		return nil
	}
	switch status, _ := a.copies.get(); {
	case status == nil:
		return fmt.Errorf("%w: controller %s has not compared its segments with the manifest yet", kv.ErrUnavailable, a.config.Name)
	case status.overdueCount > 0 && a.config.EarlierCopies != nil:
		return fmt.Errorf("%w: controller %s waits for the others to upload %d segments", kv.ErrUnavailable, a.config.Name, status.overdueCount)
	case status.overdueCount > 0 || status.recentCount > 0 && time.Now().After(status.recentDeadline):
		return fmt.Errorf("%w: controller %s is fetching the archive, with %d segments to go", kv.ErrUnavailable, a.config.Name, status.overdueCount+status.recentCount)
	}
	return nil
}

func copySegment(ctx context.Context, source segment.Source, info *pb.Segment, output io.Writer) error {
	reader, err := segment.Open(ctx, source, info)
	if err != nil {
		return err
	}
	_, err = reader.Copy(ctx, output, func(error) bool { return false })
	return err
}

// compareFiles returns the segments that lack an intact local copy.
func (w *repairer) compareFiles(current *view) (missing []*pb.Segment, err error) {
	files, err := w.replicated.Local.List()
	sizes := make(map[string]int64, len(files))
	for _, file := range files {
		sizes[file.Name] = file.Size
	}
	current.segments.Scan(func(_ uint64, info *pb.Segment) bool {
		name := segment.FormatName(info)
		if sizes[name] != info.GetSize() || w.replicated.Local.IsDamaged(name) || w.salvagedNames[name] {
			missing = append(missing, info)
		}
		return true
	})
	return missing, err
}

// repairSegment takes each block from any controller that has it intact. It returns nil if info has left the manifest.
// If it returns objects.ErrLost, the local copy has every block that can still be read.
func (w *repairer) repairSegment(ctx context.Context, current *view, info *pb.Segment) error {
	name := segment.FormatName(info)
	err := w.useSegment(ctx, current, info.GetFirstPosition(), func(reader *segment.Reader) error {
		if reader.Info().GetChecksum() != info.GetChecksum() {
			return errExpired
		}
		var lossErr error
		skipLost := func(err error) bool {
			if !errors.Is(err, objects.ErrLost) || w.salvagedNames[name] {
				return false
			}
			lossErr = err
			return true
		}
		err := w.replicated.Local.Write(name, info.GetSize(), func(file io.Writer) error {
			_, err := reader.Copy(ctx, file, skipLost)
			return err
		})
		return cmp.Or(err, lossErr)
	})
	switch {
	case err == nil:
		delete(w.salvagedNames, name)
		w.lostSegments.set(name, false)
		w.metrics.repairedSegments.Inc()
	case errors.Is(err, objects.ErrLost):
		w.salvagedNames[name] = true
	case errors.Is(err, errExpired):
		return nil
	}
	return err
}

// runScrubs finds the corrupt copies that no request reads, before their other copies fail too.
func (a *Archive) runScrubs(ctx context.Context) {
	replicated, isReplicated := a.config.Objects.(*objects.Replicated)
	for output := (pacedDiscard{ctx, rate.NewLimiter(scrubBytesPerSecond, scrubBytesPerSecond)}); isReplicated; contexttime.Sleep(ctx, scrubPause) {
		current, err := a.view.waitUntil(ctx, func(current *view) bool { return current.head != nil })
		if err != nil {
			return
		}
		for _, info := range slices.Backward(current.segments.Values()) {
			err := copySegment(ctx, replicated.Local, info, output)
			if ctx.Err() != nil {
				return
			}
			if errors.Is(err, objects.ErrLost) && !errors.Is(err, fs.ErrNotExist) { // The read has marked the copy as damaged.
				a.logger.Warn("a copy of a segment is corrupt, and is fetched again", "segment", segment.FormatName(info), "error", err)
			}
		}
	}
}

// pacedDiscard is io.Discard with a limit on its rate.
type pacedDiscard struct {
	ctx     context.Context
	limiter *rate.Limiter
}

func (d pacedDiscard) Write(content []byte) (int, error) {
	return len(content), d.limiter.WaitN(d.ctx, min(len(content), d.limiter.Burst()))
}
