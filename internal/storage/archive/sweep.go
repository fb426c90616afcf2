package archive

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/internal/storage/archive/index"
	"github.com/curiocloud/hoptrace/internal/storage/archive/objects"
	"github.com/curiocloud/hoptrace/internal/storage/archive/segment"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	// Each controller sweeps its disk every diskSweepIntervalCount intervals, and the archiver a bucket every bucketSweepIntervalCount.
	diskSweepIntervalCount   = 3
	bucketSweepIntervalCount = 60
	// A file that is kept is inspected again after as long as it has been kept, and at least every maxKeptIntervalCount intervals.
	maxKeptIntervalCount = 3600
	// retiredNameCount exceeds the segments that leave the manifest between two sweeps.
	retiredNameCount = 8192
)

// fileLocation is this controller's disk or the bucket.
type fileLocation struct {
	source segment.Source
	list   func(context.Context) ([]objects.Object, error)
	sweep  func(ctx context.Context, isGarbage func(name string) bool) error
	// putSmaller stores a file that replaces a larger one.
	putSmaller putFunction
	isBucket   bool
}

func (a *Archive) listLocations() (locations []fileLocation) {
	if local := a.getLocalDirectory(); local != nil {
		alone := &objects.Replicated{Local: local, ListPeers: func() []string { return nil }}
		locations = append(locations, fileLocation{source: local, list: alone.List, sweep: alone.Sweep, putSmaller: alone.PutSmaller})
	}
	if _, isReplicated := a.config.Objects.(*objects.Replicated); !isReplicated {
		bucket := a.config.Objects
		locations = append(locations, fileLocation{source: bucket, list: bucket.List, sweep: bucket.Sweep, putSmaller: bucket.Put, isBucket: true})
	}
	return locations
}

func hasSegments(files []objects.Object) bool {
	return slices.ContainsFunc(files, func(file objects.Object) bool {
		_, isValid := segment.ParseName(file.Name)
		return isValid
	})
}

// sweeper removes the files of one location that no manifest can list, and whose traces are elsewhere or have expired.
// Any other file may be from before a rollback of the store, and have the only copy of a trace.
type sweeper struct {
	*Archive
	fileLocation
	keptFiles map[string]keptFile
}

type keptFile struct{ firstTime, inspectionTime time.Time }

func (a *Archive) runSweeps(ctx context.Context, location fileLocation) {
	worker, interval := &sweeper{Archive: a, fileLocation: location}, diskSweepIntervalCount*a.config.Interval
	unlistedBytes := &a.unlistedDiskBytes
	if location.isBucket {
		interval, unlistedBytes = bucketSweepIntervalCount*a.config.Interval, &a.unlistedBucketBytes
	}
	a.repeat(ctx, "remove unused segments", interval, rewriteTimeout, func(ctx context.Context, current *view) (bool, error) {
		if location.isBucket && !a.isArchiver(current) {
			unlistedBytes.Store(0)
			return false, nil
		}
		files, err := location.list(ctx)
		if err != nil {
			return false, err
		}
		if location.isBucket {
			err = a.forgetOtherBuckets(ctx, files)
		} else {
			a.hasNoLocalFiles.Store(!hasSegments(files))
		}
		err = errors.Join(err, worker.removeGarbage(ctx, current, files))
		var byteCount int64
		for _, file := range files {
			if _, isKept := worker.keptFiles[file.Name]; isKept || current.isOfOtherArchive(file.Name) {
				byteCount += file.Size
			}
		}
		unlistedBytes.Store(byteCount)
		if location.isBucket {
			a.checkAbsentSegments(ctx, current, files)
		}
		if bucket, isBucket := location.source.(*objects.Bucket); isBucket {
			err = errors.Join(err, bucket.EraseDeleted(ctx, current.isGarbage))
		}
		return false, err
	})
}

func (w *sweeper) removeGarbage(ctx context.Context, current *view, files []objects.Object) error {
	// The other half of the time is left for the removal.
	inspectionContext, cancel := context.WithTimeout(ctx, rewriteTimeout/2)
	defer cancel()
	isGarbage, keptFiles := map[string]bool{}, map[string]keptFile{}
	for _, file := range files {
		if !current.isGarbage(file.Name) {
			continue
		}
		kept, wasKept := w.keptFiles[file.Name]
		if !wasKept {
			kept.firstTime = time.Now()
		}
		if !time.Now().Before(kept.inspectionTime) {
			isRedundant, err := w.retiredNames.Contains(file.Name), error(nil)
			if !isRedundant {
				isRedundant, err = w.isRedundant(inspectionContext, current, file)
			}
			if isRedundant && err == nil {
				isGarbage[file.Name] = true
				continue
			}
			if err == nil {
				kept.inspectionTime = time.Now().Add(min(time.Since(kept.firstTime), maxKeptIntervalCount*w.config.Interval))
			}
		}
		keptFiles[file.Name] = kept
	}
	if w.keptFiles = keptFiles; len(isGarbage) == 0 {
		return nil
	}
	return w.sweep(ctx, func(name string) bool { return isGarbage[name] })
}

// isRedundant reports whether each readable trace of file has expired, or can be read from a segment of the manifest.
func (w *sweeper) isRedundant(ctx context.Context, current *view, file objects.Object) (bool, error) {
	reader, err := segment.OpenUnlisted(ctx, w.source, file.Name, file.Size)
	if isUnreadable(err) {
		return true, nil
	}
	if err != nil {
		return false, err
	}
	if reader.Info().GetRetentionStart() < w.computeCutoff(reader.Info(), w.config.Retention) {
		return true, nil
	}
	if _, err = scanReadableTraces(ctx, reader, func(first uint64, traces []*pb.ArchivedTrace) error {
		isArchived, err := w.hasTraces(ctx, current, first, traces)
		if !isArchived {
			return cmp.Or(err, errOtherTraces)
		}
		return nil
	}); errors.Is(err, errOtherTraces) {
		return false, nil
	}
	return err == nil, err
}

// hasExpired reports whether trace, which the archive of head lacks, is no later than those that have expired there.
func hasExpired(head *pb.ArchiveHead, trace *pb.ArchivedTrace) bool {
	return trace.GetTag() <= head.GetMaxExpiredTag() && trace.GetVerdictTime().AsTime().UnixMilli() <= head.GetExpiredTime()
}

// hasTraces reports whether each of traces has expired or is in the archive. It looks at the positions from first on, and
// uses the index only for the rest, because the index of a full disk has stopped.
func (a *Archive) hasTraces(ctx context.Context, current *view, first uint64, traces []*pb.ArchivedTrace) (bool, error) {
	listed := map[uint64]*pb.ArchivedTrace{}
	end := min(first+uint64(len(traces)), current.head.GetEndPosition())
	if err := a.scanPositions(ctx, current, first, end, func(reader *segment.Reader, first, end uint64) error {
		part, err := readTraces(ctx, reader, first, end)
		for _, trace := range part {
			listed[trace.GetTag()] = trace
		}
		return err
	}, func(_, _ uint64) error { return nil }); err != nil {
		return false, err
	}
	for _, trace := range traces {
		archived := listed[trace.GetTag()]
		if archived == nil && hasExpired(current.head, trace) {
			continue
		}
		if archived == nil {
			var entry *index.Entry
			latest, _, err := a.readIndex(ctx, current, func(indexed *index.View) error {
				entry = indexed.FindTag(trace.GetTag())
				return nil
			})
			if err != nil || entry == nil {
				return false, err
			}
			record, err := a.readRecord(ctx, latest, *entry, false)
			if err != nil {
				return false, err
			}
			archived = record.Trace
		}
		if !bytes.Equal(archived.GetTrace(), trace.GetTrace()) || !bytes.Equal(archived.GetVerdict(), trace.GetVerdict()) {
			return false, nil
		}
	}
	return true, nil
}
