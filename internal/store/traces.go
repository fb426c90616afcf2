package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/curiocloud/hoptrace/internal/store/kv"
	"github.com/curiocloud/hoptrace/internal/store/layout"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// readsPerTrace is the number of operations in newTraceReads.
const readsPerTrace = 4

// NewTrace is a validated and resolved submission. Its strings are UTF-8.
type NewTrace struct {
	// Request has the NIC and all defaults filled in.
	Request           *pb.TraceRequest
	Tenant, Submitter string
	Inbound           bool
	Idempotency       Idempotency
	// Plan has everything but the tag.
	Plan *pb.TracePlan
}

// CreateTrace stores submission under reserved, and returns after it is durable. If the idempotency key is known, it
// returns that trace instead, with created false.
func (s *Store) CreateTrace(ctx context.Context, reserved ReservedTag, submission NewTrace) (trace *pb.Trace, created bool, err error) {
	tag := reserved.Tag
	submission.Plan.Tag = uint64(tag)
	stored := &pb.StoredTrace{
		Request: submission.Request, Tenant: submission.Tenant, Submitter: submission.Submitter, Inbound: submission.Inbound,
		SubmitTime: submission.Plan.GetSubmitTime(), IdempotencyHash: submission.Idempotency.keyHash, RequestHash: submission.Idempotency.requestHash,
	}
	active, err := layout.EncodeActiveValue(1, &pb.StoredActiveTrace{Plan: []byte(layout.EncodeMessage(submission.Plan)), Tenant: submission.Tenant, Submitter: submission.Submitter})
	if err != nil {
		return nil, false, fmt.Errorf("create trace: %w", err)
	}
	operations, byteCount := kv.NewPuts(append(layout.ListTraceValues(tag, stored), layout.KeyValue{Key: layout.FormatTagKey(layout.ActivePrefix, tag), Value: string(active)}))
	traceKey := layout.FormatTagKey(layout.TracePrefix, tag)
	conflictKey, fallbacks := traceKey, []clientv3.Op{clientv3.OpGet(traceKey)}
	if stored.IdempotencyHash != nil {
		conflictKey = submission.Idempotency.formatKey()
	}
	conditions := []clientv3.Cmp{kv.CompareAbsent(conflictKey), kv.CompareValue(layout.TagSpaceKey, reserved.space)}
	if submission.Idempotency.SubmissionID != 0 {
		closedKey := submission.Idempotency.formatClosedKey()
		conditions, fallbacks = append(conditions, kv.CompareAbsent(closedKey)), append(fallbacks, clientv3.OpGet(closedKey))
	}
	response, err := s.Commit(ctx, kv.Write{
		Txn:         clientv3.OpTxn(conditions, operations, fallbacks),
		ConflictKey: conflictKey, ByteCount: byteCount, Interval: kv.CreateInterval,
	})
	if err != nil {
		return nil, false, fmt.Errorf("create trace: %w", err)
	}
	if response.GetSucceeded() {
		return convertTrace(tag, stored), true, nil
	}
	// The trace exists if another copy of this request was applied first. It may have a verdict by now.
	if bytes.Equal(kv.GetValue(response.Responses[0]), []byte(layout.EncodeMessage(stored))) {
		trace, err = s.GetTrace(ctx, tag, false)
		return trace, err == nil, err
	}
	if trace, err = s.FindTrace(ctx, submission.Idempotency); errors.Is(err, ErrNotFound) {
		if len(fallbacks) > 1 && kv.GetKeyValue(response.Responses[1]) != nil {
			return nil, false, ErrSubmissionClosed
		}
		s.discardTagBlock(ctx)
		return nil, false, fmt.Errorf("%w: it was restored while the trace was being created", ErrUnavailable)
	}
	return trace, false, err
}

// GetTrace is a linearizable read. It leaves summary and next_step empty.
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
	trace, err := decodeTrace(tag, response.Responses)
	if err != nil || !includeEvidence {
		return trace, err
	}
	trace.Evidence, err = s.readEvidence(ctx, tag, kv.GetValue(response.Responses[1]), response.Header.Revision)
	if err != nil || len(kv.GetKeyValues(response.Responses[3])) == 0 {
		return trace, err
	}
	err = s.ScanRange(ctx, layout.NewPrefixRange(layout.FormatTagKey(layout.LatePrefix, tag)), response.Header.Revision, func(entry *mvccpb.KeyValue) error {
		var attachment pb.StoredLateRecords
		err := layout.DecompressMessage(entry.Value, &attachment)
		trace.LateRecords = append(trace.LateRecords, attachment.GetLateRecords()...)
		return err
	})
	return trace, err
}

func newTraceReads(tag mark.Tag, options ...clientv3.OpOption) []clientv3.Op {
	options = slices.Clip(options)
	return []clientv3.Op{
		clientv3.OpGet(layout.FormatTagKey(layout.TracePrefix, tag), options...),
		clientv3.OpGet(layout.FormatTagKey(layout.VerdictPrefix, tag), options...),
		clientv3.OpGet(layout.FormatTagKey(layout.ActivePrefix, tag), append(options, clientv3.WithCountOnly())...),
		layout.NewPrefixRange(layout.FormatTagKey(layout.LatePrefix, tag)).NewGet(append(options, clientv3.WithKeysOnly())...),
	}
}

// decodeTrace decodes the responses to newTraceReads.
func decodeTrace(tag mark.Tag, responses []*etcdserverpb.ResponseOp) (*pb.Trace, error) {
	if kv.GetKeyValue(responses[0]) == nil {
		return nil, fmt.Errorf("trace %s: %w", FormatTraceID(tag), ErrNotFound)
	}
	var stored pb.StoredTrace
	if err := layout.DecodeMessage(kv.GetValue(responses[0]), &stored); err != nil {
		return nil, err
	}
	trace := convertTrace(tag, &stored)
	trace.AttachmentFinished = responses[2].GetResponseRange().GetCount() == 0
	if lateKeys := kv.GetKeyValues(responses[3]); len(lateKeys) > 0 {
		trace.LateRecordCount = layout.ParseLateRecordCount(lateKeys[len(lateKeys)-1].Key)
	}
	if kv.GetKeyValue(responses[1]) == nil {
		return trace, nil
	}
	var verdict pb.StoredVerdict
	if err := layout.DecodeMessage(kv.GetValue(responses[1]), &verdict); err != nil {
		return nil, err
	}
	trace.Verdict, trace.VerdictTime = &pb.Verdict{}, verdict.GetVerdictTime()
	return trace, layout.DecompressMessage(verdict.GetVerdict(), trace.Verdict)
}

func convertTrace(tag mark.Tag, stored *pb.StoredTrace) *pb.Trace {
	return &pb.Trace{
		Id: FormatTraceID(tag), Tag: uint64(tag), Request: stored.GetRequest(), Tenant: stored.GetTenant(),
		Submitter: stored.GetSubmitter(), Inbound: stored.GetInbound(), SubmitTime: stored.GetSubmitTime(),
	}
}
