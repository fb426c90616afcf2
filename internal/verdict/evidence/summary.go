package evidence

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/internal/verdict/fact"
	"github.com/curiocloud/hoptrace/internal/verdict/proof"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// Concluding is quadratic in the records of one packet, so a packet with more than maxPacketRecordCount stays unproven.
const maxPacketRecordCount = 4096

// summarizer derives the evidence of a log.
type summarizer struct {
	log *Log
	*packetTable
	evidence *pb.Evidence
	prover   *proof.Prover
	// grantedRanges are in the order of the grants.
	grantedRanges []grantedRange
	// corruptHashes has, for each flow of the log, its hash if a hop reported corrupt marks with it. It is nil if
	// no hop reported any.
	corruptHashes []uint32
	// flowIndexes maps the log's flows to those of evidence, which has only the ones that a step names.
	flowIndexes map[uint16]uint32
	scratch     []*pb.Step
	// uncountedDirections have a sampled packet without a count from its first hop.
	uncountedDirections []pb.Direction
	imbalances          [pb.Direction_reply + 1]imbalance
	wildcardGaps        [pb.Direction_reply + 1]wildcardGaps
	orderChecks         [pb.Direction_reply + 1][]orderCheck
	// lastCloseTime is the result of findLastCloseTime, for a wildcard.
	lastCloseTime int64
	// These hold the results of getRequestedCounterID and listRequestedCounts.
	counterIDs      map[leaveKey]uint32
	requestedCounts map[requestedCounterKey][]countPoint
}

// Summarize completes evidence with what the log holds. The fields that describe the plan, the grants and the hops must
// be set. The result shares messages with the log, so it must be cloned before the log changes. It returns
// a Prover for evidence.
func (l *Log) Summarize(evidence *pb.Evidence) *proof.Prover {
	l.attributeVisits(computeMaxDelay(evidence))
	defer func() { l.join.links = nil }()
	table := l.sortByPacket()
	defer packetTables.Put(table)
	return l.summarizeTable(table, evidence)
}

func (l *Log) summarizeTable(table *packetTable, evidence *pb.Evidence) *proof.Prover {
	evidence.FormatVersion, evidence.ClockErrorPpm, evidence.Events = fact.FormatVersion, ClockErrorPPM, l.events
	if evidence.ReplyCoverage == nil && slices.ContainsFunc(evidence.GetOrigins(), func(origin *pb.Origin) bool { return origin.GetDirection() == pb.Direction_reply }) {
		evidence.ReplyCoverage = &pb.ReplyCoverage{}
	}
	s := summarizer{log: l, packetTable: table, evidence: evidence, flowIndexes: map[uint16]uint32{}}
	s.findGrantedRanges()
	s.addEpochs()
	s.nameAddressHolders()
	s.withholdCompleteness()
	l.foreignFlowIndexes = nil
	s.excludeForeignReplies()
	s.voidSharedMarks()
	s.findOtherPorts()
	s.findCopies()
	s.findSlowLinks()
	for _, epoch := range l.epochs {
		epoch.queries.open, epoch.queries.dueTime = nil, fact.DistantPast
	}
	links := s.findSuspectLinks(s.withholdUnclaimed(s.collectPassages()))
	s.checkMarks(links)
	s.findMarkedLoss(links)
	s.addBalances()
	s.doubtBypassedLinks(links)
	probePauseDuration := s.findProbeCongestion()
	s.findBypassedOrigins()
	s.addMarkPeriods()
	s.prover = proof.NewProver(evidence)
	s.prover.ProbePauseDuration = probePauseDuration
	s.addWildcardCoverages()
	s.askForLinkOrder()
	s.addUnmarkedLosses()
	s.addLinkHeaders(links)
	for _, packetIDs := range s.groupPackets() {
		s.addStepGroups(packetIDs)
	}
	s.addReplyCoverage()
	s.addMarkedFlows()
	return s.prover
}

// grantedRange is the packet IDs from first up to end, which the sampler of grant marked.
type grantedRange struct {
	first, end int
	grant      *pb.Grant
	direction  pb.Direction
}

// findGrantedRanges sets s.grantedRanges to the granted packets that have records, but not too many.
func (s *summarizer) findGrantedRanges() {
	for _, grant := range s.evidence.GetGrants() {
		first := int(grant.GetPacketIds().GetFirst())
		for packetID := first; packetID < min(first+int(grant.GetPacketIds().GetCount()), len(s.packets)); packetID++ {
			if count := len(s.packets[packetID]); count == 0 || count > maxPacketRecordCount || !s.isMarkedUnder(packetID, grant) {
				continue
			}
			if last := len(s.grantedRanges) - 1; last >= 0 && s.grantedRanges[last].grant == grant && s.grantedRanges[last].end == packetID {
				s.grantedRanges[last].end++
			} else {
				s.grantedRanges = append(s.grantedRanges, grantedRange{packetID, packetID + 1, grant, s.getOrigin(grant).GetDirection()})
			}
		}
	}
}

// listPackets yields the ID and the grant of each packet of s.grantedRanges whose records have not been removed since.
func (s *summarizer) listPackets(yield func(int, *pb.Grant) bool) {
	for _, granted := range s.grantedRanges {
		for packetID := granted.first; packetID < granted.end; packetID++ {
			if len(s.packets[packetID]) > 0 && !yield(packetID, granted.grant) {
				return
			}
		}
	}
}

// isMarkedUnder reports whether the sampler of grant marked packetID. A restore can bring back a grant whose IDs had gone
// to another since the backup, and only the first hop's record then tells.
func (s *summarizer) isMarkedUnder(packetID int, grant *pb.Grant) bool {
	first := &s.packets[packetID][0]
	event, isRestored := s.log.events[first.eventIndex], s.evidence.GetEndCause() == pb.EndCause_restored_from_backup
	if event.GetHopIndex() != 0 {
		return !isRestored
	}
	return s.log.epochs[first.epochIndex].ID() == grant.GetEpoch() && (!isRestored || event.GetPeer() == s.getOrigin(grant).GetPort())
}

func (s *summarizer) getOrigin(grant *pb.Grant) *pb.Origin {
	return s.evidence.Origins[grant.GetOriginIndex()]
}

func (s *summarizer) getClock(held *record) fact.Clock { return s.log.epochs[held.epochIndex].clock }

// Seal returns evidence, which Summarize completed, for storing: with the sequence numbers of its records, without what
// does not concern the trace, and sharing nothing with the log. evidence must not be used afterwards.
func (l *Log) Seal(evidence *pb.Evidence) *pb.Evidence {
	// These lists are the largest, and belong to evidence alone.
	trails, flows, balances, periods := evidence.Trails, evidence.Flows, evidence.Balances, evidence.MarkPeriods
	evidence.Trails, evidence.Flows, evidence.Balances, evidence.MarkPeriods = nil, nil, nil, nil
	sealed := proto.CloneOf(evidence)
	sealed.Trails, sealed.Flows, sealed.Balances, sealed.MarkPeriods = trails, flows, balances, periods
	usedHashes := map[uint32]bool{0: true}
	newIndexes := map[uint32]uint32{}
	for _, stepGroup := range sealed.GetTrails() {
		for _, step := range stepGroup.GetSteps() {
			usedHashes[step.GetCorruptFlowHash()] = true
		}
	}
	// A hint matters only if packets vanished on a link, or if it logged or sent any.
	hasVanished := len(sealed.GetUnmarkedLosses()) > 0 || slices.ContainsFunc(sealed.GetTrails(), func(stepGroup *pb.Trail) bool {
		return slices.ContainsFunc(stepGroup.GetSteps(), func(step *pb.Step) bool { return l.traits[step.GetEventIndex()].carriesMark }) &&
			(!l.traits[stepGroup.Steps[len(stepGroup.Steps)-1].GetEventIndex()].isDelivery || slices.ContainsFunc(stepGroup.GetSteps(), (*pb.Step).GetIsCopy) ||
				slices.ContainsFunc(l.events, func(event *pb.Event) bool { return event.GetFragmentLength() != 0 }))
	})
	sealed.Hops = slices.DeleteFunc(sealed.Hops, func(hop *pb.HopEvidence) bool {
		isSender := slices.ContainsFunc(l.events, func(event *pb.Event) bool { return event.GetPeer() == hop.GetSwitchId() })
		return hop.GetIsHint() && !hasVanished && !isSender && !slices.ContainsFunc(l.epochs, func(epoch *Epoch) bool {
			return epoch.facts.GetSwitchId() == hop.GetSwitchId() && len(epoch.held) > 0
		})
	})
	epochs := sealed.Epochs
	sealed.Epochs = nil
	for index, facts := range epochs {
		summarized := l.listSummarized(l.epochs[index])
		facts.Sequences, facts.OmittedSequences = summarized.encode(), l.epochs[index].listOmitted(summarized).encode()
		if len(facts.Sequences) == 0 &&
			!slices.ContainsFunc(sealed.GetHops(), func(hop *pb.HopEvidence) bool { return hop.GetSwitchId() == facts.GetSwitchId() }) {
			continue
		}
		if watermark := facts.GetWatermark(); watermark != nil {
			watermark.Counters, watermark.FlowReadings, watermark.CorruptMarksSince, watermark.ReadTime = nil, nil, nil, 0
			watermark.HopReadings = nil
			watermark.FingerprintAnswers, watermark.RequiresKeys = nil, false
			if len(sealed.GetSentTunnels())+len(sealed.GetUnmarkedLosses()) == 0 {
				watermark.Reception = nil
			}
			watermark.CorruptMarks = slices.DeleteFunc(watermark.CorruptMarks, func(span *pb.CorruptMarks) bool { return !usedHashes[span.GetFlowHash()] })
		}
		newIndexes[uint32(index)] = uint32(len(sealed.Epochs))
		sealed.Epochs = append(sealed.Epochs, facts)
	}
	for _, stepGroup := range sealed.GetTrails() {
		for _, step := range stepGroup.GetSteps() {
			step.EpochIndex = newIndexes[step.GetEpochIndex()]
		}
	}
	for _, balance := range sealed.GetBalances() {
		balance.FromEpochIndex, balance.ToEpochIndex = newIndexes[balance.GetFromEpochIndex()], newIndexes[balance.GetToEpochIndex()]
	}
	l.hideForeignEvents(sealed)
	hideReplyCounters(sealed)
	return sealed
}

func (s *summarizer) addEpochs() {
	var reported map[uint32]bool
	s.evidence.Epochs = make([]*pb.EpochEvidence, len(s.log.epochs))
	for index, epoch := range s.log.epochs {
		s.evidence.Epochs[index] = epoch.facts
		for _, span := range epoch.Watermark().GetCorruptMarks() {
			if reported == nil {
				reported = map[uint32]bool{}
			}
			reported[span.GetFlowHash()] = true
		}
	}
	if reported == nil {
		return
	}
	s.corruptHashes = make([]uint32, len(s.log.tuples))
	for index, tuple := range s.log.tuples {
		if hash := tuple.Hash(); reported[hash] {
			s.corruptHashes[index] = hash
		}
	}
}

// withholdCompleteness clears IsComplete in the first epoch of each packet that has too many records for a step group.
// Its ID would otherwise count as unused.
func (s *summarizer) withholdCompleteness() {
	for _, records := range s.packets {
		if len(records) > maxPacketRecordCount {
			s.withholdEpochCompleteness(records[0].epochIndex)
		}
	}
}

func (s *summarizer) withholdEpochCompleteness(index uint16) {
	if epochs := s.evidence.GetEpochs(); epochs[index].GetIsComplete() {
		epochs[index] = proto.CloneOf(epochs[index])
		epochs[index].IsComplete = false
	}
}

func (s *summarizer) getCorruptHash(held record) uint32 {
	if s.corruptHashes == nil {
		return 0
	}
	return s.corruptHashes[held.flowIndex]
}
