package faults

import (
	"cmp"
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/internal/lab/draw"
	"github.com/curiocloud/hoptrace/mark"
)

// StandingTag stands for the standing log rule wherever a tag is expected.
const StandingTag mark.Tag = 0

// Baseline holds the delays that every switch has in a run. They do not count as faults.
type Baseline struct {
	Seed        uint64 `json:"seed"`
	ArmingDelay Delay  `json:"arming_delay,omitzero"`
	RecordDelay Delay  `json:"record_delay,omitzero"`
}

// Plan holds the tracer faults of one switch. Its methods are pure functions, which both the injector and the
// reference tracer call. A fault that was cleared has its End set to that time.
type Plan struct {
	Baseline
	SwitchID string
	// Faults are those that cover the switch.
	Faults []*Fault
}

// NewPlan returns the plan of switchID, with those of allFaults that cover it. It refers to their elements.
func NewPlan(baseline Baseline, switchID string, allFaults []Fault) Plan {
	plan := Plan{Baseline: baseline, SwitchID: switchID}
	for index := range allFaults {
		if allFaults[index].CoversSwitch(switchID) {
			plan.Faults = append(plan.Faults, &allFaults[index])
		}
	}
	return plan
}

// DrawArming is DrawInstallation for a log rule.
func (p *Plan) DrawArming(tag mark.Tag, now time.Duration) (delay time.Duration, refusal *Fault) {
	return p.DrawInstallation(agent.LogRule, tag, now)
}

// DrawInstallation returns how long the installation of a rule of kind and tag takes if it is requested at now, and
// the fault that then refuses it, or nil.
func (p *Plan) DrawInstallation(kind agent.RuleKind, tag mark.Tag, now time.Duration) (delay time.Duration, refusal *Fault) {
	delay = p.ArmingDelay.ComputeQuantile(p.deriveKey("baseline arming", tag).Uniform())
	for _, fault := range p.Faults {
		if (fault.Kind != SlowArming && fault.Kind != RefuseArming) || !fault.IsActive(now) ||
			(fault.StandingRuleOnly && tag != StandingTag) || (fault.SampleRulesOnly && kind != agent.SampleRule) {
			continue
		}
		if faultDelay, isAffected := drawEffect(fault, p.deriveKey(fault.ID, tag)); isAffected {
			delay += faultDelay
			if fault.Kind == RefuseArming {
				refusal = fault
			}
		}
	}
	return delay, refusal
}

// ComputeArrival returns when a message about tag that is ready at readyTime reaches the other end of a connection
// with collector, or Forever. It covers delays, holds, partitions and pauses. It omits restarts, and reordering and
// loss, which are drawn for each message. The empty collector stands for one that no fault names.
//
// Where a hold with a Delay overlaps another hold or a partition, the result may be off by that Delay: a link that
// leaves the records in the agent does not know when each became ready.
func (p *Plan) ComputeArrival(class Class, tag mark.Tag, collector string, readyTime time.Duration) time.Duration {
	var releasedHold *Fault
	now := readyTime
	for {
		blocker := p.findPartition(class, collector, now)
		if hold := p.findHold(class, tag, collector, now); hold != nil {
			blocker, releasedHold = hold, hold
		}
		if blocker == nil {
			break
		}
		if now = blocker.EndTime(); now == Forever {
			return Forever
		}
	}
	now += p.drawTagDelay(class, tag, collector, now) + p.drawReleaseDelay(releasedHold, tag)
	for partition := p.findPartition(class, collector, now); partition != nil; partition = p.findPartition(class, collector, now) {
		now = partition.EndTime()
	}
	return now
}

// findPartition returns a fault that stops all messages in the direction of class at now, or nil.
func (p *Plan) findPartition(class Class, collector string, now time.Duration) *Fault {
	for _, fault := range p.Faults {
		if fault.IsActive(now) && (fault.Kind == PauseSwitch ||
			(fault.Kind == Partition || fault.Kind == kindsByClass[class].partition) && fault.coversCollector(collector)) {
			return fault
		}
	}
	return nil
}

// findHold returns a fault that holds the messages of class and tag at now, or nil. For StandingTag it returns only
// a fault that holds those of every tag.
func (p *Plan) findHold(class Class, tag mark.Tag, collector string, now time.Duration) *Fault {
	for _, fault := range p.Faults {
		if class == Records && fault.Kind == HoldRecords && fault.IsActive(now) && fault.coversCollector(collector) &&
			(fault.isCertain() || tag != StandingTag && isSelected(fault, p.deriveKey(fault.ID, tag))) {
			return fault
		}
	}
	return nil
}

// drawReleaseDelay returns how long after the end of hold the last part of the backlog of tag is sent. hold may be nil.
func (p *Plan) drawReleaseDelay(hold *Fault, tag mark.Tag) time.Duration {
	if hold == nil {
		return 0
	}
	delay, _ := drawEffect(hold, p.deriveKey(hold.ID, tag))
	return delay
}

// hasActive reports whether a fault of one of kinds is active at now.
func (p *Plan) hasActive(now time.Duration, kinds ...Kind) bool {
	return slices.ContainsFunc(p.Faults, func(fault *Fault) bool { return fault.IsActive(now) && slices.Contains(kinds, fault.Kind) })
}

// drawTagDelay returns the delay that all messages of class and tag have if they are sent at now.
func (p *Plan) drawTagDelay(class Class, tag mark.Tag, collector string, now time.Duration) time.Duration {
	var delay time.Duration
	if class == Records {
		delay = p.RecordDelay.ComputeQuantile(p.deriveKey("baseline records", tag).Uniform())
	}
	for _, fault := range p.Faults {
		if fault.Kind == kindsByClass[class].delay && fault.IsActive(now) && fault.coversCollector(collector) {
			faultDelay, _ := drawEffect(fault, p.deriveKey(fault.ID, tag))
			delay += faultDelay
		}
	}
	return delay
}

// AgentSettings are the effects of the faults that configure an agent.
type AgentSettings struct {
	// A limit of 0 stands for the agent's default.
	MaxBufferBytes, MaxTraceRecordCount int
	ClockOffset                         time.Duration
	ClockRateErrorPPM                   float64
	OmitsCapabilities, UsesOffload      bool
	OmitsCompactMarks                   bool
}

// ComputeAgentSettings returns the settings of an agent that starts at now. A later fault overrides an earlier one.
func (p *Plan) ComputeAgentSettings(now time.Duration) AgentSettings {
	var settings AgentSettings
	for _, fault := range p.Faults {
		key := p.deriveKey(fault.ID, StandingTag)
		if !fault.IsActive(now) || !isSelected(fault, key) {
			continue
		}
		switch fault.Kind {
		case LimitBuffers:
			settings.MaxBufferBytes = cmp.Or(fault.MaxBufferBytes, settings.MaxBufferBytes)
			settings.MaxTraceRecordCount = cmp.Or(fault.MaxTraceRecordCount, settings.MaxTraceRecordCount)
		case OmitCapabilities:
			settings.OmitsCapabilities = true
		case UseOffload:
			settings.UsesOffload = true
		case OmitCompactMarks:
			settings.OmitsCompactMarks = true
		case SkewClock:
			settings.ClockOffset, settings.ClockRateErrorPPM = fault.ClockOffset, fault.ClockRateErrorPPM
			if fault.RandomizeClock {
				settings.ClockOffset = time.Duration(float64(fault.ClockOffset) * (2*key.WithText("offset").Uniform() - 1))
				settings.ClockRateErrorPPM *= 2*key.WithText("rate").Uniform() - 1
			}
		}
	}
	return settings
}

// AffectsTag reports whether the Probability of fault selects tag at this switch. A fault that is drawn for each
// message affects every tag.
func (p *Plan) AffectsTag(fault *Fault, tag mark.Tag) bool {
	switch fault.Kind {
	case SlowArming, RefuseArming:
		if fault.StandingRuleOnly {
			tag = StandingTag
		}
	case LimitBuffers, SkewClock, OmitCapabilities, UseOffload, OmitCompactMarks:
		tag = StandingTag
	case DelayRecords, DelayRequests, DelayStatuses, HoldRecords:
	default:
		return true
	}
	return isSelected(fault, p.deriveKey(fault.ID, tag))
}

func (p *Plan) deriveKey(purpose string, tag mark.Tag) draw.Key {
	return draw.Key(p.Seed).WithText(purpose).WithText(p.SwitchID).WithNumber(uint64(tag))
}

func isSelected(fault *Fault, key draw.Key) bool {
	return fault.isCertain() || key.Uniform() < fault.Probability
}

// drawEffect reports whether fault selects key, and returns its delay for key if it does.
func drawEffect(fault *Fault, key draw.Key) (delay time.Duration, isAffected bool) {
	if !isSelected(fault, key) {
		return 0, false
	}
	return fault.Delay.ComputeQuantile(key.WithText("delay").Uniform()), true
}

// Class is a type of message between a collector and an agent.
type Class uint8

// The classes of message.
const (
	// Records are the record batches and their watermarks.
	Records Class = iota
	Statuses
	Requests
	classCount
)

var kindsByClass = [classCount]struct{ delay, reorder, duplicate, replay, lose, partition Kind }{
	Records:  {DelayRecords, ReorderRecords, DuplicateRecords, ReplayRecords, LoseRecords, PartitionToCollectors},
	Statuses: {DelayStatuses, ReorderStatuses, DuplicateStatuses, ReplayStatuses, LoseStatuses, PartitionToCollectors},
	Requests: {DelayRequests, ReorderRequests, DuplicateRequests, ReplayRequests, LoseRequests, PartitionFromCollectors},
}
