package agent

import (
	"cmp"
	"slices"
	"time"
	"unique"

	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/agent/wire"
	"github.com/curiocloud/hoptrace/flow"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// maxEndedEpochCount bounds the ended epochs that are kept for one trace.
const maxEndedEpochCount = 16

// endedEpoch is the records that an earlier agent left in the RecordMemory. It never gets a watermark: packets may
// have been waiting in the switch when that agent ended. It may also be a trace whose lease has expired.
type endedEpoch struct {
	epoch   uint64
	log     recordLog
	receipt receipt
	// watermark is the last of an expired trace, or nil. The times are those of its status.
	watermark                *pb.Watermark
	armedSince, unarmedSince time.Duration
}

// recoverEpochs reads the RecordMemory. What it finds is kept until its trace is removed, or for Config.Retention
// and then as retainEndedEpochs does.
func (a *Agent) recoverEpochs() {
	var used []*chunk
	a.hasPredecessor = !a.config.HasPermanentMemory
	for _, segment := range a.chunks.memory.ListSegments() {
		a.hasPredecessor = a.hasPredecessor || len(segment) > 0
		used = append(used, a.chunks.addSegment(segment)...)
	}
	slices.SortFunc(used, func(left, right *chunk) int {
		leftKey, rightKey := left.getKey(), right.getKey()
		return cmp.Or(cmp.Compare(leftKey.tag, rightKey.tag), cmp.Compare(leftKey.epoch, rightKey.epoch), cmp.Compare(left.getNumber(), right.getNumber()))
	})
	var tags []mark.Tag
	for len(used) > 0 {
		key, count := used[0].getKey(), 1
		for count < len(used) && used[count].getKey() == key {
			count++
		}
		// A quarter of the buffer stays free, because a collector must subscribe, which starts an epoch, before it can fetch.
		if log, isValid := parseLog(used[:count]); isValid && key.epoch != 0 && len(a.endedEpochs[key.tag]) < maxEndedEpochCount &&
			a.stats.BufferBytes+log.sizeBytes <= a.config.MaxBufferBytes/4*3 && a.reserveBuffer(log.sizeBytes) {
			ended := &endedEpoch{epoch: key.epoch, log: log, receipt: a.newRecoveryReceipt(key.tag, key.epoch, &log)}
			a.endedEpochs[key.tag], tags = append(a.endedEpochs[key.tag], ended), append(tags, key.tag)
		} else {
			for _, discarded := range used[:count] {
				a.chunks.put(discarded)
			}
		}
		used = used[count:]
	}
	if len(tags) == 0 {
		return
	}
	a.schedule(a.config.Retention, func() {
		for _, tag := range tags {
			if a.traces[tag] == nil {
				a.retainEndedEpochs(tag)
			}
			a.yield()
		}
	})
}

// parseLog returns the committed records in the chunks of one epoch, which are ordered by number.
func parseLog(chunks []*chunk) (log recordLog, isValid bool) {
	log.nextSequence, log.sizeBytes = chunks[0].getCommit()&^gapFlag, len(chunks)*chunkSize
	format := chunks[0].getNumber() >> formatShift
	if format < firstFormat || format > chunkFormat {
		return recordLog{}, false
	}
	log.records.hasGap = chunks[0].getCommit()&gapFlag != 0
	var table []byte
	var tableSize int
	var eventCount, flowCount uint64
	for index, parsed := range chunks {
		if parsed.getNumber() != format<<formatShift+1+uint32(index) {
			return recordLog{}, false
		}
		log.records.chunks = append(log.records.chunks, listedChunk{parsed, log.records.count})
		for record, part := range parsed.listEntries {
			if table = append(table, part...); part != nil || log.records.count == log.nextSequence {
				continue
			}
			log.records.count++
			tableSize, eventCount, flowCount = len(table), max(eventCount, uint64(record.EventIndex)+1), max(flowCount, uint64(record.FlowIndex)+1)
		}
	}
	tables := &pb.RecordBatch{}
	if log.records.count != log.nextSequence || proto.Unmarshal(table[:tableSize], tables) != nil || wire.ValidateBatch(tables) != nil ||
		eventCount > uint64(len(tables.GetEvents())) || flowCount > uint64(len(tables.GetFlows())) {
		return recordLog{}, false
	}
	for _, message := range tables.GetEvents() {
		log.events = append(log.events, decodeEvent(message))
	}
	for _, message := range tables.GetFlows() {
		tuple, err := flow.TupleFromProto(message)
		if err != nil {
			return recordLog{}, false
		}
		log.flows = append(log.flows, tuple)
	}
	log.sizeBytes += len(log.events)*eventBytes + len(log.flows)*flowBytes
	return log, true
}

func decodeEvent(message *pb.Event) event {
	drop := message.GetDrop()
	return event{
		kind: message.GetKind(), hopIndex: uint8(message.GetHopIndex()), link: message.GetLink(), peer: message.GetPeer(),
		markMissing: message.GetMarkMissing() && !message.GetHasCompactMark(), hasCompactMark: message.GetHasCompactMark(), hopLimit: uint8(message.GetHopLimit()),
		isFlooded: message.GetIsFlooded(), isUnread: message.GetIsUnread(), receiveDelayExponent: uint8(message.GetReceiveDelayExponent()),
		concurrentCount: uint16(message.GetConcurrentCount()), isAddressed: message.GetIsAddressed(), outerHeader: decodeOuterHeader(message.GetOuterHeader()),
		isOuterFragment: message.GetIsOuterFragment(), siblingCount: uint16(message.GetSiblingCount()),
		isRouted: message.GetIsRouted(), fragmentOffset: uint16(message.GetFragmentOffset()), fragmentLength: uint16(message.GetFragmentLength()),
		drop: unique.Make(Drop{
			Reason: drop.GetReason(), Queue: drop.GetQueue(), MTU: drop.GetMtu(), IsRuleUnknown: drop.GetIsRuleUnknown(),
			RuleID: drop.GetRuleId(), RuleGroup: drop.GetRuleGroup(), RuleText: drop.GetRuleText(),
			RuleName: drop.GetRuleName(), IsDefaultDeny: drop.GetIsDefaultDeny(), AllowGroups: drop.GetAllowGroups(), Detail: drop.GetDetail(),
			TunnelPeer: drop.GetTunnelPeer(),
		}),
	}
}

func (a *Agent) removeEndedEpochs(tag mark.Tag) {
	for _, ended := range a.endedEpochs[tag] {
		a.freeLog(&ended.log)
	}
	delete(a.endedEpochs, tag)
}

// findEndedEpoch returns nil if tag has no such ended epoch.
func (a *Agent) findEndedEpoch(tag mark.Tag, epoch uint64) *endedEpoch {
	for _, ended := range a.endedEpochs[tag] {
		if ended.epoch == epoch {
			return ended
		}
	}
	return nil
}

func (a *Agent) describeEndedEpochs(tag mark.Tag) []*pb.EndedEpoch {
	var described []*pb.EndedEpoch
	for _, ended := range a.endedEpochs[tag] {
		message := &pb.EndedEpoch{Epoch: ended.epoch, RecordCount: ended.log.nextSequence, IsComplete: ended.log.records.isRecoverable()}
		if described = append(described, message); ended.watermark != nil {
			message.ArmedSince, message.UnarmedSince = new(int64(ended.armedSince)), int64(ended.unarmedSince)
		}
	}
	return described
}
