package controller

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/curiocloud/hoptrace/internal/security/auth"
	"github.com/curiocloud/hoptrace/internal/storage/store"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// CreateTrace returns after the trace is durable. It needs the tracer role.
func (c *Controller) CreateTrace(ctx context.Context, request *connect.Request[pb.CreateTraceRequest]) (*connect.Response[pb.CreateTraceResponse], error) {
	if err := c.requireAuditedRole(ctx, auth.RoleTracer, "a new trace"); err != nil {
		return nil, err
	}
	caller, _ := auth.FromContext(ctx)
	idempotency, err := parseIdempotency(caller.Name, request.Msg)
	if err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	storeContext, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	trace, isCreated, err := c.submitTrace(storeContext, caller, idempotency, request.Msg.GetRequest(), c.store.ReadInventoryOptimistically)
	if errors.Is(err, store.ErrInventoryChanged) {
		trace, isCreated, err = c.submitTrace(storeContext, caller, idempotency, request.Msg.GetRequest(), c.store.ReadSharedInventory)
	}
	// The inventory, the limits or the load may have changed since an earlier attempt was accepted. A refusal stands
	// only if the key is unknown. Looking it up first would cost every new trace a read.
	earlierAttempts := request.Msg.GetEarlierAttempts()
	if _, isRefusal := errors.AsType[*connect.Error](err); isRefusal && earlierAttempts != pb.EarlierAttempts_none_accepted {
		findTrace := c.archive.FindTrace
		if earlierAttempts == pb.EarlierAttempts_some_unanswered {
			findTrace = c.archive.CloseSubmission
		}
		if known, findErr := findTrace(storeContext, idempotency); !errors.Is(findErr, store.ErrNotFound) {
			trace, err = known, findErr
		}
	}
	if errors.Is(err, store.ErrSubmissionClosed) {
		err = newOverloadError(err, submissionRetryDelay)
	}
	if errors.Is(err, store.ErrIdempotencyConflict) {
		err = fmt.Errorf("idempotency_key is %q: %w", request.Msg.GetIdempotencyKey(), err)
	}
	if err != nil {
		return nil, c.convertError(ctx, err)
	}
	// A known idempotency key may belong to another token of the same name.
	if err := c.checkTraceTenant(ctx, trace); err != nil {
		return nil, err
	}
	c.auditTrace(ctx, auth.EventTraceCreated, trace)
	if trace, err = c.redactTrace(ctx, explainTrace(trace)); err != nil {
		return nil, err
	}
	return connect.NewResponse(&pb.CreateTraceResponse{Trace: trace, IsRepeated: !isCreated}), nil
}

func parseIdempotency(submitter string, request *pb.CreateTraceRequest) (store.Idempotency, error) {
	key, submissionID, earlierAttempts := request.GetIdempotencyKey(), request.GetSubmissionId(), request.GetEarlierAttempts()
	if err := validateText("idempotency_key", key, maxIdempotencyKeyBytes); err != nil {
		return store.Idempotency{}, err
	}
	switch _, isKnown := pb.EarlierAttempts_name[int32(earlierAttempts)]; {
	case !isKnown:
		return store.Idempotency{}, fmt.Errorf("earlier_attempts is %d, expected none_accepted or some_unanswered", earlierAttempts)
	case submissionID != 0 && key == "":
		return store.Idempotency{}, fmt.Errorf("submission_id is %d without an idempotency_key, expected both", submissionID)
	case submissionID == 0 && earlierAttempts == pb.EarlierAttempts_some_unanswered:
		return store.Idempotency{}, errors.New("earlier_attempts is some_unanswered with submission_id 0, expected the ID of those attempts")
	}
	idempotency, err := store.NewIdempotency(submitter, key, request.GetRequest())
	idempotency.SubmissionID, idempotency.IsUnused = submissionID, earlierAttempts == pb.EarlierAttempts_none_accepted
	return idempotency, err
}

// submitTrace returns a *connect.Error if it refuses the request, and store.ErrInventoryChanged if the result of readInventory was not current.
func (c *Controller) submitTrace(
	ctx context.Context, caller auth.Identity, idempotency store.Idempotency, sent *pb.TraceRequest, readInventory func(context.Context) (*store.Inventory, error),
) (_ *pb.Trace, isCreated bool, _ error) {
	limits := c.config.Limits
	request, selector, err := limits.normalizeRequest(sent)
	if err != nil {
		return nil, false, connect.NewError(connect.CodeInvalidArgument, err)
	}
	request.IsBatch = request.GetIsBatch() || caller.Class == auth.ClassBatch
	from, startTime := submitter{caller.Name, request.GetIsBatch()}, time.Now()
	if err := c.beginSubmission(from); err != nil {
		return nil, false, err
	}
	defer c.submissions.release(from)
	current, err := readInventory(ctx)
	if err != nil {
		return nil, false, err
	}
	returnBuffers := current.BorrowBuffers()
	current.RestrictToTenants(caller.Tenants)
	submission, err := limits.resolveRequest(ctx, current, request, selector)
	returnBuffers()
	if err != nil {
		return nil, false, cmp.Or(c.store.ConfirmInventory(ctx, current), err)
	}
	submission.InventoryRevision = current.UnconfirmedRevision
	admissionLimits, err := c.admitTenant(from, submission.Tenant)
	if err != nil {
		return nil, false, err
	}
	defer func() { c.submissions.endWrite(time.Now(), from, time.Since(startTime)) }()
	reserved, err := c.reserveTag(ctx)
	if err != nil {
		return nil, false, err
	}
	now, err := c.commits.GetTime(ctx)
	if err != nil {
		return nil, false, err
	}
	// The index has times in microseconds.
	submitTime := now.Add(-time.Since(reserved.Time)).Truncate(time.Microsecond)
	err = c.running.Admit(ctx, reserved.Tag, store.TraceOwner{Tenant: submission.Tenant, Submitter: caller.Name}, admissionLimits)
	if _, atLimit := errors.AsType[*store.AdmissionError](err); atLimit {
		return nil, false, c.refuseSubmission(from, err, admissionRetryDelay)
	}
	if err != nil {
		return nil, false, err
	}
	// The first check did not count the submissions that have waited together with this one, as after an outage.
	if err := c.checkQuota(from); err != nil {
		c.running.Withdraw(reserved.Tag)
		return nil, false, err
	}
	submission.Submitter, submission.Idempotency, submission.Plan.SubmitTime = caller.Name, idempotency, timestamppb.New(submitTime)
	trace, created, err := c.archive.CreateTrace(ctx, reserved, submission)
	if mayHaveWritten(err) {
		c.config.Audit.RecordUnconfirmed(ctx, auth.EventTraceCreated, slog.String("trace", reserved.FormatID()), slog.String("tenant", submission.Tenant))
	}
	if created {
		c.metrics.createdTraces.Inc()
		c.retries.noteAcceptance(time.Now())
	}
	if !created || trace.GetVerdict() != nil {
		c.running.Withdraw(reserved.Tag)
	}
	return trace, created, err
}
