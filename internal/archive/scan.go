package archive

import (
	"context"
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/curiocloud/hoptrace/internal/store/kv"
	"github.com/curiocloud/hoptrace/internal/store/layout"
	"github.com/curiocloud/hoptrace/mark"
)

// etcd counts every key of a range, whatever the limit, and blocks writes meanwhile. Scans therefore read windows of
// tags, which start narrow and widen while they are sparse. See journal/trace-listing.md.
const (
	initialWindowWidth = 4096
	windowGrowthFactor = 2
)

func readTagRanges(ctx context.Context, db *kv.DB, revision int64) (layout.TagRanges, error) {
	response, err := db.Read(ctx, layout.NewTagRangeReads(kv.AtRevision(revision)...)...)
	if err != nil {
		return nil, err
	}
	return layout.DecodeTagRanges(response.Responses)
}

// scanTraceValues passes the keys under layout.TracePrefix at revision to visit, a page at a time. Each page is followed
// by the keys of its tags under furtherPrefixes.
func scanTraceValues(ctx context.Context, db *kv.DB, revision int64, furtherPrefixes []string, visit func(*mvccpb.KeyValue) error) error {
	ranges, err := readTagRanges(ctx, db, revision)
	if err != nil {
		return err
	}
	for _, remaining := range slices.Backward(ranges) {
		for width := mark.Tag(initialWindowWidth); remaining.Start < remaining.End; {
			window := layout.TagRange{Start: remaining.End - min(width, remaining.End-remaining.Start), End: remaining.End}
			response, err := db.Transact(ctx, kv.BulkRead, layout.NewTagRange(layout.TracePrefix, window).NewGet(kv.AtRevision(revision, clientv3.WithLimit(kv.ScanPageSize))...))
			if err != nil {
				return err
			}
			traces := kv.GetKeyValues(response.Responses[0])
			if response.Responses[0].GetResponseRange().GetMore() {
				window.Start = layout.ParseTagKey(traces[len(traces)-1].Key[:len(layout.TracePrefix)+8])
			}
			for index := 0; index < len(traces) && err == nil; index++ {
				err = visit(traces[index])
			}
			for index := 0; index < len(furtherPrefixes) && len(traces) > 0 && err == nil; index++ {
				err = db.ScanRange(ctx, layout.NewTagRange(furtherPrefixes[index], window), revision, visit)
			}
			if err != nil {
				return err
			}
			remaining.End, width = window.Start, (window.End-window.Start)*windowGrowthFactor
		}
	}
	return nil
}
