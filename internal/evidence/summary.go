package evidence

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/internal/packetset"
	"github.com/curiocloud/hoptrace/internal/verdict"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	maxPacketRecordCount    = 4096
	maxReceiveDelayExponent = 32
)

// summarizer groups the packets of a log into trails.
type summarizer struct {
	log      *Log
	packets  [][]record
	evidence *pb.Evidence
	judge    *verdict.Judge
	// corruptHashes has, for each flow of the log, its hash if a hop reported corrupt marks with it. It is nil if
	// no hop reported any.
	corruptHashes []uint32
	// counterIDs has, for each origin and each flow of the log, the ID of its counters if a hop has read them. It is
	// nil if no hop has read any.
	counterIDs [][]uint32
	// flowIndexes maps the log's flows to those of evidence, which has only the ones that a step names.
	flowIndexes map[uint16]uint32
	scratch     []*pb.Step
}

// Summarize completes evidence, whose fields up to hops are set, with what the log holds. The result shares
// messages with the log, so it must be cloned before the log changes.
func (l *Log) Summarize(evidence *pb.Evidence) {
	evidence.FormatVersion, evidence.ClockErrorPpm, evidence.Events = verdict.FormatVersion, ClockErrorPPM, l.events
	table := l.sortByPacket()
	defer packetTables.Put(table)
	s := summarizer{log: l, packets: table.packets, evidence: evidence, flowIndexes: map[uint16]uint32{}}
	s.addEpochs()
	s.withholdCompleteness()
	s.findCounters()
	s.findSlowLinks()
	s.judge = verdict.NewJudge(evidence)
	for _, packetIDs := range s.groupPackets() {
		s.addTrails(packetIDs)
	}
}

// Seal returns a copy of evidence, which Summarize completed, for storing: with the sequence numbers of its records
// and without what does not concern the trace.
func (l *Log) Seal(evidence *pb.Evidence) *pb.Evidence {
	sealed := proto.CloneOf(evidence)
	usedHashes := map[uint32]bool{0: true}
	newIndexes := map[uint32]uint32{}
	for _, trail := range sealed.GetTrails() {
		for _, step := range trail.GetSteps() {
			usedHashes[step.GetCorruptFlowHash()] = true
		}
	}
	epochs := sealed.Epochs
	sealed.Epochs = nil
	for index, facts := range epochs {
		facts.Sequences = l.epochs[index].held.encode()
		if len(facts.Sequences) == 0 &&
			!slices.ContainsFunc(sealed.GetHops(), func(hop *pb.HopEvidence) bool { return hop.GetSwitchId() == facts.GetSwitchId() }) {
			continue
		}
		if watermark := facts.GetWatermark(); watermark != nil {
			watermark.Counters = nil
			watermark.CorruptMarks = slices.DeleteFunc(watermark.CorruptMarks, func(span *pb.CorruptMarks) bool { return !usedHashes[span.GetFlowHash()] })
		}
		newIndexes[uint32(index)] = uint32(len(sealed.Epochs))
		sealed.Epochs = append(sealed.Epochs, facts)
	}
	for _, trail := range sealed.GetTrails() {
		for _, step := range trail.GetSteps() {
			step.EpochIndex = newIndexes[step.GetEpochIndex()]
		}
	}
	return sealed
}

func (s *summarizer) addEpochs() {
	var reported map[uint32]bool
	s.evidence.Epochs = make([]*pb.EpochEvidence, len(s.log.epochs))
	for index, epoch := range s.log.epochs {
		firstMissing, _ := epoch.FindFirstMissing()
		epoch.facts.MissesFirstRecord = epoch.facts.FirstRecordTime != nil && firstMissing == 0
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

// withholdCompleteness clears IsComplete in the first epoch of each packet that has too many records for a trail.
// Its ID would otherwise count as unused.
func (s *summarizer) withholdCompleteness() {
	for _, records := range s.packets {
		if len(records) <= maxPacketRecordCount {
			continue
		}
		if epochs, index := s.evidence.GetEpochs(), records[0].epochIndex; epochs[index].GetIsComplete() {
			epochs[index] = proto.CloneOf(epochs[index])
			epochs[index].IsComplete = false
		}
	}
}

func (s *summarizer) getCorruptHash(held record) uint32 {
	if s.corruptHashes == nil {
		return 0
	}
	return s.corruptHashes[held.flowIndex]
}

// findSlowLinks lists the links on which a packet arrived provably later than the transit bound after it left.
func (s *summarizer) findSlowLinks() {
	for _, records := range s.packets {
		var leave *record
		for index := range records {
			held := &records[index]
			event := s.log.events[held.eventIndex]
			switch {
			case event.Kind == pb.EventKind_leave:
				// Of several copies or fragments, the one that left last gives the shortest transit.
				if leave == nil || leave.epochIndex != held.epochIndex || held.time > leave.time {
					leave = held
				}
			case event.Kind == pb.EventKind_arrive && leave != nil &&
				s.log.events[leave.eventIndex].HopIndex+1 == event.HopIndex && s.log.events[leave.eventIndex].FragmentOffset == event.FragmentOffset:
				sender, receiver := s.log.epochs[leave.epochIndex], s.log.epochs[held.epochIndex]
				transitTime := receiver.clock.Earliest(held.time) - sender.clock.Latest(leave.time)
				if event.Peer != sender.facts.SwitchId {
					continue
				}
				s.log.maxLinkLatency = max(s.log.maxLinkLatency, time.Duration(transitTime))
				transitTime -= min(transitTime, computeMaxReceiveDelay(s.log.events[held.loggedEventIndex]))
				if transitTime > s.evidence.TransitBound {
					s.noteSlowLink(sender.facts.SwitchId, receiver.facts.SwitchId, transitTime)
				}
			}
		}
	}
}

// computeMaxReceiveDelay returns a bound on the time for which arrive waited in its hop's receive queue.
func computeMaxReceiveDelay(arrive *pb.Event) int64 {
	switch exponent := arrive.GetReceiveDelayExponent(); {
	case !arrive.GetReceiveDelayed():
		return 0
	case exponent == 0 || exponent > maxReceiveDelayExponent:
		return verdict.DistantFuture
	default:
		return int64(time.Millisecond) << exponent
	}
}

func (s *summarizer) noteSlowLink(senderID, receiverID string, transitTime int64) {
	for _, link := range s.evidence.SlowLinks {
		if link.FromSwitchId == senderID && link.ToSwitchId == receiverID {
			link.TransitTime = max(link.TransitTime, transitTime)
			return
		}
	}
	s.evidence.SlowLinks = append(s.evidence.SlowLinks, &pb.SlowLink{FromSwitchId: senderID, ToSwitchId: receiverID, TransitTime: transitTime})
}

// groupPackets returns the granted packets that have records, grouped by origin and by the events of their records.
func (s *summarizer) groupPackets() [][]int {
	type group struct {
		originIndex uint32
		index       int
	}
	var packetIDs [][]int
	groupsByHash := map[uint64][]group{}
	for _, grant := range s.evidence.GetGrants() {
		first := int(grant.GetPacketIds().GetFirst())
		current := -1
		for packetID := first; packetID < min(first+int(grant.GetPacketIds().GetCount()), len(s.packets)); packetID++ {
			// Judging is quadratic in the records of one packet, so a packet with too many stays unproven.
			if len(s.packets[packetID]) == 0 || len(s.packets[packetID]) > maxPacketRecordCount {
				continue
			}
			if current < 0 || !s.haveSameEvents(packetIDs[current][0], packetID) {
				hash := s.hashEvents(packetID)
				match := slices.IndexFunc(groupsByHash[hash], func(other group) bool {
					return other.originIndex == grant.GetOriginIndex() && s.haveSameEvents(packetIDs[other.index][0], packetID)
				})
				if match >= 0 {
					current = groupsByHash[hash][match].index
				} else {
					current, packetIDs = len(packetIDs), append(packetIDs, nil)
					groupsByHash[hash] = append(groupsByHash[hash], group{grant.GetOriginIndex(), current})
				}
			}
			packetIDs[current] = append(packetIDs[current], packetID)
		}
	}
	return packetIDs
}

func (s *summarizer) haveSameEvents(leftID, rightID int) bool {
	return slices.EqualFunc(s.packets[leftID], s.packets[rightID], func(left, right record) bool {
		return left.epochIndex == right.epochIndex && left.eventIndex == right.eventIndex && (left.flowIndex == right.flowIndex ||
			(s.getCorruptHash(left) == s.getCorruptHash(right) && s.getCounterID(leftID, left) == s.getCounterID(rightID, right)))
	})
}

func (s *summarizer) hashEvents(packetID int) uint64 {
	var hash uint64
	for _, held := range s.packets[packetID] {
		hash = (hash + (uint64(held.epochIndex)<<16 | uint64(held.eventIndex)) + 1) * 0x9E3779B97F4A7C15
	}
	return hash
}

// addTrails adds packets with the same events as few trails. A trail keeps only the interval of each step's times,
// so it is split until judging the intervals gives the fate that each packet has by its own times.
func (s *summarizer) addTrails(packetIDs []int) {
	steps := s.buildSteps(packetIDs, nil)
	fate := s.judge.JudgePackets(steps)
	if len(packetIDs) == 1 || (fate.Kind == pb.Fate_lost && (!fate.MayBeStripped || s.counterIDs == nil)) ||
		(fate.Kind == pb.Fate_delivered && s.isUnbroken(packetIDs[0])) ||
		// The packets between two that wait for the same evidence, or that are both delivered, have that fate too.
		((fate.Pending || fate.Kind == pb.Fate_delivered) && fate.Equal(s.judgePacket(packetIDs[0])) && fate.Equal(s.judgePacket(packetIDs[len(packetIDs)-1]))) {
		s.appendTrail(packetIDs, steps)
		return
	}
	start, runFate := 0, s.judgePacket(packetIDs[0])
	for index := 1; index < len(packetIDs); index++ {
		if packetFate := s.judgePacket(packetIDs[index]); !packetFate.Equal(runFate) {
			s.addRun(packetIDs[start:index], runFate)
			start, runFate = index, packetFate
		}
	}
	if start == 0 && fate.Equal(runFate) {
		s.appendTrail(packetIDs, steps)
	} else {
		s.addRun(packetIDs[start:], runFate)
	}
}

// addRun adds packets that all have expectedFate.
func (s *summarizer) addRun(packetIDs []int, expectedFate verdict.Fate) {
	if steps := s.buildSteps(packetIDs, nil); len(packetIDs) == 1 || s.judge.JudgePackets(steps).Equal(expectedFate) {
		s.appendTrail(packetIDs, steps)
		return
	}
	s.addRun(packetIDs[:len(packetIDs)/2], expectedFate)
	s.addRun(packetIDs[len(packetIDs)/2:], expectedFate)
}

// isUnbroken reports whether a packet has exactly an arrive and a leave at each hop index. Such a packet's
// delivery does not depend on any time.
func (s *summarizer) isUnbroken(packetID int) bool {
	for index, held := range s.packets[packetID] {
		if event := s.log.events[held.eventIndex]; int(event.HopIndex) != index/2 || event.Kind != pb.EventKind_arrive+pb.EventKind(index%2) {
			return false
		}
	}
	return true
}

func (s *summarizer) judgePacket(packetID int) verdict.Fate {
	s.scratch = s.buildSteps([]int{packetID}, s.scratch)
	return s.judge.JudgePackets(s.scratch)
}

// buildSteps returns the steps of packets with the same events, in reusable if that has the right length.
// FlowIndex refers to the log's flows.
func (s *summarizer) buildSteps(packetIDs []int, reusable []*pb.Step) []*pb.Step {
	first := s.packets[packetIDs[0]]
	steps := reusable
	if len(steps) != len(first) {
		steps = make([]*pb.Step, len(first))
		storage := make([]pb.Step, len(first))
		for index := range steps {
			steps[index] = &storage[index]
		}
	}
	arriveIndex := -1
	for index, example := range first {
		kind := s.log.events[example.eventIndex].Kind
		if arriveIndex >= 0 && (first[arriveIndex].epochIndex != example.epochIndex ||
			s.log.events[first[arriveIndex].eventIndex].HopIndex != s.log.events[example.eventIndex].HopIndex) {
			arriveIndex = -1
		}
		if kind == pb.EventKind_arrive && arriveIndex < 0 {
			arriveIndex = index
		}
		firstTime, lastTime, minSize, maxSize := example.time, example.time, example.size, example.size
		var residenceSum, maxResidence int64
		flowsDiffer := false
		for _, packetID := range packetIDs {
			records := s.packets[packetID]
			held := &records[index]
			firstTime, lastTime = min(firstTime, held.time), max(lastTime, held.time)
			minSize, maxSize = min(minSize, held.size), max(maxSize, held.size)
			flowsDiffer = flowsDiffer || held.flowIndex != example.flowIndex
			if kind != pb.EventKind_arrive && arriveIndex >= 0 {
				residence := max(1, held.time-records[arriveIndex].time)
				residenceSum, maxResidence = residenceSum+residence, max(maxResidence, residence)
			}
		}
		step := steps[index]
		step.EpochIndex, step.EventIndex, step.FlowIndex = uint32(example.epochIndex), uint32(example.eventIndex), uint32(example.flowIndex)
		step.FirstTime, step.TimeSpan, step.MinSize, step.MaxSize = firstTime, lastTime-firstTime, uint32(minSize), uint32(maxSize)
		step.FlowsDiffer, step.CorruptFlowHash, step.CounterId = flowsDiffer, s.getCorruptHash(example), s.getCounterID(packetIDs[0], example)
		step.MeanResidence, step.MaxResidence = residenceSum/int64(len(packetIDs)), maxResidence
	}
	return steps
}

func (s *summarizer) appendTrail(packetIDs []int, steps []*pb.Step) {
	set := make(packetset.Set, packetIDs[len(packetIDs)-1]/8+1)
	for _, packetID := range packetIDs {
		set = set.Add(packetID)
	}
	for _, step := range steps {
		logIndex := uint16(step.GetFlowIndex())
		index, found := s.flowIndexes[logIndex]
		if !found {
			index = uint32(len(s.evidence.Flows))
			s.flowIndexes[logIndex] = index
			s.evidence.Flows = append(s.evidence.Flows, s.log.tuples[logIndex].Proto())
		}
		step.FlowIndex = index
	}
	s.evidence.Trails = append(s.evidence.Trails, &pb.Trail{PacketIds: set, Steps: steps})
}
