package faults

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/agent/wire"
	"github.com/curiocloud/hoptrace/internal/lab/eventlog"
	"github.com/curiocloud/hoptrace/internal/lab/ledger"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// backlogPartRecordCount is the number of records in each part of a backlog that is released out of order.
const backlogPartRecordCount = 128

// taggedMessage is a Subscribe, Fetch, Release, HopStatus or RecordBatch: the unit to which faults apply.
type taggedMessage interface {
	proto.Message
	GetTag() uint64
}

// envelope is a message on its way through a Link.
type envelope struct {
	// connectionAge is that of the message which carried a Subscribe.
	connectionAge *int64
	message       taggedMessage
	class         Class
	// origin is the lifetime in which the message was sent, whose clock its times refer to.
	origin *lifetime
	// releasedHold is the fault that last held the message, if any.
	releasedHold *Fault
	isCopy       bool
}

func (e *envelope) tag() mark.Tag { return mark.Tag(e.message.GetTag()) }

// splitBatch returns batches of at most backlogPartRecordCount records that together equal batch. The last one has
// the gaps and the watermark.
func splitBatch(batch *pb.RecordBatch) []*pb.RecordBatch {
	if len(batch.GetPacketIds()) <= backlogPartRecordCount {
		return []*pb.RecordBatch{batch}
	}
	tables := wire.Tables{
		EventCount: len(batch.GetEvents()), EncodeEvent: func(index uint32) *pb.Event { return batch.Events[index] },
		FlowCount: len(batch.GetFlows()), EncodeFlow: func(index uint32) *pb.NetworkFlow { return batch.Flows[index] },
	}
	var parts []*pb.RecordBatch
	var builder wire.BatchBuilder
	for record := range wire.Records(batch) {
		if builder.Batch == nil || len(builder.Batch.GetPacketIds()) == backlogPartRecordCount {
			builder = wire.NewBatchBuilder(batch.GetTag(), batch.GetEpoch(), backlogPartRecordCount, tables)
			parts = append(parts, builder.Batch)
		}
		builder.Append(record)
	}
	builder.Batch.Gaps, builder.Batch.Watermark = batch.GetGaps(), batch.GetWatermark()
	return parts
}

// recordDelivery writes the ledger's event for a message that leaves the link.
func (l *Link) recordDelivery(delivered *envelope) {
	event := eventlog.TracerEvent{Tag: delivered.tag()}
	switch message := delivered.message.(type) {
	case *pb.Subscribe:
		for _, sampler := range message.GetSamplers() {
			l.injector.record(eventlog.TracerEvent{Kind: eventlog.SamplerRequested, Tag: event.Tag, Epoch: sampler.GetGrantEpoch(), Sampler: ledger.NewSamplerLimits(sampler)})
		}
		event.Kind, event.Collector, event.DriverID = eventlog.SubscribeReceived, l.collector, message.GetDriverId()
	case *pb.HopStatus:
		for _, ended := range message.GetEndedEpochs() {
			if ended.ArmedSince != nil {
				l.injector.record(eventlog.TracerEvent{Kind: eventlog.ArmingConfirmed, Tag: event.Tag, Epoch: ended.GetEpoch()})
			}
		}
		if message.GetState() != pb.ArmState_armed {
			return
		}
		if slices.ContainsFunc(message.GetClaims(), func(claim *pb.ClaimStatus) bool {
			completeSince := claim.GetCompleteSince()
			if message.GetRequiresKeys() {
				completeSince = message.GetKeyStatus().GetCompleteSince()
			}
			return completeSince > max(claim.GetSince(), message.GetArmedSince())
		}) {
			l.injector.record(eventlog.TracerEvent{Kind: eventlog.ClaimIncomplete, Tag: event.Tag, Epoch: message.GetEpoch()})
		}
		event.Kind, event.Epoch = eventlog.ArmingConfirmed, message.GetEpoch()
	case *pb.RecordBatch:
		event.Kind, event.Epoch, event.Collector, event.Batch = eventlog.BatchSent, message.GetEpoch(), l.collector, message
		if watermark := message.GetWatermark(); watermark != nil {
			event.WatermarkTime = delivered.origin.clock.convertToLabTime(watermark.GetTime())
		}
		event.VisitTimes = l.injector.visitClocks.convertVisitTimes(message)
		if !delivered.isCopy {
			delivered.origin.sentRecordCount.Add(uint64(len(message.GetPacketIds())))
		}
	default:
		return
	}
	l.injector.record(event)
}

// replay is a copy of a message that outlives its connection and its agent.
type replay struct {
	envelope
	collector string
}

// scheduleReplay delivers copied after delay on the newest link of its collector, or on the next one to open.
func (i *Injector) scheduleReplay(copied replay, delay time.Duration) {
	i.config.Clock.AfterFunc(delay, func() {
		var newest *Link
		i.linkMutex.Lock()
		for _, link := range i.links {
			if link.collector == copied.collector {
				newest = link
			}
		}
		if newest == nil {
			i.replays = append(i.replays, copied)
		}
		i.linkMutex.Unlock()
		if newest != nil {
			newest.mutex.Lock()
			newest.enqueue(copied.envelope, i.config.Clock.Now())
			newest.mutex.Unlock()
			newest.wake()
		}
	})
}

// removeFloodReports returns a copy of message in which no event states that a leave was no flood.
func removeFloodReports(message *pb.AgentMessage) *pb.AgentMessage {
	message = proto.CloneOf(message)
	for _, batch := range message.GetBatches() {
		for _, event := range batch.GetEvents() {
			event.IsRouted = false
		}
	}
	return message
}
