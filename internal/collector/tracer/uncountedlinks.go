package tracer

import (
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/internal/evidence"
	"github.com/curiocloud/hoptrace/internal/fact"
	"github.com/curiocloud/hoptrace/internal/proof"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// A link that carries some marks and loses others is named only by its counts. Unless the marks delimit enough of those,
// it takes requested counters, which start when the first mark has vanished, and many readings of both ends.

// The two ends are read one in readOffsetDivisor of the interval between readings apart.
const readOffsetDivisor = 10

// watchLateArrivals takes lateArrivalReadingCount readings in the longest delay of a link.
const lateArrivalReadingCount = 10

// countedLink is a link that has been among the uncountedLinks of a review.
type countedLink struct {
	site proof.Site
	// After the end of marking, evidence.Log.GetLinkBacklog last grew by minBacklogGrowth at growthTime, to backlog.
	backlog, growthTime time.Duration
}

// awaitUncountedLinks lists such links on which nothing is proven yet, and keeps the verdict waiting for their counts.
func (t *Tracer) awaitUncountedLinks(analysis *proof.Analysis) {
	r := &t.review
	for _, sample := range analysis.Samples {
		for _, group := range sample.Groups {
			if group.IsOnLink() && group.HasVanished() && t.awaitFinalReadings(group.Site) {
				continue
			}
			if isUnchecked(&group) && !slices.Contains(r.uncountedLinks, group.Site) &&
				slices.Contains(t.openSession(group.Site.SwitchID).status.GetPreviousSwitchIds(), group.Site.PreviousSwitchID) &&
				!slices.ContainsFunc(sample.Groups, func(other proof.Group) bool {
					return other.Site == group.Site && other.HasVanished() && !isUnchecked(&other)
				}) {
				r.uncountedLinks = append(r.uncountedLinks, group.Site)
			}
		}
	}
	for _, site := range r.uncountedLinks {
		index := slices.IndexFunc(t.countedLinks, func(link countedLink) bool { return link.site == site })
		if index < 0 {
			index, t.countedLinks = len(t.countedLinks), append(t.countedLinks, countedLink{site: site})
		}
		if t.phase == marking {
			continue
		}
		link := &t.countedLinks[index]
		if backlog := t.log.GetLinkBacklog(site.PreviousSwitchID, site.SwitchID); backlog >= link.backlog+timing.minBacklogGrowth {
			link.backlog, link.growthTime = backlog, t.now
		}
		dueTime := t.computeCountingEnd(link)
		if s := t.openSession(site.SwitchID); s.state == pb.ArmState_armed && s.status.GetCounterError() == "" && t.now < dueTime {
			r.addPending(&proof.Missing{Result: fact.Result{SwitchID: site.SwitchID, DueTime: int64(dueTime)}}, false)
		}
	}
}

// awaitFinalReadings keeps the verdict waiting for the readings that show whether the deficit of the link at site
// persists. It reports whether any can still come.
func (t *Tracer) awaitFinalReadings(site proof.Site) (isWaiting bool) {
	for _, request := range t.log.ListReadingRequests() {
		if s := t.findReader(request); s != nil && request.SenderID == site.PreviousSwitchID && request.ReceiverID == site.SwitchID {
			isWaiting = true
			t.review.addPending(&proof.Missing{Result: fact.Result{SwitchID: s.switchID, DueTime: request.DueTime}}, true)
		}
	}
	return isWaiting
}

// findReader returns the session that can answer request, or nil.
func (t *Tracer) findReader(request evidence.ReadingRequest) *session {
	for _, s := range t.sessions {
		if s.epoch == request.Epoch && s.state == pb.ArmState_armed {
			return s
		}
	}
	return nil
}

// watchLateArrivals reads the receiver, and then the sender, of each link that waits for its final readings. Those alone
// would miss late arrivals whose deficit a further delay has renewed.
func (t *Tracer) watchLateArrivals() {
	interval := (t.getTransitBound() + proof.LateArrivalMargin) / lateArrivalReadingCount
	for _, request := range t.log.ListReadingRequests() {
		if t.findReader(request) != nil {
			t.readPeriodically(t.openSession(request.ReceiverID), interval, 0)
			t.readPeriodically(t.openSession(request.SenderID), interval, interval/readOffsetDivisor)
		}
	}
}

// isReadingLinks reports whether the ends of a link may be read several times a second.
func (t *Tracer) isReadingLinks() bool {
	return len(t.countedLinks) > 0 || len(t.log.ListReadingRequests()) > 0
}

// computeCountingEnd returns until when the verdict waits for the counts of link. Marking must have ended.
func (t *Tracer) computeCountingEnd(link *countedLink) time.Duration {
	return min(max(t.ending.closeTime, link.growthTime)+timing.uncountedLinkTimeout, t.computeDueTime()-timing.answerTimeout)
}

func isUnchecked(group *proof.Group) bool {
	return group.IsOnLink() && group.HasVanished() && group.Steps[len(group.Steps)-1].GetMarkCheck() == pb.MarkCheck_marks_unchecked
}

// readUncountedLinks reads the sender so that every third reading follows another by just over the transit bound. The
// counts of an interval need a reading of the receiver before its start and one after its end, so those alternate.
func (t *Tracer) readUncountedLinks() {
	if t.countStandbys(); t.phase != marking {
		t.watchLateArrivals()
		t.readStandbys()
	}
	for _, link := range t.countedLinks {
		// While marking goes on, a later mark can still void a proof, and the readings beside marks prove the most.
		interval := (t.getTransitBound() + timing.clockMargin) / 3
		if t.phase != marking {
			if interval *= 2; t.now >= t.computeCountingEnd(&link) || !slices.Contains(t.review.uncountedLinks, link.site) {
				continue
			}
		}
		sender, receiver := t.openSession(link.site.PreviousSwitchID), t.openSession(link.site.SwitchID)
		t.countSuspectLink(sender, receiver)
		t.readPeriodically(sender, interval, 0)
		t.readPeriodically(receiver, 2*interval, interval/readOffsetDivisor)
		t.readPeriodically(receiver, 2*interval, interval-interval/readOffsetDivisor)
	}
}

// readWatchedLink reads the sender once the counters have started, and then at long intervals. It reads the receiver just
// before that, and just over the transit bound after.
func (t *Tracer) readWatchedLink(sender, receiver *session) {
	startTime, leadTime := sender.departureTime+timing.retryDelay, timing.retryDelay/readOffsetDivisor
	t.readOnce(receiver, startTime-leadTime)
	t.readOnce(sender, startTime)
	period := t.getTransitBound() + proof.LateArrivalMargin
	t.readPeriodically(receiver, period, period-leadTime)
	t.readPeriodically(sender, period, 0)
	t.readPeriodically(receiver, period, t.getTransitBound()+timing.clockMargin)
}

func (t *Tracer) readOnce(s *session, dueTime time.Duration) {
	if s.state == pb.ArmState_armed && !s.mayHaveWatermark(dueTime) {
		s.requestWatermark(t.now, dueTime, false)
	}
}

// readPeriodically asks s for a watermark offset after each multiple of period.
func (t *Tracer) readPeriodically(s *session, period, offset time.Duration) {
	if s.state == pb.ArmState_armed {
		s.requestWatermark(t.now, (max(0, s.fetches.time)+period-offset)/period*period+offset, false)
	}
}
