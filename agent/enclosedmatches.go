package agent

import (
	"slices"

	"github.com/curiocloud/hoptrace/flow"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// The flow counts verify the packets between two marks of a connection. A wildcard's connections get their first and last marks
// at different times, so the totals do not show whether the packets of a pause of marking are among those. Its sampler therefore
// reads the counter of each marked connection at both ends of a pause.

// markedConnection has values of the flow counter of one connection at the port of its sampler.
type markedConnection struct {
	// useIndex is that of the counter in trace.counterUses.
	useIndex                      int
	firstMarkCount, lastMarkCount uint64
	// pauseCount is the value at the latest start or end of a pause, or 0 if that is unknown.
	pauseCount uint64
	// pendingCount is the packets of the pauses since the last mark.
	pendingCount uint64
}

// enclosure finds the packets of a sample's pauses that lie between two marks of their connection.
type enclosure struct {
	connections []markedConnection
	// pausedCount packets have matched in pauses, and pausedCountAtMark of those before the latest mark.
	pausedCount, pausedCountAtMark uint64
	// enclosedCount of them lie between two marks of their connection.
	enclosedCount uint64
}

// readCounterUse returns the value of the flow counter of use, or 0 if the datapath has evicted it.
func (a *Agent) readCounterUse(use *counterUse) uint64 {
	if use.counter != nil {
		return use.counter.position.getSlot().getPacketCount()
	}
	if count, found := a.config.Offload.ReadFlowCounter(use.offloadID); found {
		return count
	}
	return 0
}

// noteMarkedConnection follows the record and the countMark of packet, which s has marked.
func (a *Agent) noteMarkedConnection(s *sampler, packet *Packet) {
	// A flow counter also counts the packets that fail a filter.
	if s.selector.IsExact() || !packet.Flow.Protocol.HasPorts() || s.filter.Filter != (flow.Filter{}) || packet.FragmentOffset != 0 {
		return
	}
	name := countingPoint{kind: pb.EventKind_arrive, peer: s.portName}.computeKey(locateFlow(&packet.Flow))
	useIndex := slices.IndexFunc(s.trace.counterUses, func(use counterUse) bool { return use.name == name && use.offloadID == packet.FlowCounter.ID })
	if useIndex < 0 {
		return
	}
	e, use, markCount := &s.history.enclosure, &s.trace.counterUses[useIndex], packet.FlowCounter.Count
	if use.counter != nil {
		markCount = a.readCounterUse(use)
	}
	index := slices.IndexFunc(e.connections, func(c markedConnection) bool { return c.useIndex == useIndex })
	if index < 0 {
		added := markedConnection{useIndex: useIndex, firstMarkCount: markCount, lastMarkCount: markCount}
		if !s.history.canMark {
			added.pauseCount = a.readCounterUse(use)
		}
		e.connections = append(e.connections, added)
		return
	}
	c := &e.connections[index]
	// An offload may report a mark after a pause that followed it.
	if c.lastMarkCount = max(c.lastMarkCount, markCount); markCount >= c.pauseCount {
		e.enclosedCount, c.pendingCount = e.enclosedCount+c.pendingCount, 0
	}
}

// notePauseBoundary reads the connections of s at the start of a pause, or with isEnd at its end.
func (a *Agent) notePauseBoundary(s *sampler, isEnd bool) {
	for index := range s.history.enclosure.connections {
		c := &s.history.enclosure.connections[index]
		count := a.readCounterUse(&s.trace.counterUses[c.useIndex])
		if isEnd && c.pauseCount > 0 && count > c.pauseCount {
			c.pendingCount += count - c.pauseCount
		}
		c.pauseCount = count
	}
}

// describeEnclosed returns SamplerStatus.enclosed_matches, for a sample that has the matches sample.
func (h *matchHistory) describeEnclosed(sample *pb.MatchCounts) *pb.MatchCounts {
	e := &h.enclosure
	// The first packets of a pause count as markable, so the enclosed ones are not all unmarkable.
	otherCount := e.pausedCountAtMark - min(e.pausedCountAtMark, e.enclosedCount) + h.unmarkableCount
	if sample.GetUnmarkableCount() <= otherCount {
		return nil
	}
	enclosed := &pb.MatchCounts{UnmarkableCount: sample.GetUnmarkableCount() - otherCount}
	for _, c := range e.connections {
		enclosed.MatchedCount += c.lastMarkCount - c.firstMarkCount + 1
	}
	return enclosed
}
