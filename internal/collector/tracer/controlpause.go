package tracer

import (
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/internal/verdict/proof"
)

// If every packet of a flow is marked, a link that drops only marked packets looks like a dead one, and the trace causes an outage.
// So when no mark has crossed a link, the sampler leaves some packets unmarked, as a control. See journal/bugs/k17-option-filter-blames-link.md.

// controlPacketCount unmarked packets end the pause.
const controlPacketCount = 2

// controlPause is the pause of one sampler.
type controlPause struct {
	state pauseState
	// The sampler stops at markLimit, and had left unmarkedCount packets unmarked before.
	markLimit     uint32
	unmarkedCount uint64
	endTime       time.Duration
}

// countAltered returns the marked packets of o and their siblings, which can include the marks of competing traces and are no controls.
func (o *origin) countAltered() uint64 {
	return uint64(o.sampler.GetMarkedCount()) + o.sampler.GetSiblingCount()
}

func (o *origin) countUnmarked() uint64 {
	return o.sampler.GetMatchedCount() - min(o.sampler.GetMatchedCount(), o.countAltered())
}

// hasUncrossedLink reports whether the marks of o end on a counted link that none has crossed, and for which isSelected holds.
func (t *traceProgress) hasUncrossedLink(o *origin, isSelected func(*silentLink) bool) bool {
	return !t.plan.GetProbe() && !t.hasDelivery(o.GetDirection()) && slices.ContainsFunc(t.silentLinks, func(link silentLink) bool {
		return link.liveTime != unset && link.hasCounter(link.receiver.counters, o.GetDirection()) && isSelected(&link)
	})
}

// chooseControlLimit starts or ends the controlPause of o, and returns its mark limit.
func (c *samplerController) chooseControlLimit(o *origin) uint32 {
	p, markedCount := &o.control, o.sampler.GetMarkedCount()
	// Fewer than 1 in 5 packets are unmarked.
	lacksControls := o.isOpen() && 4*o.countUnmarked() < o.countAltered()+4*controlPacketCount
	if p.state == pauseUnused && lacksControls && c.hasUncrossedLink(o, func(*silentLink) bool { return !c.analysis.hasStrippedMarks }) {
		if markedCount < minSparseLossCount+c.countDiscoveryIDs(o) || !c.hasUncrossedLink(o, func(link *silentLink) bool { return c.now >= c.computeFirstProofTime(link) }) {
			o.session.pollStatus(timing.counterReadInterval)
			return unlimited
		}
		*p = controlPause{state: pauseActive, markLimit: markedCount, unmarkedCount: o.countUnmarked(), endTime: c.now + timing.controlTimeout}
	}
	if p.state != pauseActive {
		return unlimited
	}
	if o.countUnmarked() < p.unmarkedCount+controlPacketCount && c.now < p.endTime && !c.hasDelivery(o.GetDirection()) {
		o.session.pollStatus(timing.statusPollInterval)
		c.wakeAt(p.endTime)
		return p.markLimit
	}
	p.state, p.endTime = pauseOver, c.now
	return unlimited
}

// readControlArrivals asks the receivers of the silent links whether the packets of a controlPause of o have arrived.
func (c *samplerController) readControlArrivals(o *origin) {
	if p := &o.control; p.state == pauseOver && c.now < p.endTime+proof.LateArrivalMargin {
		for _, link := range c.silentLinks {
			if !link.receiver.mayHaveWatermark(p.endTime) {
				link.receiver.requestWatermark(c.now, p.endTime, false)
			}
		}
	}
}

// updateControlRate leaves half of the packets of o unmarked while only such packets cross a link. The counts then soon show
// whether the marks cause the loss, which ends the marking.
func (c *samplerController) updateControlRate(o *origin) {
	switch {
	case o.control.state != pauseOver || c.analysis.hasStrippedMarks || !c.hasUncrossedLink(o, (*silentLink).hasUnmarkedArrivals):
		o.controlRate = 0
	case o.controlRate == 0:
		o.controlRate = o.measureMatchRate() / 2 / (1 + float64(o.sampler.GetSiblingCount())/float64(max(1, o.sampler.GetMarkedCount())))
	}
}
