package evidence

import (
	"math/bits"
	"math/rand/v2"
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
	// previousNumber is that of the previous leave in the same bucket, or 0.
	previousNumber, fingerprint                    uint32
	senderIndex, epochIndex, eventIndex, flowIndex uint16
	packetID                                       mark.PacketID
	hopLimit                                       uint8
	// hasArrival is set once a visit of the next hop has joined it. joinCount counts the visits, up to maxDuplicateCount.
	hasArrival bool
	joinCount  uint8
}

// leaveChunkSize leaves share an allocation, so that the list grows without copying.
const leaveChunkSize = 64

// bucketMultiplier is odd. It is random, because a tenant chooses the bytes of its packets.
var bucketMultiplier = rand.Uint64() | 1

// leaveIndex has a trace's compact leaves, numbered from 1 to count in the order in which they were added. It holds no pointer
// for a leave, and no map: those were a third of a collector's heap and a fifth of its allocations.
type leaveIndex struct {
	senderIDs []string
	chunks    []*[leaveChunkSize]compactLeave
	count     int
	// buckets has the number of the latest leave with each hash of sender and fingerprint, or 0. Its length is a power of 2.
	buckets []uint32
	// found is the memory of the latest result of findLeaves or findInboundLeave.
	found []*compactLeave
	// These are the argument and the result of the latest findSender, and the length of senderIDs then.
	recentSenderID                       string
	recentSenderIndex, recentSenderCount int
}

func (x *leaveIndex) getLeave(number uint32) *compactLeave {
	return &x.chunks[(number-1)/leaveChunkSize][(number-1)%leaveChunkSize]
}

func (x *leaveIndex) getBucket(senderIndex uint16, fingerprint uint32) *uint32 {
	hash := (uint64(senderIndex)<<32 | uint64(fingerprint)) * bucketMultiplier
	return &x.buckets[hash>>(bits.LeadingZeros64(uint64(len(x.buckets)))+1)]
}

// addLeave sets the previousNumber of its copy of added.
func (x *leaveIndex) addLeave(added *compactLeave) {
	if x.count%leaveChunkSize == 0 {
		x.chunks = append(x.chunks, new([leaveChunkSize]compactLeave))
	}
	x.count++
	*x.getLeave(uint32(x.count)) = *added
	firstNumber := x.count
	if x.count > len(x.buckets) {
		x.buckets, firstNumber = make([]uint32, max(2*leaveChunkSize, 4*len(x.buckets))), 1
	}
	for number := uint32(firstNumber); number <= uint32(x.count); number++ {
		leave := x.getLeave(number)
		bucket := x.getBucket(leave.senderIndex, leave.fingerprint)
		leave.previousNumber, *bucket = *bucket, number
	}
}

func (l *Log) makeLinkKey(senderID string, flowIndex uint16, fingerprint uint32) linkKey {
	tuple := &l.tuples[flowIndex]
	return linkKey{senderID, tuple.Source, tuple.Destination, tuple.Network, fingerprint}
}

// addCompactLeave notes leave, a record of epoch, for the visits of later hops.
func (l *Log) addCompactLeave(epoch *Epoch, leave *storedRecord) {
	if leave.fingerprint == 0 {
		return
	}
	x, senderID := &l.join.leaves, epoch.facts.GetSwitchId()
	if equals := l.findLeaves(l.makeLinkKey(senderID, leave.flowIndex, leave.fingerprint)); len(equals) > 0 {
		l.join.hasEqualMarks = true
		l.join.addInterchangeable(leave.packetID, equals)
	}
	senderIndex := x.findSender(senderID)
	if senderIndex < 0 {
		senderIndex, x.senderIDs = len(x.senderIDs), append(x.senderIDs, senderID)
	}
	x.addLeave(&compactLeave{
		time: leave.time, senderIndex: uint16(senderIndex), epochIndex: epoch.index, eventIndex: leave.eventIndex, flowIndex: leave.flowIndex,
		packetID: leave.packetID, hopLimit: leave.hopLimit, fingerprint: leave.fingerprint,
	})
}

// findSender returns the index of senderID, or -1. Consecutive records mostly have one sender.
func (x *leaveIndex) findSender(senderID string) int {
	if x.recentSenderID != senderID || x.recentSenderCount != len(x.senderIDs) || len(x.senderIDs) == 0 {
		x.recentSenderID, x.recentSenderCount, x.recentSenderIndex = senderID, len(x.senderIDs), slices.Index(x.senderIDs, senderID)
	}
	return x.recentSenderIndex
}

// appendChain appends to l.join.leaves.found the leaves of the sender at senderIndex that have the addresses and the fingerprint of key.
func (l *Log) appendChain(senderIndex int, key *linkKey, isMatch func(*compactLeave) bool) {
	x := &l.join.leaves
	for number := *x.getBucket(uint16(senderIndex), key.fingerprint); number != 0; {
		leave := x.getLeave(number)
		if number = leave.previousNumber; leave.fingerprint != key.fingerprint || int(leave.senderIndex) != senderIndex {
			continue
		}
		if tuple := &l.tuples[leave.flowIndex]; tuple.Source == key.source && tuple.Destination == key.destination && isMatch(leave) {
			x.found = append(x.found, leave)
		}
	}
}

// findLeaves returns the leaves with key, in the order in which they were added. The result is valid until the next use of the index.
func (l *Log) findLeaves(key linkKey) []*compactLeave {
	x := &l.join.leaves
	x.found = x.found[:0]
	if senderIndex := x.findSender(key.senderID); senderIndex >= 0 {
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
	for index := range x.count {
		if leave := x.getLeave(uint32(index + 1)); !yield(l.makeLinkKey(x.senderIDs[leave.senderIndex], leave.flowIndex, leave.fingerprint)) {
			return
		}
	}
}

// findLeaveTime returns the bounds of the time of leave on the collector's clock.
func (l *Log) findLeaveTime(leave *compactLeave) timeRange {
	return l.epochs[leave.epochIndex].findTimeRange(leave.time)
}
