package evidence

import (
	"cmp"
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/agent/wire"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// ListHeld returns the sequence numbers of the records in the log, without those that the latest summary has left out.
func (l *Log) ListHeld() []*pb.StoredRecords {
	var held []*pb.StoredRecords
	for _, epoch := range l.epochs {
		if summarized := l.listSummarized(epoch); len(summarized) > 0 {
			held = append(held, &pb.StoredRecords{SwitchId: epoch.facts.GetSwitchId(), Epoch: epoch.ID(), Sequences: summarized.encode()})
		}
	}
	return held
}

// CollectLate returns up to maxCount records of the log that stored does not list, and stored with those records added.
// It does not change stored.
func (l *Log) CollectLate(tag mark.Tag, stored []*pb.StoredRecords, maxCount int) (late []*pb.LateRecords, updated []*pb.StoredRecords) {
	updated = slices.Clone(stored)
	remainingCount := maxCount
	for _, epoch := range l.epochs {
		index := slices.IndexFunc(updated, func(entry *pb.StoredRecords) bool {
			return entry.GetEpoch() == epoch.ID() && entry.GetSwitchId() == epoch.facts.GetSwitchId()
		})
		var storedSet sequenceSet
		if index >= 0 {
			storedSet = newSequenceSet(updated[index].GetSequences())
		}
		if remainingCount == 0 || slices.Equal(storedSet.union(epoch.held), storedSet) {
			continue
		}
		rows := l.listRows(epoch, storedSet)
		if len(rows) == 0 {
			continue
		}
		rows = rows[:min(len(rows), remainingCount)]
		remainingCount -= len(rows)
		for _, row := range rows {
			storedSet = storedSet.add(span{row.Sequence, row.Sequence + 1})
		}
		entry := &pb.StoredRecords{SwitchId: epoch.facts.GetSwitchId(), Epoch: epoch.ID(), Sequences: storedSet.encode()}
		if index >= 0 {
			updated[index] = entry
		} else {
			updated = append(updated, entry)
		}
		late = append(late, &pb.LateRecords{SwitchId: entry.GetSwitchId(), Batch: l.encodeRows(tag, epoch, rows)})
	}
	return late, updated
}

// listRows returns the records of epoch that are not in excluded, by sequence, without those that may be of an unmarked packet.
// Their indexes refer to the log's tables.
func (l *Log) listRows(epoch *Epoch, excluded sequenceSet) []wire.Record {
	var rows []wire.Record
	for _, run := range l.runs {
		for offset, held := range run.records {
			mayBeUnmarked := held.attribution == unknownPacket && l.join.surplusIDs.Contains(int(held.packetID))
			if sequence := run.firstSequence + uint32(offset); run.epochIndex == epoch.index && !excluded.contains(sequence) && !mayBeUnmarked {
				rows = append(rows, wire.Record{
					Time: time.Duration(held.time), Sequence: sequence, PacketID: held.packetID, Size: held.size,
					EventIndex: uint32(held.eventIndex), FlowIndex: uint32(held.flowIndex),
				})
			}
		}
	}
	slices.SortFunc(rows, func(left, right wire.Record) int { return cmp.Compare(left.Sequence, right.Sequence) })
	return rows
}

func (l *Log) noteForeignPacket(packetID int, firstFlowIndex uint16) {
	if l.foreignFlowIndexes == nil {
		l.foreignFlowIndexes = map[mark.PacketID]uint16{}
	}
	l.foreignFlowIndexes[mark.PacketID(packetID)] = firstFlowIndex
}

// encodeRows hides the events and the later tuples of another flow's packets. Event indexes from len(l.events) on stand for those.
func (l *Log) encodeRows(tag mark.Tag, epoch *Epoch, rows []wire.Record) *pb.RecordBatch {
	eventCount := uint32(len(l.events))
	builder := wire.NewBatchBuilder(uint64(tag), epoch.ID(), len(rows), wire.Tables{
		EventCount: 2 * len(l.events), EncodeEvent: func(index uint32) *pb.Event {
			if index >= eventCount {
				return makeHiddenEvent(l.events[index-eventCount].GetHopIndex())
			}
			return l.events[index]
		},
		FlowCount: len(l.tuples), EncodeFlow: func(index uint32) *pb.NetworkFlow { return l.tuples[index].Proto() },
	})
	for _, row := range rows {
		if flowIndex, isForeign := l.foreignFlowIndexes[row.PacketID]; isForeign {
			row.EventIndex, row.FlowIndex = row.EventIndex+eventCount, uint32(flowIndex)
		}
		builder.Append(row)
	}
	return builder.Batch
}
