package agent

import (
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/flow"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	// maxDrainCount bounds the unfinished Drain calls of one trace.
	maxDrainCount = 16
	// maxCorruptSpanCount bounds the flows whose corrupt marks are told apart. Further ones count for any flow.
	maxCorruptSpanCount = 256
)

// corruptSpan is a pb.CorruptMarks.
type corruptSpan struct {
	flowHash            uint32
	firstTime, lastTime time.Duration
}

// requestWatermark sends a new watermark to the subscribers of t. It goes through a timer because packet hooks call it.
func (a *Agent) requestWatermark(t *trace) {
	t.owesWatermark = true
	if t.watermarkScheduled || len(t.subscriptions) == 0 {
		return
	}
	t.watermarkScheduled = true
	a.schedule(0, func() {
		t.watermarkScheduled = false
		a.startWatermark(t)
	})
}

// startWatermark reads the time and the samplers before the datapath drains, and the record count after it.
func (a *Agent) startWatermark(t *trace) {
	if !t.isArmed() {
		return
	}
	if t.drainCount == maxDrainCount {
		t.watermarkDeferred = true
		return
	}
	t.drainCount++
	now := a.now()
	t.minRecordTime = now + 1
	watermark := &pb.Watermark{Time: int64(now), Samplers: a.describeSamplers(t, now), FlowReadings: t.prepareFlowReadings(), HopReadings: t.prepareHopReadings()}
	a.deferCall(func() { a.config.Datapath.Drain(t.tag, func() { a.finishWatermark(t, watermark) }) })
}

func (a *Agent) finishWatermark(t *trace, watermark *pb.Watermark) {
	a.lock()
	defer a.unlock()
	if t.removed.Load() {
		return
	}
	a.declareLostOutcomes(t)
	a.describeKeyRequirement(t, watermark)
	watermark.RecordCount, watermark.AddressPeriods = t.log.nextSequence, t.listAddressPeriods()
	a.receiveDrops.describeDrops(watermark, t.initialReceiveDropCount)
	corruptMarksSince := max(t.startTime, a.startTime, a.now()-maxTraceAge)
	if !a.config.HooksAllPackets {
		corruptMarksSince = max(corruptMarksSince, t.logRule.liveSince)
	}
	watermark.CorruptMarksSince = new(int64(corruptMarksSince))
	for _, span := range a.corruptMarks {
		if span.lastTime >= t.startTime {
			watermark.CorruptMarks = append(watermark.CorruptMarks,
				&pb.CorruptMarks{FlowHash: span.flowHash, FirstTime: int64(span.firstTime), LastTime: int64(span.lastTime)})
		}
	}
	a.readCounters(t, watermark)
	a.readFlowCounters(t, watermark)
	t.readHopCounters(watermark)
	a.answerQueries(t, watermark, func() { a.publishWatermark(t, watermark) })
}

func (a *Agent) publishWatermark(t *trace, watermark *pb.Watermark) {
	t.drainCount--
	if time.Duration(watermark.GetTime()) >= t.expiryTime-finalWatermarkLead {
		t.finalWatermark = watermark
	}
	for _, subscription := range t.subscriptions {
		if subscription.watermark == nil || subscription.watermark.GetTime() <= watermark.GetTime() {
			subscription.watermark = watermark
		}
		subscription.queueBatch()
	}
	if t.watermarkDeferred {
		t.watermarkDeferred = false
		a.requestWatermark(t)
	}
}

func (a *Agent) noteCorruptMark(tuple *flow.Tuple) {
	flowHash := tuple.Hash()
	a.lockForHook()
	defer a.unlock()
	a.stats.CorruptMarkCount++
	now := a.now()
	a.corruptMarks = slices.DeleteFunc(a.corruptMarks, func(span corruptSpan) bool { return now-span.lastTime > maxTraceAge })
	index := slices.IndexFunc(a.corruptMarks, func(span corruptSpan) bool { return span.flowHash == flowHash })
	if index < 0 && len(a.corruptMarks) >= maxCorruptSpanCount {
		index = a.mergeOldestCorruptSpan()
		a.corruptMarks[index] = corruptSpan{flowHash: flowHash, firstTime: now}
	} else if index < 0 {
		index = len(a.corruptMarks)
		a.corruptMarks = append(a.corruptMarks, corruptSpan{flowHash: flowHash, firstTime: now})
	}
	a.corruptMarks[index].lastTime = now
}

// mergeOldestCorruptSpan adds the span that ended first to the span for any flow, and returns its index for reuse.
func (a *Agent) mergeOldestCorruptSpan() int {
	oldestIndex, anyFlowIndex := -1, -1
	for index, span := range a.corruptMarks {
		if span.flowHash == 0 {
			anyFlowIndex = index
		} else if oldestIndex < 0 || span.lastTime < a.corruptMarks[oldestIndex].lastTime {
			oldestIndex = index
		}
	}
	merged := a.corruptMarks[oldestIndex]
	merged.flowHash = 0
	if anyFlowIndex < 0 {
		a.corruptMarks = append(a.corruptMarks, merged)
	} else {
		anyFlow := &a.corruptMarks[anyFlowIndex]
		anyFlow.firstTime, anyFlow.lastTime = min(anyFlow.firstTime, merged.firstTime), max(anyFlow.lastTime, merged.lastTime)
	}
	return oldestIndex
}
