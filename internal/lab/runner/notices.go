package runner

import (
	"context"
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/internal/lab/faults"
	"github.com/curiocloud/hoptrace/internal/lab/history"
	"github.com/curiocloud/hoptrace/internal/lab/ledger"
	"github.com/curiocloud/hoptrace/internal/lab/reference"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	incidentPollInterval = 500 * time.Millisecond
	// maxIncidentCount is the largest limit of the API.
	maxIncidentCount = 1000
)

// watchIncidents records when the list of incidents first shows each switch as unreachable, and what it says about
// zones, until ctx ends. It reads nothing unless a switch will be dead, so that other scenarios do not pay for the reads.
func (w *workload) watchIncidents(ctx context.Context) {
	request := &pb.ListIncidentsRequest{Limit: 1}
	if len(w.Plan.Faults.ZoneLosses) > 0 {
		request = &pb.ListIncidentsRequest{Limit: maxIncidentCount, GroupByCause: true}
	}
	if !request.GetGroupByCause() && !slices.ContainsFunc(w.Plan.Faults.Tracer, func(fault *faults.Fault) bool {
		return fault.BlocksAllCollectors() && fault.EndTime()-fault.Start >= reference.DeadSwitchDuration
	}) {
		return
	}
	isNoticed := map[string]bool{}
	w.repeat(ctx, incidentPollInterval, func() {
		response, err := w.api.ListIncidents(ctx, request)
		if err != nil {
			return // A later read shows the switch, and the delay counts.
		}
		w.mutex.Lock()
		defer w.mutex.Unlock()
		for _, unreachable := range response.GetUnreachableSwitches() {
			if switchID := unreachable.GetSwitchId(); !isNoticed[switchID] {
				isNoticed[switchID] = true
				w.history.Notices = append(w.history.Notices, history.Notice{Time: w.getTime(), SwitchID: switchID})
			}
		}
		if request.GetGroupByCause() {
			w.history.IncidentReadings = append(w.history.IncidentReadings, summarizeIncidents(response, w.getTime()))
		}
	})
}

func summarizeIncidents(response *pb.ListIncidentsResponse, readTime ledger.Time) history.IncidentReading {
	reading := history.IncidentReading{Time: readTime}
	for _, unreachable := range response.GetUnreachableSwitches() {
		reading.OutageTraceCounts = append(reading.OutageTraceCounts, int(unreachable.GetRunningTraceCount()))
	}
	for _, incident := range response.GetIncidents() {
		cause := incident.GetCommonCause()
		isOutage := cause.GetSymptom() == pb.CauseSymptom_symptom_outage
		if isOutage || incident.GetUnproven().GetReason() == pb.InconclusiveReason_hop_unreachable {
			reading.OutageTraceCounts = append(reading.OutageTraceCounts, int(incident.GetTraceCount())+int(incident.GetRunningTraceCount()))
		}
		if isOutage && cause.GetScope() == pb.CauseScope_scope_zone {
			reading.Zones = append(reading.Zones, cause.GetZone())
		}
	}
	return reading
}
