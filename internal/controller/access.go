package controller

import (
	"context"
	"errors"
	"fmt"
	"log/slog"

	"connectrpc.com/connect"

	"github.com/curiocloud/hoptrace/internal/security/auth"
	"github.com/curiocloud/hoptrace/internal/storage/store"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// requireAuditedRole is auth.Require that records a refusal. The page calls the methods directly, without requireRole.
func (c *Controller) requireAuditedRole(ctx context.Context, role auth.Role, resource string) error {
	err := auth.Require(ctx, role)
	if err != nil {
		c.config.Audit.RecordRefusal(ctx, resource, err)
	}
	return err
}

// mayHaveWritten reports whether a write that returned err may take effect nevertheless.
func mayHaveWritten(err error) bool {
	return errors.Is(err, store.ErrUnavailable) || errors.Is(err, context.Canceled) || errors.Is(err, context.DeadlineExceeded)
}

// checkTraceTenant answers for a trace of a tenant that the caller may not access as if it did not exist.
func (c *Controller) checkTraceTenant(ctx context.Context, trace *pb.Trace) error {
	if caller, _ := auth.FromContext(ctx); caller.CanAccessTenant(trace.GetTenant()) {
		return nil
	}
	c.config.Audit.RecordRefusal(ctx, "trace "+trace.GetId(), fmt.Errorf("the caller may not access tenant %q", trace.GetTenant()))
	return newError(connect.CodeNotFound, "trace %s: %w", trace.GetId(), store.ErrNotFound)
}

// authorizeTenant is checkTraceTenant before an operation on the trace tag. It reads the store only for a caller that is
// limited to tenants.
func (c *Controller) authorizeTenant(ctx context.Context, tag mark.Tag) error {
	if caller, _ := auth.FromContext(ctx); caller.Tenants == nil {
		return nil
	}
	trace, err := c.readTrace(ctx, tag, false)
	if err != nil {
		return c.convertError(ctx, err)
	}
	return c.checkTraceTenant(ctx, trace)
}

func (c *Controller) auditTrace(ctx context.Context, event auth.Event, trace *pb.Trace) {
	c.config.Audit.RecordTrace(ctx, event, trace.GetId(), trace.GetTenant())
}

// auditList records the traces of a list, because each comes with its request and its verdict.
func (c *Controller) auditList(ctx context.Context, traces []*pb.Trace) {
	ids := make([]string, len(traces))
	for index, trace := range traces {
		ids[index] = trace.GetId()
	}
	if len(ids) > 0 {
		c.config.Audit.Record(ctx, auth.EventTracesListed, slog.Any("traces", ids))
	}
}
