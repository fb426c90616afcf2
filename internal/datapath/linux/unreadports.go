package linux

import (
	"maps"
	"time"

	"github.com/vishvananda/netlink"
)

// A TAP interface accepts packets until its ring is full, whether or not the VM's process reads them. Its tx_packets counts the
// packets that were read (tun_put_user).
const (
	// maxUnreadDuration is for how long a packet may wait in the ring of a running guest.
	maxUnreadDuration = time.Second
	// portReadingInterval separates the readings of a port whose guest reads, and portReadingRetention bounds their age.
	portReadingInterval, portReadingRetention = 250 * time.Millisecond, 10 * time.Minute
)

// portReading is what is known of the packets that a guest has read.
type portReading struct {
	// readCount was the count from startTime to lastTime.
	readCount           uint64
	startTime, lastTime time.Duration
	// waitingTime is that of the first marked packet after startTime, or 0.
	waitingTime time.Duration
}

// portReadings has the ports that got marked packets, by interface index.
type portReadings map[uint32]portReading

// noteSend notes a marked packet for the port with interfaceIndex at sendTime, and reports whether an earlier one has been unread
// for maxUnreadDuration. countReads returns false for a port without such a count.
func (r portReadings) noteSend(interfaceIndex uint32, sendTime time.Duration, getTime func() time.Duration, countReads func(interfaceIndex uint32) (uint64, bool)) (isUnread bool) {
	reading, isKnown := r[interfaceIndex]
	now := getTime()
	if !isKnown {
		maps.DeleteFunc(r, func(_ uint32, other portReading) bool { return now-other.lastTime > portReadingRetention })
	}
	isUnread = reading.waitingTime != 0 && sendTime-reading.waitingTime >= maxUnreadDuration
	if !isKnown || isUnread || now-reading.lastTime >= portReadingInterval {
		if readCount, isCounted := countReads(interfaceIndex); !isKnown || !isCounted || readCount != reading.readCount {
			reading, isUnread = portReading{readCount: readCount, startTime: getTime()}, false
		}
		reading.lastTime = now
	}
	if reading.waitingTime == 0 && sendTime > reading.startTime {
		reading.waitingTime = sendTime
	}
	r[interfaceIndex] = reading
	return isUnread
}

// countTAPReads returns the packets that have been read from the interface, and false unless that is a TAP interface.
func countTAPReads(interfaceIndex uint32) (uint64, bool) {
	link, err := netlink.LinkByIndex(int(interfaceIndex))
	if err != nil || link.Type() != "tuntap" || link.Attrs().Statistics == nil {
		return 0, false
	}
	return link.Attrs().Statistics.TxPackets, true
}

// isUnread is portReadings.noteSend for a VM's port. The caller holds visitMutex.
func (d *datapath) isUnread(interfaceIndex uint32, sendTime time.Duration) bool {
	if d.portReadings == nil {
		d.portReadings = portReadings{}
	}
	return d.portReadings.noteSend(interfaceIndex, sendTime, d.clock.Now, countTAPReads)
}
