package agent

import (
	"slices"
	"strings"

	"github.com/curiocloud/hoptrace/agent/wire"
	"github.com/curiocloud/hoptrace/flow"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// maxTextLength bounds, in bytes, each text that the datapath supplies.
const maxTextLength = 256

// logSlice is the part of a log that one batch carries. It is taken with the mutex held and encoded without it.
type logSlice struct {
	tag       mark.Tag
	epoch     uint64
	watermark *pb.Watermark
	receipt   receipt
	records   recordRange
	events    []event
	flows     []flow.Tuple
	gaps      []gap
	// firstSequence is the sequence number at records.firstPosition, not counting a gap that lies there.
	firstSequence, endSequence uint32
}

// slice returns up to maxCount stored records from sequence on, with the gaps among and around them.
func (l *recordLog) slice(sequence, maxCount uint32) logSlice {
	sequence = min(sequence, l.nextSequence)
	gaps, skippedCount := l.gaps, uint32(0)
	for len(gaps) > 0 && gaps[0].firstSequence+gaps[0].recordCount <= sequence {
		skippedCount += gaps[0].recordCount
		gaps = gaps[1:]
	}
	if len(gaps) > 0 {
		sequence = min(sequence, gaps[0].firstSequence)
	}
	firstPosition := sequence - skippedCount
	result := logSlice{
		records: l.records.copyRange(firstPosition, min(l.records.count, firstPosition+maxCount)), events: l.events, flows: l.flows, firstSequence: sequence,
	}
	result.endSequence = sequence + result.records.getCount()
	gapCount := 0
	for ; gapCount < len(gaps) && gaps[gapCount].position <= result.records.endPosition; gapCount++ {
		result.endSequence += gaps[gapCount].recordCount
	}
	result.gaps = slices.Clone(gaps[:gapCount])
	return result
}

func (s *logSlice) encode() *pb.RecordBatch {
	builder := wire.NewBatchBuilder(uint64(s.tag), s.epoch, int(s.records.getCount()), wire.Tables{
		EventCount: len(s.events), EncodeEvent: func(index uint32) *pb.Event { return s.events[index].encode() },
		FlowCount: len(s.flows), EncodeFlow: func(index uint32) *pb.NetworkFlow { return s.flows[index].Proto() },
	})
	batch := builder.Batch
	batch.Watermark = s.watermark
	if s.receipt != nil {
		batch.Receipt = s.receipt()
	}
	for _, declared := range s.gaps {
		batch.Gaps = append(batch.Gaps, &pb.Gap{
			FirstSequence: declared.firstSequence, RecordCount: declared.recordCount,
			FirstTime: int64(declared.firstTime), LastTime: int64(declared.lastTime), LacksOnlyOutcomes: declared.lacksOnlyOutcomes, IsUnobserved: declared.isUnobserved,
			HasReplayedRecords: declared.hasReplayedRecords,
		})
	}
	sequence, gaps := s.firstSequence, s.gaps
	for position, record := range s.records.listRecords {
		if len(gaps) > 0 && gaps[0].position == position {
			sequence += gaps[0].recordCount
			gaps = gaps[1:]
		}
		record.Sequence = sequence
		builder.Append(record)
		sequence++
	}
	return batch
}

func (e *event) encode() *pb.Event {
	message := &pb.Event{
		Kind: e.kind, HopIndex: uint32(e.hopIndex), Link: e.link, Peer: sanitizeText(e.peer),
		MarkMissing: e.markMissing || e.hasCompactMark, HasCompactMark: e.hasCompactMark, HopLimit: uint32(e.hopLimit), ConcurrentCount: uint32(e.concurrentCount),
		ReceiveDelayed: e.receiveDelayExponent > 0, ReceiveDelayExponent: uint32(e.receiveDelayExponent),
		FragmentOffset: uint32(e.fragmentOffset), FragmentLength: uint32(e.fragmentLength), IsFlooded: e.isFlooded, IsUnread: e.isUnread, IsRouted: e.isRouted,
		IsAddressed: e.isAddressed, IsOuterFragment: e.isOuterFragment, OuterHeader: e.outerHeader.encode(), SiblingCount: uint32(e.siblingCount),
	}
	if e.kind == pb.EventKind_error {
		message.Drop = new(e.drop.Value()).encode()
	}
	return message
}

func (d *Drop) encode() *pb.Drop {
	return &pb.Drop{
		Reason: d.Reason, Queue: d.Queue, Mtu: d.MTU,
		RuleId: sanitizeText(d.RuleID), RuleGroup: sanitizeText(d.RuleGroup), RuleText: sanitizeText(d.RuleText),
		IsRuleUnknown: d.IsRuleUnknown, IsDefaultDeny: d.IsDefaultDeny,
		RuleName: sanitizeText(d.RuleName), AllowGroups: sanitizeText(d.AllowGroups), Detail: sanitizeText(d.Detail), TunnelPeer: sanitizeText(d.TunnelPeer),
	}
}

// sanitizeText truncates text and makes it valid UTF-8, which protobuf requires.
func sanitizeText(text string) string {
	return strings.ToValidUTF8(text[:min(len(text), maxTextLength)], "?")
}
