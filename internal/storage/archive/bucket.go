package archive

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/curiocloud/hoptrace/internal/storage/archive/objects"
	"github.com/curiocloud/hoptrace/internal/storage/archive/segment"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// fileSource is every location of segments that a controller can read.
type fileSource interface {
	segment.Source
	List(ctx context.Context) ([]objects.Object, error)
}

func newFileSource(config Config) fileSource {
	if config.EarlierCopies == nil {
		return config.Objects
	}
	return objects.Migrating{Bucket: config.Objects, Disks: config.EarlierCopies}
}

// getLocalDirectory returns this controller's files, or nil.
func (a *Archive) getLocalDirectory() *objects.Directory {
	if replicated, isReplicated := a.config.Objects.(*objects.Replicated); isReplicated {
		return replicated.Local
	} else if a.config.EarlierCopies != nil {
		return a.config.EarlierCopies.Local
	}
	return nil
}

// recordBucket adds this controller's bucket to head, if it has one, and reports whether that changed head.
func (a *Archive) recordBucket(head *pb.ArchiveHead) bool {
	url := a.config.Objects.Location()
	if url == objects.ControllersLocation || slices.Contains(head.GetBucketUrls(), url) {
		return false
	}
	head.BucketUrls = append(head.BucketUrls, url)
	return true
}

// checkOtherBuckets returns an error if segments may be in a bucket that this controller does not read.
func (a *Archive) checkOtherBuckets(head *pb.ArchiveHead) error {
	own := a.config.Objects.Location()
	if others := slices.DeleteFunc(slices.Clone(head.GetBucketUrls()), func(url string) bool { return url == own }); len(others) > 0 {
		return fmt.Errorf("controller %s keeps segments in %s, but the cluster has stored some in %s; give every controller the same --archive-url, and copy there any objects that it lacks",
			a.config.Name, own, strings.Join(others, " and "))
	}
	return nil
}

// checkBucketIdentity returns an error if this controller's bucket is new to the archive and has none of its segments,
// as with a mistyped prefix. No other controller could read what it stored there.
func (a *Archive) checkBucketIdentity(ctx context.Context, current *view) error {
	own, mismatch := a.config.Objects.Location(), a.checkOtherBuckets(current.head)
	if mismatch == nil || own == objects.ControllersLocation || slices.Contains(current.head.GetBucketUrls(), own) || current.segments.Len() == 0 {
		return nil
	}
	files, err := a.listFiles(ctx)
	if err != nil || current.countListed(files) > 0 {
		return err
	}
	return fmt.Errorf("%w: %w", objects.ErrUnavailable, mismatch)
}

// runBucketComparisons counts the segments that this controller's bucket lacks while the manifest has another, as after a
// copy of the objects that missed the latest ones. Only the other bucket has those, so it must not be deleted.
func (a *Archive) runBucketComparisons(ctx context.Context) {
	if a.config.Objects.Location() == objects.ControllersLocation {
		return
	}
	a.repeat(ctx, "compare the bucket with the manifest", lossRecheckIntervalCount*a.config.Interval, rewriteTimeout, func(ctx context.Context, current *view) (bool, error) {
		mismatch := a.checkOtherBuckets(current.head)
		if mismatch == nil {
			a.uncopiedSegmentCount.Store(0)
			return false, nil
		}
		files, err := a.config.Objects.List(ctx)
		if err != nil {
			return false, err
		}
		count := current.segments.Len() - current.countListed(files)
		if a.uncopiedSegmentCount.Store(uint64(count)); count > 0 {
			return false, fmt.Errorf("%d segments are missing: %w", count, mismatch)
		}
		return false, nil
	})
}

// countListed returns the number of segments of v that are among files, with their whole size.
func (v *view) countListed(files []objects.Object) int {
	isListed := map[string]bool{}
	for _, file := range files {
		if named, isValid := segment.ParseName(file.Name); isValid && v.hasSegment(named) && v.findSegment(named.GetFirstPosition()).GetSize() == file.Size {
			isListed[file.Name] = true
		}
	}
	return len(isListed)
}

// forgetOtherBuckets makes this controller's bucket the only one of the manifest, if files, its content, has every segment.
func (a *Archive) forgetOtherBuckets(ctx context.Context, files []objects.Object) error {
	own := []string{a.config.Objects.Location()}
	current, err := a.waitForRevision(ctx, 0)
	if err != nil || own[0] == objects.ControllersLocation {
		return err
	}
	_, err = a.changeManifest(ctx, current, func(current *view, head *pb.ArchiveHead) []clientv3.Op {
		if count := current.segments.Len(); slices.Equal(head.GetBucketUrls(), own) || count == 0 || current.countListed(files) < count {
			return nil
		}
		head.BucketUrls = own
		return []clientv3.Op{}
	})
	return err
}

// A controller that falls silent during its upload is waited for during silentUploaderIntervalCount intervals.
const silentUploaderIntervalCount = 60

// uploader moves this controller's copies into the bucket.
type uploader struct {
	*Archive
	// retryTimes has the segments with a lost block, which stay on the disk.
	retryTimes map[string]time.Time
}

// uploadEarlierCopies removes a copy only when all of it is intact in the bucket.
func (w *uploader) uploadEarlierCopies(ctx context.Context, current *view) (hasMore bool, err error) {
	local := w.config.EarlierCopies.Local
	files, err := local.List()
	if err != nil {
		return false, err
	}
	w.copies.set(&copyStatus{overdueCount: w.countAwaited(ctx, current, files)})
	for _, file := range files {
		named, isValid := segment.ParseName(file.Name)
		if !isValid || !current.hasSegment(named) || time.Now().Before(w.retryTimes[file.Name]) {
			continue
		}
		isIntact, uploadErr := w.uploadSegment(ctx, current, current.findSegment(named.GetFirstPosition()))
		if uploadErr == nil && !isIntact {
			w.retryTimes[file.Name] = time.Now().Add(bucketSweepIntervalCount * w.config.Interval)
		} else if uploadErr == nil {
			if uploadErr = w.commitBucket(ctx); uploadErr == nil {
				uploadErr = local.Remove([]string{file.Name})
			}
		}
		if err = cmp.Or(err, uploadErr); ctx.Err() != nil {
			return true, cmp.Or(err, ctx.Err())
		}
	}
	if err == nil {
		w.isUploading.Store(false)
	}
	return false, err
}

// countAwaited returns the number of segments that are neither among localFiles nor known to be in the bucket, while
// another controller is uploading. Replacing that one's disk could lose them.
func (w *uploader) countAwaited(ctx context.Context, current *view, localFiles []objects.Object) int {
	isAwaited := false
	for name, report := range current.nodes {
		isAwaited = isAwaited || name != w.config.Name && report.GetIsUploading() && time.Since(report.receiveTime) < silentUploaderIntervalCount*w.config.Interval
	}
	if !isAwaited || current.countListed(localFiles) == current.segments.Len() {
		return 0
	}
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	uploaded, _ := w.config.Objects.List(ctx) // After an error, none is known to be there.
	return current.segments.Len() - current.countListed(append(uploaded, localFiles...))
}

// commitBucket returns nil once the manifest has this controller's bucket.
func (a *Archive) commitBucket(ctx context.Context) error {
	current, err := a.readView(ctx)
	if err == nil {
		_, err = a.changeManifest(ctx, current, func(_ *view, head *pb.ArchiveHead) []clientv3.Op {
			if !a.recordBucket(head) {
				return nil
			}
			return []clientv3.Op{}
		})
	}
	return err
}

// uploadSegment gives the bucket each block of info of which any copy is intact, and reports whether those are all.
func (a *Archive) uploadSegment(ctx context.Context, current *view, info *pb.Segment) (isIntact bool, err error) {
	lostInBucket, err := salvageSegment(ctx, a.config.Objects, info, io.Discard)
	if err != nil || lostInBucket == 0 {
		return err == nil, err
	}
	if err := a.checkBucketIdentity(ctx, current); err != nil {
		return false, err
	}
	var content bytes.Buffer
	lostCount, err := salvageSegment(ctx, a.files, info, &content)
	// A controller whose disk cannot be read from here may be uploading the blocks that this upload would overwrite.
	if err != nil || lostCount >= lostInBucket || lostCount > 0 && a.config.IsPeerListUnknown {
		return false, err
	}
	err = (&segmentFile{info: info, content: content.Bytes()}).put(ctx, a.config.Objects)
	return err == nil && lostCount == 0, err
}

// salvageSegment writes the file of info to output, with zeros for its lostCount blocks that have no intact copy in
// source. lostCount is math.MaxInt if the directory has none.
func salvageSegment(ctx context.Context, source segment.Source, info *pb.Segment, output io.Writer) (lostCount int, err error) {
	reader, err := segment.Open(ctx, source, info)
	if err == nil {
		lostCount, err = reader.Copy(ctx, output, func(err error) bool { return errors.Is(err, objects.ErrLost) })
	}
	if errors.Is(err, objects.ErrLost) {
		return math.MaxInt, nil
	}
	return lostCount, err
}
