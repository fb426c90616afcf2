package store

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/curiocloud/hoptrace/internal/storage/store/kv"
	"github.com/curiocloud/hoptrace/internal/storage/store/layout"
	"github.com/curiocloud/hoptrace/internal/storage/store/tracelog"
	"github.com/curiocloud/hoptrace/mark"
)

// etcd counts every key of a range, whatever the limit, and blocks writes meanwhile. Scans therefore read windows of
// tags, which start narrow and widen while they are sparse. See journal/trace-listing.md.
const (
	initialWindowWidth = 4096
	windowGrowthFactor = 2
)

// Snapshot is the traces in etcd at one revision.
type Snapshot struct {
	Revision int64

	db    *kv.DB
	table *tracelog.Table
	// tagSpace is the value of layout.TagSpaceKey.
	tagSpace string
	// damageTime is when the table was loaded with a damaged key. It is zero without one.
	damageTime time.Time
}

// ReadSnapshot replays the log as it was at revision.
func (s *Store) ReadSnapshot(ctx context.Context, revision int64) (*Snapshot, error) {
	defer s.PinRevision(revision)()
	response, err := s.Read(ctx, clientv3.OpGet(layout.TagSpaceKey, kv.AtRevision(revision)...), clientv3.OpGet(layout.CheckpointKey, kv.AtRevision(revision)...))
	if err != nil {
		return nil, err
	}
	snapshot := &Snapshot{Revision: revision, db: s.DB, table: tracelog.NewTable(), tagSpace: string(kv.GetValue(response.Responses[0]))}
	loadKey := func(stored *mvccpb.KeyValue) error {
		if err := snapshot.table.LoadKey(stored); err != nil {
			s.logger.Error("a stored value is damaged", "key", fmt.Sprintf("%q", stored.Key), "error", err)
			snapshot.damageTime = time.Now()
		}
		return nil
	}
	for _, stored := range kv.GetKeyValues(response.Responses[1]) {
		_ = loadKey(stored) // It returns nil.
	}
	if err := s.ScanRange(ctx, layout.NewPrefixRange(layout.ClosedPrefix), revision, loadKey); err != nil {
		return nil, err
	}
	if err := snapshot.scanKeys(ctx, []string{layout.ActivePrefix}, loadKey); err != nil {
		return nil, err
	}
	var entries []*mvccpb.KeyValue
	if err := s.ScanRange(ctx, layout.NewPrefixRange(layout.LogPrefix), revision, func(entry *mvccpb.KeyValue) error {
		entries = append(entries, entry)
		return nil
	}); err != nil {
		return nil, err
	}
	slices.SortFunc(entries, func(a, b *mvccpb.KeyValue) int { return cmp.Compare(a.ModRevision, b.ModRevision) })
	var changes []tracelog.Change
	for _, stored := range entries {
		entry, err := s.decodeEntry(stored)
		if err != nil {
			return nil, err
		}
		changes = snapshot.table.ApplyEntry(changes[:0], entry)
	}
	return snapshot, nil
}

// decodeEntry returns ErrDamaged for an entry that a controller wrote, and so this member's disk has changed. Without it, this
// controller would contradict the others; it can serve again when they have deleted the entry. Any other value under
// layout.LogPrefix is the same on all members, and is an entry without commands.
func (s *Store) decodeEntry(stored *mvccpb.KeyValue) (tracelog.Entry, error) {
	entry, err := tracelog.DecodeEntry(stored)
	if err != nil && stored.Version == 1 && len(stored.Key) == len(layout.LogPrefix)+8 {
		return entry, fmt.Errorf("%w: key %q: %w", ErrDamaged, stored.Key, err)
	} else if err != nil {
		s.logger.Error("a stored value is damaged", "key", fmt.Sprintf("%q", stored.Key), "error", err)
	}
	return entry, nil
}

// ReadTagRanges returns the tags that the traces of s can have.
func (s *Snapshot) ReadTagRanges(ctx context.Context) (layout.TagRanges, error) {
	response, err := s.db.Read(ctx, layout.NewTagRangeReads(kv.AtRevision(s.Revision)...)...)
	if err != nil {
		return nil, err
	}
	return layout.DecodeTagRanges(response.Responses)
}

// ScanValues passes the keys under layout.TracePrefix and furtherPrefixes to visit, as if a checkpoint had emptied the
// log. Of the keys of one trace, that under layout.TracePrefix is first.
func (s *Snapshot) ScanValues(ctx context.Context, furtherPrefixes []string, visit func(*mvccpb.KeyValue) error) error {
	defer s.db.PinRevision(s.Revision)()
	storedPrefixes := slices.DeleteFunc(slices.Clone(furtherPrefixes), func(prefix string) bool { return prefix == layout.ActivePrefix })
	if err := s.scanKeys(ctx, storedPrefixes, func(stored *mvccpb.KeyValue) error {
		_, tag := layout.SplitTagKey(stored.Key)
		if trace, found := s.table.GetTrace(tag); !found || trace.FindValue(stored.Key) >= 0 {
			return nil
		}
		return visit(stored)
	}); err != nil {
		return err
	}
	for tag, trace := range s.table.ListTraces() {
		values := slices.Clip(trace.Values)
		if trace.Active != nil {
			values = append(values, tracelog.Value{Key: []byte(layout.FormatTagKey(layout.ActivePrefix, tag)), Value: trace.Active.Encode()})
		}
		for _, value := range values {
			if prefix, _ := layout.SplitTagKey(value.Key); prefix != layout.TracePrefix && !slices.Contains(furtherPrefixes, prefix) {
				continue
			}
			if err := visit(&mvccpb.KeyValue{Key: value.Key, Value: value.Value}); err != nil {
				return err
			}
		}
	}
	return nil
}

// scanKeys passes the keys under layout.TracePrefix to visit, a page at a time. Each page is followed by the keys of its
// tags under furtherPrefixes.
func (s *Snapshot) scanKeys(ctx context.Context, furtherPrefixes []string, visit func(*mvccpb.KeyValue) error) error {
	ranges, err := s.ReadTagRanges(ctx)
	if err != nil {
		return err
	}
	for _, remaining := range slices.Backward(ranges) {
		for width := mark.Tag(initialWindowWidth); remaining.Start < remaining.End; {
			window := layout.TagRange{Start: remaining.End - min(width, remaining.End-remaining.Start), End: remaining.End}
			response, err := s.db.Transact(ctx, kv.BulkRead, layout.NewTagRange(layout.TracePrefix, window).NewGet(kv.AtRevision(s.Revision, clientv3.WithLimit(kv.ScanPageSize))...))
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
				err = s.db.ScanRange(ctx, layout.NewTagRange(furtherPrefixes[index], window), s.Revision, visit)
			}
			if err != nil {
				return err
			}
			remaining.End, width = window.Start, (window.End-window.Start)*windowGrowthFactor
		}
	}
	return nil
}
