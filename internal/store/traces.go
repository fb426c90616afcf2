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
	active, err := encodeActiveValue(1, &pb.StoredActiveTrace{Plan: []byte(encodeMessage(submission.Plan)), Tenant: submission.Tenant, Submitter: submission.Submitter})
	if err != nil {
		return nil, false, fmt.Errorf("create trace: %w", err)
	}
	operations, byteCount := newPuts(append(listTraceValues(tag, stored), keyValue{formatTagKey(activePrefix, tag), string(active)}))
	traceKey := formatTagKey(tracePrefix, tag)
	conflictKey, fallbacks := traceKey, []clientv3.Op{clientv3.OpGet(traceKey)}
	if stored.IdempotencyHash != nil {
		conflictKey = submission.Idempotency.formatKey()
	}
	conditions := []clientv3.Cmp{compareAbsent(conflictKey), compareValue(tagSpaceKey, reserved.space)}
	if submission.Idempotency.SubmissionID != 0 {
		closedKey := submission.Idempotency.formatClosedKey()
		conditions, fallbacks = append(conditions, compareAbsent(closedKey)), append(fallbacks, clientv3.OpGet(closedKey))
	}
	response, err := s.batcher.commit(ctx, write{
		txn:         clientv3.OpTxn(conditions, operations, fallbacks),
		conflictKey: conflictKey, byteCount: byteCount, interval: createInterval,
	})
	if err != nil {
		return nil, false, fmt.Errorf("create trace: %w", err)
	}
	if response.GetSucceeded() {
		return convertTrace(tag, stored), true, nil
	}
	// The trace exists if another copy of this request was applied first. It may have a verdict by now.
	if bytes.Equal(getValue(response.Responses[0]), []byte(encodeMessage(stored))) {
		trace, err = s.GetTrace(ctx, tag, false)
		return trace, err == nil, err
	}
	if trace, err = s.FindTrace(ctx, submission.Idempotency); errors.Is(err, ErrNotFound) {
		if len(fallbacks) > 1 && getKeyValue(response.Responses[1]) != nil {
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
	response, err := s.read(ctx, newTraceReads(tag, options...)...)
	if err != nil {
		return nil, err
	}
	trace, err := decodeTrace(tag, response.Responses)
	if err != nil || !includeEvidence {
		return trace, err
	}
	trace.Evidence, err = s.readEvidence(ctx, tag, getValue(response.Responses[1]), response.Header.Revision)
	if err != nil || len(getKeyValues(response.Responses[3])) == 0 {
		return trace, err
	}
	err = s.scanRange(ctx, newPrefixRange(formatTagKey(latePrefix, tag)), response.Header.Revision, func(entry *mvccpb.KeyValue) error {
		var attachment pb.StoredLateRecords
		err := decompressMessage(entry.Value, &attachment)
		trace.LateRecords = append(trace.LateRecords, attachment.GetLateRecords()...)
		return err
	})
	return trace, err
}

func newTraceReads(tag mark.Tag, options ...clientv3.OpOption) []clientv3.Op {
	options = slices.Clip(options)
	return []clientv3.Op{
		clientv3.OpGet(formatTagKey(tracePrefix, tag), options...),
		clientv3.OpGet(formatTagKey(verdictPrefix, tag), options...),
		clientv3.OpGet(formatTagKey(activePrefix, tag), append(options, clientv3.WithCountOnly())...),
		newPrefixRange(formatTagKey(latePrefix, tag)).newGet(append(options, clientv3.WithKeysOnly())...),
	}
}

// decodeTrace decodes the responses to newTraceReads.
func decodeTrace(tag mark.Tag, responses []*etcdserverpb.ResponseOp) (*pb.Trace, error) {
	if getKeyValue(responses[0]) == nil {
		return nil, fmt.Errorf("trace %s: %w", FormatTraceID(tag), ErrNotFound)
	}
	var stored pb.StoredTrace
	if err := decodeMessage(getValue(responses[0]), &stored); err != nil {
		return nil, err
	}
	trace := convertTrace(tag, &stored)
	trace.AttachmentFinished = responses[2].GetResponseRange().GetCount() == 0
	if lateKeys := getKeyValues(responses[3]); len(lateKeys) > 0 {
		trace.LateRecordCount = parseLateRecordCount(lateKeys[len(lateKeys)-1].Key)
	}
	if getKeyValue(responses[1]) == nil {
		return trace, nil
	}
	var verdict pb.StoredVerdict
	if err := decodeMessage(getValue(responses[1]), &verdict); err != nil {
		return nil, err
	}
	trace.Verdict, trace.VerdictTime = &pb.Verdict{}, verdict.GetVerdictTime()
	return trace, decompressMessage(verdict.GetVerdict(), trace.Verdict)
}

func convertTrace(tag mark.Tag, stored *pb.StoredTrace) *pb.Trace {
	return &pb.Trace{
		Id: FormatTraceID(tag), Tag: uint64(tag), Request: stored.GetRequest(), Tenant: stored.GetTenant(),
		Submitter: stored.GetSubmitter(), Inbound: stored.GetInbound(), SubmitTime: stored.GetSubmitTime(),
	}
}
