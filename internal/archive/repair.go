package archive

import (
	"bytes"
	"context"
	"errors"
	"io"
	"io/fs"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/curiocloud/hoptrace/internal/archive/objects"
	"github.com/curiocloud/hoptrace/internal/archive/segment"
	"github.com/curiocloud/hoptrace/internal/contexttime"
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

// runRepairs removes the files that the manifest no longer lists, and fetches the copies that this controller lacks.
func (a *Archive) runRepairs(ctx context.Context) {
	replicated, isReplicated := a.config.Objects.(*objects.Replicated)
	if !isReplicated {
		a.repeat(ctx, "remove unused segments", bucketSweepIntervalCount*a.config.Interval, rewriteTimeout, func(ctx context.Context, current *view) (bool, error) {
			if err := a.uploadEarlierCopies(ctx, current); err != nil || !a.isArchiver(current) {
				return false, err
			}
			return false, a.config.Objects.Sweep(ctx, current.isGarbage)
		})
		return
	}
	a.repeat(ctx, "repair segments", repairIntervalCount*a.config.Interval, rewriteTimeout, func(ctx context.Context, current *view) (bool, error) {
		sweepErr := replicated.Sweep(ctx, current.isGarbage)
		missing, err := listMissingSegments(replicated.Local, current)
		if err != nil {
			return false, err
		}
		a.missingSegmentCount.Store(int64(len(missing)))
		// The newest go first: they are read most, and have the fewest copies.
		for _, info := range slices.Backward(missing) {
			if ctx.Err() != nil {
				return true, nil
			}
			if repairErr := a.repairSegment(ctx, current, replicated.Local, info); repairErr == nil {
				a.missingSegmentCount.Add(-1)
			} else if err == nil && !errors.Is(repairErr, objects.ErrLost) { // useSegment logs a loss.
				err = repairErr
			}
		}
		return false, errors.Join(sweepErr, err)
	})
}

// uploadEarlierCopies moves this controller's intact copies into the bucket, unless another controller has done so.
func (a *Archive) uploadEarlierCopies(ctx context.Context, current *view) error {
	local := a.config.EarlierCopies
	if local == nil {
		return nil
	}
	files, err := local.List()
	isUploaded := map[string]bool{}
	for index := 0; index < len(files) && err == nil; index++ {
		name := files[index].Name
		file, isValid := segment.ParseName(name)
		if !isValid || !current.hasSegment(file) {
			continue
		}
		uploaded := &segmentFile{info: current.findSegment(file.GetFirstPosition())}
		if _, err = segment.Open(ctx, a.config.Objects, uploaded.info); errors.Is(err, objects.ErrLost) {
			var content bytes.Buffer
			if err = copySegment(ctx, local, uploaded.info, &content); err == nil {
				uploaded.content = content.Bytes()
				err = uploaded.put(ctx, a.config.Objects)
			}
		}
		if isUploaded[name] = err == nil; isUploaded[name] {
			a.lostSegments.set(name, false)
		} else if errors.Is(err, objects.ErrLost) {
			err = nil
		}
	}
	return errors.Join(err, local.Sweep(func(name string) bool { return isUploaded[name] || current.isGarbage(name) }))
}

// migrationSource also reads the segments that uploadEarlierCopies has not moved yet.
type migrationSource struct{ local, bucket segment.Source }

// ReadRange tries the local copy first: it is removed only after its upload, so one of the two reads finds the file.
func (s migrationSource) ReadRange(ctx context.Context, name string, offset, size int64, verify func([]byte) error) ([]byte, error) {
	content, localErr := s.local.ReadRange(ctx, name, offset, size, verify)
	if localErr == nil {
		return content, nil
	}
	content, err := s.bucket.ReadRange(ctx, name, offset, size, verify)
	switch {
	case !errors.Is(err, objects.ErrLost):
		return content, err
	case !errors.Is(localErr, objects.ErrLost):
		return nil, localErr
	}
	return nil, errors.Join(err, localErr)
}

func copySegment(ctx context.Context, source segment.Source, info *pb.Segment, output io.Writer) error {
	reader, err := segment.Open(ctx, source, info)
	if err != nil {
		return err
	}
	return reader.Copy(ctx, output)
}

func listMissingSegments(local *objects.Directory, current *view) (missing []*pb.Segment, err error) {
	files, err := local.List()
	sizes := make(map[string]int64, len(files))
	for _, file := range files {
		sizes[file.Name] = file.Size
	}
	current.segments.Scan(func(_ uint64, info *pb.Segment) bool {
		if name := segment.FormatName(info); sizes[name] != info.GetSize() || local.IsDamaged(name) {
			missing = append(missing, info)
		}
		return true
	})
	return missing, err
}

// repairSegment takes each block from any controller that has it intact. It returns nil if info has left the manifest.
func (a *Archive) repairSegment(ctx context.Context, current *view, local *objects.Directory, info *pb.Segment) error {
	name := segment.FormatName(info)
	err := a.useSegment(ctx, current, info.GetFirstPosition(), func(reader *segment.Reader) error {
		if reader.Info().GetChecksum() != info.GetChecksum() {
			return errExpired
		}
		return local.Write(name, info.GetSize(), func(file io.Writer) error { return reader.Copy(ctx, file) })
	})
	if err == nil {
		a.lostSegments.set(name, false)
		a.metrics.repairedSegments.Inc()
	}
	if errors.Is(err, errExpired) {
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
