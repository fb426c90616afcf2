package controller

import (
	"context"
	"errors"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/internal/controller/redaction"
	"github.com/curiocloud/hoptrace/internal/security/auth"
	"github.com/curiocloud/hoptrace/internal/storage/store"
	"github.com/curiocloud/hoptrace/internal/storage/store/traceid"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// redactTraces replaces each of traces by a copy that the caller may see, with its wording.
func (c *Controller) redactTraces(ctx context.Context, traces []*pb.Trace) error {
	redact := c.newReplyFilter(ctx)
	for index, trace := range traces {
		redacted, err := redact(&pb.WatchTraceResponse{Trace: trace})
		if err != nil {
			return err
		}
		traces[index] = redacted.GetTrace()
	}
	return nil
}

func (c *Controller) redactTrace(ctx context.Context, trace *pb.Trace) (*pb.Trace, error) {
	redacted, err := c.redactUpdate(ctx, &pb.WatchTraceResponse{Trace: trace})
	return redacted.GetTrace(), err
}

func (c *Controller) redactUpdate(ctx context.Context, update *pb.WatchTraceResponse) (*pb.WatchTraceResponse, error) {
	return c.newReplyFilter(ctx)(update)
}

// newReplyFilter returns a function for the traces of one reply. That returns its argument, or for a caller who is limited to
// tenants a copy without the values of other tenants.
func (c *Controller) newReplyFilter(ctx context.Context) func(*pb.WatchTraceResponse) (*pb.WatchTraceResponse, error) {
	caller, _ := auth.FromContext(ctx)
	var filter *redaction.Filter
	return func(update *pb.WatchTraceResponse) (*pb.WatchTraceResponse, error) {
		if caller.Tenants == nil || (update.GetTrace().GetVerdict() == nil && update.GetProgress() == nil) {
			return removeRuleOwners(update), nil
		}
		storeContext, cancel := context.WithTimeout(ctx, storeTimeout)
		defer cancel()
		if filter == nil {
			current, err := c.store.ReadRecentInventory(storeContext)
			if err != nil {
				return nil, c.convertError(ctx, err)
			}
			filter = redaction.NewFilter(current.View, caller.Tenants)
		}
		update = proto.CloneOf(update)
		if err := filter.Redact(storeContext, update.GetTrace(), update.GetProgress()); err != nil {
			return nil, c.convertError(ctx, err)
		}
		explainTrace(update.GetTrace())
		return removeRuleOwners(update), nil
	}
}

// removeRuleOwners does not modify update, which other callers may share.
func removeRuleOwners(update *pb.WatchTraceResponse) *pb.WatchTraceResponse {
	if update.GetTrace().GetRuleOwners() != nil {
		update = copyShallow(update)
		update.Trace = copyShallow(update.GetTrace())
		update.Trace.RuleOwners = nil
	}
	return update
}

func copyShallow[M proto.Message](message M) M {
	copied := message.ProtoReflect().New()
	for field, value := range message.ProtoReflect().Range {
		copied.Set(field, value)
	}
	return copied.Interface().(M)
}

// redactIncidents hides the rule of each incident unless the caller sees it in the incident's first example.
func (c *Controller) redactIncidents(ctx context.Context, incidents []*pb.Incident) error {
	if caller, _ := auth.FromContext(ctx); caller.Tenants == nil {
		return nil
	}
	redact := c.newReplyFilter(ctx)
	for _, incident := range incidents {
		// No group of such a caller has a rule, in its own site or in a member.
		if !redaction.HasRule(incident.GetSite().GetDrop()) {
			continue
		}
		whole, err := c.readExample(ctx, incident)
		if err != nil {
			return err
		}
		example, err := redact(&pb.WatchTraceResponse{Trace: whole})
		if err != nil {
			return err
		}
		incident.Site = proto.CloneOf(incident.GetSite())
		drop := redaction.HideRule(incident.GetSite().GetDrop())
		for _, result := range example.GetTrace().GetVerdict().GetDirections() {
			// The rule's text is taken from the example too, because the incident's may be that of another tenant's trace.
			if index := slices.IndexFunc(result.GetLossSites(), func(site *pb.LossSite) bool {
				return site.GetSwitchId() == incident.Site.GetSwitchId() && site.GetDrop().GetRuleId() == incident.Site.GetDrop().GetRuleId() &&
					site.GetDrop().GetRuleGroup() == incident.Site.GetDrop().GetRuleGroup() && site.GetDrop().GetReason() == drop.GetReason()
			}); index >= 0 {
				drop = result.GetLossSites()[index].GetDrop()
			}
		}
		if incident.Site.Drop = drop; drop.GetRuleId() == redaction.Placeholder {
			incident.Key = formatSiteReference(whole, incident.GetKey())
		}
	}
	return nil
}

// readExample returns the first example of incident, or nil if that trace is gone.
func (c *Controller) readExample(ctx context.Context, incident *pb.Incident) (*pb.Trace, error) {
	if len(incident.GetExampleTraceIds()) == 0 {
		return nil, nil
	}
	tag, _ := traceid.Parse(incident.GetExampleTraceIds()[0])
	trace, err := c.archive.GetTrace(ctx, tag, false)
	switch {
	case errors.Is(err, store.ErrNotFound):
		return nil, nil
	case err != nil:
		return nil, c.convertError(ctx, err)
	}
	return trace, nil
}
