package agent

import (
	"iter"
	"sync/atomic"
	"time"

	"github.com/curiocloud/hoptrace/flow"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// maxRequestGap is the longest pause between two requests after which a tuple is taken to have the same user. It is
// shorter than the session timeouts of NATs.
const maxRequestGap = 5 * time.Second

// The bits of Packet.TCPFlags.
const tcpFIN, tcpSYN, tcpRST, tcpACK = 0x01, 0x02, 0x04, 0x10

// connection is a tuple with which a marked packet has left for a port. The packets that leave for the port with it are
// its requests, and those that enter with it reversed its replies. All traces share it, so that a packet's cost does not
// grow with their number.
type connection struct {
	// requestPosition counts the requests.
	requestPosition, replyPosition slotReference[connection]
	replySelector                  flow.Selector
	echoIdentifier                 uint16
	watchCount                     int // Held visits count too. It is guarded by the agent's mutex.

	// activeTime is that of the latest request, or of a later reply if no pause since has exceeded maxIdleDuration.
	requestTime, activeTime atomic.Int64
	// generation changes whenever another flow may have taken the tuple.
	generation atomic.Uint32
	isClosing  atomic.Bool
	// pauseCount counts the gaps between requests that exceeded pauseThreshold, unless that is 0.
	pauseThreshold atomic.Int64
	pauseCount     atomic.Uint32
	// replyPorts has getPortBit of each port at which a reply has entered. The hook for requests does not know the PortID.
	replyPorts atomic.Uint64
}

func getPortBit(port PortID) uint64 { return 1 << (port % 64) }

// locateConnection leaves out the network, which may differ between the two directions of a port.
func locateConnection(tuple *flow.Tuple, echoIdentifier uint16) flowKey {
	input := makeKeyInput(0, tuple)
	input.ports |= uint64(echoIdentifier)
	return exactShape.computeKey(input)
}

func makeRequestPoint(portName string) countingPoint {
	return countingPoint{kind: pb.EventKind_leave, peer: portName}
}

var replyPoint = countingPoint{kind: pb.EventKind_arrive}

// findConnections yields the slot and the key of each connection that packet belongs to at point. It takes no lock.
func (a *Agent) findConnections(point countingPoint, packet *Packet) iter.Seq2[*flowSlot[connection], flowKey] {
	return func(yield func(*flowSlot[connection], flowKey) bool) {
		locator := locateConnection(&packet.Flow, packet.EchoIdentifier)
		filterBits := locator.getFilterBits()
		for level := a.connections.newestLevel.Load(); level != nil; level = level.next.Load() {
			if !level.mayContain(locator, filterBits) {
				continue
			}
			key := point.computeKey(locator)
			for slot := range level.listSlots(locator, key) {
				if !yield(slot, key) {
					return
				}
			}
		}
	}
}

// noteRequest accounts for a packet that leaves for portName, and returns its connection or nil. It takes no lock.
func (a *Agent) noteRequest(portName string, packet *Packet) *connection {
	if !a.requestCounters.isEmpty() {
		reversed := packet.Flow.Reverse()
		for entry := range a.requestCounters.findEntries(0, &reversed) {
			if entry.qualifier == portName {
				entry.value.Add(packet.getSegmentCount())
			}
		}
	}
	return a.updateConnection(portName, packet)
}

// updateConnection adds the request packet to its connection, and returns that or nil.
func (a *Agent) updateConnection(portName string, packet *Packet) *connection {
	for slot, key := range a.findConnections(makeRequestPoint(portName), packet) {
		c := slot.entry.Load()
		if _, hasKey := slot.addPackets(key, packet.getSegmentCount()); !hasKey || c == nil {
			continue
		}
		now := a.now()
		isReopened := packet.TCPFlags&(tcpSYN|tcpACK) == tcpSYN && c.isClosing.Swap(false)
		if gap := now - time.Duration(c.requestTime.Swap(int64(now))); gap > maxRequestGap || isReopened {
			c.generation.Add(1)
		} else if threshold := time.Duration(c.pauseThreshold.Load()); threshold != 0 && gap > threshold {
			c.pauseCount.Add(1)
		}
		c.activeTime.Store(int64(now))
		c.noteClosing(packet)
		return c
	}
	return nil
}

// noteReply accounts for a packet that enters at port. It takes no lock.
func (a *Agent) noteReply(port PortID, packet *Packet) {
	for slot := range a.findConnections(replyPoint, packet) {
		if c := slot.entry.Load(); c != nil {
			if c.noteClosing(packet); c.replyPorts.Load()&getPortBit(port) == 0 {
				c.replyPorts.Or(getPortBit(port))
			}
			if now := a.now(); !c.isIdle(now) {
				c.activeTime.Store(int64(now))
			}
		}
	}
}

func (c *connection) isIdle(now time.Duration) bool {
	return now > time.Duration(c.activeTime.Load())+maxIdleDuration
}

func (c *connection) noteClosing(packet *Packet) {
	if packet.Flow.Protocol == flow.TCP && packet.TCPFlags&(tcpFIN|tcpRST) != 0 {
		c.isClosing.Store(true)
	}
}

// findConnection returns the connection of a request that leaves for portName, or nil. The agent's mutex must be held.
func (a *Agent) findConnection(portName string, packet *Packet) *connection {
	for slot := range a.findConnections(makeRequestPoint(portName), packet) {
		return slot.entry.Load()
	}
	return nil
}

// addConnection returns a new connection whose first request is the marked packet, or nil if the table is full.
func (a *Agent) addConnection(portName string, packet *Packet) *connection {
	if a.connections.entryCount >= a.config.MaxFlowCounterCount {
		return nil
	}
	reversed := packet.Flow.Reverse()
	c := &connection{replySelector: reversed.Selector(), echoIdentifier: packet.EchoIdentifier}
	c.requestTime.Store(int64(a.now()))
	requestLocator, replyLocator := locateConnection(&packet.Flow, c.echoIdentifier), locateConnection(&reversed, c.echoIdentifier)
	c.requestPosition = a.connections.add(requestLocator, makeRequestPoint(portName).computeKey(requestLocator), c)
	c.replyPosition = a.connections.add(replyLocator, replyPoint.computeKey(replyLocator), c)
	return a.updateConnection(portName, packet)
}

func (a *Agent) releaseConnection(c *connection) {
	if c.watchCount--; c.watchCount == 0 {
		a.connections.remove(c.requestPosition)
		a.connections.remove(c.replyPosition)
	}
}

func (c *connection) countRequests() uint64 { return c.requestPosition.getSlot().getPacketCount() }
