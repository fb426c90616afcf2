package linux

import (
	"maps"
	"sync"
	"time"

	"github.com/vishvananda/netlink"

	"github.com/curiocloud/hoptrace/internal/datapath/agentprocess/pathmtu"
)

// A TAP interface accepts packets until its ring is full, whether or not the VM's process reads them. Its tx_packets counts the
// packets that were read (tun_put_user).
const (
	// maxUnreadDuration is for how long a packet may wait in the ring of a running guest.
	maxUnreadDuration = time.Second
	// portReadingInterval separates the readings of a port, and portReadingRetention bounds their age.
	portReadingInterval, portReadingRetention = 100 * time.Millisecond, 10 * time.Minute
	// portReadingTimeout bounds the time for which a record waits for a reading.
	portReadingTimeout = 2 * maxUnreadDuration
)

// portReading is what is known of the packets that a guest has read.
type portReading struct {
	// readCount was the count from startTime to lastTime. Both are 0 without a count.
	readCount           uint64
	startTime, lastTime time.Duration
	// waitingTime is that of the first marked packet after startTime, or 0. sendTime is that of the latest.
	waitingTime, sendTime time.Duration
	// isPolled is set while a goroutine reads the count. lacksCount is set if the port is no TAP interface.
	isPolled, lacksCount bool
}

// noteSend notes a marked packet for the port at sendTime.
func (r *portReading) noteSend(sendTime time.Duration) {
	if r.sendTime = max(r.sendTime, sendTime); r.waitingTime == 0 && r.startTime != 0 && sendTime > r.startTime {
		r.waitingTime = sendTime
	}
}

// noteCount adds readCount, which was read between requestTime and responseTime.
func (r *portReading) noteCount(readCount uint64, requestTime, responseTime time.Duration) {
	if r.startTime == 0 || readCount != r.readCount {
		r.readCount, r.startTime, r.waitingTime = readCount, responseTime, 0
	}
	r.lastTime = requestTime
}

// needsReading reports whether a marked packet waits that no reading has decided about.
func (r *portReading) needsReading() bool {
	return r.waitingTime != 0 && r.lastTime < max(r.sendTime, r.waitingTime+maxUnreadDuration)
}

// checkSend decides about the marked packet at sendTime. Once a reading has found an earlier one unread, it is pending until the
// count rises, or has been constant for maxUnreadDuration.
func (r *portReading) checkSend(sendTime, now time.Duration) (state pathmtu.SendState, isUnread bool) {
	switch {
	case r.waitingTime == 0 || sendTime < r.waitingTime || r.lastTime-r.waitingTime < portReadingInterval/2:
		return pathmtu.SendConfirmed, false
	case r.lastTime >= max(sendTime, r.waitingTime+maxUnreadDuration):
		return pathmtu.SendConfirmed, true
	case now-sendTime < portReadingTimeout:
		return pathmtu.SendPending, false
	}
	return pathmtu.SendUncertain, false
}

// portReadings has the ports that got marked packets. A reading takes the kernel's RTNL lock, which can be held for seconds, so
// no method waits for one.
type portReadings struct {
	mutex sync.Mutex // Guards ports and their content.
	// ports is keyed by interface index.
	ports map[uint32]*portReading
}

// readCounter returns the packets that have been read from an interface, and false if it has no such count.
type readCounter func(interfaceIndex uint32) (readCount uint64, hasCount bool, err error)

// noteSend notes a marked packet for the port with interfaceIndex at sendTime, and starts the readings that it needs.
func (r *portReadings) noteSend(interfaceIndex uint32, sendTime time.Duration, getTime func() time.Duration, countReads readCounter) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	port := r.ports[interfaceIndex]
	if port == nil {
		if r.ports == nil {
			r.ports = map[uint32]*portReading{}
		}
		maps.DeleteFunc(r.ports, func(_ uint32, other *portReading) bool { return sendTime-other.sendTime > portReadingRetention })
		port = &portReading{}
		r.ports[interfaceIndex] = port
	}
	if port.noteSend(sendTime); !port.isPolled && !port.lacksCount {
		port.isPolled = true
		go r.pollPort(port, interfaceIndex, getTime, countReads)
	}
}

// pollPort reads the count of port at least once, and until it needs no further reading.
func (r *portReadings) pollPort(port *portReading, interfaceIndex uint32, getTime func() time.Duration, countReads readCounter) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for port.isPolled {
		isFirst := port.startTime == 0
		if r.mutex.Unlock(); !isFirst {
			time.Sleep(portReadingInterval)
		}
		requestTime := getTime()
		readCount, hasCount, err := countReads(interfaceIndex)
		responseTime := getTime()
		if r.mutex.Lock(); err != nil || !hasCount {
			*port = portReading{sendTime: port.sendTime, lacksCount: err == nil}
			return
		}
		port.noteCount(readCount, requestTime, responseTime)
		port.isPolled = port.needsReading()
	}
}

// checkSend is portReading.checkSend for the port with interfaceIndex.
func (r *portReadings) checkSend(interfaceIndex uint32, sendTime, now time.Duration) (state pathmtu.SendState, isUnread bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if port := r.ports[interfaceIndex]; port != nil {
		return port.checkSend(sendTime, now)
	}
	return pathmtu.SendConfirmed, false
}

// countTAPReads is the readCounter of TAP interfaces.
func countTAPReads(interfaceIndex uint32) (uint64, bool, error) {
	link, err := netlink.LinkByIndex(int(interfaceIndex))
	if err != nil || link.Type() != "tuntap" || link.Attrs().Statistics == nil {
		return 0, false, err
	}
	return link.Attrs().Statistics.TxPackets, true, nil
}
