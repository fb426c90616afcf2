package checker

import (
	"math"
	"slices"

	"github.com/curiocloud/hoptrace/internal/lab/history"
	"github.com/curiocloud/hoptrace/internal/lab/ledger"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// never is later than any time of a run.
const never = ledger.Time(math.MaxInt64)

// hopTruth is what one switch did for one trace.
type hopTruth struct {
	*ledger.Hop
	restartTimes []ledger.Time
	// armedSpans are the times for which the datapath had a log rule for the trace.
	armedSpans []history.Span
	epochs     []*epochTruth
}

// epochTruth is the records that a hop generated in one epoch, and what it handed over.
type epochTruth struct {
	*ledger.Epoch
	// recordTimes is indexed by sequence number.
	recordTimes []ledger.Time
	// firstSequences has the first record that was handed over for each key. It is built on first use.
	firstSequences map[recordKey]int
}

type recordKey struct {
	packetID       mark.PacketID
	hopIndex, kind uint8
}

func newHopTruth(index *history.Index, hop *ledger.Hop) *hopTruth {
	switchLedger := index.GetSwitch(hop.SwitchID)
	h := &hopTruth{Hop: hop, restartTimes: slices.Clip(switchLedger.RestartTimes)}
	// A process that is killed records no restart.
	for _, fault := range index.ListSwitchFaults(hop.SwitchID) {
		if fault.Effect == history.SwitchRestart || fault.Effect == history.AgentOutage {
			h.restartTimes = append(h.restartTimes, fault.Start)
		}
	}
	for ruleIndex, rule := range slices.Concat(switchLedger.StandingRules, hop.Rules) {
		if (rule.IsLogRule || ruleIndex < len(switchLedger.StandingRules)) && rule.LiveTime != 0 {
			h.armedSpans = append(h.armedSpans, history.Span{Start: rule.LiveTime, End: rule.EndTime})
		}
	}
	for _, epoch := range hop.Epochs {
		h.epochs = append(h.epochs, &epochTruth{Epoch: epoch})
	}
	for _, entry := range hop.Events {
		epochID := hop.Details[entry.DetailIndex].Epoch
		if epochID == 0 {
			continue
		}
		epoch := h.findEpoch(epochID)
		if epoch == nil {
			epoch = &epochTruth{Epoch: &ledger.Epoch{Epoch: epochID}}
			h.epochs = append(h.epochs, epoch)
		}
		epoch.recordTimes = append(epoch.recordTimes, entry.Time)
	}
	for _, epoch := range h.epochs {
		if slices.Sort(epoch.recordTimes); len(epoch.RecordTimes) > 0 {
			epoch.recordTimes = slices.Clone(epoch.RecordTimes)
		}
		for sequence, gapTime := range epoch.GapTimes {
			if int(sequence) < len(epoch.recordTimes) {
				epoch.recordTimes[sequence] = gapTime
			}
		}
	}
	return h
}

func (h *hopTruth) findEpoch(epochID uint64) *epochTruth {
	for _, epoch := range h.epochs {
		if epoch.Epoch.Epoch == epochID {
			return epoch
		}
	}
	return nil
}

// isArmed reports whether one log rule was live at both firstTime and lastTime.
func (h *hopTruth) isArmed(firstTime, lastTime ledger.Time) bool {
	return slices.ContainsFunc(h.armedSpans, func(span history.Span) bool {
		return span.Start <= firstTime && (span.End == 0 || span.End >= lastTime)
	})
}

// findRestart returns the first restart from firstTime on, or never.
func (h *hopTruth) findRestart(firstTime ledger.Time) ledger.Time {
	found := never
	for _, restartTime := range h.restartTimes {
		if restartTime >= firstTime {
			found = min(found, restartTime)
		}
	}
	return found
}

func (e *epochTruth) isConfirmed(byTime ledger.Time) bool {
	return e.ConfirmTime != 0 && e.ConfirmTime <= byTime
}

// getHandoverTime returns when the record or gap with sequence first left the switch, or never.
func (e *epochTruth) getHandoverTime(sequence int) ledger.Time {
	if sequence < 0 || sequence >= len(e.Records) || e.Records[sequence].HandoverNumber == 0 {
		return never
	}
	return e.Handovers[e.Records[sequence].HandoverNumber-1].Time
}

func (e *epochTruth) isGap(sequence int) bool {
	return sequence < len(e.Records) && e.Records[sequence].Kind == ledger.GapKind
}

// findSequence returns the sequence number of the first record of that kind to be handed over, or -1.
func (e *epochTruth) findSequence(packetID int, hopIndex uint8, kind pb.EventKind) int {
	if e.firstSequences == nil {
		e.firstSequences = make(map[recordKey]int, len(e.Records))
		for sequence, record := range e.Records {
			key := recordKey{record.PacketID, record.HopIndex, record.Kind}
			if earlier, found := e.firstSequences[key]; !found || e.getHandoverTime(sequence) < e.getHandoverTime(earlier) {
				e.firstSequences[key] = sequence
			}
		}
	}
	if sequence, found := e.firstSequences[recordKey{mark.PacketID(packetID), hopIndex, uint8(kind)}]; found {
		return sequence
	}
	return -1
}

// findPassedWatermark returns the earliest watermark for minTime or later, with at least minRecordCount records, that
// had been handed over by byTime, together with each of its records or their gaps. It returns nil if there is none.
func (e *epochTruth) findPassedWatermark(minTime ledger.Time, minRecordCount int, byTime ledger.Time) *ledger.Handover {
	var found *ledger.Handover
	for index := range e.Handovers {
		if handover := &e.Handovers[index]; handover.Time <= byTime && handover.WatermarkTime != 0 && handover.WatermarkTime >= minTime &&
			int(handover.WatermarkRecordCount) >= minRecordCount && (found == nil || handover.WatermarkRecordCount < found.WatermarkRecordCount) {
			found = handover
		}
	}
	for sequence := 0; found != nil && sequence < int(found.WatermarkRecordCount); sequence++ {
		if e.getHandoverTime(sequence) > byTime {
			return nil
		}
	}
	return found
}

// filterHandovers returns e with only what was handed to the one of drivers that has driverID.
func (e *epochTruth) filterHandovers(drivers []ledger.Driver, driverID uint64) *epochTruth {
	filtered := &ledger.Epoch{Epoch: e.Epoch.Epoch, Records: make(ledger.Records, len(e.Records)), GapTimes: e.GapTimes}
	index := slices.IndexFunc(drivers, func(driver ledger.Driver) bool { return driver.ID == driverID })
	for _, handover := range e.Handovers {
		if index < 0 || handover.Collector != drivers[index].Collector || handover.Time < drivers[index].StartTime {
			continue
		}
		filtered.Handovers = append(filtered.Handovers, handover)
		for sequence := int(handover.FirstSequence); sequence < min(int(handover.EndSequence), len(e.Records)); sequence++ {
			if record := &filtered.Records[sequence]; record.HandoverNumber == 0 {
				record.HandoverNumber = uint32(len(filtered.Handovers))
			}
		}
	}
	return &epochTruth{Epoch: filtered, recordTimes: e.recordTimes}
}

// getHandoverTime returns when the record of e first left its switch, or never.
func (e *event) getHandoverTime(packetID int) ledger.Time {
	if e.Epoch == 0 {
		return never
	}
	epoch := e.hop.findEpoch(e.Epoch)
	return epoch.getHandoverTime(epoch.findSequence(packetID, e.HopIndex, e.Action.GetRecordKind()))
}

// getGrantEpoch returns the epoch that marked the packet of e, a Marked event. That of a deferred event whose record was never
// handed over is the last one that got a grant.
func (e *event) getGrantEpoch() uint64 {
	if e.Epoch != 0 || !e.IsDeferred {
		return e.Epoch
	}
	for _, request := range slices.Backward(e.hop.SamplerRequests) {
		if request.Time <= e.time && request.Epoch != 0 && e.hop.findRestart(request.Time) >= e.time {
			return request.Epoch
		}
	}
	return 0
}
