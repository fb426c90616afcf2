package evidence

import (
	"maps"
	"slices"
	"sort"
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

// visitRun is records with visit numbers and consecutive sequence numbers. A join relabels them in place.
type visitRun struct {
	firstSequence uint32
	records       []storedRecord
	// events are those of the batch. The eventIndex of a record refers to them, because the log's events are evidence.
	events []*pb.Event
}

func (r *visitRun) slice(start, end int) visitRun {
	return visitRun{r.firstSequence + uint32(start), r.records[start:end:end], r.events}
}

// visitRecord is a record of a visitRun.
type visitRecord struct {
	*storedRecord
	sequence uint32
	event    *pb.Event
}

// joinedVisit is what the arrive of a visit has given it.
type joinedVisit struct {
	// The time and the sequence number of the arrive.
	time        int64
	sequence    uint32
	packetID    mark.PacketID
	hopIndex    uint8
	attribution attribution
	isJoined    bool
}

// epochVisits is the visits of one epoch.
type epochVisits struct {
	// unjoined is ordered by sequence number.
	unjoined []visitRun
	// joined is indexed by visit number, from mark.FirstVisitNumber. An agent numbers its visits consecutively.
	joined []joinedVisit
	// No record in the first leavelessCount of unjoined had a possible leave when the log had leaveCount leaves and epochCount epochs.
	// A link whose packets all have false marks would otherwise cost each batch a pass over all their visits.
	leavelessCount, leaveCount, epochCount int
}

// findJoined returns the visit with number, or nil if it has joined no leave.
func (v *epochVisits) findJoined(number mark.PacketID) *joinedVisit {
	if index := int(number - mark.FirstVisitNumber); index < len(v.joined) && v.joined[index].isJoined {
		return &v.joined[index]
	}
	return nil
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
	// visitCount is the total length of the epochs' tables of joined visits, which maxRecordCount bounds.
	visitCount int
	// revision rises whenever a status changes what a summary finds.
	revision int
}

// GetCompactRevision returns a number that rises whenever a status confirms a claim or lets visits be joined.
func (l *Log) GetCompactRevision() int { return l.join.revision }

// HasCompactRecords reports whether the log has had a leave with the compact mark, or has a visit that joined none.
func (l *Log) HasCompactRecords() bool { return l.join.leaves.count > 0 || l.join.unjoinedCount > 0 }

// StartAttachment makes the key suffice for a join, so that the visits which could prove nothing are still attached. The log must
// not be summarized afterwards.
func (l *Log) StartAttachment() {
	l.join.isDecided = true
	l.freeSummaryState()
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

// addVisitRun adds run, which is not empty and has no record that epoch has accounted for.
func (l *Log) addVisitRun(epoch *Epoch, run visitRun) {
	v := &epoch.visits
	index := v.countRunsUpTo(run.firstSequence)
	v.leavelessCount, v.unjoined = min(v.leavelessCount, index), slices.Insert(v.unjoined, index, run)
	epoch.accounted = epoch.accounted.add(span{run.firstSequence, run.firstSequence + uint32(len(run.records))})
	l.join.unjoinedCount += len(run.records)
}

// HasUnjoinedVisits reports whether e has records of a visit that has joined no leave.
func (e *Epoch) HasUnjoinedVisits() bool { return len(e.visits.unjoined) > 0 }

// countRunsUpTo returns how many of unjoined start at or before sequence.
func (v *epochVisits) countRunsUpTo(sequence uint32) int {
	return sort.Search(len(v.unjoined), func(index int) bool { return v.unjoined[index].firstSequence > sequence })
}

// findUnjoined returns the unjoined record with sequence, or nil.
func (v *epochVisits) findUnjoined(sequence uint32) *storedRecord {
	if count := v.countRunsUpTo(sequence); count > 0 {
		if run := &v.unjoined[count-1]; int(sequence-run.firstSequence) < len(run.records) {
			return &run.records[sequence-run.firstSequence]
		}
	}
	return nil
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
	if v.leaveCount != l.join.leaves.count || v.epochCount != len(l.epochs) {
		v.leavelessCount, v.leaveCount, v.epochCount = 0, l.join.leaves.count, len(l.epochs)
	}
	untried := append(make([]visitRun, 0, 4), v.unjoined[v.leavelessCount:]...)
	v.unjoined = slices.Delete(v.unjoined, v.leavelessCount, len(v.unjoined))
	for index := range untried {
		l.joinRun(epoch, &untried[index])
	}
}

// joinRun adds the parts of run that join a leave to the log, and appends the others to the unjoined runs of epoch.
func (l *Log) joinRun(epoch *Epoch, run *visitRun) {
	v := &epoch.visits
	// The current part begins at start. partHasLeaves is set if one of its records has a possible leave.
	start, isPartJoined, partHasLeaves := 0, false, false
	endPart := func(end int) {
		switch part := run.slice(start, end); {
		case start == end:
		case isPartJoined:
			l.join.unjoinedCount -= end - start
			l.addRun(epoch, recordRun{epoch.index, part.firstSequence, part.records})
		default:
			if !partHasLeaves && v.leavelessCount == len(v.unjoined) {
				v.leavelessCount++
			}
			v.unjoined = append(v.unjoined, part)
		}
		start, partHasLeaves = end, false
	}
	// recentEvents has the latest event of each kind, and its index in the log.
	var recentEvents [pb.EventKind_error + 1]struct {
		event *pb.Event
		index uint16
	}
	for index := range run.records {
		held := visitRecord{&run.records[index], run.firstSequence + uint32(index), run.events[run.records[index].eventIndex]}
		visit := v.findJoined(held.packetID)
		hasLeaves := visit != nil
		if visit == nil && held.event.GetKind() == pb.EventKind_arrive {
			leaves, hopCount := l.findPossibleLeaves(&held)
			if hasLeaves = len(leaves) > 0; hasLeaves {
				visit = l.joinArrive(epoch, &held, leaves, hopCount, len(run.records)-index)
			}
		}
		isJoined := visit != nil && len(l.events)+2 <= maxTableSize
		if isJoined != isPartJoined {
			endPart(index)
		}
		if isPartJoined, partHasLeaves = isJoined, partHasLeaves || hasLeaves; !isJoined {
			continue
		}
		recent := &recentEvents[held.event.GetKind()]
		if hopIndex := uint32(visit.hopIndex); recent.event != held.event || l.traits[recent.index].getHopIndex() != hopIndex {
			recent.event, recent.index = held.event, l.internEventAt(held.event, hopIndex)
		}
		held.visitNumber, held.packetID, held.eventIndex = held.packetID, visit.packetID, recent.index
	}
	endPart(len(run.records))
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

// joinArrive joins the visit of arrive to the nearest of leaves that has its hop limit, and returns it, or nil. attributeVisits
// may correct that. Up to remainingCount further records follow.
func (l *Log) joinArrive(epoch *Epoch, arrive *visitRecord, leaves []*compactLeave, hopCount uint32, remainingCount int) *joinedVisit {
	v, index := &epoch.visits, int(arrive.packetID-mark.FirstVisitNumber)
	visit, addedCount := joinedVisit{sequence: arrive.sequence, time: arrive.time, isJoined: true}, max(0, index+1-len(v.joined))
	isSafe := epoch.clock.IsKnown() && !visit.contradicts(epoch.Watermark())
	if !isSafe && !l.join.isDecided || l.join.visitCount+addedCount > maxRecordCount {
		return nil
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
		if distance := max(lead, lag); !isOtherTurn && !isSurplus && (isInWindow || l.join.isDecided) && (nearest == nil || distance < minDistance) {
			nearest, nearestTime, minDistance = leave, leaveTime, distance
		}
	}
	if nearest == nil {
		return nil
	}
	visit.packetID, visit.hopIndex = nearest.packetID, uint8(min(l.traits[nearest.eventIndex].getHopIndex()+hopCount, mark.MaxHopIndex))
	l.join.hasSlowJoin = l.join.hasSlowJoin || !isPrompt(nearestTime, arrival)
	nearest.joinCount, nearest.hasArrival = min(nearest.joinCount+1, maxDuplicateCount), nearest.hasArrival || hopCount == 1
	if len(v.joined)+addedCount > cap(v.joined) {
		v.joined = slices.Grow(v.joined, addedCount+remainingCount/2)
	}
	v.joined, l.join.visitCount = v.joined[:len(v.joined)+addedCount], l.join.visitCount+addedCount
	v.joined[index] = visit
	return &v.joined[index]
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
		if visit.isJoined && visit.contradicts(watermark) {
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
		for _, run := range epoch.visits.unjoined {
			for index := 0; index < len(run.records) && len(fingerprints) > 0; index++ {
				held := &run.records[index]
				if event := run.events[held.eventIndex]; event.GetKind() == pb.EventKind_arrive && fingerprints[held.fingerprint] {
					key := l.makeLinkKey(event.GetPeer(), held.flowIndex, held.fingerprint)
					keys[key] = unattributedArrivals{hasWaitedLong: keys[key].hasWaitedLong || computeMaxReceiveDelay(event) > maxJoinLead}
				}
			}
		}
	}
	maps.Copy(keys, l.join.unattributed)
	return keys
}
