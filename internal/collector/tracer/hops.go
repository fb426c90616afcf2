package tracer

import (
	"slices"

	"github.com/curiocloud/hoptrace/internal/verdict/evidence"
)

// hopTable has a session with each switch of a trace, and the log of their reports.
type hopTable struct {
	traceContext
	log      evidence.Log
	sessions []*session
	// sessionsByID has the members of sessions.
	sessionsByID map[string]*session
}

func newHopTable(context traceContext) hopTable {
	table := hopTable{traceContext: context, sessionsByID: map[string]*session{}}
	table.log.Owners.IsProvisional, table.log.ListedSwitchIDs = true, context.plan.GetHintSwitchIds()
	return table
}

func (t *hopTable) findSession(switchID string) *session { return t.sessionsByID[switchID] }

// openSession returns the session for switchID, which subscribes if it is new. Beyond maxHopCount it returns one that
// nothing is sent to.
func (t *hopTable) openSession(switchID string) *session {
	s := t.findSession(switchID)
	if s == nil {
		if s = newSession(switchID, t.now); len(t.sessions) < maxHopCount {
			t.sessions, t.sessionsByID[switchID] = append(t.sessions, s), s
			s.isHint = slices.Contains(t.plan.GetHintSwitchIds(), switchID)
		}
	}
	return s
}

// addToPath notes that a packet has passed between switchID and a neighbour.
func (t *hopTable) addToPath(switchID string, isReceiver bool) {
	s := t.openSession(switchID)
	s.isOnPath, s.isAddressed = true, s.isAddressed || isReceiver
}

func (t *hopTable) hasSession(isMatch func(*session) bool) bool {
	return slices.ContainsFunc(t.sessions, isMatch)
}
