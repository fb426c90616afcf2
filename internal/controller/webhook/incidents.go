package webhook

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"
	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/curiocloud/hoptrace/internal/util/contexttime"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	// incidentPeriod is how far back incidents are listed. One that has had no trace for that long is new when it recurs.
	incidentPeriod = 15 * time.Minute
	// maxCatchUpPeriod bounds what is added to incidentPeriod after an outage.
	maxCatchUpPeriod = 24 * time.Hour
	// maxIncidentCount is the largest limit of the API.
	maxIncidentCount = 1000
	// The pause between two lists is pauseFactor times the duration of the first, and at least minListInterval.
	minListInterval = 2 * time.Second
	pauseFactor     = 10
)

// deliverIncidents sends each incident that reaches the destination's min_trace_count. It returns only with an error.
func (f *eventFeeds) deliverIncidents(ctx context.Context, held *lease) error {
	cursor := &pb.StoredIncidentCursor{}
	if proto.Unmarshal(held.initial.Value, cursor) != nil {
		cursor = &pb.StoredIncidentCursor{Round: uint64(held.initial.Revision)} // That repeats the current incidents, with unused IDs.
	}
	for {
		listTime, period := time.Now(), incidentPeriod
		if cursor.GetListTime() != nil {
			period += min(max(0, listTime.Sub(cursor.GetListTime().AsTime())), maxCatchUpPeriod)
		}
		response, err := f.source.ListIncidents(ctx, connect.NewRequest(&pb.ListIncidentsRequest{Period: durationpb.New(period), Limit: maxIncidentCount, GroupByCause: true}))
		if err != nil {
			return fmt.Errorf("list the incidents: %w", err)
		}
		pause := max(minListInterval, pauseFactor*time.Since(listTime))
		events, next := selectNewIncidents(listRows(response.Msg), cursor, f.destination.MinTraceCount)
		if err := f.sender.sendEvents(ctx, events...); err != nil {
			return err
		}
		cursor, next.ListTime = next, timestamppb.New(listTime)
		encoded, err := proto.Marshal(cursor)
		if err != nil {
			return err
		}
		if held.setValue(encoded); !contexttime.Sleep(ctx, pause) {
			return ctx.Err()
		}
	}
}

// listRows returns the incidents of response, and one for each unreachable switch that is in none.
func listRows(response *pb.ListIncidentsResponse) []*pb.Incident {
	rows := response.GetIncidents()
	for _, unreachable := range response.GetUnreachableSwitches() {
		rows = append(rows, &pb.Incident{
			Unproven:            &pb.Uncertainty{Reason: pb.InconclusiveReason_hop_unreachable, SwitchId: unreachable.GetSwitchId()},
			UnreachableSwitches: []*pb.UnreachableSwitch{unreachable}, UnreachableSwitchCount: 1, RunningTraceCount: unreachable.GetRunningTraceCount(),
			TenantCount: unreachable.GetTenantCount(), ExampleTraceIds: unreachable.GetExampleTraceIds(),
		})
	}
	return rows
}

// selectNewIncidents returns the events for rows, and the cursor after their delivery, without its list_time.
func selectNewIncidents(rows []*pb.Incident, cursor *pb.StoredIncidentCursor, minTraceCount uint32) (events []event, next *pb.StoredIncidentCursor) {
	next = &pb.StoredIncidentCursor{Round: cursor.GetRound()}
	for _, row := range rows {
		hash := hashIncident(row)
		_, wasSent := slices.BinarySearch(cursor.GetIncidentHashes(), hash)
		isLarge := uint64(row.GetTraceCount())+uint64(row.GetRunningTraceCount()) >= uint64(minTraceCount)
		if !wasSent && !isLarge || slices.Contains(next.GetIncidentHashes(), hash) {
			continue
		}
		if next.IncidentHashes = append(next.IncidentHashes, hash); !wasSent {
			next.Round = cursor.GetRound() + 1
			events = append(events, event{fmt.Sprintf("incident_%016x_%d", hash, next.GetRound()), &pb.WebhookEvent{Type: incidentEvent, Incident: row}})
		}
	}
	slices.Sort(next.IncidentHashes)
	return events, next
}

// hashIncident covers what stays equal while row gains traces and members. Its key does not: that changes with the period, and with
// the example of a hidden rule.
func hashIncident(row *pb.Incident) uint64 {
	site, unproven, cause := row.GetSite(), row.GetUnproven(), row.GetCommonCause()
	drop := site.GetDrop()
	senderID := cmp.Or(site.GetPreviousSwitchId(), unproven.GetLastSeenSwitchId())
	identity := []any{drop.GetReason(), drop.GetRuleGroup(), drop.GetRuleId(), cause.GetScope(), cause.GetSymptom(), cause.GetSwitchId(), cause.GetZone(), cause.GetRack()}
	switch {
	case cause == nil:
		identity = append(identity, site.GetKind(), site.GetSwitchId(), senderID, unproven.GetReason(), unproven.GetSwitchId())
	case cause.GetScope() == pb.CauseScope_scope_link:
		identity = append(identity, senderID)
	}
	return xxhash.Sum64(fmt.Appendf(nil, "%q", identity))
}
