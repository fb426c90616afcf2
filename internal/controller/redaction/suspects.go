package redaction

import (
	"maps"
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/internal/storage/inventory/table"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// TransferSuspects selects the running traces for which changes of the inventory may have altered the result of IsTransferred.
// A round is AddChanges, NeedsCheck for every running trace, and ConfirmCheck if the checks have succeeded.
type TransferSuspects struct {
	// retention is for how long after a change a trace may appear that was resolved before it.
	retention time.Duration
	now       time.Time
	// changeTimes has the time of the latest change of each subject, and unboundedTime that of a change of anything, or zero.
	changeTimes   map[table.Subject]time.Time
	unboundedTime time.Time
	// A change at checkedTime or earlier has been checked against traces. Those have the value true if any change has concerned them.
	checkedTime         time.Time
	traces, roundTraces map[mark.Tag]bool
}

// NewTransferSuspects returns a TransferSuspects that applies each change also to the traces that appear within retention.
func NewTransferSuspects(retention time.Duration) *TransferSuspects {
	return &TransferSuspects{retention: retention, changeTimes: map[table.Subject]time.Time{}}
}

// AddChanges starts a round at now, which must be later than that of the last.
func (s *TransferSuspects) AddChanges(now time.Time, subjects []table.Subject, isUnbounded bool) {
	s.now, s.roundTraces = now, make(map[mark.Tag]bool, len(s.traces))
	for _, subject := range subjects {
		s.changeTimes[subject] = now
	}
	if isUnbounded {
		s.unboundedTime = now
	}
}

// HasChanges reports whether the round can have a suspect.
func (s *TransferSuspects) HasChanges() bool {
	return len(s.changeTimes) > 0 || !s.unboundedTime.IsZero()
}

// NeedsCheck reports whether the trace with tag, which tenant has submitted for plan, must be passed to IsTransferred.
func (s *TransferSuspects) NeedsCheck(tag mark.Tag, tenant string, plan *pb.TracePlan) bool {
	wasConcerned, isKnown := s.traces[tag]
	var since time.Time
	if isKnown {
		since = s.checkedTime
	}
	hasChanged := func(subject table.Subject) bool { return s.changeTimes[subject].After(since) }
	// Once a trace's own entries have changed, its NIC or address may be in any network.
	isSuspect := s.unboundedTime.After(since) || slices.ContainsFunc(listSubjects(tenant, plan), hasChanged) || wasConcerned && hasChanged(table.AnyNetworkSubject)
	s.roundTraces[tag] = wasConcerned || isSuspect
	return isSuspect
}

// ConfirmCheck records that every suspect of the round has been checked.
func (s *TransferSuspects) ConfirmCheck() {
	s.checkedTime, s.traces = s.now, s.roundTraces
	isExpired := func(_ table.Subject, changeTime time.Time) bool { return s.now.Sub(changeTime) > s.retention }
	maps.DeleteFunc(s.changeTimes, isExpired)
	if isExpired(0, s.unboundedTime) {
		s.unboundedTime = time.Time{}
	}
}

// listSubjects returns what IsTransferred reads for plan as long as none of it has changed.
func listSubjects(tenant string, plan *pb.TracePlan) []table.Subject {
	subjects := []table.Subject{table.HashTenant(tenant)}
	addPort := func(portName string) { subjects = append(subjects, table.HashVM(table.GetPortVM(portName))) }
	for _, origin := range plan.GetOrigins() {
		if origin.GetPort() == agent.ExternalPortName {
			subjects = append(subjects, table.HashAddress(listAddresses(origin.GetSelector())[1].String()))
		} else {
			addPort(origin.GetPort())
		}
	}
	for _, destination := range plan.GetDestinations() {
		for _, portName := range destination.GetPorts() {
			addPort(portName)
		}
	}
	return subjects
}
