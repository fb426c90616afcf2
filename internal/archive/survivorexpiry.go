package archive

import (
	"context"
	"errors"
	"time"

	"github.com/curiocloud/hoptrace/internal/archive/objects"
	"github.com/curiocloud/hoptrace/internal/archive/segment"
)

const survivorExpiryIntervalCount = 60

// survivorExpirer removes the segments of other lifetimes of the store from one location, once their retention has passed.
type survivorExpirer struct {
	*Archive
	source segment.Source
	list   func(context.Context) ([]objects.Object, error)
	sweep  func(ctx context.Context, isGarbage func(name string) bool) error
	// retentionStarts caches pb.Segment.RetentionStart by file name.
	retentionStarts map[string]int64
}

// runSurvivorExpiry expires this controller's files, and those of the bucket while it is the archiver.
func (a *Archive) runSurvivorExpiry(ctx context.Context) {
	var onDisk, inBucket *survivorExpirer
	local := a.config.EarlierCopies
	if replicated, isReplicated := a.config.Objects.(*objects.Replicated); isReplicated {
		local = replicated.Local
	} else {
		inBucket = &survivorExpirer{Archive: a, source: a.config.Objects, list: a.config.Objects.List, sweep: a.config.Objects.Sweep}
	}
	if local != nil {
		onDisk = &survivorExpirer{
			Archive: a, source: local,
			list:  func(context.Context) ([]objects.Object, error) { return local.List() },
			sweep: func(_ context.Context, isGarbage func(string) bool) error { return local.Sweep(isGarbage) },
		}
	}
	a.repeat(ctx, "expire segments from before a restore", survivorExpiryIntervalCount*a.config.Interval, rewriteTimeout, func(ctx context.Context, current *view) (_ bool, err error) {
		if onDisk != nil {
			err = onDisk.removeExpired(ctx)
		}
		if inBucket != nil && a.isArchiver(current) {
			err = errors.Join(err, inBucket.removeExpired(ctx))
		}
		return false, err
	})
}

func (e *survivorExpirer) removeExpired(ctx context.Context) error {
	files, err := e.list(ctx)
	if err != nil {
		return err
	}
	// The view is read after the list, and cannot be read during a restore. No later manifest can therefore list one
	// of files that belongs to another archive.
	current, err := e.readView(ctx)
	if err != nil {
		return err
	}
	// A store that has archived nothing may be waiting for its restore, and its retention clock may be new and wrong.
	if current.head.GetEndPosition() == 0 {
		return nil
	}
	earliestTime, latestTime, err := e.store.ReadTimeBounds(ctx)
	if err != nil {
		return err
	}
	retentionStarts, isExpired := map[string]int64{}, map[string]bool{}
	var failure error
	for _, file := range files {
		if named, isValid := segment.ParseName(file.Name); !isValid || named.GetArchiveId() == current.head.GetArchiveId() {
			continue
		}
		start, err := e.readRetentionStart(ctx, file, latestTime)
		if err != nil {
			failure = err
			continue
		}
		if retentionStarts[file.Name] = start; start < earliestTime.Add(-e.config.Retention).UnixMilli() {
			isExpired[file.Name] = true
		}
	}
	if e.retentionStarts = retentionStarts; len(isExpired) == 0 {
		return failure
	}
	return errors.Join(failure, e.sweep(ctx, func(name string) bool { return isExpired[name] }))
}

// readRetentionStart returns an upper bound for a file whose directory is damaged. now is not earlier than the true time.
func (e *survivorExpirer) readRetentionStart(ctx context.Context, file objects.Object, now time.Time) (int64, error) {
	if start, isCached := e.retentionStarts[file.Name]; isCached {
		return start, nil
	}
	reader, err := segment.OpenUnlisted(ctx, e.source, file.Name, file.Size)
	if errors.Is(err, objects.ErrLost) || errors.Is(err, segment.ErrCorrupt) {
		return now.Add(clockTolerance).UnixMilli(), nil
	}
	if err != nil {
		return 0, err
	}
	return reader.Info().GetRetentionStart(), nil
}
