package webhook

import (
	"context"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/curiocloud/hoptrace/internal/controller/commoncause"
	"github.com/curiocloud/hoptrace/internal/util/contexttime"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	// incidentPeriod is how far back incidents are listed. One that has had no trace for that long is new when it recurs.
	incidentPeriod = 15 * time.Minute
	// maxCatchUpPeriod bounds what is added to incidentPeriod after an outage.
	maxCatchUpPeriod = 24 * time.Hour
	// maxIncidentCount is the largest limit of the API.
	maxIncidentCount       = 1000
	maxStoredIncidentCount = 8 * maxIncidentCount
	// The pause between two lists is pauseFactor times the duration of the first, and at least minListInterval.
	minListInterval = 2 * time.Second
	pauseFactor     = 10
)

// deliverIncidents sends each incident that reaches the destination's min_trace_count. It returns only with an error.
func (f *eventFeeds) deliverIncidents(ctx context.Context, held *lease) error {
	cursor := &pb.StoredIncidentCursor{}
	if proto.Unmarshal(held.initial.Value, cursor) != nil || len(held.initial.Value) == 0 {
		// The IDs of the events must differ from those before a restore, or before the damage, and be equal for each holder.
		cursor = &pb.StoredIncidentCursor{Round: uint64(time.Now().Unix())}
		held.setValue(encodeCursor(cursor), nil)
		if err := held.write(ctx); err != nil {
			return err
		}
	}
	pending := newOutbox(f.sender, held)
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
		if response.Msg.GetOmittedTraceCount() > 0 || response.Msg.GetIsGroupingPartial() {
			next.IncidentHashes = keepEarlierHashes(next.GetIncidentHashes(), cursor.GetIncidentHashes())
		}
		cursor, next.ListTime = next, timestamppb.New(listTime)
		if err := pending.deliver(ctx, encodeCursor(cursor), events); err != nil {
			return err
		}
		if !contexttime.Sleep(ctx, pause) {
			return ctx.Err()
		}
	}
}

func encodeCursor(cursor *pb.StoredIncidentCursor) []byte {
	encoded, _ := proto.Marshal(cursor) // It has no string that could be invalid.
	return encoded
}

// keepEarlierHashes returns the sorted union, because an incident that an incomplete list lacks may go on. Beyond
// maxStoredIncidentCount it returns listed, and the others may be sent again.
func keepEarlierHashes(listed, earlier []uint64) []uint64 {
	if union := slices.Compact(slices.Sorted(slices.Values(slices.Concat(listed, earlier)))); len(union) <= maxStoredIncidentCount {
		return union
	}
	return listed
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

// hashIncident does not use the key of row, which changes with the period, and with the example of a hidden rule.
func hashIncident(row *pb.Incident) uint64 {
	var memberSite *pb.LossSite
	if members := row.GetMembers(); len(members) > 0 {
		memberSite = members[0].GetSite()
	}
	return commoncause.HashIncident(row.GetCommonCause(), row.GetSite(), row.GetUnproven(), memberSite)
}
