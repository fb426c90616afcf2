package store

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/curiocloud/hoptrace/internal/controller/ruleowner"
	"github.com/curiocloud/hoptrace/internal/storage/store/kv"
	"github.com/curiocloud/hoptrace/internal/storage/store/layout"
	"github.com/curiocloud/hoptrace/internal/storage/store/traceid"
	"github.com/curiocloud/hoptrace/internal/storage/store/tracelog"
	"github.com/curiocloud/hoptrace/internal/verdict/commit"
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
	// PreviousState, the decoded Previous.State, and Encodings, those of Update, are optional and only save work.
	PreviousState *pb.TraceState
	Encodings     commit.Encodings
}

// SubmitUpdate applies proposal atomically if commit.Apply accepts it and the trace still has its previous version. It
// does not wait, and retries until ctx ends. A watch shows the result; handleResult, which must not block, receives nil, or any
// failure other than a changed version, unless ctx ends first. That is a *SpaceRequest if the update has to wait for
// space. The caller has checked a verdict against its evidence.
func (s *Store) SubmitUpdate(ctx context.Context, proposal Proposal, handleResult func(error)) {
	change, err := s.prepareChange(proposal)
	if err != nil {
		handleResult(err)
		return
	}
	release, err := s.reserveUpdate(ctx, change)
	if err != nil {
		handleResult(err)
		return
	}
	finish := func(_ int64, err error) {
		release()
		handleResult(err)
	}
	submit := func() {
		if request, err := s.buildWrite(ctx, change); err != nil {
			finish(0, err)
		} else {
			s.batcher.submit(ctx, request, finish)
		}
	}
	if change.needsEtcdRequest() {
		go submit() // It ends with ctx.
	} else {
		submit()
	}
}

// UpdateTrace is SubmitUpdate for a caller that follows no watch and waits. It returns the state after the attempt,
// which is nil if the trace is not active.
func (s *Store) UpdateTrace(
	ctx context.Context, tag mark.Tag, expectedVersion int64, update *pb.TraceUpdate,
) (state *pb.TraceState, version int64, applied bool, err error) {
	current, err := s.readActiveTrace(ctx, tag)
	if current != nil && current.Version == expectedVersion {
		var change *traceChange
		if change, err = s.prepareChange(Proposal{Tag: tag, Previous: current, Update: update, WriteID: rand.Uint64(), Time: time.Now()}); err == nil {
			current, applied, err = s.commitTraceChange(ctx, change)
		}
	}
	if err != nil {
		return nil, 0, false, fmt.Errorf("update trace %s: %w", traceid.Format(tag), err)
	}
	if current == nil {
		return nil, 0, applied, nil
	}
	return current.State.Decode(), current.Version, applied, nil
}

// CancelTrace sets requested_end, unless the trace is not running or is already ending.
func (s *Store) CancelTrace(ctx context.Context, tag mark.Tag) error {
	current, err := s.readActiveTrace(ctx, tag)
	for err == nil && current != nil && !current.State.GetDecided() && current.State.GetRequestedEnd() == pb.EndCause_end_cause_unspecified {
		change, state := newTraceChange(Proposal{Tag: tag, Previous: current, WriteID: rand.Uint64()}), current.State.Decode()
		state.RequestedEnd = pb.EndCause_cancel_requested
		if err := change.setState(state); err != nil {
			return err
		}
		current, _, err = s.commitTraceChange(ctx, change)
	}
	return err
}

// readActiveTrace returns nil if the trace is not active.
func (s *Store) readActiveTrace(ctx context.Context, tag mark.Tag) (*ActiveTrace, error) {
	var trace tracelog.Trace
	err := s.readCurrent(ctx, func(current *Snapshot) { trace, _ = current.table.GetTrace(tag) })
	return trace.Active, err
}

// traceChange is what a valid proposal stores.
type traceChange struct {
	tag      mark.Tag
	previous *ActiveTrace
	update   *pb.StoredUpdate
	// verdict is nil unless the proposal decides the trace.
	verdict *pb.StoredVerdict
	// decided is that verdict, and request is the result of getLoggedRequest.
	decided *pb.Verdict
	request []byte
}

// needsEtcdRequest reports whether buildWrite writes parts of the evidence, or reads the request or the inventory.
func (c *traceChange) needsEtcdRequest() bool {
	return c.verdict != nil && (len(c.verdict.GetEvidence()) > maxEvidencePartBytes || c.request == nil || ruleowner.HasRefusedPacket(c.decided))
}

func newTraceChange(proposal Proposal) *traceChange {
	previous := proposal.Previous
	return &traceChange{tag: proposal.Tag, previous: previous, update: &pb.StoredUpdate{
		Tag: uint64(proposal.Tag), ExpectedVersion: previous.Version, ExpectedWriteId: previous.WriteID, WriteId: proposal.WriteID,
		LateRecordCount: previous.LateRecordCount, AttachmentCount: previous.AttachmentCount,
	}}
}

// setState makes the update create a version with state, even if that is empty.
func (c *traceChange) setState(state *pb.TraceState) (err error) {
	if c.update.State, err = (proto.MarshalOptions{}).MarshalAppend([]byte{}, state); err != nil {
		return fmt.Errorf("%w: state: %w", ErrInvalidUpdate, err)
	}
	return nil
}

func (c *traceChange) addValue(key string, value []byte) {
	c.update.Values = append(c.update.Values, &pb.BackupValue{Key: []byte(key), Value: value})
}

func (s *Store) prepareChange(proposal Proposal) (*traceChange, error) {
	previous, update := proposal.Previous, proposal.Update
	if proposal.PreviousState == nil {
		proposal.PreviousState = previous.State.Decode()
	}
	state, err := commit.Apply(previous.GetPlanWithoutHints(), proposal.PreviousState, update)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidUpdate, err)
	}
	change := newTraceChange(proposal)
	if update.GetFinished() {
		change.update.Finished = true
	} else if err := change.setState(state); err != nil {
		return nil, err
	}
	if state.GetDecided() && !previous.State.GetDecided() {
		verdict, verdictErr := compressPart(update.GetVerdict(), proposal.Encodings.Verdict)
		evidence, evidenceErr := compressPart(update.GetEvidence(), proposal.Encodings.Evidence)
		if err := errors.Join(verdictErr, evidenceErr); err != nil {
			return nil, fmt.Errorf("%w: verdict or evidence: %w", ErrInvalidUpdate, err)
		}
		change.verdict = &pb.StoredVerdict{VerdictTime: timestamppb.New(proposal.Time), Verdict: verdict, Evidence: evidence}
		change.decided, change.request = update.GetVerdict(), s.getLoggedRequest(proposal.Tag)
	}
	if len(update.GetLateRecords()) > 0 {
		compressed, err := layout.CompressMessage(&pb.StoredLateRecords{LateRecords: update.GetLateRecords()})
		if err != nil {
			return nil, fmt.Errorf("%w: late_records: %w", ErrInvalidUpdate, err)
		}
		change.update.AttachmentCount++
		for _, late := range update.GetLateRecords() {
			change.update.LateRecordCount += uint32(len(late.GetBatch().GetSequenceDeltas()))
		}
		change.addValue(layout.FormatLateKey(proposal.Tag, change.update.AttachmentCount, change.update.LateRecordCount), compressed)
	}
	return change, nil
}

// compressPart is layout.CompressMessage for a message whose encoding is known, unless encoded is nil.
func compressPart(message proto.Message, encoded []byte) ([]byte, error) {
	if encoded == nil {
		return layout.CompressMessage(message)
	}
	return layout.CompressEncoded(encoded), nil
}

func newUpdateWrite(update *pb.StoredUpdate, priority priority) (*write, error) {
	return newWrite(&pb.StoredCommand{Content: &pb.StoredCommand_Update{Update: update}}, priority)
}

// buildWrite first stores the evidence of change, if that does not fit.
func (s *Store) buildWrite(ctx context.Context, change *traceChange) (*write, error) {
	isArchivedWhole := !s.hasEarlierArchiver.Load()
	if isArchivedWhole && ruleowner.HasRefusedPacket(change.decided) {
		change.verdict.RuleOwners = s.findRuleOwners(ctx, change)
	}
	if isArchivedWhole && change.verdict != nil {
		if err := s.completeVerdict(ctx, change); err != nil {
			return nil, err
		}
	}
	if change.verdict != nil {
		if err := s.storeEvidence(ctx, change.tag, change.previous, change.verdict); err != nil {
			return nil, err
		}
		change.addValue(layout.FormatTagKey(layout.VerdictPrefix, change.tag), layout.EncodeMessageBytes(change.verdict))
	}
	priority := backgroundPriority
	if !change.previous.State.GetDecided() {
		priority = updatePriority.forClass(change.previous.GetPlanWithoutHints())
	}
	request, err := newUpdateWrite(change.update, priority)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidUpdate, err)
	}
	// A checkpoint writes the state together with the plan.
	if byteCount := len(request.encoded) + len(change.previous.EncodedPlan); byteCount > kv.MaxWriteBytes {
		return nil, fmt.Errorf("%w: it has %d bytes after compression, expected at most %d", ErrInvalidUpdate, byteCount, kv.MaxWriteBytes)
	}
	return request, nil
}

// commitTraceChange returns the trace after the attempt, which is nil if it has finished. applied may be false if another
// write has followed at once.
func (s *Store) commitTraceChange(ctx context.Context, change *traceChange) (current *ActiveTrace, applied bool, err error) {
	release, err := s.reserveUpdate(ctx, change)
	for waiting := (*SpaceRequest)(nil); errors.As(err, &waiting); {
		if err = s.WaitForSpace(ctx, waiting); err == nil {
			release, err = s.reserveUpdate(ctx, change)
		}
	}
	if err != nil {
		return nil, false, err
	}
	defer release()
	var trace tracelog.Trace
	request, err := s.buildWrite(ctx, change)
	if err == nil {
		err = s.commitWrite(ctx, request, func(snapshot *Snapshot) { trace, _ = snapshot.table.GetTrace(change.tag) })
	}
	return trace.Active, err == nil && trace.WriteID == change.update.GetWriteId(), err
}
