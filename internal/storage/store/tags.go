package store

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/curiocloud/hoptrace/internal/storage/store/kv"
	"github.com/curiocloud/hoptrace/internal/storage/store/layout"
	"github.com/curiocloud/hoptrace/internal/storage/store/traceid"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	// tagBlockLifetime bounds how far the order of tags differs from the order of submissions.
	tagBlockLifetime = time.Second
	// The next block is reserved in the background once 1/tagPrefetchDivisor of a block's tags or lifetime is left, so that
	// under load no submission waits for a second commit.
	tagPrefetchDivisor = 4
)

// ReservedTag is a tag that no other trace has had or will have.
type ReservedTag struct {
	Tag mark.Tag
	// Time is during the call of ReserveTag, and within tagBlockLifetime after the orderTime of its block. Tags are
	// therefore in the order of these times within that lifetime, however long a write or its reply takes.
	Time time.Time
	// space is the value of layout.TagSpaceKey under which Tag was reserved.
	space string
	// base is the first tag of that space.
	base     mark.Tag
	idSuffix traceid.Suffix
}

// FormatID returns the ID of the trace that is created with r.
func (r ReservedTag) FormatID() string { return traceid.FormatWithSuffix(r.Tag, r.idSuffix) }

// FormatID returns the ID of the trace with tag, from memory. If the suffix is unknown, it returns the ID without one,
// which this cluster accepts too.
func (s *Store) FormatID(tag mark.Tag) string {
	var space pb.StoredTagSpace
	s.replica.readLoaded(func(current *Snapshot) {
		if layout.DecodeMessage([]byte(current.tagSpace), &space) != nil {
			space.Reset()
		}
	})
	return traceid.FormatWithSuffix(tag, layout.FindIDSuffix(&space, tag))
}

// tagBlock is the unused tags of one reservation.
type tagBlock struct {
	free     layout.TagRange
	space    string
	base     mark.Tag
	idSuffix traceid.Suffix
	// orderTime is the latest time at which this reservation, or one of lower tags, was sent. It is therefore in the
	// order of the tags, which neither the time of a request nor that of its reply is.
	orderTime time.Time
	// The block serves the calls that began until expiryTime, which is not before orderTime.
	expiryTime time.Time
}

// tagAllocator hands out a block of tags.
type tagAllocator struct {
	// prefetchRequests has the end of a block that is about to run out. It has room for one.
	prefetchRequests chan mark.Tag
	// rollbackCount is the result of CountPossibleRollbacks before the last skip.
	rollbackCount atomic.Int64

	slot          chan struct{} // Guards the fields below, also while a caller waits for a block.
	block         tagBlock
	isPrefetching bool
}

// ReserveTag returns a tag for CreateTrace.
func (s *Store) ReserveTag(ctx context.Context) (ReservedTag, error) {
	callTime := time.Now()
	release, err := kv.AcquireSlot(ctx, s.tags.slot)
	if err != nil {
		return ReservedTag{}, err
	}
	defer release()
	block := &s.tags.block
	if block.free.Start == block.free.End || callTime.After(block.expiryTime) {
		if *block, err = s.reserveBlock(ctx); err != nil {
			return ReservedTag{}, err
		}
	}
	isEnding := block.free.End-block.free.Start <= layout.TagBlockSize/tagPrefetchDivisor || time.Until(block.expiryTime) < tagBlockLifetime/tagPrefetchDivisor
	if isEnding && !s.tags.isPrefetching {
		s.tags.isPrefetching = true
		s.tags.prefetchRequests <- block.free.End
	}
	block.free.Start++
	return ReservedTag{Tag: block.free.Start - 1, Time: getLaterTime(callTime, block.orderTime), space: block.space, base: block.base, idSuffix: block.idSuffix}, nil
}

func (s *Store) runTagPrefetches(ctx context.Context) {
	for {
		var endingBlockEnd mark.Tag
		select {
		case endingBlockEnd = <-s.tags.prefetchRequests:
		case <-ctx.Done():
			return
		}
		reserveContext, cancel := context.WithTimeout(ctx, tagBlockLifetime)
		next, reserveErr := s.reserveBlock(reserveContext)
		cancel()
		release, err := kv.AcquireSlot(ctx, s.tags.slot)
		if err != nil {
			return
		}
		if s.tags.isPrefetching = false; reserveErr == nil && s.tags.block.free.End == endingBlockEnd {
			s.tags.block = next
		}
		release()
	}
}

// incrementTagCounter returns the responses to its put, to layout.NewTagRangeReads, and to an update and a read of
// layout.TagTimeKey. If the store may have been rolled back, it first skips the tags that the lost traces can have.
func (s *Store) incrementTagCounter(ctx context.Context, sendTime time.Time) (*clientv3.TxnResponse, error) {
	for {
		rollbackCount := s.CountPossibleRollbacks()
		needsSkip := rollbackCount > s.tags.rollbackCount.Load()
		// The put increments the key's version. Unlike a compare-and-swap it cannot conflict, and a repeat only skips tags.
		operations := append([]clientv3.Op{clientv3.OpPut(layout.TagCounterKey, "")}, layout.NewTagRangeReads()...)
		response, err := s.Transact(ctx, kv.InteractiveWrite, append(operations, layout.NewTagTimeUpdate(sendTime), clientv3.OpGet(layout.TagTimeKey))...)
		if err != nil {
			return nil, err
		}
		stored, stepCount := kv.GetKeyValue(response.Responses[3]), countTermSteps(response.Header)
		skip, err := layout.DecodeTagSkip(stored)
		if err != nil || !needsSkip && stepCount <= skip.VouchCount {
			return response, err
		}
		// If the comparison fails, another skip or a restore has had the same effect.
		if _, err := s.Transact(ctx, kv.InteractiveWrite, clientv3.OpTxn(
			[]clientv3.Cmp{kv.CompareUnchanged(layout.TagSkipKey, stored.GetModRevision())}, []clientv3.Op{clientv3.OpPut(layout.TagSkipKey, skip.Extend(stepCount).Encode())}, nil,
		)); err != nil {
			return nil, err
		}
		s.tags.rollbackCount.Store(rollbackCount)
	}
}

func (s *Store) reserveBlock(ctx context.Context) (tagBlock, error) {
	startTime, clusterStartTime := time.Now(), s.getClusterTime()
	response, err := s.incrementTagCounter(ctx, clusterStartTime)
	if err != nil {
		return tagBlock{}, fmt.Errorf("reserve tags: %w", err)
	}
	ranges, err := layout.DecodeTagRanges(response.Responses[1:])
	if err != nil {
		return tagBlock{}, err
	}
	used := ranges.GetCurrent()
	if used.End > mark.MaxTag {
		return tagBlock{}, fmt.Errorf("the tag counter is %d, above the maximum %d", used.End, mark.MaxTag)
	}
	// The bounds keep the time within this call if a clock has been wrong.
	latestSendTime := layout.DecodeTagTime(kv.GetValue(response.Responses[5]))
	orderTime := startTime.Add(min(max(latestSendTime.Sub(clusterStartTime), 0), time.Since(startTime)))
	return tagBlock{
		free: layout.TagRange{Start: used.End - layout.TagBlockSize, End: used.End}, space: string(kv.GetValue(response.Responses[1])),
		base: used.Start, idSuffix: used.IDSuffix, orderTime: orderTime, expiryTime: getLaterTime(orderTime, startTime.Add(tagBlockLifetime)),
	}, nil
}

func getLaterTime(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

// DiscardTagBlock makes the next ReserveTag reserve a new block.
func (s *Store) DiscardTagBlock(ctx context.Context) {
	if release, err := kv.AcquireSlot(ctx, s.tags.slot); err == nil {
		s.tags.block = tagBlock{}
		release()
	}
}
