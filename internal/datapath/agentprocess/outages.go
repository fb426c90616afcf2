package agentprocess

import (
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/vishvananda/netlink"

	"github.com/curiocloud/hoptrace/agent"
)

// maxOutageCount bounds the outages of an OutageLog. Beyond it, the two oldest become one that concerns all addresses.
const maxOutageCount = 16

// OutageLog has the periods in which the host had set an underlay interface down, for agent.ReceptionReporter. An interface
// without a carrier is none of them: its cable and the port at its other end belong to the link. The zero value is empty. It
// is safe for concurrent use.
type OutageLog struct {
	mutex sync.Mutex // Guards the fields below.
	// outages is replaced, and never modified.
	outages    []agent.ReceptionOutage
	updateTime time.Duration
}

// Update notes the state of the interfaces with underlayNames among links, which were listed just before now.
func (l *OutageLog) Update(links []netlink.Link, underlayNames []string, now time.Duration) {
	l.setCurrent(listCurrentOutages(links, underlayNames), now)
}

func (l *OutageLog) setCurrent(current []agent.ReceptionOutage, now time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	outages := slices.Clone(l.outages)
	for index := range outages {
		known := &outages[index]
		if known.End != 0 {
			continue
		}
		if match := slices.IndexFunc(current, func(other agent.ReceptionOutage) bool {
			return other.InterfaceName == known.InterfaceName && slices.Equal(other.Addresses, known.Addresses)
		}); match >= 0 {
			current = slices.Delete(current, match, match+1)
		} else {
			known.End = now
		}
	}
	for _, added := range current {
		added.Start = l.updateTime
		outages = append(outages, added)
	}
	for len(outages) > maxOutageCount {
		first := slices.IndexFunc(outages, func(outage agent.ReceptionOutage) bool { return outage.End != 0 })
		offset := slices.IndexFunc(outages[first+1:], func(outage agent.ReceptionOutage) bool { return outage.End != 0 })
		if first < 0 || offset < 0 {
			break
		}
		second := first + 1 + offset
		outages[first].End, outages[first].Addresses = max(outages[first].End, outages[second].End), nil
		outages = slices.Delete(outages, second, second+1)
	}
	l.outages, l.updateTime = outages, now
}

// ListOutages is that of agent.ReceptionReporter. The caller must not modify the result.
func (l *OutageLog) ListOutages() []agent.ReceptionOutage {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.outages
}

// listCurrentOutages returns an outage without times for each underlay interface that is down. Beside one that works it concerns
// only its own addresses, so a member of a bond has none.
func listCurrentOutages(links []netlink.Link, underlayNames []string) (outages []agent.ReceptionOutage) {
	var downLinks []netlink.Link
	hasRunningLink := false
	for _, link := range links {
		if attributes := link.Attrs(); slices.Contains(underlayNames, attributes.Name) {
			if hasRunningLink = hasRunningLink || attributes.Flags&net.FlagRunning != 0; attributes.Flags&net.FlagUp == 0 {
				downLinks = append(downLinks, link)
			}
		}
	}
	for _, link := range downLinks {
		outage := agent.ReceptionOutage{InterfaceName: link.Attrs().Name}
		if listed, err := netlink.AddrList(link, netlink.FAMILY_ALL); hasRunningLink && err == nil {
			for _, entry := range listed {
				if address, isValid := netip.AddrFromSlice(entry.IP); isValid {
					outage.Addresses = append(outage.Addresses, address.Unmap())
				}
			}
			if len(outage.Addresses) == 0 {
				continue
			}
		}
		outages = append(outages, outage)
	}
	return outages
}
