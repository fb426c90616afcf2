package archive

import (
	"cmp"
	"context"
	"errors"

	"github.com/curiocloud/hoptrace/internal/storage/archive/index"
	"github.com/curiocloud/hoptrace/internal/storage/store"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// CreateTrace is store.Store.CreateTrace that also knows the idempotency keys of archived traces.
func (a *Archive) CreateTrace(ctx context.Context, reserved store.ReservedTag, submission store.NewTrace) (trace *pb.Trace, created bool, err error) {
	// The first view may be stale, which costs a second attempt: the creation is conditional on what the index had.
	current, err := a.waitForRevision(ctx, 0)
	for isRetry, isInventoryStale := false, false; err == nil; isRetry = true {
		var own, known *index.Entry
		var state *pb.IndexState
		var damagedRequestCount uint64
		if current, state, err = a.readIndex(ctx, current, func(indexed *index.View) error {
			if isRetry { // A copy of the last attempt may have created the trace, which has been archived since.
				own = indexed.FindTag(uint64(reserved.Tag))
			}
			if known = own; known == nil && submission.Idempotency.KeyHash() != nil {
				known = indexed.FindIdempotencyKey(submission.Idempotency.KeyHash())
				if !submission.Idempotency.IsUnused {
					damagedRequestCount = current.damagedRequestCount + indexed.CountDamagedRequests()
				}
			}
			return nil
		}); err != nil {
			break
		}
		if known != nil {
			if trace, err = a.readKnownTrace(ctx, current, *known, submission.Idempotency); !errors.Is(err, store.ErrNotFound) {
				return trace, own != nil && err == nil, err
			}
		}
		if idempotency := submission.Idempotency; idempotency.KeyHash() != nil && !idempotency.IsUnused && a.checkKeysKnown(current, state, damagedRequestCount) != nil {
			if trace, err = a.FindTrace(ctx, idempotency); !errors.Is(err, store.ErrNotFound) {
				return trace, trace.GetTag() == uint64(reserved.Tag), err
			}
		}
		if isInventoryStale {
			return nil, false, store.ErrInventoryChanged
		}
		submission.Fence = &store.Fence{ArchiveID: state.GetArchiveId(), EndPosition: state.GetEndPosition()}
		trace, created, err = a.store.CreateTrace(ctx, reserved, submission)
		if errors.Is(err, store.ErrSubmissionClosed) { // The key may have been archived before the submission was closed.
			if trace, findErr := a.findArchivedTrace(ctx, submission.Idempotency); !errors.Is(findErr, store.ErrNotFound) {
				return trace, false, findErr
			}
		}
		if !errors.Is(err, store.ErrFenced) {
			return trace, created, err
		}
		isInventoryStale = errors.Is(err, store.ErrInventoryChanged)
		current, err = a.readView(ctx)
	}
	return nil, false, err
}

// FindTrace is store.Store.FindTrace for all traces.
func (a *Archive) FindTrace(ctx context.Context, idempotency store.Idempotency) (*pb.Trace, error) {
	if current := a.getRecentView(); current != nil {
		if trace, err := a.findIndexedTrace(ctx, current, idempotency); err == nil {
			return trace, nil
		}
	}
	if trace, err := a.store.FindTrace(ctx, idempotency); !errors.Is(err, store.ErrNotFound) {
		return trace, err
	}
	return a.findArchivedTrace(ctx, idempotency)
}

// CloseSubmission is store.Store.CloseSubmission for all traces.
func (a *Archive) CloseSubmission(ctx context.Context, idempotency store.Idempotency) (*pb.Trace, error) {
	if trace, err := a.store.CloseSubmission(ctx, idempotency); !errors.Is(err, store.ErrNotFound) {
		return trace, err
	}
	return a.findArchivedTrace(ctx, idempotency)
}

// findArchivedTrace follows a request that did not find the key of idempotency in etcd.
func (a *Archive) findArchivedTrace(ctx context.Context, idempotency store.Idempotency) (*pb.Trace, error) {
	if idempotency.KeyHash() == nil {
		return nil, store.ErrNotFound
	}
	current, err := a.readView(ctx)
	if err != nil {
		return nil, err
	}
	return a.findIndexedTrace(ctx, current, idempotency)
}

func (a *Archive) findIndexedTrace(ctx context.Context, current *view, idempotency store.Idempotency) (*pb.Trace, error) {
	var entry *index.Entry
	damagedRequestCount := current.damagedRequestCount
	current, state, err := a.readIndex(ctx, current, func(indexed *index.View) error {
		entry = indexed.FindIdempotencyKey(idempotency.KeyHash())
		damagedRequestCount += indexed.CountDamagedRequests()
		return nil
	})
	if err != nil {
		return nil, err
	}
	if entry != nil {
		if trace, err := a.readKnownTrace(ctx, current, *entry, idempotency); !errors.Is(err, store.ErrNotFound) {
			return trace, err
		}
	}
	return nil, cmp.Or(a.checkKeysKnown(current, state, damagedRequestCount), store.ErrNotFound)
}

func (a *Archive) readKnownTrace(ctx context.Context, current *view, entry index.Entry, idempotency store.Idempotency) (*pb.Trace, error) {
	record, err := a.readRecord(ctx, current, entry, false)
	if errors.Is(err, errExpired) {
		return nil, store.ErrNotFound
	}
	if err != nil {
		return nil, err
	}
	return idempotency.DecodeMatching(record)
}
