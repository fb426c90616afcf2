package vswitch

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/mark"
)

// requestLifetime is how long an offload remembers that a marked packet left for a port.
const requestLifetime = 10 * time.Minute

var errCannotProbe = fmt.Errorf("%w: a datapath with an offload cannot send probes", errors.ErrUnsupported)

type offerState uint8

const (
	offerAbsent offerState = iota
	offerOpen
	offerTaken
)

// offloadedSampler is a SampleRule.
type offloadedSampler struct {
	rule                  agent.Rule
	matchedCount          uint64
	offer                 agent.Offer
	state                 offerState
	hasUnrequestedPackets bool
}

// offloadedCounter is a CountRule.
type offloadedCounter struct {
	rule         agent.Rule
	matchedCount uint64
}

// deliveredRequest is a marked packet that left for a port. tag is 0 if its mark was compact.
type deliveredRequest struct {
	tag            mark.Tag
	portName       string
	echoIdentifier uint16
}

func (o *offload) addRule(rule agent.Rule) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	switch rule.Kind {
	case agent.SampleRule:
		o.samplers = append(o.samplers, &offloadedSampler{rule: rule})
	case agent.CountRule:
		o.counters = append(o.counters, &offloadedCounter{rule: rule})
	case agent.FingerprintRule:
		ring := &offloadedRing{rule: rule}
		putEntry(&o.ringsByID, rule.ID, ring)
		putEntry(&o.ringsByScope, rule.Scope, append(o.ringsByScope[rule.Scope], ring))
	}
}

func (o *offload) removeRule(ruleID uint64) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if ring := o.ringsByID[ruleID]; ring != nil {
		o.removeRingLocked(ring)
		return
	}
	o.samplers = slices.DeleteFunc(o.samplers, func(sampler *offloadedSampler) bool { return sampler.rule.ID == ruleID })
	o.counters = slices.DeleteFunc(o.counters, func(counter *offloadedCounter) bool { return counter.rule.ID == ruleID })
}

// updateSampler calls update with the mutex held, if the rule with ruleID is a live sampler.
func (o *offload) updateSampler(ruleID uint64, update func(*offloadedSampler)) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if index := slices.IndexFunc(o.samplers, func(sampler *offloadedSampler) bool { return sampler.rule.ID == ruleID }); index >= 0 {
		update(o.samplers[index])
	}
}

// OfferMark implements agent.Offload.
func (o *offload) OfferMark(ruleID uint64, offer agent.Offer) {
	o.updateSampler(ruleID, func(sampler *offloadedSampler) { sampler.offer, sampler.state = offer, offerOpen })
}

// WithdrawOffer implements agent.Offload.
func (o *offload) WithdrawOffer(ruleID uint64) (wasTaken bool) {
	o.updateSampler(ruleID, func(sampler *offloadedSampler) { wasTaken, sampler.state = sampler.state == offerTaken, offerAbsent })
	return wasTaken
}

// HasUnrequestedPackets implements agent.RequestTracker.
func (o *offload) HasUnrequestedPackets(ruleID uint64) (hasPackets bool) {
	o.updateSampler(ruleID, func(sampler *offloadedSampler) { hasPackets = sampler.hasUnrequestedPackets })
	return hasPackets
}

// CountMatches implements agent.Offload.
func (o *offload) CountMatches(ruleID uint64) (count uint64) {
	o.updateSampler(ruleID, func(sampler *offloadedSampler) { count = sampler.matchedCount })
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if index := slices.IndexFunc(o.counters, func(counter *offloadedCounter) bool { return counter.rule.ID == ruleID }); index >= 0 {
		return o.counters[index].matchedCount
	}
	return count
}

// sampleLocked counts packet in each sampler that it matches, and lets it take the first offer that is due.
func (o *offload) sampleLocked(port agent.PortID, portName string, packet *agent.Packet) (assigned mark.Mark, isMarked bool) {
	for _, sampler := range o.samplers {
		if !sampler.matches(port, packet) {
			continue
		}
		now := o.clock.Now()
		if sampler.rule.RequiresRequest && !o.hasRequestLocked(sampler.rule.FirstTag, portName, packet, now) {
			sampler.hasUnrequestedPackets = sampler.hasUnrequestedPackets || packet.Flow.Protocol.HasPorts()
			continue
		}
		sampler.matchedCount++
		switch offer := &sampler.offer; {
		case sampler.state != offerOpen || now < offer.StartTime:
		case offer.SkipCount > 0 && now <= offer.SkipEndTime:
			offer.SkipCount--
		case !isMarked:
			sampler.state, assigned, isMarked = offerTaken, offer.Mark, true
		}
	}
	return assigned, isMarked
}

func (s *offloadedSampler) matches(port agent.PortID, packet *agent.Packet) bool {
	rule := &s.rule
	return rule.Port == port && rule.Selector.Matches(&packet.Flow) && rule.Filter.Matches(packet.Flow.Protocol, packet.TCPFlags, packet.Size) &&
		(rule.EchoIdentifier == 0 || rule.EchoIdentifier == packet.EchoIdentifier)
}

func (o *offload) noteRequestLocked(carried mark.Mark, portName string, packet *agent.Packet) {
	if !carried.Probe {
		o.requests.put(deliveredRequest{carried.Tag, portName, packet.EchoIdentifier}, struct{}{}, o.clock.Now(), requestLifetime)
	}
}

// hasRequestLocked takes a request with a compact mark for one of any trace, because its tag is unknown.
func (o *offload) hasRequestLocked(tag mark.Tag, portName string, reply *agent.Packet, now time.Duration) bool {
	_, hasTagged := o.requests.find(deliveredRequest{tag, portName, reply.EchoIdentifier}, now)
	_, hasCompact := o.requests.find(deliveredRequest{0, portName, reply.EchoIdentifier}, now)
	return hasTagged || hasCompact
}

// countOnTunnelLocked counts packet, which was sent to peer or arrived from it, and keeps its fingerprint. A marked packet
// only counts as sent.
func (o *offload) countOnTunnelLocked(peer string, isSent bool, packet *agent.Packet, isMarked bool) {
	isCounted := isSent || !isMarked
	for _, counter := range o.counters {
		if isCounted && !counter.rule.IsPort && counter.rule.Peer == peer && counter.rule.Sent == isSent && counter.matches(packet) {
			counter.matchedCount++
		}
	}
	isClaimed := isMarked && !isSent && packet.HasCompactMark
	if !isMarked || isClaimed {
		o.visitRingsLocked(&packet.Flow, func(ring *offloadedRing) { ring.add(peer, isSent, isClaimed, packet, o.clock.Now()) })
	}
}

// countDeliveryLocked counts packet, which the port portName has accepted. visit is nil if it is unmarked.
func (o *offload) countDeliveryLocked(visit *offloadedVisit, portName string, packet *agent.Packet) {
	if packet.FragmentOffset != 0 || (visit != nil && visit.carried.Probe) {
		return
	}
	for _, counter := range o.counters {
		if counter.rule.IsPort && counter.rule.Peer == portName && counter.matches(packet) {
			counter.matchedCount++
		}
	}
}

func (c *offloadedCounter) matches(packet *agent.Packet) bool {
	for index := range c.rule.Flows {
		if c.rule.Flows[index].Network == packet.Flow.Network && c.rule.FlowSelectors[index].Matches(&packet.Flow) {
			return true
		}
	}
	return false
}
