// Package evidence accumulates the statuses, records and watermarks of one trace, which may arrive in any order and
// any number of times, and summarizes them as the input of the verdict function. It does no I/O.
package evidence

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/agent/wire"
	"github.com/curiocloud/hoptrace/flow"
	"github.com/curiocloud/hoptrace/internal/verdict/fact"
	"github.com/curiocloud/hoptrace/internal/verdict/proof"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// ClockErrorPPM bounds the rate error between two monotonic clocks. NTP slews each by at most 500 ppm.
const ClockErrorPPM = 1000

// Limits on one trace. Beyond them batches are refused, so their watermarks never pass and nothing is blamed.
const (
	maxRecordCount = 1 << 20
	maxEpochCount  = 8192
	maxTableSize   = math.MaxUint16
)

// ErrLogFull is returned for input beyond the limits of a Log.
var ErrLogFull = errors.New("the trace has too many records, epochs, events or flows")

// eventKey is a comparable pb.Event.
type eventKey struct {
	addressedSwitchID                          string
	kind                                       pb.EventKind
	link                                       pb.Link
	reason                                     pb.DropReason
	queue                                      pb.Queue
	hopIndex, fragmentOffset, fragmentLength   uint32
	mtu                                        uint32
	concurrentCount, siblingCount              uint32
	receiveDelayExponent                       uint32
	markMissing, receiveDelayed, isRuleUnknown bool
	isFlooded, isRouted                        bool
	isOuterFragment                            bool
	isAddressed, hasCompactMark                bool
	peer, ruleID, ruleGroup, ruleText          string
	isDefaultDeny                              bool
	ruleName, allowGroups, detail, tunnelPeer  string
	isUnread                                   bool
}

// eventTraits is what the summary reads of an event for each record.
type eventTraits struct {
	// rank orders the records of a packet by hop index and kind.
	rank uint16
	// promptIndex is that of the event without receive_delayed, concurrent_count and sibling_count. Those concern only slow links and counts, and
	// would split a step group in two at each busy hop.
	promptIndex    uint16
	fragmentOffset uint16
	// carriesMark is set on a leave to a tunnel with a mark.
	carriesMark, isDelivery bool
}

func (t eventTraits) getKind() pb.EventKind { return pb.EventKind(t.rank & 3) }

func (t eventTraits) getHopIndex() uint32 { return uint32(t.rank >> 2) }

// Log holds everything that the hops have reported about one trace. The zero Log is empty.
type Log struct {
	// ReceiveTime is the collector's time by which the next batch has arrived. The caller of AddBatch sets it.
	ReceiveTime time.Duration
	Owners      Owners
	// ListedSwitchIDs are the switches that the inventory has for the flow, other than its first hops.
	ListedSwitchIDs []string
	// WatchedStandbyIDs are the standbys that have been asked to keep the fingerprints of the flow.
	WatchedStandbyIDs []string
	// ReplyCounters are added, and given their statuses, by the caller.
	ReplyCounters []ReplyCounter

	epochs       []*Epoch
	events       []*pb.Event
	eventIndexes map[eventKey]uint16
	traits       []eventTraits
	tuples       []flow.Tuple
	flowIndexes  map[flow.Tuple]uint16
	runs         []recordRun
	recordCount  int
	counters     flowCounters
	join         joinState
	outerHeaders outerHeaderTable
	activity     activity
	// restartedSwitchIDs has the switch of each epoch that is not the first of its switch.
	restartedSwitchIDs []string
	// foreignFlowIndexes has the first flow of each packet that the latest summary has excluded for a reused tuple or a shared mark.
	foreignFlowIndexes map[mark.PacketID]uint16
	// queries has the fingerprint queries of all summaries so far, and deficitEnds the last marks of those of checkDeficit.
	queries     map[queryKey]*fingerprintQuery
	deficitEnds map[packetClass][]int64
	// listingStarts has, for the number of a sender's counter, the time from which each listing of its packets was sought.
	listingStarts map[uint16][]int64
	// strippingLinks has the sender and the receiver of each link on which a summary has found a stripped mark.
	strippingLinks [][2]string
	// initialClaims has those of each switch without an epoch. Their starts are on the collector's clock.
	initialClaims map[string][]claim
}

// Events returns the distinct events so far, in order of arrival. The list only grows.
func (l *Log) Events() []*pb.Event { return l.events }

// FindEpoch returns the epoch of switchID, or nil.
func (l *Log) FindEpoch(switchID string, epochID uint64) *Epoch {
	for _, epoch := range l.epochs {
		if epoch.facts.Epoch == epochID && epoch.facts.SwitchId == switchID {
			return epoch
		}
	}
	return nil
}

// FindLastActivity returns, on the collector's clock, an upper bound on the time of the latest leave to a tunnel and
// a lower bound on the time of the latest mark.
func (l *Log) FindLastActivity() (lastLeaveTime, lastMarkTime time.Duration) {
	if l.activity.isCurrent {
		return l.activity.lastLeaveTime, l.activity.lastMarkTime
	}
	leaveTime, markTime := fact.DistantPast, fact.DistantPast
	for _, epoch := range l.epochs {
		if epoch.lastLeaveTime != fact.DistantPast && epoch.clock.IsKnown() {
			leaveTime = max(leaveTime, epoch.clock.Latest(epoch.lastLeaveTime))
		}
		if epoch.lastMarkTime != fact.DistantPast && epoch.clock.IsKnown() {
			markTime = max(markTime, epoch.clock.Earliest(epoch.lastMarkTime))
		}
	}
	l.activity = activity{time.Duration(leaveTime), time.Duration(markTime), true}
	return l.activity.lastLeaveTime, l.activity.lastMarkTime
}

// activity is the latest result of FindLastActivity. A clock sample or a record clears isCurrent.
type activity struct {
	lastLeaveTime, lastMarkTime time.Duration
	isCurrent                   bool
}

func (l *Log) openEpoch(switchID string, epochID uint64) (*Epoch, error) {
	if epoch := l.FindEpoch(switchID, epochID); epoch != nil {
		return epoch, nil
	}
	if len(l.epochs) == maxEpochCount {
		return nil, ErrLogFull
	}
	epoch := &Epoch{
		facts: &pb.EpochEvidence{SwitchId: switchID, Epoch: epochID}, index: uint16(len(l.epochs)),
		lastLeaveTime: fact.DistantPast, lastMarkTime: fact.DistantPast, queries: queryState{dueTime: fact.DistantPast},
	}
	if slices.ContainsFunc(l.epochs, func(other *Epoch) bool { return other.facts.GetSwitchId() == switchID }) {
		l.restartedSwitchIDs = append(l.restartedSwitchIDs, switchID)
	}
	l.epochs = append(l.epochs, epoch)
	delete(l.initialClaims, switchID)
	return epoch, nil
}

// AddStatus adds a status that answers a request of this collector and arrived at responseTime on its clock.
func (l *Log) AddStatus(switchID string, status *pb.HopStatus, responseTime time.Duration) error {
	if status.GetEpoch() == 0 {
		return nil
	}
	epoch, err := l.openEpoch(switchID, status.GetEpoch())
	if err != nil {
		return err
	}
	sample := &pb.ClockSample{
		RequestTime: status.GetRequestTime(), ReceiveTime: status.GetReceiveTime(),
		ReplyTime: status.GetReplyTime(), ResponseTime: int64(responseTime),
	}
	epoch.addClockSample(sample)
	l.activity.isCurrent = false
	// An agent of 0.4.0, which accepts no keys, reports no predecessor if its record file is new.
	epoch.hasFingerprints, epoch.hasPredecessor = status.GetHasFingerprints(), status.GetHasPredecessor() || status.GetHasCompactMarks() && !status.GetAcceptsClaimedKeys()
	epoch.facts.AgentStartTime, epoch.facts.DatapathUptime = status.GetAgentStartTime(), status.GetDatapathUptime()
	epoch.facts.HasLossSign = epoch.facts.GetHasLossSign() || status.GetSuspectsLoss() || status.GetDeliveryGapCount() > 0
	if status.GetState() == pb.ArmState_armed {
		epoch.facts.Confirmed, epoch.facts.ArmedSince, epoch.facts.UnarmedSince = true, status.GetArmedSince(), status.GetUnarmedSince()
		epoch.facts.UnarmedUntil = nil
	} else if !epoch.facts.GetConfirmed() && (epoch.facts.UnarmedUntil == nil || status.GetReplyTime() > epoch.facts.GetUnarmedUntil()) {
		epoch.facts.UnarmedSince, epoch.facts.UnarmedUntil = status.GetUnarmedSince(), new(status.GetReplyTime())
	}
	for _, described := range status.GetEndedEpochs() {
		ended, err := l.openEpoch(switchID, described.GetEpoch())
		if err != nil {
			return err
		}
		if ended.end = described; described.ArmedSince != nil && !ended.facts.GetConfirmed() {
			ended.facts.Confirmed, ended.facts.ArmedSince, ended.facts.UnarmedSince = true, described.GetArmedSince(), described.GetUnarmedSince()
			ended.facts.AgentStartTime, ended.facts.UnarmedUntil = status.GetAgentStartTime(), nil
		}
		if described.ArmedSince != nil {
			// The epoch has ended with its lease, so it is of this agent and has its clock.
			ended.addClockSample(sample)
		}
		ended.checkCompleteness()
	}
	hasNewClaim := epoch.addClaimStatuses(status)
	if hasJoined := l.joinVisits(); hasJoined || hasNewClaim {
		l.join.revision++
	}
	return nil
}

// AddBatch adds the records of batch that the log does not hold yet. It keeps parts of batch and does not change it.
func (l *Log) AddBatch(switchID string, batch *pb.RecordBatch) error {
	if err := wire.ValidateBatch(batch); err != nil {
		return err
	}
	if l.CountRecords()+len(batch.GetSequenceDeltas()) > maxRecordCount ||
		len(l.events)+2*len(batch.GetEvents()) > maxTableSize || len(l.tuples)+len(batch.GetFlows()) > maxTableSize {
		return ErrLogFull
	}
	epoch, err := l.openEpoch(switchID, batch.GetEpoch())
	if err != nil {
		return err
	}
	flowIndexes := make([]uint16, len(batch.GetFlows()))
	for index, message := range batch.GetFlows() {
		tuple, err := flow.TupleFromProto(message)
		if err != nil {
			return fmt.Errorf("%w: flow %d: %w", wire.ErrMalformedBatch, index, err)
		}
		flowIndexes[index] = l.internFlow(tuple)
	}
	l.addRecords(epoch, batch, flowIndexes)
	for _, gap := range batch.GetGaps() {
		epoch.addGap(gap)
	}
	if batch.GetWatermark() != nil {
		epoch.addWatermark(batch.GetWatermark())
		epoch.addAnswers(batch.GetWatermark().GetFingerprintAnswers())
	}
	for _, passed := range epoch.advanceWatermark() {
		l.addReadings(epoch, passed)
	}
	l.joinVisits()
	epoch.checkCompleteness()
	return nil
}

// addRecords adds the records of batch that epoch does not hold. flowIndexes has the log's index of each flow of batch.
func (l *Log) addRecords(epoch *Epoch, batch *pb.RecordBatch, flowIndexes []uint16) {
	// eventIndexes has the log's index of each event of batch plus 1, or 0 until a record with a packet ID has that event.
	eventIndexes := make([]uint16, len(batch.GetEvents()))
	headerNumbers := make([]uint16, len(batch.GetEvents()))
	for index, event := range batch.GetEvents() {
		headerNumbers[index] = l.outerHeaders.intern(event.GetOuterHeader())
	}
	// run gets the new records with consecutive sequence numbers, which all have visit numbers if isVisitRun is set, and
	// otherwise none has. All runs of the batch share one allocation.
	run, isVisitRun := recordRun{epochIndex: epoch.index}, false
	endRun := func() {
		if isVisitRun {
			l.addVisitRun(epoch, visitRun{run.firstSequence, run.records, batch.GetEvents()})
		} else {
			l.addRun(epoch, run)
		}
	}
	remainingCount := len(batch.GetSequenceDeltas()) + 1
	// recentCounters has the counter of the latest record of each kind that has a visit number.
	var recentCounters [pb.EventKind_error + 1]struct {
		event             *pb.Event
		flowIndex, number uint16
	}
	for row := range wire.Records(batch) {
		if remainingCount--; epoch.held.contains(row.Sequence) {
			continue
		}
		event, isVisit := batch.Events[row.EventIndex], row.PacketID.IsVisitNumber()
		added := storedRecord{time: int64(row.Time), packetID: row.PacketID, size: row.Size, flowIndex: flowIndexes[row.FlowIndex], fingerprint: row.Fingerprint}
		added.outerHeaderNumber, added.hopLimit = headerNumbers[row.EventIndex], uint8(event.GetHopLimit())
		if isVisit {
			if added.eventIndex = uint16(row.EventIndex); row.FlowCount != 0 {
				recent := &recentCounters[event.GetKind()]
				if recent.event != event || recent.flowIndex != added.flowIndex {
					recent.event, recent.flowIndex, recent.number = event, added.flowIndex, l.counters.intern(epoch, event, added.flowIndex)
				}
				added.flowCount, added.counterNumber = uint32(row.FlowCount), recent.number
			}
			if epoch.accounted.contains(row.Sequence) {
				continue
			}
		} else {
			if eventIndexes[row.EventIndex] == 0 {
				eventIndexes[row.EventIndex] = l.internEvent(event) + 1
			}
			if added.eventIndex = eventIndexes[row.EventIndex] - 1; row.FlowCount != 0 {
				added.flowCount, added.counterNumber = uint32(row.FlowCount), l.internCounter(epoch, added.eventIndex, added.flowIndex)
			}
		}
		if run.records == nil {
			run.firstSequence, run.records = row.Sequence, make([]storedRecord, 0, remainingCount)
		} else if isVisit != isVisitRun || row.Sequence != run.firstSequence+uint32(len(run.records)) {
			endRun()
			run.firstSequence, run.records = row.Sequence, run.records[len(run.records):]
		}
		run.records, isVisitRun = append(run.records, added), isVisit
	}
	if run.records != nil {
		endRun()
	}
}

// addRun adds run, which is not empty and has no record that epoch holds.
func (l *Log) addRun(epoch *Epoch, run recordRun) {
	l.runs, l.activity.isCurrent = append(l.runs, run), false
	l.recordCount += len(run.records)
	held := span{run.firstSequence, run.firstSequence + uint32(len(run.records))}
	epoch.held, epoch.accounted = epoch.held.add(held), epoch.accounted.add(held)
	firstTime := run.records[0].time
	for index := range run.records {
		added := &run.records[index]
		firstTime = min(firstTime, added.time)
		switch event := l.events[added.eventIndex]; {
		case event.GetKind() == pb.EventKind_leave && proof.IsTunnel(event.GetLink()):
			epoch.lastLeaveTime = max(epoch.lastLeaveTime, added.time)
			if event.GetHasCompactMark() {
				l.addCompactLeave(epoch, added)
			}
		case event.GetKind() == pb.EventKind_arrive && event.GetHopIndex() == 0:
			epoch.lastMarkTime = max(epoch.lastMarkTime, added.time)
		}
	}
	epoch.noteRecordTime(firstTime)
}

func (l *Log) internEvent(event *pb.Event) uint16 {
	drop := event.GetDrop()
	key := eventKey{
		kind: event.GetKind(), link: event.GetLink(), hopIndex: event.GetHopIndex(), peer: event.GetPeer(),
		fragmentOffset: event.GetFragmentOffset(), fragmentLength: event.GetFragmentLength(), isFlooded: event.GetIsFlooded(), isRouted: event.GetIsRouted(),
		addressedSwitchID: event.GetAddressedSwitchId(), isAddressed: event.GetIsAddressed(), isOuterFragment: event.GetIsOuterFragment(),
		hasCompactMark: event.GetHasCompactMark(), markMissing: event.GetMarkMissing(),
		receiveDelayed: event.GetReceiveDelayed(), receiveDelayExponent: event.GetReceiveDelayExponent(), concurrentCount: event.GetConcurrentCount(),
		reason: drop.GetReason(), queue: drop.GetQueue(), mtu: drop.GetMtu(), isRuleUnknown: drop.GetIsRuleUnknown(),
		ruleID: drop.GetRuleId(), ruleGroup: drop.GetRuleGroup(), ruleText: drop.GetRuleText(),
		ruleName: drop.GetRuleName(), isDefaultDeny: drop.GetIsDefaultDeny(), allowGroups: drop.GetAllowGroups(), detail: drop.GetDetail(),
		tunnelPeer: drop.GetTunnelPeer(), isUnread: event.GetIsUnread(), siblingCount: event.GetSiblingCount(),
	}
	if key.hasCompactMark {
		// A later hop could get no higher index.
		key.markMissing = key.hopIndex == mark.MaxHopIndex
	}
	index, found := l.eventIndexes[key]
	if !found {
		if l.eventIndexes == nil {
			l.eventIndexes = map[eventKey]uint16{}
		}
		if event.GetMarkMissing() != key.markMissing || event.GetOuterHeader() != nil || event.GetHopLimit() != 0 {
			event = proto.CloneOf(event)
			event.MarkMissing, event.OuterHeader, event.HopLimit = key.markMissing, nil, 0
		}
		index = uint16(len(l.events))
		l.eventIndexes[key] = index
		l.events = append(l.events, event)
		l.traits = append(l.traits, eventTraits{
			rank: uint16(event.GetHopIndex())<<2 | uint16(event.GetKind()), promptIndex: index, fragmentOffset: uint16(event.GetFragmentOffset()),
			carriesMark: event.GetKind() == pb.EventKind_leave && proof.IsTunnel(event.GetLink()) && !event.GetMarkMissing(), isDelivery: proof.IsDelivery(event),
		})
		if event.GetReceiveDelayed() || event.GetConcurrentCount() > 0 || event.GetSiblingCount() > 0 {
			prompt := proto.CloneOf(event)
			prompt.ReceiveDelayed, prompt.ReceiveDelayExponent, prompt.ConcurrentCount, prompt.SiblingCount = false, 0, 0, 0
			promptIndex := l.internEvent(prompt)
			l.traits[index].promptIndex = promptIndex
		}
	}
	return index
}

func (l *Log) internFlow(tuple flow.Tuple) uint16 {
	index, found := l.flowIndexes[tuple]
	if !found {
		if l.flowIndexes == nil {
			l.flowIndexes = map[flow.Tuple]uint16{}
		}
		index = uint16(len(l.tuples))
		l.flowIndexes[tuple] = index
		l.tuples = append(l.tuples, tuple)
	}
	return index
}
