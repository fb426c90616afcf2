package tracer

import (
	"time"

	"github.com/curiocloud/hoptrace/internal/verdict/proof"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// The plan has no port for an address of a prefix or of a backend, so the inventory is asked about the ports at which
// packets end. Analyses presume a port to be right until it answers. The verdict does not.

// ownerLookupTimeout is for how long a verdict that is due waits for the answer.
const ownerLookupTimeout = time.Second

// A summary that the answer confirms serves for the verdict, unless it is older than maxSummaryAge.
const maxSummaryAge = 200 * time.Millisecond

// ownerLookup is the state of those requests.
type ownerLookup struct {
	// startTime is that of the first unanswered request, if isPending is set.
	startTime, retryTime time.Duration
	isPending            bool
	// summary is that of the latest analysis, from the request until the next Advance after its answer. A status discards it.
	summary *proof.Prover
}

// HandleOwners reports the answer to Actions.OwnerLookups.
func (t *Tracer) HandleOwners(now time.Duration, entries []*pb.PortAddress) {
	t.setTime(now)
	if confirmsSummary := t.log.Owners.AddAnswers(entries); !confirmsSummary {
		t.analysis.noteChange(moderateChange)
	}
	t.ownerLookup.isPending = false
}

// reuseSummary returns summary, which is of this Advance. If that is nil, it returns the one that has waited for the owners,
// if nothing has changed since. It follows lookUpOwners.
func (t *Tracer) reuseSummary(summary *proof.Prover) *proof.Prover {
	l := &t.ownerLookup
	if summary == nil && !t.analysis.isStale() && t.now < t.analysis.time+maxSummaryAge {
		summary = l.summary
	}
	if l.summary = nil; l.isPending {
		l.summary = summary
	}
	return summary
}

// lookUpOwners asks about the ports that the latest summary could not judge.
func (t *Tracer) lookUpOwners() {
	l := &t.ownerLookup
	if !t.log.Owners.HasQuestions() {
		l.isPending = false
		return
	}
	if !l.isPending {
		l.startTime, l.retryTime, l.isPending = t.now, t.now, true
	}
	if t.now >= l.retryTime {
		t.actions.OwnerLookups, l.retryTime = t.log.Owners.ListQuestions(), t.now+timing.lookupInterval
	}
	t.wakeAt(l.retryTime)
}
