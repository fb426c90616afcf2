package agent

import (
	"time"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// UnmarkableCounter is part of an Offload in which some matching packets cannot take an offer, such as buffers of
// several segments. Without it, every packet that CountMatches counts must be able to.
type UnmarkableCounter interface {
	// CountUnmarkable returns how many of the packets of CountMatches could not have taken an offer, had there been one.
	CountUnmarkable(ruleID uint64) uint64
}

// matchTotals is running totals of a sampler's packets. markable are those that had a chance to be marked.
type matchTotals struct{ matched, markable uint64 }

func (c matchTotals) encodeSince(earlier matchTotals) *pb.MatchCounts {
	matchedCount := c.matched - min(c.matched, earlier.matched)
	return &pb.MatchCounts{MatchedCount: matchedCount, UnmarkableCount: matchedCount - min(matchedCount, c.markable-earlier.markable)}
}

// matchHistory divides the packets of a sampler by whether it could mark them.
type matchHistory struct {
	// atStart precedes the first mark of the sample, and atMark includes the latest mark.
	current, atStart, atMark matchTotals
	// unmarkableCount is the latest value of the datapath, and canMark and slotTime the state of the sampler since current was read.
	unmarkableCount uint64
	canMark         bool
	slotTime        time.Duration
	discoveryCount  uint32
	// windowOffset is the time of the sample's first mark, minus the window that was used by then.
	windowOffset time.Duration
	// hasUnrequestedPackets is as in pb.SamplerStatus.
	hasUnrequestedPackets bool
	enclosure             enclosure
}

// updateMatchHistory accounts for the packets since its last call. It must follow each change of s.canMark.
func (a *Agent) updateMatchHistory(s *sampler) {
	h, unmarkableCount := &s.history, s.history.unmarkableCount
	matchedCount := max(h.current.matched, a.countMatchedPackets(s))
	if counter, isCounter := a.config.Offload.(UnmarkableCounter); isCounter && a.isOffloaded(s) {
		unmarkableCount = max(unmarkableCount, counter.CountUnmarkable(s.installation.rule.ID))
	}
	if tracker, isTracker := a.config.Offload.(RequestTracker); isTracker && a.isOffloaded(s) && s.installation.rule.RequiresRequest {
		h.hasUnrequestedPackets = h.hasUnrequestedPackets || tracker.HasUnrequestedPackets(s.installation.rule.ID)
	}
	// The two counters are not read at once, so an excess of the second is carried over.
	addedCount := matchedCount - h.current.matched
	addedUnmarkableCount := min(addedCount, unmarkableCount-h.unmarkableCount)
	// The rate limit would have passed over these packets anyway, so a pause that ends before the slot time omits nothing.
	if h.canMark || (s.markedCount > 0 && a.now() < h.slotTime) {
		h.current.markable += addedCount - addedUnmarkableCount
	}
	if !h.canMark {
		h.enclosure.pausedCount += addedCount
	}
	if h.canMark != s.canMark() {
		a.notePauseBoundary(s, s.canMark())
	}
	h.current.matched, h.unmarkableCount, h.canMark = matchedCount, h.unmarkableCount+addedUnmarkableCount, s.canMark()
	h.slotTime = s.slotTime
}

// noteMark follows the update for the mark with markNumber, which counts from 1.
func (h *matchHistory) noteMark(markNumber uint32, windowOffset time.Duration) {
	if markNumber == 1 || markNumber == h.discoveryCount+1 {
		h.atStart = matchTotals{max(1, h.current.matched) - 1, max(1, h.current.markable) - 1}
		h.windowOffset, h.enclosure = windowOffset, enclosure{}
	}
	h.atMark, h.enclosure.pausedCountAtMark = h.current, h.enclosure.pausedCount
}

func (a *Agent) describeMatches(s *sampler, status *pb.SamplerStatus) {
	_, refusesProbes := a.config.Datapath.(ProbeRefuser)
	if status.CanProbe = !refusesProbes && a.config.AcceptsProbeProtocol; s.probe || !s.hasOpened {
		return
	}
	a.updateMatchHistory(s)
	status.DatapathUnmarkableCount = s.history.unmarkableCount
	status.SampleMatches, status.TailMatches = s.history.atMark.encodeSince(s.history.atStart), s.history.current.encodeSince(s.history.atMark)
	status.EnclosedMatches = s.history.describeEnclosed(status.GetSampleMatches())
	status.HasUnrequestedPackets = s.history.hasUnrequestedPackets || (s.follower != nil && s.follower.hasIdlePackets())
	if s.markedCount > 0 {
		endTime := s.closeTime
		if !s.isClosed() {
			endTime = a.now()
		}
		status.SamplePauseDuration = new(int64(max(0, endTime-s.computeWindowUsed(endTime)-s.history.windowOffset)))
	}
}
