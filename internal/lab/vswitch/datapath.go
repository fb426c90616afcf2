package vswitch

import (
	"fmt"
	"sync/atomic"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/mark"
)

// datapath is the agent.Datapath of one agent, so the rules of a replaced agent are lost with it.
type datapath struct {
	owner     *Switch
	agent     *agent.Agent // Set before the datapath becomes Switch.datapath.
	offload   *offload     // Nil if the switch calls the hooks for every packet.
	isRetired atomic.Bool

	// Guarded by owner.mutex.
	ruleCount, standingRuleCount int
	// pendingInstalls are the done functions of rules that were installed before the switch called the agent's hooks.
	pendingInstalls []func(error)
}

// replaceDatapath sends further packets to the agent of next, which may be nil, and closes the previous agent.
func (s *Switch) replaceDatapath(next *datapath) {
	var pendingInstalls []func(error)
	s.mutex.Lock()
	previous := s.datapath
	if previous != nil {
		previous.isRetired.Store(true)
	}
	if s.datapath = next; next != nil {
		pendingInstalls, next.pendingInstalls = next.pendingInstalls, nil
	}
	s.mutex.Unlock()
	if previous != nil {
		previous.agent.Close()
	}
	for _, done := range pendingInstalls {
		done(nil)
	}
}

func (d *datapath) LookupPort(name string) (agent.PortID, bool) {
	d.owner.mutex.Lock()
	defer d.owner.mutex.Unlock()
	id := d.owner.ports.findByName(name)
	return id, id != 0
}

func (d *datapath) InstallRule(rule agent.Rule, done func(error)) {
	s := d.owner
	var err error
	s.mutex.Lock()
	switch {
	case d.isRetired.Load():
		err = fmt.Errorf("switch %s has replaced this agent", s.config.ID)
	case d.ruleCount >= s.maxRuleCount:
		err = fmt.Errorf("rule table is full: it holds %d rules, and the maximum is %d", d.ruleCount, s.maxRuleCount)
	case d.offload != nil && rule.Probe:
		err = errCannotProbe
	default:
		if d.offload != nil {
			d.offload.addRule(rule)
		}
		if d.countRuleLocked(&rule, 1); s.datapath != d {
			d.pendingInstalls = append(d.pendingInstalls, done)
			s.mutex.Unlock()
			return
		}
	}
	s.mutex.Unlock()
	done(err)
}

func (d *datapath) RemoveRule(rule agent.Rule) {
	if d.offload != nil {
		d.offload.removeRule(rule.ID)
	}
	d.owner.mutex.Lock()
	defer d.owner.mutex.Unlock()
	d.countRuleLocked(&rule, -1)
}

func (d *datapath) countRuleLocked(rule *agent.Rule, change int) {
	d.ruleCount += change
	if rule.IsStanding() {
		d.standingRuleCount += change
	}
}

// Drain waits first for the underlay's receive queue, and then for the jobs that are in the switch at that time.
func (d *datapath) Drain(tag mark.Tag, done func()) {
	if d.offload == nil {
		d.drainJobs(tag, done)
		return
	}
	d.drainJobs(tag, func() { d.offload.queueReport(done) })
}

func (d *datapath) drainJobs(tag mark.Tag, done func()) {
	d.owner.config.Underlay.DrainReceiveQueue(func() { d.drainBacklog(func() { d.drainListedJobs(tag, done) }) })
}

func (d *datapath) drainListedJobs(tag mark.Tag, done func()) {
	s := d.owner
	waiter := &drainWaiter{source: d, tag: tag, done: done}
	s.mutex.Lock()
	if s.datapath == d && len(s.tracker.classified)+len(s.tracker.anyJobs) > 0 {
		s.mutex.Unlock()
		waiter.setCountedFlows(d.agent.ListCountedFlows(tag))
		waiter.waitsForAllUnmarked, waiter.waitsForCountedVisits = d.agent.HasPrefixCounter(tag), d.agent.HasHopCounter(tag)
		s.mutex.Lock()
	}
	s.tracker.addWaiter(waiter)
	isComplete := waiter.jobCount == 0
	s.mutex.Unlock()
	if isComplete {
		completeDrains([]*drainWaiter{waiter})
	}
}

func (d *datapath) SendProbe(probe agent.Probe) { d.owner.sendProbe(d, probe) }
