package tracer

import (
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/internal/verdict"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// lateArrivalMargin is how long beyond the transit bound a link gets to deliver a packet before it is named. A starved
// machine delivered packets after up to 2.7 s. The margin delays a verdict whose first loss on a link is that recent;
// see journal/starved-hosts.md.
const lateArrivalMargin = 4 * time.Second

// suspectLink is a link on which packets have vanished. They may only be late until its receiver has reported on dueTime.
type suspectLink struct {
	site    verdict.Site
	dueTime time.Duration
}

// listSuspectLinks returns the links whose vanished packets are still waited for.
//
// One packet that stays missing shows that a link loses packets, so only the oldest is waited for, which rarely takes
// any time. Once a packet of the trace has taken half the transit bound on any link, all are waited for.
func (t *Tracer) listSuspectLinks() []suspectLink {
	hasHighLatency := t.log.GetMaxLinkLatency() > t.getTransitBound()/2
	var links []suspectLink
	for group := range t.review.listGroups {
		fate := &group.Fate
		if fate.Site.Kind != pb.SiteKind_before_hop {
			continue
		}
		dueTime := time.Duration(fate.Since) + t.getTransitBound() + lateArrivalMargin
		if hasHighLatency {
			dueTime = time.Duration(fate.Until) + lateArrivalMargin
		}
		switch index := slices.IndexFunc(links, func(link suspectLink) bool { return link.site == fate.Site }); {
		case index < 0:
			links = append(links, suspectLink{fate.Site, dueTime})
		case hasHighLatency:
			links[index].dueTime = max(links[index].dueTime, dueTime)
		default:
			links[index].dueTime = min(links[index].dueTime, dueTime)
		}
	}
	return slices.DeleteFunc(links, func(link suspectLink) bool {
		receiver := t.openHop(link.site.SwitchID)
		return t.hasReportedUntil(receiver, link.dueTime) || (receiver.failure != "" && t.hasReached(link.dueTime+connectedStopTimeout))
	})
}

// awaitsLatePackets reports whether a link may still deliver the packets for which it would be named now.
func (t *Tracer) awaitsLatePackets() bool { return len(t.listSuspectLinks()) > 0 }

// requestLatePackets asks the receiver of each suspect link for the watermark that ends the wait.
func (t *Tracer) requestLatePackets() {
	for _, link := range t.listSuspectLinks() {
		t.fetchAt(t.openHop(link.site.SwitchID), link.dueTime+driftMargin, true)
	}
}
