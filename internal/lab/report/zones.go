package report

import (
	"slices"

	"github.com/curiocloud/hoptrace/internal/lab/checker"
	"github.com/curiocloud/hoptrace/internal/lab/history"
	"github.com/curiocloud/hoptrace/internal/lab/ledger"
)

// coveredShare is the share of the traces of an outage that incident_row_count rows must have.
const coveredShare = 0.99

// measureZoneLosses sets the largest notice delay and row count of the zone losses of h. It returns when the incidents
// first named the zone of each switch that lost its power.
func (r *Report) measureZoneLosses(h *history.History) (noticeTimes map[string]ledger.Time) {
	noticeTimes, r.IncidentRowCount = map[string]ledger.Time{}, new(0)
	for _, loss := range h.Run.ZoneLosses {
		delay := checker.Infinite
		for _, reading := range h.IncidentReadings {
			if loss.Contains(reading.Time) && slices.Contains(reading.Zones, loss.Zone) {
				delay = min(delay, reading.Time.Sub(loss.Start))
				*r.IncidentRowCount = max(*r.IncidentRowCount, countCoveringRows(reading.OutageTraceCounts))
			}
		}
		r.ZoneNotice = max(r.ZoneNotice, Seconds(delay))
		if delay == checker.Infinite {
			continue
		}
		for _, fault := range h.TracerFaults {
			if fault.ID == loss.FaultID {
				for _, switchID := range fault.Switches {
					noticeTimes[switchID] = loss.Start.Add(delay)
				}
			}
		}
	}
	if r.ZoneNotice == Seconds(checker.Infinite) {
		r.IncidentRowCount = nil // No number of rows shows the zone.
	}
	return noticeTimes
}

// countCoveringRows returns the least number of traceCounts that add up to coveredShare of all.
func countCoveringRows(traceCounts []int) (rowCount int) {
	totalCount, coveredCount := 0, 0
	for _, count := range traceCounts {
		totalCount += count
	}
	for _, count := range slices.Backward(slices.Sorted(slices.Values(traceCounts))) {
		if float64(coveredCount) >= coveredShare*float64(totalCount) {
			break
		}
		coveredCount, rowCount = coveredCount+count, rowCount+1
	}
	return rowCount
}
