package agent

import (
	"container/list"
	"slices"
	"sync/atomic"
	"time"

	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	// traceOverheadBytes is the accounted size of a trace without its chunks and tables.
	traceOverheadBytes = 512
	// removalMemory and maxRemovalCount bound removalHistory.
	removalMemory   = 10 * time.Minute
	maxRemovalCount = 1 << 18
)

// trace is one epoch of one tag at this hop.
type trace struct {
	tag   mark.Tag
	epoch uint64
	// logRule is the agent's standing rule, or the trace's own.
	logRule *installation
	// absentSince is the time since which the agent provably had no other epoch of tag and discarded no record of it.
	absentSince time.Duration
	expiryTime  time.Duration
	expiryTimer Timer
	// hasLease is set once a collector has subscribed.
	hasLease bool
	// isBatch is Subscribe.is_batch.
	isBatch bool
	// removed is written with the mutex held. Visit.Epoch reads it without.
	removed atomic.Bool

	log           recordLog
	outline       outline
	deliveryWatch deliveryWatch
	samplers      []*sampler
	counters      []*counter
	hopCounters   []hopCounter
	counterUses   []counterUse
	fingerprints  traceFingerprints
	claims        traceClaims
	addressChecks []*addressCheck
	subscriptions []*subscription
	deliveryPorts []*deliveryPort
	// ignoresReplies is set once a collector has subscribed without asking for deliveries.
	ignoresReplies bool

	verifiedGrants verifiedGrants
	// receipt covers receiptUsageCount closed samplers.
	receipt           receipt
	receiptUsageCount int

	// startTime is the earliest time at which a packet of the trace can have arrived.
	startTime               time.Duration
	initialReceiveDropCount uint64
	// minRecordTime follows the latest watermark. On a coarse clock, that would otherwise seem to cover a later packet.
	minRecordTime      time.Duration
	watermarkScheduled bool
	drainCount         int
	// owesWatermark is set once a watermark has been due, so a collector that subscribes later gets one too.
	owesWatermark     bool
	watermarkDeferred bool
	// finalWatermark is the latest from finalWatermarkLead before the end of a lease.
	finalWatermark *pb.Watermark
}

func (t *trace) isArmed() bool { return !t.removed.Load() && t.logRule.state == ruleLive }

// removalHistory remembers removed traces. Without it, a trace that is created again under the standing rule would
// claim to have been armed all along with no records, and that silence would prove a drop.
type removalHistory struct {
	byTag map[mark.Tag]removal
	// queue holds each removal, oldest first. A slice was rejected: a hook would wait while it is copied.
	queue list.List
	// completeSince is the time since which every removal, and every failure to create a trace, is in byTag.
	completeSince time.Duration
}

type removal struct {
	tag      mark.Tag
	time     time.Duration
	released bool
}

func (h *removalHistory) add(entry removal) {
	if h.byTag == nil {
		h.byTag = map[mark.Tag]removal{}
	}
	h.byTag[entry.tag] = entry
	h.queue.PushBack(entry)
	// Each addition forgets at most two removals, which bounds its time.
	for range 2 {
		oldest := h.queue.Front().Value.(removal)
		if h.queue.Len() <= maxRemovalCount && entry.time-oldest.time <= removalMemory {
			return
		}
		if h.byTag[oldest.tag] == oldest {
			delete(h.byTag, oldest.tag)
		}
		h.completeSince = max(h.completeSince, oldest.time)
		h.queue.Remove(h.queue.Front())
	}
}

// createTrace starts an epoch of tag that expires after lease. It returns nil if tag was released or a limit is reached.
func (a *Agent) createTrace(tag mark.Tag, lease time.Duration) *trace {
	now := a.now()
	previous, wasRemoved := a.removals.byTag[tag]
	if previous.released || a.closed {
		return nil
	}
	if len(a.traces) >= a.config.MaxTraceCount || !a.reserveBuffer(chunkSize+traceOverheadBytes) {
		// The packet in hand arrived before the next instant, so a later epoch must not cover it.
		a.removals.completeSince = now + 1
		return nil
	}
	created := &trace{
		tag: tag, epoch: a.config.NewEpoch(), logRule: &a.standingRule,
		absentSince: a.removals.completeSince, startTime: now, expiryTime: now, minRecordTime: now,
		initialReceiveDropCount: a.receiveDrops.getCount(),
	}
	// The first chunk exists without a record, to tell a later agent that the epoch marked nothing.
	a.addChunk(created)
	created.log.sizeBytes = chunkSize + traceOverheadBytes
	if wasRemoved {
		created.absentSince = max(created.absentSince, previous.time+1)
	}
	if a.config.ArmPerTrace {
		created.logRule = &installation{rule: Rule{Kind: LogRule, FirstTag: tag, LastTag: tag}}
	}
	a.traces[tag] = created
	a.extendLease(created, lease)
	return created
}

// extendLease makes the trace last for at least lease from now.
func (a *Agent) extendLease(t *trace, lease time.Duration) {
	t.expiryTime = max(t.expiryTime, a.now()+lease)
	if t.expiryTimer != nil {
		return
	}
	delay := t.expiryTime - a.now()
	if delay > finalWatermarkLead {
		delay -= finalWatermarkLead
	}
	t.expiryTimer = a.schedule(delay, func() {
		t.expiryTimer = nil
		switch {
		case t.removed.Load():
		case a.now() < t.expiryTime:
			if a.extendLease(t, 0); a.now() >= t.expiryTime-finalWatermarkLead && t.log.nextSequence > 0 {
				a.startWatermark(t)
			}
		default: // Only a release shows that the records are stored.
			armedSince := max(t.logRule.liveSince, t.absentSince)
			a.stopTrace(t, false)
			a.retainRecords(t, armedSince)
		}
	})
}

// armTrace installs the trace's own log rule, or tries again after a refusal.
func (a *Agent) armTrace(t *trace) {
	if a.config.ArmPerTrace {
		a.installRule(t.logRule, func() { a.applyLogRuleResult(t) })
	}
}

func (a *Agent) applyLogRuleResult(t *trace) {
	for _, sampler := range t.samplers {
		a.updateSampler(sampler)
	}
	a.publishStatus(t)
}

func (a *Agent) releaseTrace(tag mark.Tag) {
	if t := a.traces[tag]; t != nil {
		a.removeTrace(t, true)
	} else if !a.removals.byTag[tag].released {
		a.removeEndedEpochs(tag)
		// A Subscribe that is still on its way must not arm the trace.
		a.removals.add(removal{tag: tag, time: a.now(), released: true})
	}
}

func (a *Agent) removeTrace(t *trace, released bool) {
	a.stopTrace(t, released)
	a.freeLog(&t.log)
	a.removeEndedEpochs(t.tag)
}

// stopTrace ends the epoch of t and removes everything but its records.
func (a *Agent) stopTrace(t *trace, released bool) {
	t.removed.Store(true)
	for len(t.subscriptions) > 0 {
		t.subscriptions[0].cancel()
	}
	for _, sampler := range t.samplers {
		a.closeSampler(sampler, pb.SamplerState_sampler_stopped)
	}
	for _, counter := range t.counters {
		a.removeCounter(counter)
	}
	a.releaseFlowCounters(t)
	a.releaseFingerprints(t)
	t.releaseHopCounters()
	t.releaseClaims()
	a.releaseAddressChecks(t)
	a.removeDeliveryPorts(t)
	if a.config.ArmPerTrace {
		a.uninstallRule(t.logRule)
	}
	stopTimer(&t.expiryTimer)
	stopTimer(&t.deliveryWatch.timer)
	delete(a.traces, t.tag)
	a.removals.add(removal{tag: t.tag, time: a.now(), released: released})
}

// describeTrace fills in the fields of status that concern the trace.
func (a *Agent) describeTrace(t *trace, status *pb.HopStatus, now time.Duration) {
	status.Epoch, status.UnarmedSince = t.epoch, int64(t.absentSince)
	if a.config.Signer != nil {
		status.VerifiedGrantCount = new(t.verifiedGrants.committed.GetGrantCount())
	}
	t.outline.describe(status)
	status.HasFingerprints, status.PendingRingCount = a.config.HasFingerprints, t.fingerprints.countPendingRings()
	status.HasCompactMarks = a.config.HasCompactMarks
	status.SendsEchoes, status.AddressPeriods = a.config.EchoSender != nil, t.listAddressPeriods()
	status.DeliveryGapCount, status.StatesReception = t.deliveryWatch.gapCount, true
	// A damaged mark may be of t. Only a watermark tells, and the collector asks a switch without records for none.
	status.SuspectsLoss = status.GetSuspectsLoss() ||
		(t.log.nextSequence == 0 && slices.ContainsFunc(a.corruptMarks, func(span corruptSpan) bool { return span.lastTime >= t.startTime }))
	switch {
	case t.isArmed():
		status.State = pb.ArmState_armed
		status.ArmedSince = int64(max(t.logRule.liveSince, t.absentSince))
	case t.logRule.refusal != "":
		status.State, status.Error = pb.ArmState_refused, t.logRule.refusal
	default:
		status.State = pb.ArmState_arming
	}
	status.Samplers = a.describeSamplers(t, now)
	for _, counter := range t.counters {
		if counter.installation.refusal != "" {
			status.CounterError = counter.installation.refusal
		}
		if counter.isLive && !counter.sent {
			status.LiveCounters = append(status.LiveCounters, &pb.Counter{Peer: counter.peer, CounterId: counter.id})
		}
	}
}

func (a *Agent) describeSamplers(t *trace, now time.Duration) []*pb.SamplerStatus {
	var statuses []*pb.SamplerStatus
	for _, sampler := range t.samplers {
		statuses = append(statuses, a.describeSampler(sampler, now))
	}
	return statuses
}
