package controller

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"strings"
	"time"

	"connectrpc.com/connect"

	"github.com/curiocloud/hoptrace/internal/security/auth"
	"github.com/curiocloud/hoptrace/internal/storage/store"
	"github.com/curiocloud/hoptrace/internal/storage/store/traceid"
	"github.com/curiocloud/hoptrace/internal/verdict/explain"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const maxWait = 10 * time.Minute

// GetTrace is a linearizable read, which may wait for the verdict.
func (c *Controller) GetTrace(ctx context.Context, request *connect.Request[pb.GetTraceRequest]) (*connect.Response[pb.GetTraceResponse], error) {
	tag, err := c.authorizeTrace(ctx, auth.RoleViewer, request.Msg.GetId())
	if err != nil {
		return nil, err
	}
	wait, err := parseDuration("wait", request.Msg.GetWait(), 0, math.MaxInt64)
	if err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	if wait > 0 {
		release, err := c.waits.acquire(ctx, tag)
		if err != nil {
			return nil, err
		}
		defer release()
	}
	if err := c.authorizeTenant(ctx, tag); err != nil {
		return nil, err
	}
	if caller, _ := auth.FromContext(ctx); caller.Tenants == nil && hasBinaryReply(request) {
		ctx = store.WithOpaqueMessages(ctx)
	}
	trace, err := c.waitForVerdict(ctx, tag, request.Msg.GetIncludeEvidence(), min(wait, maxWait), nil)
	if err != nil {
		return nil, c.convertError(ctx, err)
	}
	if err := auth.Reauthenticate(ctx); err != nil {
		return nil, err
	}
	if trace, err = c.redactTrace(ctx, trace); err != nil {
		return nil, err
	}
	c.auditTrace(ctx, auth.EventTraceRead, trace)
	c.addNotices(trace)
	return connect.NewResponse(&pb.GetTraceResponse{Trace: trace}), nil
}

// hasBinaryReply is false for JSON, and for a call from this process.
func hasBinaryReply(request connect.AnyRequest) bool {
	contentType := request.Header().Get("Content-Type")
	return request.Peer().Protocol != "" && (contentType == "application/proto" || contentType == "application/grpc" || contentType == "application/grpc+proto")
}

// waitForVerdict returns the trace when it has a verdict, or after wait. Before it first waits it calls onRunning,
// unless that is nil.
func (c *Controller) waitForVerdict(
	ctx context.Context, tag mark.Tag, includeEvidence bool, wait time.Duration, onRunning func(*pb.Trace),
) (*pb.Trace, error) {
	readContext := store.WithCallStart(ctx, time.Now())
	subscription, unsubscribe := c.running.Subscribe(tag)
	defer unsubscribe()
	timer := time.NewTimer(wait)
	defer timer.Stop()
	// A caller that only waits for a running trace needs no read before the verdict.
	for mustRead := !subscription.WasRunning || wait == 0 || onRunning != nil; ; mustRead = true {
		if mustRead {
			trace, err := c.readTrace(readContext, tag, includeEvidence)
			if err != nil || trace.GetVerdict() != nil || wait == 0 {
				return trace, err
			}
			if onRunning != nil {
				onRunning(trace)
				onRunning = nil
			}
		}
		select {
		case <-subscription.Changed:
		case <-timer.C:
			wait, readContext = 0, ctx // An answer without a verdict holds for the end of the wait.
		case <-subscription.Outage:
			return nil, fmt.Errorf("%w: this controller has lost contact with it", store.ErrUnavailable)
		case <-c.stopped:
			return nil, connect.NewError(connect.CodeUnavailable, errors.New("the controller is stopping"))
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func (c *Controller) readTrace(ctx context.Context, tag mark.Tag, includeEvidence bool) (*pb.Trace, error) {
	ctx, finish, err := c.reads.startRead(ctx, storeTimeout)
	if err != nil {
		return nil, err
	}
	defer finish()
	trace, err := c.archive.GetTrace(ctx, tag, includeEvidence)
	if err != nil {
		return nil, err
	}
	return explainTrace(trace), nil
}

// CancelTrace returns once the request to end the trace is durable; the verdict follows. It needs the tracer role.
func (c *Controller) CancelTrace(ctx context.Context, request *connect.Request[pb.CancelTraceRequest]) (*connect.Response[pb.CancelTraceResponse], error) {
	tag, err := c.authorizeTrace(ctx, auth.RoleTracer, request.Msg.GetId())
	if err != nil {
		return nil, err
	}
	if err := c.authorizeTenant(ctx, tag); err != nil {
		return nil, err
	}
	storeContext, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	if err := c.store.CancelTrace(storeContext, tag); err != nil {
		if mayHaveWritten(err) {
			c.config.Audit.RecordUnconfirmed(ctx, auth.EventTraceCancelled, slog.String("trace", c.store.FormatID(tag)))
		}
		return nil, c.convertError(ctx, err)
	}
	trace, err := c.readTrace(ctx, tag, false)
	c.config.Audit.RecordTrace(ctx, auth.EventTraceCancelled, c.store.FormatID(tag), trace.GetTenant()) // Also if the read failed.
	if err != nil {
		return nil, c.convertError(ctx, err)
	}
	if trace, err = c.redactTrace(ctx, trace); err != nil {
		return nil, err
	}
	return connect.NewResponse(&pb.CancelTraceResponse{Trace: trace}), nil
}

// GetStatus describes the cluster as this controller sees it. It fails if the store does not answer.
func (c *Controller) GetStatus(ctx context.Context, _ *connect.Request[pb.GetStatusRequest]) (*connect.Response[pb.GetStatusResponse], error) {
	if err := auth.Require(ctx, auth.RoleViewer); err != nil {
		return nil, err
	}
	storeContext, finish, err := c.reads.startRead(ctx, storeTimeout)
	if err != nil {
		return nil, c.convertError(ctx, err)
	}
	defer finish()
	current, err := c.store.ReadInventory(storeContext)
	if err == nil {
		err = c.running.WaitUntilLoaded(storeContext)
	}
	if err != nil {
		return nil, c.convertError(ctx, err)
	}
	caller, _ := auth.FromContext(ctx)
	usage := c.store.GetRecentUsage()
	status := &pb.GetStatusResponse{
		Version: c.config.Version, Collectors: c.commits.ListCollectors(), RunningTraceCount: uint64(c.running.Count()),
		SwitchCount: uint64(current.Counts.SwitchCount), VmCount: uint64(current.Counts.VMCount),
		StoreSizeBytes: uint64(usage.UsedBytes), StoreQuotaBytes: uint64(usage.QuotaBytes),
		UnreachableSwitches: c.listUnreachableSwitches(ctx, defaultPageSize), OverdueTraceCount: uint64(c.commits.CountOverdueTraces()),
		Archive: c.archive.GetStatus(), CallerName: caller.Name, CallerRole: caller.Role.String(),
		AreCollectorsUnknown: c.commits.GetHeartbeatError() != nil,
	}
	if status.HistoryId, err = c.archive.ReadHistoryID(storeContext); err != nil {
		return nil, c.convertError(ctx, err)
	}
	if c.config.ListControllers != nil {
		status.Controllers = c.config.ListControllers(storeContext)
	}
	return connect.NewResponse(status), nil
}

// authorizeTrace checks that the caller has role, and parses id.
func (c *Controller) authorizeTrace(ctx context.Context, role auth.Role, id string) (mark.Tag, error) {
	if err := c.requireAuditedRole(ctx, role, "trace "+id); err != nil {
		return 0, err
	}
	if id == "" {
		return 0, newInvalidArgument("id is empty, expected the ID of a trace")
	}
	return c.resolveID(ctx, strings.TrimSpace(id))
}

// resolveID returns the tag of id. An ID from another restore of the same backup is not found, although its tag may be in use.
func (c *Controller) resolveID(ctx context.Context, id string) (mark.Tag, error) {
	tag, suffix, isOwn := traceid.ParseWithSuffix(id)
	if isOwn && suffix != 0 {
		trace, err := c.readTrace(ctx, tag, false)
		if err != nil {
			return 0, c.convertError(ctx, err)
		}
		isOwn = strings.EqualFold(trace.GetId(), id)
	}
	if !isOwn {
		return 0, newError(connect.CodeNotFound, "trace %.40q: %w", id, store.ErrNotFound)
	}
	return tag, nil
}

func explainTrace(trace *pb.Trace) *pb.Trace {
	explain.SetWording(trace)
	return trace
}

// CheckCertificate returns an error if agents would refuse the grants that c signs.
func (c *Controller) CheckCertificate() error { return c.commits.CheckCertificate() }
