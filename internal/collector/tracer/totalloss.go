package tracer

import (
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/internal/verdict"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	// totalLossPacketCount packets lost at one site end a trace: a second site that takes 10% would have shown with
	// 99.9% probability.
	totalLossPacketCount = 66
	// After suspectPacketCount packets are lost at one site and none elsewhere, marking is limited to what the early end needs.
	suspectPacketCount = 3
	// markCheckReserve of those packets are marked only when the counters of a silent link are live.
	markCheckReserve = totalLossPacketCount / 3
	// Marking waits for those counters at once if less than minCounterWindow is left of the window.
	minCounterWindow = 10 * time.Second
)

// lossRun describes a sample in which every packet that has come to its end vanished at one site.
type lossRun struct {
	site verdict.Site
	// vanishedCount includes the unverified packets, and provenCount does not.
	vanishedCount, provenCount int
	discoveryCount             int
	// finalPrefixCount counts the vanished packets that are not pending, and that no pending packet precedes.
	finalPrefixCount int
}

// findLossRun returns the zero lossRun if a packet of groups has another fate, or was seen beyond the site.
func findLossRun(groups []verdict.Group) lossRun {
	var run lossRun
	firstPendingID, lossHopIndex := int(unlimited>>1), uint32(0)
	for _, group := range groups {
		switch fate := group.Fate; {
		case fate.Kind == pb.Fate_lost || isUnverified(fate):
			if run.vanishedCount > 0 && run.site != fate.Site {
				return lossRun{}
			}
			run.site, run.vanishedCount, lossHopIndex = fate.Site, run.vanishedCount+group.Count, fate.HopIndex
			if fate.Kind == pb.Fate_lost {
				run.provenCount += group.Count
			}
		case fate.Pending:
			firstPendingID = min(firstPendingID, group.PacketIDs.First())
		case fate.Kind == pb.Fate_discovery || (fate.Kind == pb.Fate_unproven && fate.Doubt.Reason == pb.InconclusiveReason_hop_not_armed):
			run.discoveryCount += group.Count
		default:
			return lossRun{}
		}
	}
	if slices.ContainsFunc(groups, func(group verdict.Group) bool { return group.Fate.Pending && group.Fate.HopIndex > lossHopIndex }) {
		return lossRun{}
	}
	for _, group := range groups {
		for packetID := range group.PacketIDs.All() {
			if group.Fate.Site == run.site && !group.Fate.Pending && packetID < firstPendingID {
				run.finalPrefixCount++
			}
		}
	}
	return run
}

// chooseTotalLossLimit returns the mark limit of an origin whose path is armed, and ends the trace on proven total loss.
func (t *Tracer) chooseTotalLossLimit(o *origin, groups []verdict.Group) uint32 {
	p, markedCount := &o.pacing, o.sampler.GetMarkedCount()
	awaitsCounters := t.awaitsCounters(o.GetDirection())
	if awaitsCounters && t.plan.GetWindow().AsDuration()-time.Duration(o.sampler.GetWindowUsed()) < minCounterWindow &&
		slices.ContainsFunc(t.silentLinks, func(link silentLink) bool { return t.hasReached(link.since + silentLinkDelay) }) {
		return min(p.limit, markedCount)
	}
	if o.GetDirection() == pb.Direction_reply || t.hasDelivery {
		return unlimited
	}
	run := findLossRun(groups)
	// Once unmarked packets arrive, only a marked one that arrives too can still prove a loss, and that takes many.
	if run.site.Kind == pb.SiteKind_before_hop && t.openHop(run.site.SwitchID).epoch.HasUnmarkedArrival(run.site.PreviousSwitchID, o.GetDirection()) {
		return unlimited
	}
	if run.provenCount > 0 && run.finalPrefixCount >= totalLossPacketCount && !t.awaitsLatePackets() {
		t.stopMarking(pb.EndCause_total_loss)
		return p.limit
	}
	if run.provenCount == run.vanishedCount && run.provenCount < suspectPacketCount {
		return unlimited
	}
	limit := totalLossPacketCount + uint32(run.discoveryCount)
	switch {
	case awaitsCounters:
		p.minLossLimit, p.stepTime = markedCount+markCheckReserve, t.now
		return limit - markCheckReserve
	case run.provenCount > 0:
	case t.openHop(run.site.SwitchID).status.GetCounterError() != "" || t.hasReached(t.computeLatestStart()):
		return unlimited
	case markedCount >= max(limit, p.minLossLimit) && t.hasReached(p.stepTime+2*t.getTransitBound()):
		// No counter may have covered a packet so far.
		p.minLossLimit, p.stepTime = markedCount+1, t.now
	}
	return max(limit, p.minLossLimit)
}
