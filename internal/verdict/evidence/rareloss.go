package evidence

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/internal/verdict/fact"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// A rare loss meets no mark, and the flow counts only locate it. This file and rarelinkloss.go collect what can prove it: the
// discards that a hop has counted, and the fingerprints at the ends of a link. See journal/rare-loss.md.

// addUnmarkedLosses examines each hop and link whose counts miss packets, in each direction that has delivered its whole sample.
func (s *summarizer) addUnmarkedLosses() {
	for index, balance := range s.evidence.GetBalances() {
		scope := balance.GetScope()
		isLocated := scope == pb.CountScope_hop_scope || scope == pb.CountScope_link_scope
		if !isLocated || fact.CountLost(balance) == 0 || !s.hasOnlyUnmarkedLoss(balance.GetDirection()) {
			continue
		}
		var losses []*pb.UnmarkedLoss
		if runs := s.listRuns(balance); scope == pb.CountScope_hop_scope {
			losses = s.collectDiscards(runs)
		} else {
			losses = s.collectListedPackets(balance, runs)
		}
		for _, loss := range losses {
			loss.BalanceIndex = uint32(index)
		}
		s.evidence.UnmarkedLosses = append(s.evidence.UnmarkedLosses, losses...)
	}
}

// hasOnlyUnmarkedLoss reports whether direction has delivered its sample, and its counts show a loss.
func (s *summarizer) hasOnlyUnmarkedLoss(direction pb.Direction) bool {
	cause := s.prover.CheckNoCountedLoss(direction).Cause
	return cause != nil && cause.Kind == fact.CountedLoss && s.hasDeliveredSample(direction)
}

// hasDeliveredSample reports whether marking of direction has ended, and its marks were delivered. It is false for probes, which are
// in no ring, and with a filter, which neither a ring nor a count of discards applies.
func (s *summarizer) hasDeliveredSample(direction pb.Direction) bool {
	if s.evidence.GetProbe() {
		return false
	}
	isDelivery := func(held record) bool { return s.log.traits[held.eventIndex].isDelivery }
	for packetID, grant := range s.listPackets {
		origin := s.getOrigin(grant)
		if origin.GetDirection() != direction || fact.IsPathSearch(grant) {
			continue
		}
		if origin.GetFilter() != nil || !s.isSamplerClosed(packetID) || !slices.ContainsFunc(s.packets[packetID], isDelivery) {
			return false
		}
	}
	return true
}

// listRuns returns a run for each counter of balance whose anchors all reached one other counter, and whose marks had no copies.
func (s *summarizer) listRuns(balance *pb.CountBalance) (runs []anchoredRun) {
	expectedKind := pb.EventKind_arrive
	if balance.GetScope() == pb.CountScope_link_scope {
		expectedKind = pb.EventKind_leave
	}
	for number := 1; number < len(s.passages); number++ {
		key, passages := s.log.counters.get(uint16(number)).key, s.passages[number]
		if key.kind != expectedKind || uint32(key.epochIndex) != balance.GetFromEpochIndex() ||
			slices.ContainsFunc(passages, func(mark passage) bool { return mark.from.hasCopies }) {
			continue
		}
		split := splitRuns(passages)
		if len(split) != 1 {
			continue
		}
		first := split[0].passages[0]
		if uint32(first.to.epochIndex) == balance.GetToEpochIndex() && s.log.traits[first.from.eventIndex].getHopIndex() == balance.GetHopIndex() &&
			s.getDirection(first.packetID) == balance.GetDirection() {
			runs = append(runs, split[0])
		}
	}
	return runs
}

// collectDiscards returns a loss for each cause for which the hop of runs has discarded packets of their connections, before or
// after it rewrote them. A copy for another port than that of the marks is no loss.
func (s *summarizer) collectDiscards(runs []anchoredRun) (losses []*pb.UnmarkedLoss) {
	// A counter of leaves has the discards that one of arrivals with its tuple has, and may have more.
	seenFlowIndexes := map[uint16]bool{}
	for _, run := range runs {
		first, last := run.passages[0], run.getLastAnchor()
		exitName := s.log.events[first.to.eventIndex].GetPeer()
		for _, held := range []*record{first.to, first.from} {
			if seenFlowIndexes[held.flowIndex] {
				continue
			}
			seenFlowIndexes[held.flowIndex] = true
			for _, discard := range s.log.counters.get(held.counterNumber).discards {
				if discard.GetPort() == "" || discard.GetPort() == exitName {
					losses = addDiscards(losses, discard, first.from.time, last.from.time)
				}
			}
		}
	}
	return losses
}

// addDiscards returns losses with discard, which was counted on a connection that had marks from firstTime to lastTime.
func addDiscards(losses []*pb.UnmarkedLoss, discard *pb.DiscardCount, firstTime, lastTime int64) []*pb.UnmarkedLoss {
	index := slices.IndexFunc(losses, func(loss *pb.UnmarkedLoss) bool { return proto.Equal(loss.GetDrop(), discard.GetDrop()) })
	if index < 0 {
		index, losses = len(losses), append(losses, &pb.UnmarkedLoss{Drop: discard.GetDrop(), Interval: &pb.Interval{Start: firstTime, End: lastTime}})
	}
	loss := losses[index]
	loss.PacketCount += discard.GetPacketCount()
	loss.Interval.Start, loss.Interval.End = min(loss.Interval.GetStart(), firstTime), max(loss.Interval.GetEnd(), lastTime)
	return losses
}
