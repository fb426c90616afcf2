package controller

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/curiocloud/hoptrace/internal/controller/redaction"
	"github.com/curiocloud/hoptrace/internal/security/auth"
	"github.com/curiocloud/hoptrace/internal/storage/inventory"
	"github.com/curiocloud/hoptrace/internal/storage/store"
	"github.com/curiocloud/hoptrace/internal/verdict/explain"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	defaultDropPeriod = time.Hour
	dropRetention     = 24 * time.Hour
	// maxDropCountDelay is how much later than a drop a switch may count it, as the Linux agent does.
	maxDropCountDelay = 5 * time.Second
	// maxDropRequestCount bounds the calls of ListDrops that a controller runs at once, and maxDropNICCount the agents that one asks.
	maxDropRequestCount = 32
	maxDropNICCount     = 16
)

// dropSource is one history of a request. nic is nil for a whole switch.
type dropSource struct {
	holder *pb.Switch
	nic    *pb.NIC
	// tenantTime is that since which nic has belonged to its tenant. It is zero unless the caller is limited to tenants.
	tenantTime time.Time
}

// ListDrops reads the drop histories from the agents, through the collectors. It needs the viewer role.
func (c *Controller) ListDrops(ctx context.Context, request *connect.Request[pb.ListDropsRequest]) (*connect.Response[pb.ListDropsResponse], error) {
	if err := auth.Require(ctx, auth.RoleViewer); err != nil {
		return nil, err
	}
	defer c.dropRequestCount.Add(-1)
	if c.dropRequestCount.Add(1) > maxDropRequestCount {
		return nil, newOverloadError(fmt.Errorf("this controller already reads %d drop histories", maxDropRequestCount), time.Second)
	}
	caller, _ := auth.FromContext(ctx)
	current, sources, err := c.selectDropSources(ctx, request.Msg, caller.Tenants)
	if err != nil {
		return nil, c.convertError(ctx, err)
	}
	response := &pb.ListDropsResponse{Histories: make([]*pb.DropHistory, len(sources))}
	var reads errgroup.Group
	for index, source := range sources {
		reads.Go(func() (err error) {
			response.Histories[index], err = callRecovering(c, func() (*pb.DropHistory, error) { return c.readDropHistory(ctx, request.Msg, source) })
			return err
		})
	}
	if err := reads.Wait(); err != nil {
		return nil, err
	}
	if caller.Tenants != nil {
		storeContext, cancel := context.WithTimeout(ctx, storeTimeout)
		defer cancel()
		for index, history := range response.GetHistories() {
			if err := redaction.RedactDropHistory(storeContext, current.View, sources[index].nic, history); err != nil {
				return nil, c.convertError(ctx, err)
			}
		}
	}
	return connect.NewResponse(response), nil
}

// selectDropSources also returns the inventory, restricted to tenants.
func (c *Controller) selectDropSources(ctx context.Context, request *pb.ListDropsRequest, tenants []string) (*store.Inventory, []dropSource, error) {
	switch {
	case request.GetVm() == "" && (request.GetSwitchId() == "" || request.GetNic() != ""):
		return nil, nil, newInvalidArgument("vm is empty, expected vm (--vm), or switch_id (--switch) without nic")
	case tenants != nil && request.GetSwitchId() != "":
		return nil, nil, newError(connect.CodePermissionDenied, "the token is limited to tenants, so it can read only the drops of a VM at its current switch; omit switch_id (--switch)")
	}
	ctx, finish, err := c.reads.startRead(ctx, storeTimeout)
	if err != nil {
		return nil, nil, err
	}
	defer finish()
	current, err := c.store.ReadInventory(ctx)
	if err != nil {
		return nil, nil, err
	}
	current.RestrictToTenants(tenants)
	nics := []*pb.NIC{nil}
	if request.GetVm() != "" {
		if nics, err = listNICsOfVM(ctx, current, request.GetVm()); err != nil {
			return nil, nil, err
		}
	}
	if name := request.GetNic(); name != "" {
		if nics = slices.DeleteFunc(nics, func(nic *pb.NIC) bool { return nic.GetName() != name }); len(nics) == 0 {
			return nil, nil, newError(connect.CodeNotFound, "nic is %.300q, which vm %q does not have in the inventory", name, request.GetVm())
		}
	}
	if len(nics) > maxDropNICCount {
		return nil, nil, newInvalidArgument("vm %q has %d NICs, expected at most %d; give nic (--nic)", request.GetVm(), len(nics), maxDropNICCount)
	}
	var sources []dropSource
	for _, nic := range nics {
		switchID := cmp.Or(request.GetSwitchId(), nic.GetSwitchId())
		holder, err := current.GetSwitch(ctx, switchID)
		if err == nil && holder == nil {
			err = newError(connect.CodeNotFound, "switch %.300q is not in the inventory", switchID)
		}
		if err != nil {
			return nil, nil, err
		}
		source := dropSource{holder: holder, nic: nic}
		if tenants != nil {
			if source.tenantTime, err = current.GetTenantTime(ctx, nic); err != nil {
				return nil, nil, err
			}
		}
		sources = append(sources, source)
	}
	return current, sources, nil
}

// resolveDropPeriod returns the period of request, which ends at now or earlier.
func resolveDropPeriod(request *pb.ListDropsRequest, now time.Time) (since, until time.Time, err error) {
	for name, instant := range map[string]*timestamppb.Timestamp{"since": request.GetSince(), "until": request.GetUntil()} {
		if instant != nil && !instant.IsValid() {
			return since, until, newInvalidArgument("%s is {%v}, expected a valid timestamp", name, instant)
		}
	}
	if until = now; request.GetUntil() != nil && request.GetUntil().AsTime().Before(now) {
		until = request.GetUntil().AsTime()
	}
	if since = until.Add(-defaultDropPeriod); request.GetSince() != nil {
		since = request.GetSince().AsTime()
	}
	if !since.Before(until) {
		err = newInvalidArgument("since is %s, expected a time before %s", explain.FormatTime(since), explain.FormatTime(until))
	}
	return since, until, err
}

// readDropHistory exchanges only ages with the agent, and dates them on the cluster's clock.
func (c *Controller) readDropHistory(ctx context.Context, request *pb.ListDropsRequest, source dropSource) (*pb.DropHistory, error) {
	now, err := c.commits.GetTime(ctx)
	if err != nil {
		return nil, c.convertError(ctx, err)
	}
	since, until, err := resolveDropPeriod(request, now)
	if err != nil {
		return nil, err
	}
	history := &pb.DropHistory{SwitchId: source.holder.GetId(), StartTime: timestamppb.New(since), EndTime: timestamppb.New(until)}
	if source.nic != nil {
		history.Port = inventory.FormatPortName(source.nic)
	}
	if now.Sub(until) >= dropRetention {
		addDropGap(history, since, until, pb.DropGapCause_gap_not_watched)
		return history, nil
	}
	sendTime := time.Now()
	query := &pb.DropQuery{StartAge: int64(now.Sub(since)), EndAge: int64(now.Sub(until)), Port: history.GetPort()}
	if !source.tenantTime.IsZero() {
		query.OmitsEarlierAttachments, query.TenantAge = true, new(int64(now.Sub(source.tenantTime)-maxDropCountDelay))
	}
	answers, err := c.describeAgents(ctx, []*pb.Switch{source.holder}, query)
	if err != nil {
		return nil, err
	}
	switch answer := answers[history.GetSwitchId()]; {
	case answer.GetError() != "":
		addDropGap(history, since, until, pb.DropGapCause_gap_unreachable)
	case !isValidDropReport(answer.GetDescription().GetDropReport()):
		addDropGap(history, since, until, pb.DropGapCause_gap_unsupported)
	default:
		// The agent has read the query after the handshake, just before its answer.
		applyDropReport(history, answer.GetDescription().GetDropReport(), now.Add(time.Since(sendTime)))
		if now.Sub(since) > dropRetention {
			addDropGap(history, since, history.GetStartTime().AsTime(), pb.DropGapCause_gap_not_watched)
		}
	}
	slices.SortStableFunc(history.Gaps, func(left, right *pb.DropGap) int {
		return left.GetStartTime().AsTime().Compare(right.GetStartTime().AsTime())
	})
	return history, nil
}

func addDropGap(history *pb.DropHistory, start, end time.Time, cause pb.DropGapCause) {
	if start.Before(end) {
		history.Gaps = append(history.Gaps, &pb.DropGap{StartTime: timestamppb.New(start), EndTime: timestamppb.New(end), Cause: cause})
	}
}

// isValidDropReport is false for nil.
func isValidDropReport(report *pb.DropReport) bool {
	const maxAge = dropRetention + time.Minute
	minuteCount, startAge := report.GetMinuteCount(), time.Duration(report.GetStartAge())
	return minuteCount > 0 && startAge >= 0 && startAge <= maxAge && time.Duration(minuteCount-1) <= startAge/time.Minute &&
		!slices.ContainsFunc(report.GetSeries(), func(series *pb.DropSeries) bool {
			indexes := series.GetMinuteIndexes()
			return len(indexes) == 0 || len(indexes) != len(series.GetPacketCounts()) || slices.Max(indexes) >= minuteCount
		})
}

// applyDropReport fills history from report, whose ages count from readTime.
func applyDropReport(history *pb.DropHistory, report *pb.DropReport, readTime time.Time) {
	getTime := func(age int64) time.Time { return readTime.Add(-time.Duration(max(0, age))) }
	history.Series = report.GetSeries()
	history.StartTime = timestamppb.New(getTime(report.GetStartAge()))
	history.EndTime = timestamppb.New(getTime(report.GetStartAge() - int64(report.GetMinuteCount())*int64(time.Minute)))
	for _, gap := range report.GetGaps() {
		addDropGap(history, getTime(gap.GetStartAge()), getTime(gap.GetEndAge()), gap.GetCause())
	}
}
