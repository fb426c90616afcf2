package evidence

import (
	"net/netip"
	"slices"

	"github.com/curiocloud/hoptrace/mark"
)

// linkKey identifies a packet with the compact mark on the links from one switch.
type linkKey struct {
	senderID            string
	source, destination netip.Addr
	network             uint32
	fingerprint         uint32
}

// compactLeave is a record of a leave with the compact mark. Its indexes refer to the log's tables.
type compactLeave struct {
	time int64
	// previousNumber is 1 more than the index of the previous leave with the same chainKey, or 0.
	previousNumber, fingerprint       uint32
	epochIndex, eventIndex, flowIndex uint16
	packetID                          mark.PacketID
	hopLimit                          uint8
	// hasArrival is set once a visit of the next hop has joined it. joinCount counts the visits, up to maxDuplicateCount.
	hasArrival bool
	joinCount  uint8
}

// chainKey is the part of a linkKey by which leaves are indexed.
type chainKey struct{ senderIndex, fingerprint uint32 }

// leaveIndex has a trace's compact leaves. It holds no pointer for a leave: a map by linkKey was a third of a collector's heap.
type leaveIndex struct {
	senderIDs []string
	list      []compactLeave
	// lastNumbers has the start of each chain, like compactLeave.previousNumber.
	lastNumbers map[chainKey]uint32
	// found is the memory of the latest result of findLeaves or findInboundLeave.
	found []*compactLeave
}

func (l *Log) makeLinkKey(senderID string, flowIndex uint16, fingerprint uint32) linkKey {
	tuple := &l.tuples[flowIndex]
	return linkKey{senderID, tuple.Source, tuple.Destination, tuple.Network, fingerprint}
}

// addCompactLeave notes leave, a record of epoch, for the visits of later hops. About remainingCount further ones follow.
func (l *Log) addCompactLeave(epoch *Epoch, leave *storedRecord, remainingCount int) {
	if leave.fingerprint == 0 {
		return
	}
	x, senderID := &l.join.leaves, epoch.facts.GetSwitchId()
	if x.lastNumbers == nil {
		x.lastNumbers = make(map[chainKey]uint32, remainingCount)
	}
	senderIndex := slices.Index(x.senderIDs, senderID)
	if senderIndex < 0 {
		senderIndex, x.senderIDs = len(x.senderIDs), append(x.senderIDs, senderID)
	}
	key := chainKey{uint32(senderIndex), leave.fingerprint}
	previousNumber := x.lastNumbers[key]
	if previousNumber != 0 {
		if equals := l.findLeaves(l.makeLinkKey(senderID, leave.flowIndex, leave.fingerprint)); len(equals) > 0 {
			l.join.hasEqualMarks = true
			l.join.addInterchangeable(leave.packetID, equals)
		}
	}
	x.list = append(slices.Grow(x.list, remainingCount), compactLeave{
		time: leave.time, previousNumber: previousNumber, epochIndex: epoch.index, eventIndex: leave.eventIndex, flowIndex: leave.flowIndex, packetID: leave.packetID,
		hopLimit: leave.hopLimit, fingerprint: leave.fingerprint,
	})
	x.lastNumbers[key] = uint32(len(x.list))
}

// appendChain appends to l.join.leaves.found the leaves of the sender at senderIndex that have the addresses and the fingerprint of key.
func (l *Log) appendChain(senderIndex int, key *linkKey, isMatch func(*compactLeave) bool) {
	x := &l.join.leaves
	for number := x.lastNumbers[chainKey{uint32(senderIndex), key.fingerprint}]; number != 0; number = x.list[number-1].previousNumber {
		leave := &x.list[number-1]
		if tuple := &l.tuples[leave.flowIndex]; tuple.Source == key.source && tuple.Destination == key.destination && isMatch(leave) {
			x.found = append(x.found, leave)
		}
	}
}

// findLeaves returns the leaves with key, in the order in which they were added. The result is valid until the next use of the index.
func (l *Log) findLeaves(key linkKey) []*compactLeave {
	x := &l.join.leaves
	x.found = x.found[:0]
	if senderIndex := slices.Index(x.senderIDs, key.senderID); senderIndex >= 0 {
		l.appendChain(senderIndex, &key, func(leave *compactLeave) bool { return l.tuples[leave.flowIndex].Network == key.network })
		slices.Reverse(x.found)
	}
	return x.found
}

// findInboundLeave returns the leave of the hop before the sender of key, which has no record of the packet because it has
// restarted. That takes a packet which has no equal and kept its bytes. The result is otherwise nil.
func (l *Log) findInboundLeave(key linkKey) *compactLeave {
	if !slices.Contains(l.restartedSwitchIDs, key.senderID) {
		return nil
	}
	x := &l.join.leaves
	x.found = x.found[:0]
	for senderIndex := range x.senderIDs {
		l.appendChain(senderIndex, &key, func(leave *compactLeave) bool { return l.events[leave.eventIndex].GetPeer() == key.senderID })
	}
	if len(x.found) != 1 {
		return nil
	}
	return x.found[0]
}

func hasArrival(leaves []*compactLeave) bool {
	return slices.ContainsFunc(leaves, func(leave *compactLeave) bool { return leave.hasArrival })
}

// listLeaveKeys yields the key of each leave.
func (l *Log) listLeaveKeys(yield func(linkKey) bool) {
	x := &l.join.leaves
	for key, number := range x.lastNumbers {
		for ; number != 0; number = x.list[number-1].previousNumber {
			if !yield(l.makeLinkKey(x.senderIDs[key.senderIndex], x.list[number-1].flowIndex, key.fingerprint)) {
				return
			}
		}
	}
}

// findLeaveTime returns the bounds of the time of leave on the collector's clock.
func (l *Log) findLeaveTime(leave *compactLeave) timeRange {
	return l.epochs[leave.epochIndex].findTimeRange(leave.time)
}
