package store

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/curiocloud/hoptrace/internal/commit"
	"github.com/curiocloud/hoptrace/internal/store/kv"
	"github.com/curiocloud/hoptrace/internal/store/layout"
	"github.com/curiocloud/hoptrace/internal/store/traceid"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// ErrInvalidUpdate is returned for an update that would break an invariant or is too large.
var ErrInvalidUpdate = errors.New("invalid trace update")

// Proposal is an update of one version of an active trace.
type Proposal struct {
	Tag      mark.Tag
	Previous *ActiveTrace
	Update   *pb.TraceUpdate
	// WriteID becomes ActiveTrace.WriteID, and Time the time of a verdict.
	WriteID uint64
	Time    time.Time
}

// SubmitUpdate applies proposal atomically if commit.Apply accepts it and the trace still has its previous version. It
// does not wait, and retries until ctx ends. A watch shows the result; handleResult, which must not block, receives nil, or any
// failure other than a changed version, unless ctx ends first. The caller has checked a verdict against its evidence.
func (s *Store) SubmitUpdate(ctx context.Context, proposal Proposal, handleResult func(error)) {
	change, err := prepareChange(proposal)
	if err != nil {
		handleResult(err)
		return
	}
	submit := func() {
		request, err := s.buildWrite(ctx, change)
		if err != nil {
			handleResult(err)
			return
		}
		s.Submit(ctx, request, func(_ *etcdserverpb.TxnResponse, err error) { handleResult(err) })
	}
	if len(change.verdict.GetEvidence()) > maxEvidencePartBytes {
		go submit() // It writes the parts first, and ends with ctx.
	} else {
		submit()
	}
}

// UpdateTrace is SubmitUpdate for a caller that follows no watch and waits. It returns the resulting state, or with
// applied false the current one, which is nil if the trace is not active.
func (s *Store) UpdateTrace(
	ctx context.Context, tag mark.Tag, expectedVersion int64, update *pb.TraceUpdate,
) (state *pb.TraceState, version int64, applied bool, err error) {
	current, err := s.readActiveTrace(ctx, tag)
	if current != nil && current.Version == expectedVersion {
		var change *traceChange
		if change, err = prepareChange(Proposal{Tag: tag, Previous: current, Update: update, WriteID: rand.Uint64(), Time: time.Now()}); err == nil {
			current, applied, err = s.commitTraceChange(ctx, change)
		}
	}
	if err != nil {
		return nil, 0, false, fmt.Errorf("update trace %s: %w", traceid.Format(tag), err)
	}
	if current == nil {
		return nil, 0, false, nil
	}
	return current.State, current.Version, applied, nil
}

// CancelTrace sets requested_end, unless the trace is not running or is already ending.
func (s *Store) CancelTrace(ctx context.Context, tag mark.Tag) error {
	current, err := s.readActiveTrace(ctx, tag)
	for err == nil && current != nil && !current.State.GetDecided() && current.State.GetRequestedEnd() == pb.EndCause_end_cause_unspecified {
		change := &traceChange{Proposal: Proposal{Tag: tag, Previous: current, WriteID: rand.Uint64()}, next: proto.CloneOf(current.Stored)}
		change.next.State.RequestedEnd = pb.EndCause_cancel_requested
		current, _, err = s.commitTraceChange(ctx, change)
	}
	return err
}

// readActiveTrace returns nil if the trace is not active.
func (s *Store) readActiveTrace(ctx context.Context, tag mark.Tag) (*ActiveTrace, error) {
	response, err := s.Read(ctx, clientv3.OpGet(layout.FormatTagKey(layout.ActivePrefix, tag)))
	if err != nil || kv.GetKeyValue(response.Responses[0]) == nil {
		return nil, err
	}
	return decodeActiveTrace(kv.GetValue(response.Responses[0]), nil)
}

// traceChange is what a valid proposal stores.
type traceChange struct {
	Proposal
	next *pb.StoredActiveTrace
	// verdict is nil unless the proposal decides the trace.
	verdict *pb.StoredVerdict
	values  []layout.KeyValue
}

func prepareChange(proposal Proposal) (*traceChange, error) {
	previous, update := proposal.Previous, proposal.Update
	state, err := commit.Apply(previous.Plan, previous.State, update)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidUpdate, err)
	}
	stored := previous.Stored
	change := &traceChange{Proposal: proposal, next: &pb.StoredActiveTrace{
		Plan: stored.GetPlan(), State: state, Tenant: stored.GetTenant(), Submitter: stored.GetSubmitter(),
		LateRecordCount: stored.GetLateRecordCount(), AttachmentCount: stored.GetAttachmentCount(),
	}}
	if state.GetDecided() && !previous.State.GetDecided() {
		verdict, verdictErr := layout.CompressMessage(update.GetVerdict())
		evidence, evidenceErr := layout.CompressMessage(update.GetEvidence())
		if err := errors.Join(verdictErr, evidenceErr); err != nil {
			return nil, fmt.Errorf("%w: verdict or evidence: %w", ErrInvalidUpdate, err)
		}
		change.verdict = &pb.StoredVerdict{VerdictTime: timestamppb.New(proposal.Time), Verdict: verdict, Evidence: evidence}
	}
	if len(update.GetLateRecords()) > 0 {
		compressed, err := layout.CompressMessage(&pb.StoredLateRecords{LateRecords: update.GetLateRecords()})
		if err != nil {
			return nil, fmt.Errorf("%w: late_records: %w", ErrInvalidUpdate, err)
		}
		change.next.AttachmentCount++
		for _, late := range update.GetLateRecords() {
			change.next.LateRecordCount += uint32(len(late.GetBatch().GetSequenceDeltas()))
		}
		key := layout.FormatLateKey(proposal.Tag, change.next.AttachmentCount, change.next.LateRecordCount)
		change.values = append(change.values, layout.KeyValue{Key: key, Value: string(compressed)})
	}
	return change, nil
}

// buildWrite returns the compare-and-swap of change. If it fails, it applies fallbacks.
func (s *Store) buildWrite(ctx context.Context, change *traceChange, fallbacks ...clientv3.Op) (kv.Write, error) {
	previous, values, key := change.Previous, change.values, layout.FormatTagKey(layout.ActivePrefix, change.Tag)
	if change.verdict != nil {
		if err := s.storeEvidence(ctx, change.Tag, previous.value, change.verdict); err != nil {
			return kv.Write{}, err
		}
		values = append(values, layout.KeyValue{Key: layout.FormatTagKey(layout.VerdictPrefix, change.Tag), Value: layout.EncodeMessage(change.verdict)})
	}
	if !change.Update.GetFinished() {
		next, err := layout.EncodeActiveValueWithID(previous.Version+1, change.WriteID, change.next)
		if err != nil {
			return kv.Write{}, fmt.Errorf("%w: state: %w", ErrInvalidUpdate, err)
		}
		values = append(values, layout.KeyValue{Key: key, Value: string(next)})
	}
	operations, byteCount := kv.NewPuts(values)
	if byteCount > kv.MaxWriteBytes {
		return kv.Write{}, fmt.Errorf("%w: it has %d bytes after compression, expected at most %d", ErrInvalidUpdate, byteCount, kv.MaxWriteBytes)
	}
	if change.Update.GetFinished() {
		operations = append(operations, clientv3.OpDelete(key))
	}
	request := kv.Write{
		Txn:          clientv3.OpTxn(previous.value.CompareUnchanged(key), operations, fallbacks),
		ConflictKeys: []string{key}, ByteCount: byteCount + min(len(previous.value), layout.MaxComparedValueBytes),
	}
	if previous.State.GetDecided() {
		request.MaxDelay = kv.BackgroundWriteDelay
	}
	return request, nil
}

// commitTraceChange returns the trace after the attempt, which is nil if another write has finished it.
func (s *Store) commitTraceChange(ctx context.Context, change *traceChange) (current *ActiveTrace, applied bool, err error) {
	request, err := s.buildWrite(ctx, change, clientv3.OpGet(layout.FormatTagKey(layout.ActivePrefix, change.Tag)))
	if err != nil {
		return nil, false, err
	}
	response, err := s.Commit(ctx, request)
	switch {
	case err != nil:
		return nil, false, err
	case response.GetSucceeded():
		return &ActiveTrace{State: change.next.GetState(), Version: change.Previous.Version + 1}, true, nil
	case kv.GetKeyValue(response.Responses[0]) == nil:
		return nil, false, nil
	}
	if current, err = decodeActiveTrace(kv.GetValue(response.Responses[0]), change.Previous); err != nil {
		return nil, false, err
	}
	return current, current.WriteID == change.WriteID, nil // Equal if another copy of this request was applied first.
}
