package archive

import (
	"context"
	"errors"

	"github.com/curiocloud/hoptrace/internal/archive/objects"
	"github.com/curiocloud/hoptrace/internal/archive/segment"
)

const survivorExpiryIntervalCount = 60

// survivorExpirer removes the segments of other lifetimes of the store from one location, once their retention has passed.
type survivorExpirer struct {
	*Archive
	list  func(context.Context) ([]objects.Object, error)
	sweep func(ctx context.Context, isGarbage func(name string) bool) error
}

// runSurvivorExpiry expires this controller's files, and those of the bucket while it is the archiver.
func (a *Archive) runSurvivorExpiry(ctx context.Context) {
	var onDisk, inBucket *survivorExpirer
	local := a.config.EarlierCopies
	if replicated, isReplicated := a.config.Objects.(*objects.Replicated); isReplicated {
		local = replicated.Local
	} else {
		inBucket = &survivorExpirer{Archive: a, list: a.config.Objects.List, sweep: a.config.Objects.Sweep}
	}
	if local != nil {
		onDisk = &survivorExpirer{
			Archive: a,
			list:    func(context.Context) ([]objects.Object, error) { return local.List() },
			sweep:   func(_ context.Context, isGarbage func(string) bool) error { return local.Sweep(isGarbage) },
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
	// The files of other archives have no trace that is younger than this archive. Their own times are of another clock.
	if current.head.StartTime == nil || e.clock.GetLatest()-current.head.GetStartTime() <= e.config.Retention.Milliseconds() {
		return nil
	}
	isExpired := map[string]bool{}
	for _, file := range files {
		if named, isValid := segment.ParseName(file.Name); isValid && named.GetArchiveId() != current.head.GetArchiveId() {
			isExpired[file.Name] = true
		}
	}
	if len(isExpired) == 0 {
		return nil
	}
	return e.sweep(ctx, func(name string) bool { return isExpired[name] })
}
