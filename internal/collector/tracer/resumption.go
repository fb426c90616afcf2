package tracer

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/internal/verdict/fact"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// The proof for which marking ended early is not final. Later counts can contradict it, and a restart of a hop or a change
// of owner can destroy one of its premises. A sampler that has stopped never marks again, so new origins use the rest of the cap.

// hasWithdrawnLoss reports whether marking was stopped for a proven loss, and the latest review has none, or shows that the sample was too short.
func (t *Tracer) hasWithdrawnLoss() bool {
	cause := t.ending.stopCause
	return fact.IsEarlyEnd(cause) && cause != pb.EndCause_path_unobservable && (!t.review.hasProvenLoss || t.hasPartialDenial())
}

// resumeMarking stores the origins that take over from those that the early end stopped, and returns end_cause_unspecified.
// If marking cannot go on, it returns why the trace ends.
func (t *Tracer) resumeMarking() pb.EndCause {
	var resumed []*pb.Origin
	for _, o := range t.origins {
		if t.isResumable(o) {
			resumed = append(resumed, proto.CloneOf(o.Origin))
			resumed[len(resumed)-1].IsPredicted = false
		}
	}
	switch {
	case !t.hasOrigin(func(o *origin) bool { return !o.isReply() && t.wasCutShort(o) }):
		return pb.EndCause_sample_complete
	case t.now >= t.computeLatestStop():
		return pb.EndCause_deadline_reached
	case len(t.origins)+len(resumed) > maxSwitchOriginCount ||
		!slices.ContainsFunc(resumed, func(added *pb.Origin) bool { return added.GetDirection() == pb.Direction_forward }):
		return t.ending.stopCause
	}
	state := proto.CloneOf(t.state)
	state.StopCause, state.WithdrawnOriginCount, state.AddedOrigins = pb.EndCause_end_cause_unspecified, uint32(len(t.origins)), append(state.AddedOrigins, resumed...)
	t.write(&pb.TraceUpdate{State: state})
	return pb.EndCause_end_cause_unspecified
}

// wasCutShort reports whether the latest early end stopped o before its cap or its window did.
func (t *Tracer) wasCutShort(o *origin) bool {
	return !t.isWithdrawn(o) && (!o.isClosed || o.closeState == pb.SamplerState_sampler_stopped)
}

// isResumable reports whether o was cut short, was not idle, and its port is not known to have moved. After a reboot, only
// its grants show that it was not idle.
func (t *Tracer) isResumable(o *origin) bool {
	return t.wasCutShort(o) && (o.hasMatched || t.countGranted(o, t.state.GetGrants()) > 1) && !o.session.isDown && !t.mayHaveLostTuple(o) && !t.hasOpenSuccessor(o)
}

func (t *Tracer) isWithdrawn(o *origin) bool { return o.index < int(t.state.GetWithdrawnOriginCount()) }
