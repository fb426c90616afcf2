package evidence

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// A hop logs a packet that arrived with the compact mark under a visit number. This file joins such a visit to the leave with
// the same fingerprint, which gives it the packet ID and the hop index. Its own leaves then join the visits of the next hop.
// A visit that joins no leave is of another trace, or has a false mark, and never becomes part of the evidence.

// No packet of another trace with the key of a leave is marked within mark.CompactKeyLifetime of it. So an arrival with that key is of the
// leave, or of an equal packet of its trace, if it is at most maxJoinLead earlier and maxJoinLag later, unless a link has delayed an equal packet by maxJoinLead.
const (
	maxJoinLead = int64(mark.CompactKeyLifetime / 2)
	maxJoinLag  = int64(mark.CompactKeyLifetime - 5*time.Second)
)

// linkKey identifies a packet with the compact mark on the links from one switch.
type linkKey struct {
	senderID            string
	source, destination netip.Addr
	network             uint32
	fingerprint         uint32
}

// compactLeave is a record of a leave with the compact mark.
type compactLeave struct {
	key      equalMarksKey
	epoch    *Epoch
	time     int64
	packetID mark.PacketID
	hopIndex uint32
}

// keyLeaves is the leaves with one linkKey.
type keyLeaves struct {
	list []compactLeave
	// hasArrival is set once a visit has joined one.
	hasArrival bool
}

// visitRecord is a record with a visit number.
type visitRecord struct {
	storedRecord
	sequence uint32
	// event replaces eventIndex, because the log's events are evidence.
	event *pb.Event
}

// joinedVisit is what the arrive of a visit has given it.
type joinedVisit struct {
	packetID mark.PacketID
	hopIndex uint32
	// The two flags are as in storedRecord.
	isInterchangeable, isUnattributed bool
	// The sequence number and the time of the arrive.
	sequence uint32
	time     int64
}

// epochVisits is the visits of one epoch.
type epochVisits struct {
	// unjoined is ordered by sequence number.
	unjoined []visitRecord
	joined   map[mark.PacketID]joinedVisit
}

// joinState is the part of a Log for the compact mark.
type joinState struct {
	leaves map[linkKey]*keyLeaves
	// inboundLeaves has them by the key that a packet has after the next hop, if that translates nothing, without the network.
	inboundLeaves map[linkKey][]compactLeave
	// hasEqualMarks is set if a key has several leaves, and hasSlowJoin if an arrival was not prompt.
	hasEqualMarks, hasSlowJoin bool
	// links and unattributed are the results of the latest attributeVisits.
	links        map[equalMarksKey]*markedLink
	unattributed map[linkKey]unattributedArrivals
	// hasStaleHopIndexes is set once the table of events had no space for a corrected hop index.
	hasStaleHopIndexes bool
	// isDecided is set once no verdict can rest on further records.
	isDecided     bool
	unjoinedCount int
	// revision rises whenever a status changes what a summary finds.
	revision int
}

// GetCompactRevision returns a number that rises whenever a status confirms a claim or lets visits be joined.
func (l *Log) GetCompactRevision() int { return l.join.revision }

// HasCompactRecords reports whether the log has had a leave with the compact mark, or has a visit that joined none.
func (l *Log) HasCompactRecords() bool { return l.join.leaves != nil || l.join.unjoinedCount > 0 }

// StartAttachment makes the key suffice for a join, so that the visits which could prove nothing are still attached. The log must
// not be summarized afterwards.
func (l *Log) StartAttachment() {
	l.join.isDecided = true
	l.joinVisits()
}

func (l *Log) makeLinkKey(senderID string, flowIndex uint16, fingerprint uint32) linkKey {
	tuple := &l.tuples[flowIndex]
	return linkKey{senderID, tuple.Source, tuple.Destination, tuple.Network, fingerprint}
}

// addCompactLeave notes leave, a record of epoch, for the visits of later hops.
func (l *Log) addCompactLeave(epoch *Epoch, leave *storedRecord) {
	hopIndex := l.traits[leave.eventIndex].getHopIndex()
	if leave.fingerprint == 0 {
		return
	}
	if l.join.leaves == nil {
		l.join.leaves, l.join.inboundLeaves = map[linkKey]*keyLeaves{}, map[linkKey][]compactLeave{}
	}
	key := l.makeLinkKey(epoch.facts.GetSwitchId(), leave.flowIndex, leave.fingerprint)
	known := l.join.leaves[key]
	if known == nil {
		known = &keyLeaves{}
		l.join.leaves[key] = known
	}
	added := compactLeave{equalMarksKey{key, l.events[leave.eventIndex].GetPeer()}, epoch, leave.time, leave.packetID, hopIndex}
	known.list = append(known.list, added)
	key.senderID, key.network = added.key.peer, 0
	l.join.inboundLeaves[key] = append(l.join.inboundLeaves[key], added)
	l.join.hasEqualMarks = l.join.hasEqualMarks || len(known.list) > 1
}

// addVisitRecord adds a record that epoch has not accounted for.
func (l *Log) addVisitRecord(epoch *Epoch, added visitRecord) {
	index, _ := epoch.visits.search(added.sequence)
	epoch.visits.unjoined = slices.Insert(epoch.visits.unjoined, index, added)
	epoch.accounted = epoch.accounted.add(span{added.sequence, added.sequence + 1})
	l.join.unjoinedCount++
}

// HasUnjoinedVisits reports whether e has records of a visit that has joined no leave.
func (e *Epoch) HasUnjoinedVisits() bool { return len(e.visits.unjoined) > 0 }

// search returns the index in unjoined that the record with sequence has or would have, and whether it is there.
func (v *epochVisits) search(sequence uint32) (int, bool) {
	return slices.BinarySearchFunc(v.unjoined, sequence, func(held visitRecord, target uint32) int { return cmp.Compare(held.sequence, target) })
}

// joinVisits adds the records of each visit whose leave is known, and reports whether there were any.
func (l *Log) joinVisits() (hasJoined bool) {
	for previousCount := 0; l.join.unjoinedCount > 0 && l.join.unjoinedCount != previousCount; {
		previousCount = l.join.unjoinedCount
		for _, epoch := range l.epochs {
			l.joinEpochVisits(epoch)
		}
		hasJoined = hasJoined || l.join.unjoinedCount < previousCount
	}
	return hasJoined
}

func (l *Log) joinEpochVisits(epoch *Epoch) {
	v := &epoch.visits
	remaining, run := v.unjoined[:0], recordRun{epochIndex: epoch.index}
	for index, held := range v.unjoined {
		visit, isJoined := v.joined[held.packetID]
		if !isJoined && held.event.GetKind() == pb.EventKind_arrive {
			visit, isJoined = l.joinArrive(epoch, &held)
		}
		if !isJoined || len(l.events)+2 > maxTableSize {
			remaining = append(remaining, held)
			continue
		}
		if run.records == nil {
			run.firstSequence, run.records = held.sequence, make([]storedRecord, 0, len(v.unjoined)-index)
		} else if held.sequence != run.firstSequence+uint32(len(run.records)) {
			l.addRun(epoch, run)
			run.firstSequence, run.records = held.sequence, run.records[len(run.records):]
		}
		if held.event.GetHopIndex() != visit.hopIndex {
			held.event = proto.CloneOf(held.event)
			held.event.HopIndex = visit.hopIndex
		}
		held.visitNumber, held.packetID, held.eventIndex = held.packetID, visit.packetID, l.internEvent(held.event)
		run.records = append(run.records, held.storedRecord)
	}
	if run.records != nil {
		l.addRun(epoch, run)
	}
	l.join.unjoinedCount -= len(v.unjoined) - len(remaining)
	v.unjoined = remaining
	if len(remaining) == 0 {
		v.unjoined = nil
	}
}

// findLeaves returns the leaves that arrive can be of, or nil, and the hops from them to it.
func (l *Log) findLeaves(arrive *visitRecord) (leaves *keyLeaves, hopCount uint32) {
	key := l.makeLinkKey(arrive.event.GetPeer(), arrive.flowIndex, arrive.fingerprint)
	if own := l.join.leaves[key]; own != nil {
		return own, 1
	}
	if inbound := l.findInboundLeaves(key); inbound != nil {
		return &keyLeaves{list: inbound}, 2
	}
	return nil, 0
}

// findInboundLeaves returns the leave of the hop before the sender of key, which has no record of the packet because it has
// restarted. That takes a packet which has no equal and kept its bytes. The result is otherwise nil.
func (l *Log) findInboundLeaves(key linkKey) []compactLeave {
	key.network = 0
	if inbound := l.join.inboundLeaves[key]; len(inbound) == 1 && l.hasSeveralEpochs(key.senderID) {
		return inbound
	}
	return nil
}

func (l *Log) hasSeveralEpochs(switchID string) bool {
	isOfSwitch := func(epoch *Epoch) bool { return epoch.facts.GetSwitchId() == switchID }
	index := slices.IndexFunc(l.epochs, isOfSwitch)
	return index >= 0 && slices.ContainsFunc(l.epochs[index+1:], isOfSwitch)
}

// joinArrive joins the visit of arrive to the nearest leave that has its key. attributeVisits may correct that.
func (l *Log) joinArrive(epoch *Epoch, arrive *visitRecord) (visit joinedVisit, isJoined bool) {
	visit = joinedVisit{sequence: arrive.sequence, time: arrive.time}
	leaves, hopCount := l.findLeaves(arrive)
	isSafe := epoch.clock.IsKnown() && !visit.contradicts(epoch.Watermark())
	if leaves == nil || (!isSafe && !l.join.isDecided) {
		return visit, false
	}
	earliest, latest := epoch.clock.Earliest(arrive.time)-computeMaxReceiveDelay(arrive.event), epoch.clock.Latest(arrive.time)
	var minDistance int64
	var nearest compactLeave
	for _, leave := range leaves.list {
		lead, lag := leave.epoch.clock.Latest(leave.time)-earliest, latest-leave.findEarliestTime()
		isInWindow := leave.epoch.clock.IsKnown() && lead <= maxJoinLead && lag <= maxJoinLag
		if distance := max(lead, lag); (isInWindow || l.join.isDecided) && (!isJoined || distance < minDistance) {
			nearest, minDistance, isJoined = leave, distance, true
		}
	}
	if isJoined {
		visit.packetID, visit.hopIndex = nearest.packetID, min(nearest.hopIndex+hopCount, mark.MaxHopIndex)
		l.join.hasSlowJoin = l.join.hasSlowJoin || !isPrompt(nearest.epoch.findTimeRange(nearest.time), epoch.findTimeRange(arrive.time))
		if epoch.visits.joined == nil {
			epoch.visits.joined = map[mark.PacketID]joinedVisit{}
		}
		epoch.visits.joined[arrive.packetID], leaves.hasArrival = visit, true
	}
	return visit, isJoined
}

// contradicts reports whether watermark covers the time of v and not its records, because a claim has replayed them since.
// Together they would prove that the packet never left the hop, so whichever of the two comes second has to wait.
func (v joinedVisit) contradicts(watermark *pb.Watermark) bool {
	return watermark != nil && v.time <= watermark.GetTime() && v.sequence >= watermark.GetRecordCount()
}

func (v *epochVisits) contradicts(watermark *pb.Watermark) bool {
	for _, visit := range v.joined {
		if visit.contradicts(watermark) {
			return true
		}
	}
	return false
}

// listUnjoinedArrivals returns the keys of the visits that have joined no leave, or possibly the wrong one.
func (l *Log) listUnjoinedArrivals() map[linkKey]unattributedArrivals {
	keys := map[linkKey]unattributedArrivals{}
	if l.join.hasStaleHopIndexes {
		for key := range l.join.leaves {
			keys[key] = unattributedArrivals{}
		}
	}
	for _, epoch := range l.epochs {
		for index := range epoch.visits.unjoined {
			if held := &epoch.visits.unjoined[index]; held.event.GetKind() == pb.EventKind_arrive {
				key := l.makeLinkKey(held.event.GetPeer(), held.flowIndex, held.fingerprint)
				keys[key] = unattributedArrivals{hasWaitedLong: keys[key].hasWaitedLong || computeMaxReceiveDelay(held.event) > maxJoinLead}
			}
		}
	}
	maps.Copy(keys, l.join.unattributed)
	return keys
}
