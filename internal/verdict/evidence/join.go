package evidence

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/internal/util/packetset"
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

// maxDuplicateCount bounds the late arrivals that are attached to one leave. More are a stream of equal packets with false marks.
const maxDuplicateCount = 8

// minStreamPacketCount marked packets with one key are a stream with a constant payload.
const minStreamPacketCount = 8

// visitRecord is a record with a visit number.
type visitRecord struct {
	storedRecord
	sequence uint32
	// event replaces eventIndex, because the log's events are evidence.
	event *pb.Event
}

// joinedVisit is what the arrive of a visit has given it.
type joinedVisit struct {
	packetID    mark.PacketID
	hopIndex    uint32
	attribution attribution
	// The sequence number and the time of the arrive.
	sequence uint32
	time     int64
}

// epochVisits is the visits of one epoch.
type epochVisits struct {
	// unjoined is ordered by sequence number.
	unjoined []visitRecord
	joined   map[mark.PacketID]joinedVisit
	// None of the first leavelessCount of unjoined had a possible leave when the log had leaveCount leaves and epochCount epochs.
	// A link whose packets all have false marks would otherwise cost each batch a pass over all their visits.
	leavelessCount, leaveCount, epochCount int
}

// joinState is the part of a Log for the compact mark.
type joinState struct {
	leaves leaveIndex
	// hasEqualMarks is set if a key has several leaves, and hasSlowJoin if an arrival was not prompt.
	hasEqualMarks, hasSlowJoin bool
	// interchangeableIDs has the packets whose arrivals may be those of others. ambiguousIDs also has those with an arrival
	// that the latest summary could not attribute at once. The joins of all other packets stand.
	interchangeableIDs, ambiguousIDs packetset.Set
	// surplusIDs has the packets of each stream that has more arrivals than leaves. A visit that is left out may have a false mark.
	surplusIDs packetset.Set
	// links and unattributed are the results of the latest attributeVisits. links lasts only for that summary.
	links        map[equalMarksKey][]*markedLink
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
func (l *Log) HasCompactRecords() bool { return l.join.leaves.list != nil || l.join.unjoinedCount > 0 }

// StartAttachment makes the key suffice for a join, so that the visits which could prove nothing are still attached. The log must
// not be summarized afterwards.
func (l *Log) StartAttachment() {
	l.join.isDecided = true
	// No summary has checked the visits that joined since the verdict's.
	for _, run := range l.runs {
		for index := 0; index < len(run.records) && len(l.join.surplusIDs) > 0; index++ {
			if held := &run.records[index]; held.visitNumber != 0 && l.join.surplusIDs.Contains(int(held.packetID)) {
				held.attribution = unknownPacket
			}
		}
	}
	l.joinVisits()
}

// addVisitRecord adds a record that epoch has not accounted for. Up to remainingCount further ones follow.
func (l *Log) addVisitRecord(epoch *Epoch, added visitRecord, remainingCount int) {
	v := &epoch.visits
	index := len(v.unjoined)
	if index > 0 && v.unjoined[index-1].sequence > added.sequence {
		index, _ = v.search(added.sequence)
	}
	v.leavelessCount = min(v.leavelessCount, index)
	v.unjoined = slices.Insert(slices.Grow(v.unjoined, remainingCount), index, added)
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
	if v.leaveCount != len(l.join.leaves.list) || v.epochCount != len(l.epochs) {
		v.leavelessCount, v.leaveCount, v.epochCount = 0, len(l.join.leaves.list), len(l.epochs)
	}
	remaining, untried, run := v.unjoined[:v.leavelessCount], v.unjoined[v.leavelessCount:], recordRun{epochIndex: epoch.index}
	// recentEvents has the latest event of each kind, and its index in the log.
	var recentEvents [pb.EventKind_error + 1]struct {
		event *pb.Event
		index uint16
	}
	for index, held := range untried {
		visit, isJoined := v.joined[held.packetID]
		hasLeaves := isJoined
		if !isJoined && held.event.GetKind() == pb.EventKind_arrive {
			leaves, hopCount := l.findPossibleLeaves(&held)
			if hasLeaves = len(leaves) > 0; hasLeaves {
				visit, isJoined = l.joinArrive(epoch, &held, leaves, hopCount)
			}
		}
		if !isJoined || len(l.events)+2 > maxTableSize {
			if !hasLeaves && v.leavelessCount == len(remaining) {
				v.leavelessCount++
			}
			remaining = append(remaining, held)
			continue
		}
		if run.records == nil {
			run.firstSequence, run.records = held.sequence, make([]storedRecord, 0, len(untried)-index)
		} else if held.sequence != run.firstSequence+uint32(len(run.records)) {
			l.addRun(epoch, run)
			run.firstSequence, run.records = held.sequence, run.records[len(run.records):]
		}
		recent := &recentEvents[held.event.GetKind()]
		if recent.event != held.event || l.traits[recent.index].getHopIndex() != visit.hopIndex {
			recent.event, recent.index = held.event, l.internEventAt(held.event, visit.hopIndex)
		}
		held.visitNumber, held.packetID, held.eventIndex = held.packetID, visit.packetID, recent.index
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

// internEventAt is internEvent for event with hopIndex.
func (l *Log) internEventAt(event *pb.Event, hopIndex uint32) uint16 {
	if event.GetHopIndex() != hopIndex {
		event = proto.CloneOf(event)
		event.HopIndex = hopIndex
	}
	return l.internEvent(event)
}

// findPossibleLeaves returns the leaves with the key of arrive, which are hopCount hops earlier. The result is valid as that of findLeaves.
func (l *Log) findPossibleLeaves(arrive *visitRecord) (leaves []*compactLeave, hopCount uint32) {
	key := l.makeLinkKey(arrive.event.GetPeer(), arrive.flowIndex, arrive.fingerprint)
	if leaves = l.findLeaves(key); len(leaves) > 0 {
		return leaves, 1
	}
	if inbound := l.findInboundLeave(key); inbound != nil {
		return []*compactLeave{inbound}, 2
	}
	return nil, 0
}

// joinArrive joins the visit of arrive to the nearest of leaves that has its hop limit. attributeVisits may correct that.
func (l *Log) joinArrive(epoch *Epoch, arrive *visitRecord, leaves []*compactLeave, hopCount uint32) (visit joinedVisit, isJoined bool) {
	visit = joinedVisit{sequence: arrive.sequence, time: arrive.time}
	if isSafe := epoch.clock.IsKnown() && !visit.contradicts(epoch.Watermark()); !isSafe && !l.join.isDecided {
		return visit, false
	}
	arrival := timedRecord{timeRange: epoch.findTimeRange(arrive.time), maxReceiveDelay: computeMaxReceiveDelay(arrive.event)}
	earliest := arrival.start - arrival.maxReceiveDelay
	isOfStream := l.join.isDecided && isStream(leaves, func(leave *compactLeave) mark.PacketID { return leave.packetID })
	var minDistance int64
	var nearest *compactLeave
	var nearestTime timeRange
	for _, leave := range leaves {
		leaveTime := l.findLeaveTime(leave)
		lead, lag := leaveTime.end-earliest, arrival.end-leaveTime.start
		isInWindow := l.epochs[leave.epochIndex].clock.IsKnown() && lead <= maxJoinLead && lag <= maxJoinLag
		isOtherTurn := hopCount == 1 && leave.hopLimit != arrive.hopLimit && leave.hopLimit != 0 && arrive.hopLimit != 0
		isSurplus := l.join.isDecided && l.mayBeFalseMark(leave, isOfStream, isPrompt(leaveTime, arrival))
		if distance := max(lead, lag); !isOtherTurn && !isSurplus && (isInWindow || l.join.isDecided) && (!isJoined || distance < minDistance) {
			nearest, nearestTime, minDistance, isJoined = leave, leaveTime, distance, true
		}
	}
	if isJoined {
		visit.packetID, visit.hopIndex = nearest.packetID, min(l.traits[nearest.eventIndex].getHopIndex()+hopCount, mark.MaxHopIndex)
		l.join.hasSlowJoin = l.join.hasSlowJoin || !isPrompt(nearestTime, arrival)
		if epoch.visits.joined == nil {
			epoch.visits.joined = make(map[mark.PacketID]joinedVisit, len(epoch.visits.unjoined)/2)
		}
		nearest.joinCount = min(nearest.joinCount+1, maxDuplicateCount)
		epoch.visits.joined[arrive.packetID], nearest.hasArrival = visit, nearest.hasArrival || hopCount == 1
	}
	return visit, isJoined
}

// isStream reports whether leaves, which are equal, are of more packets than retransmissions explain. A further arrival of a
// retransmitted packet is taken for a duplicate.
func isStream[Leave any](leaves []Leave, getPacketID func(Leave) mark.PacketID) bool {
	packetIDs := make([]mark.PacketID, 0, minStreamPacketCount)
	for index := 0; index < len(leaves) && len(packetIDs) < minStreamPacketCount; index++ {
		if packetID := getPacketID(leaves[index]); !slices.Contains(packetIDs, packetID) {
			packetIDs = append(packetIDs, packetID)
		}
	}
	return len(packetIDs) == minStreamPacketCount
}

// mayBeFalseMark reports whether an arrival after the verdict, with the key of leave, may be that of an unmarked packet. No summary
// follows that could tell. isOfStream is the result of isStream for the leaves with that key.
func (l *Log) mayBeFalseMark(leave *compactLeave, isOfStream, isPrompt bool) bool {
	if isOfStream {
		return l.join.surplusIDs.Contains(int(leave.packetID)) || leave.hasArrival && !isPrompt
	}
	return leave.joinCount == maxDuplicateCount && !isPrompt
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

// listUnjoinedArrivals returns the keys of the visits that have joined no leave, or possibly the wrong one. It may omit
// those that equal none of vanished.
func (l *Log) listUnjoinedArrivals(vanished []passage) map[linkKey]unattributedArrivals {
	keys := map[linkKey]unattributedArrivals{}
	if l.join.hasStaleHopIndexes {
		for key := range l.listLeaveKeys {
			keys[key] = unattributedArrivals{}
		}
	}
	fingerprints := map[uint32]bool{}
	for index := 0; index < len(vanished) && l.join.unjoinedCount > 0; index++ {
		fingerprints[vanished[index].from.fingerprint] = true
	}
	for _, epoch := range l.epochs {
		for index := 0; index < len(epoch.visits.unjoined) && len(fingerprints) > 0; index++ {
			if held := &epoch.visits.unjoined[index]; fingerprints[held.fingerprint] && held.event.GetKind() == pb.EventKind_arrive {
				key := l.makeLinkKey(held.event.GetPeer(), held.flowIndex, held.fingerprint)
				keys[key] = unattributedArrivals{hasWaitedLong: keys[key].hasWaitedLong || computeMaxReceiveDelay(held.event) > maxJoinLead}
			}
		}
	}
	maps.Copy(keys, l.join.unattributed)
	return keys
}
