package ovs

import (
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/vishvananda/netlink"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/internal/agentprocess"
)

// linkMonitor decides whether the driver of a port, or an interface below it, may have dropped a packet that sendMonitor saw.
type linkMonitor struct {
	links    map[string]linkState
	readTime time.Duration
}

type linkState struct {
	mtu          int
	failureCount uint64
	// doubtTime is the last reading that was the first, found the link down or backlogged, or found that failureCount or
	// mtu had changed.
	doubtTime time.Duration
}

func (m *linkMonitor) readLinks(clock agent.Clock) error {
	links, linkError := netlink.LinkList()
	qdiscs, qdiscError := netlink.QdiscList(nil)
	if err := errors.Join(linkError, qdiscError); errors.Is(err, netlink.ErrDumpInterrupted) {
		m.links = nil
		return nil
	} else if err != nil {
		return fmt.Errorf("read link statistics: %w", err)
	}
	m.readTime = clock.Now()
	dropCounts, backlogs := map[int]uint64{}, map[int]uint32{}
	for _, qdisc := range qdiscs {
		if attributes := qdisc.Attrs(); attributes.Statistics != nil && attributes.Statistics.Queue != nil {
			dropCounts[attributes.LinkIndex] += uint64(attributes.Statistics.Queue.Drops)
			backlogs[attributes.LinkIndex] += attributes.Statistics.Queue.Qlen
		}
	}
	states := make(map[string]linkState, len(links))
	for _, link := range links {
		attributes := link.Attrs()
		if attributes.Statistics == nil {
			continue
		}
		previous, found := m.links[attributes.Name]
		state := previous
		state.mtu = attributes.MTU
		state.failureCount = attributes.Statistics.TxDropped + attributes.Statistics.TxErrors + dropCounts[attributes.Index]
		if !found || attributes.Flags&net.FlagRunning == 0 || backlogs[attributes.Index] > 0 ||
			state.failureCount != previous.failureCount || state.mtu != previous.mtu {
			state.doubtTime = m.readTime
		}
		states[attributes.Name] = state
	}
	// What a lower interface drops is in no counter of the port.
	for _, link := range links {
		state, found := states[link.Attrs().Name]
		for _, lower := range agentprocess.ListLowerLinks(link, links) {
			state.doubtTime = max(state.doubtTime, states[lower.Attrs().Name].doubtTime)
		}
		if found {
			states[link.Attrs().Name] = state
		}
	}
	m.links = states
	return nil
}

// hasAccepted reports whether interfaceName accepted an IP packet of size bytes that was sent to it between
// earliestTime and the last reading.
func (m *linkMonitor) hasAccepted(interfaceName string, size int, earliestTime time.Duration) bool {
	state, found := m.links[interfaceName]
	return found && size <= state.mtu && state.doubtTime < earliestTime
}
