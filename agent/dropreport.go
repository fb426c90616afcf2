package agent

import (
	"cmp"
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/flow"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// maxReportedSeriesCount keeps a report of a whole day below wire.MaxMessageSize.
const maxReportedSeriesCount = 64

// dropReport builds the answer to one query.
type dropReport struct {
	*pb.DropReport
	history *dropHistory
	port    string
	now     time.Duration
	// The report has the minutes from firstMinute to lastMinute, and shows no count before firstShownMinute.
	firstMinute, lastMinute, firstShownMinute int64
}

// reportDrops returns nil without query or Config.CountsDrops. It is called without the lock.
func (a *Agent) reportDrops(query *pb.DropQuery) *pb.DropReport {
	if query == nil || !a.config.CountsDrops {
		return nil
	}
	if a.config.CollectDrops != nil {
		a.config.CollectDrops(a)
	}
	isPortPresent := true
	if query.GetPort() != "" {
		_, isPortPresent = a.config.Datapath.LookupPort(query.GetPort())
	}
	h := &a.drops
	h.mutex.RLock()
	r := &dropReport{DropReport: &pb.DropReport{}, history: h, port: query.GetPort(), now: a.now()}
	findMinuteOfAge := func(age int64) int64 { return h.findMinute(r.now - min(max(0, time.Duration(age)), 24*time.Hour)) }
	r.firstMinute = findMinuteOfAge(query.GetStartAge())
	r.lastMinute, r.firstShownMinute = max(r.firstMinute, findMinuteOfAge(query.GetEndAge())), r.firstMinute
	r.StartAge, r.MinuteCount = int64(r.now-h.getMinuteStart(r.firstMinute)), uint32(r.lastMinute-r.firstMinute+1)
	r.addGap(timeSpan{h.getMinuteStart(r.firstMinute), h.startTime}, pb.DropGapCause_gap_not_watched)
	for _, span := range h.unwatchedSpans {
		r.addGap(span, pb.DropGapCause_gap_not_watched)
	}
	if h.hasUserSpaceDrops {
		r.addGap(timeSpan{max(h.startTime, h.userSpaceDropsSince), r.now}, pb.DropGapCause_gap_user_space_drops)
	}
	if r.port != "" {
		r.addPortGaps(isPortPresent, query.GetOmitsEarlierAttachments())
	}
	if query.TenantAge != nil {
		firstOwnMinute := h.findMinute(r.now-min(max(-48*time.Hour, time.Duration(query.GetTenantAge())), 48*time.Hour)) + 1
		r.firstShownMinute = max(r.firstShownMinute, firstOwnMinute)
		r.addGap(timeSpan{h.startTime, h.getMinuteStart(firstOwnMinute)}, pb.DropGapCause_gap_before_tenant)
	}
	r.addDeclaredGaps()
	minutes := append(slices.Clone(h.closedMinutes), h.readOpenMinute())
	h.mutex.RUnlock()
	r.addSeries(slices.DeleteFunc(minutes, func(minute dropMinute) bool {
		return minute.number < r.firstShownMinute || minute.number > r.lastMinute
	}))
	return r.DropReport
}

// addGap adds the part of span that lies in the report's minutes, and joins it to the previous gap if it continues that.
func (r *dropReport) addGap(span timeSpan, cause pb.DropGapCause) {
	start, end := max(span.start, r.history.getMinuteStart(r.firstMinute)), min(span.end, r.history.getMinuteStart(r.lastMinute+1), r.now)
	if start >= end {
		return
	}
	added := &pb.AgedDropGap{StartAge: int64(r.now - start), EndAge: int64(r.now - end), Cause: cause}
	if count := len(r.Gaps); count > 0 && r.Gaps[count-1].GetCause() == cause && r.Gaps[count-1].GetEndAge() == added.GetStartAge() {
		r.Gaps[count-1].EndAge = added.GetEndAge()
	} else {
		r.Gaps = append(r.Gaps, added)
	}
}

// addPortGaps adds the periods in which the port was absent, or may have been. The history's mutex is held.
func (r *dropReport) addPortGaps(isPresent, omitsEarlierAttachments bool) {
	h, nameHash := r.history, hashPortName(r.port)
	// A forgotten change may have been a detachment.
	changeTime, hasEarlierAttachment := h.portChangesSince, h.portChangesSince > h.startTime
	detachTime, absences := changeTime, []timeSpan(nil)
	for _, change := range h.portChanges {
		switch change.nameHash {
		case nameHash:
			changeTime, detachTime, hasEarlierAttachment = change.time, change.time, true
		case nameHash | 1:
			changeTime, absences = change.time, append(absences, timeSpan{changeTime, change.time})
		}
	}
	switch {
	case omitsEarlierAttachments && !isPresent:
		r.firstShownMinute, absences = r.lastMinute+1, []timeSpan{{h.startTime, r.now}}
	case omitsEarlierAttachments && hasEarlierAttachment:
		// The minute of the detachment has the counts of both attachments.
		r.firstShownMinute = max(r.firstMinute, h.findMinute(detachTime)+1)
		absences = []timeSpan{{h.startTime, max(changeTime, h.getMinuteStart(h.findMinute(detachTime)+1))}}
	default:
		if r.addGap(timeSpan{h.startTime, h.portChangesSince}, pb.DropGapCause_gap_not_watched); !isPresent {
			absences = append(absences, timeSpan{changeTime, r.now})
		}
	}
	for _, absence := range absences {
		r.addGap(absence, pb.DropGapCause_gap_port_absent)
	}
}

// addSeries adds the cells of minutes that concern the report's port.
func (r *dropReport) addSeries(minutes []dropMinute) {
	totals := map[*dropSeries]uint64{}
	var ranked []*dropSeries
	for _, minute := range minutes {
		hasUnattributedDrops := false
		for _, cell := range minute.cells {
			if key := &cell.series.key; r.port == "" || key.fromPort == r.port || key.toPort == r.port {
				if totals[cell.series] += cell.count; totals[cell.series] == cell.count {
					ranked = append(ranked, cell.series)
				}
			} else if key.fromPort == "" && (key.toPort == "" || key.isSenderUnknown) {
				hasUnattributedDrops = true
			}
		}
		if hasUnattributedDrops {
			r.addGap(timeSpan{r.history.getMinuteStart(minute.number), r.history.getMinuteStart(minute.number + 1)}, pb.DropGapCause_gap_unattributed_drops)
		}
	}
	slices.SortStableFunc(ranked, func(left, right *dropSeries) int { return cmp.Compare(totals[right], totals[left]) })
	messages := r.describeSeries(ranked)
	for _, minute := range minutes {
		index := uint32(minute.number - r.firstMinute)
		for _, cell := range minute.cells {
			if message := messages[cell.series]; message == nil {
				continue
			} else if count := len(message.MinuteIndexes); count > 0 && message.MinuteIndexes[count-1] == index {
				message.PacketCounts[count-1] += cell.count
			} else {
				message.MinuteIndexes, message.PacketCounts = append(message.MinuteIndexes, index), append(message.PacketCounts, cell.count)
			}
		}
	}
}

// describeSeries adds a message without counts for each of ranked. Those beyond maxReportedSeriesCount share one.
func (r *dropReport) describeSeries(ranked []*dropSeries) map[*dropSeries]*pb.DropSeries {
	r.history.mutex.RLock()
	defer r.history.mutex.RUnlock()
	messages := map[*dropSeries]*pb.DropSeries{}
	for rank, series := range ranked {
		if key := &series.key; rank < maxReportedSeriesCount {
			drop := Drop{Reason: key.reason, Queue: key.queue, RuleID: key.ruleID, RuleGroup: key.ruleGroup, Detail: key.detail, IsRuleUnknown: key.isRuleUnknown, IsDefaultDeny: key.isDefaultDeny}
			r.Series = append(r.Series, &pb.DropSeries{FromPort: sanitizeText(key.fromPort), ToPort: sanitizeText(key.toPort), Drop: drop.encode(), IsOverflow: key.isOverflow})
			if series.example != (flow.Tuple{}) {
				r.Series[rank].ExampleFlow = series.example.Proto().GetFlow()
			}
		} else if rank == maxReportedSeriesCount {
			r.Series = append(r.Series, &pb.DropSeries{})
		}
		messages[series] = r.Series[len(r.Series)-1]
	}
	return messages
}
