package tracer

import "slices"

// IsDormant reports whether the trace, as of the latest Advance, only waits for switches that no collector reaches and
// that are not down yet. It marks no packet meanwhile, and needs no report of another switch.
func (t *traceProgress) IsDormant() bool {
	isAwaited := func(s *session) bool { return s != nil && s.sharedOutage > 0 && !s.isDown }
	switch t.phase {
	case marking:
		return t.hasOrigin(func(o *origin) bool { return !t.hasEnded(o) && isAwaited(o.session) }) &&
			!t.hasOrigin(func(o *origin) bool { return !t.hasEnded(o) && o.session.sharedOutage == 0 && !o.isUnusedPrediction() })
	case proving:
		return slices.ContainsFunc(t.analysis.pending, func(premise pendingPremise) bool { return isAwaited(t.findSession(premise.switchID)) }) &&
			!slices.ContainsFunc(t.analysis.pending, func(premise pendingPremise) bool {
				s := t.findSession(premise.switchID)
				return s == nil || s.sharedOutage == 0
			})
	}
	return false
}
