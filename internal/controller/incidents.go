package controller

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/curiocloud/hoptrace/internal/controller/commoncause"
	"github.com/curiocloud/hoptrace/internal/security/auth"
	"github.com/curiocloud/hoptrace/internal/storage/archive/index"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	defaultIncidentPeriod = time.Hour
	// incidentTimeout allows for a period with hundreds of millions of losses.
	incidentTimeout = 30 * time.Second
)

// ListIncidents groups recent verdicts by loss site, and on request those sites by their common cause.
func (c *Controller) ListIncidents(
	ctx context.Context, request *connect.Request[pb.ListIncidentsRequest],
) (*connect.Response[pb.ListIncidentsResponse], error) {
	if err := c.requireAuditedRole(ctx, auth.RoleViewer, "the incidents"); err != nil {
		return nil, err
	}
	period, err := parseDuration("period", request.Msg.GetPeriod(), time.Millisecond, math.MaxInt64)
	if err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	storeContext, finish, err := c.reads.startRead(ctx, incidentTimeout)
	if err != nil {
		return nil, c.convertError(ctx, err)
	}
	defer finish()
	// Only the grouping may take incidentTimeout. A store without a quorum is reported as soon as for any other read.
	probeContext, cancelProbe := context.WithTimeout(storeContext, storeTimeout)
	defer cancelProbe()
	if _, err := c.store.ReadInventory(probeContext); err != nil {
		return nil, c.convertError(ctx, err)
	}
	now, err := c.commits.GetTime(probeContext) // Verdict times are on the cluster's clock.
	if err != nil {
		return nil, c.convertError(ctx, err)
	}
	since, limit := now.Add(-cmp.Or(period, defaultIncidentPeriod)), getPageSize(request.Msg.GetLimit())
	caller, _ := auth.FromContext(ctx)
	response := &pb.ListIncidentsResponse{}
	if request.Msg.GetGroupByCause() {
		response, err = c.listGroupedIncidents(storeContext, since, limit)
	} else {
		response.Incidents, err = c.archive.ListIncidents(storeContext, since, caller.Tenants, limit)
		response.UnreachableSwitches = c.listUnreachableSwitches(ctx, limit)
	}
	if response.OmittedTraceCount, err = getOmittedCount(caller, err); err != nil {
		return nil, c.convertError(ctx, err)
	}
	if err := c.redactIncidents(storeContext, response.GetIncidents()); err != nil {
		return nil, err
	}
	return connect.NewResponse(response), nil
}

// listGroupedIncidents returns a response also with an error, which may be an *archive.IncompleteError.
func (c *Controller) listGroupedIncidents(ctx context.Context, since time.Time, limit int) (*pb.ListIncidentsResponse, error) {
	response := &pb.ListIncidentsResponse{}
	incidents, err := c.readGroups(ctx, since, func(grouped *groupedFindings) []index.Row {
		response.IsGroupingPartial, response.UnreachableSwitches = len(grouped.findings) == index.MaxFindingCount, nil
		for _, waited := range grouped.loneSwitches[:min(limit, len(grouped.loneSwitches))] {
			response.UnreachableSwitches = append(response.UnreachableSwitches, waited.ToMessage(c.store.FormatID))
		}
		var rows []index.Row
		for _, group := range grouped.groups[:min(limit, len(grouped.groups))] {
			rows = append(rows, grouped.buildRow(group, c.store.FormatID))
		}
		return rows
	})
	// The groups were selected by the sums of their members, in which a trace may count more than once.
	slices.SortStableFunc(incidents, func(a, b *pb.Incident) int {
		return cmp.Compare(uint64(b.GetTraceCount())+uint64(b.GetRunningTraceCount()), uint64(a.GetTraceCount())+uint64(a.GetRunningTraceCount()))
	})
	response.Incidents = incidents
	return response, err
}

// readGroups returns the incidents for the rows that selectRows makes of the caller's findings from since on.
func (c *Controller) readGroups(ctx context.Context, since time.Time, selectRows func(*groupedFindings) []index.Row) ([]*pb.Incident, error) {
	caller, _ := auth.FromContext(ctx)
	return c.archive.ListGroupedIncidents(ctx, since, caller.Tenants, func(findings []*index.Finding) []index.Row {
		// A caller who is limited to tenants learns neither labels nor which hidden rules are equal.
		var options commoncause.Options
		if caller.Tenants == nil {
			options = commoncause.Options{Labels: c.getSwitchLabels(), GroupsRules: true}
		}
		return selectRows(groupFindings(since, findings, c.listWaitedSwitches(ctx), options))
	})
}

// cachedLabels is that of the switches with version.
type cachedLabels struct {
	labels  commoncause.Labels
	version uint64
}

func (c *Controller) getSwitchLabels() commoncause.Labels {
	version, cached := c.store.GetSwitchesVersion(), c.switchLabels.Load()
	if cached == nil || cached.version != version {
		cached = &cachedLabels{commoncause.NewLabels(c.store.ListSwitches()), version}
		c.switchLabels.Store(cached)
	}
	return cached.labels
}

// listMemberKeys repeats the grouping that gave key, and returns the sorted keys of that group's members.
func (c *Controller) listMemberKeys(ctx context.Context, since time.Time, key string) (memberKeys []uint64, err error) {
	storeContext, finish, err := c.reads.startRead(ctx, incidentTimeout)
	if err != nil {
		return nil, c.convertError(ctx, err)
	}
	defer finish()
	_, err = c.readGroups(storeContext, since, func(grouped *groupedFindings) []index.Row {
		memberKeys = grouped.listMemberKeys(key)
		return nil
	})
	// The list of the group's traces reports its own omissions.
	if _, err := getOmittedCount(auth.Identity{}, err); err != nil {
		return nil, c.convertError(ctx, err)
	}
	if len(memberKeys) == 0 {
		return nil, newError(connect.CodeNotFound, "incident_key is %.60q, whose findings have expired or been grouped anew; list the incidents again", key)
	}
	return memberKeys, nil
}
