package linux

import (
	"errors"
	"fmt"
	"sync"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/internal/datapath/linux/hooks"
)

var errCannotProbe = fmt.Errorf("%w: a Linux host cannot send probes, because its connection tracking and its reject rules would take them for the tenant's packets", errors.ErrUnsupported)

// ruleTable has the kernel's part of each live rule, by rule ID. A log rule has none: the programs report every mark.
type ruleTable struct {
	mutex    sync.Mutex // Guards the fields below and those of each requestedCounter.
	samplers map[uint64]*hooks.Sampler
	counters map[uint64]*requestedCounter
	scopes   map[uint64]*hooks.FingerprintScope
}

func newRuleTable() ruleTable {
	return ruleTable{samplers: map[uint64]*hooks.Sampler{}, counters: map[uint64]*requestedCounter{}, scopes: map[uint64]*hooks.FingerprintScope{}}
}

// requestedCounter is a CountRule. It reads 0 until it has started.
type requestedCounter struct {
	*hooks.TunnelCounter
	hasStarted   bool
	initialCount uint64
}

// LookupPort implements agent.Datapath.
func (d *datapath) LookupPort(name string) (agent.PortID, bool) {
	index, found := d.view.Load().portIndexes[name]
	if !found {
		d.hasMissedPort.Store(true)
	}
	return agent.PortID(index), found
}

// RefusesProbes implements agent.ProbeRefuser.
func (d *datapath) RefusesProbes() {}

// SendProbe is never called, because InstallRule refuses probes.
func (d *datapath) SendProbe(agent.Probe) {}

// InstallRule implements agent.Datapath.
func (d *datapath) InstallRule(rule agent.Rule, done func(error)) {
	d.acquireTracepoints(func(err error) {
		if err != nil {
			done(err)
			return
		}
		d.installRule(rule, func(err error) {
			if err != nil {
				d.releaseTracepoints()
			}
			done(err)
		})
	})
}

func (d *datapath) installRule(rule agent.Rule, done func(error)) {
	switch {
	case rule.Kind == agent.CountRule:
		d.installCounter(rule, done)
	case rule.Kind == agent.FingerprintRule:
		done(d.addFingerprintScope(rule))
	case rule.Kind == agent.SampleRule && rule.Probe:
		done(errCannotProbe)
	case rule.Kind == agent.SampleRule:
		d.paths.CheckPaths(func() { done(d.addSampler(rule)) })
	default:
		done(nil)
	}
}

func (d *datapath) addSampler(rule agent.Rule) error {
	sampler, err := d.hooks.AddSampler(int(rule.Port), rule.Selector, hooks.SamplerFilter{
		Filter: rule.Filter, EchoIdentifier: rule.EchoIdentifier, RequiresRequest: rule.RequiresRequest,
	}, rule.FirstTag)
	if err == nil {
		d.rules.update(func() { d.rules.samplers[rule.ID] = sampler })
	}
	return err
}

func (t *ruleTable) update(change func()) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	change()
}

// installCounter starts a receive count before the agent dates it and a sent count after, so that the first is never
// too low and the second never too high.
func (d *datapath) installCounter(rule agent.Rule, done func(error)) {
	added, err := d.addCounter(rule)
	if err != nil {
		done(err)
		return
	}
	counter := &requestedCounter{TunnelCounter: added}
	start := func() { counter.hasStarted, counter.initialCount = true, counter.Read() }
	if d.rules.update(func() { d.rules.counters[rule.ID] = counter }); rule.Sent {
		defer d.rules.update(start)
	} else {
		d.rules.update(start)
	}
	done(nil)
}

func (d *datapath) addCounter(rule agent.Rule) (*hooks.TunnelCounter, error) {
	view := d.view.Load()
	if rule.IsPort {
		portIndex, found := view.portIndexes[rule.Peer]
		if !found {
			return nil, fmt.Errorf("the switch has no port %q", rule.Peer)
		}
		return d.hooks.AddDeliveryCounter(portIndex, rule.Flows, rule.FlowSelectors)
	}
	addresses := view.peerAddresses[rule.Peer]
	if len(addresses) == 0 {
		return nil, fmt.Errorf("the switch knows no tunnel address of %q", rule.Peer)
	}
	return d.hooks.AddTunnelCounter(addresses, rule.Sent, rule.Flows, rule.FlowSelectors)
}

// RemoveRule implements agent.Datapath.
func (d *datapath) RemoveRule(rule agent.Rule) {
	defer d.releaseTracepoints()
	var sampler *hooks.Sampler
	var counter *requestedCounter
	var scope *hooks.FingerprintScope
	d.rules.update(func() {
		sampler, counter, scope = d.rules.samplers[rule.ID], d.rules.counters[rule.ID], d.rules.scopes[rule.ID]
		delete(d.rules.scopes, rule.ID)
		delete(d.rules.samplers, rule.ID)
		delete(d.rules.counters, rule.ID)
	})
	var err error
	switch {
	case sampler != nil:
		err = sampler.Close()
	case counter != nil:
		err = counter.Close()
	case scope != nil:
		err = scope.Close()
	}
	if err != nil {
		d.logger.Warn("a rule could not be removed from the kernel", "tag", rule.FirstTag, "error", err)
	}
}

// OfferMark implements agent.Offload.
func (d *datapath) OfferMark(ruleID uint64, offer agent.Offer) {
	d.rules.update(func() {
		d.rules.samplers[ruleID].OfferMark(offer.Mark, offer.StartTime, offer.SkipEndTime, offer.SkipCount)
	})
}

// WithdrawOffer implements agent.Offload.
func (d *datapath) WithdrawOffer(ruleID uint64) (wasTaken bool) {
	d.rules.update(func() { wasTaken = d.rules.samplers[ruleID].WithdrawOffer() })
	return wasTaken
}

// CountMatches implements agent.Offload.
func (d *datapath) CountMatches(ruleID uint64) (count uint64) {
	d.rules.update(func() {
		if sampler := d.rules.samplers[ruleID]; sampler != nil {
			count = sampler.CountMatches()
		} else if counter := d.rules.counters[ruleID]; counter != nil && counter.hasStarted {
			count = counter.Read() - counter.initialCount
		}
	})
	return count
}

// CountUnmarkable implements agent.UnmarkableCounter.
func (d *datapath) CountUnmarkable(ruleID uint64) (count uint64) {
	d.rules.update(func() {
		if sampler := d.rules.samplers[ruleID]; sampler != nil {
			count = sampler.CountUnmarkable()
		}
	})
	return count
}

// ReadCompetition implements agent.CompetitorCounter.
func (d *datapath) ReadCompetition(ruleID uint64) (samplerCount uint32, takenCount uint64) {
	d.rules.update(func() {
		if sampler := d.rules.samplers[ruleID]; sampler != nil {
			samplerCount, takenCount = sampler.ReadCompetition()
		}
	})
	return samplerCount, takenCount
}

// HasUnrequestedPackets implements agent.RequestTracker.
func (d *datapath) HasUnrequestedPackets(ruleID uint64) (hasPackets bool) {
	d.rules.update(func() {
		if sampler := d.rules.samplers[ruleID]; sampler != nil {
			hasPackets = sampler.HasUnrequestedPackets()
		}
	})
	return hasPackets
}
