package tracer

import (
	"time"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// The plan has no port for an address of a prefix or of a backend, so the inventory is asked about the ports at which
// packets end. Analyses presume a port to be right until it answers. The verdict does not.

// ownerLookupTimeout is for how long a verdict that is due waits for the answer.
const ownerLookupTimeout = time.Second

// ownerLookup is the state of those requests.
type ownerLookup struct {
	// startTime is that of the first unanswered request, if isPending is set.
	startTime, retryTime time.Duration
	isPending            bool
}

// HandleOwners reports the answer to Actions.OwnerLookups.
func (t *Tracer) HandleOwners(now time.Duration, entries []*pb.PortAddress) {
	t.setTime(now)
	t.log.Owners.AddAnswers(entries)
	t.ownerLookup = ownerLookup{}
	t.analysis.noteChange(moderateChange)
}

// lookUpOwners asks about the ports that the latest summary could not judge.
func (t *Tracer) lookUpOwners() {
	l := &t.ownerLookup
	if !t.log.Owners.HasQuestions() {
		l.isPending = false
		return
	}
	if !l.isPending {
		*l = ownerLookup{startTime: t.now, retryTime: t.now, isPending: true}
	}
	if t.now >= l.retryTime {
		t.actions.OwnerLookups, l.retryTime = t.log.Owners.ListQuestions(), t.now+timing.lookupInterval
	}
	t.wakeAt(l.retryTime)
}
