package tracer

import (
	"math"
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/flow"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// A short sample of a busy flow would spend much of its period waiting: for the first delivery, for the origin of the
// replies, and for their rate. Discovery packets take those waits, and one round then starts both directions.
const (
	// A cap below minPreparedCap cannot spare the discovery packets.
	minPreparedCap = 16
	// A flow is busy if it has matched minBusyCount packets by predictionDelay after its sampler opened.
	minBusyCount = 2
	// It is no longer busy once it has matched nothing for maxBusyGap.
	maxBusyGap = 500 * time.Millisecond
	// The first round lasts preparedRoundTime at the flow's own rate. A longer sample keeps IDs for replies that begin later.
	preparedRoundTime = 1500 * time.Millisecond
	// A prepared sample pauses for a link that has been silent for silentLinkPauseDelay, because it could end before the link gets counters.
	silentLinkPauseDelay = 50 * time.Millisecond
)

// preparation is how far the discovery before a short sample has come.
type preparation uint8

const (
	preparationUndecided preparation = iota
	preparationRunning
	// preparationGranted: its first round is granted. With preparationOver, the sample is not prepared.
	preparationGranted
	preparationOver
)

// decidePreparation reports whether it is known if the sample of o, which has no grant yet, is prepared. That of an
// idle flow is not, because its first packets may be its only ones.
func (g *grantPlanner) decidePreparation(o *origin) (isDecided bool) {
	if g.preparation != preparationUndecided {
		return true
	}
	packetCap, dueTime := g.plan.GetPacketCap(), o.firstOpenTime+predictionDelay
	switch sampleTime := g.computeMarkingTime(packetCap); {
	case packetCap < minPreparedCap || sampleTime > timing.singleGrantTime || (sampleTime >= timing.shortSampleTime && !g.plan.GetTraceReplies()) ||
		g.plan.GetProbe() || g.plan.GetWaitsForLoss() || !g.isSoleOrigin(o) || len(g.state.GetGrants()) > 0 || g.now >= g.computeLatestStart():
	case o.sampler.GetMatchedCount() >= minBusyCount:
		g.preparation = preparationRunning
		return true
	case !o.session.hasAnswered(dueTime) && g.now < dueTime+timing.retryDelay:
		if o.session.requestStatus(dueTime); o.hasMatched {
			o.session.pollStatus(0)
		}
		g.wakeAt(dueTime + timing.retryDelay)
		return false
	}
	g.preparation = preparationOver
	return true
}

// updatePreparation ends the preparation if one round cannot serve the trace.
func (g *grantPlanner) updatePreparation() {
	if g.preparation != preparationRunning {
		return
	}
	forward := g.origins[0]
	forward.session.pollStatus(maxBusyGap / 2)
	if len(g.origins) > 2 || !forward.isOpen() || forward.session.statusTime >= forward.matchTime+maxBusyGap || g.now >= g.computeLatestStart() ||
		g.hasOrigin(func(o *origin) bool { return o.index > 0 && !o.isReply() }) || g.hasSession(g.mayBeOneOfManyExits) {
		g.preparation = preparationOver
	}
}

// mayBeOneOfManyExits reports whether s has delivered a packet of a wildcard whose other connections may need further
// origins of replies.
func (g *grantPlanner) mayBeOneOfManyExits(s *session) bool {
	selector, err := flow.SelectorFromProto(g.origins[0].GetSelector())
	return err == nil && !selector.IsExact() && g.plan.GetTraceReplies() && slices.ContainsFunc(s.status.GetDeliveries(), func(delivery *pb.Departure) bool {
		tuple, err := flow.TupleFromProto(delivery.GetFlow())
		return g.findMarker(delivery.GetPacketId()) == g.origins[0] && (err != nil || !selector.Destination.IsSingleIP() || selector.Destination.Addr() != tuple.Destination ||
			(delivery.GetPeer() == agent.ExternalPortName && len(g.plan.GetPredictedReplyOrigins()) != 1) || (!g.canFollowDeliveries(s) && !selector.Matches(&tuple)))
	})
}

// grantPreparedSample appends the first round once takers has every origin that needs IDs.
func (g *grantPlanner) grantPreparedSample(grants []*pb.Grant, takers []*origin) []*pb.Grant {
	forward, reply, packetCap := g.origins[0], g.origins[len(g.origins)-1], g.plan.GetPacketCap()
	var replyShare float64
	switch {
	case !slices.Contains(takers, forward):
		return grants
	case !g.loss.hasDelivery || g.now >= max(forward.discovery.useTime, reply.discovery.grantTime)+timing.rateCheckDelay || reply.isClosed || (g.plan.GetTraceReplies() && reply == forward && len(g.newOrigins) == 0):
		g.preparation = preparationOver
		return grants
	case g.hasUncountedSilentLink(0):
		return grants
	case !g.plan.GetTraceReplies():
	case reply == forward || !reply.isOpen():
		return grants
	case !reply.hasMatched && reply.GetFollowsDeliveries() && forward.isWildcard && forward.discovery.grantTime < reply.firstOpenTime:
		// The origin has missed the reply to the first delivery, and that connection may have no other.
		return g.grantDiscoveryIDs(grants, forward, 1)
	case !reply.hasMatched:
		if !g.isSlow(reply) {
			return grants
		}
	case !slices.Contains(takers, reply):
		return grants
	default:
		var isKnown bool
		if replyShare, isKnown = g.measureReplyShare(forward, reply); !isKnown {
			reply.session.pollStatus(timing.statusPollInterval)
			return grants
		}
	}
	usableCount := min(measurePacketRate(forward), g.getMarkRate()) * preparedRoundTime.Seconds() / (1 - replyShare)
	roundSize := min(countFreeIDs(grants, packetCap), max(packetCap/sharedRoundDivisor, uint32(usableCount)))
	replyCount := min(roundSize/2, uint32(math.Ceil(replyShare*float64(roundSize))))
	grants = appendGrants(grants, 0, forward.epoch, false, roundSize-replyCount, g.getAllowedIDs(forward), countProvisionalIDs(packetCap))
	g.preparation = preparationGranted
	return appendGrants(grants, uint32(reply.index), reply.epoch, false, replyCount, g.getAllowedIDs(reply), countProvisionalIDs(packetCap))
}

// measurePacketRate returns the packets that o has matched in a second, since it opened.
func measurePacketRate(o *origin) float64 {
	return float64(o.sampler.GetMatchedCount()) / max(timing.statusPollInterval, o.session.statusTime-o.stateTime).Seconds()
}

// measureReplyShare returns the share of the marks that reply will make. It is half unless replies are clearly fewer.
func (g *grantPlanner) measureReplyShare(forward, reply *origin) (share float64, isKnown bool) {
	forwardRate, replyRate := measurePacketRate(forward), measurePacketRate(reply)
	if requestCount := reply.sampler.GetWatchedRequestCount(); requestCount > 0 {
		// It matches only the connections of marked requests so far.
		replyRate = forwardRate * float64(reply.sampler.GetMatchedCount()) / float64(requestCount)
	}
	if forwardRate = min(forwardRate, g.getMarkRate()); replyRate >= forwardRate/2 {
		return 0.5, true
	}
	return replyRate / (forwardRate + replyRate), reply.session.statusTime >= reply.stateTime+timing.idleReplyTime
}

// hasUncountedSilentLink reports whether a link has been silent for minDuration, and its counters may be live soon.
func (g *grantPlanner) hasUncountedSilentLink(minDuration time.Duration) bool {
	return slices.ContainsFunc(g.silentLinks, func(link silentLink) bool {
		g.wakeAt(link.since + minDuration)
		return link.liveTime == unset && g.now >= link.since+minDuration && g.now < link.since+timing.answerTimeout
	})
}
