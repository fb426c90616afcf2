package archive

import (
	"bytes"
	"context"
	"errors"

	"github.com/curiocloud/hoptrace/internal/archive/objects"
	"github.com/curiocloud/hoptrace/internal/archive/segment"
)

// maintainBucket uploads the local segments, and removes the objects that the manifest no longer lists.
func (a *Archive) maintainBucket(ctx context.Context, current *view) (hasMore bool, err error) {
	if err := a.uploadEarlierCopies(ctx, current); err != nil {
		return false, err
	}
	if a.isUploading.Store(false); !a.isArchiver(current) {
		return false, nil
	}
	return false, a.config.Objects.Sweep(ctx, current.isGarbage)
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
