package evidence

import (
	"slices"

	"github.com/curiocloud/hoptrace/internal/util/packetset"
	"github.com/curiocloud/hoptrace/internal/verdict/fact"
	"github.com/curiocloud/hoptrace/internal/verdict/proof"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// groupPackets returns the packets, grouped by origin, by the kind of their grant and by the events of their records.
func (s *summarizer) groupPackets() [][]int {
	type groupKey struct {
		originIndex  uint32
		isPathSearch bool
		// followsVanished lets a sample begin again after the last packet that vanished on a link.
		// followsPause does the same after a pb.MarginPause.
		followsVanished, followsPause bool
		eventHash                     uint64
	}
	groups := s.packetGroups[:0]
	groupIndexes := map[groupKey][]int{}
	lastVanishedIDs := map[uint32]int{}
	for packetID, grant := range s.listPackets {
		if records := s.packets[packetID]; records[len(records)-1].hasVanished && grant.GetIsProvisional() {
			lastVanishedIDs[grant.GetOriginIndex()] = packetID
		}
	}
	var currentGrant *pb.Grant
	current, currentFollowsPause := -1, false
	for packetID, grant := range s.listPackets {
		followsPause := s.followsMarginPause(packetID, grant)
		if grant != currentGrant || followsPause != currentFollowsPause || !s.haveSameEvents(groups[current][0], packetID) {
			lastID, hasVanished := lastVanishedIDs[grant.GetOriginIndex()]
			isDelivered := s.log.traits[s.packets[packetID][len(s.packets[packetID])-1].eventIndex].isDelivery
			key := groupKey{grant.GetOriginIndex(), fact.IsPathSearch(grant), hasVanished && isDelivered && packetID > lastID, followsPause, s.hashEvents(packetID)}
			if match := slices.IndexFunc(groupIndexes[key], func(index int) bool { return s.haveSameEvents(groups[index][0], packetID) }); match >= 0 {
				current = groupIndexes[key][match]
			} else {
				current, groups = len(groups), slices.Grow(groups, 1)[:len(groups)+1]
				groups[current] = groups[current][:0]
				groupIndexes[key] = append(groupIndexes[key], current)
			}
			currentGrant, currentFollowsPause = grant, followsPause
		}
		groups[current] = append(groups[current], packetID)
	}
	s.packetGroups = groups
	return groups
}

// followsMarginPause reports whether packetID, which is of grant, was first logged after a pause of its sampler.
func (s *summarizer) followsMarginPause(packetID int, grant *pb.Grant) bool {
	for _, pause := range s.evidence.GetMarginPauses() {
		if first := &s.packets[packetID][0]; pause.GetOriginIndex() == grant.GetOriginIndex() {
			return s.getClock(first).Earliest(first.time) > pause.GetTime()
		}
	}
	return false
}

func (s *summarizer) haveSameEvents(leftID, rightID int) bool {
	leftRecords, rightRecords := s.packets[leftID], s.packets[rightID]
	if len(leftRecords) != len(rightRecords) {
		return false
	}
	for index := range leftRecords {
		left, right := &leftRecords[index], &rightRecords[index]
		if left.epochIndex != right.epochIndex || left.eventIndex != right.eventIndex || left.markCheck != right.markCheck || left.stepFlags != right.stepFlags ||
			(left.flowIndex != right.flowIndex && s.getCorruptHash(*left) != s.getCorruptHash(*right)) {
			return false
		}
	}
	return true
}

func (s *summarizer) hashEvents(packetID int) uint64 {
	var hash uint64
	for _, held := range s.packets[packetID] {
		hash = (hash + (uint64(held.epochIndex)<<16 | uint64(held.eventIndex)) + 1) * 0x9E3779B97F4A7C15
	}
	return hash
}

// addStepGroups adds packets with the same events as few step groups, which the released format names Trail. A step group keeps only the interval of each step's times,
// so it is split until the intervals give the conclusion that each packet has by its own times.
func (s *summarizer) addStepGroups(packetIDs []int) {
	steps := s.buildSteps(packetIDs, nil)
	whole := s.prover.Conclude(steps)
	// What holds for the intervals holds for each packet. So does what holds for the first and the last, if they wait
	// for the same evidence.
	if len(packetIDs) == 1 || whole.State != pb.Fate_unproven || whole.IsUnverified() ||
		(whole.IsPending() && whole.Equal(s.concludePacket(packetIDs[0])) && whole.Equal(s.concludePacket(packetIDs[len(packetIDs)-1]))) {
		s.appendStepGroup(packetIDs, steps)
		return
	}
	start, expected := 0, s.concludePacket(packetIDs[0])
	for index := 1; index < len(packetIDs); index++ {
		if next := s.concludePacket(packetIDs[index]); !next.Equal(expected) {
			s.addRun(packetIDs[start:index], expected)
			start, expected = index, next
		}
	}
	s.addRun(packetIDs[start:], expected)
}

// addRun adds packets that each have the conclusion expected.
func (s *summarizer) addRun(packetIDs []int, expected proof.Conclusion) {
	if steps := s.buildSteps(packetIDs, nil); len(packetIDs) == 1 || s.prover.Conclude(steps).Equal(expected) {
		s.appendStepGroup(packetIDs, steps)
		return
	}
	s.addRun(packetIDs[:len(packetIDs)/2], expected)
	s.addRun(packetIDs[len(packetIDs)/2:], expected)
}

func (s *summarizer) concludePacket(packetID int) proof.Conclusion {
	s.scratch = s.buildSteps([]int{packetID}, s.scratch)
	return s.prover.Conclude(s.scratch)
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
	for index, example := range first {
		previousIndex := s.findPreviousIndex(first, index)
		firstTime, lastTime, minSize, maxSize := example.time, example.time, example.size, example.size
		// The differences to the previous record are summed relative to that of the example, so that they cannot overflow.
		baseDifference := example.time - first[previousIndex].time
		var differenceSum, maxDifference int64
		flowsDiffer := false
		for _, packetID := range packetIDs {
			records := s.packets[packetID]
			held := &records[index]
			firstTime, lastTime = min(firstTime, held.time), max(lastTime, held.time)
			minSize, maxSize = min(minSize, held.size), max(maxSize, held.size)
			flowsDiffer = flowsDiffer || held.flowIndex != example.flowIndex
			difference := held.time - records[previousIndex].time - baseDifference
			differenceSum, maxDifference = differenceSum+difference, max(maxDifference, difference)
		}
		step := steps[index]
		step.EpochIndex, step.EventIndex, step.FlowIndex = uint32(example.epochIndex), uint32(example.eventIndex), uint32(example.flowIndex)
		step.FirstTime, step.TimeSpan, step.MinSize, step.MaxSize = firstTime, lastTime-firstTime, uint32(minSize), uint32(maxSize)
		step.FlowsDiffer, step.CorruptFlowHash, step.MarkCheck = flowsDiffer, s.getCorruptHash(example), pb.MarkCheck(example.markCheck)
		step.IsAtOtherPort, step.MayBeDestination, step.MayReenter = example.isAtOtherPort, example.mayBeDestination, example.mayReenter
		step.IsCopy, step.IsAtDestinationSwitch, step.IsAtDestinationPort = example.isCopy, example.isAtDestinationSwitch, example.isAtDestinationPort
		if reusable == nil && previousIndex != index {
			s.setDelays(step, &first[previousIndex], &example, differenceSum/int64(len(packetIDs)), maxDifference)
		}
	}
	return steps
}

// findPreviousIndex returns the record from which the delay of the one at index is measured: the first arrive of its
// visit, or for an arrive the last leave of the hop before. It returns index if there is none.
func (s *summarizer) findPreviousIndex(records []record, index int) int {
	own, found := s.log.traits[records[index].eventIndex], index
	for other := index - 1; other >= 0; other-- {
		switch traits := s.log.traits[records[other].eventIndex]; {
		case traits.getHopIndex()+1 < own.getHopIndex():
			return found
		case own.getKind() == pb.EventKind_arrive && traits.carriesMark && traits.getHopIndex()+1 == own.getHopIndex() && traits.fragmentOffset == own.fragmentOffset &&
			(!records[index].hasCopies || s.isOnSameBranch(&records[other], &records[index])):
			return other
		case own.getKind() != pb.EventKind_arrive && traits.getKind() == pb.EventKind_arrive && traits.getHopIndex() == own.getHopIndex() &&
			records[other].epochIndex == records[index].epochIndex:
			found = other
		}
	}
	return found
}

// setDelays sets the time in the hop or on the link. The offsets are from the delay between previous and example.
func (s *summarizer) setDelays(step *pb.Step, previous, example *record, meanOffset, maxOffset int64) {
	if s.log.traits[example.eventIndex].getKind() != pb.EventKind_arrive {
		delay := example.time - previous.time
		step.MeanResidence, step.MaxResidence = max(1, delay+meanOffset), max(1, delay+maxOffset)
		return
	}
	sender, receiver := s.getClock(previous), s.getClock(example)
	if !sender.IsKnown() || !receiver.IsKnown() {
		return
	}
	delay := receiver.Estimate(example.time) - sender.Estimate(previous.time)
	step.MeanTransit, step.MaxTransit = max(1, delay+meanOffset), max(1, delay+maxOffset)
	// The clocks may drift apart while the step group lasts.
	step.TransitUncertainty = receiver.Latest(example.time) - sender.Earliest(previous.time) - delay + step.GetTimeSpan()/1e6*ClockErrorPPM
}

func (s *summarizer) appendStepGroup(packetIDs []int, steps []*pb.Step) {
	set := make(packetset.Set, slices.Max(packetIDs)/8+1)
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
