package store

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"

	"github.com/curiocloud/hoptrace/internal/storage/store/layout"
	"github.com/curiocloud/hoptrace/internal/storage/store/tracelog"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// ErrFenced is returned by CreateTrace if the trace, or one with its idempotency key, may have left etcd for a part of the
// archive beyond NewTrace.Fence.
var ErrFenced = errors.New("the archive has advanced")

// ErrInventoryChanged accompanies ErrFenced if the inventory no longer has NewTrace.InventoryRevision, so that no copy of the creation can be stored later.
var ErrInventoryChanged = errors.New("the inventory has changed")

// Fence is the part of the archive in which the caller has looked for a trace and its idempotency key.
type Fence struct{ ArchiveID, EndPosition uint64 }

// newGuard holds while no trace beyond fence has left etcd. It also keeps a late copy of a creation from bringing
// back a trace that has been archived.
func newGuard(reserved ReservedTag, fence *Fence) guard {
	switch {
	case fence == nil:
		return guard{tagSpace: reserved.space}
	case fence.ArchiveID != uint64(reserved.base):
		return guard{tagSpace: reserved.space, removedLimit: layout.EncodeUint64(0)}
	}
	return guard{tagSpace: reserved.space, removedLimit: layout.EncodeUint64(fence.EndPosition + 1)}
}

// NewTrace is a validated and resolved submission. Its strings are UTF-8.
type NewTrace struct {
	// Request has the NIC and all defaults filled in.
	Request           *pb.TraceRequest
	Tenant, Submitter string
	Inbound           bool
	Idempotency       Idempotency
	// Plan has everything but the tag.
	Plan *pb.TracePlan
	// Fence is nil only for a store without an archive.
	Fence *Fence
	// InventoryRevision is the UnconfirmedRevision of the inventory from which Plan was resolved.
	InventoryRevision int64
}

// BuildStored returns the part of the trace that never changes.
func (n NewTrace) BuildStored() *pb.StoredTrace {
	return &pb.StoredTrace{
		Request: n.Request, Tenant: n.Tenant, Submitter: n.Submitter, Inbound: n.Inbound,
		SubmitTime: n.Plan.GetSubmitTime(), IdempotencyHash: n.Idempotency.keyHash, RequestHash: n.Idempotency.requestHash,
	}
}

// CreateTrace stores submission under reserved, and returns after it is durable. If the idempotency key is known, it
// returns that trace instead, with created false.
func (s *Store) CreateTrace(ctx context.Context, reserved ReservedTag, submission NewTrace) (trace *pb.Trace, created bool, err error) {
	tag := reserved.Tag
	submission.Plan.Tag = uint64(tag)
	stored := submission.BuildStored()
	stored.IdSuffix = uint32(reserved.idSuffix)
	creation := &pb.StoredCreation{
		Tag: uint64(tag), Trace: layout.EncodeMessageBytes(stored), WriteId: rand.Uint64(),
		Active:          &pb.StoredActiveTrace{Plan: layout.EncodeMessageBytes(submission.Plan), Tenant: submission.Tenant, Submitter: submission.Submitter},
		IdempotencyHash: submission.Idempotency.keyHash, SubmissionId: submission.Idempotency.SubmissionID,
	}
	request, err := newWrite(&pb.StoredCommand{Content: &pb.StoredCommand_Creation{Creation: creation}}, creationPriority.forClass(submission.Plan))
	if err != nil {
		return nil, false, fmt.Errorf("create trace: %w", err)
	}
	request.guard = newGuard(reserved, submission.Fence)
	request.guard.inventoryRevision = submission.InventoryRevision
	var own tracelog.Trace
	if err := s.commitWrite(ctx, request, func(current *Snapshot) { own, created = current.table.GetTrace(tag) }); err != nil {
		return nil, false, fmt.Errorf("create trace: %w", err)
	}
	if created && own.WriteID == creation.GetWriteId() {
		return convertTrace(tag, stored), true, nil
	}
	if created {
		return s.explainCreation(ctx, reserved, submission.Idempotency)
	}
	// This read precedes the search for the trace, which is then final if the inventory has changed.
	isStale, err := s.hasInventoryChanged(ctx, submission.InventoryRevision)
	if err != nil {
		return nil, false, fmt.Errorf("create trace: %w", err)
	}
	if trace, created, err = s.explainCreation(ctx, reserved, submission.Idempotency); isStale && errors.Is(err, ErrFenced) {
		err = errors.Join(err, ErrInventoryChanged)
	}
	return trace, created, err
}

// explainCreation follows a creation that was rejected, or whose trace has changed since.
func (s *Store) explainCreation(ctx context.Context, reserved ReservedTag, idempotency Idempotency) (trace *pb.Trace, created bool, err error) {
	if trace, err = s.GetTrace(ctx, reserved.Tag, false); !errors.Is(err, ErrNotFound) {
		return trace, err == nil, err
	}
	if trace, err = s.FindTrace(ctx, idempotency); !errors.Is(err, ErrNotFound) {
		return trace, false, err
	}
	var isRestored, isClosed bool
	err = s.replica.read(ctx, version{}, func(current *Snapshot) {
		isRestored, isClosed = current.tagSpace != reserved.space, current.table.IsClosed(idempotency.keyHash, idempotency.SubmissionID)
	})
	switch {
	case err != nil:
		return nil, false, err
	case isRestored:
		s.DiscardTagBlock(ctx)
		return nil, false, fmt.Errorf("%w: it was restored while the trace was being created", ErrUnavailable)
	case isClosed:
		return nil, false, ErrSubmissionClosed
	}
	return nil, false, ErrFenced
}

// commitWrite appends request to the log, and calls use as replica.read does, once that has been applied or its guard has failed.
func (s *Store) commitWrite(ctx context.Context, request *write, use func(*Snapshot)) error {
	revision, err := s.batcher.commit(ctx, request)
	if err != nil {
		return err
	}
	return s.replica.read(ctx, version{revision: revision}, use)
}

// GetTrace is a linearizable read of a trace that has not been archived. It leaves summary and next_step empty.
func (s *Store) GetTrace(ctx context.Context, tag mark.Tag, includeEvidence bool) (*pb.Trace, error) {
	current, err := s.readVersion(ctx)
	if err != nil {
		return nil, err
	}
	record, err := s.readRecord(ctx, current, tag, includeEvidence)
	if err != nil {
		return nil, err
	}
	return record.DecodeForCall(ctx)
}
