package archive

import (
	"context"

	"github.com/curiocloud/hoptrace/internal/storage/archive/objects"
	"github.com/curiocloud/hoptrace/internal/storage/archive/segment"
)

// checkAbsentSegments reads each segment of current that files, a later listing of the bucket, lacks or has with another
// size. That reports its loss, or starts its rebuild, before a request needs it.
func (a *Archive) checkAbsentSegments(ctx context.Context, current *view, files []objects.Object) {
	if a.checkOtherBuckets(current.head) != nil { // runBucketComparisons counts the absent segments.
		return
	}
	sizes := make(map[string]int64, len(files))
	for _, file := range files {
		sizes[file.Name] = file.Size
	}
	for _, info := range current.segments.Values() {
		if sizes[segment.FormatName(info)] == info.GetSize() || a.lostSegments.has(info) || ctx.Err() != nil {
			continue
		}
		// useSegment records a loss. After any other error, the next sweep repeats the read.
		_ = a.useSegment(ctx, current, info.GetFirstPosition(), func(reader *segment.Reader) error {
			_, err := segment.Open(ctx, lossRecorder{a}, reader.Info()) // reader may be from the cache.
			return err
		})
	}
}
