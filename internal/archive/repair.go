package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/curiocloud/hoptrace/internal/archive/objects"
	"github.com/curiocloud/hoptrace/internal/archive/segment"
	"github.com/curiocloud/hoptrace/internal/contexttime"
	"github.com/curiocloud/hoptrace/internal/store/kv"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	// A controller compares its files with the manifest every repairIntervalCount intervals, and the archiver a bucket
	// every bucketSweepIntervalCount.
	repairIntervalCount      = 3
	bucketSweepIntervalCount = 60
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
}

// repairer is the only writer of Archive.copies.
type repairer struct {
	*Archive
	replicated *objects.Replicated
	// previous is the view of the last comparison, or nil.
	previous *view
	// salvagedNames has the segments with a lost block whose other blocks have been copied.
	salvagedNames map[string]bool
}

// runRepairs removes the files that the manifest no longer lists, and fetches the copies that this controller lacks.
func (a *Archive) runRepairs(ctx context.Context) {
	if replicated, isReplicated := a.config.Objects.(*objects.Replicated); isReplicated {
		worker := &repairer{Archive: a, replicated: replicated, salvagedNames: map[string]bool{}}
		a.repeat(ctx, "repair segments", repairIntervalCount*a.config.Interval, rewriteTimeout, worker.repairSegments)
	} else {
		a.repeat(ctx, "remove unused segments", bucketSweepIntervalCount*a.config.Interval, rewriteTimeout, a.maintainBucket)
	}
}

func (w *repairer) repairSegments(ctx context.Context, current *view) (hasMore bool, err error) {
	missing, unlistedNames, err := w.compareFiles(current)
	if err != nil {
		w.copies.set(nil)
		return false, err
	}
	sweepErr := w.replicated.Local.Remove(slices.DeleteFunc(unlistedNames, func(name string) bool { return !current.isGarbage(name) }))
	status, isOverdue := copyStatus{missingCount: len(missing)}, map[*pb.Segment]bool{}
	isFirst := w.previous == nil || w.previous.head.GetArchiveId() != current.head.GetArchiveId()
	for _, info := range missing {
		if (isFirst || w.previous.hasSegment(info)) && !w.salvagedNames[segment.FormatName(info)] {
			isOverdue[info] = true
		}
	}
	w.previous, status.overdueCount = current, len(isOverdue)
	w.copies.set(new(status))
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
		delete(isOverdue, info)
		status.overdueCount = len(isOverdue)
		w.copies.set(new(status))
	}
	return false, errors.Join(sweepErr, err)
}

// checkCopies returns nil if replacing another controller's disk now would lose no segment.
func (a *Archive) checkCopies() error {
	if _, isReplicated := a.config.Objects.(*objects.Replicated); !isReplicated {
		return nil
	}
	switch status, _ := a.copies.get(); {
	case status == nil:
		return fmt.Errorf("%w: controller %s has not compared its segments with the manifest yet", kv.ErrUnavailable, a.config.Name)
	case status.overdueCount > 0:
		return fmt.Errorf("%w: controller %s is fetching the archive, with %d segments to go", kv.ErrUnavailable, a.config.Name, status.overdueCount)
	}
	return nil
}

func copySegment(ctx context.Context, source segment.Source, info *pb.Segment, output io.Writer) error {
	reader, err := segment.Open(ctx, source, info)
	if err != nil {
		return err
	}
	return reader.Copy(ctx, output, func(error) bool { return false })
}

// compareFiles returns the segments that lack an intact local copy, and the names of the files that current does not list.
func (w *repairer) compareFiles(current *view) (missing []*pb.Segment, unlistedNames []string, err error) {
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
		delete(sizes, name)
		return true
	})
	return missing, slices.Collect(maps.Keys(sizes)), err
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
		err := w.replicated.Local.Write(name, info.GetSize(), func(file io.Writer) error { return reader.Copy(ctx, file, skipLost) })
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
