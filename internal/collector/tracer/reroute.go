package tracer

import "slices"

// A gateway that is drained for maintenance stops soon afterwards, with the records that it still holds. So they are fetched
// when a connection takes a new route, and marking does not pause for a switch that the connection has left.

// noteReceiver notes that a packet has left for switchID, before that is added to the path.
func (t *traceProgress) noteReceiver(switchID string) {
	if s := t.findSession(switchID); t.loss.hasDelivery && (s == nil || !s.isOnPath) && !t.isWildcard() {
		t.loss.branchTime = t.now
	}
}

// fetchAfterReroute starts a round once both directions have had time to take the new route.
func (t *traceProgress) fetchAfterReroute() {
	w := &t.loss
	if w.branchTime == unset {
		return
	}
	dueTime := w.branchTime + timing.silentLinkDelay
	if t.wakeAt(dueTime); t.now < dueTime {
		return
	}
	// The first packets of an origin find new switches without a reroute.
	if !t.hasOrigin(func(o *origin) bool { return o.hasMatched && o.firstMatchTime > w.branchTime-timing.silentLinkDelay }) {
		w.roundTime = t.now
	}
	w.branchTime = unset
}

func (t *traceProgress) isBypassed(s *session) bool {
	return slices.Contains(t.analysis.bypassedSwitchIDs, s.switchID)
}
