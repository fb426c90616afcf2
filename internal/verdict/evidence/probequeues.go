package evidence

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/internal/verdict/fact"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// Probes add load and yield to tenant packets, so a queue can drop probes although it has capacity for the tenant's flow.

// maxProbeOnlyProbability is the probability below which a loss of only probes is not attributed to chance.
const maxProbeOnlyProbability = 1e-3

// probeLoss sums the probes that the queues of one switch may have dropped.
type probeLoss struct {
	// hasIndependentDrop is set if one was dropped while the switch held no other probe of the trace.
	hasIndependentDrop bool
	// vanishedCount of droppedCount vanished before the switch.
	droppedCount, vanishedCount int64
	// entry is the last record of one before the queue.
	entry *record
	// counterNumbers are the flow counters that precede the queues.
	counterNumbers []uint16
}

// findProbeCongestion lists the switches whose queues may have overflowed only because of probes. It returns the
// pause of the probes that would test them, or 0.
func (s *summarizer) findProbeCongestion() (pauseDuration time.Duration) {
	if !s.evidence.GetProbe() {
		return 0
	}
	losses, probeInterval := map[string]probeLoss{}, time.Duration(float64(time.Second)/s.evidence.GetMarksPerSecond())
	for packetID := range s.listPackets {
		for index := range s.packets[packetID] {
			entry := &s.packets[packetID][index]
			if switchID := s.findDroppingSwitch(s.packets[packetID], index); switchID != "" {
				loss := losses[switchID]
				if loss.droppedCount, loss.entry = loss.droppedCount+1, entry; entry.hasVanished {
					loss.vanishedCount++
				}
				loss.hasIndependentDrop = loss.hasIndependentDrop || !s.hasQueuedPredecessor(packetID, entry)
				if entry.counterNumber != 0 && !slices.Contains(loss.counterNumbers, entry.counterNumber) {
					loss.counterNumbers = append(loss.counterNumbers, entry.counterNumber)
				}
				losses[switchID] = loss
			}
		}
	}
	for _, switchID := range slices.Sorted(maps.Keys(losses)) {
		if losses[switchID].vanishedCount > s.sumReceiveDrops(switchID) {
			continue
		}
		visits := s.listQueueVisits(losses[switchID].entry)
		isIndependent := (losses[switchID].hasIndependentDrop && !hasBacklogGrown(visits, probeInterval)) || isFullAfterPause(visits)
		missingCount, probability := s.measureTenantLoss(losses[switchID].counterNumbers)
		missingCount = max(missingCount, s.sumMissingAt(switchID)-losses[switchID].droppedCount)
		if sparesTenant := missingCount == 0 && probability < maxProbeOnlyProbability; missingCount < fact.MinCountedLoss && (!isIndependent || sparesTenant) {
			s.evidence.ProbeCongestedSwitchIds = append(s.evidence.ProbeCongestedSwitchIds, switchID)
			if !sparesTenant {
				pauseDuration = max(pauseDuration, computeProbePause(visits))
			}
		}
	}
	return pauseDuration
}

// sumReceiveDrops returns the packets of all flows that the NIC of switchID discarded during the trace.
func (s *summarizer) sumReceiveDrops(switchID string) (dropCount int64) {
	for _, epoch := range s.log.epochs {
		if epoch.facts.GetSwitchId() == switchID {
			dropCount += int64(epoch.Watermark().GetReceiveDropCount())
		}
	}
	return dropCount
}

// sumMissingAt returns the packets, probes included, that the counts miss in switchID and on the links to it.
func (s *summarizer) sumMissingAt(switchID string) (missingCount int64) {
	for _, balance := range s.evidence.GetBalances() {
		if (balance.GetScope() == pb.CountScope_hop_scope || balance.GetScope() == pb.CountScope_link_scope) && s.log.epochs[balance.GetToEpochIndex()].facts.GetSwitchId() == switchID {
			missingCount += int64(balance.GetMissingCount())
		}
	}
	return missingCount
}

// findDroppingSwitch returns the switch whose queue may have dropped the packet after the record with index, or "".
func (s *summarizer) findDroppingSwitch(records []record, index int) string {
	entry := &records[index]
	event := s.log.events[entry.eventIndex]
	if entry.hasVanished && s.sumReceiveDrops(event.GetPeer()) > 0 {
		return event.GetPeer()
	}
	if event.GetKind() == pb.EventKind_arrive && slices.ContainsFunc(records[index+1:], func(later record) bool {
		return s.log.traits[later.eventIndex].getHopIndex() == event.GetHopIndex() && s.log.events[later.eventIndex].GetDrop().GetReason() == pb.DropReason_queue_full
	}) {
		return s.log.epochs[entry.epochIndex].facts.GetSwitchId()
	}
	return ""
}

// hasQueuedPredecessor reports whether a probe before packetID entered the same switch as entry, and has a next record that may follow entry.
func (s *summarizer) hasQueuedPredecessor(packetID int, entry *record) bool {
	for _, records := range slices.Backward(s.packets[:packetID]) {
		index := slices.IndexFunc(records, func(held record) bool { return s.entersSameSwitch(&held, entry) })
		if index < 0 {
			continue
		}
		nextIndex, _, nextCount := s.findNextRecord(records, index)
		switch next := &records[nextIndex]; {
		case nextCount == 0 || s.log.traits[next.eventIndex].getKind() == pb.EventKind_error:
		case next.epochIndex == entry.epochIndex:
			if next.time > entry.time {
				return true
			}
		case s.getClock(next).Latest(next.time) > s.getClock(entry).Earliest(entry.time):
			return true
		}
	}
	return false
}

// measureTenantLoss returns the tenant's packets that went missing after the counters, and the probability that a loss at
// the rate of the probes takes none.
func (s *summarizer) measureTenantLoss(counterNumbers []uint16) (missingCount int64, probability float64) {
	probability = 1
	for _, number := range counterNumbers {
		for _, run := range splitRuns(s.passages[number]) {
			probeCount, droppedCount := int64(run.lastIndex+1), int64(0)
			for _, probe := range run.passages[:run.lastIndex] {
				if probe.anyCopy == nil {
					droppedCount++
				}
			}
			tenantCount := subtractCounts(run.getLastAnchor().from.flowCount, run.passages[0].from.flowCount) + 1 - probeCount
			missingCount += max(0, run.deficit-droppedCount)
			probability *= math.Pow(1-float64(droppedCount)/float64(probeCount), float64(max(0, tenantCount)))
		}
	}
	return missingCount, probability
}

// entersSameSwitch reports whether both records are arrivals at one switch, or leaves for one switch.
func (s *summarizer) entersSameSwitch(left, right *record) bool {
	leftEvent, rightEvent := s.log.events[left.eventIndex], s.log.events[right.eventIndex]
	if rightEvent.GetKind() == pb.EventKind_arrive {
		return leftEvent.GetKind() == pb.EventKind_arrive && left.epochIndex == right.epochIndex
	}
	return leftEvent.GetKind() == pb.EventKind_leave && leftEvent.GetPeer() == rightEvent.GetPeer()
}
