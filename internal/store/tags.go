package store

import (
	"context"
	"fmt"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/curiocloud/hoptrace/internal/store/kv"
	"github.com/curiocloud/hoptrace/internal/store/layout"
	"github.com/curiocloud/hoptrace/mark"
)

// tagBlockLifetime bounds how far the order of tags differs from the order of submissions.
const tagBlockLifetime = time.Second

// ReservedTag is a tag that no other trace has had or will have.
type ReservedTag struct {
	Tag mark.Tag
	// space is the value of tagSpaceKey under which Tag was reserved.
	space string
	// base is the first tag of that space.
	base mark.Tag
}

// tagAllocator hands out a block of tags.
type tagAllocator struct {
	slot       chan struct{} // Guards the fields below, also while a block is being reserved.
	free       layout.TagRange
	space      string
	base       mark.Tag
	expiryTime time.Time
}

// ReserveTag returns a tag for CreateTrace.
func (s *Store) ReserveTag(ctx context.Context) (ReservedTag, error) {
	release, err := kv.AcquireSlot(ctx, s.tags.slot)
	if err != nil {
		return ReservedTag{}, err
	}
	defer release()
	if s.tags.free.Start == s.tags.free.End || time.Now().After(s.tags.expiryTime) {
		// The put increments the key's version. Unlike a compare-and-swap it cannot conflict, and a repeat only skips tags.
		response, err := s.Transact(ctx, kv.InteractiveWrite, append([]clientv3.Op{clientv3.OpPut(layout.TagCounterKey, "")}, layout.NewTagRangeReads()...)...)
		if err != nil {
			return ReservedTag{}, fmt.Errorf("reserve tags: %w", err)
		}
		ranges, err := layout.DecodeTagRanges(response.Responses[1:])
		if err != nil {
			return ReservedTag{}, err
		}
		end := ranges.GetCurrent().End
		if end > mark.MaxTag {
			return ReservedTag{}, fmt.Errorf("the tag counter is %d, above the maximum %d", end, mark.MaxTag)
		}
		s.tags.free = layout.TagRange{Start: end - layout.TagBlockSize, End: end}
		s.tags.space = string(kv.GetValue(response.Responses[1]))
		s.tags.base = ranges.GetCurrent().Start
		s.tags.expiryTime = time.Now().Add(tagBlockLifetime)
	}
	s.tags.free.Start++
	return ReservedTag{Tag: s.tags.free.Start - 1, space: s.tags.space, base: s.tags.base}, nil
}

// DiscardTagBlock makes the next ReserveTag reserve a new block.
func (s *Store) DiscardTagBlock(ctx context.Context) {
	if release, err := kv.AcquireSlot(ctx, s.tags.slot); err == nil {
		s.tags.free = layout.TagRange{}
		release()
	}
}
