package agentprocess

import (
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/vishvananda/netlink"

	"github.com/curiocloud/hoptrace/agent"
)

// LinkMonitor decides from their statistics whether an interface, or one below it, may have dropped a packet in its qdisc or
// its driver. It is not safe for concurrent use.
type LinkMonitor struct {
	// links is indexed by interface index, and is nil unless the last reading is consistent.
	links    map[int]linkState
	readTime time.Duration
}

type linkState struct {
	mtu          int
	failureCount uint64
	// doubtTime is the last reading that was the first, found the link down or backlogged, or found that failureCount or
	// mtu had changed.
	doubtTime      time.Duration
	hasClsactQdisc bool
}

// ReadLinks takes a reading of all interfaces.
func (m *LinkMonitor) ReadLinks(clock agent.Clock) error {
	links, linkError := netlink.LinkList()
	qdiscs, qdiscError := netlink.QdiscList(nil)
	if err := errors.Join(linkError, qdiscError); errors.Is(err, netlink.ErrDumpInterrupted) {
		m.links = nil
		return nil
	} else if err != nil {
		return fmt.Errorf("read link statistics: %w", err)
	}
	m.readTime = clock.Now()
	dropCounts, backlogs, hasClsactQdisc := map[int]uint64{}, map[int]uint32{}, map[int]bool{}
	for _, qdisc := range qdiscs {
		if qdisc.Type() == "clsact" {
			hasClsactQdisc[qdisc.Attrs().LinkIndex] = true
		}
		if attributes := qdisc.Attrs(); attributes.Statistics != nil && attributes.Statistics.Queue != nil {
			dropCounts[attributes.LinkIndex] += uint64(attributes.Statistics.Queue.Drops)
			backlogs[attributes.LinkIndex] += attributes.Statistics.Queue.Qlen
		}
	}
	states := make(map[int]linkState, len(links))
	for _, link := range links {
		attributes := link.Attrs()
		if attributes.Statistics == nil {
			continue
		}
		previous, found := m.links[attributes.Index]
		state := previous
		state.mtu, state.hasClsactQdisc = attributes.MTU, hasClsactQdisc[attributes.Index]
		state.failureCount = attributes.Statistics.TxDropped + attributes.Statistics.TxErrors + dropCounts[attributes.Index]
		if !found || attributes.Flags&net.FlagRunning == 0 || backlogs[attributes.Index] > 0 ||
			state.failureCount != previous.failureCount || state.mtu != previous.mtu {
			state.doubtTime = m.readTime
		}
		states[attributes.Index] = state
	}
	// What a lower interface drops is in no counter of the port.
	for _, link := range links {
		state, found := states[link.Attrs().Index]
		for _, lower := range ListLowerLinks(link, links) {
			state.doubtTime = max(state.doubtTime, states[lower.Attrs().Index].doubtTime)
		}
		if found {
			states[link.Attrs().Index] = state
		}
	}
	m.links = states
	return nil
}

// HasReadingSince reports whether the last reading is consistent, and ended at startTime or later.
func (m *LinkMonitor) HasReadingSince(startTime time.Duration) bool {
	return m.links != nil && m.readTime >= startTime
}

// HasAccepted reports whether an interface accepted an IP packet of size bytes that was sent to it between earliestTime
// and the last reading.
func (m *LinkMonitor) HasAccepted(interfaceIndex, size int, earliestTime time.Duration) bool {
	state, found := m.links[interfaceIndex]
	return found && size <= state.mtu && state.doubtTime < earliestTime
}

// HasClsactQdisc reports whether an interface can have tc filters on egress.
func (m *LinkMonitor) HasClsactQdisc(interfaceIndex int) bool {
	return m.links[interfaceIndex].hasClsactQdisc
}
