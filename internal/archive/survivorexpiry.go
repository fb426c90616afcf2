package archive

import (
	"context"
	"errors"
	"io"
	"time"

	"github.com/curiocloud/hoptrace/internal/archive/objects"
	"github.com/curiocloud/hoptrace/internal/archive/segment"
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
}

// runSurvivorExpiry expires the files of a bucket only while this controller is the archiver.
func (a *Archive) runSurvivorExpiry(ctx context.Context, location fileLocation) {
	worker := &survivorExpirer{Archive: a, fileLocation: location, isSettled: map[string]bool{}}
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
	// The files of other archives have no trace that is younger than this archive. Their own times are of another clock.
	age, startTime := e.clock.GetLatest()-current.head.GetStartTime(), time.Now()
	isExpired := map[string]bool{}
	for _, file := range files {
		switch {
		case !current.isOfOtherArchive(file.Name):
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
