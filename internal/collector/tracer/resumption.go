package tracer

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/internal/verdict/fact"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// The proof for which marking ended early is not final. Later counts can contradict it, and a restart of a hop or a change
// of owner can destroy one of its premises. A sampler that has stopped never marks again, so new origins use the rest of the cap.

// hasWithdrawnLoss reports whether marking was stopped for a proven loss, and the latest analysis has none, or shows that the sample was too short.
func (p *earlyEndPolicy) hasWithdrawnLoss() bool {
	cause := p.termination.stopCause
	return fact.IsEarlyEnd(cause) && cause != pb.EndCause_path_unobservable && (!p.analysis.hasProvenLoss || p.hasPartialDenial())
}

// resumeMarking stores the origins that take over from those that the early end stopped, and returns end_cause_unspecified.
// If marking cannot go on, it returns why the trace ends.
func (p *earlyEndPolicy) resumeMarking() pb.EndCause {
	var resumed []*pb.Origin
	for _, o := range p.origins {
		if p.isResumable(o) {
			resumed = append(resumed, proto.CloneOf(o.Origin))
			resumed[len(resumed)-1].IsPredicted = false
		}
	}
	switch {
	case !p.hasOrigin(func(o *origin) bool { return !o.isReply() && p.wasCutShort(o) }):
		return pb.EndCause_sample_complete
	case p.now >= p.computeLatestStop():
		return pb.EndCause_deadline_reached
	case len(p.origins)+len(resumed) > maxSwitchOriginCount ||
		!slices.ContainsFunc(resumed, func(added *pb.Origin) bool { return added.GetDirection() == pb.Direction_forward }):
		return p.termination.stopCause
	}
	state := proto.CloneOf(p.state)
	state.StopCause, state.WithdrawnOriginCount, state.AddedOrigins = pb.EndCause_end_cause_unspecified, uint32(len(p.origins)), append(state.AddedOrigins, resumed...)
	p.write(&pb.TraceUpdate{State: state})
	return pb.EndCause_end_cause_unspecified
}

// wasCutShort reports whether the latest early end stopped o before its cap or its window did.
func (p *earlyEndPolicy) wasCutShort(o *origin) bool {
	return !p.isWithdrawn(o) && (!o.isClosed || o.closeState == pb.SamplerState_sampler_stopped)
}

// isResumable reports whether o was cut short, was not idle, and its port is not known to have moved. After a reboot, only
// its grants show that it was not idle.
func (p *earlyEndPolicy) isResumable(o *origin) bool {
	return p.wasCutShort(o) && (o.hasMatched || p.countGranted(o, p.state.GetGrants()) > 1) && !o.session.isDown && !p.mayHaveLostTuple(o) && !p.hasOpenSuccessor(o)
}

func (t *traceContext) isWithdrawn(o *origin) bool {
	return o.index < int(t.state.GetWithdrawnOriginCount())
}
