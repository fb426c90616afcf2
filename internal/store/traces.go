package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/curiocloud/hoptrace/internal/store/kv"
	"github.com/curiocloud/hoptrace/internal/store/layout"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// ErrFenced is returned by CreateTrace if the trace, or one with its idempotency key, may have left etcd for a part of the
// archive beyond NewTrace.Fence.
var ErrFenced = errors.New("the archive has advanced")

// Fence is the part of the archive in which the caller has looked for a trace and its idempotency key.
type Fence struct{ ArchiveID, EndPosition uint64 }

// compareRemoved holds while no trace beyond f has left etcd. It also keeps a late copy of a creation from bringing
// back a trace that has been archived.
func (f *Fence) compareRemoved(reserved ReservedTag) clientv3.Cmp {
	limit := f.EndPosition + 1
	if f.ArchiveID != uint64(reserved.base) {
		limit = 0
	}
	return clientv3.Compare(clientv3.Value(layout.RemovedPositionKey), "<", layout.EncodeUint64(limit))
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
	active, err := layout.EncodeActiveValue(1, &pb.StoredActiveTrace{Plan: []byte(layout.EncodeMessage(submission.Plan)), Tenant: submission.Tenant, Submitter: submission.Submitter})
	if err != nil {
		return nil, false, fmt.Errorf("create trace: %w", err)
	}
	operations, byteCount := kv.NewPuts(append(layout.ListTraceValues(tag, stored), layout.KeyValue{Key: layout.FormatTagKey(layout.ActivePrefix, tag), Value: string(active)}))
	traceKey := layout.FormatTagKey(layout.TracePrefix, tag)
	conflictKey, fallbacks := traceKey, []clientv3.Op{clientv3.OpGet(traceKey), clientv3.OpGet(layout.TagSpaceKey)}
	if stored.IdempotencyHash != nil {
		conflictKey = submission.Idempotency.formatKey()
	}
	// A creation that timed out is sent again although it may have been applied, so it can meet an update of its trace.
	conflictKeys := []string{conflictKey, layout.FormatTagKey(layout.ActivePrefix, tag)}
	conditions := []clientv3.Cmp{kv.CompareAbsent(conflictKey)}
	if submission.Idempotency.SubmissionID != 0 {
		closedKey := submission.Idempotency.formatClosedKey()
		conditions, fallbacks = append(conditions, kv.CompareAbsent(closedKey)), append(fallbacks, clientv3.OpGet(closedKey))
	}
	guard, guardKey := []clientv3.Cmp{kv.CompareValue(layout.TagSpaceKey, reserved.space)}, reserved.space
	if fence := submission.Fence; fence != nil {
		guard, guardKey = append(guard, fence.compareRemoved(reserved)), guardKey+layout.EncodeUint64(fence.ArchiveID)+layout.EncodeUint64(fence.EndPosition)
	}
	response, err := s.Commit(ctx, kv.Write{
		Txn: clientv3.OpTxn(conditions, operations, nil), Guard: guard, GuardKey: guardKey, ConflictKeys: conflictKeys, ByteCount: byteCount,
	})
	if err == nil && !response.GetSucceeded() { // This is rare, so only a second attempt carries the reads that tell the cause.
		response, err = s.Commit(ctx, kv.Write{
			Txn: clientv3.OpTxn(slices.Concat(conditions, guard), operations, fallbacks), ConflictKeys: conflictKeys, ByteCount: byteCount,
		})
	}
	if err != nil {
		return nil, false, fmt.Errorf("create trace: %w", err)
	}
	if response.GetSucceeded() {
		return convertTrace(tag, stored), true, nil
	}
	// The trace exists if another copy of this request was applied first. It may have a verdict by now.
	created = bytes.Equal(kv.GetValue(response.Responses[0]), []byte(layout.EncodeMessage(stored)))
	if created {
		trace, err = s.GetTrace(ctx, tag, false)
	} else {
		trace, err = s.FindTrace(ctx, submission.Idempotency)
	}
	switch {
	case !errors.Is(err, ErrNotFound):
		return trace, created && err == nil, err
	case string(kv.GetValue(response.Responses[1])) != reserved.space:
		s.DiscardTagBlock(ctx)
		return nil, false, fmt.Errorf("%w: it was restored while the trace was being created", ErrUnavailable)
	case len(fallbacks) > 2 && kv.GetKeyValue(response.Responses[2]) != nil:
		return nil, false, ErrSubmissionClosed
	}
	return nil, false, ErrFenced
}

// GetTrace is a linearizable read of a trace that has not been archived. It leaves summary and next_step empty.
func (s *Store) GetTrace(ctx context.Context, tag mark.Tag, includeEvidence bool) (*pb.Trace, error) {
	return s.readTrace(ctx, tag, includeEvidence)
}

// GetDecidedTrace is GetTrace for a trace whose verdict the watch has just reported. A verdict never changes, so the
// endpoint's own copy is returned if it has the verdict, without a quorum round.
func (s *Store) GetDecidedTrace(ctx context.Context, tag mark.Tag, includeEvidence bool) (*pb.Trace, error) {
	if trace, err := s.readTrace(ctx, tag, includeEvidence, clientv3.WithSerializable()); err == nil && trace.GetVerdict() != nil {
		return trace, nil
	}
	return s.readTrace(ctx, tag, includeEvidence)
}

func (s *Store) readTrace(ctx context.Context, tag mark.Tag, includeEvidence bool, options ...clientv3.OpOption) (*pb.Trace, error) {
	response, err := s.Read(ctx, newTraceReads(tag, options...)...)
	if err != nil {
		return nil, err
	}
	record, err := s.buildRecord(ctx, tag, response.Responses, response.Header.Revision, includeEvidence)
	if err != nil {
		return nil, err
	}
	return record.Decode()
}
