package tracer

import (
	"time"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	// maxAttachedRecordCount bounds the late records of one write. Each refusal halves it.
	maxAttachedRecordCount = 8192
	// After maxRefusalCount refusals even the smallest writes have been refused.
	maxRefusalCount = 20
)

// refusals are the writes that the store has refused permanently, as invalid or too large.
type refusals struct {
	count      int
	hasVerdict bool
}

// HandleWriteRefusal reports that the store will never accept update. The trace then ends with smaller writes: no
// further grant, a verdict without records, and fewer late records at a time.
func (t *Tracer) HandleWriteRefusal(now time.Duration, update *pb.TraceUpdate) {
	t.setTime(now)
	t.writeTime = unset
	t.refusals.count++
	t.refusals.hasVerdict = t.refusals.hasVerdict || update.GetVerdict() != nil
	t.stopMarking(pb.EndCause_deadline_reached)
}

// HasGivenUp reports whether the store refuses every write. The Tracer must not be used afterwards. It has released no
// hop that has unstored records, so the next driver of the trace finds them.
func (t *Tracer) HasGivenUp() bool { return t.refusals.count >= maxRefusalCount }

// sealEvidence returns the evidence for the verdict, and the records that are part of it.
func (t *Tracer) sealEvidence(summary *pb.Evidence) (*pb.Evidence, []*pb.StoredRecords) {
	sealed := t.log.Seal(summary)
	if !t.refusals.hasVerdict {
		return sealed, t.log.ListHeld()
	}
	// Every marked packet is then unproven, and its records are attached.
	sealed.Trails, sealed.Events, sealed.Flows, sealed.Balances, sealed.MarkPeriods = nil, nil, nil, nil, nil
	for _, epoch := range sealed.GetEpochs() {
		epoch.Sequences, epoch.IsComplete = nil, false
	}
	return sealed, nil
}

// collectLateRecords returns the next records to attach, and the stored records with those added.
func (t *Tracer) collectLateRecords() ([]*pb.LateRecords, []*pb.StoredRecords) {
	return t.log.CollectLate(t.Tag(), t.state.GetStoredRecords(), max(1, maxAttachedRecordCount>>t.refusals.count))
}
