package ovs

import (
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/internal/datapath/ovs/wiretap"
)

// portReadInterval separates two reads of the ports' socket between rounds, so that it has room for a marked packet.
const portReadInterval = 50 * time.Millisecond

// equalFrameTimeout is how long a frame of a filtered port keeps an equal one from confirming a packet.
const equalFrameTimeout = time.Second

// sendMonitor has the frames that the ports of the bridge have sent lately. They carry no mark, so its socket copies all.
// The kernel copies a frame after the egress filters and the qdisc. A lost copy only leaves its packet unconfirmed.
type sendMonitor struct {
	tap *wiretap.Tap
	// sends are in the order of their copies, and were read by readTime.
	sends    []portSend
	readTime time.Duration
	// isFiltered is set for the index of each interface that can have an egress filter.
	isFiltered map[int]bool
}

type portSend struct {
	interfaceIndex int
	digest         uint64
	// latestTime is an upper bound on its time.
	latestTime time.Duration
	isTaken    bool
}

// watchPorts makes the socket copy what the switch sends to the kernel devices among its ports.
func (a *adapter) watchPorts() (err error) {
	var sendingIndexes, receivingIndexes []uint32
	for _, p := range a.ports {
		switch index := uint32(p.interfaceIndex); {
		case !p.isKernelDevice() || index == 0:
		case p.interfaceType == "internal" || p.interfaceType == "tap":
			// The switch writes to the other end of the device.
			receivingIndexes = append(receivingIndexes, index)
		default:
			sendingIndexes = append(sendingIndexes, index)
		}
	}
	filter := wiretap.SelectInterfaces(sendingIndexes, receivingIndexes)
	if a.portSends.tap != nil {
		return a.portSends.tap.SetFilter(filter)
	}
	a.portSends.tap, err = wiretap.OpenAll(filter)
	return err
}

func (a *adapter) readPortSends() error {
	m := &a.portSends
	previousReadTime := m.readTime
	m.readTime = a.clock.Now()
	a.timeConverter.calibrate(a.clock)
	return m.tap.ReadDigests(func(interfaceIndex int, digest uint64, timestamp time.Time) {
		_, latestTime := a.timeConverter.convert(timestamp, previousReadTime, a.clock.Now())
		m.sends = append(m.sends, portSend{interfaceIndex: interfaceIndex, digest: digest, latestTime: latestTime})
	})
}

// discardBefore forgets the sends that preceded endTime.
func (m *sendMonitor) discardBefore(endTime time.Duration) {
	m.sends = slices.DeleteFunc(m.sends, func(send portSend) bool {
		return send.latestTime+maxClockStep < endTime && (!m.isFiltered[send.interfaceIndex] || send.latestTime+equalFrameTimeout < endTime)
	})
}

// takeSend returns when the interface has sent a frame with digest since earliestTime. Each frame confirms one packet.
// Behind a filter it must be the only such frame, because the packet's own may be the one that was dropped.
func (m *sendMonitor) takeSend(interfaceIndex int, digest uint64, earliestTime time.Duration) (sendTime time.Duration, found bool) {
	isEqual := func(send portSend) bool { return send.digest == digest && send.interfaceIndex == interfaceIndex }
	index := slices.IndexFunc(m.sends, func(send portSend) bool {
		return isEqual(send) && !send.isTaken && send.latestTime+maxClockStep >= earliestTime
	})
	if index < 0 || (m.isFiltered[interfaceIndex] && (slices.ContainsFunc(m.sends[:index], isEqual) || slices.ContainsFunc(m.sends[index+1:], isEqual))) {
		return 0, false
	}
	m.sends[index].isTaken = true
	return max(m.sends[index].latestTime, earliestTime), true
}

func (m *sendMonitor) close() {
	if m.tap != nil {
		m.tap.Close()
	}
}
