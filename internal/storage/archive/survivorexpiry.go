package archive

import (
	"context"
	"errors"
	"io"
	"time"

	"github.com/curiocloud/hoptrace/internal/storage/archive/objects"
	"github.com/curiocloud/hoptrace/internal/storage/archive/segment"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const survivorExpiryIntervalCount = 60

// survivorExpirer removes the segments of other lifetimes of the store from one location once their retention has passed,
// and their evidence once its own has.
type survivorExpirer struct {
	*Archive
	fileLocation
	// isSettled has the files without evidence, and those that are too damaged to be rewritten.
	isSettled map[string]bool
	// retentionStarts has the value of the retention clock from which each inspected file ages.
	retentionStarts map[string]int64
}

// runSurvivorExpiry expires the files of a bucket only while this controller is the archiver.
func (a *Archive) runSurvivorExpiry(ctx context.Context, location fileLocation) {
	worker := &survivorExpirer{Archive: a, fileLocation: location, isSettled: map[string]bool{}, retentionStarts: map[string]int64{}}
	a.repeat(ctx, "expire segments from before a restore", survivorExpiryIntervalCount*a.config.Interval, rewriteTimeout, func(ctx context.Context, current *view) (bool, error) {
		if location.isBucket && !a.isArchiver(current) {
			return false, nil
		}
		return worker.removeExpired(ctx)
	})
}

func (v *view) isOfOtherArchive(name string) bool {
	named, isValid := segment.ParseName(name)
	return isValid && named.GetArchiveId() != v.head.GetArchiveId()
}

func (e *survivorExpirer) removeExpired(ctx context.Context) (hasMore bool, err error) {
	files, err := e.list(ctx)
	if err != nil {
		return false, err
	}
	// The view is read after the list, and cannot be read during a restore. No later manifest can therefore list one
	// of files that belongs to another archive.
	current, err := e.readView(ctx)
	if err != nil || current.head.StartTime == nil {
		return false, err
	}
	// The times in a file are of another clock, so it is also kept until this archive has the same age.
	now, startTime := e.clock.GetLatest(), time.Now()
	archiveAge := now - current.head.GetStartTime()
	if archiveAge <= min(e.config.Retention, e.config.EvidenceRetention).Milliseconds() {
		return false, nil
	}
	isExpired, retentionStarts := map[string]bool{}, map[string]int64{}
	defer func() { e.retentionStarts = retentionStarts }()
	for _, file := range files {
		if !current.isOfOtherArchive(file.Name) {
			continue
		}
		retentionStart, isKnown := e.retentionStarts[file.Name]
		if !isKnown {
			if hasMore || err != nil {
				continue
			}
			if retentionStart, err = e.readRetentionStart(ctx, file); err != nil {
				continue
			}
			retentionStart, hasMore = min(retentionStart, now), time.Since(startTime) > stepTimeout
		}
		retentionStarts[file.Name] = retentionStart
		switch age := min(archiveAge, now-retentionStart); {
		case age > e.config.Retention.Milliseconds():
			isExpired[file.Name] = true
		case age > e.config.EvidenceRetention.Milliseconds() && !e.isSettled[file.Name] && !hasMore && err == nil:
			isExpired[file.Name], err = e.copyWithoutEvidence(ctx, file)
			// The originals are removed soon, so that the copies need little space.
			hasMore = time.Since(startTime) > stepTimeout
		}
	}
	if len(isExpired) == 0 {
		return false, err
	}
	return hasMore, errors.Join(err, e.sweep(ctx, func(name string) bool { return isExpired[name] }))
}

// readRetentionStart returns the time of the newest trace of file, or 0 if file is damaged. The cluster that has written it may
// still run: a lost one that has started again shares its bucket with the one that its backup was restored into.
func (e *survivorExpirer) readRetentionStart(ctx context.Context, file objects.Object) (int64, error) {
	reader, err := segment.OpenUnlisted(ctx, e.source, file.Name, file.Size)
	if isUnreadable(err) {
		return 0, nil
	}
	if err != nil {
		return 0, err
	}
	return max(reader.Info().GetRetentionStart(), reader.Info().GetWallTime()), nil
}

// copyWithoutEvidence stores the traces of file under another name, if it has evidence.
func (e *survivorExpirer) copyWithoutEvidence(ctx context.Context, file objects.Object) (isCopied bool, err error) {
	reader, err := segment.OpenUnlisted(ctx, e.source, file.Name, file.Size)
	if err == nil && reader.Info().GetHasEvidence() {
		_, err = e.putSegment(ctx, requiredSpace{reader.GetSizeWithoutEvidence(), true}, func(output io.Writer) (*pb.Segment, error) {
			writer := segment.NewWriter(output)
			if err := reader.AppendStream(ctx, segment.Traces, writer); err != nil {
				return nil, err
			}
			return writer.Finish(reader.Info())
		}, e.putSmaller)
		isCopied = err == nil
	}
	if isUnreadable(err) || err == nil && !isCopied {
		e.isSettled[file.Name], err = true, nil
	}
	return isCopied, err
}
