package store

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

// scanTraces passes the keys under layout.TracePrefix at revision to visit, in pages and in descending order of tag. window
// holds the tags of a page, and of no other trace.
func (s *Store) scanTraces(
	ctx context.Context, ranges layout.TagRanges, revision int64, visit func(ctx context.Context, window layout.TagRange, traces []*mvccpb.KeyValue) error,
) error {
	for _, remaining := range slices.Backward(ranges) {
		for width := mark.Tag(initialWindowWidth); remaining.Start < remaining.End; {
			window := layout.TagRange{Start: remaining.End - min(width, remaining.End-remaining.Start), End: remaining.End}
			response, err := s.Transact(ctx, kv.BulkRead, layout.NewTagRange(layout.TracePrefix, window).NewGet(kv.AtRevision(revision, clientv3.WithLimit(kv.ScanPageSize))...))
			if err != nil {
				return err
			}
			traces := kv.GetKeyValues(response.Responses[0])
			if response.Responses[0].GetResponseRange().GetMore() {
				window.Start = layout.ParseTagKey(traces[len(traces)-1].Key)
			}
			if len(traces) > 0 {
				if err := visit(ctx, window, traces); err != nil {
					return err
				}
			}
			remaining.End, width = window.Start, (window.End-window.Start)*windowGrowthFactor
		}
	}
	return nil
}

// readWindow returns the values under prefix of the tags in window, at revision.
func (s *Store) readWindow(ctx context.Context, prefix string, window layout.TagRange, revision int64) (map[mark.Tag][]byte, error) {
	values := map[mark.Tag][]byte{}
	return values, s.ScanRange(ctx, layout.NewTagRange(prefix, window), revision, func(entry *mvccpb.KeyValue) error {
		values[layout.ParseTagKey(entry.Key)] = entry.Value
		return nil
	})
}
