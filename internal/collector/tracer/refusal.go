package tracer

import (
	"slices"
	"time"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	// maxAttachedRecordCount bounds the late records of one write. Each refusal of another write than a verdict halves it.
	maxAttachedRecordCount = 8192
	// After maxRefusalCount refusals even the smallest writes have been refused.
	maxRefusalCount = 20
	// A verdict is proposed fullAttemptCount times with all its evidence, then once with at most maxDropTrailCount step groups.
	fullAttemptCount  = 5
	maxDropTrailCount = 16
)

// refusals are the writes that the store has refused, as invalid or too large.
type refusals struct{ count, verdictCount int }

// HandleWriteRefusal reports that the store has not accepted update. The trace then ends with smaller writes: no
// further grant, a verdict as sealEvidence reduces it, and fewer late records at a time.
func (t *Tracer) HandleWriteRefusal(now time.Duration, update *pb.TraceUpdate) {
	t.setTime(now)
	t.writeTime = unset
	t.refusals.count++
	if update.GetVerdict() == nil {
		t.stopMarking(pb.EndCause_write_refused)
		return
	}
	t.refusals.verdictCount++
	t.stopMarking(update.GetVerdict().GetEndCause())
}

// HasGivenUp reports whether the store refuses every write. The Tracer must not be used afterwards. It has released no
// hop that has unstored records, so the next driver of the trace finds them.
func (t *Tracer) HasGivenUp() bool { return t.refusals.count >= maxRefusalCount }

// sealEvidence returns the evidence for the verdict, and the records that are part of it. That of a restored trace has
// no records: they could contradict a verdict that was reported after the backup.
func (t *Tracer) sealEvidence(summary *pb.Evidence) (*pb.Evidence, []*pb.StoredRecords) {
	sealed := t.log.Seal(summary)
	isRestored := t.state.GetRequestedEnd() == pb.EndCause_restored_from_backup
	if t.refusals.verdictCount < fullAttemptCount && !isRestored {
		return sealed, t.log.ListHeld()
	}
	// Every omitted packet is then unproven, and all records are attached.
	if t.refusals.verdictCount > fullAttemptCount || isRestored {
		sealed.Trails = nil
	}
	keepLoggedDrops(sealed)
	sealed.Balances, sealed.MarkPeriods, sealed.UnmarkedLosses = nil, nil, nil
	if t.state.GetRequestedEnd() == pb.EndCause_end_cause_unspecified {
		sealed.EndCause = pb.EndCause_write_refused
	}
	for _, epoch := range sealed.GetEpochs() {
		epoch.Sequences, epoch.IsComplete = nil, false
		epoch.OmittedSequences = []*pb.Range{{Count: epoch.GetWatermark().GetRecordCount()}}
	}
	return sealed, nil
}

// keepLoggedDrops leaves in sealed only the first step groups with a logged drop, and the events and flows of those. Unlike
// a silent loss, such a drop is proven by the packet's own records.
func keepLoggedDrops(sealed *pb.Evidence) {
	events, flows := sealed.GetEvents(), sealed.GetFlows()
	kept := slices.DeleteFunc(sealed.GetTrails(), func(stepGroup *pb.Trail) bool {
		return !slices.ContainsFunc(stepGroup.GetSteps(), func(step *pb.Step) bool { return events[step.GetEventIndex()].GetDrop() != nil })
	})
	sealed.Trails, sealed.Events, sealed.Flows = kept[:min(len(kept), maxDropTrailCount)], nil, nil
	for _, stepGroup := range sealed.GetTrails() {
		for _, step := range stepGroup.GetSteps() {
			step.EventIndex, step.FlowIndex = internValue(&sealed.Events, events[step.GetEventIndex()]), internValue(&sealed.Flows, flows[step.GetFlowIndex()])
		}
	}
}

// internValue returns the index of value in table, and appends it if it is absent.
func internValue[Value comparable](table *[]Value, value Value) uint32 {
	if !slices.Contains(*table, value) {
		*table = append(*table, value)
	}
	return uint32(slices.Index(*table, value))
}

// collectLateRecords returns the next records to attach, and the stored records with those added.
func (t *Tracer) collectLateRecords() ([]*pb.LateRecords, []*pb.StoredRecords) {
	return t.log.CollectLate(t.Tag(), t.state.GetStoredRecords(), max(1, maxAttachedRecordCount>>(t.refusals.count-t.refusals.verdictCount)))
}
