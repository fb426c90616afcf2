package store

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/curiocloud/hoptrace/internal/contexttime"
	"github.com/curiocloud/hoptrace/internal/store/kv"
	"github.com/curiocloud/hoptrace/internal/store/layout"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// ErrInvalidUpdate is returned by UpdateTrace for an update that would break an invariant or is too large.
var ErrInvalidUpdate = errors.New("invalid trace update")

// UpdateTrace applies update atomically if the trace is active at expectedVersion, and retries until ctx ends. It
// returns the resulting state, or with applied false the current one, which is nil if the trace is not active. That
// state may include update, if the reply to it was lost and another write followed.
//
// A verdict is stored only if the trace has none, and sets TraceState.decided. Grants must extend the stored ones,
// must not overlap, and must not sum to more than the cap.
func (s *Store) UpdateTrace(
	ctx context.Context, tag mark.Tag, expectedVersion int64, update *pb.TraceUpdate,
) (state *pb.TraceState, version int64, applied bool, err error) {
	current, applied, err := s.swapActiveValue(ctx, tag, expectedVersion, update)
	for (errors.Is(err, ErrRestoreIncomplete) || errors.Is(err, ErrUnavailable)) && !errors.Is(err, kv.ErrClosed) && contexttime.Sleep(ctx, kv.ProbeInterval) {
		current, applied, err = s.swapActiveValue(ctx, tag, expectedVersion, update)
	}
	if err != nil {
		return nil, 0, false, fmt.Errorf("update trace %s: %w", FormatTraceID(tag), err)
	}
	if current == nil {
		return nil, 0, false, nil
	}
	s.activeCache.refreshValue(tag, current)
	trace, err := current.Decode()
	if err != nil {
		return nil, 0, false, err
	}
	return trace.GetState(), current.GetVersion(), applied, nil
}

// CancelTrace sets requested_end, unless the trace is not running or is already ending.
func (s *Store) CancelTrace(ctx context.Context, tag mark.Tag) error {
	current, err := s.readActiveValue(ctx, tag)
	for err == nil && current != nil {
		var trace *pb.StoredActiveTrace
		if trace, err = current.Decode(); err != nil || trace.State.Decided || trace.State.RequestedEnd != pb.EndCause_end_cause_unspecified {
			break
		}
		trace.State.RequestedEnd = pb.EndCause_cancel_requested
		current, _, err = s.commitUpdate(ctx, tag, current, &pb.TraceUpdate{State: trace.State})
	}
	return err
}

func (s *Store) swapActiveValue(
	ctx context.Context, tag mark.Tag, expectedVersion int64, update *pb.TraceUpdate,
) (current layout.ActiveValue, applied bool, err error) {
	current = s.activeCache.getValue(tag)
	if current == nil || current.GetVersion() != expectedVersion {
		if current, err = s.readActiveValue(ctx, tag); current == nil || current.GetVersion() != expectedVersion {
			return current, false, err
		}
	}
	return s.commitUpdate(ctx, tag, current, update)
}

// commitUpdate applies update if the trace still has the value previous.
func (s *Store) commitUpdate(
	ctx context.Context, tag mark.Tag, previous layout.ActiveValue, update *pb.TraceUpdate,
) (current layout.ActiveValue, applied bool, err error) {
	trace, err := previous.Decode()
	if err != nil {
		return nil, false, err
	}
	wasDecided, previousEnd := trace.GetState().GetDecided(), trace.GetState().GetRequestedEnd()
	values, stored, err := applyUpdate(tag, trace, update)
	if err != nil {
		return nil, false, fmt.Errorf("%w: %w", ErrInvalidUpdate, err)
	}
	if stored != nil {
		if err := s.storeEvidence(ctx, tag, previous, stored); err != nil {
			return nil, false, err
		}
		values = append(values, layout.ListVerdictValues(tag, trace.GetTenant(), stored, update.GetVerdict())...)
	}
	key := layout.FormatTagKey(layout.ActivePrefix, tag)
	next, err := layout.EncodeActiveValue(previous.GetVersion()+1, trace)
	if err != nil {
		return nil, false, fmt.Errorf("%w: state: %w", ErrInvalidUpdate, err)
	}
	if !update.GetFinished() {
		values = append(values, layout.KeyValue{Key: key, Value: string(next)})
	}
	operations, byteCount := kv.NewPuts(values)
	if byteCount > kv.MaxWriteBytes {
		return nil, false, fmt.Errorf("%w: it has %d bytes after compression, expected at most %d", ErrInvalidUpdate, byteCount, kv.MaxWriteBytes)
	}
	if update.GetFinished() {
		operations = append(operations, clientv3.OpDelete(key))
	}
	request := kv.Write{
		Txn:         clientv3.OpTxn(previous.CompareUnchanged(key), operations, []clientv3.Op{clientv3.OpGet(key)}),
		ConflictKey: key, ByteCount: byteCount + min(len(previous), layout.MaxComparedValueBytes), Interval: kv.UpdateInterval,
	}
	if trace.GetState().GetRequestedEnd() != previousEnd { // Only a controller sets it, whose next batch may have creations.
		request.Interval = kv.CreateInterval
	}
	if wasDecided {
		request.MaxDelay = kv.BackgroundWriteDelay
	}
	response, err := s.Commit(ctx, request)
	if err != nil {
		return nil, false, err
	}
	if response.GetSucceeded() {
		return next, true, nil
	}
	current = kv.GetValue(response.Responses[0])
	return current, bytes.Equal(current, next), nil // Equal if another copy of this request was applied first.
}

// applyUpdate changes trace, and returns the late records and any new verdict. Invariant: decided is set in the write
// that stores the verdict and is never cleared, so the compare-and-swap on the state makes the verdict write-once.
func applyUpdate(tag mark.Tag, trace *pb.StoredActiveTrace, update *pb.TraceUpdate) (values []layout.KeyValue, stored *pb.StoredVerdict, err error) {
	previous := trace.GetState()
	trace.State = proto.CloneOf(cmp.Or(update.GetState(), previous))
	hasVerdict := previous.GetDecided() || update.GetVerdict() != nil
	switch {
	case !hasVerdict && (trace.State.GetDecided() || update.GetFinished() || len(update.GetLateRecords()) > 0):
		return nil, nil, errors.New("decided, finished or late_records is set, but the trace has no verdict")
	case previous.GetRequestedEnd() != pb.EndCause_end_cause_unspecified && trace.State.GetRequestedEnd() != previous.GetRequestedEnd():
		return nil, nil, fmt.Errorf("requested_end is %s, expected it to stay %s", trace.State.GetRequestedEnd(), previous.GetRequestedEnd())
	}
	trace.State.Decided = hasVerdict
	if err := validateGrants(previous, trace.State.GetGrants(), trace.GetPlan()); err != nil {
		return nil, nil, err
	}
	if hasVerdict && !previous.GetDecided() {
		verdict, verdictErr := layout.CompressMessage(update.GetVerdict())
		evidence, evidenceErr := layout.CompressMessage(update.GetEvidence())
		if err := errors.Join(verdictErr, evidenceErr); err != nil {
			return nil, nil, fmt.Errorf("verdict or evidence: %w", err)
		}
		stored = &pb.StoredVerdict{VerdictTime: timestamppb.Now(), Verdict: verdict, Evidence: evidence}
	}
	if len(update.GetLateRecords()) > 0 {
		compressed, err := layout.CompressMessage(&pb.StoredLateRecords{LateRecords: update.GetLateRecords()})
		if err != nil {
			return nil, nil, fmt.Errorf("late_records: %w", err)
		}
		trace.AttachmentCount++
		for _, late := range update.GetLateRecords() {
			trace.LateRecordCount += uint32(len(late.GetBatch().GetSequenceDeltas()))
		}
		values = append(values, layout.KeyValue{Key: layout.FormatLateKey(tag, trace.AttachmentCount, trace.LateRecordCount), Value: string(compressed)})
	}
	return values, stored, nil
}

// validateGrants checks that grants keep every packet ID of previous with its origin and epoch.
func validateGrants(previous *pb.TraceState, grants []*pb.Grant, encodedPlan []byte) error {
	getStart := func(grant *pb.Grant) uint64 { return uint64(grant.GetPacketIds().GetFirst()) }
	getEnd := func(grant *pb.Grant) uint64 { return getStart(grant) + uint64(grant.GetPacketIds().GetCount()) }
	grants = slices.DeleteFunc(slices.Clone(grants), func(grant *pb.Grant) bool { return getStart(grant) == getEnd(grant) })
	slices.SortFunc(grants, func(a, b *pb.Grant) int { return cmp.Compare(getStart(a), getStart(b)) })
	var grantedCount, previousCount, usedEnd uint64
	for _, grant := range grants {
		if getStart(grant) < usedEnd {
			return fmt.Errorf("packet ID %d is in two grants", getStart(grant))
		}
		usedEnd = getEnd(grant)
		grantedCount += getEnd(grant) - getStart(grant)
	}
	if usedEnd > uint64(mark.MaxPacketID)+1 {
		return fmt.Errorf("a grant has packet ID %d, expected at most %d", usedEnd-1, mark.MaxPacketID)
	}
	for _, stored := range previous.GetGrants() {
		previousCount += getEnd(stored) - getStart(stored)
		if getStart(stored) < getEnd(stored) && !slices.ContainsFunc(grants, func(grant *pb.Grant) bool {
			return grant.GetOriginIndex() == stored.GetOriginIndex() && grant.GetEpoch() == stored.GetEpoch() &&
				getStart(grant) <= getStart(stored) && getEnd(stored) <= getEnd(grant)
		}) {
			return fmt.Errorf("the stored grant from packet ID %d is missing or changed", getStart(stored))
		}
	}
	if grantedCount == previousCount {
		return nil
	}
	var plan pb.TracePlan
	if err := layout.DecodeMessage(encodedPlan, &plan); err != nil {
		return err
	}
	if grantedCount > uint64(plan.GetPacketCap()) {
		return fmt.Errorf("the grants have %d packet IDs, expected at most packet_cap %d", grantedCount, plan.GetPacketCap())
	}
	// After a restore, the IDs that look free may have been granted since the backup.
	if previous.GetDecided() || previous.GetRequestedEnd() == pb.EndCause_restored_from_backup {
		return fmt.Errorf("%d packet IDs are granted after the verdict or a restore", grantedCount-previousCount)
	}
	return nil
}
