package tracer

import (
	"fmt"
	"net/netip"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/flow"
	"github.com/curiocloud/hoptrace/internal/verdict/evidence"
	"github.com/curiocloud/hoptrace/internal/verdict/fact"
	"github.com/curiocloud/hoptrace/internal/verdict/proof"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// No origin matches the replies that enter at another gateway, or those of an unmarked connection at an agent that does not
// follow deliveries. A reply counter, which is a sampler without grants, shows whether there are any.

// maxReplyCounterCount bounds those at one switch. With maxSwitchOriginCount it is the samplers that an agent has for a trace.
const maxReplyCounterCount = 16

// getExitGroups returns the sets of switches among which replies may enter at another member than their requests left at.
func (t *traceContext) getExitGroups() []*pb.FailoverGroup {
	if groups := t.plan.GetExitGroups(); len(groups) > 0 {
		return groups
	}
	return t.plan.GetFailoverGroups()
}

// addReplyCounters adds the counters that the delivery of a packet of marker at s calls for.
func (t *originTable) addReplyCounters(marker *origin, s *session, delivery *pb.Departure) {
	isExternal := delivery.GetPeer() == agent.ExternalPortName
	if t.plan.GetProbe() || (!isExternal && t.canFollowDeliveries(s)) {
		return
	}
	tuple, tupleErr := flow.TupleFromProto(delivery.GetFlow())
	forward, selectorErr := flow.SelectorFromProto(marker.GetSelector())
	if tupleErr != nil || selectorErr != nil {
		return
	}
	counter := evidence.ReplyCounter{SwitchID: s.switchID, Port: delivery.GetPeer(), Selector: forward.Translate(tuple).Reverse()}
	isTranslated := !forward.Source.IsSingleIP() || !forward.Destination.IsSingleIP() || !forward.Matches(&tuple)
	if isTranslated && forward.IsExact() {
		counter.EchoIdentifier = delivery.GetEchoIdentifier()
	}
	// A filter asks only for the connections whose requests pass it.
	if (isTranslated || forward.IsAnyProtocol) && !forward.IsExact() && !t.canFollowDeliveries(s) && marker.GetFilter() == nil {
		t.addReplyCounter(counter)
	}
	for _, group := range t.getExitGroups() {
		if !isExternal || !slices.Contains(group.GetSwitchIds(), s.switchID) {
			continue
		}
		for _, counter.SwitchID = range group.GetSwitchIds() {
			if counter.IsAtOtherGateway = true; counter.SwitchID != s.switchID {
				t.addReplyCounter(counter)
			}
		}
	}
}

// predictReplyCounter counts at the predicted exit of an idle flow, if it has alternatives. Before a delivery, the
// client's translated address is unknown.
func (w *replyWatcher) predictReplyCounter(predicted *pb.Origin) {
	forward, err := flow.SelectorFromProto(w.origins[0].GetSelector())
	if err != nil || w.plan.GetProbe() || predicted.GetPort() != agent.ExternalPortName ||
		!slices.ContainsFunc(w.getExitGroups(), func(group *pb.FailoverGroup) bool {
			return slices.Contains(group.GetSwitchIds(), predicted.GetSwitchId())
		}) {
		return
	}
	forward.Source, forward.SourcePort = netip.PrefixFrom(forward.Source.Addr(), 0).Masked(), 0
	w.addReplyCounter(evidence.ReplyCounter{SwitchID: predicted.GetSwitchId(), Port: predicted.GetPort(), Selector: forward.Reverse(), IsAtOtherGateway: true, IsPredicted: true})
}

func (t *originTable) addReplyCounter(added evidence.ReplyCounter) {
	// Every driver of the trace derives the same ID.
	added.ID = xxhash.Sum64String(fmt.Sprint(added.Port, added.Selector, added.EchoIdentifier, added.IsPredicted)) | evidence.MinReplyCounterID
	if slices.ContainsFunc(t.log.ReplyCounters, func(other evidence.ReplyCounter) bool {
		return other.ID == added.ID && other.SwitchID == added.SwitchID
	}) {
		return
	}
	if s := t.openSession(added.SwitchID); s.replyCounterCount == maxReplyCounterCount {
		t.hasOmittedOrigins = true
	} else {
		s.replyCounterCount++
		t.log.ReplyCounters = append(t.log.ReplyCounters, added)
	}
}

// buildReplyCounters returns the requests for the reply counters of s.
func (w *replyWatcher) buildReplyCounters(s *session) (samplers []*pb.Sampler) {
	for _, counter := range w.log.ReplyCounters {
		if counter.SwitchID == s.switchID {
			samplers = append(samplers, &pb.Sampler{
				SamplerId: counter.ID, Port: counter.Port, Selector: counter.Selector.Proto(), EchoIdentifier: counter.EchoIdentifier, Stop: w.phase >= attaching,
				CountsOnly: true, MarksPerSecond: w.plan.GetMarksPerSecond(), Lease: int64(w.deadline - w.now), Window: int64(w.getWindow()),
			})
		}
	}
	return samplers
}

// awaitsReplyCounters asks for the readings that the verdict needs after the end of marking, and reports whether one is worth waiting for.
func (w *replyWatcher) awaitsReplyCounters() (isWaiting bool) {
	if w.phase != proving || !w.loss.hasDelivery || len(w.log.ReplyCounters) == 0 ||
		(!w.isWildcard() && w.hasOrigin(func(o *origin) bool {
			return o.isReply() && o.closeState == pb.SamplerState_sampler_cap_reached && o.hasMatched
		})) {
		return false
	}
	for _, counter := range w.log.ReplyCounters {
		s := w.openSession(counter.SwitchID)
		sampler, dueTime := counter.FindStatus(s.status.GetSamplers()), w.termination.closeTime
		if sampler.GetState() == pb.SamplerState_sampler_open {
			if remainingTime := proof.MinReplyWatchDuration - time.Duration(s.status.GetReplyTime()-sampler.GetOpenTime()); remainingTime > 0 {
				dueTime = max(dueTime, s.statusTime+remainingTime)
			}
		}
		if !fact.IsClosed(sampler.GetState()) && s.state != pb.ArmState_unreachable && !s.hasAnswered(dueTime) && w.now < w.termination.closeTime+timing.pathTimeout {
			s.requestStatus(dueTime)
			isWaiting = true
		}
	}
	return isWaiting
}

// readReplyCounters keeps the readings in status. The replies of one connection get an origin where they enter.
func (t *traceProgress) readReplyCounters(s *session, status *pb.HopStatus) {
	for index := range t.log.ReplyCounters {
		counter := &t.log.ReplyCounters[index]
		if counter.SwitchID != s.switchID {
			continue
		}
		if counter.AddStatus(status); counter.MatchedCount > 0 && !counter.IsPredicted && !t.isWildcard() {
			t.proposeReplyOrigin(&pb.Origin{
				Direction: pb.Direction_reply, SwitchId: s.switchID, Port: counter.Port, Selector: counter.Selector.Proto(), EchoIdentifier: counter.EchoIdentifier,
			})
		}
	}
}
