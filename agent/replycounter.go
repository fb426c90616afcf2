package agent

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/curiocloud/hoptrace/flow"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// counterPollInterval is how soon a sampler with countsOnly reports its first packet.
const counterPollInterval = 100 * time.Millisecond

// replyCounter counts the replies that match selector at the port of a follower, and their requests. It includes the
// connections without a marked request, whose replies the follower cannot mark.
type replyCounter struct {
	selector flow.Selector
	// The entries are nil once the counter has closed. They had counted the initial counts when it opened.
	replyEntry                             *groupEntry
	requestEntry                           *selectorEntry[string, atomic.Uint64]
	initialReplyCount, initialRequestCount uint64
	replyCount, requestCount               uint64
}

func (a *Agent) openReplyCounter(s *sampler, selector flow.Selector) *replyCounter {
	c := &replyCounter{
		selector: selector, replyEntry: a.samplerTable.acquire(uint32(s.port), selector, s.filter), requestEntry: a.requestCounters.acquire(0, selector, s.portName),
	}
	c.initialReplyCount, c.initialRequestCount = c.replyEntry.position.getSlot().getPacketCount(), c.requestEntry.value.Load()
	return c
}

func (c *replyCounter) updateCounts() {
	if c.replyEntry != nil {
		c.replyCount, c.requestCount = c.replyEntry.position.getSlot().getPacketCount()-c.initialReplyCount, c.requestEntry.value.Load()-c.initialRequestCount
	}
}

func (a *Agent) closeReplyCounter(c *replyCounter) {
	c.updateCounts()
	a.samplerTable.release(c.replyEntry)
	a.requestCounters.release(c.requestEntry)
	c.replyEntry, c.requestEntry = nil, nil
}

func (f *follower) listCounters() []*replyCounter {
	if f.ownCounter == nil {
		return f.translatedCounters
	}
	return append(slices.Clip(f.translatedCounters), f.ownCounter)
}

// countTranslatedReplies opens a counter for the connections that are translated as w is, unless s has one connection or a counter covers w.
func (a *Agent) countTranslatedReplies(s *sampler, w *watch) {
	tuple := w.connection.replySelector.FirstTuple()
	if s.selector.IsExact() || slices.ContainsFunc(s.follower.listCounters(), func(c *replyCounter) bool { return c.selector.Matches(&tuple) }) {
		return
	}
	selector := s.selector.Reverse().Translate(tuple.Reverse()).Reverse()
	if selector.Destination != s.selector.Destination && selector.Source == s.selector.Source {
		// Other tenants of the NAT use other servers of the prefix.
		selector.Source = w.connection.replySelector.Source
	}
	c := a.openReplyCounter(s, selector)
	a.openPortHopCounter(s, selector)
	// The watch includes the request that is being delivered. The subtraction may wrap around.
	c.initialRequestCount -= w.countRequests()
	s.follower.translatedCounters = append(s.follower.translatedCounters, c)
}

// describeUnwatchedReplies sets the counts of the connections that s does not watch. status must have its watched_request_count.
func (s *sampler) describeUnwatchedReplies(status *pb.SamplerStatus) {
	var replyCount, requestCount uint64
	for _, c := range s.follower.listCounters() {
		c.updateCounts()
		replyCount, requestCount = replyCount+c.replyCount, requestCount+c.requestCount
	}
	matchedCount, _ := s.sumWatches()
	replyCount, requestCount = replyCount-min(replyCount, matchedCount), requestCount-min(requestCount, status.GetWatchedRequestCount())
	if len(s.follower.translatedCounters) == 0 {
		status.UnattributedCount, status.UnwatchedRequestCount = replyCount, requestCount
		return
	}
	// Other tenants may share a translated address, so the totals stay in the switch.
	expectedCount := uint64(float64(requestCount) * float64(matchedCount) / float64(max(1, status.GetWatchedRequestCount())))
	status.ExcessReplyCount = replyCount - min(replyCount, expectedCount)
}
