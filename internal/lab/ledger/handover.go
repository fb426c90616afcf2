package ledger

import (
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/agent/wire"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// Epoch is what a switch handed over to collectors for one trace in one epoch, after all injected delays and losses.
type Epoch struct {
	Epoch uint64 `json:"epoch"`
	// ConfirmTime is the first handover of a status that says armed, or 0.
	ConfirmTime Time `json:"confirm_time,omitempty"`
	// IncompleteClaimTime, unless it is 0, is when the switch first declared that it had discarded visits with the compact mark before their claim.
	IncompleteClaimTime Time `json:"incomplete_claim_time,omitempty"`
	// Handovers are in the order of time.
	Handovers []Handover `json:"handovers,omitempty"`
	// Records is indexed by sequence number.
	Records Records `json:"records,omitempty"`
	// GapTimes has, by sequence number, the end of each gap of an agent that does not number its records in the order
	// of time. The agent for Open vSwitch declares a gap only when it has timed out waiting for a packet's messages.
	GapTimes map[uint32]Time `json:"gap_times,omitempty"`
	// RecordTimes is set, by sequence number, if the hop has deferred events. Otherwise the epoch's events are its records, in the order of time.
	RecordTimes []Time `json:"record_times,omitempty"`
}

// Handover is one record batch that left the switch.
type Handover struct {
	Time Time `json:"time"`
	// WatermarkTime is the time of the batch's watermark on the lab's clock, or 0 if it has none.
	WatermarkTime        Time   `json:"watermark_time,omitempty"`
	WatermarkRecordCount uint32 `json:"watermark_record_count,omitempty"`
	// Collector got the batch, whose records and gaps lie from FirstSequence up to EndSequence.
	Collector     string `json:"collector,omitempty"`
	FirstSequence uint32 `json:"first_sequence,omitempty"`
	EndSequence   uint32 `json:"end_sequence,omitempty"`
}

// Driver is a state machine of a collector, which first subscribed at StartTime.
type Driver struct {
	ID        uint64 `json:"id"`
	Collector string `json:"collector"`
	StartTime Time   `json:"start_time"`
}

// Record describes the first handover of one sequence number.
type Record struct {
	// HandoverNumber is 1 plus an index into Epoch.Handovers, or 0 if the record was never handed over.
	HandoverNumber uint32
	PacketID       mark.PacketID
	HopIndex       uint8
	// Kind is a pb.EventKind, GapKind or ForeignKind.
	Kind uint8
}

// GapKind is the Kind of a record that the agent discarded and declared in a gap.
const GapKind = 0xFF

// ForeignKind is the Kind of a record of a compact visit whose packet is not of this trace.
const ForeignKind = 0xFE

// AddSubscribe records that the driver with driverID in collector subscribed at requestTime.
func (h *Hop) AddSubscribe(requestTime Time, collector string, driverID uint64) {
	if !slices.Contains(h.Collectors, collector) {
		h.Collectors = append(h.Collectors, collector)
	}
	if !slices.ContainsFunc(h.Drivers, func(driver Driver) bool { return driver.ID == driverID }) {
		h.Drivers = append(h.Drivers, Driver{ID: driverID, Collector: collector, StartTime: requestTime})
	}
}

// AddStatus records that status left the switch at handoverTime.
func (h *Hop) AddStatus(handoverTime Time, status *pb.HopStatus) {
	if status.GetState() != pb.ArmState_armed {
		return
	}
	if epoch := h.ensureEpoch(status.GetEpoch()); epoch.ConfirmTime == 0 {
		epoch.ConfirmTime = handoverTime
	}
}

// AddIncompleteClaim notes a declaration at statusTime in IncompleteClaimTime of the epoch with epochID.
func (h *Hop) AddIncompleteClaim(statusTime Time, epochID uint64) {
	if epoch := h.ensureEpoch(epochID); epoch.IncompleteClaimTime == 0 {
		epoch.IncompleteClaimTime = statusTime
	}
}

// AddBatch records that batch left the switch for collector at handoverTime. convertTime maps the agent's clock to the lab's.
func (h *Hop) AddBatch(handoverTime Time, collector string, batch *pb.RecordBatch, convertTime func(agentTime time.Duration) Time) {
	epoch := h.ensureEpoch(batch.GetEpoch())
	handover := Handover{Time: handoverTime, Collector: collector}
	if watermark := batch.GetWatermark(); watermark != nil {
		handover.WatermarkTime = convertTime(time.Duration(watermark.GetTime()))
		handover.WatermarkRecordCount = watermark.GetRecordCount()
	}
	epoch.Handovers = append(epoch.Handovers, handover)
	for record := range wire.Records(batch) {
		event := batch.Events[record.EventIndex]
		epoch.addRecord(record.Sequence, Record{PacketID: record.PacketID, HopIndex: uint8(event.GetHopIndex()), Kind: uint8(event.GetKind())})
	}
	for _, gap := range batch.GetGaps() {
		for offset := range gap.GetRecordCount() {
			epoch.addRecord(gap.GetFirstSequence()+offset, Record{Kind: GapKind})
		}
	}
}

// AddLateGap records that sequence lies in a gap that ended at gapTime, unless that is already known. It adds an event,
// because the checker counts an epoch's records by its events.
func (h *Hop) AddLateGap(epochID uint64, sequence uint32, gapTime Time) {
	epoch := h.ensureEpoch(epochID)
	if _, isKnown := epoch.GapTimes[sequence]; isKnown {
		return
	}
	if epoch.GapTimes == nil {
		epoch.GapTimes = map[uint32]Time{}
	}
	epoch.GapTimes[sequence] = gapTime
	h.AddEvent(gapTime, 0, Detail{Action: LateGap, Epoch: epochID})
}

// addRecord adds record to the latest handover.
func (e *Epoch) addRecord(sequence uint32, record Record) {
	handover := &e.Handovers[len(e.Handovers)-1]
	if handover.EndSequence == 0 || sequence < handover.FirstSequence {
		handover.FirstSequence = sequence
	}
	handover.EndSequence = max(handover.EndSequence, sequence+1)
	if missingCount := int(sequence) + 1 - len(e.Records); missingCount > 0 {
		e.Records = append(e.Records, make(Records, missingCount)...)
	}
	if e.Records[sequence].HandoverNumber == 0 {
		record.HandoverNumber = uint32(len(e.Handovers))
		e.Records[sequence] = record
	}
}

// FindEpoch returns the handovers of epoch, or nil if there were none.
func (h *Hop) FindEpoch(epoch uint64) *Epoch {
	for _, candidate := range h.Epochs {
		if candidate.Epoch == epoch {
			return candidate
		}
	}
	return nil
}

func (h *Hop) ensureEpoch(epoch uint64) *Epoch {
	found := h.FindEpoch(epoch)
	if found == nil {
		found = &Epoch{Epoch: epoch}
		h.Epochs = append(h.Epochs, found)
	}
	return found
}
